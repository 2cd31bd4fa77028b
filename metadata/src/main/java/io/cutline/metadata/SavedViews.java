package io.cutline.metadata;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The rules among a cluster's views: each view that another reads exists, none reads itself, and none has a table's name. */
public final class SavedViews {
    /** Of all together, in characters. Every node stores each version of the metadata whole. */
    public static final int MAX_SIZE = 2 << 20;

    private static final int MAX_VIEWS = 1000;
    private static final int MAX_DEPTH = 32;

    private SavedViews() {}

    /** Makes all the changes or none. */
    public static ClusterState change(ClusterState state, List<ViewChange> changes) {
        Map<String, SavedView> views = new TreeMap<>(state.views());
        for (ViewChange change : changes) {
            state.requireNoDeletion(change.name());
            if (!indicesNamed(state, change.name()).isEmpty()) {
                throw change instanceof ViewChange.Put put && !put.orReplace()
                        ? nameInUse(change.name())
                        : ErrorCode.WRONG_OBJECT_TYPE.error('"', change.name(), "\" is not a view");
            }
            change.check(Optional.ofNullable(views.get(change.name())));
            views.compute(change.name(), (_, _) -> change.after().orElse(null));
        }
        if (views.size() > MAX_VIEWS
                || views.values().stream().mapToLong(SavedView::size).sum() > MAX_SIZE) {
            throw ErrorCode.TOO_LARGE.error(
                    "a cluster may have ", MAX_VIEWS, " views, of ", MAX_SIZE, " characters in all");
        }
        Map<String, Integer> depths = new HashMap<>();
        views.keySet().forEach(name -> depthOf(name, views, depths, new HashSet<>()));
        return state.withViews(views);
    }

    static CutlineException nameInUse(String name) {
        return ErrorCode.INDEX_EXISTS.error("relation \"", name, "\" already exists");
    }

    public static CutlineException readsItself(String name) {
        return ErrorCode.INVALID_OBJECT_DEFINITION.error("infinite recursion detected in view \"", name, '"');
    }

    /** @param readers the views on the way to this one. No error names one, since the caller may have no right to know of it */
    private static int depthOf(
            String name, Map<String, SavedView> views, Map<String, Integer> known, Set<String> readers) {
        if (!views.containsKey(name)) {
            throw ErrorCode.DEPENDENT_OBJECTS.error(
                    "cannot do without view \"",
                    name,
                    "\" because other views depend on it. DROP VIEW with CASCADE drops those too");
        } else if (!known.containsKey(name) && readers.size() < MAX_DEPTH) {
            if (!readers.add(name)) {
                throw readsItself(name);
            }
            int below = views.get(name)
                    .innerViews()
                    .mapToInt(inner -> depthOf(inner, views, known, readers))
                    .max()
                    .orElse(0);
            readers.remove(name);
            known.put(name, below + 1);
        }
        if (readers.size() + known.getOrDefault(name, 1) > MAX_DEPTH) {
            throw ErrorCode.TOO_COMPLEX.error("views may lie ", MAX_DEPTH, " deep");
        }
        return known.get(name);
    }

    /** The indices behind the name of an index, an alias or a nested table. */
    public static List<IndexInfo> indicesNamed(ClusterState state, String table) {
        return state.named(TableName.resolve(table, state).index());
    }

    /** The names of the views that do not exist for one who may read only the indices of such names. */
    public static Set<String> hiddenFrom(ClusterState state, Predicate<String> mayRead) {
        Map<String, Boolean> known = new HashMap<>();
        return reading(
                state,
                source -> !source.isView()
                        && !known.computeIfAbsent(source.name(), table -> mayReadTable(state, table, mayRead)));
    }

    private static boolean mayReadTable(ClusterState state, String table, Predicate<String> mayRead) {
        List<IndexInfo> indices = indicesNamed(state, table);
        return indices.isEmpty()
                ? mayRead.test(table)
                : indices.stream().map(IndexInfo::name).allMatch(mayRead);
    }

    /** The names of the views that read such a source, by themselves or through others. */
    public static Set<String> reading(ClusterState state, Predicate<SavedView.Source> wanted) {
        ListMultimap<String, String> readers = ArrayListMultimap.create();
        List<String> direct = new ArrayList<>();
        for (SavedView view : state.views().values()) {
            view.innerViews().forEach(inner -> readers.put(inner, view.name()));
            if (view.sources().stream().anyMatch(wanted)) {
                direct.add(view.name());
            }
        }
        return ImmutableSet.copyOf(Traverser.<String>forGraph(readers::get).breadthFirst(direct));
    }

    /**
     * The views that belong with these indices: those that read any, and the views that those need. Each comes after all that it reads.
     *
     * @param andUnattached whether to take those that read no index at all too
     */
    public static List<SavedView> over(ClusterState state, Collection<String> indices, boolean andUnattached) {
        Set<String> chosen = new LinkedHashSet<>(readingIndices(state, indices::contains));
        if (andUnattached) {
            chosen.addAll(Sets.difference(state.views().keySet(), readingIndices(state, _ -> true)));
        }
        return innermostFirst(state, chosen);
    }

    private static Set<String> readingIndices(ClusterState state, Predicate<String> wanted) {
        return reading(
                state,
                source -> !source.isView()
                        && indicesNamed(state, source.name()).stream()
                                .map(IndexInfo::name)
                                .anyMatch(wanted));
    }

    /** These views and all that they read, each after those that it needs. */
    public static List<SavedView> innermostFirst(ClusterState state, Set<String> names) {
        Function<String, Stream<SavedView>> named =
                name -> Stream.ofNullable(state.views().get(name));
        Traverser<String> inwards = Traverser.forGraph(
                name -> named.apply(name).flatMap(SavedView::innerViews).toList());
        return Streams.stream(inwards.depthFirstPostOrder(names)).flatMap(named).toList();
    }
}
