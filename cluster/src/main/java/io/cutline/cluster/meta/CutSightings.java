package io.cutline.cluster.meta;

import com.google.common.collect.Sets;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.NamedCut;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/** For each named cut, a reading of this node's clock from before it was listed, if there is one. Thread-safe. */
final class CutSightings {
    private volatile Map<UUID, Long> byPin = Map.of();
    private Set<UUID> listed = Set.of();

    /**
     * Must be told of each state, before any reader can see that.
     *
     * @param currentNanos when the state before it was last known to be the newest, if ever
     */
    synchronized void note(ClusterState state, OptionalLong currentNanos) {
        Set<UUID> pins = state.namedCuts().stream().map(NamedCut::pin).collect(Collectors.toSet());
        Map<UUID, Long> next = new HashMap<>(byPin);
        next.keySet().retainAll(pins);
        currentNanos.ifPresent(nanos -> Sets.difference(pins, listed).forEach(pin -> next.putIfAbsent(pin, nanos)));
        listed = pins;
        byPin = next;
    }

    /** Takes a peer's word that a cut may have been listed as early as that. */
    synchronized void inherit(UUID pin, long unlistedNanos) {
        if (listed.contains(pin)) {
            Map<UUID, Long> next = new HashMap<>(byPin);
            next.merge(pin, unlistedNanos, (own, told) -> own - told < 0 ? own : told);
            byPin = next;
        }
    }

    /** Takes those of this node's last process, before the first state. */
    synchronized void beginWith(Map<UUID, Long> earlier) {
        byPin = earlier;
    }

    Map<UUID, Long> all() {
        return byPin;
    }

    Optional<Long> of(NamedCut cut) {
        return Optional.ofNullable(byPin.get(cut.pin()));
    }
}
