package io.cutline.cluster.data;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Deferrable;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides when each of a node's replicas is checkpointed. The log makes a write durable, so a checkpoint only bounds the log's size
 * and the time to replay it. It costs a flush and a commit of each shard, however little is new. Thread-safe.
 *
 * <p>So one comes when the log has grown long, has grown old, or has fallen quiet. It gives way to queries, and its shards' commits
 * are spaced out, until it is overdue.
 */
final class Checkpoints implements AutoCloseable {
    /** A group replays on one thread, and this takes it some five seconds. */
    static final long MOST_BYTES_OF_GROUP = 128 << 20;

    /** A log is old after a second for each of the node's shards, within these bounds. Commits then take about 1% of a core. */
    static final Duration LEAST_OLD = Duration.ofSeconds(30);

    static final Duration OLDEST = Duration.ofMinutes(5);
    static final Duration QUIET = Duration.ofSeconds(25);
    static final Duration MOST_PUT_OFF = Duration.ofSeconds(60);

    private static final long MOST_BYTES_PER_CORE = 96 << 20;

    /** On a disk that is nearly full. Less would not free one file of a log. */
    private static final long LEAST_BYTES = 8 << 20;

    private static final long SLOT_NANOS = Duration.ofMillis(50).toNanos();

    /** A small shard's commit mostly waits for its syncs. */
    private static final int MOST_GROUPS_AT_ONCE = 8;

    /** One group's replica. */
    interface Target {
        int shardCount();
        /** What it would take to replay all that it has applied since it opened, as bytes of log. It must not wait for an entry. */
        long appliedBytes();

        /** Commits the shards one after another. It deals with its own failures. */
        void checkpoint(Runnable betweenShards);
    }

    private final Supplier<Collection<? extends Target>> replicas;
    private final CpuScheduler cpu;
    private final LongSupplier nanoTime;
    private final AtomicInteger hurried = new AtomicInteger();
    private final AtomicLong lastSlotNanos = new AtomicLong(System.nanoTime());

    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            MOST_GROUPS_AT_ONCE,
            MOST_GROUPS_AT_ONCE,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("checkpoints-", 0).daemon().factory());

    private Map<Target, Backlog> backlogs = Map.of();

    Checkpoints(Supplier<Collection<? extends Target>> replicas, CpuScheduler cpu, LongSupplier nanoTime) {
        this.replicas = replicas;
        this.cpu = cpu;
        this.nanoTime = nanoTime;
        threads.allowCoreThreadTimeOut(true);
    }

    /** Starts those that are due, and never waits. Called about once a second. The future is for all that are then under way. */
    synchronized CompletableFuture<Void> startDue(long spareDiskBytes) {
        follow();
        long roomBytes = Math.clamp(spareDiskBytes / 4, LEAST_BYTES, MOST_BYTES_PER_CORE * cpu.cores());
        long allBytes = backlogs.values().stream().mapToLong(Backlog::bytes).sum();
        long busy = backlogs.values().stream().filter(each -> each.bytes() > 0).count();
        long shards = backlogs.keySet().stream().mapToLong(Target::shardCount).sum();
        Duration old = Duration.ofSeconds(Math.clamp(shards, LEAST_OLD.toSeconds(), OLDEST.toSeconds()));
        for (Backlog backlog : backlogs.values()) {
            // The short logs would free little.
            boolean blamed = backlog.bytes() * busy >= allBytes;
            double fill = Math.max(
                    (double) backlog.bytes() / MOST_BYTES_OF_GROUP, blamed ? (double) allBytes / roomBytes : 0);
            if (!backlog.last.isDone()) {
                backlog.pressed = fill > 0.5;
            } else if (backlog.isDue(fill, old)) {
                allBytes -= backlog.bytes();
                backlog.start();
            }
        }
        return underWay();
    }

    /** Hurries those that are under way, and makes one more of each replica. */
    synchronized CompletableFuture<Void> now() {
        hurried.incrementAndGet();
        follow();
        backlogs.values().forEach(Backlog::start);
        return underWay().whenComplete((_, _) -> hurried.decrementAndGet());
    }

    private void follow() {
        Map<Target, Backlog> open = new HashMap<>();
        for (Target target : replicas.get()) {
            Backlog backlog = backlogs.containsKey(target) ? backlogs.get(target) : new Backlog(target);
            backlog.follow();
            open.put(target, backlog);
        }
        backlogs = open;
    }

    private CompletableFuture<Void> underWay() {
        return CompletableFuture.allOf(
                backlogs.values().stream().map(backlog -> backlog.last).toArray(CompletableFuture[]::new));
    }

    /** So that flushes, syncs and the merges that follow do not come in a burst. */
    private void awaitSlot() {
        long now = System.nanoTime();
        long slot = lastSlotNanos.updateAndGet(last -> now + Math.max(0, last + SLOT_NANOS - now));
        LockSupport.parkNanos(slot - now);
    }

    /** What one replica has applied since its last checkpoint began. */
    private final class Backlog {
        private final Target target;
        private long savedBytes;
        private long appliedBytes;
        private long oldestNanos;
        private long newestNanos;
        private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);

        /** Of each limit. A group's replicas grow alike, and so do an index's groups, but they should not commit together. */
        private double share = drawShare();

        /** Whether the log has grown by half its limit since the checkpoint under way began. */
        private volatile boolean pressed;

        Backlog(Target target) {
            this.target = target;
        }

        private static double drawShare() {
            return ThreadLocalRandom.current().nextDouble(0.7, 1);
        }

        long bytes() {
            return appliedBytes - savedBytes;
        }

        void follow() {
            long bytes = target.appliedBytes();
            if (bytes != appliedBytes) {
                newestNanos = nanoTime.getAsLong();
                oldestNanos = bytes() == 0 ? newestNanos : oldestNanos;
                appliedBytes = bytes;
            }
        }

        boolean isDue(double fill, Duration old) {
            long now = nanoTime.getAsLong();
            double age = (double) (now - oldestNanos) / old.toNanos();
            double quiet = (double) (now - newestNanos) / QUIET.toNanos();
            return bytes() > 0 && Math.max(fill, Math.max(age, quiet)) >= share;
        }

        void start() {
            savedBytes = appliedBytes;
            share = drawShare();
            pressed = false;
            long dueNanos = nanoTime.getAsLong() + MOST_PUT_OFF.toNanos();
            BooleanSupplier overdue = () -> pressed || hurried.get() > 0 || nanoTime.getAsLong() - dueNanos >= 0;
            Runnable work = () -> target.checkpoint(() -> {
                if (!overdue.getAsBoolean()) {
                    awaitSlot();
                }
            });
            last = last.exceptionally(_ -> null).thenRunAsync(new Deferrable(cpu, overdue, work), threads);
        }
    }

    @Override
    public void close() {
        threads.shutdown();
    }
}
