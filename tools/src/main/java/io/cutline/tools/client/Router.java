package io.cutline.tools.client;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Watches which nodes answer, as a load balancer would, and sends clients to those. Thread-safe. */
public final class Router implements AutoCloseable {
    private static final long LEAST_PROBE_GAP_MILLIS = 250;

    /** Between probes of any node, so that a large cluster gets no more of them than a small one. */
    private static final long MILLIS_PER_PROBE = 25;

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    private final List<Node> nodes;
    private final Set<Integer> down = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService probes;

    public Router(List<Node> nodes) {
        this.nodes = List.copyOf(nodes);
        long gapMillis = Math.max(LEAST_PROBE_GAP_MILLIS, MILLIS_PER_PROBE * nodes.size());
        probes = Executors.newScheduledThreadPool(
                nodes.size(), Thread.ofVirtual().factory());
        IntStream.range(0, nodes.size())
                .forEach(node -> probes.scheduleWithFixedDelay(
                        () -> probe(node), node * MILLIS_PER_PROBE, gapMillis, TimeUnit.MILLISECONDS));
    }

    public List<Node> nodes() {
        return nodes;
    }

    public Node node(int node) {
        return nodes.get(node);
    }

    /**
     * The node for a client, which may be any number from 0. Consecutive clients get consecutive nodes, and those of a
     * node that is down are spread over the rest. With every node down, the client gets its own.
     */
    public int choose(int client) {
        int home = client % nodes.size();
        if (isUp(home)) {
            return home;
        }
        int[] up = IntStream.range(0, nodes.size()).filter(this::isUp).toArray();
        return up.length == 0 ? home : up[client / nodes.size() % up.length];
    }

    public boolean isUp(int node) {
        return !down.contains(node);
    }

    /** Avoids a node until it next answers a probe. */
    public void suspect(int node) {
        down.add(node);
    }

    private void probe(int node) {
        try {
            if (node(node).rest().withTimeout(PROBE_TIMEOUT).get("/").ok()) {
                down.remove(node);
            }
        } catch (UncheckedIOException noAnswer) {
            suspect(node);
        }
    }

    @Override
    public void close() {
        probes.shutdownNow();
    }
}
