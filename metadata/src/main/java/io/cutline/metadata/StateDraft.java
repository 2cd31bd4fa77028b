package io.cutline.metadata;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** The parts of a {@link ClusterState}, of which some are about to be replaced. */
final class StateDraft {
    long version;
    Map<String, NodeInfo> nodes;
    Map<String, IndexInfo> indices;
    GroupInfo metadata;
    Map<String, User> users;
    Map<String, Deletion> deletions;
    List<UUID> deleted;
    Map<String, Role> roles;
    Optional<Fences> fencing;
    Optional<History> past;
    List<LastServed> lastServed;
    List<IndexTemplate> templates;
    Map<String, Repository> repositories;
    List<NamedCut> namedCuts;
    Map<String, SavedView> views;
    Optional<DeletedNames> deletedNames;

    StateDraft(ClusterState state) {
        version = state.version();
        nodes = state.nodes();
        indices = state.indices();
        metadata = state.metadata();
        users = state.users();
        deletions = state.deletions();
        deleted = state.deleted();
        roles = state.roles();
        fencing = state.fencing();
        past = state.past();
        lastServed = state.lastServed();
        templates = state.templates();
        repositories = state.repositories();
        namedCuts = state.namedCuts();
        views = state.views();
        deletedNames = state.deletedNames();
    }

    ClusterState toState() {
        return new ClusterState(
                version,
                nodes,
                indices,
                metadata,
                users,
                deletions,
                deleted,
                roles,
                fencing,
                past,
                lastServed,
                templates,
                repositories,
                namedCuts,
                views,
                deletedNames);
    }
}
