package io.cutline.sql;

import io.cutline.core.data.Type;
import io.cutline.core.expr.value.Zone;
import io.cutline.sql.parse.Declared;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * The state of one connection: its settings, its transaction, its named statements and its newest cut.
 *
 * <p>Calls block, and come from one thread at a time; only {@link #cancel} may come from another. Failures are {@code
 * CutlineException}s, and any failure aborts an open transaction. Several results may be open at once, as portals are.
 */
public interface Session extends AutoCloseable {
    /** What ReadyForQuery reports. */
    enum Status {
        IDLE,
        IN_TRANSACTION,
        FAILED
    }

    /**
     * Runs a string of statements. Each call of {@code next} starts one, so finish and close its result before asking for
     * another. A string without statements gives none.
     */
    Iterator<Result> run(String statements);

    /**
     * Prepares at most one statement.
     *
     * @param declared the types of the first parameters, with null for each that is to be inferred
     */
    default Prepared prepare(String statement, List<Type> declared) {
        return prepare(statement, declared, List.of());
    }

    /** @param named what the client called the types of the first parameters */
    Prepared prepare(String statement, List<Type> declared, List<Declared> named);

    /** As {@link #prepare}, for a client that learns the columns from the result alone, so that they may still change. */
    default Prepared prepareUndescribed(String statement, List<Type> declared) {
        return prepare(statement, declared);
    }

    /** Starts a statement, with a value for each parameter: null, or boxed as its {@link Type} describes. */
    Result execute(Prepared statement, List<Object> values);

    /** A statement, and the values to {@link #execute} it with. */
    record Call(Prepared statement, List<Object> values) {}

    /**
     * Runs queries side by side, at one cut and with one {@code now()}. Close each result before asking for the next. The session must
     * be idle, each call must have a statement of its own, and afterwards the session can only run more in this way, at the same cut, or be closed.
     */
    Iterator<Result> executeTogether(List<Call> queries);

    /** Keeps a statement until {@link #forget} or DEALLOCATE. Only the empty name may be given twice. */
    void remember(String name, Prepared statement);

    /** Fails if no statement has this name. */
    Prepared recall(String name);

    /** Keeps the statement that has this name charged, even if it loses the name, until the result is run. That must be done once. */
    Runnable hold(String name);

    void forget(String name);

    /** Notes what the values take, in all, that the protocol keeps for this session's cursors. More can be refused. */
    void chargeParameters(long bytes);

    /** The clock of one message from the client, for the work on it that no statement watches, such as reading parameters. */
    interface Arrival {
        /** Throws once a statement that began with the message would have timed out. */
        void check();

        /** Has the time since then count towards the timeout of this statement, if it is run at once. */
        void countTowards(Prepared statement);
    }

    /** Starts that clock. */
    Arrival arrive();

    /** The limits of a session that serves one request. */
    interface RequestLimits {
        /** Throws if the request has run out of time. For the work between its statements. */
        void check();

        /** Its statements have ended. Until the session is closed, their answer counts as an open query. */
        void beginAnswer();

        /** While its client reads nothing, its memory may be taken like an idle cursor's. */
        void setIdle(boolean isIdle);

        /** False once it has lost its memory, its user or its time. The client must then be dropped. */
        boolean maySend();
    }

    /** From here on, all that the session does shares one {@code statement_timeout}, of which so much is spent. */
    RequestLimits asOneRequest(Duration spent);

    /** As SET does. */
    void set(String name, String value);

    /** The settings that PostgreSQL reports by ParameterStatus. The same object until one of them changes. */
    Map<String, String> reportedSettings();

    /** The zone in which a {@code timestamptz} is read and written as text. */
    Zone timeZone();

    Status status();

    /** A transaction, or the part of one that follows a savepoint. */
    interface Subtransaction {
        /** Once it is true, the cursors that were opened in it must be closed. */
        boolean isRolledBack();
    }

    /** The one that a statement would now run in. */
    Subtransaction subtransaction();

    /** The value of {@code pg_backend_pid()}. */
    int processId();

    /** Says how to end its connection, from any thread, for {@code pg_terminate_backend}. */
    default void onTerminate(Runnable end) {}

    /** The id of the oldest cut that the next statement may read, given what this connection has read already. */
    long leastCut();

    /** For a connection that outlives its sessions: goes on from the {@link #leastCut} of the one before. */
    void advanceTo(long leastCut);

    /**
     * Unless a transaction is open, makes the statements from here to {@link #endImplicit} one, which {@link #status} does not
     * show. A failure, COMMIT or ROLLBACK ends it sooner, and BEGIN takes it over.
     */
    void beginImplicit();

    /** Commits what {@link #beginImplicit} began, if that is still open. It throws if the views that were changed cannot be saved. */
    void endImplicit();

    /** Says that the client now waits for its answers. The statements up to here have passed the node's door as one request. */
    default void endRequest() {}

    /** Aborts an open transaction, for a failure that the protocol found by itself. */
    void fail();

    /** From any thread: makes the call that is now blocked, if any, fail promptly with CANCELLED. */
    void cancel();

    /** Closes every open result and ends the transaction. */
    @Override
    void close();
}
