package io.cutline.sql;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.exec.Execution;
import java.util.List;
import java.util.Optional;

/**
 * A run of DECLARE, FETCH, MOVE, CLOSE or DISCARD ALL. A cursor is a portal by another name, and portals are the protocol's,
 * so the session leaves the rest of the work to it.
 */
public sealed interface CursorCommand extends Result {
    /**
     * The query has started, and so has its cut.
     *
     * @param held whether the cursor outlasts a commit
     * @param statementBytes what the query's tokens and plan take, which the cursor keeps
     */
    record Declare(String name, Result query, boolean held, boolean binary, long statementBytes)
            implements CursorCommand {
        @Override
        public String tag(long rowsSent) {
            return "DECLARE CURSOR";
        }

        @Override
        public void close() {
            query.close();
        }
    }

    /** @param move whether the rows are passed over and not sent */
    record Fetch(String name, long rows, boolean move) implements CursorCommand {
        @Override
        public String tag(long rowsSent) {
            return (move ? "MOVE " : "FETCH ") + rowsSent;
        }
    }

    /** A null name stands for ALL. */
    record Close(String name, String tag) implements CursorCommand {
        @Override
        public String tag(long rowsSent) {
            return tag;
        }
    }

    @Override
    default Optional<List<Column>> columns() {
        return Optional.empty();
    }

    @Override
    default Optional<Batch> next() {
        return Optional.empty();
    }

    @Override
    default void unread(Batch rows) {
        throw new IllegalStateException("a cursor command gives no rows");
    }

    @Override
    default Optional<CutReport> cut() {
        return Optional.empty();
    }

    @Override
    default Execution.Stats stats() {
        return Execution.Stats.NONE;
    }

    @Override
    default void close() {}
}
