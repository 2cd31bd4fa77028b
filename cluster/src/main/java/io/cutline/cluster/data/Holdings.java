package io.cutline.cluster.data;

import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.Since;
import io.cutline.raft.ClosedLog;
import io.cutline.raft.CommitMark;
import io.cutline.raft.CorruptReplicaException;
import io.cutline.raft.recovery.Machine.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The writes that the files of a replica show it to hold. Lengths of logs cannot be compared, since a group that has lost writes
 * gives their places to new ones.
 *
 * @param lastIndex that of the last entry with writes, or -1
 * @param readThrough the index at which the files end, or have their first flaw
 */
@Since(9)
public record Holdings(LogLineage lineage, long lastIndex, long readThrough) {
    /** By the checkpoint, if that is sound, and the log's entries up to an index. Changes nothing. */
    public static Holdings in(Path folder, UUID group, long throughIndex) throws IOException {
        ClosedLog log = new ClosedLog(ReplicaFolder.logOfShardsIn(folder), group);
        Optional<GroupFiles.Checkpoint> checkpoint = soundCheckpointIn(folder);
        Position from = checkpoint.isPresent()
                ? checkpoint.get().position()
                : log.first().map(first -> new Position(0, first.index() - 1)).orElse(Position.NONE);
        AtomicReference<LogLineage> lineage = new AtomicReference<>(
                checkpoint.map(GroupFiles.Checkpoint::knownLineage).orElse(new LogLineage(0, List.of())));
        // With no checkpoint, the entry that began the log's first term may be gone.
        long undatedTerm = checkpoint.isEmpty() && from.index() >= 0
                ? log.first().orElseThrow().term()
                : 0;
        long reached = log.replayAfter(from, (position, entry) -> {
            if (position.index() <= throughIndex) {
                long millis = position.term() == undatedTerm
                        ? 0
                        : Codec.of(WriteEntry.class).decode(entry).timeMillis();
                lineage.set(lineage.get().then(position, millis));
            }
        });
        return new Holdings(
                lineage.get(), Math.max(from.index(), lineage.get().last().index()), reached);
    }

    private static Optional<GroupFiles.Checkpoint> soundCheckpointIn(Path folder) throws IOException {
        try {
            return GroupFiles.Checkpoint.readIn(GroupMachine.shardsIn(folder));
        } catch (CorruptReplicaException damaged) {
            return Optional.empty();
        }
    }

    /** Whether the replica's shards may hold more than its checkpoint and its log still tell. */
    public static boolean lacksFiles(ReplicaFolder replica, UUID group) throws IOException {
        Path log = ReplicaFolder.logOfShardsIn(replica.path());
        if (Files.notExists(log)) {
            return Files.exists(GroupMachine.shardsIn(replica.path()));
        }
        long committed = CommitMark.of(log);
        Holdings held = in(replica.path(), group, Long.MAX_VALUE);
        return held.readThrough() < committed
                || (held.lastIndex() >= 0 && LastWrite.in(replica.path(), group).isEmpty());
    }

    /** Whether a sound replica of the same group, with that lineage, is proved to have them all. */
    public boolean areIn(LogLineage theirs, long theirAppliedIndex) {
        LogLineage.Mark last = lineage.last();
        if (last.equals(LogLineage.Mark.NONE)) {
            // What a restore began with has no lineage. A salvage that drops any of it forgets later terms.
            return lastIndex < 0
                    || (theirAppliedIndex >= lastIndex && theirs.forgottenThrough() <= lineage.forgottenThrough());
        }
        return last.termBeganMillis() == 0
                ? LastWrite.isIn(theirs, new Position(last.term(), last.index()))
                : theirs.reaches(last) && !theirs.lacks(last);
    }
}
