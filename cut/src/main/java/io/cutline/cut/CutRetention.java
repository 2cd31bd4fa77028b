package io.cutline.cut;

import io.cutline.cluster.data.LocalShards;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Timings;
import io.cutline.net.relay.Grid;
import io.cutline.net.relay.Tree;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps cuts readable. Each node keeps those that it has had on offer of late, which is enough for nearly every query, so only
 * a cut that grows old is leased, by telling every node once a second. {@link KeptHistory} says when that runs out.
 *
 * <p>A coordinator tells its neighbours in the grid. In a large cluster they pass on the oldest of what they hear, by
 * every path, so no one relay matters.
 */
final class CutRetention {
    static final Duration RENEW_EVERY = Duration.ofSeconds(1);

    private static final Duration LEASE_FROM_AGE = Duration.ofSeconds(3);

    /** Among small nodes, so that no failover or short export has them all call their neighbours. */
    private static final Duration LEASE_SPARINGLY_FROM_AGE = Duration.ofSeconds(10);

    private static final Duration KEPT_WITHOUT_ROOM_UNTIL_AGE = Duration.ofSeconds(10);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);

    /** What is passed on replaces what was before, so a renewal that is merely late must not drop out of it. */
    private static final long PASS_ON_FOR_NANOS = Duration.ofSeconds(5).toNanos();

    /**
     * Among small nodes, neighbours are told again what they know already only this often. Otherwise one long export would have every node
     * call each of its neighbours several times a second.
     */
    private static final long REPEAT_AFTER_NANOS = Duration.ofSeconds(6).toNanos();

    private record Heard(CutCalls.Retain retain, long atNanos) {}

    private final Transport transport;
    private final Scheduler scheduler;
    private final MetadataView catalog;
    private final KeptHistory history;
    private final CutBoard board;
    private final Tree tree;
    private final RecentCuts recent;
    private final Map<String, Heard> heard = new HashMap<>();

    /** Among small nodes, what the neighbours have lately been told. */
    private final List<Heard> told = new ArrayList<>();

    CutRetention(
            Transport transport,
            Scheduler scheduler,
            MetadataView catalog,
            LocalShards shards,
            CutBoard board,
            RecentCuts recent,
            Tree tree) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.history = new KeptHistory(catalog, shards);
        this.board = board;
        this.recent = recent;
        this.tree = tree;
    }

    void renew() {
        // Every node has the cuts on offer, so each looks after its own replicas. Even a young cut can have old
        // numbers, while
        // a leader is slow to apply an entry.
        List<DatedCut> onOffer = board.onOffer();
        recent.need(idsOf(onOffer));
        List<DatedCut> held = Stream.concat(board.inUse().stream(), recent.step().stream())
                .filter(dated -> isOlder(dated, isSparing() ? LEASE_SPARINGLY_FROM_AGE : LEASE_FROM_AGE))
                .sorted(Comparator.comparingLong(dated -> dated.cut().id()))
                .toList();
        hold(firstNumbers(held.stream()), idsOf(held));
        // The last cut of an index that has lost a shard stays on offer, while all other shards go on.
        history.need(firstNumbers(onOffer.stream()));
        Stream<DatedCut> young =
                onOffer.reversed().stream().filter(dated -> !isOlder(dated, KEPT_WITHOUT_ROOM_UNTIL_AGE));
        history.step(firstNumbers(young), outOfTouch(onOffer));
        long passOnNanos = PASS_ON_FOR_NANOS + (isSparing() ? REPEAT_AFTER_NANOS : 0);
        heard.values().removeIf(old -> scheduler.nanoTime() - old.atNanos() > passOnNanos);
        Map<Integer, Map<UUID, Cut.Numbers>> byHops = new TreeMap<>(Comparator.reverseOrder());
        heard.values()
                .forEach(old ->
                        byHops.merge(old.retain().hops() - 1, old.retain().indices(), Cut::older));
        byHops.forEach(
                (hops, indices) -> tell(grid(), new CutCalls.Retain("others", indices, hops, idsHeardWith(hops + 1))));
    }

    private List<Long> idsHeardWith(int hops) {
        return heard.values().stream()
                .map(Heard::retain)
                .filter(retain -> retain.hops() == hops)
                .flatMap(retain -> retain.cutIds().stream())
                .distinct()
                .toList();
    }

    private static List<Long> idsOf(List<DatedCut> cuts) {
        return cuts.stream().map(dated -> dated.cut().id()).distinct().toList();
    }

    /** Leases these numbers on every replica, for some seconds. */
    private void hold(Map<UUID, Cut.Numbers> indices, List<Long> cutIds) {
        if (!indices.isEmpty()) {
            recent.need(cutIds);
            history.need(indices);
            Grid grid = grid();
            // One hop more than the shortest path needs, since that may be the only one and be broken.
            tell(grid, new CutCalls.Retain("queries", indices, grid.diameter() == 1 ? 0 : grid.diameter(), cutIds));
        }
    }

    private Grid grid() {
        return new Grid(catalog.state().nodes().keySet(), tree);
    }

    private boolean isSparing() {
        return Timings.of(catalog.state()).areSparing();
    }

    private void tell(Grid grid, CutCalls.Retain retain) {
        told.removeIf(old -> scheduler.nanoTime() - old.atNanos() >= REPEAT_AFTER_NANOS);
        if (told.stream().anyMatch(old -> old.retain().covers(retain))) {
            return;
        }
        if (isSparing()) {
            told.add(new Heard(retain, scheduler.nanoTime()));
        }
        grid.neighbours(transport.self()).forEach(node -> transport.call(node, CutCalls.RETAIN, retain, CALL_TIMEOUT));
    }

    void hear(String from, CutCalls.Retain retain) {
        String holder = retain.purpose() + " by way of " + from + ", " + retain.hops();
        history.need(retain.indices());
        recent.need(retain.cutIds());
        if (retain.hops() > 0) {
            heard.put(holder, new Heard(retain, scheduler.nanoTime()));
        }
    }

    /** A node that gets no cuts may get no leases either, nor any news of who is down. */
    private Set<String> outOfTouch(List<DatedCut> onOffer) {
        Set<String> away = catalog.state().nodes().values().stream()
                .filter(node -> !node.up())
                .map(NodeInfo::name)
                .collect(Collectors.toCollection(HashSet::new));
        if (onOffer.isEmpty() || isOlder(onOffer.getLast(), LEASE_FROM_AGE)) {
            away.add(transport.self());
        }
        return away;
    }

    private boolean isOlder(DatedCut dated, Duration age) {
        return dated.ageAt(scheduler.nanoTime()).compareTo(age) > 0;
    }

    /** Of each index's latest epoch, since no earlier one can be read. */
    private static Map<UUID, Cut.Numbers> firstNumbers(Stream<DatedCut> cuts) {
        Map<UUID, Cut.Numbers> found = new LinkedHashMap<>();
        cuts.forEach(dated -> dated.cut()
                .indices()
                .forEach((index, numbers) ->
                        found.merge(index, numbers, (first, next) -> next.epoch() > first.epoch() ? next : first)));
        return found;
    }
}
