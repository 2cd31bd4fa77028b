package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.join.Execution;
import io.cutline.sql.CutReport;
import io.cutline.sql.Result;
import java.util.List;
import java.util.Optional;

/** A query that the engine is running. It lets go of its cut as soon as the rows end or fail. */
final class QueryResult implements Result {
    /** The session, which must know which of its results is being read, and how each ends. */
    interface Owner {
        void reading(Watch watch);

        void failed();

        void closed(QueryResult result);
    }

    private final Execution execution;
    private final List<Column> columns;
    private final Snapshot snapshot;
    private final Watch watch;
    private final Owner owner;
    private boolean closed;
    private boolean complete;

    QueryResult(Execution execution, List<Column> columns, Snapshot snapshot, Watch watch, Owner owner) {
        this.execution = execution;
        this.columns = columns;
        this.snapshot = snapshot;
        this.watch = watch;
        this.owner = owner;
        watch.onCancel(execution::cancel);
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
            owner.reading(watch);
            Optional<Batch> next = nextRows();
            if (next.isEmpty()) {
                complete = true;
                close();
            }
            return next;
        } catch (RuntimeException e) {
            close();
            owner.failed();
            throw CutlineException.of(e);
        }
    }

    private Optional<Batch> nextRows() {
        Optional<Batch> next;
        do {
            watch.check();
            next = execution.next();
        } while (next.isPresent() && next.get().rows() == 0);
        return next;
    }

    /** Runs the query to its end, for the lines of EXPLAIN ANALYZE. */
    List<String> analyze() {
        while (nextRows().isPresent()) {
            // The rows are not wanted.
        }
        return execution.analysis();
    }

    @Override
    public String tag(long rowsSent) {
        return "SELECT " + rowsSent;
    }

    @Override
    public Optional<CutReport> cut() {
        return snapshot.report();
    }

    @Override
    public Execution.Stats stats() {
        return execution.stats();
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            try (snapshot;
                    execution;
                    watch) {
                owner.closed(this);
            }
        }
    }
}
