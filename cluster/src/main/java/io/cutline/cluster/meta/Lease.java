package io.cutline.cluster.meta;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Scheduler;
import io.cutline.metadata.OtherClocks;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A node's lease on its view of the metadata. While it lasts, no act that waits for it is acknowledged unless the node has heard of it.
 * It is timed by the node's monotonic clock from when it was asked for, so a pause or a slow reply only shortens it. So does any time that
 * other clocks show that one to have missed.
 * Thread-safe.
 */
@SuppressWarnings("UndefinedEquals") // Waiters are told apart by their identity.
final class Lease {
    /** Twice what a failover of the metadata may take. It is also how long a deletion waits for a node that has just gone silent. */
    static final Duration LENGTH = Duration.ofSeconds(10);

    private static final Duration RENEWAL_PATIENCE = Duration.ofSeconds(4);
    private static final CompletableFuture<Void> HELD = CompletableFuture.completedFuture(null);

    private record Grant(long askedNanos, long lengthNanos) {}

    private final Scheduler scheduler;
    private final String refusal;
    private final OtherClocks otherClocks;
    private volatile Grant grant;
    private final Set<CompletableFuture<Void>> waiters = new LinkedHashSet<>();

    /** @param refusal what a client is told when it has lapsed */
    Lease(Scheduler scheduler, OtherClocks otherClocks, String refusal) {
        this.otherClocks = otherClocks;
        this.refusal = refusal;
        this.scheduler = scheduler;
        grant = new Grant(scheduler.nanoTime(), 0);
    }

    /** When a lease of this length has ended, by another node's clock. The holder's may run a twentieth slower. */
    static Duration surelyLapsed(Duration length) {
        return length.multipliedBy(21).dividedBy(20);
    }

    /** Call it only after the state that came with the grant is in view. */
    void extend(long askedNanos, Duration granted) {
        List<CompletableFuture<Void>> served;
        synchronized (this) {
            Grant next = new Grant(askedNanos, granted.toNanos());
            if (nanosLeftOf(next) > nanosLeftOf(grant)) {
                grant = next;
            }
            served = isHeld() ? List.copyOf(waiters) : List.of();
        }
        served.forEach(waiter -> waiter.complete(null));
    }

    synchronized void giveBack() {
        grant = new Grant(scheduler.nanoTime(), 0);
    }

    /** Whether so much of it has gone that the usual renewals must have stopped. */
    boolean isRunningOut() {
        return nanosLeftOf(grant) < Math.max(LENGTH.toNanos(), grant.lengthNanos()) * 6 / 10;
    }

    boolean isHeld() {
        return nanosLeftOf(grant) > 0;
    }

    private long nanosLeftOf(Grant given) {
        long passed = scheduler.nanoTime() - given.askedNanos() + otherClocks.lostNanosSince(given.askedNanos());
        return given.lengthNanos() - passed;
    }

    /** Completes as soon as the lease is held. It fails with UNAVAILABLE if no renewal comes in a few seconds. */
    CompletableFuture<Void> held() {
        return isHeld() ? HELD : renewed();
    }

    private synchronized CompletableFuture<Void> renewed() {
        if (isHeld()) {
            return HELD;
        }
        CompletableFuture<Void> waiter = new CompletableFuture<>();
        waiters.add(waiter);
        Scheduler.Timer timer = scheduler.schedule(RENEWAL_PATIENCE, () -> giveUp(waiter));
        waiter.whenComplete((_, _) -> {
            timer.cancel();
            forget(waiter);
        });
        return waiter;
    }

    private synchronized void forget(CompletableFuture<Void> waiter) {
        waiters.remove(waiter);
    }

    private void giveUp(CompletableFuture<Void> waiter) {
        waiter.completeExceptionally(ErrorCode.UNAVAILABLE.error(refusal));
    }
}
