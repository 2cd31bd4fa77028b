package io.cutline.net.health;

import io.cutline.core.rpc.Scheduler;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.OtherClocks;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Has enough replicas of each group that a query reads vouch for this node's clock to meet every majority of them. Groups take writes without
 * the metadata, so its voters cannot tell how old a cut is. It goes on without replicas that are out of reach. Thread-safe.
 */
final class ReplicaClocks {
    private static final Duration WIDEN_AFTER = Duration.ofMillis(5);
    private static final long MOST_WIDENING_GAP_NANOS = Duration.ofMillis(200).toNanos();

    /** A caller that comes while a node's probe is out shares the next one, unless that is late. */
    private static final long MOST_SHARING_NANOS = Duration.ofMillis(2).toNanos();

    private static final long LATELY_NANOS = Duration.ofSeconds(10).toNanos();
    private static final int LOSSES_KEPT = 64;

    private record Waiter(long beganNanos, long sinceNanos, Set<List<String>> groups, CompletableFuture<Void> done) {}

    /** Time that a peer has shown to be lost since its last answer, and what all had answered until then. */
    private record Loss(long fromNanos, long foundNanos, Map<String, Long> answeredNanos) {}

    private final String self;
    private final Scheduler scheduler;
    private final Predicate<String> isOutOfReach;
    private final Consumer<String> probe;

    /** By node, when the last call was sent that it has answered. */
    private final Map<String, Long> answeredNanos = new HashMap<>();

    private final Map<String, Long> probedNanos = new HashMap<>();
    private final Deque<Loss> losses = new ArrayDeque<>();
    private final List<Waiter> waiters = new ArrayList<>();
    private volatile boolean hasWaiters;
    private volatile long lastLossNanos = Long.MIN_VALUE;
    private long widenedAtNanos = Long.MAX_VALUE;

    /** @param isOutOfReach must take no lock */
    ReplicaClocks(String self, Scheduler scheduler, Predicate<String> isOutOfReach, Consumer<String> probe) {
        this.self = self;
        this.scheduler = scheduler;
        this.isOutOfReach = isOutOfReach;
        this.probe = probe;
    }

    static Set<List<String>> groupsOf(List<IndexInfo> indices) {
        Set<List<String>> groups = new LinkedHashSet<>();
        for (IndexInfo index : indices) {
            for (GroupInfo group : index.groups()) {
                groups.add(group.members());
            }
        }
        return groups;
    }

    /** Call {@link #serve} afterwards, with no lock held. */
    synchronized void hear(String node, long sentNanos, boolean showsLoss) {
        if (showsLoss) {
            lastLossNanos = scheduler.nanoTime();
            losses.addLast(new Loss(answered(answeredNanos, node), lastLossNanos, Map.copyOf(answeredNanos)));
            if (losses.size() > LOSSES_KEPT) {
                losses.removeFirst();
            }
        }
        answeredNanos.merge(node, sentNanos, Math::max);
    }

    private long answered(Map<String, Long> byNode, String node) {
        return node.equals(self) ? Long.MAX_VALUE : byNode.getOrDefault(node, Long.MIN_VALUE);
    }

    private int missing(List<String> group, long nanos, Map<String, Long> byNode) {
        int missing = (group.size() + 1) / 2;
        for (String node : group) {
            missing -= answered(byNode, node) >= nanos ? 1 : 0;
        }
        return missing;
    }

    /** Beside a clock that runs fast, a query that asked only at its end would have to begin again for ever. */
    void begin(long beganNanos, Set<List<String>> groups) {
        if (lastLossNanos > beganNanos - LATELY_NANOS) {
            var _ = await(beganNanos, groups);
        }
    }

    /** False if a loss from before that time was found while they had yet to vouch. Never fails. */
    CompletableFuture<Boolean> outcome(long beganNanos, Set<List<String>> groups) {
        return await(beganNanos, groups).thenApply(_ -> lastLossNanos < beganNanos || wasAllKnown(beganNanos, groups));
    }

    private synchronized boolean wasAllKnown(long beganNanos, Set<List<String>> groups) {
        return losses.stream()
                .filter(loss -> loss.fromNanos() < beganNanos && beganNanos <= loss.foundNanos())
                .allMatch(loss -> groups.stream().allMatch(group -> isMet(group, beganNanos, loss.answeredNanos())));
    }

    private boolean isMet(List<String> group, long nanos, Map<String, Long> byNode) {
        return missing(group, nanos, byNode) <= 0
                || group.stream().allMatch(node -> answered(byNode, node) >= nanos || isOutOfReach.test(node));
    }

    private boolean areMet(Waiter waiter) {
        for (List<String> group : waiter.groups()) {
            if (!isMet(group, waiter.beganNanos(), answeredNanos)) {
                return false;
            }
        }
        return true;
    }

    private CompletableFuture<Void> await(long beganNanos, Set<List<String>> groups) {
        Waiter waiter = new Waiter(beganNanos, scheduler.nanoTime(), groups, new CompletableFuture<>());
        synchronized (this) {
            if (areMet(waiter)) {
                return CompletableFuture.completedFuture(null);
            }
            waiters.add(waiter);
            hasWaiters = true;
            widenWithin(WIDEN_AFTER.toNanos());
        }
        serve();
        return waiter.done();
    }

    private void widenWithin(long gapNanos) {
        long dueNanos = scheduler.nanoTime() + gapNanos;
        if (dueNanos < widenedAtNanos) {
            widenedAtNanos = dueNanos;
            scheduler.schedule(Duration.ofNanos(gapNanos), () -> widen(dueNanos));
        }
    }

    private void widen(long dueNanos) {
        serve();
        synchronized (this) {
            if (dueNanos == widenedAtNanos) {
                widenedAtNanos = Long.MAX_VALUE;
                if (!waiters.isEmpty()) {
                    long waitedNanos = scheduler.nanoTime() - waiters.getLast().sinceNanos();
                    widenWithin(Math.clamp(waitedNanos, WIDEN_AFTER.toNanos(), MOST_WIDENING_GAP_NANOS));
                }
            }
        }
    }

    /** Ends the waits that are over, and sends the probes that the others need. */
    void serve() {
        if (!hasWaiters) {
            return;
        }
        List<Waiter> served = new ArrayList<>();
        List<String> asked = new ArrayList<>();
        synchronized (this) {
            long now = scheduler.nanoTime();
            waiters.removeIf(
                    waiter -> (areMet(waiter) || now - waiter.sinceNanos() > OtherClocks.CATCH_UP_PATIENCE.toNanos())
                            && served.add(waiter));
            hasWaiters = !waiters.isEmpty();
            waiters.forEach(waiter -> waiter.groups().forEach(group -> choose(group, waiter, now, asked)));
        }
        asked.forEach(probe);
        served.forEach(waiter -> waiter.done().complete(null));
    }

    /** At first only as many as are missing, the last to have answered first. Once those are late, all. */
    private void choose(List<String> group, Waiter waiter, long now, List<String> asked) {
        int missing = missing(group, waiter.beganNanos(), answeredNanos);
        if (missing <= 0) {
            return;
        }
        List<String> chosen = group.stream()
                .filter(node -> answered(answeredNanos, node) < waiter.beganNanos() && !isOutOfReach.test(node))
                .sorted(Comparator.<String>comparingLong(node -> answered(answeredNanos, node))
                        .reversed())
                .limit(now - waiter.sinceNanos() >= WIDEN_AFTER.toNanos() ? group.size() : missing)
                .toList();
        for (String node : chosen) {
            long lastNanos = probedNanos.getOrDefault(node, Long.MIN_VALUE);
            long gapNanos = lastNanos >= waiter.beganNanos() ? MOST_WIDENING_GAP_NANOS : MOST_SHARING_NANOS;
            if (answered(answeredNanos, node) >= lastNanos || now - lastNanos >= gapNanos) {
                probedNanos.put(node, now);
                asked.add(node);
            }
        }
    }
}
