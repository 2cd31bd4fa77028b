package io.cutline.cluster.data;

import io.cutline.cluster.raft.CorruptReplicaException;
import io.cutline.cluster.raft.Machine;
import io.cutline.cluster.raft.TermChecks;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.shard.Shard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.lucene.util.IOUtils;

/**
 * A child's part of its sealed parent's replica, on one node. Folders are renamed, and nothing is copied. If the parent is open
 * its shards stay open, so the time that this takes does not depend on their size.
 */
final class Inheritance {
    private final GroupInfo child;
    private final Path from;
    private final Path to;
    private final GroupFiles.Checkpoint sealed;
    private final Optional<GroupMachine> parent;

    private Inheritance(
            GroupInfo child, Path from, Path to, GroupFiles.Checkpoint sealed, Optional<GroupMachine> parent) {
        this.child = child;
        this.from = from;
        this.to = to;
        this.sealed = sealed;
        this.parent = parent;
    }

    static Machine.Position sealOf(GroupInfo.Origin origin) {
        return new Machine.Position(origin.sealTerm(), origin.sealIndex());
    }

    /**
     * Empty unless the parent's folder holds the child's first state. It may lag, or have been sealed at another entry before
     * an accepted loss.
     *
     * @param parent the parent's machine, if that is open. It must stay so until the child is open
     */
    static Optional<Inheritance> find(GroupInfo child, Path parentFolder, Path folder, Optional<GroupMachine> parent)
            throws IOException {
        Path from = GroupMachine.shardsIn(parentFolder);
        Path to = GroupMachine.shardsIn(folder);
        boolean complete = IntStream.range(child.firstShard(), child.firstShard() + child.shardCount())
                .mapToObj(GroupFiles::nameOfShard)
                .allMatch(name -> Files.exists(from.resolve(name)) != Files.exists(to.resolve(name)));
        try {
            return GroupFiles.checkpointIn(from)
                    .filter(found -> complete
                            && found.seal()
                                    .equals(Optional.of(sealOf(child.origin().orElseThrow()))))
                    .map(found -> new Inheritance(child, from, to, found, parent));
        } catch (CorruptReplicaException e) {
            return Optional.empty();
        }
    }

    /** The child will be the first on this node if its parent is open, so term checks need not wait for it. */
    void announce(TermChecks termChecks) {
        parent.ifPresent(_ -> termChecks.opening(child.id(), sealed.position().term()));
    }

    /** Moves the shards and writes their checkpoint, durably. After a crash, doing it again carries on. */
    void moveFiles(Consumer<IOException> onFailure) throws IOException {
        Files.createDirectories(to);
        // A power cut must not keep a rename and lose the folder that it went to.
        IOUtils.fsync(to.getParent(), true);
        for (int shard = child.firstShard(); child.holds(shard); shard++) {
            String name = GroupFiles.nameOfShard(shard);
            if (parent.isPresent()) {
                parent.get().files().shard(shard).moveTo(to.resolve(name), child.firstShard(), onFailure);
            } else if (Files.exists(from.resolve(name))) {
                Files.move(from.resolve(name), to.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            }
        }
        int offset = child.firstShard() - child.origin().orElseThrow().parentFirstShard();
        long[] seqNos = Arrays.copyOfRange(sealed.seqNos(), offset, offset + child.shardCount());
        GroupFiles.writeCheckpoint(to, new GroupFiles.Checkpoint(sealed.position(), sealed.mapping(), seqNos, false));
        IOUtils.fsync(from, true);
    }

    /** The child's machine. It has its open parent's shards, if there is one, and uses {@code opener} for all others. */
    GroupMachine open(GroupFiles.Opener opener, Timeline timeline) throws IOException {
        Map<Integer, Shard> inherited = new HashMap<>();
        for (int shard = child.firstShard(); parent.isPresent() && child.holds(shard); shard++) {
            inherited.put(shard, parent.get().files().release(shard));
        }
        try {
            GroupMachine machine = new GroupMachine(
                    to.getParent(),
                    child,
                    (folder, shard) ->
                            inherited.containsKey(shard) ? inherited.remove(shard) : opener.open(folder, shard),
                    timeline);
            parent.ifPresent(machine::succeed);
            return machine;
        } finally {
            inherited.values().forEach(Shard::close);
        }
    }
}
