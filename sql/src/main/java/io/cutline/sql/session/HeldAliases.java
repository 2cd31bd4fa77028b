package io.cutline.sql.session;

import io.cutline.cut.Cut;
import io.cutline.net.state.Catalog;
import io.cutline.net.state.ClusterState;
import io.cutline.net.state.IndexInfo;
import io.cutline.net.state.NamedCut;
import io.cutline.net.state.OtherClocks;
import io.cutline.net.state.SavedView;
import io.cutline.net.state.ViewChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One session's view of the metadata. While its transaction holds a cut, the aliases and the views stay as they were. At a named cut, the aliases and the fields do. */
final class HeldAliases implements Catalog {
    private final Catalog current;

    /** Null unless they are held. */
    private volatile ClusterState held;

    /** The name by which the held cut was asked for, or "". */
    private volatile String heldName = "";

    private Supplier<String> askedCut = () -> "";

    private volatile List<ViewChange> uncommitted = List.of();

    HeldAliases(Catalog current) {
        this.current = current;
    }

    /** @param askedCut gives {@code cutline.cut}, on the session's thread */
    void follow(Supplier<String> askedCut) {
        this.askedCut = askedCut;
    }

    /** Its statements then have other plans and other costs than the same text has elsewhere. */
    boolean isAtNamedCut() {
        String name = cutName();
        return !name.isEmpty() && NamedCut.isName(name);
    }

    private String cutName() {
        return held == null ? askedCut.get() : heldName;
    }

    /** Does nothing if they are held already, or if this node has yet to hear of all that the cut has. */
    void holdWith(Cut cut) {
        ClusterState state = current.state();
        if (held == null && state.version() >= cut.metadataVersion()) {
            heldName = askedCut.get();
            held = state;
        }
    }

    /** The session sees these before anyone else does. */
    void show(List<ViewChange> changes) {
        uncommitted = changes;
    }

    void letGo() {
        held = null;
    }

    @Override
    public ClusterState state() {
        return asHeld(current.state(), cutName());
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        String name = cutName();
        return current.sync().thenApply(state -> asHeld(state, name));
    }

    @Override
    public CompletableFuture<ClusterState> leased() {
        String name = cutName();
        return current.leased().thenApply(state -> asHeld(state, name));
    }

    @Override
    public OtherClocks otherClocks() {
        return current.otherClocks();
    }

    @Override
    public boolean holdsLease() {
        return current.holdsLease();
    }

    private ClusterState asHeld(ClusterState now, String cutName) {
        ClusterState then = held;
        boolean isCurrent = then == null || then.version() == now.version();
        ClusterState seen = isCurrent && uncommitted.isEmpty() ? now : withViewsOf(isCurrent ? now : then, now);
        Optional<NamedCut> named = cutName.isEmpty() ? Optional.empty() : NamedCut.readyAs(cutName, now);
        if (named.isPresent()) {
            return named.get().laidOver(seen);
        }
        return isCurrent ? seen : seen.withEachIndex(index -> withAliasesIn(then, index));
    }

    /** A view that has been created since is there too. */
    private ClusterState withViewsOf(ClusterState then, ClusterState now) {
        Map<String, SavedView> views = new HashMap<>(now.views());
        views.putAll(then.views());
        uncommitted.forEach(
                change -> views.compute(change.name(), (_, _) -> change.after().orElse(null)));
        return now.withViews(views);
    }

    private static IndexInfo withAliasesIn(ClusterState then, IndexInfo index) {
        return then.index(index.name())
                .filter(old -> old.uuid().equals(index.uuid()))
                .map(old -> index.withAliases(old.aliases(), old.aliasedIn()))
                .orElseGet(() -> index.withAliases(Map.of(), 0));
    }
}
