package io.cutline.cluster.meta;

import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.raft.CheckedFile;
import io.cutline.raft.ClosedLog;
import io.cutline.raft.CorruptReplicaException;
import io.cutline.raft.recovery.Machine.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the metadata's only replica, for an override that has found no intact one. */
public final class MetadataSalvage {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataSalvage.class);

    private MetadataSalvage() {}

    /** Fills an empty folder, durably, with the plan's state, or with what is sound of a closed replica if that has got further. */
    public static void copy(Path folder, Path into, GroupInfo group, LossPlan plan, String self) throws IOException {
        MetadataMachine machine = new MetadataMachine(into, () -> {});
        try {
            if (MetadataMachine.read(folder).isPresent()) {
                machine.install(folder);
            }
        } catch (CorruptReplicaException e) {
            LOG.warn("Going on without the metadata's checkpoint: {}", e.getMessage());
        }
        long reached = log(folder, group).replayAfter(machine.durable(), machine::apply);
        // Above 0, or a voter that is added later would replay the log over an empty state.
        Position start = new Position(plan.era().start(), Math.max(reached, 0) + 10);
        ClusterState base = new Command.BeginHistory(plan, List.of(self)).baseGiven(machine.state());
        CheckedFile.write(
                into.resolve("checkpoint"),
                MetadataMachine.Checkpoint.class,
                new MetadataMachine.Checkpoint(
                        start,
                        base,
                        machine.metadataBlob(),
                        Map.of(),
                        Optional.of(machine.testimony()),
                        Optional.empty()));
        log(into, group).beginAfter(start, List.of(self));
    }

    private static ClosedLog log(Path folder, GroupInfo group) {
        return new ClosedLog(ReplicaFolder.logIn(folder, group), group.id());
    }
}
