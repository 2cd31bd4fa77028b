package io.cutline.cluster.data;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Checkpoints a node's replicas in rounds. Each shard's commit has a slot in the round, so that flushes, syncs and the merges that
 * follow do not come in a burst. Where commits outlast their slots, as on a slow disk, groups overlap and the round stays on time.
 */
final class Checkpoints implements AutoCloseable {
    private static final long LONGEST_SLOT_NANOS = Duration.ofMillis(100).toNanos();

    /** A small shard's commit mostly waits for its syncs. */
    private static final int MOST_GROUPS_AT_ONCE = 8;

    /** One group's replica. */
    interface Target {
        int shardCount();

        /** Commits the shards one after another. It deals with its own failures. */
        void checkpoint(Runnable betweenShards);
    }

    private final Supplier<Collection<? extends Target>> replicas;
    private final long spreadNanos;
    private final AtomicInteger hurried = new AtomicInteger();
    private final ScheduledExecutorService rounds = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("checkpoints").daemon().factory());

    Checkpoints(Supplier<Collection<? extends Target>> replicas, Duration first, Duration every) {
        this.replicas = replicas;
        spreadNanos = every.toNanos() / 6 * 5;
        rounds.scheduleAtFixedRate(this::round, first.toNanos(), every.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Hurries any round that is under way, and makes another without pauses. */
    CompletableFuture<Void> now() {
        hurried.incrementAndGet();
        return CompletableFuture.runAsync(this::round, rounds).whenComplete((_, _) -> hurried.decrementAndGet());
    }

    private void round() {
        List<Target> targets = List.copyOf(replicas.get());
        int shards = targets.stream().mapToInt(Target::shardCount).sum();
        long slotNanos = Math.min(LONGEST_SLOT_NANOS, spreadNanos / Math.max(1, shards));
        long startNanos = System.nanoTime();
        try (ExecutorService threads = Executors.newFixedThreadPool(
                MOST_GROUPS_AT_ONCE,
                Thread.ofPlatform().name("checkpoints-", 0).daemon().factory())) {
            for (Target target : targets) {
                awaitSlot(startNanos);
                AtomicLong dueNanos = new AtomicLong(startNanos);
                threads.execute(() -> target.checkpoint(() -> awaitSlot(dueNanos.addAndGet(slotNanos))));
                startNanos += slotNanos * target.shardCount();
            }
        }
    }

    private void awaitSlot(long dueNanos) {
        for (long left; hurried.get() == 0 && (left = dueNanos - System.nanoTime()) > 0; ) {
            LockSupport.parkNanos(Math.min(left, LONGEST_SLOT_NANOS));
        }
    }

    @Override
    public void close() {
        rounds.shutdown();
    }
}
