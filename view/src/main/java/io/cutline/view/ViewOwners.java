package io.cutline.view;

import io.cutline.cluster.state.Catalog;
import io.cutline.cluster.state.IndexInfo;
import io.cutline.cluster.state.NodeInfo;
import io.cutline.core.expr.value.Values;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Chooses a query's owner, from the few nodes that follow its largest index. Both choices are by rendezvous hashing, so a node's
 * coming or going moves few other nodes' answers. Coordinators that disagree only keep an answer twice. Thread-safe.
 */
final class ViewOwners {
    /** A node that returns is slow while it catches up and compiles, and the askers would wait for it. */
    private static final long SETTLING_NANOS = Duration.ofSeconds(45).toNanos();

    private final Catalog catalog;
    private final LongSupplier clock;
    private final int most;
    private final Map<String, Long> downNanos = new ConcurrentHashMap<>();

    ViewOwners(Catalog catalog, LongSupplier clock, int most) {
        this.catalog = catalog;
        this.clock = clock;
        this.most = most;
    }

    Optional<String> of(BoundQuery bound) {
        IndexInfo largest = Collections.max(
                bound.query().indices().values(),
                Comparator.comparingInt((IndexInfo index) -> index.settings().shards())
                        .thenComparing(IndexInfo::name));
        return catalog.state().nodes().values().stream()
                .filter(node -> node.traits().coordinates())
                .filter(this::isSettled)
                .map(NodeInfo::name)
                .sorted(byRank(largest.name().hashCode()))
                .limit(most)
                .min(byRank(bound.key().hashCode()));
    }

    private boolean isSettled(NodeInfo node) {
        long now = clock.getAsLong();
        if (!node.up() || node.draining()) {
            downNanos.put(node.name(), now);
        }
        return now - downNanos.getOrDefault(node.name(), now - SETTLING_NANOS) >= SETTLING_NANOS;
    }

    private static Comparator<String> byRank(int hash) {
        return Comparator.comparingLong(node -> Values.mix(Values.mix(hash) + node.hashCode()));
    }
}
