package io.cutline.cluster.recovery;

import io.cutline.cluster.raft.Replica;
import io.cutline.cluster.state.GroupInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.lucene.util.IORunnable;

/** A replica that this node should have, and how to open it. */
public record ReplicaAssignment(GroupInfo group, Opener opener, Inheritor inheritor) {
    /** For a group that is never the child of a split. */
    public ReplicaAssignment(GroupInfo group, Opener opener) {
        this(group, opener, (_, _, _, _) -> Optional.empty());
    }

    public interface Inheritor {
        /**
         * Fills the folder from the parent's, runs {@code onFilesMoved}, and opens the replica. Empty, with nothing changed, if
         * the parent's replica lacks this group's first state.
         */
        Optional<Replica> inherit(
                Path parentFolder, Path folder, IORunnable onFilesMoved, Consumer<Throwable> onFailure)
                throws IOException;
    }

    public interface Opener {
        /** Opens the replica in a folder, empty if the folder is. Damage, thrown or told later, is a CorruptReplicaException. */
        Replica open(Path folder, GroupInfo group, Consumer<Throwable> onFailure) throws IOException;
    }
}
