package io.cutline.sql.session;

import io.cutline.cut.Cut;
import io.cutline.net.state.Catalog;
import io.cutline.net.state.ClusterState;
import io.cutline.net.state.IndexInfo;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One session's view of the metadata. While its transaction holds a cut, the aliases stay as they were. */
final class HeldAliases implements Catalog {
    private final Catalog current;

    /** Null unless they are held. */
    private volatile ClusterState held;

    HeldAliases(Catalog current) {
        this.current = current;
    }

    /** Does nothing if they are held already, or if this node has yet to hear of all that the cut has. */
    void holdWith(Cut cut) {
        ClusterState state = current.state();
        if (held == null && state.version() >= cut.metadataVersion()) {
            held = state;
        }
    }

    void letGo() {
        held = null;
    }

    @Override
    public ClusterState state() {
        return asHeld(current.state());
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        return current.sync().thenApply(this::asHeld);
    }

    @Override
    public CompletableFuture<ClusterState> leased() {
        return current.leased().thenApply(this::asHeld);
    }

    @Override
    public boolean holdsLease() {
        return current.holdsLease();
    }

    private ClusterState asHeld(ClusterState now) {
        ClusterState then = held;
        if (then == null || then.version() == now.version()) {
            return now;
        }
        return now.withEachIndex(index -> withAliasesIn(then, index));
    }

    private static IndexInfo withAliasesIn(ClusterState then, IndexInfo index) {
        return then.index(index.name())
                .filter(old -> old.uuid().equals(index.uuid()))
                .map(old -> index.withAliases(old.aliases(), old.aliasedIn()))
                .orElseGet(() -> index.withAliases(Map.of(), 0));
    }
}
