package io.cutline.sql.session;

import io.cutline.cluster.state.Catalog;
import io.cutline.cluster.state.ClusterState;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import java.util.concurrent.CompletableFuture;

/**
 * The metadata without the indices that a caller may not read. A plan runs only if all its indices are found here, so
 * this one filter covers new, cached and prepared statements, and what their errors say.
 */
record ReadableCatalog(Catalog whole, Caller caller) implements Catalog {
    @Override
    public ClusterState state() {
        return readable(whole.state());
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        return whole.sync().thenApply(this::readable);
    }

    @Override
    public CompletableFuture<ClusterState> leased() {
        return whole.leased().thenApply(this::readable);
    }

    @Override
    public boolean holdsLease() {
        return whole.holdsLease();
    }

    private ClusterState readable(ClusterState state) {
        return caller.may(Right.READ, Rights.EVERY_INDEX)
                ? state
                : state.withOnly(index -> caller.may(Right.READ, index));
    }
}
