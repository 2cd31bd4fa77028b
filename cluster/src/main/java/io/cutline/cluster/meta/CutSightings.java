package io.cutline.cluster.meta;

import io.cutline.metadata.ClusterState;
import io.cutline.metadata.NamedCut;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** For each named cut, a reading of this node's clock from before it was listed, or else from when the node first saw it. Thread-safe. */
final class CutSightings {
    private volatile Map<UUID, Long> byPin = Map.of();

    /** Must be told of each state, before any reader can see that. */
    synchronized void note(ClusterState state, long unlistedNanos) {
        Map<UUID, Long> next = new HashMap<>();
        for (NamedCut cut : state.namedCuts()) {
            next.put(cut.pin(), byPin.getOrDefault(cut.pin(), unlistedNanos));
        }
        byPin = next;
    }

    /** Takes a peer's word that a cut may have been listed as early as that. */
    synchronized void inherit(UUID pin, long unlistedNanos) {
        Map<UUID, Long> next = new HashMap<>(byPin);
        next.computeIfPresent(pin, (_, own) -> own - unlistedNanos < 0 ? own : unlistedNanos);
        byPin = next;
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
