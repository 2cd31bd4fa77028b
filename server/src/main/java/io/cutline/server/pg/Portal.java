package io.cutline.server.pg;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.sql.CursorCommand;
import io.cutline.sql.Result;
import io.cutline.sql.ResultTypeChanged;
import io.cutline.sql.Session;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/** One run of a statement. A query that is declared, or bound under a name, starts at once. Any other starts at its first Execute. */
final class Portal implements AutoCloseable {
    private final Optional<Statement> statement;
    private final List<Object> values;
    private final Formats formats;
    private long valueBytes;
    private final Runnable releaseStatement;
    private final LongConsumer charge;
    private final Session.Subtransaction openedIn;
    private final boolean held;
    private Cursor cursor;
    private boolean commandTaken;

    Portal(
            Statement statement,
            List<Object> values,
            long valueBytes,
            Formats formats,
            Session.Subtransaction openedIn,
            Runnable releaseStatement,
            LongConsumer charge) {
        this.charge = charge;
        this.releaseStatement = releaseStatement;
        this.valueBytes = valueBytes;
        this.statement = Optional.of(statement);
        this.values = values;
        this.formats = formats;
        this.openedIn = openedIn;
        this.held = false;
    }

    /** @param valueBytes what the query's parameters take */
    Portal(CursorCommand.Declare declared, long valueBytes, Session.Subtransaction openedIn) {
        this.releaseStatement = () -> {};
        this.charge = _ -> {};
        this.valueBytes = valueBytes + declared.statementBytes();
        this.statement = Optional.empty();
        this.values = List.of();
        this.formats = declared.binary() ? Formats.BINARY : Formats.TEXT;
        this.openedIn = openedIn;
        this.held = declared.held();
        this.cursor = new Cursor(declared.query());
    }

    /** Empty if it was declared. */
    Optional<Statement> statement() {
        return statement;
    }

    Optional<List<Column>> columns() {
        return statement.isPresent()
                ? statement.get().columns()
                : cursor.result().columns();
    }

    long valueBytes() {
        return valueBytes;
    }

    Formats formats() {
        return formats;
    }

    /** @param transactionEnded whether the one that it was opened in has */
    boolean isOver(boolean transactionEnded) {
        return openedIn.isRolledBack() || (transactionEnded && !held);
    }

    /** Hands over the command that its statement gave, so that a declared cursor outlives it. It cannot be run again. */
    CursorCommand takeCommand() {
        if (commandTaken) {
            throw ErrorCode.UNSUPPORTED.error("running a portal of a cursor command twice is not supported");
        }
        commandTaken = true;
        return (CursorCommand) cursor.result();
    }

    Cursor cursor(Session session) {
        if (cursor == null) {
            Result result = session.execute(statement.orElseThrow().prepared(), values);
            // The client would decode the rows by the description that it already has.
            if (!result.columns().equals(columns())) {
                result.close();
                throw new ResultTypeChanged();
            }
            try {
                charge.accept(result.keptBytes());
            } catch (RuntimeException e) {
                result.close();
                throw e;
            }
            valueBytes += result.keptBytes();
            cursor = new Cursor(result);
        }
        return cursor;
    }

    @Override
    public void close() {
        releaseStatement.run();
        if (cursor != null && !commandTaken) {
            cursor.close();
        }
    }
}
