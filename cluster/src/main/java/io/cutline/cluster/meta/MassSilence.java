package io.cutline.cluster.meta;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Whether many nodes have lately fallen silent. They are then more likely starved than gone, and to place replicas by who is
 * up would add to the load that starves them, once now and once more when they are back. Not thread-safe.
 */
final class MassSilence {
    private static final Duration MEMORY = Duration.ofSeconds(20);
    private static final int FEW = 2;
    private static final int NODES_PER_ROUTINE_FAILURE = 20;

    private final Map<String, Long> silentNanos = new HashMap<>();

    /** @param silent still listed as up. They are listed as down one by one, and the first must not be taken for lone failures */
    void note(List<String> silent, long nowNanos) {
        silent.forEach(node -> silentNanos.put(node, nowNanos));
    }

    boolean prevailsAmong(int nodes, long nowNanos) {
        silentNanos.values().removeIf(nanos -> nowNanos - nanos > MEMORY.toNanos());
        return silentNanos.size() > Math.max(FEW, nodes / NODES_PER_ROUTINE_FAILURE);
    }
}
