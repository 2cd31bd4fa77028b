package io.cutline.view;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import io.cutline.core.cpu.Priority;
import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.task.Fragment;
import io.cutline.net.state.IndexInfo;
import io.cutline.plan.logical.Plan;
import io.cutline.view.operator.MaterializedView;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One repeated query on its owner: the view, if it pays to keep one, and the choice between building, patching and declining.
 * An asker waits only for a patch that should be cheaper than its query. For any other work it is declined first, and the work
 * is done for those who ask later. Thread-safe.
 */
final class ViewEntry {
    private static final Logger LOG = LoggerFactory.getLogger(ViewEntry.class);

    /** The wait before a view that was dropped is built again. It grows each time, until a view has paid. */
    private static final long LEAST_BACKOFF_NANOS = Duration.ofSeconds(4).toNanos();

    private static final long MOST_BACKOFF_NANOS = Duration.ofMinutes(10).toNanos();
    private static final int BACKOFF_GROWTH = 4;

    /** The wait is also at least this many times as long as the work that failed. */
    private static final int BACKOFF_PER_TIME_WASTED = 20;

    /** What patches have saved counts up to this many ordinary runs. A view that has lost as much is dropped. */
    private static final int CREDIT_IN_RUNS = 8;

    /** A query may stop early where a view cannot, so a build or a patch gets only this long and the time of some ordinary runs. */
    private static final Duration LEAST_TIME = Duration.ofSeconds(3);

    private static final int TIME_IN_RUNS = 4;

    private record Kept(MaterializedView answer, Memory memory, long cutId, Map<Fragment.Target, Numbers> numbers) {}

    private final ViewOwner owner;
    private final Plan plan;

    /** For its key and plan, which stay when the view is dropped. */
    private final Memory charge;

    /** Fair, since those who came earlier have the older cuts. */
    private final ReentrantLock lock = new ReentrantLock(true);

    /** Null while there is none. */
    private volatile Kept kept;

    /** Those of the cut that a build is reading. Its asker, who held the lease, may have left. */
    private volatile Map<Fragment.Target, Numbers> reading = Map.of();

    private volatile long askedNanos;
    private long askedAtWrites;
    private long credit;
    private long backoffNanos = LEAST_BACKOFF_NANOS;
    private long nextBuildNanos;
    private boolean closed;

    ViewEntry(ViewOwner owner, Engine.Query query, Memory charge) {
        this.owner = owner;
        this.charge = charge;
        plan = query.plan();
        askedNanos = owner.clock.nanoTime();
        nextBuildNanos = askedNanos;
    }

    /**
     * May block for long after it has declined through {@code reply}. What it then gives is for nobody.
     *
     * @param reply is done once the asker no longer waits
     */
    ViewRequest.Reply answer(ViewRequest repeat, CompletableFuture<ViewRequest.Reply> reply) {
        askedNanos = owner.clock.nanoTime();
        if (!CpuScheduler.waiting(() -> awaitTurn(repeat))) {
            return new ViewRequest.Declined("its answer is being built or patched for others");
        }
        long startNanos = owner.clock.nanoTime();
        try {
            Map<Fragment.Target, Numbers> numbers = new HashMap<>();
            for (IndexInfo index : repeat.query().indices().values()) {
                numbers.put(
                        new Fragment.Target(index), Numbers.of(repeat.query().cut(), index));
                owner.changefeed(index, List.of()).noteAsker(this);
            }
            if (closed || reply.isDone()) {
                return new ViewRequest.Declined("it was not asked in time");
            }
            return kept == null ? build(repeat, numbers, reply) : patch(repeat, numbers, reply);
        } catch (RuntimeException e) {
            return fail(CutlineException.of(e), owner.clock.nanoTime() - startNanos);
        } catch (Error e) {
            drop();
            throw e;
        } finally {
            reading = Map.of();
            askedAtWrites = Math.max(askedAtWrites, Numbers.writes(repeat.query()));
            lock.unlock();
        }
    }

    /** Takes the lock. Nobody queues behind a build. */
    private boolean awaitTurn(ViewRequest repeat) {
        if (owner.settings.eager()) {
            lock.lock();
            return true;
        }
        try {
            return lock.tryLock(kept == null ? 0 : repeat.patience().toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    private ViewRequest.Reply build(
            ViewRequest repeat, Map<Fragment.Target, Numbers> numbers, CompletableFuture<ViewRequest.Reply> reply) {
        assert lock.isHeldByCurrentThread();
        long writes = Numbers.writes(repeat.query())
                - Math.max(askedAtWrites, repeat.last().writes());
        if (!owner.settings.eager() && owner.clock.nanoTime() - nextBuildNanos < 0) {
            return new ViewRequest.Declined("keeping its answer has lately failed, or has not paid");
        }
        if (isDearer(writes, repeat, 0.5)) {
            return new ViewRequest.Declined("too much is written between its repeats");
        }
        if (!owner.hasRoomFor(0)) {
            return new ViewRequest.Declined("cutline.view_memory is used up");
        }
        if (!owner.builds.tryAcquire()) {
            return new ViewRequest.Declined("other answers are being built");
        }
        reading = numbers;
        Memory memory = owner.memory.part();
        try (ViewRefresh work = begin(repeat, Long.MAX_VALUE, reply)) {
            if (!owner.settings.eager()) {
                reply.complete(new ViewRequest.Declined("its answer is being built, for later repeats"));
            }
            Priority priority = reply.isDone() ? Priority.BACKGROUND : Priority.NORMAL;
            MaterializedView view = CpuScheduler.await(CompletableFuture.supplyAsync(
                    () -> Effort.under(work::checkpoint, () -> new MaterializedView(plan, work, memory)),
                    owner.engine.cpu().executor(priority)));
            kept = new Kept(view, memory, repeat.query().cut().id(), numbers);
            credit = 0;
            return answered(work, Execution.Reuse.BUILT, "Kept: " + memory.used() + " bytes");
        } finally {
            owner.builds.release();
            if (kept == null) {
                memory.close();
            }
        }
    }

    private ViewRequest.Reply patch(
            ViewRequest repeat, Map<Fragment.Target, Numbers> numbers, CompletableFuture<ViewRequest.Reply> reply) {
        assert lock.isHeldByCurrentThread();
        Kept old = kept;
        long ahead = Numbers.writes(repeat.query())
                - old.numbers().values().stream().mapToLong(Numbers::writes).sum();
        long writes = Math.abs(ahead);
        if (ahead < 0 && isDearer(writes, repeat, 0.5)) {
            return new ViewRequest.Declined("the answer that is kept is too far ahead of this query's cut");
        }
        if (isDearer(writes, repeat, 2)) {
            throw ErrorCode.OVERLOADED.error("too much has been written since it last ran");
        }
        if (isDearer(writes, repeat, 1)) {
            reply.complete(new ViewRequest.Declined("its answer is being patched, for later repeats"));
        }
        boolean same = numbers.keySet().stream()
                .allMatch(index -> numbers.get(index).isSame(old.numbers().get(index)));
        long run = repeat.last().cost();
        long most = owner.settings.eager() ? Long.MAX_VALUE : CREDIT_IN_RUNS * run + Math.min(0, credit);
        try (ViewRefresh work = begin(repeat, most, reply)) {
            if (!same) {
                Effort.under(work::checkpoint, () -> old.answer().advance(work));
            }
            kept = new Kept(old.answer(), old.memory(), repeat.query().cut().id(), numbers);
            // A patch that came too late counts as losing a run, so a view goes if about half of them do.
            settle((reply.isDone() ? -run : run) - work.cost(), run);
            return answered(
                    work,
                    same ? Execution.Reuse.UNCHANGED : Execution.Reuse.PATCHED,
                    "From cut " + old.cutId() + ": writes=" + writes + ", " + work.summary());
        }
    }

    /** The work has a limit of time, and outlives its asker. An eager view's has none, so it ends with its asker. */
    private ViewRefresh begin(ViewRequest repeat, long mostCost, CompletableFuture<?> reply) {
        ViewRefresh work = new ViewRefresh(owner, repeat.query(), numbers(), mostCost);
        if (owner.settings.eager()) {
            work.stopWhen(reply);
        } else {
            work.stopAfter(LEAST_TIME.plusNanos(TIME_IN_RUNS * repeat.last().tookNanos()));
        }
        return work;
    }

    private void settle(long saved, long run) {
        credit = Math.min(CREDIT_IN_RUNS * run, credit + saved);
        if (credit == CREDIT_IN_RUNS * run) {
            backoffNanos = LEAST_BACKOFF_NANOS;
        } else if (credit <= -CREDIT_IN_RUNS * run && !owner.settings.eager()) {
            throw ErrorCode.OVERLOADED.error("patching its answer is slower than running it");
        }
    }

    /** Whether just going through so many writes should cost more than this many ordinary runs. */
    private boolean isDearer(long writes, ViewRequest repeat, double runs) {
        int sharers = repeat.query().indices().values().stream()
                .mapToInt(index -> owner.changefeed(index, List.of()).askers())
                .min()
                .orElse(1);
        long cost = writes * (ViewCosts.PER_CHANGE + ViewCosts.PER_CHANGE_FETCHED / Math.max(1, sharers));
        return !owner.settings.eager() && cost > runs * repeat.last().cost();
    }

    private ViewRequest.Reply answered(ViewRefresh work, Execution.Reuse how, String analysis) {
        List<Batch> rows = kept.answer().rows();
        if (rows.stream().mapToLong(Batch::sizeInBytes).sum() > ViewRequest.MOST_ANSWER_BYTES) {
            throw ErrorCode.TOO_LARGE.error("its answer has grown too large to be kept");
        }
        return new ViewRequest.Answered(rows, work.stats().with(how), List.of("  " + analysis));
    }

    /** A patch that failed has left the view half changed. */
    private ViewRequest.Reply fail(CutlineException failure, long wastedNanos) {
        if (failure.code() == ErrorCode.INTERNAL) {
            LOG.warn("Keeping an answer failed", failure);
        } else {
            LOG.debug("An answer was dropped", failure);
        }
        drop();
        nextBuildNanos = owner.clock.nanoTime()
                + Math.clamp(BACKOFF_PER_TIME_WASTED * wastedNanos, backoffNanos, MOST_BACKOFF_NANOS);
        backoffNanos = Math.min(BACKOFF_GROWTH * backoffNanos, MOST_BACKOFF_NANOS);
        return new ViewRequest.Declined(failure.getMessage());
    }

    private void drop() {
        if (kept != null) {
            kept.memory().close();
            kept = null;
        }
    }

    /** The numbers of the view that is kept, or else of one that is being built, if any. */
    Map<Fragment.Target, Numbers> numbers() {
        Kept now = kept;
        return now == null ? reading : now.numbers();
    }

    boolean holdsMemory() {
        return !numbers().isEmpty() || charge.used() > 0;
    }

    /** Never waits. */
    boolean closeIfUnusedFor(Duration time) {
        if (owner.clock.nanoTime() - askedNanos < time.toNanos() || lock.isHeldByCurrentThread() || !lock.tryLock()) {
            return false;
        }
        try {
            drop();
            charge.close();
            closed = true;
            return true;
        } finally {
            lock.unlock();
        }
    }
}
