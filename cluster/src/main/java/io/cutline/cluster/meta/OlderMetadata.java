package io.cutline.cluster.meta;

import io.cutline.cluster.disk.DataFolder;
import io.cutline.cluster.disk.ReplicaFolder;
import io.cutline.cluster.disk.Roster;
import io.cutline.metadata.GroupInfo;
import io.cutline.raft.ClosedLog;
import io.cutline.raft.CorruptReplicaException;
import io.cutline.raft.recovery.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** The metadata in a folder that another build wrote. An unreleased build may have stored tags of its own under a format that is read here. */
public final class OlderMetadata {
    private OlderMetadata() {}

    /** Comes before the folder is stamped, after which neither build would open it. Changes nothing. */
    public static void requireReadable(DataFolder folder) throws IOException {
        Optional<GroupInfo> group = folder.readRoster().map(Roster::group);
        if (folder.isStamped() || group.isEmpty()) {
            return;
        }
        Path replica = folder.replica(group.get().id()).path();
        try {
            ClosedLog log = new ClosedLog(
                    ReplicaFolder.logIn(replica, group.get()), group.get().id());
            long first = log.first().map(Machine.Position::index).orElse(0L);
            log.replayAfter(
                    new Machine.Position(0, first - 1), (_, entry) -> MetadataMachine.Entry.ENCODING.decode(entry));
            MetadataMachine.read(replica);
        } catch (CorruptReplicaException damaged) {
            // That is found again when the replica opens, and peers make up for it.
        } catch (IOException | IllegalArgumentException e) {
            throw new IOException(
                    "the data folder " + folder + " holds metadata that this version of Cutline cannot read ("
                            + e.getMessage() + "). Nothing was changed. Run the version that wrote it;"
                            + " `cutline backup` there and `cutline restore` here move the indices",
                    e);
        }
    }
}
