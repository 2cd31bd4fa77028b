package io.cutline.cluster.recovery;

import io.cutline.cluster.data.Salvage;
import io.cutline.cluster.data.Seed;
import io.cutline.metadata.GroupInfo;
import io.cutline.raft.Replica;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * A replica that this node should have, and how to open it.
 *
 * @param epoch that of its index, which rises when an operator accepts a loss. The metadata has none
 * @param salvage likewise only for an index
 * @param seed only while its index is being restored
 */
public record ReplicaAssignment(
        GroupInfo group, OptionalInt epoch, Optional<Salvage> salvage, Optional<Seed> seed, Opener opener) {
    public interface Opener {
        /** Opens the replica in a folder, empty if the folder is. Damage, thrown or told later, is a CorruptReplicaException. */
        Replica open(Path folder, GroupInfo group, Consumer<Throwable> onFailure) throws IOException;
    }
}
