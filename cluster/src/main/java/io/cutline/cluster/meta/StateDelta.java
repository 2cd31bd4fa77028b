package io.cutline.cluster.meta;

import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.DeletedNames;
import io.cutline.metadata.Deletion;
import io.cutline.metadata.Fences;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.History;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexTemplate;
import io.cutline.metadata.LastServed;
import io.cutline.metadata.NamedCut;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Repository;
import io.cutline.metadata.Role;
import io.cutline.metadata.SavedView;
import io.cutline.metadata.User;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * What turns one state into another.
 *
 * @param indices those that are new, or differ in more than their groups
 * @param users all of them, if any has changed
 * @param deletions likewise
 * @param deleted likewise
 * @param roles likewise
 * @param fences likewise
 * @param history without its reigns, which are many and seldom change
 * @param deletedNames empty unless they have changed
 */
record StateDelta(
        long version,
        List<NodeInfo> nodes,
        List<String> goneNodes,
        List<IndexInfo> indices,
        List<String> goneIndices,
        List<GroupChange> groups,
        GroupInfo metadata,
        Optional<Map<String, User>> users,
        Optional<Map<String, Deletion>> deletions,
        @Added(tag = 0, skippable = true) Optional<List<UUID>> deleted,
        @Added(tag = 1) Optional<Map<String, Role>> roles,
        @Added(tag = 3) Optional<Fences> fences,
        @Added(tag = 6) Optional<History> history,
        @Added(tag = 7) Optional<List<History.Reign>> reigns,
        @Added(tag = 8) Optional<List<LastServed>> lastServed,
        @Added(tag = 9) Optional<List<IndexTemplate>> templates,
        @Added(tag = 20) Optional<Map<String, Repository>> repositories,
        @Added(tag = 30) Optional<List<NamedCut>> namedCuts,
        @Added(tag = 31) List<SavedView> views,
        @Added(tag = 32) List<String> goneViews,
        @Since(10) @Added(tag = 40) Optional<DeletedNames> deletedNames) {

    static StateDelta between(ClusterState from, ClusterState to) {
        List<IndexInfo> indices = new ArrayList<>();
        List<GroupChange> groups = new ArrayList<>();
        for (IndexInfo index : changed(from.indices(), to.indices())) {
            from.index(index.name())
                    .filter(old -> old.groups().size() == index.groups().size()
                            && old.withGroups(index.groups()).equals(index))
                    .ifPresentOrElse(old -> groups.addAll(changes(old, index)), () -> indices.add(index));
        }
        return new StateDelta(
                to.version(),
                changed(from.nodes(), to.nodes()),
                gone(from.nodes(), to.nodes()),
                indices,
                gone(from.indices(), to.indices()),
                groups,
                to.metadata(),
                Optional.of(to.users()).filter(users -> !users.equals(from.users())),
                Optional.of(to.deletions()).filter(deletions -> !deletions.equals(from.deletions())),
                Optional.of(to.deleted()).filter(deleted -> !deleted.equals(from.deleted())),
                Optional.of(to.roles()).filter(roles -> !roles.equals(from.roles())),
                Optional.of(to.fences()).filter(fences -> !fences.equals(from.fences())),
                to.past().map(history -> history.withReigns(List.of())),
                Optional.of(to.history().reigns())
                        .filter(reigns -> !reigns.equals(from.history().reigns())),
                Optional.of(to.lastServed()).filter(notes -> !notes.equals(from.lastServed())),
                Optional.of(to.templates()).filter(all -> !all.equals(from.templates())),
                Optional.of(to.repositories()).filter(all -> !all.equals(from.repositories())),
                Optional.of(to.namedCuts()).filter(all -> !all.equals(from.namedCuts())),
                changed(from.views(), to.views()),
                gone(from.views(), to.views()),
                to.deletedNames().filter(_ -> !to.deletedNames().equals(from.deletedNames())));
    }

    private static List<GroupChange> changes(IndexInfo from, IndexInfo to) {
        return IntStream.range(0, to.groups().size())
                .mapToObj(i -> new GroupChange(from.groups().get(i), to.groups().get(i)))
                .filter(change -> !change.from().equals(change.to()))
                .toList();
    }

    private static <T> List<T> changed(Map<String, T> from, Map<String, T> to) {
        return to.entrySet().stream()
                .filter(entry -> !entry.getValue().equals(from.get(entry.getKey())))
                .map(Map.Entry::getValue)
                .toList();
    }

    private static List<String> gone(Map<String, ?> from, Map<String, ?> to) {
        return from.keySet().stream().filter(name -> !to.containsKey(name)).toList();
    }

    ClusterState applyTo(ClusterState from) {
        Map<String, NodeInfo> newNodes = new TreeMap<>(from.nodes());
        goneNodes.forEach(newNodes::remove);
        nodes.forEach(node -> newNodes.put(node.name(), node));
        Map<String, IndexInfo> newIndices = new TreeMap<>(
                groups.isEmpty() ? from.indices() : from.withChanges(groups).indices());
        goneIndices.forEach(newIndices::remove);
        indices.forEach(index -> newIndices.put(index.name(), index));
        Map<String, SavedView> newViews = new TreeMap<>(from.views());
        goneViews.forEach(newViews::remove);
        views.forEach(view -> newViews.put(view.name(), view));
        return new ClusterState(
                version,
                newNodes,
                newIndices,
                metadata,
                users.orElse(from.users()),
                deletions.orElse(from.deletions()),
                deleted.orElse(from.deleted()),
                roles.orElse(from.roles()),
                fences.or(from::fencing),
                history.map(
                        known -> known.withReigns(reigns.orElse(from.history().reigns()))),
                lastServed.orElse(from.lastServed()),
                templates.orElse(from.templates()),
                repositories.orElse(from.repositories()),
                namedCuts.orElse(from.namedCuts()),
                newViews,
                deletedNames.or(from::deletedNames));
    }
}
