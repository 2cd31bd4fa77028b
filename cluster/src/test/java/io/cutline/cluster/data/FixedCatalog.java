package io.cutline.cluster.data;

import io.cutline.net.state.Catalog;
import io.cutline.net.state.ClusterState;
import java.util.concurrent.CompletableFuture;

/** A catalog that never changes. */
record FixedCatalog(ClusterState state) implements Catalog {
    @Override
    public CompletableFuture<ClusterState> sync() {
        return CompletableFuture.completedFuture(state);
    }
}
