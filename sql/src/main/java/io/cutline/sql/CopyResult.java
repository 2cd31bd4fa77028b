package io.cutline.sql;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.exec.Execution;
import java.util.List;
import java.util.Optional;

/** A run of {@code COPY TO STDOUT}. To a client it has no columns, since the query's rows are sent as its data. */
public record CopyResult(Result query, CopyFormat format) implements Result {
    /** Those of the query's columns. */
    public List<String> names() {
        return query.columns().orElseThrow().stream().map(Column::name).toList();
    }

    @Override
    public Optional<List<Column>> columns() {
        return Optional.empty();
    }

    @Override
    public Optional<Batch> next() {
        return query.next();
    }

    @Override
    public void unread(Batch rows) {
        query.unread(rows);
    }

    @Override
    public void checkpoint() {
        query.checkpoint();
    }

    @Override
    public String tag(long rowsSent) {
        return "COPY " + rowsSent;
    }

    @Override
    public Optional<CutReport> cut() {
        return query.cut();
    }

    @Override
    public Execution.Stats stats() {
        return query.stats();
    }

    @Override
    public void close() {
        query.close();
    }
}
