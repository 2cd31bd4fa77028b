package io.cutline.cluster.meta;

import io.cutline.metadata.ClusterState;
import java.util.HashMap;
import java.util.Map;

/** For how long a voter has seen each node listed as down. Followers count too, so that no election starts the count again. Not thread-safe. */
final class Absences {
    private final Map<String, Long> sinceNanos = new HashMap<>();
    private long version;

    void look(ClusterState state, long nowNanos) {
        if (state.version() != version) {
            version = state.version();
            sinceNanos
                    .keySet()
                    .removeIf(node -> state.isUp(node) || !state.nodes().containsKey(node));
            state.nodes().values().stream()
                    .filter(node -> !node.up())
                    .forEach(node -> sinceNanos.putIfAbsent(node.name(), nowNanos));
        }
    }

    long nanosOf(String node, long nowNanos) {
        return nowNanos - sinceNanos.getOrDefault(node, nowNanos);
    }
}
