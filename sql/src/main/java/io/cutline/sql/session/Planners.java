package io.cutline.sql.session;

import io.cutline.core.cpu.Effort;
import io.cutline.core.cpu.Team;
import io.cutline.exec.admission.Ticket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The threads on which a node plans. Planning recurses deeply, so it stays off the callers' virtual threads. Thread-safe.
 *
 * <p>Each statement first has a short turn. One that needs more starts over on threads that are kept for such, so that it holds
 * up only its like. They do not take turns in the middle of their work, since each would keep its memory meanwhile.
 *
 * <p>A query passes the node's door first. That bounds the queues here, since a team's windows narrow while it has a backlog in them.
 */
final class Planners {
    private static final long STACK_BYTES = 64L << 20;
    private static final long SHORT_TURN_NANOS = Duration.ofMillis(200).toNanos();

    /** Ends a short turn. Planning has no effects, so nothing needs undoing. */
    private static final class TurnOver extends RuntimeException {
        TurnOver() {
            super(null, null, false, false);
        }
    }

    private record Pool(Executor threads, PlannerQueue<Runnable> queue) {
        Pool(String name) {
            this(threadsNamed(name), new PlannerQueue<>());
        }

        void execute(Team team, Runnable work) {
            queue.add(team, work);
            threads.execute(this::runNext);
        }

        private void runNext() {
            PlannerQueue.Turn<Runnable> turn = queue.take();
            long startNanos = System.nanoTime();
            turn.work().run();
            queue.charge(turn.team(), System.nanoTime() - startNanos);
        }
    }

    private final Pool quick = new Pool("planner-");
    private final Pool slow = new Pool("slow-planner-");

    /** The work ends when its statement is cancelled. It may be begun twice. */
    <T> T run(Supplier<T> planning, CancellationToken watch) {
        Optional<Ticket> place = watch.awaitPlaceToPlan();
        return await(quick, () -> inShortTurn(planning, watch), place, watch)
                .orElseGet(() -> await(slow, () -> Effort.under(watch::check, planning), place, watch));
    }

    private static <T> T await(Pool pool, Supplier<T> work, Optional<Ticket> place, CancellationToken watch) {
        Runnable leaveQueue = () -> place.ifPresent(ticket -> ticket.setWaitsForPlanner(false));
        Team team = place.map(Ticket::team).orElse(Team.NOBODY);
        place.ifPresent(ticket -> ticket.setWaitsForPlanner(pool.queue.hasBacklogOf(team)));
        try {
            return watch.await(CompletableFuture.supplyAsync(
                    () -> {
                        leaveQueue.run();
                        return work.get();
                    },
                    task -> pool.execute(team, task)));
        } finally {
            leaveQueue.run();
        }
    }

    private static <T> Optional<T> inShortTurn(Supplier<T> planning, CancellationToken watch) {
        long startNanos = System.nanoTime();
        Runnable checkpoint = () -> {
            watch.check();
            if (System.nanoTime() - startNanos > SHORT_TURN_NANOS) {
                throw new TurnOver();
            }
        };
        try {
            return Optional.of(Effort.under(checkpoint, planning));
        } catch (TurnOver _) {
            return Optional.empty();
        }
    }

    private static Executor threadsNamed(String name) {
        int threads = Math.max(2, Runtime.getRuntime().availableProcessors() / 2);
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads,
                threads,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform()
                        .name(name, 0)
                        .daemon()
                        .stackSize(STACK_BYTES)
                        .factory());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
