package io.cutline.exec.admission;

import io.cutline.core.memory.Memory;
import java.util.concurrent.CompletableFuture;

/** One query's standing with its node's {@link BigQueries}. For one thread at a time. */
public final class Permit {
    /** Ends a run of a query that must free what it holds, {@link #queue} again, and start over. */
    public static final class Preempted extends RuntimeException {
        private Preempted() {
            super(null, null, false, false);
        }
    }

    final boolean isTask;
    volatile CompletableFuture<Void> granted;
    private final BigQueries queries;
    private boolean big;

    Permit(BigQueries queries, boolean isTask) {
        this.queries = queries;
        this.isTask = isTask;
        big = isTask;
    }

    /** Completes when the query may run. Whatever happens, {@link #leave} must follow. */
    public CompletableFuture<Void> queue() {
        granted = new CompletableFuture<>();
        if (queries.enter(this, big)) {
            granted.complete(null);
        }
        return granted;
    }

    /** The query's next run will need a place among the big ones. */
    public void markBig() {
        big = true;
    }

    /**
     * A query that has grown big takes a place. If there is none, it may go on only while memory is plentiful.
     *
     * @throws Preempted otherwise
     */
    public void check(Memory query) {
        if (!big && queries.isBig(query) && !tryMove() && queries.isShortOfMemory()) {
            throw new Preempted();
        }
    }

    /** @throws Preempted if there is no free place among the big queries */
    public void moveAmongBig() {
        if (!big && !tryMove()) {
            throw new Preempted();
        }
    }

    private boolean tryMove() {
        big = queries.tryPlace(this);
        return big;
    }

    /** Doing so again does nothing. */
    public void leave() {
        queries.leave(this);
    }
}
