package io.cutline.exec.admission;

import io.cutline.core.memory.Memory;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One query's standing in its node's queues. For one thread at a time. */
public final class Permit {
    /** Ends a run of a query that must free what it holds, {@link #queue} again, and start over. */
    public static final class Preempted extends RuntimeException {
        private Preempted() {
            super(null, null, false, false);
        }
    }

    private final Admission admission;
    private final AdmissionQueue bigLine;
    private AdmissionQueue line;
    private AdmissionQueue.Ticket ticket;
    private Runnable leaveLimiter = () -> {};

    Permit(Admission admission, AdmissionQueue first, AdmissionQueue bigLine) {
        this.admission = admission;
        this.bigLine = bigLine;
        line = first;
    }

    /** Completes when the query may run. Whatever happens, {@link #leave} must follow. */
    public CompletableFuture<Void> queue() {
        ticket = line.enter();
        return line == bigLine
                ? ticket.admitted
                : ticket.admitted.thenCompose(_ -> admission.limiter.enter()).thenAccept(over -> leaveLimiter = over);
    }

    /** The query's next turn in a queue will be among the big ones. */
    public void markBig() {
        line = bigLine;
    }

    /**
     * A query that has grown big moves to a place for such. If there is none, it may go on only while memory is plentiful.
     *
     * @throws Preempted otherwise
     */
    public void check(Memory query) {
        if (line != bigLine && admission.isBig(query) && !tryMove() && admission.isShortOfMemory()) {
            throw new Preempted();
        }
    }

    /** @throws Preempted if there is no free place among the big queries */
    public void moveAmongBig() {
        if (line != bigLine && !tryMove()) {
            throw new Preempted();
        }
    }

    private boolean tryMove() {
        Optional<AdmissionQueue.Ticket> better = bigLine.tryEnter();
        if (better.isPresent()) {
            leave();
            markBig();
            ticket = better.get();
        }
        return better.isPresent();
    }

    /** Doing so again does nothing. */
    public void leave() {
        ticket.leave();
        leaveLimiter.run();
    }
}
