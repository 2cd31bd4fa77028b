package io.cutline.cut;

import io.cutline.cluster.data.LocalShards;
import io.cutline.cluster.relay.Grid;
import io.cutline.cluster.relay.Tree;
import io.cutline.cluster.state.Catalog;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Keeps old cuts readable. A shard keeps some seconds of history unasked, which is enough for nearly every query, so only
 * a cut that grows old is leased. The leases run out unless renewed, so a dead coordinator pins nothing for long.
 *
 * <p>A coordinator tells its neighbours in the grid. In a large cluster they pass on the oldest of what they hear, by
 * every path, so no one relay matters.
 */
final class CutRetention {
    static final Duration RENEW_EVERY = Duration.ofSeconds(1);

    private static final Duration LEASE_FROM_AGE = Duration.ofSeconds(3);
    private static final Duration LEASE = Duration.ofSeconds(20);

    /** What is passed on replaces what was before, so a renewal that is merely late must not drop out of it. */
    private static final long PASS_ON_FOR_NANOS = Duration.ofSeconds(5).toNanos();

    private record Heard(CutCalls.Retain retain, long atNanos) {}

    private final Transport transport;
    private final Scheduler scheduler;
    private final Catalog catalog;
    private final LocalShards shards;
    private final CutBoard board;
    private final Tree tree;
    private final Map<String, Heard> heard = new HashMap<>();

    CutRetention(
            Transport transport, Scheduler scheduler, Catalog catalog, LocalShards shards, CutBoard board, Tree tree) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.shards = shards;
        this.board = board;
        this.tree = tree;
    }

    void renew() {
        // Every node has the cuts on offer, so each looks after its own replicas.
        lease("cuts on offer", oldestNumbers(board.onOffer()));
        hold("queries", oldestNumbers(board.inUse()));
        heard.values().removeIf(old -> scheduler.nanoTime() - old.atNanos() > PASS_ON_FOR_NANOS);
        Map<Integer, Map<UUID, Cut.Numbers>> byHops = new TreeMap<>();
        heard.values()
                .forEach(old ->
                        byHops.merge(old.retain().hops() - 1, old.retain().indices(), CutRetention::older));
        byHops.forEach((hops, indices) -> tell(grid(), new CutCalls.Retain("others", indices, hops)));
    }

    /** Leases these numbers on every replica, in place of those last held for that purpose. */
    void hold(String purpose, Map<UUID, Cut.Numbers> indices) {
        if (!indices.isEmpty()) {
            lease(purpose, indices);
            Grid grid = grid();
            // One hop more than the shortest path needs, since that may be the only one and be broken.
            tell(grid, new CutCalls.Retain(purpose, indices, grid.diameter() == 1 ? 0 : grid.diameter()));
        }
    }

    private Grid grid() {
        return new Grid(catalog.state().nodes().keySet(), tree);
    }

    private void tell(Grid grid, CutCalls.Retain retain) {
        grid.neighbours(transport.self()).forEach(node -> transport.call(node, CutCalls.RETAIN, retain, LEASE));
    }

    private static Map<UUID, Cut.Numbers> older(Map<UUID, Cut.Numbers> some, Map<UUID, Cut.Numbers> others) {
        Map<UUID, Cut.Numbers> merged = new LinkedHashMap<>(some);
        others.forEach((index, numbers) -> merged.merge(index, numbers, CutRetention::older));
        return merged;
    }

    /** Only the later epoch can still be read. */
    private static Cut.Numbers older(Cut.Numbers a, Cut.Numbers b) {
        if (a.epoch() != b.epoch()) {
            return a.epoch() > b.epoch() ? a : b;
        }
        long[] seqNos = new long[a.seqNos().length];
        Arrays.setAll(seqNos, shard -> Math.min(a.seqNos()[shard], b.seqNos()[shard]));
        return new Cut.Numbers(a.epoch(), seqNos);
    }

    void hear(String from, CutCalls.Retain retain) {
        String holder = retain.purpose() + " by way of " + from + ", " + retain.hops();
        lease(holder, retain.indices());
        if (retain.hops() > 0) {
            heard.put(holder, new Heard(retain, scheduler.nanoTime()));
        }
    }

    private Map<UUID, Cut.Numbers> oldestNumbers(List<DatedCut> oldestFirst) {
        Map<UUID, Cut.Numbers> oldest = new LinkedHashMap<>();
        for (DatedCut dated : oldestFirst) {
            if (dated.ageAt(scheduler.nanoTime()).compareTo(LEASE_FROM_AGE) > 0) {
                dated.cut().indices().forEach(oldest::putIfAbsent);
            }
        }
        return oldest;
    }

    private void lease(String holder, Map<UUID, Cut.Numbers> indices) {
        indices.forEach((index, numbers) -> {
            for (int shard = 0; shard < numbers.seqNos().length; shard++) {
                long seqNo = numbers.seqNos()[shard];
                shards.shard(index, numbers.epoch(), shard).ifPresent(replica -> replica.lease(holder, seqNo, LEASE));
            }
        });
    }
}
