package io.cutline.cluster.meta;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.History;
import io.cutline.metadata.IndexInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * How a leader finds out whether the metadata has gone back. Its own log cannot show that, so each node that calls names the newest
 * state that it has stored. It starts afresh in each term. Not thread-safe.
 */
public final class RollCall {
    private final Set<String> content = new HashSet<>();
    private Optional<Command.Testify> objection = Optional.empty();

    public void hear(String node, History.Point stored, ClusterState state) {
        if (state.ancestry().contains(stored)) {
            content.add(node);
        } else {
            objection = Optional.of(new Command.Testify(node, stored));
        }
    }

    /** To be logged before anybody is served. A leader that is merely deposed lacks states too, but it can log nothing. */
    public Optional<Command> objectionTo(ClusterState state) {
        return objection
                .filter(made -> !state.ancestry().contains(made.stored()))
                .map(Command.class::cast);
    }

    /** The listed nodes that may yet object. */
    public List<String> unheard(ClusterState state) {
        return state.nodes().keySet().stream()
                .filter(node -> !content.contains(node))
                .toList();
    }

    /**
     * The indices that must not open yet. The metadata may have forgotten that one of their groups started, and was then moved or
     * replaced. Any node might have its writes, and would have stored a state that says so.
     *
     * @param doubtful such groups, each with the epoch of its index at the time. An operator ends the wait by beginning another
     */
    public List<IndexInfo> heldBack(ClusterState state, Map<UUID, Integer> doubtful) {
        return doubtful.isEmpty() || unheard(state).isEmpty()
                ? List.of()
                : state.indices().values().stream()
                        .filter(index -> index.groups().stream()
                                .anyMatch(group ->
                                        !group.started() && doubtful.getOrDefault(group.id(), -1) == index.epoch()))
                        .toList();
    }

    /** Whether the command would start a group of an index that is {@link #heldBack}. */
    public boolean forbids(Command command, ClusterState state, Map<UUID, Integer> doubtful) {
        return command instanceof Command.ChangeGroups(var changes)
                && heldBack(state, doubtful).stream()
                        .flatMap(index -> index.groups().stream())
                        .filter(group -> !group.started())
                        .anyMatch(group -> changes.stream()
                                .anyMatch(change -> change.from().equals(group)));
    }
}
