package io.cutline.cluster.state;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** This node's view of the metadata. */
public interface Catalog {
    /** The newest state that has reached this node. Never waits, and is the same object until it changes. */
    ClusterState state();

    /**
     * A state without any index whose deletion was acknowledged before this call, so that its indices may be read. That
     * usually takes no message and no time. Fails with UNAVAILABLE once the node has long been out of touch.
     */
    default CompletableFuture<ClusterState> leased() {
        return sync();
    }

    /** Whether {@link #leased} would complete at once. Every statement asks, so a node must answer without waiting for a lease. */
    default boolean holdsLease() {
        return leased().state() == Future.State.SUCCESS;
    }

    /**
     * Completes unless another node is known to have taken this one's name, and then fails with UNAVAILABLE. It takes time only just
     * after a stall, in which that may have happened.
     */
    default CompletableFuture<Void> stillNamed() {
        return CompletableFuture.completedFuture(null);
    }

    /** A state that holds every change acknowledged before this call. Fails with UNAVAILABLE after a few seconds without a leader. */
    CompletableFuture<ClusterState> sync();
}
