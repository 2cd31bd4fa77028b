package io.cutline.cluster.witness;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Since;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.MetadataView;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;

/**
 * Has another node note an only voter's entry on its disk, before a client hears of it. So every acknowledged write is known to two disks.
 * A node that reaches no other goes on without one, as promise 8 demands. Thread-safe.
 */
public final class PeerWitnesses {
    /** More peers are told once the first is this much later than usual, and again whenever the wait has doubled. So a peer that falls silent costs this much, once. */
    private static final Duration WIDEN_AFTER = Duration.ofMillis(10);

    private static final long MOST_USUAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final int WIDEN_BY = 3;

    /** Since any peer was last heard. One that is heard is far away or has a slow disk, and is waited for as long as a call lasts. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final Duration TRY_AGAIN_EVERY = Duration.ofMillis(200);
    private static final Duration CALL_LIMIT = Duration.ofSeconds(5);

    @Since(value = 9, early = true)
    record Sight(UUID group, WitnessedEntry entry) {}

    private record Telling(WitnessedEntry entry, CompletableFuture<Void> ended) {}

    private static final Rpc<Sight, Rpc.Empty> TELL =
            Rpc.of("witness.tell", Rpc.Lane.CONTROL, Sight.class, Rpc.Empty.class);

    private final Transport transport;
    private final Scheduler scheduler;
    private final MetadataView catalog;

    /** By group. The requests of one entry share a call, and reads of an idle group need none. */
    private final Map<UUID, Telling> lastTelling = new ConcurrentHashMap<>();

    private volatile Optional<String> quickest = Optional.empty();

    /** Whether a telling has run out of patience, and no peer has answered since. */
    private volatile boolean areOutOfReach;

    /** What the last telling took from its call to its reply, which is mostly a sync. */
    private volatile long usualNanos;

    private int turn;

    public PeerWitnesses(Transport transport, Scheduler scheduler, MetadataView catalog) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.catalog = catalog;
    }

    /** @param keep completes once the entry would outlast this process and a loss of power */
    public static void serve(Transport transport, BiFunction<UUID, WitnessedEntry, CompletableFuture<?>> keep) {
        transport.serve(
                TELL, (_, sight) -> keep.apply(sight.group(), sight.entry()).thenApply(_ -> Rpc.Empty.INSTANCE));
    }

    /** Completes once another node has noted the entry, or none can be reached. Never fails. */
    public CompletableFuture<Void> tell(UUID group, WitnessedEntry entry) {
        Telling own = new Telling(entry, new CompletableFuture<>());
        Telling shared = lastTelling.merge(group, own, (last, _) -> last.entry().implies(entry) ? last : own);
        if (shared.equals(own)) {
            begin(new Sight(group, entry), own.ended());
        }
        return shared.ended().copy();
    }

    /** For a replica that has closed. */
    public void forget(UUID group) {
        lastTelling.remove(group);
    }

    private void begin(Sight sight, CompletableFuture<Void> ended) {
        boolean isHopeless = areOutOfReach || catalog.otherClocks().areOutOfReach();
        ClusterState state = catalog.state();
        List<String> first = quickest.filter(peer -> !isHopeless && state.isUp(peer))
                .map(List::of)
                .orElseGet(() -> nextPeers(1));
        first.forEach(peer -> call(peer, sight, ended));
        if (first.isEmpty() || isHopeless) {
            ended.complete(null);
        } else {
            widenAfter(WIDEN_AFTER.plusNanos(2 * usualNanos), Duration.ZERO, sight, ended);
        }
    }

    private void widenAfter(Duration pause, Duration waited, Sight sight, CompletableFuture<Void> ended) {
        Duration total = waited.plus(pause);
        Scheduler.Timer timer = scheduler.schedule(pause, () -> {
            boolean isAnyHeard = catalog.otherClocks().hasHeardSince(scheduler.nanoTime() - PATIENCE.toNanos());
            Duration left = (isAnyHeard ? CALL_LIMIT : PATIENCE).minus(total);
            if (left.isPositive()) {
                nextPeers(WIDEN_BY).forEach(peer -> call(peer, sight, ended));
                widenAfter(Collections.min(List.of(total, left, PATIENCE)), total, sight, ended);
            } else if (!ended.isDone()) {
                boolean isNews = !areOutOfReach;
                areOutOfReach = true;
                ended.complete(null);
                if (isNews) {
                    tellUntilHeard(sight);
                }
            }
        });
        ended.thenRun(timer::cancel);
    }

    /** Otherwise the first writes after a partition would go unwitnessed, however long ago it had healed. */
    private void tellUntilHeard(Sight sight) {
        if (areOutOfReach) {
            nextPeers(1).forEach(peer -> call(peer, sight, CompletableFuture.completedFuture(null)));
            scheduler.schedule(TRY_AGAIN_EVERY, () -> tellUntilHeard(sight));
        }
    }

    private void call(String peer, Sight sight, CompletableFuture<Void> ended) {
        long sentNanos = scheduler.nanoTime();
        transport.call(peer, TELL, sight, CALL_LIMIT).thenRun(() -> {
            areOutOfReach = false;
            if (!ended.isDone()) {
                quickest = Optional.of(peer);
                usualNanos = Math.min(scheduler.nanoTime() - sentNanos, MOST_USUAL_NANOS);
                ended.complete(null);
            }
        });
    }

    private synchronized List<String> nextPeers(int most) {
        ClusterState state = catalog.state();
        List<String> up = state.nodes().keySet().stream()
                .filter(node -> state.isUp(node) && !node.equals(transport.self()))
                .toList();
        return up.stream()
                .limit(most)
                .map(_ -> up.get(Math.floorMod(turn++, up.size())))
                .toList();
    }
}
