package io.cutline.exec.admission;

import io.cutline.core.memory.Memory;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One query's standing in its node's queues. For one thread at a time. */
public final class Place {
    /** Ends a run of a query that must free what it holds, {@link #queue} again, and start over. */
    public static final class Crowded extends RuntimeException {
        private Crowded() {
            super(null, null, false, false);
        }
    }

    private final Admission admission;
    private final Line bigLine;
    private Line line;
    private Line.Ticket ticket;
    private Runnable leavePacer = () -> {};

    Place(Admission admission, Line first, Line bigLine) {
        this.admission = admission;
        this.bigLine = bigLine;
        line = first;
    }

    /** Completes when the query may run. Whatever happens, {@link #leave} must follow. */
    public CompletableFuture<Void> queue() {
        ticket = line.enter();
        return line == bigLine
                ? ticket.admitted
                : ticket.admitted.thenCompose(_ -> admission.pacer.enter()).thenAccept(over -> leavePacer = over);
    }

    /** The query's next turn in a queue will be among the big ones. */
    public void markBig() {
        line = bigLine;
    }

    /**
     * A query that has grown big moves to a place for such. If there is none, it may go on only while memory is plentiful.
     *
     * @throws Crowded otherwise
     */
    public void check(Memory query) {
        if (line != bigLine && admission.isBig(query) && !tryMove() && admission.isShortOfMemory()) {
            throw new Crowded();
        }
    }

    /** @throws Crowded if there is no free place among the big queries */
    public void moveAmongBig() {
        if (line != bigLine && !tryMove()) {
            throw new Crowded();
        }
    }

    private boolean tryMove() {
        Optional<Line.Ticket> better = bigLine.tryEnter();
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
        leavePacer.run();
    }
}
