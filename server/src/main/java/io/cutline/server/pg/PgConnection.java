package io.cutline.server.pg;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Column;
import io.cutline.core.data.ObjectVector;
import io.cutline.server.net.ClientGone;
import io.cutline.server.pg.Output.Signal;
import io.cutline.sql.CopyResult;
import io.cutline.sql.CursorCommand;
import io.cutline.sql.Result;
import io.cutline.sql.ResultTypeChanged;
import io.cutline.sql.Session;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers one client's messages, from the end of its greeting until it leaves. */
final class PgConnection {
    private static final int BOX_BYTES = 32;

    private static final Logger LOG = LoggerFactory.getLogger(PgConnection.class);
    private static final int MAX_MESSAGE_BYTES = 64 << 20;
    private static final String MESSAGE_TYPES = "QPBDECHSXFdcf";

    private enum State {
        /** The client has been told that we are ready, or has asked for its answers by Flush, and has sent nothing since. */
        READY,
        BUSY,
        /** An extended query failed, so messages are dropped until its Sync. */
        SKIPPING
    }

    private final Session session;
    private final Input in;
    private final Output out;
    private final Statements statements;
    private final Portals portals;
    private final Descriptions told;
    private Map<String, String> reported = Map.of();
    private State state = State.BUSY;

    /** Whether the last Parse has been followed only by a Bind of its statement, so that the client cannot know the columns. */
    private boolean undescribed;

    private String lastParsed = "";
    private char lastType;
    private boolean describedSinceParse;

    /** Whether BindComplete waits for the next message, since only a run shows whether a statement's columns still hold. */
    private boolean binding;

    /** A portal whose description waits for the next message. If that runs it, the columns can be those of its cut. */
    private Optional<Portal> toDescribe = Optional.empty();

    /** The text in hand, which an error's position points into. */
    private String sql = "";

    /** Of the message in hand. Each of a simple query's statements has its own. */
    private Session.Arrival arrival;

    /** The session sees a cancel only while it is blocked. This catches one that comes between its calls. */
    private volatile boolean cancelled;

    PgConnection(Session session, Input in, Output out) {
        this.session = session;
        this.statements = new Statements(session);
        this.portals = new Portals(session);
        this.told = new Descriptions(portals::charge);
        this.in = in;
        this.out = out;
    }

    /** Throws if the stream can be read no further. The caller then closes the session, and with it every result. */
    void run() {
        try {
            ready();
            for (char type = in.type(); type != 'X'; type = in.type()) {
                answer(type);
            }
        } finally {
            portals.closeAll();
        }
    }

    /** Nothing may refer to the message afterwards, since it is no longer charged while the next is awaited. */
    private void answer(char type) {
        if (MESSAGE_TYPES.indexOf(type) < 0) {
            throw ErrorCode.PROTOCOL_VIOLATION.error("invalid frontend message type ", (int) type);
        }
        if (state == State.READY) {
            cancelled = false;
            state = State.BUSY;
        }
        Message message = in.message(MAX_MESSAGE_BYTES);
        if (state == State.BUSY) {
            attempt(type, message);
            sql = "";
        }
        lastType = type;
        if (type == 'S' || (state == State.BUSY && isSimple(type))) {
            ready();
        }
    }

    /** From any thread. */
    void cancel() {
        cancelled = true;
        session.cancel();
    }

    private void attempt(char type, Message message) {
        try {
            arrival = session.arrive();
            Effort.under(this::checkpointOfMessage, () -> obey(type, message));
        } catch (ClientGone gone) {
            throw gone;
        } catch (RuntimeException | StackOverflowError e) {
            // postgres.js prepares a statement again only if this error answers its Bind.
            binding &= !(e instanceof ResultTypeChanged);
            completeBind();
            toDescribe = Optional.empty();
            undescribed = false;
            fail(CutlineException.of(e));
            state = isSimple(type) ? State.BUSY : State.SKIPPING;
        }
    }

    private void obey(char type, Message message) {
        if (type != 'E') {
            completeBind();
            describeAtLast();
        }
        undescribed &= type == 'B' || type == 'D';
        switch (type) {
            case 'Q' -> query(message.lastString());
            case 'P' -> parse(message);
            case 'B' -> bind(message);
            case 'D' -> describe(message.character(), message.lastString());
            case 'E' -> execute(described(message.string()), message.int32());
            case 'C' -> close(message.character(), message.lastString());
            case 'H' -> {
                session.endRequest();
                out.flush();
                state = State.READY;
            }
            case 'F' -> throw ErrorCode.UNSUPPORTED.error("the fast-path function call is not supported");
            // Sync is answered by the caller. The protocol has us ignore what is left of a COPY that was refused.
            default -> {}
        }
    }

    private void query(String text) {
        sql = text;
        portals.close("");
        Iterator<Result> results = session.run(text);
        if (!results.hasNext()) {
            out.signal(Signal.EMPTY_QUERY);
        }
        while (results.hasNext()) {
            Session.Status before = session.status();
            session.beginImplicit();
            Result result = results.next();
            if (result instanceof CursorCommand command) {
                Formats formats = Formats.TEXT;
                if (command instanceof CursorCommand.Fetch fetch && !fetch.move()) {
                    Portal source = portals.get(fetch.name());
                    formats = source.formats();
                    source.columns().ifPresent(columns -> out.rowDescription(columns, source.formats()));
                }
                obey(command, formats, 0);
            } else {
                try (Cursor cursor = new Cursor(result)) {
                    result.columns().ifPresent(columns -> out.rowDescription(columns, Formats.TEXT));
                    send(cursor, Long.MAX_VALUE, Formats.TEXT);
                }
            }
            closePortalsIfEnded(before);
            arrival = session.arrive();
        }
    }

    private void parse(Message message) {
        String name = message.string();
        sql = message.string();
        List<Optional<PgType>> declared = new ArrayList<>();
        for (int count = message.uint16(); count > 0; count--) {
            declared.add(PgType.declared(message.int32()));
        }
        message.requireEnd();
        statements.prepare(name, sql, declared);
        undescribed = true;
        describedSinceParse = false;
        lastParsed = name;
        out.signal(Signal.PARSE_COMPLETE);
    }

    private void bind(Message message) {
        String name = message.string();
        String statementName = message.string();
        Statement statement = statements.use(statementName);
        undescribed &= statementName.equals(lastParsed) && statement.prepared().isQuery();
        sql = statement.sql();
        List<Object> values =
                portals.charging(charge -> Parameters.read(message, statement, session.timeZone(), charge));
        arrival.countTowards(statement.prepared());
        Formats formats = message.formats();
        message.requireEnd();
        columnsOf(statement).ifPresent(columns -> formats.requireFor(columns.size(), "result columns"));
        long valueBytes = 0;
        for (Object value : values) {
            valueBytes += BOX_BYTES + ObjectVector.widthOf(value);
        }
        portals.add(
                name,
                new Portal(
                        statement,
                        values,
                        valueBytes,
                        formats,
                        session.subtransaction(),
                        session.hold(statementName),
                        portals::charge));
        if (!name.isEmpty() && statement.prepared().isQuery()) {
            // Other statements may come before its first Execute, so it takes its cut and its settings now, as DECLARE
            // does.
            start(portals.get(name), undescribed).result().suspend();
            undescribed = false;
        }
        binding = true;
        if (undescribed || !name.isEmpty() || !statement.prepared().isQuery()) {
            completeBind();
        }
    }

    private void completeBind() {
        if (binding) {
            binding = false;
            out.signal(Signal.BIND_COMPLETE);
        }
    }

    /** Starts a query that has been bound. */
    private Cursor start(Portal portal, boolean columnsMayChange) {
        checkpoint();
        session.beginImplicit();
        if (!columnsMayChange) {
            return portal.cursor(session);
        }
        Statement statement = portal.statement().orElseThrow();
        sql = statement.sql();
        Cursor cursor = statement.prepared().undescribed(() -> portal.cursor(session));
        portal.columns().ifPresent(columns -> portal.formats().requireFor(columns.size(), "result columns"));
        return cursor;
    }

    /** The portal that is about to run, once any description that waits has been sent. */
    private Portal described(String name) {
        if (!describedSinceParse
                && portals.get(name).statement().filter(told::contradict).isPresent()) {
            throw new ResultTypeChanged();
        } else if (toDescribe.isPresent() && name.isEmpty()) {
            start(toDescribe.get(), true);
        } else if (binding && name.isEmpty()) {
            sql = portals.get(name).statement().orElseThrow().sql();
            start(portals.get(name), false);
        }
        completeBind();
        describeAtLast();
        return portals.get(name);
    }

    private void describeAtLast() {
        toDescribe.ifPresent(this::describe);
        toDescribe = Optional.empty();
    }

    private void describe(Portal portal) {
        portal.statement().ifPresent(told::renew);
        describeRows(portal.statement().map(this::columnsOf).orElseGet(portal::columns), portal.formats());
    }

    private void describe(char kind, String name) {
        boolean canWait = undescribed && name.isEmpty() && lastType == 'B';
        describedSinceParse = true;
        undescribed = false;
        if (isPortal(kind) && canWait) {
            toDescribe = Optional.of(portals.get(name));
        } else if (isPortal(kind)) {
            describe(portals.get(name));
        } else {
            Statement statement = statements.get(name);
            if (name.isEmpty()) {
                told.add(statement);
            } else {
                told.renew(statement);
            }
            out.parameterDescription(statement.wireTypes());
            describeRows(columnsOf(statement), Formats.TEXT);
        }
    }

    /** A FETCH may be prepared before its cursor is declared, and has no columns until then. */
    private Optional<List<Column>> columnsOf(Statement statement) {
        return statement
                .fetchesFrom()
                .flatMap(portals::find)
                .map(Portal::columns)
                .orElseGet(statement::columns);
    }

    private void describeRows(Optional<List<Column>> described, Formats formats) {
        described.ifPresentOrElse(columns -> out.rowDescription(columns, formats), () -> out.signal(Signal.NO_DATA));
    }

    private void execute(Portal portal, int maxRows) {
        if (portal.statement().filter(Statement::isEmpty).isPresent()) {
            out.signal(Signal.EMPTY_QUERY);
            return;
        }
        sql = portal.statement().map(Statement::sql).orElse("");
        Session.Status before = session.status();
        checkpoint();
        session.beginImplicit();
        if (portal.cursor(session).result() instanceof CursorCommand command) {
            if (maxRows > 0
                    && command instanceof CursorCommand.Fetch fetch
                    && !fetch.move()
                    && fetch.rows() > maxRows) {
                throw ErrorCode.UNSUPPORTED.error(
                        "a FETCH of more rows than its Execute message allows is not supported");
            }
            obey(portal.takeCommand(), portal.formats(), portal.valueBytes());
        } else {
            send(portal.cursor(session), maxRows > 0 ? maxRows : Long.MAX_VALUE, portal.formats());
        }
        closePortalsIfEnded(before);
    }

    /** Sends rows, and then the command's tag, or word that it stopped at the limit. A COPY cannot stop. */
    private void send(Cursor cursor, long limit, Formats formats) {
        long sent = cursor.result() instanceof CopyResult copy && !cursor.hasEnded()
                ? cursor.copy(copy, out, session.timeZone(), this::checkpoint)
                : cursor.read(limit, sender(formats), this::checkpoint);
        if (cursor.hasEnded()) {
            out.commandComplete(cursor.result().tag(sent));
        } else {
            out.signal(Signal.PORTAL_SUSPENDED);
        }
    }

    private Cursor.Reader sender(Formats formats) {
        return (batch, from, to) -> out.dataRows(batch.slice(from, to), formats, session.timeZone());
    }

    /** @param valueBytes what the command's parameters take */
    private void obey(CursorCommand command, Formats formats, long valueBytes) {
        long rows = 0;
        switch (command) {
            case CursorCommand.Declare declare -> {
                portals.add(declare.name(), new Portal(declare, valueBytes, session.subtransaction()));
                declare.query().suspend();
            }
            case CursorCommand.Fetch fetch -> {
                Portal source = portals.get(fetch.name());
                formats.requireFor(
                        source.columns()
                                .orElseThrow(() -> ErrorCode.WRONG_OBJECT_TYPE.error(
                                        "portal \"", fetch.name(), "\" has no rows to fetch"))
                                .size(),
                        "result columns");
                rows = source.cursor(session)
                        .read(fetch.rows(), fetch.move() ? (_, _, _) -> {} : sender(formats), this::checkpoint);
            }
            case CursorCommand.Close close when close.name() == null -> portals.closeAll();
            case CursorCommand.Close close -> {
                portals.get(close.name());
                portals.close(close.name());
            }
        }
        out.commandComplete(command.tag(rows));
    }

    private void close(char kind, String name) {
        if (isPortal(kind)) {
            portals.close(name);
        } else {
            statements.forget(name);
        }
        out.signal(Signal.CLOSE_COMPLETE);
    }

    private void ready() {
        session.endRequest();
        closePortals(session.status() == Session.Status.IDLE);
        if (session.status() == Session.Status.IDLE) {
            try {
                session.endImplicit();
            } catch (CutlineException e) {
                fail(e);
            }
            statements.shelveUnnamed();
        }
        Map<String, String> settings = session.reportedSettings();
        if (!settings.equals(reported)) {
            settings.forEach((name, value) -> {
                if (!value.equals(reported.get(name))) {
                    out.parameterStatus(name, value);
                }
            });
            reported = settings;
        }
        state = State.READY;
        out.ready(session.status());
    }

    private void fail(CutlineException failure) {
        if (failure.code() == ErrorCode.INTERNAL) {
            LOG.error("a statement failed", failure);
        }
        session.fail();
        closePortals(session.status() == Session.Status.IDLE);
        out.error("ERROR", failure, sql);
    }

    private void closePortalsIfEnded(Session.Status before) {
        closePortals(before != Session.Status.IDLE && session.status() == Session.Status.IDLE);
    }

    private void closePortals(boolean transactionEnded) {
        portals.closeIf(portal -> portal.isOver(transactionEnded));
        if (transactionEnded) {
            told.endTransaction();
        }
    }

    /** Stops whatever work on a message is under no statement's checkpoint. Other connections need this thread's carrier. */
    @SuppressWarnings("ThreadPriorityCheck")
    private void checkpointOfMessage() {
        checkpoint();
        arrival.check();
        Thread.yield();
    }

    private void checkpoint() {
        if (cancelled) {
            throw ErrorCode.CANCELLED.error("canceling statement due to user request");
        }
    }

    private static boolean isSimple(char type) {
        return type == 'Q' || type == 'F';
    }

    private static boolean isPortal(char kind) {
        if (kind != 'P' && kind != 'S') {
            throw ErrorCode.PROTOCOL_VIOLATION.error("expected P or S, but got ", (int) kind);
        }
        return kind == 'P';
    }
}
