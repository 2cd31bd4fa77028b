package io.cutline.sql.parse;

import io.cutline.sql.CopyFormat;
import java.util.List;

/** One statement as it was written. */
public sealed interface Statement {
    /** A statement that needs a plan. */
    record Read(Query query, Mode mode) implements Statement {}

    enum Mode {
        RUN,
        EXPLAIN,
        EXPLAIN_ANALYZE
    }

    /** COPY TO STDOUT. The query is a statement of its own, so that it is planned and cached as any other. */
    record Copy(List<Token> query, CopyFormat format) implements Statement {}

    /** A statement about the session itself. */
    sealed interface Command extends Statement {}

    /** No statement at all. */
    record Empty() implements Command {}

    /** A null value stands for the default. {@code local} lasts until the transaction ends. */
    record Assign(String name, String value, boolean local) implements Command {}

    /** A null name stands for ALL. */
    record Reset(String name) implements Command {}

    record Show(String name) implements Command {}

    record ShowAll() implements Command {}

    /** Each of {@code modes} sets one of the new transaction's settings. */
    record Begin(String tag, List<Assign> modes) implements Command {}

    /** SET TRANSACTION, or SET SESSION CHARACTERISTICS. */
    record SetModes(List<Assign> modes) implements Command {}

    /** COMMIT or ROLLBACK. */
    record End(boolean commit) implements Command {}

    /** A null name stands for ALL. */
    record Deallocate(String name) implements Command {}

    /** ALL, or one of the things that we never hold. */
    record Discard(String what) implements Command {}
}
