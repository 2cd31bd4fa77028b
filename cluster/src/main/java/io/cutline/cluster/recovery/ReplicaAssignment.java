package io.cutline.cluster.recovery;

import io.cutline.cluster.raft.Replica;
import io.cutline.cluster.state.GroupInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A replica that this node should have, and how to open it. */
public record ReplicaAssignment(GroupInfo group, Opener opener) {
    public interface Opener {
        /** Opens the replica in a folder, empty if the folder is. Damage, thrown or told later, is a CorruptReplicaException. */
        Replica open(Path folder, GroupInfo group, Consumer<Throwable> onFailure) throws IOException;
    }
}
