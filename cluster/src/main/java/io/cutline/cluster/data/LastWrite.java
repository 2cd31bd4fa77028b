package io.cutline.cluster.data;

import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.raft.ClosedLog;
import io.cutline.raft.recovery.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/** The last write of a replica. Elections and admissions lengthen a log too, so its end says less. */
public final class LastWrite {
    private LastWrite() {}

    /** By the files in the replica's folder, committed or not. Changes nothing. */
    public static Optional<Machine.Position> in(Path folder, UUID group) throws IOException {
        Optional<GroupFiles.Checkpoint> checkpoint = GroupFiles.Checkpoint.readIn(GroupMachine.shardsIn(folder));
        return Stream.concat(inLogOf(folder, group).stream(), checkpoint.map(LastWrite::of).stream())
                .filter(position -> position.index() >= 0)
                .max(Comparator.naturalOrder());
    }

    /** Empty also for a replica that was filled with files, and has taken no write since. */
    public static Optional<Machine.Position> inLogOf(Path folder, UUID group) throws IOException {
        return new ClosedLog(ReplicaFolder.logOfShardsIn(folder), group).lastSubmitted();
    }

    private static Machine.Position of(GroupFiles.Checkpoint checkpoint) {
        return checkpoint
                .lineage()
                .filter(lineage -> !lineage.ends().isEmpty())
                .map(lineage -> new Machine.Position(
                        lineage.last().term(), lineage.last().index()))
                .orElse(checkpoint.position());
    }

    /** Whether a replica with that lineage is sure to have the write, and so all before it. */
    public static boolean isIn(LogLineage lineage, Machine.Position write) {
        return lineage.ends().stream().anyMatch(end -> end.term() == write.term() && end.index() >= write.index());
    }
}
