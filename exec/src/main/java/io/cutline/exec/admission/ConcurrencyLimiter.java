package io.cutline.exec.admission;

import io.cutline.core.rpc.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Starts no more queries at once than keep the node's cores busy, so that a backlog waits here, where it costs nothing. Among
 * the workers it would set off timers, pings and hedges, and spread each scan over more nodes, all of which makes it grow.
 *
 * <p>A query counts only for its first moments, so neither long ones nor those that wait for a silent node hold up the rest.
 */
final class ConcurrencyLimiter {
    private static final Duration COUNTS_FOR = Duration.ofMillis(50);
    static final int LEAST_PLACES = 8;

    private final AdmissionQueue young;
    private final Scheduler scheduler;

    ConcurrencyLimiter(int cores, Scheduler scheduler) {
        young = new AdmissionQueue(Math.max(LEAST_PLACES, cores), Integer.MAX_VALUE);
        this.scheduler = scheduler;
    }

    /** Completes when the query may start, with what to run once it is over. The caller bounds how many wait. */
    CompletableFuture<Runnable> enter() {
        AdmissionQueue.Ticket ticket = young.enter();
        return ticket.admitted.thenApply(_ -> {
            Scheduler.Timer timer = scheduler.schedule(COUNTS_FOR, ticket::leave);
            return () -> {
                timer.cancel();
                ticket.leave();
            };
        });
    }
}
