package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import io.cutline.core.cpu.Priority;
import io.cutline.core.cpu.Task;
import io.cutline.core.data.Batch;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.Memory;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.IdleHolder;
import io.cutline.exec.admission.Permit;
import io.cutline.exec.operator.Context;
import io.cutline.exec.spill.Spill;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.Replanner;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One query. It runs on a virtual thread of its own, so that operators can push rows to a caller that pulls them.
 *
 * <p>Until it has given a row, a query that finds memory short may drop all that it holds, queue, and start over at the same cut.
 * Until then it may also change to a better plan, if a table is far from its estimate.
 *
 * <p>A statement whose runs have been brief runs on its reader's thread instead, and gives its rows once it has ended. If a run turns out to
 * have many, it starts over on a thread of its own.
 */
final class QueryRun implements Execution, OutputBuffer.Owner, IdleHolder {
    /** To join by filters among more, a worker first builds the keys' whole column, in gigabytes. */
    private static final Knob MANY_DOCUMENTS = new Knob("query_run.many_documents", 10_000_000, 10_000_000);

    private final Coordinator coordinator;
    private final OutputBuffer output;
    private final Memory outputMemory;
    private final Engine.Query query;
    private final Permit place;
    private final Function<Subqueries, PhysicalPlan> planner;
    private final Scans.Reader reader;
    private final QueryControl control;
    private final long startNanos;
    private final Task task = new Task(CpuScheduler.inheritedPriority());
    /** On other nodes a warm-up's tasks would rank with clients', or else creep while they held the few places for tasks. */
    private final boolean mayDivide = !CpuScheduler.isUpkeep();

    private volatile Attempt attempt;
    private boolean started;
    private boolean answering;
    private long answeredBytes;

    /** Null unless it is a client's statement, and has begun. */
    private RunHistory history;

    /** Null unless it is running on its reader's thread. */
    private volatile WaitingRows waiting;

    /** Whether workers are to be sent no table, because an attempt was refused memory. */
    private boolean lowMemory;

    /** Whether it has started over unchanged, because other work left no room for an attempt. */
    private boolean gaveWay;

    /** Whether an attempt has overflowed. That may have been an early total, of rows that the query leaves out. */
    private boolean overflowed;

    QueryRun(
            Coordinator coordinator,
            Engine.Query query,
            Permit place,
            Function<Subqueries, PhysicalPlan> planner,
            Scans.Reader reader) {
        this.coordinator = coordinator;
        startNanos = coordinator.host().scheduler().nanoTime();
        control = new QueryControl(
                this::patienceMillis, QueryTimeline.ifWanted(coordinator.host().scheduler()::nanoTime));
        outputMemory = coordinator.accounts().get();
        output = new OutputBuffer(outputMemory, newSpool(), this);
        this.query = query;
        this.place = place;
        this.planner = planner;
        this.reader = reader;
        attempt = new Attempt(Stats.NONE);
    }

    private Spool newSpool() {
        return new Spool(
                coordinator.spillFolder().forQuery(coordinator.settings().spill()));
    }

    @Override
    public Optional<Batch> next() {
        if (!started) {
            started = true;
            boolean isReaderFree = mayDivide && CpuScheduler.currentTask().isEmpty();
            history = isReaderFree ? coordinator.plans().historyOf(query) : null;
            queue(history != null && history.isBrief());
        }
        return output.take();
    }

    /** A query that waits keeps its place among the big ones, so it stops waiting when another needs that. */
    private long patienceMillis() {
        if (task.priority() == Priority.BACKGROUND) {
            // A replay would rather time out than go by keys, whose columns would crowd out what it is to warm.
            return Engine.Query.patienceMillisFor(Optional.empty());
        }
        long ageMillis =
                TimeUnit.NANOSECONDS.toMillis(coordinator.host().scheduler().nanoTime() - startNanos);
        return place.holdsUpOthers() ? 0 : Math.max(0, query.patienceMillis() - ageMillis);
    }

    private void queue(boolean mayRunHere) {
        try {
            CompletableFuture<Void> turn = control.watch(place.queue());
            if (mayRunHere && turn.isDone()) {
                waiting = new WaitingRows(
                        coordinator.accounts().get(),
                        this::newSpool,
                        coordinator.host().scheduler()::nanoTime);
                coordinator.cpu().run(task, this::run);
            } else {
                turn.whenComplete((_, _) -> coordinator.cpu().start(task, this::run));
            }
        } catch (CutlineException e) {
            output.fail(e);
        }
    }

    private void run() {
        orFail(() -> {
            control.timeline().ifPresent(QueryTimeline::admitted);
            attempt.run();
            control.timeline().ifPresent(timeline -> timeline.log(query.plan().types(), CpuScheduler.heldNanos()));
            noteEnd(WaitingRows.isBrief(answeredBytes, CpuScheduler.heldNanos()));
            WaitingRows rows = waiting;
            waiting = null;
            if (rows == null) {
                end();
            } else if (rows.fitOutputAtOnce()) {
                handOver(rows);
            } else {
                coordinator.cpu().start(task, () -> orFail(() -> handOver(rows)));
            }
        });
    }

    private void noteEnd(boolean wasBrief) {
        if (history != null) {
            history.noteEnd(wasBrief);
        }
    }

    private void handOver(WaitingRows rows) {
        try {
            rows.forEach(batch -> output.put(batch, () -> {}));
        } finally {
            rows.release();
        }
        end();
    }

    private void end() {
        output.end();
        output.deleteSpool();
    }

    private void orFail(Runnable work) {
        try {
            work.run();
        } catch (Permit.Preempted _) {
            startOver();
        } catch (WaitingRows.Outgrown _) {
            runAgain();
        } catch (StackOverflowError _) {
            fail(ErrorCode.TOO_LARGE.error("the query is nested too deeply"));
        } catch (RuntimeException | Error e) {
            failOrStartOver(CutlineException.of(e));
        }
    }

    /** For a run that has not come to its end. Its reader has seen none of them, so it may start over. */
    private void dropWaitingRows() {
        noteEnd(false);
        if (waiting != null) {
            waiting.release();
            waiting = null;
            answering = false;
        }
    }

    private void failOrStartOver(CutlineException failure) {
        boolean refused = failure.code() == ErrorCode.OUT_OF_MEMORY || failure.code() == ErrorCode.OVERLOADED;
        boolean givesWay = failure.code() == ErrorCode.OVERLOADED
                && attempt.scans.mostDocumentsOfAWorker() > MANY_DOCUMENTS.value();
        boolean overflows = failure.code() == ErrorCode.OUT_OF_RANGE || failure.code() == ErrorCode.DATETIME_OVERFLOW;
        // Doing without its join index would take far more from a node that is short already.
        boolean mayShrink = !lowMemory && !(givesWay && attempt.scans.usesJoinIndex());
        if (refused && !answering && givesWay && !gaveWay) {
            gaveWay = true;
            startOver();
        } else if (refused && !answering && mayShrink) {
            lowMemory = true;
            startOver();
        } else if (overflows
                && !overflowed
                && (!answering || waiting != null)
                && !query.indices().isEmpty()) {
            overflowed = true;
            runAgain();
        } else {
            fail(failure);
        }
    }

    private void fail(CutlineException failure) {
        dropWaitingRows();
        output.fail(failure);
        output.deleteSpool();
    }

    /** Unlike {@link #startOver}, it does not count as big. */
    private void runAgain() {
        dropWaitingRows();
        attempt = new Attempt(attempt.stats());
        queue(false);
    }

    private void startOver() {
        dropWaitingRows();
        coordinator.counters().restarts().increment();
        attempt = new Attempt(attempt.stats());
        place.markBig();
        queue(false);
    }

    @Override
    public void cancel(CutlineException reason) {
        output.fail(reason);
        control.cancel(reason);
    }

    @Override
    public long heldBytes() {
        return attempt.memory.used() + outputMemory.used();
    }

    @Override
    public void evict(CutlineException reason) {
        output.failIfFree(reason);
        attempt.memory.close();
    }

    @Override
    public void unread(Batch rows) {
        output.unread(rows);
    }

    @Override
    public boolean mayRunAgainAfter(CutlineException failure) {
        return query.holdsBack() && failure.code().mayComeOfAValue();
    }

    @Override
    public Duration patience() {
        return coordinator.idleCursors().patience();
    }

    @Override
    public void setReaderIdle(boolean idle) {
        coordinator.idleCursors().mark(this, idle);
    }

    @Override
    public void close() {
        cancel(ErrorCode.CANCELLED.error("the query was closed"));
        output.releaseTaken();
    }

    boolean isReaderIdle() {
        return output.isReaderIdle();
    }

    @Override
    public Stats stats() {
        return attempt.stats().plusCpu(task.usedNanos());
    }

    @Override
    public long cpuNanos() {
        return attempt.cpuNanos() + task.usedNanos();
    }

    @Override
    public long ownCpuNanos() {
        return task.usedNanos();
    }

    @Override
    public List<String> analysis() {
        return attempt.analysis.get();
    }

    private final class Attempt {
        private final Memory memory = coordinator.accounts().get();
        private final Spill spill =
                coordinator.spillFolder().forQuery(coordinator.settings().spill());
        private final Scans scans = new Scans(coordinator, query, control, memory, lowMemory, Optional.of(output));
        private final JoinTasks tasks = new JoinTasks(scans, control, this::moveAmongBig, mayDivide);
        private final Routines routines =
                new Routines(query, scans, tasks, new Context(memory, this::checkpoint, _ -> null, Optional.of(spill)));
        private final Stats earlier;
        private Thread runner;
        private volatile Supplier<List<String>> analysis = List::of;

        Attempt(Stats earlier) {
            this.earlier = earlier;
        }

        void run() {
            runner = Thread.currentThread();
            try (memory;
                    spill) {
                Effort.under(control::checkpoint, this::planAndRun);
            } finally {
                coordinator.tries().leave(this);
                place.leave();
            }
        }

        private void planAndRun() {
            control.checkpoint();
            if (!coordinator.tries().mayTry(query.plan(), this)) {
                scans.doWithoutNumbers();
            }
            if (overflowed) {
                scans.totalLate();
            }
            Subqueries subqueries = new Subqueries(query, query.plan(), scans, memory, this::runnerFor);
            PhysicalPlan first = planner.apply(subqueries);
            // Planning has run any subqueries, which are not worth running again.
            if (waiting != null && scans.reports().isEmpty()) {
                WaitingRows.expect(first);
            }
            PipelineRunner last = null;
            for (PhysicalPlan next = first; ; ) {
                PipelineRunner runner = runnerFor(next);
                if (last != null) {
                    runner.adopt(last);
                }
                last = runner;
                subqueries.replanner().ifPresent(replanner -> runner.reportTo(changingPlans(replanner)));
                explain(subqueries, next);
                control.timeline().ifPresent(QueryTimeline::planned);
                try {
                    runner.run(
                            next.answer(),
                            reader,
                            query.holdsBack() ? new HoldBack(memory.part(), this::answer) : this::answer);
                    return;
                } catch (PlanChanged _) {
                    next = subqueries.replanner().orElseThrow().current();
                }
            }
        }

        private PipelineRunner.Observer changingPlans(Replanner replanner) {
            return new PipelineRunner.Observer() {
                @Override
                public void declined() {
                    if (!answering && replanner.doWithoutNumbers()) {
                        throw new PlanChanged();
                    }
                }

                @Override
                public void observe(int table, long rows, boolean complete) {
                    double expected = replanner.current().tables().get(table).expectedRows();
                    if (!answering && replanner.observe(table, rows, complete)) {
                        scans.note(String.format(
                                Locale.ROOT,
                                "Planned again, since a stage had %s%,d rows where %,.0f were expected",
                                complete ? "" : "at least ",
                                rows,
                                expected));
                        throw new PlanChanged();
                    }
                }
            };
        }

        private void explain(Subqueries subqueries, PhysicalPlan plan) {
            analysis = () -> Stream.of(
                            subqueries.analysis(),
                            new Explanation(plan, query, scans, Optional.of(scans.reports())).lines(),
                            scans.notes(),
                            tasks.analysis())
                    .flatMap(List::stream)
                    .toList();
        }

        private PipelineRunner runnerFor(PhysicalPlan plan) {
            return new PipelineRunner(plan, scans, tasks, memory, spill, this::checkpoint).within(routines.outermost());
        }

        private void checkpoint() {
            control.checkpoint();
            WaitingRows rows = waiting;
            if (rows != null && Thread.currentThread().equals(runner)) {
                rows.checkpoint();
            }
            if (!answering) {
                place.check(memory);
            }
        }

        private void moveAmongBig() {
            if (!answering) {
                place.moveAmongBig();
            }
        }

        private boolean answer(Batch rows) {
            answering = true;
            coordinator.tries().leave(this);
            answeredBytes += history == null ? 0 : rows.sizeInBytes();
            if (waiting != null) {
                waiting.add(rows, rows.heldBytes());
                return true;
            }
            // A query that goes at its reader's pace gives up its place, or open cursors could stop all others.
            output.put(rows, place::leave);
            return true;
        }

        long cpuNanos() {
            return earlier.cpuNanos()
                    + scans.cpuNanos()
                    + tasks.stats().cpuNanos()
                    + routines.stats().cpuNanos();
        }

        Stats stats() {
            return earlier.plus(scans.stats(spill.writtenBytes()))
                    .plus(tasks.stats())
                    .plus(routines.stats());
        }
    }
}
