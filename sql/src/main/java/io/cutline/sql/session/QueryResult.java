package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Rights;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.exec.Execution;
import io.cutline.sql.CutReport;
import io.cutline.sql.Result;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** A query that the engine is running. It lets go of its cut as soon as the rows end or fail. */
final class QueryResult implements Result {
    /** The session, which must know which of its results is being read, and how each ends. */
    interface Owner {
        /** Throws if the session may no longer have rows of that snapshot, or lacks one of those rights. */
        void reading(Snapshot snapshot, Rights needed, CancellationToken watch, boolean isNewFetch);

        void resumed(CancellationToken watch);

        void suspended(CancellationToken watch);

        void failed();

        void closed(QueryResult result);
    }

    /**
     * The query at one cut.
     *
     * @param answered is told the CPU time, in nanoseconds, if it reaches the end of its rows
     * @param rowByRow starts it again at the same cut, with each subquery run only for the rows that reach it, if it has any
     */
    record Run(Execution execution, Snapshot snapshot, LongConsumer answered, Supplier<Optional<Execution>> rowByRow)
            implements AutoCloseable {
        /** It takes over the cut. It is too slow to be worth replaying, so the warm-up is not told of it. */
        private Optional<Run> again() {
            return rowByRow.get().map(second -> {
                execution.close();
                return new Run(second, snapshot, _ -> {}, Optional::empty);
            });
        }

        /** From any thread. The cut goes too, since the client of a forgotten cursor may never come back to close it. */
        void cancel(CutlineException reason) {
            try (snapshot) {
                execution.cancel(reason);
            }
        }

        @Override
        public void close() {
            try (snapshot) {
                execution.close();
            }
        }
    }

    interface Rerun {
        /** Empty if that is not allowed. */
        Optional<Run> start(boolean atNewerCut);
    }

    private final List<Column> columns;
    private final UnaryOperator<Batch> effects;
    private final CancellationToken watch;
    private final Owner owner;
    private final Rights needed;
    private final ClockCheck clock;
    private final Optional<SentRows> sent;
    private Run run;
    private final Rerun rerun;
    private boolean keepsCut;
    private Optional<CutlineException> firstFailure = Optional.empty();
    private boolean answering;
    private boolean closed;
    private boolean complete;
    private boolean suspended;
    private boolean outlastsRows;
    private long keptBytes;

    /** If so, the next rows have had their effects. */
    private boolean givenBack;

    /**
     * @param rerun is used only before any row or suspension, and at most once for a newer cut
     * @param mayFailLate whether a subquery can fail after the first row
     */
    QueryResult(
            Run run,
            Rerun rerun,
            boolean mayFailLate,
            ClockCheck clock,
            List<Column> columns,
            UnaryOperator<Batch> effects,
            CancellationToken watch,
            Rights needed,
            Owner owner) {
        this.needed = needed;
        this.effects = effects;
        this.run = run;
        this.rerun = rerun;
        this.sent = mayFailLate ? Optional.of(new SentRows()) : Optional.empty();
        this.clock = clock;
        this.columns = columns;
        this.watch = watch;
        this.owner = owner;
        watch.meterBy(run.execution()::ownCpuNanos);
        watch.onCancel(run::cancel);
    }

    void keeps(long bytes) {
        keptBytes = bytes;
    }

    @Override
    public long keptBytes() {
        return keptBytes;
    }

    @Override
    public Optional<List<Column>> columns() {
        return Optional.of(columns);
    }

    @Override
    public Optional<Batch> next() {
        if (complete) {
            return Optional.empty();
        }
        try {
            if (closed) {
                // Giving no more rows would pass a part of the answer off as the whole.
                throw ErrorCode.CANCELLED.error("the result was closed before its last row");
            }
            boolean isNewFetch = suspended;
            if (suspended) {
                suspended = false;
                owner.resumed(watch);
            }
            owner.reading(run.snapshot(), needed, watch, isNewFetch);
            watch.onCancel(run::cancel);
            Optional<Batch> next = givenBack ? nextRows() : nextRows().map(effects);
            givenBack = false;
            // An effect that waits takes over the watch.
            watch.onCancel(run::cancel);
            complete = next.isEmpty();
            if (complete && !outlastsRows) {
                close();
            }
            return next;
        } catch (RuntimeException e) {
            throw failing(e);
        }
    }

    private CutlineException failing(RuntimeException failure) {
        watch.failed(failure);
        close();
        owner.failed();
        return CutlineException.of(failure);
    }

    @Override
    public void unread(Batch rows) {
        run.execution().unread(rows);
        givenBack = true;
    }

    @Override
    public void checkpoint() {
        watch.checkpoint();
    }

    @Override
    public void outlastRows() {
        outlastsRows = true;
    }

    @Override
    public void suspend() {
        if (!closed) {
            // A cursor's cut is settled here. By its first fetch the session may have other settings, or another
            // transaction.
            try {
                while (!clock.wasRight(run::cancel)) {
                    startOver();
                }
            } catch (RuntimeException e) {
                throw failing(e);
            }
            keepsCut = true;
            suspended = true;
            owner.suspended(watch);
        }
    }

    private Optional<Batch> nextRows() {
        Optional<Batch> next;
        do {
            watch.check();
            next = watch.forClient(this::nextVouchedBatch);
        } while (next.isPresent() && next.get().rows() == 0);
        answering = true;
        if (next.isEmpty()) {
            run.answered().accept(run.execution().cpuNanos());
        } else if (sent.isPresent() && !givenBack) {
            sent.get().add(next.get());
        }
        return next;
    }

    /** If the node's clock had stood still, the cut was older than it seemed, and the lease may have lapsed. */
    private Optional<Batch> nextVouchedBatch() {
        Optional<Batch> next = nextBatch();
        while (!clock.wasRight(run::cancel)) {
            startOver();
            next = nextBatch();
        }
        return next;
    }

    private void startOver() {
        try (Run _ = run) {
            run = rerun.start(false)
                    .orElseThrow(() ->
                            ErrorCode.CUT_UNAVAILABLE.error("the query's columns changed while this node stood still"));
        }
        watch.onCancel(run::cancel);
    }

    private Optional<Batch> nextBatch() {
        while (true) {
            try {
                return run.execution().next();
            } catch (CutlineException e) {
                boolean mayRunAgain = !answering
                        || (sent.isPresent() && !givenBack && e.code().mayComeOfAValue());
                run = (mayRunAgain ? runAfter(e) : Optional.<Run>empty()).orElseThrow(() -> reported(e));
                watch.onCancel(run::cancel);
                if (answering) {
                    return Optional.of(rowsAfterThoseSent().orElseThrow(() -> e));
                }
            }
        }
    }

    private Optional<Batch> rowsAfterThoseSent() {
        try {
            return sent.orElseThrow().skipIn(run.execution()::next);
        } catch (CutlineException e) {
            throw reported(e);
        }
    }

    private Optional<Run> runAfter(CutlineException failure) {
        if (failure.code().mayComeOfAValue()) {
            firstFailure = Optional.of(failure);
            // A subquery that is joined is computed for more rows than reach it.
            return run.again();
        }
        // The shards may have dropped the cut while this node was paused or cut off, and so could not lease it.
        Optional<Run> atNewerCut =
                failure.code() == ErrorCode.CUT_UNAVAILABLE && !keepsCut ? rerun.start(true) : Optional.empty();
        keepsCut = true;
        atNewerCut.ifPresent(_ -> run.close());
        return atNewerCut;
    }

    /** If the second run meets a limit, the error of the first stands. If it is stopped, that error is named, since it may well be real. */
    private CutlineException reported(CutlineException failure) {
        if (failure.code() == ErrorCode.CANCELLED && firstFailure.isPresent()) {
            return ErrorCode.CANCELLED.error(
                    failure.getMessage(),
                    " (while checking whether any row meets this error: ",
                    firstFailure.get().getMessage(),
                    ")");
        }
        return firstFailure
                .filter(_ -> failure.code() == ErrorCode.TOO_COMPLEX || failure.code() == ErrorCode.OUT_OF_MEMORY)
                .map(first -> first.code()
                        .error(
                                first.getMessage(),
                                " (subqueries were not checked row by row: ",
                                failure.getMessage(),
                                ")"))
                .orElse(failure);
    }

    long heldBytes() {
        return run.execution().heldBytes();
    }

    /** Runs the query to its end, for the lines of EXPLAIN ANALYZE. */
    List<String> analyze() {
        try {
            while (nextRows().isPresent()) {
                // The rows are not wanted.
            }
        } catch (RuntimeException e) {
            watch.failed(e);
            throw e;
        }
        return run.execution().analysis();
    }

    @Override
    public String tag(long rowsSent) {
        return "SELECT " + rowsSent;
    }

    @Override
    public Optional<CutReport> cut() {
        return run.snapshot().report();
    }

    @Override
    public Execution.Stats stats() {
        return run.execution().stats();
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            try (Run _ = run;
                    watch) {
                owner.closed(this);
                watch.used(run.execution().cpuNanos());
            }
        }
    }
}
