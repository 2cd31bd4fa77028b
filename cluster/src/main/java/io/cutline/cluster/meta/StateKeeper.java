package io.cutline.cluster.meta;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.History;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What a node remembers of the metadata, voter or not. The defaults are those of a node that has no disk, and has met no loss. */
public interface StateKeeper {
    StateKeeper NONE = new StateKeeper() {};

    /** The id of the history that this node is in. It hears only from nodes of the same. */
    default long history() {
        return 0;
    }

    /** That of the last override which forced this node's replica. */
    default Optional<LossPlan> plan() {
        return Optional.empty();
    }

    /** The newest state of its history that this node has had. A leader that lacks it has gone back. */
    default History.Point witnessed() {
        return History.Point.ORIGIN;
    }

    /** Completes when the node may act on this state, and fails if it never may. */
    default CompletableFuture<Void> keep(ClusterState state) {
        return CompletableFuture.completedFuture(null);
    }
}
