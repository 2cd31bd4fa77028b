package io.cutline.sql.parse;

import io.cutline.core.data.Type;
import io.cutline.metadata.AccessChange;
import io.cutline.sql.Accounts;
import io.cutline.sql.CopyFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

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

    /** DECLARE. Like COPY's, its query is a statement of its own. */
    record Declare(String name, List<Token> query, boolean held, boolean binary) implements Statement {}

    /** @param arguments the text of each, which is an expression */
    record Execute(String name, List<List<Token>> arguments) implements Statement {}

    /** A statement that needs no plan. Most are about the session itself. */
    sealed interface Command extends Statement {}

    /**
     * A statement about users and roles.
     *
     * @param changes given what hashes a password and lists the tables
     * @param text as it may be logged
     */
    record Access(String tag, Function<Accounts, List<AccessChange>> changes, String text) implements Command {}

    /**
     * @param alias the view's name, and those of its first columns
     * @param sql the query's text
     * @param zone in place of the session's
     * @param limits for some of the tables that it names, the only columns that it is to see
     */
    record CreateView(
            Query.Alias alias,
            boolean orReplace,
            Query query,
            String sql,
            Optional<String> zone,
            Map<String, List<SeenColumn>> limits)
            implements Command {}

    /** @param type if given, the view sees the column with that, whether or not its table has such a one now */
    record SeenColumn(String name, Optional<Type> type) {}

    record DropView(List<String> names, boolean ifExists, boolean cascade) implements Command {}

    /** @param types those that it names, of its first parameters */
    record Prepare(String name, List<Type> types, List<Token> query) implements Command {}

    /** SET TRANSACTION SNAPSHOT. */
    record ImportCut(String id) implements Command {}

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

    record Savepoint(String name) implements Command {}

    record Release(String savepoint) implements Command {}

    record RollbackTo(String savepoint) implements Command {}

    /** FETCH, or MOVE. */
    record Fetch(String cursor, long rows, boolean move) implements Command {}

    /** A null name stands for ALL. */
    record Close(String cursor) implements Command {}

    /** There is no LISTEN, so this has nothing to undo. Pools send it before they lend a connection again. */
    record Unlisten() implements Command {}

    /** ALL, or one of the things that we never hold. */
    record Discard(String what) implements Command {}
}
