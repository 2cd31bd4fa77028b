package io.cutline.cluster.data;

import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.raft.ClosedLog;
import io.cutline.raft.recovery.Machine.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.apache.lucene.util.IOUtils;

/** What each voter of a restored index's group begins with. The voters make theirs apart, and come to the same documents. */
public record Seed(IndexInfo index, GroupInfo group, Source source) {
    /** The log begins after this. Were it to begin at 0, a replica that is added later would replay it over empty shards. */
    private static final Position START = new Position(1, 10);

    /** Only the layer that makes snapshots can read them. */
    public interface Source {
        /**
         * Makes the folders of the group's shards, durably, and gives their last sequence numbers. Any that exists is whole already.
         *
         * @param folders by the shard's number
         * @return empty if it is no longer {@code wanted}, or the restore has failed
         * @throws IOException if it should be called again later
         */
        Optional<long[]> fetch(IndexInfo index, GroupInfo group, IntFunction<Path> folders, BooleanSupplier wanted)
                throws IOException;
    }

    /** Carries on from whatever an earlier call has left in the folder, and says whether that holds a replica now. */
    public boolean fill(Path folder, BooleanSupplier wanted) throws IOException {
        Path shards = Files.createDirectories(GroupMachine.shardsIn(folder));
        Optional<long[]> seqNos = source.fetch(index, group, shard -> shardIn(folder, shard), wanted);
        if (seqNos.isPresent()) {
            new GroupFiles.Checkpoint(START, index.mapping(), seqNos.get(), Optional.empty()).writeIn(shards);
            Path log = ReplicaFolder.logIn(folder, group);
            IOUtils.rm(log);
            new ClosedLog(log, group.id()).beginAfter(START, group.members());
        }
        return seqNos.isPresent();
    }

    /** Whether the replica in this folder is sure to have taken no write of its own. */
    static boolean hasTakenNoWrite(Path folder, UUID group) {
        try {
            Holdings held = Holdings.in(folder, group, Long.MAX_VALUE);
            return held.lineage().ends().isEmpty() && held.lastIndex() <= START.index();
        } catch (IOException _) {
            return false;
        }
    }

    /** Where the replica in this folder keeps a shard. */
    public static Path shardIn(Path folder, int shard) {
        return GroupFiles.shardIn(GroupMachine.shardsIn(folder), shard);
    }
}
