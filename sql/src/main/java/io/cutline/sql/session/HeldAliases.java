package io.cutline.sql.session;

import com.google.common.collect.Maps;
import io.cutline.core.CutlineException;
import io.cutline.core.data.Mapping;
import io.cutline.cut.Cut;
import io.cutline.cut.ReadView;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NamedCut;
import io.cutline.metadata.OtherClocks;
import io.cutline.metadata.SavedView;
import io.cutline.metadata.SavedViews;
import io.cutline.metadata.ViewChange;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** One session's view of the metadata. While its transaction holds a cut, the aliases, the views and the fields that it has read stay as they were. At a named cut, the aliases and the fields do. */
final class HeldAliases implements MetadataView {
    private final MetadataView current;

    /** Null unless they are held. */
    private volatile ClusterState held;

    /** Null unless they are held, which they may be before any cut is. */
    private volatile Map<String, SavedView> heldViews;

    /** Of the indices that have been read at the held cut. A later field would change what {@code *} or a natural join means. */
    private final Map<UUID, Mapping> heldMappings = new ConcurrentHashMap<>();

    private volatile boolean showsNewFields;

    /** Whether a statement has relied on the views. */
    private boolean keepsViews;

    /** The name by which the held cut was asked for, or "". */
    private volatile String heldName = "";

    private Supplier<String> askedCut = () -> "";

    private volatile List<ViewChange> uncommitted = List.of();

    HeldAliases(MetadataView current) {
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

    /** The node must have a state from after the cut. Does nothing if they are held already. */
    synchronized void hold() {
        if (held == null) {
            heldName = askedCut.get();
            held = current.state();
        }
        holdViews();
    }

    /** If names are held, undoes a switch of a reshape that came between the held cut and them. */
    synchronized void nameAsAt(Cut cut) {
        if (held != null) {
            held = new ReadView(cut, held).namedAsAtTheCut();
        }
    }

    synchronized void holdViews() {
        if (heldViews == null) {
            heldViews = (held == null ? current.state() : held).views();
        }
    }

    /** From now on the held views outlast {@link #letGo}, and these are among them. */
    synchronized void keepViews(List<SavedView> read) {
        keepsViews = heldViews != null;
        if (keepsViews && !read.stream().map(SavedView::name).allMatch(heldViews::containsKey)) {
            Map<String, SavedView> more = new HashMap<>(heldViews);
            read.forEach(view -> more.putIfAbsent(view.name(), view));
            // The transaction's own may yet be rolled back to a savepoint.
            uncommitted.forEach(change -> more.compute(change.name(), (name, _) -> heldViews.get(name)));
            heldViews = more;
        }
    }

    /** Until {@link #letGo}, these gain no fields. */
    void keepFields(List<IndexInfo> read) {
        read.forEach(index -> heldMappings.putIfAbsent(index.uuid(), index.mapping()));
    }

    /**
     * Binds a statement by the held fields, unless it or one of its views needs a later one. Its indices are then held as they are now.
     */
    <T> T bind(Supplier<T> binding, Function<T, Optional<Compiled>> planOf) {
        try {
            T bound = binding.get();
            if (heldMappings.isEmpty()
                    || planOf.apply(bound).filter(this::hasViewOfLaterField).isEmpty()) {
                return bound;
            }
        } catch (CutlineException e) {
            if (current.state().indices().values().stream().noneMatch(this::hasGainedFields)) {
                throw e;
            }
        }
        showsNewFields = true;
        try {
            T bound = binding.get();
            planOf.apply(bound)
                    .ifPresent(
                            plan -> plan.indices().forEach(index -> heldMappings.put(index.uuid(), index.mapping())));
            return bound;
        } finally {
            showsNewFields = false;
        }
    }

    /** Such a view binds, and would fail only as it is read. */
    private boolean hasViewOfLaterField(Compiled plan) {
        ClusterState state = state();
        return plan.views().stream()
                .flatMap(view -> view.sources().stream())
                .anyMatch(source -> SavedViews.indicesNamed(state, source.name()).stream()
                        .flatMap(then -> current.state().index(then.name()).filter(this::hasGainedFields).stream()
                                .flatMap(now -> now.mapping().fields().stream()
                                        .skip(then.mapping().fields().size())))
                        .anyMatch(later -> source.columns().stream()
                                .anyMatch(column -> column.name().equals(later.nameInTable()))));
    }

    /** The session sees these before anyone else does. */
    void show(List<ViewChange> changes) {
        uncommitted = changes;
    }

    synchronized void letGo() {
        held = null;
        heldMappings.clear();
        if (!keepsViews) {
            heldViews = null;
        }
    }

    synchronized void forgetViews() {
        keepsViews = false;
        heldViews = null;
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
    public Optional<Duration> listedFor(NamedCut cut) {
        return current.listedFor(cut);
    }

    @Override
    public OtherClocks otherClocks() {
        return current.otherClocks();
    }

    @Override
    public boolean holdsLease() {
        return current.holdsLease();
    }

    private boolean hasGainedFields(IndexInfo index) {
        Mapping then = heldMappings.get(index.uuid());
        return then != null
                && index.mapping().isNewerThan(then)
                && index.mapping().startsWith(then);
    }

    private IndexInfo withHeldFields(IndexInfo index) {
        return !showsNewFields && hasGainedFields(index)
                ? index.withMapping(heldMappings.getOrDefault(index.uuid(), index.mapping()))
                : index;
    }

    private ClusterState asHeld(ClusterState whole, String cutName) {
        ClusterState then = held;
        ClusterState named = then == null
                ? whole
                : Followers.withNamesBack(
                        whole,
                        (holder, follower) -> then.index(holder.name())
                                .filter(old -> old.uuid().equals(follower.uuid()))
                                .map(old -> OptionalLong.of(old.namedIn()))
                                .orElseGet(() -> OptionalLong.empty()));
        return asHeld(named, then, cutName).shown();
    }

    /** @param then null unless names are held */
    private ClusterState asHeld(ClusterState present, ClusterState then, String cutName) {
        ClusterState now = heldMappings.isEmpty() ? present : present.withEachIndex(this::withHeldFields);
        boolean isCurrent = then == null || then.version() == now.version();
        Optional<NamedCut> named = cutName.isEmpty() ? Optional.empty() : NamedCut.readyAs(cutName, now);
        if (named.isPresent()) {
            return named.get().laidOver(withOwnViews(now, isCurrent ? now : then));
        }
        return isCurrent
                ? withOwnViews(now, now)
                : withOwnViews(now.withEachIndex(index -> withAliasesIn(then, index)), then);
    }

    /**
     * A view that has been created since is there too, unless its name was a table's at the cut. A table that has taken the name of a
     * held view is not.
     */
    private ClusterState withOwnViews(ClusterState now, ClusterState atCut) {
        Map<String, SavedView> own = Objects.requireNonNullElse(heldViews, now.views());
        if (uncommitted.isEmpty() && own.equals(now.views())) {
            return now;
        }
        Map<String, SavedView> views = new HashMap<>(now.views());
        views.keySet()
                .removeIf(name -> !own.containsKey(name)
                        && !SavedViews.indicesNamed(atCut, name).isEmpty());
        views.putAll(own);
        uncommitted.forEach(
                change -> views.compute(change.name(), (_, _) -> change.after().orElse(null)));
        return now.withViews(views)
                .withOnly(name -> !own.containsKey(name))
                .withEachIndex(index -> index.withAliases(
                        Maps.filterKeys(index.aliases(), alias -> !own.containsKey(alias)), index.aliasedIn()));
    }

    /** An index that has taken another's place by a reshape keeps its aliases, so that a read by one is told to retry. */
    private static IndexInfo withAliasesIn(ClusterState then, IndexInfo index) {
        return then.index(index.name())
                .filter(old -> old.line().equals(index.line()))
                .map(old -> index.withAliases(old.aliases(), old.aliasedIn()))
                .orElseGet(() -> index.withAliases(Map.of(), 0));
    }
}
