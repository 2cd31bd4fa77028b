package io.cutline.cluster.data;

import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.core.wire.Codec;
import io.cutline.net.state.GroupInfo;
import io.cutline.net.state.IndexInfo;
import io.cutline.raft.ClosedLog;
import io.cutline.raft.CorruptReplicaException;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.recovery.Machine.Position;
import io.cutline.shard.Shard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a group's only replica out of the files of one that cannot go on as it is: its sound shards, and its log up to the first flaw. The replica
 * must be closed.
 */
public final class Salvage {
    private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

    /**
     * @param from where the log is replayed from
     * @param sound the shards whose files can be kept
     */
    private record Plan(GroupFiles.Checkpoint from, List<Integer> sound, boolean everyShard) {}

    private final IndexInfo index;
    private final GroupInfo group;
    private final GroupFiles.Opener opener;
    private final IOFunction<Path, GroupMachine> machines;

    Salvage(IndexInfo index, GroupInfo group, GroupFiles.Opener opener, IOFunction<Path, GroupMachine> machines) {
        this.index = index;
        this.group = group;
        this.opener = opener;
        this.machines = machines;
    }

    /** What {@link #copy} would keep. Slow, since it reads every file. */
    public Remains assess(Path folder) throws IOException {
        Plan plan = plan(folder);
        AtomicReference<Lineage> lineage = new AtomicReference<>(plan.from().knownLineage());
        log(folder)
                .replayAfter(
                        plan.from().position(),
                        (position, entry) -> lineage.set(lineage.get()
                                .then(
                                        position,
                                        Codec.of(WriteEntry.class).decode(entry).timeMillis())));
        return new Remains(lineage.get(), plan.everyShard());
    }

    /** Fills an empty folder, durably. Its log is new, and begins above every entry and term that the old one may have had. */
    public void copy(Path folder, Path into, String self) throws IOException {
        Plan plan = plan(folder);
        Path shards = Files.createDirectories(GroupMachine.shardsIn(into));
        for (int shard : plan.sound()) {
            link(GroupFiles.shardIn(GroupMachine.shardsIn(folder), shard), GroupFiles.shardIn(shards, shard));
        }
        plan.from().writeIn(shards);
        GroupFiles.Checkpoint reached;
        long lastIndex;
        try (GroupMachine machine = machines.apply(into)) {
            lastIndex = log(folder).replayAfter(plan.from().position(), machine::apply);
            machine.checkpoint(() -> {});
            reached = machine.files().checkpoint();
            // A shard may have committed entries beyond the flaw, and would skip new ones with their numbers.
            for (Shard shard : machine.files().shards()) {
                lastIndex = Math.max(lastIndex, shard.appliedLogIndex());
            }
        }
        for (int shard = group.firstShard(); group.holds(shard); shard++) {
            if (!plan.everyShard() && !plan.sound().contains(shard)) {
                // Without the earlier documents, the replay has let in writes that were refused.
                LOG.warn("Shard {} of index [{}] is damaged, and goes on empty", shard, index.name());
                IOUtils.rm(GroupFiles.shardIn(shards, shard));
                reached.seqNos()[shard - group.firstShard()] = -1;
            }
        }
        long term = Math.max(
                RaftReplica.firstTermOf(index.epoch()), reached.position().term() + RaftReplica.TERMS_SKIPPED_BY_FORCE);
        Position start = new Position(term, lastIndex + 1);
        new GroupFiles.Checkpoint(start, reached.mapping(), reached.seqNos(), Optional.of(reached.knownLineage()))
                .writeIn(shards);
        log(into).beginAfter(start, List.of(self));
    }

    private Plan plan(Path folder) throws IOException {
        Path shards = GroupMachine.shardsIn(folder);
        GroupFiles.Checkpoint from = checkpointIn(folder);
        List<Integer> sound = new ArrayList<>();
        for (int shard = group.firstShard(); group.holds(shard); shard++) {
            if (isSound(GroupFiles.shardIn(shards, shard), shard, from.seqNos()[shard - group.firstShard()])) {
                sound.add(shard);
            } else {
                from.seqNos()[shard - group.firstShard()] = -1;
            }
        }
        if (sound.size() == group.shardCount()) {
            return new Plan(from, sound, true);
        }
        boolean logHasAll = log(folder).replayAfter(Position.NONE, (_, _) -> {})
                >= from.position().index();
        return new Plan(logHasAll ? GroupFiles.Checkpoint.empty(group) : from, sound, logHasAll);
    }

    /** In place of one that is lost: no shard is behind the start of the log, and each skips the entries that it has. */
    private GroupFiles.Checkpoint checkpointIn(Path folder) throws IOException {
        try {
            Optional<GroupFiles.Checkpoint> stored = GroupFiles.Checkpoint.readIn(GroupMachine.shardsIn(folder));
            if (stored.isPresent()) {
                return stored.get();
            }
        } catch (CorruptReplicaException e) {
            LOG.warn("Going by the log alone: {}", e.getMessage());
        }
        GroupFiles.Checkpoint empty = GroupFiles.Checkpoint.empty(group);
        return log(folder)
                .first()
                .filter(first -> first.index() > 0)
                .map(first -> new GroupFiles.Checkpoint(
                        new Position(first.term(), first.index() - 1),
                        index.mapping(),
                        empty.seqNos(),
                        Optional.empty()))
                .orElse(empty);
    }

    private boolean isSound(Path folder, int number, long leastSeqNo) throws IOException {
        try (Shard shard = opener.open(Files.createDirectories(folder), number)) {
            shard.verify();
            return shard.maxSeqNo() >= leastSeqNo;
        } catch (CorruptIndexException damaged) {
            return false;
        }
    }

    /** Lucene never changes a file, so both folders can share them, and the copy takes no room. */
    private static void link(Path from, Path to) throws IOException {
        Files.createDirectories(to);
        try (Stream<Path> files = Files.list(from)) {
            for (Path file : files.filter(name -> !name.endsWith(IndexWriter.WRITE_LOCK_NAME))
                    .toList()) {
                Files.createLink(to.resolve(file.getFileName()), file);
            }
        }
        IOUtils.fsync(to, true);
    }

    private ClosedLog log(Path folder) {
        return new ClosedLog(ReplicaFolder.logIn(folder, group), group.id());
    }
}
