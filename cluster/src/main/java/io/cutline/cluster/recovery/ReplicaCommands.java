package io.cutline.cluster.recovery;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.metadata.GroupInfo;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** What the replica manager wants of one replica. The replica's thread waits here, and so is never interrupted in the middle of a file operation. */
final class ReplicaCommands {
    sealed interface Order {}

    record Keep(ReplicaAssignment assignment) implements Order {}

    enum Plain implements Order {
        WAIT,
        DELETE,
        STOP
    }

    private volatile Order order = Plain.WAIT;
    private final Semaphore wakeUps = new Semaphore(0);

    /** DELETE and STOP are final. A replica that is wanted again after DELETE gets a new thread, and starts empty. */
    synchronized void give(Order next) {
        Optional<GroupInfo> before = group();
        if (!isOver()) {
            order = next;
            if (isOver() || !group().equals(before)) {
                wake();
            }
        }
    }

    Order current() {
        return order;
    }

    boolean isOver() {
        return order == Plain.DELETE || order == Plain.STOP;
    }

    Optional<GroupInfo> group() {
        return order instanceof Keep(ReplicaAssignment assignment) ? Optional.of(assignment.group()) : Optional.empty();
    }

    void wake() {
        wakeUps.release();
    }

    /** Waits this long, or until something changes. */
    void rest(Duration time) throws InterruptedException {
        if (!isOver() && wakeUps.tryAcquire(time.toNanos(), TimeUnit.NANOSECONDS)) {
            wakeUps.drainPermits();
        }
    }

    /** The future's value. Throws its failure, or CANCELLED as soon as the orders are no longer to keep {@code group} as it is. */
    <T> T await(CompletableFuture<T> future, GroupInfo group) throws InterruptedException {
        future.whenComplete((_, _) -> wake());
        while (!future.isDone() && group().equals(Optional.of(group))) {
            rest(Duration.ofSeconds(1));
        }
        // A rest that follows must not be cut short by this future.
        wakeUps.drainPermits();
        if (!future.isDone()) {
            throw ErrorCode.CANCELLED.error("the group has changed");
        }
        try {
            return future.join();
        } catch (CompletionException e) {
            throw CutlineException.of(e);
        }
    }
}
