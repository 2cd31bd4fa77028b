package io.cutline.cluster.discovery;

import io.cutline.cluster.meta.Delegates;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Timings;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The nodes through which one of a crowd can call the metadata's voters before it has a state. A seed names the {@link Delegates}.
 * But those change while hundreds join, so it then names the first two that it told of the voters itself. Thread-safe.
 */
final class Guides {
    private static final int PIONEERS = 2;

    /** A crowd has joined by then, and its state says so. */
    private static final long MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

    /** Addresses by name, as are all these maps. */
    private final Map<String, String> pioneers = new LinkedHashMap<>();

    private long pioneersSinceNanos;
    private Map<String, String> named = Map.of();
    private long namedNanos;

    /** For the answer to a greeting, from a node that has this state and follows a leader. */
    synchronized Map<String, String> offerTo(Hello caller, ClusterState state, int newcomers, long nowNanos) {
        if (pioneers.isEmpty() || nowNanos - pioneersSinceNanos > MEMORY_NANOS) {
            pioneers.clear();
            pioneersSinceNanos = nowNanos;
        }
        if (pioneers.size() < PIONEERS
                && caller.roster().isEmpty()
                && !state.metadata().isOn(caller.name())) {
            pioneers.put(caller.name(), caller.address());
        }
        Map<String, String> offer = new LinkedHashMap<>();
        if (newcomers > GreetingTurns.FEW) {
            offer.putAll(pioneers);
        } else if (state.nodes().size() > Timings.CROWD) {
            Delegates.among(state).forEach(node -> offer.put(node.name(), node.transport()));
        }
        return offer;
    }

    synchronized void take(Map<String, String> offer, long nowNanos) {
        named = offer;
        namedNanos = nowNanos;
    }

    /** Those that this node has lately been offered. While it has any, it is one of many, whatever its state says. */
    synchronized Map<String, String> own(long nowNanos) {
        return nowNanos - namedNanos < MEMORY_NANOS ? named : Map.of();
    }
}
