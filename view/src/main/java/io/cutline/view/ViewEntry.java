package io.cutline.view;

import io.cutline.cluster.state.IndexInfo;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.memory.Memory;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.task.Fragment;
import io.cutline.plan.logical.Plan;
import io.cutline.view.operator.MaterializedView;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One repeated query on its owner: the answer, if it pays to keep one, and the choice between building, patching and declining. Thread-safe. */
final class ViewEntry {
    private static final Logger LOG = LoggerFactory.getLogger(ViewEntry.class);
    private static final long LEAST_REST_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MOST_REST_NANOS = Duration.ofMinutes(10).toNanos();

    /** What patches have saved, or lost, counts up to this many ordinary runs. */
    private static final int CREDIT_IN_RUNS = 4;

    /** A query may stop early where a build cannot, so a build gets only this long and the time of some ordinary runs. */
    private static final Duration LEAST_BUILD_TIME = Duration.ofSeconds(3);

    private static final int BUILD_TIME_IN_RUNS = 4;

    private record Kept(MaterializedView answer, Memory memory, long cutId, Map<Fragment.Target, Numbers> numbers) {}

    private final ViewOwner owner;
    private final Plan plan;

    /** Fair, since those who came earlier have the older cuts. */
    private final ReentrantLock lock = new ReentrantLock(true);

    /** Null while there is none. */
    private volatile Kept kept;

    private volatile long askedNanos;
    private long askedAtWrites;
    private long credit;
    private long restNanos;
    private long restUntilNanos;
    private boolean closed;

    ViewEntry(ViewOwner owner, Engine.Query query) {
        this.owner = owner;
        plan = query.plan();
        askedNanos = owner.clock.nanoTime();
        restUntilNanos = askedNanos;
    }

    /** @param wanted is done once nobody waits */
    ViewRequest.Reply answer(ViewRequest repeat, CompletableFuture<?> wanted) {
        lock.lock();
        try {
            askedNanos = owner.clock.nanoTime();
            Map<Fragment.Target, Numbers> numbers = new HashMap<>();
            for (IndexInfo index : repeat.query().indices().values()) {
                numbers.put(
                        new Fragment.Target(index), Numbers.of(repeat.query().cut(), index));
                owner.changefeed(index).noteAsker(this);
            }
            if (closed || wanted.isDone()) {
                return new ViewRequest.Declined("it was not asked in time");
            }
            return kept == null ? build(repeat, numbers, wanted) : patch(repeat, numbers, wanted);
        } catch (RuntimeException e) {
            return fail(CutlineException.of(e));
        } catch (Error e) {
            drop();
            throw e;
        } finally {
            askedAtWrites = Math.max(askedAtWrites, Numbers.writes(repeat.query()));
            lock.unlock();
        }
    }

    private ViewRequest.Reply build(
            ViewRequest repeat, Map<Fragment.Target, Numbers> numbers, CompletableFuture<?> wanted) {
        long writes = Numbers.writes(repeat.query())
                - Math.max(askedAtWrites, repeat.last().writes());
        if (!owner.settings.eager() && askedNanos - restUntilNanos < 0) {
            return new ViewRequest.Declined("keeping its answer has lately failed, or has not paid");
        }
        if (isDearer(writes, repeat, 0.5)) {
            return new ViewRequest.Declined("too much is written between its repeats");
        }
        if (!owner.hasRoomFor(0)) {
            return new ViewRequest.Declined("cutline.view_memory is used up");
        }
        Memory memory = owner.memory.part();
        try (ViewRefresh work = new ViewRefresh(owner, repeat.query(), Map.of(), Long.MAX_VALUE, wanted)) {
            if (!owner.settings.eager()) {
                work.stopAfter(LEAST_BUILD_TIME.plusNanos(
                        BUILD_TIME_IN_RUNS * repeat.last().tookNanos()));
            }
            kept = new Kept(
                    new MaterializedView(plan, work, memory),
                    memory,
                    repeat.query().cut().id(),
                    numbers);
            credit = 0;
            return answered(work, Execution.Reuse.BUILT, "Kept: " + memory.used() + " bytes");
        } finally {
            if (kept == null) {
                memory.close();
            }
        }
    }

    private ViewRequest.Reply patch(
            ViewRequest repeat, Map<Fragment.Target, Numbers> numbers, CompletableFuture<?> wanted) {
        Kept old = kept;
        long ahead = Numbers.writes(repeat.query())
                - old.numbers().values().stream().mapToLong(Numbers::writes).sum();
        long writes = Math.abs(ahead);
        if (ahead < 0 && isDearer(writes, repeat, 0.5)) {
            return new ViewRequest.Declined("the answer that is kept is too far ahead of this query's cut");
        }
        if (isDearer(writes, repeat, 2)) {
            drop();
            return new ViewRequest.Declined("too much has been written since it last ran");
        }
        boolean same = numbers.keySet().stream()
                .allMatch(index -> numbers.get(index).isSame(old.numbers().get(index)));
        long run = repeat.last().cost();
        long most = owner.settings.eager() ? Long.MAX_VALUE : (CREDIT_IN_RUNS + 1) * run + credit;
        try (ViewRefresh work = new ViewRefresh(owner, repeat.query(), old.numbers(), most, wanted)) {
            if (!same) {
                old.answer().advance(work);
            }
            kept = new Kept(old.answer(), old.memory(), repeat.query().cut().id(), numbers);
            credit = Math.min(CREDIT_IN_RUNS * run, credit + run - work.cost());
            restNanos = credit == CREDIT_IN_RUNS * run ? 0 : restNanos;
            return answered(
                    work,
                    same ? Execution.Reuse.UNCHANGED : Execution.Reuse.PATCHED,
                    "From cut " + old.cutId() + ": writes=" + writes + ", " + work.summary());
        }
    }

    /** Whether just going through so many writes should cost more than this many ordinary runs. */
    private boolean isDearer(long writes, ViewRequest repeat, double runs) {
        int sharers = repeat.query().indices().values().stream()
                .mapToInt(index -> owner.changefeed(index).askers())
                .min()
                .orElse(1);
        long cost = writes * (ViewCosts.PER_CHANGE + ViewCosts.PER_CHANGE_FETCHED / Math.max(1, sharers));
        return !owner.settings.eager() && cost > runs * repeat.last().cost();
    }

    private ViewRequest.Reply answered(ViewRefresh work, Execution.Reuse how, String analysis) {
        return new ViewRequest.Answered(kept.answer().rows(), work.stats().with(how), List.of("  " + analysis));
    }

    /** A patch that failed has left the answer half changed. Each failure doubles the wait before the next try. */
    private ViewRequest.Reply fail(CutlineException failure) {
        if (failure.code() == ErrorCode.INTERNAL) {
            LOG.warn("Keeping an answer failed", failure);
        } else {
            LOG.debug("An answer was dropped", failure);
        }
        drop();
        restUntilNanos = owner.clock.nanoTime() + restNanos;
        restNanos = Math.clamp(2 * restNanos, LEAST_REST_NANOS, MOST_REST_NANOS);
        return new ViewRequest.Declined(failure.getMessage());
    }

    private void drop() {
        if (kept != null) {
            kept.memory().close();
            kept = null;
        }
    }

    /** The numbers of the answer that is kept, if any. */
    Map<Fragment.Target, Numbers> numbers() {
        Kept now = kept;
        return now == null ? Map.of() : now.numbers();
    }

    /** Never waits. */
    boolean closeIfUnusedFor(Duration time) {
        if (owner.clock.nanoTime() - askedNanos < time.toNanos() || lock.isHeldByCurrentThread() || !lock.tryLock()) {
            return false;
        }
        try {
            drop();
            closed = true;
            return true;
        } finally {
            lock.unlock();
        }
    }
}
