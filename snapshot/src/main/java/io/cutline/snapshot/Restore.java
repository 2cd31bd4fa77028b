package io.cutline.snapshot;

import com.google.common.collect.Maps;
import io.cutline.cluster.meta.Command;
import io.cutline.cluster.meta.FirstEpochs;
import io.cutline.cluster.meta.IndexRules;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.metadata.AliasWrites;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.Repository;
import io.cutline.metadata.Restoring;
import io.cutline.metadata.SavedView;
import io.cutline.metadata.SavedViews;
import io.cutline.metadata.ViewChange;
import io.cutline.snapshot.archive.Archive;
import io.cutline.snapshot.archive.Begun;
import io.cutline.snapshot.archive.Definitions;
import io.cutline.snapshot.archive.Ended;
import io.cutline.snapshot.archive.Manifest;
import io.cutline.snapshot.archive.Piece;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** One request to restore. It creates all its indices in one step, and they then need neither it nor its node. */
public final class Restore {
    private static final Duration LOOK_EVERY = Duration.ofMillis(20);

    /**
     * @param rename gives an index's new name
     * @param renameAlias likewise, or is empty to restore no alias
     * @param isPartial whether it may leave out the aliases, views and templates that clash with what the cluster has
     */
    public record Request(
            IndexChoice indices,
            UnaryOperator<String> rename,
            Optional<UnaryOperator<String>> renameAlias,
            UnaryOperator<IndexSettings> settings,
            boolean withGlobalState,
            boolean isPartial) {}

    private record Source(Restoring restoring, Manifest manifest, int lastEpoch) {}

    private final Parts parts;
    private final Request request;
    private final List<IndexInfo> indices = new ArrayList<>();
    private final Set<String> leftAlone = new TreeSet<>();

    Restore(Parts parts, Request request) {
        this.parts = parts;
        this.request = request;
    }

    void start(Repository repository, Summary snapshot) throws IOException {
        Archive archive = parts.archive(repository);
        Ended ended = snapshot.ended().orElseThrow();
        Map<String, Begun.Index> held =
                Maps.uniqueIndex(snapshot.begun().orElseThrow().indices(), Begun.Index::name);
        Map<String, Source> sources = new TreeMap<>();
        for (String name : request.indices().among(Maps.asMap(held.keySet(), List::of))) {
            Piece manifest = ended.manifests().get(held.get(name).uuid());
            Restoring restoring = new Restoring(
                    repository.name(), snapshot.name().name(), manifest.owner(), manifest.sum(), Optional.empty());
            String renamed = request.rename().apply(name);
            IndexRules.checkName(renamed);
            if (sources.put(
                            renamed,
                            new Source(
                                    restoring,
                                    archive.manifest(manifest),
                                    held.get(name).lastEpoch()))
                    != null) {
                throw ErrorCode.BAD_REQUEST.error("two indices would be restored as [", renamed, "]");
            }
        }
        archive.requireWhole(sources.values().stream().map(Source::manifest).toList());
        Definitions definitions =
                archive.getRecord(Definitions.class, ended.definitions().orElseThrow());
        boolean isWhole = sources.keySet().equals(held.keySet());
        while (!submits(state -> plan(state, sources, definitions, isWhole))) {
            indices.clear();
            leftAlone.clear();
        }
    }

    /** False if an alias was taken after it was planned. The next plan leaves that one alone. */
    private boolean submits(Function<ClusterState, Command> plan) {
        try {
            parts.node().admin().submitPlanned(plan).join();
            return true;
        } catch (CompletionException e) {
            if (CutlineException.of(e).code() == ErrorCode.VERSION_CONFLICT
                    && !new Command.RequireUnused(aliases()).holdsIn(parts.currentState())) {
                return false;
            }
            throw e;
        }
    }

    private List<String> aliases() {
        return indices.stream()
                .flatMap(index -> index.aliases().keySet().stream())
                .distinct()
                .toList();
    }

    /** Deletes those of its indices that have yet to open, and says whether there were any. */
    boolean takeBack() {
        var admin = parts.node().admin();
        indices.forEach(index -> admin.submit(new Command.FailRestore(index.uuid(), "it was deleted meanwhile"))
                .join());
        Set<UUID> own = indices.stream().map(IndexInfo::uuid).collect(Collectors.toSet());
        List<IndexInfo> failed = parts.currentState().indices().values().stream()
                .filter(index -> own.contains(index.uuid()) && !index.open())
                .toList();
        failed.forEach(index ->
                admin.deleteIndex(index.name(), Optional.of(index.uuid())).join());
        return !failed.isEmpty();
    }

    /** @param isWhole whether every index of the snapshot comes back, under its own name */
    private Command plan(ClusterState before, Map<String, Source> sources, Definitions definitions, boolean isWhole) {
        Plan plan = new Plan(before);
        sources.forEach((name, source) -> {
            IndexSettings settings = request.settings().apply(source.manifest().settings());
            List<GroupInfo> groups = parts.node().admin().place(plan.state, settings);
            IndexInfo index = new IndexInfo(
                            name,
                            UUID.randomUUID(),
                            0,
                            false,
                            settings,
                            source.manifest().mapping(),
                            groups)
                    .withAliases(freeAliases(source.manifest(), before), 0)
                    .withRowsOfEpoch(source.lastEpoch())
                    .restoredFrom(source.restoring());
            ClusterState without = plan.state;
            plan.add(FirstEpochs.create(index, without));
            IndexRules.checkRoomForGroups(without, index);
            indices.add(index);
        });
        offerViews(plan, definitions.views(), isWhole);
        noteViewsOfTakenAliases(plan, sources, definitions.views(), isWhole);
        if (request.withGlobalState()) {
            definitions.templates().stream()
                    .filter(template -> !before.templates().contains(template))
                    .forEach(template -> plan.offer(template.name(), new Command.PutTemplate(template, true)));
        }
        if (!leftAlone.isEmpty() && !request.isPartial()) {
            throw ErrorCode.BAD_REQUEST.error(
                    "nothing was restored, since these aliases, views or templates clash with what the cluster has: ",
                    leftAlone,
                    ". Give \"partial\": true to restore all else, or use include_aliases or rename_alias_pattern");
        }
        plan.steps.addFirst(new Command.RequireUnused(aliases()));
        return new Command.Together(plan.steps);
    }

    /**
     * A view names its tables, so it comes back only with an index or an alias that has kept its name. One that has none comes with the whole
     * snapshot, or with its global state.
     */
    private void offerViews(Plan plan, List<SavedView> saved, boolean isWhole) {
        ClusterState withAll = plan.state.withViews(Maps.uniqueIndex(saved, SavedView::name));
        List<String> names = indices.stream().map(IndexInfo::name).toList();
        for (SavedView view : SavedViews.over(withAll, names, isWhole || request.withGlobalState())) {
            if (view.innerViews().anyMatch(leftAlone::contains)) {
                leftAlone.add(view.name());
            } else if (!view.equals(plan.state.views().get(view.name()))) {
                plan.offer(view.name(), new Command.ChangeViews(List.of(new ViewChange.Put(view, false))));
            }
        }
    }

    /** They are not offered, since they would read another index than they did. */
    private void noteViewsOfTakenAliases(
            Plan plan, Map<String, Source> sources, List<SavedView> saved, boolean isWhole) {
        ClusterState asSaved = ClusterState.EMPTY.withViews(Maps.uniqueIndex(saved, SavedView::name));
        for (IndexInfo index : indices) {
            Map<String, AliasWrites> aliases =
                    sources.get(index.name()).manifest().aliases();
            asSaved =
                    asSaved.withIndex(index.withAliases(Map.copyOf(Maps.filterKeys(aliases, leftAlone::contains)), 0));
        }
        SavedViews.over(asSaved, sources.keySet(), isWhole).stream()
                .filter(view -> !view.equals(plan.state.views().get(view.name())))
                .forEach(view -> leftAlone.add(view.name()));
    }

    /** One that is in use would gain a second index, and so cease to be a table and to take writes. */
    private Map<String, AliasWrites> freeAliases(Manifest manifest, ClusterState state) {
        Map<String, AliasWrites> free = new HashMap<>();
        request.renameAlias()
                .ifPresent(rename -> manifest.aliases().forEach((old, writes) -> {
                    String alias = rename.apply(old);
                    if (state.named(alias).isEmpty() && !state.views().containsKey(alias)) {
                        free.put(alias, writes);
                    } else {
                        leftAlone.add(alias);
                    }
                }));
        return free;
    }

    /** Steps, and the state that they lead to. */
    private final class Plan {
        final List<Command> steps = new ArrayList<>();
        ClusterState state;

        Plan(ClusterState state) {
            this.state = state;
        }

        void add(Command step) {
            state = step.applyTo(state);
            steps.add(step);
        }

        void offer(String name, Command step) {
            try {
                add(step);
            } catch (CutlineException _) {
                leftAlone.add(name);
            }
        }
    }

    /** As they were created. */
    public List<IndexInfo> indices() {
        return indices;
    }

    /** The names of what was not restored beside the indices, since it clashes with what the cluster has. */
    public Set<String> leftAlone() {
        return leftAlone;
    }

    /**
     * Returns once every node serves the indices.
     *
     * @param check throws to stop the waiting. The restore goes on
     */
    public void await(Runnable check) {
        await(parts, indices, check);
    }

    static void await(Parts parts, List<IndexInfo> indices, Runnable check) {
        while (!areOpenIn(parts.state(), indices)) {
            check.run();
            LockSupport.parkNanos(LOOK_EVERY.toNanos());
        }
        // It changes nothing, but waits until the others have heard as much.
        parts.node().admin().submit(new Command.Together(List.of())).join();
    }

    private static boolean areOpenIn(ClusterState state, List<IndexInfo> indices) {
        boolean all = true;
        for (IndexInfo created : indices) {
            IndexInfo index = state.index(created.name())
                    .filter(now -> now.uuid().equals(created.uuid()))
                    .orElseThrow(() -> ErrorCode.RESTORE_FAILED.error("index [", created.name(), "] was deleted"));
            if (index.restoring().flatMap(Restoring::failure).isPresent()) {
                throw ErrorCode.RESTORE_FAILED.error(index.describeNotOpen());
            }
            all &= index.open();
        }
        return all;
    }
}
