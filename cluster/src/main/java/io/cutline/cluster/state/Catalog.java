package io.cutline.cluster.state;

import java.util.concurrent.CompletableFuture;

/** This node's view of the metadata. */
public interface Catalog {
    /** The newest state that has reached this node. Never waits, and is the same object until it changes. */
    ClusterState state();

    /** A state that holds every change acknowledged before this call. Fails with UNAVAILABLE after a few seconds without a leader. */
    CompletableFuture<ClusterState> sync();
}
