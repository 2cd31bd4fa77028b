package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Limit;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import io.cutline.core.cpu.Team;
import io.cutline.core.rpc.Scheduler;
import io.cutline.exec.admission.Ticket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Ends one statement early, when its client cancels it or its time runs out. */
final class CancellationToken implements AutoCloseable {
    static final String STATEMENT_TIMEOUT = "statement timeout (statement_timeout)";

    private final Scheduler scheduler;
    private final Optional<Limit> byRole;
    private final long startNanos;
    private Optional<Scheduler.Timer> timer = Optional.empty();
    private Optional<Long> deadlineNanos = Optional.empty();
    private CutlineException reason;
    private Consumer<CutlineException> stop = _ -> {};

    private Consumer<Optional<CutlineException>> closed = _ -> {};
    private Optional<Ticket> ticket = Optional.empty();
    private Optional<Supplier<Ticket>> door = Optional.empty();

    private final AtomicLong rows = new AtomicLong();
    private final AtomicLong waitNanos = new AtomicLong();
    private volatile long cpuNanos;

    /** @param timeout zero for none */
    CancellationToken(Scheduler scheduler, Duration timeout) {
        this(scheduler, timeout, Optional.empty(), Duration.ZERO);
    }

    /** @param byRole ends the statement that long after it began, which was {@code spent} ago, whatever {@link #limitTo} is told */
    CancellationToken(Scheduler scheduler, Duration timeout, Optional<Limit> byRole, Duration spent) {
        this.scheduler = scheduler;
        this.byRole = byRole;
        startNanos = scheduler.nanoTime() - spent.toNanos();
        limitTo(timeout, STATEMENT_TIMEOUT);
    }

    /** Replaces the time limit by one that counts from now, or by none if it is zero. */
    void limitTo(Duration timeout, String cause) {
        timer.ifPresent(Scheduler.Timer::cancel);
        if (byRole.isPresent()) {
            Duration left = Duration.ofMillis(byRole.get().value()).minusNanos(scheduler.nanoTime() - startNanos);
            if (timeout.isZero() || timeout.compareTo(left) >= 0) {
                endAfter(
                        Optional.of(left.isNegative() ? Duration.ZERO : left),
                        byRole.get().describe());
                return;
            }
        }
        endAfter(timeout.isZero() ? Optional.empty() : Optional.of(timeout), cause);
    }

    private void endAfter(Optional<Duration> time, String cause) {
        deadlineNanos = time.map(left -> scheduler.nanoTime() + TimeUnit.NANOSECONDS.convert(left));
        timer = time.map(left -> scheduler.schedule(left, () -> cancel(cause)));
    }

    /** Empty if it has no time limit. */
    Optional<Duration> timeLeft() {
        return deadlineNanos.map(deadline -> Duration.ofNanos(deadline - scheduler.nanoTime()));
    }

    /** From any thread. */
    void cancel(String cause) {
        CutlineException cancelled = ErrorCode.CANCELLED.error("canceling statement due to ", cause);
        Consumer<CutlineException> stopNow;
        synchronized (this) {
            reason = cancelled;
            stopNow = stop;
        }
        stopNow.accept(cancelled);
    }

    /** Says how to stop the statement from now on. If it is already cancelled, that is done at once. */
    void onCancel(Consumer<CutlineException> action) {
        CutlineException already;
        synchronized (this) {
            stop = action;
            already = reason;
        }
        if (already != null) {
            action.accept(already);
        }
    }

    /** The ticket is closed with this. */
    void hold(Ticket given) {
        ticket = Optional.of(given);
    }

    /** For a statement that is only being prepared: how it gets through the door, should it need a planner. */
    void admitToPlanBy(Supplier<Ticket> admit) {
        door = Optional.of(admit);
    }

    /** Waits until the statement may be planned, and gives its place if it has one. */
    Optional<Ticket> awaitPlaceToPlan() {
        return ticket.or(() -> door.map(Supplier::get));
    }

    /** Waits until a statement that has begun may use the workers. */
    void awaitTurn() {
        ticket.map(Ticket::turn).filter(turn -> !turn.isDone()).ifPresent(this::await);
    }

    /** Empty unless the statement came through the door. */
    Optional<Team> team() {
        return ticket.map(Ticket::team);
    }

    /** As {@link #await}, but the time counts as spent at the door. */
    void awaitQueue(CompletableFuture<?> place) {
        long since = scheduler.nanoTime();
        try {
            await(place);
        } finally {
            waitNanos.addAndGet(scheduler.nanoTime() - since);
        }
    }

    void countRows(int more) {
        rows.addAndGet(more);
    }

    /** Of the statement, which has ended after this long. */
    StatementCosts.Cost cost(long elapsedNanos, boolean failed) {
        return new StatementCosts.Cost(
                1, failed ? 1 : 0, rows.get(), elapsedNanos, elapsedNanos, elapsedNanos, cpuNanos, waitNanos.get());
    }

    /** Does work that a client is waiting for. Between such calls the statement goes at its client's pace. */
    <T> T forClient(Supplier<T> work) {
        ticket.ifPresent(Ticket::resume);
        try {
            return compute(work);
        } finally {
            ticket.ifPresent(Ticket::pause);
        }
    }

    /** Does work on the session's own thread, until the statement is cancelled. */
    <T> T compute(Supplier<T> work) {
        return Effort.under(this::checkpoint, work);
    }

    /** Nothing preempts a virtual thread, and other connections need its carrier. */
    @SuppressWarnings("ThreadPriorityCheck")
    void checkpoint() {
        check();
        Thread.yield();
    }

    void meterBy(LongSupplier usedNanos) {
        ticket.ifPresent(held -> held.meterBy(usedNanos));
    }

    void used(long cpuNanos) {
        this.cpuNanos = cpuNanos;
        ticket.ifPresent(held -> held.used(cpuNanos));
    }

    /** The action is told why the statement failed, if it did. */
    void onClose(Consumer<Optional<CutlineException>> action) {
        closed = closed.andThen(action);
    }

    /** Says why the statement has failed, before this is closed. */
    synchronized void failed(RuntimeException failure) {
        reason = CutlineException.of(failure);
    }

    private synchronized Optional<CutlineException> failure() {
        return Optional.ofNullable(reason);
    }

    synchronized void check() {
        if (reason != null) {
            throw reason;
        }
    }

    /** Cancels the future if the statement is cancelled. A value that came first is returned, so that it cannot leak. */
    <T> T await(CompletableFuture<T> future) {
        onCancel(_ -> future.cancel(false));
        try {
            return CpuScheduler.await(future);
        } catch (CompletionException | CancellationException e) {
            check();
            throw CutlineException.of(e);
        }
    }

    @Override
    public void close() {
        timer.ifPresent(Scheduler.Timer::cancel);
        onCancel(_ -> {});
        ticket.ifPresent(Ticket::close);
        closed.accept(failure());
    }
}
