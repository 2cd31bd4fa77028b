package io.cutline.sql;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.exec.Execution;
import java.util.List;
import java.util.Optional;

/** One run of a statement. It must be closed, whether or not its rows were read. */
public interface Result extends AutoCloseable {
    /** As {@link Prepared#columns}. */
    Optional<List<Column>> columns();

    /** The next rows, never none, or empty at the end. Throws if the whole answer cannot be given. */
    Optional<Batch> next();

    /** As {@link Execution#unread}. The caller keeps no rows while it waits for its client, since nothing could free them. */
    void unread(Batch rows);

    /**
     * Says that the client has all the rows that it asked for. As in PostgreSQL, the time until it asks again is not the
     * statement's, and each fetch gets the whole of {@code statement_timeout}.
     */
    default void suspend() {}

    /** Throws if the statement has been cancelled or has timed out. Rows are written out under this, since one can take minutes. */
    default void checkpoint() {}

    /** For a caller that acts on the rows. The statement then stays listed, and can be cancelled or time out, until this is closed. */
    default void outlastRows() {}

    /** PostgreSQL's command tag, such as {@code SET}, or {@code SELECT 3} if the caller sent three rows. */
    String tag(long rowsSent);

    /** Empty if the statement names no index. */
    Optional<CutReport> cut();

    /** The work so far. */
    Execution.Stats stats();

    @Override
    void close();

    /** What it refers to, even once it is closed, beyond the statement and the values that it was started with. Whoever keeps it charges that. */
    default long keptBytes() {
        return 0;
    }
}
