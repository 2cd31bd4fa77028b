package io.cutline.joinindex.build;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ShardReader;
import io.cutline.shard.part.LiveShard;
import io.cutline.shard.part.PartsReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.ToLongFunction;

/** Runs the builds and the upkeep of one projection, one at a time, on the threads that suit their urgency. Thread-safe. */
final class ProjectionWork {
    /** A large build that scans wait for takes a thread for so many rows. It leaves half the cores, or only one for a join index that does not serve. */
    private static final int ROWS_PER_THREAD = 1 << 20;

    private static final int MOST_THREADS = 16;

    /** Under the age of a cut, so that a busy projection stays ahead of the cuts and no scan waits while it follows. */
    private static final long FOLLOW_EVERY_NANOS = Duration.ofMillis(200).toNanos();

    private static final Duration LOOK_UP_EVERY = Duration.ofMillis(100);

    /**
     * For the work that scans force. On a scan's own thread it would keep a core from all other queries, and make that one query heavy
     * for the rest of its life.
     */
    private static final Executor FORCED_WORK = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("projection-build").daemon().factory());

    /** In {@link ProjectionMode#RANDOM}. */
    private static final int SCANS_PER_MERGE = 3;

    private final Workshop workshop;
    private final ProjectionDemand demand;
    private final ProjectionMaintainer keeper;

    /** Is held by the one build at a time among its like, so that they need spare memory for only one. */
    private final Semaphore builder;

    private final ReentrantLock working = new ReentrantLock();
    private final AtomicBoolean following = new AtomicBoolean();
    private volatile long followedAtNanos;
    private volatile boolean scheduled;

    /** Whether work that began on idle cores must keep one, since a node that lacks what follows it may have none to spare. */
    private volatile boolean pressed;

    /** Counts how often the projection has been dropped, which gives up any work on it. */
    private final AtomicInteger drops = new AtomicInteger();

    ProjectionWork(Workshop workshop, ProjectionDemand demand, Semaphore builder) {
        this.workshop = workshop;
        this.demand = demand;
        this.builder = builder;
        keeper = demand.keeper;
        followedAtNanos = workshop.nanoTime().getAsLong();
    }

    private List<LiveShard> shards() {
        return workshop.shardsOf(demand.index, demand.key);
    }

    boolean isScheduled() {
        return scheduled;
    }

    boolean isUnderWay() {
        return working.isLocked();
    }

    /** Has what is under way give up at its next checkpoint. */
    void cancel() {
        drops.incrementAndGet();
    }

    /** Has what is under way keep a core. */
    void press() {
        pressed = true;
    }

    void force(List<ShardReader> readers) {
        Map<LiveShard, Long> seqNos = new ConcurrentHashMap<>();
        readers.forEach(reader -> seqNos.put(((PartsReader) reader).source(), reader.seqNo()));
        Runnable steps = () -> alone(() -> {
            if (!keeper.isResting()) {
                List<LiveShard> shards = shards();
                boolean builds = keeper.lacksRows(shards);
                int threads = builds
                        ? Math.clamp(Workshop.rowsOf(shards) / ProjectionDemand.ROWS_PER_SCAN, 1, MOST_THREADS)
                        : 1;
                work(builds, shard -> seqNos.computeIfAbsent(shard, Projection::laggingSeqNo), threads);
            }
            if (demand.isOneIn(SCANS_PER_MERGE)) {
                keeper.attempt(ProjectionMaintainer.Step.TIDY, () -> keeper.mergeAtRandom(readers));
            }
        });
        if (!runIfBrief(steps)) {
            CpuScheduler.await(CompletableFuture.runAsync(steps, FORCED_WORK));
        }
    }

    private boolean runIfBrief(Runnable steps) {
        if (!working.tryLock()) {
            return false;
        }
        try {
            // It holds a lock that other scans take, so it must keep its core.
            return CpuScheduler.keepingCore(() -> {
                boolean brief = keeper.isResting() || !(keeper.lacksRows(shards()) || keeper.isUntidy());
                if (brief) {
                    Effort.unstoppable(steps);
                }
                return brief;
            });
        } finally {
            working.unlock();
        }
    }

    /** Has it take what was saved, and build the rest at once, unless that is all its rows and their classes are yet to come. */
    void start(Crew crew, Runnable takeSaved) {
        alone(() -> {
            keeper.attempt(ProjectionMaintainer.Step.RESTORE, takeSaved);
            boolean awaitsClasses =
                    keeper.projection().isEmpty() && demand.learner.follower().isStarting();
            if (awaitsClasses) {
                demand.noteRestored();
            }
            work(
                    !awaitsClasses && keeper.lacksRows(shards()),
                    Projection::laggingSeqNo,
                    Math.min(MOST_THREADS, crew.threads()));
        });
    }

    /** Runs work that no other may rewrite slabs beside. */
    void alone(Runnable whileWaiting, Runnable work) {
        while (!Uninterruptibles.tryLockUninterruptibly(working, LOOK_UP_EVERY)) {
            whileWaiting.run();
        }
        try {
            alone(work);
        } finally {
            working.unlock();
        }
    }

    private void alone(Runnable work) {
        working.lock();
        try {
            work.run();
        } finally {
            working.unlock();
            if (demand.isForgotten()) {
                demand.drop();
            }
        }
    }

    private void work(boolean builds, ToLongFunction<LiveShard> start, int threads) {
        if (demand.lending.isInheriting()) {
            demand.lending.inherit();
        }
        int dropsBefore = drops.get();
        Crew crew = new Crew(threads, () -> {
            if (!pressed) {
                CpuScheduler.checkpoint();
            }
            if (demand.isForgotten() || drops.get() != dropsBefore) {
                throw new CancellationException();
            }
        });
        if (lacksSharedNumbers()) {
            keeper.attempt(ProjectionMaintainer.Step.TIDY, () -> keeper.followNumbers(crew.checkpoint()));
        }
        keeper.attempt(
                ProjectionMaintainer.Step.AID, () -> demand.wanted.links().forEach(KeyTranslator::renewLink));
        if (builds && (demand.claim == null || demand.claim.isGranted())) {
            keeper.attempt(ProjectionMaintainer.Step.BUILD, () -> keeper.build(start, crew));
            // The scans that asked for a column which must be copied in another way need not ask again.
            if (keeper.isResting() || !keeper.lacksRows(shards())) {
                demand.noteBuilt();
            }
        }
        keeper.attempt(ProjectionMaintainer.Step.TIDY, () -> keeper.tidy(crew.checkpoint()));
        keeper.attempt(ProjectionMaintainer.Step.AID, () -> keeper.aid(crew));
        demand.charge();
    }

    private boolean lacksSharedNumbers() {
        return demand.lending.shares() && keeper.lacksNumbers() && !demand.learner.isLearningFirstKeys();
    }

    void followAhead() {
        if (workshop.nanoTime().getAsLong() - followedAtNanos > FOLLOW_EVERY_NANOS
                && following.compareAndSet(false, true)) {
            followedAtNanos = workshop.nanoTime().getAsLong();
            workshop.helper().execute(() -> {
                try {
                    keeper.projection().ifPresent(Projection::follow);
                } finally {
                    following.set(false);
                }
            });
        }
    }

    /** Starts any work that is due, unless some is under way. */
    synchronized void schedule() {
        pressed = demand.isLarge() && (demand.lending.isAwaited() || !keeper.serves() || isUrgent());
        if (scheduled || demand.isForgotten() || working.isLocked()) {
            return;
        }
        List<LiveShard> shards = shards();
        long rows = Workshop.rowsOf(shards);
        boolean builds =
                !keeper.isResting() && demand.isWorthBuilding(rows) && keeper.lacksRows(shards) && builder.tryAcquire();
        if (!builds && !demand.lending.isInheriting() && !lacksSharedNumbers() && !keeper.isUntidy()) {
            return;
        }
        boolean canWait =
                demand.isLarge() && !workshop.mode().isForced() && (!builds || keeper.serves()) && !isUrgent();
        int threads = (builds || keeper.lacksLinks()) && demand.isLarge() && !canWait ? threadsFor(rows) : 1;
        scheduled = true;
        (canWait ? workshop.builders().slow() : workshop.builders().quick()).execute(() -> {
            try {
                alone(() -> work(builds, Projection::laggingSeqNo, threads));
            } finally {
                builder.release(builds ? 1 : 0);
                scheduled = false;
            }
        });
    }

    /** Whether its upkeep must not wait for idle cores, since the cores are busy for want of it. */
    private boolean isUrgent() {
        return demand.lending.shares()
                || keeper.lagsBehindOrigin()
                || keeper.lacksLinks()
                || keeper.projection()
                        .filter(kept -> kept.isCrowded() || kept.slabs().isCostly())
                        .isPresent();
    }

    private int threadsFor(long rows) {
        int cores = Runtime.getRuntime().availableProcessors();
        return Math.clamp(
                rows / ROWS_PER_THREAD,
                1,
                Math.clamp(
                        demand.learner != null && demand.isLarge() && !keeper.serves() ? cores - 1 : cores / 2,
                        1,
                        MOST_THREADS));
    }
}
