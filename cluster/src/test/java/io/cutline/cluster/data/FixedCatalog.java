package io.cutline.cluster.data;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.MetadataView;
import java.util.concurrent.CompletableFuture;

/** A catalog that never changes. */
public record FixedCatalog(ClusterState state) implements MetadataView {
    @Override
    public CompletableFuture<ClusterState> sync() {
        return CompletableFuture.completedFuture(state);
    }
}
