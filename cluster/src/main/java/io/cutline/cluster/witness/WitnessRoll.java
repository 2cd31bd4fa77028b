package io.cutline.cluster.witness;

import io.cutline.core.wire.Since;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Tells which silent nodes may be the only witnesses of an only voter's writes. Such a voter tells only nodes that it knows as up. So a node is
 * excused if it has been down since before the group had one voter, or since before that voter last gave its newest entry. Immutable.
 *
 * @param downSince by node, the version from which the state has listed it as down
 * @param aloneSince by group that may have one voter
 */
@Since(9)
public record WitnessRoll(Map<String, Long> downSince, Map<UUID, Spell> aloneSince) {
    public static final WitnessRoll EMPTY = new WitnessRoll(Map.of(), Map.of());

    /** The version from which the group has been so in that epoch, or 0 if that is not known. */
    @Since(9)
    public record Spell(int epoch, long version) {}

    /** For a state whose past is not known. It excuses as little as may be. */
    public static WitnessRoll beginningIn(ClusterState state) {
        return EMPTY.after(state, 0);
    }

    /** Must be given every state in turn. */
    public WitnessRoll after(ClusterState state) {
        return after(state, state.version());
    }

    private WitnessRoll after(ClusterState state, long newSpells) {
        Map<String, Long> down = new LinkedHashMap<>();
        state.nodes().keySet().stream()
                .filter(node -> !state.isUp(node))
                .forEach(node -> down.put(node, downSince.getOrDefault(node, state.version())));
        Map<UUID, Spell> alone = new LinkedHashMap<>();
        for (IndexInfo index : state.indices().values()) {
            for (GroupInfo group : index.groups()) {
                if (group.members().size() == 1 || group.target().size() == 1) {
                    Spell known = aloneSince.get(group.id());
                    boolean goesOn = known != null && known.epoch() == index.epoch();
                    alone.put(group.id(), goesOn ? known : new Spell(index.epoch(), newSpells));
                }
            }
        }
        return new WitnessRoll(down, alone);
    }

    /** Those of the unheard nodes that may know of a write to the group which this testimony lacks. */
    List<String> awaited(UUID group, Collection<String> unheard, Testimony binding) {
        Spell spell = aloneSince.get(group);
        if (spell == null) {
            return List.of();
        }
        long accounted = binding.about(group).stream()
                .mapToLong(WitnessedEntry::stateVersion)
                .reduce(spell.version(), Math::max);
        return unheard.stream()
                .filter(node -> downSince.getOrDefault(node, Long.MAX_VALUE) > accounted)
                .toList();
    }
}
