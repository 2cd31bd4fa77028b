package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Limit;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.Zone;
import io.cutline.core.settings.NodeSetting;
import io.cutline.exec.admission.Ticket;
import io.cutline.plan.algebra.Lists;
import io.cutline.sql.Accounts;
import io.cutline.sql.CopyResult;
import io.cutline.sql.CursorCommand;
import io.cutline.sql.EndsWithRequest;
import io.cutline.sql.Prepared;
import io.cutline.sql.Result;
import io.cutline.sql.Session;
import io.cutline.sql.ViewStore;
import io.cutline.sql.parse.Declared;
import io.cutline.sql.parse.Parser;
import io.cutline.sql.parse.Statement;
import io.cutline.sql.parse.StatementText;
import io.cutline.sql.parse.Token;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;

/** A session: it prepares each statement, and sends it to {@link Queries} or to {@link Commands}. */
final class SqlSession implements Session {
    private static final int MOST_SIDE_BY_SIDE = 8;

    private static final Set<String> KEEPING_THEIR_KEY = Set.of("prepare", "begin", "start");

    private final SqlService.Host host;
    private final Compiler compiler;
    private final Accounts accounts;
    private final ViewStore viewStore;
    private final Settings settings;
    private final Transaction transaction;
    private final Queries queries;
    private final Entrance entrance;
    private final SessionMemory memory;
    private final NamedStatements named;
    private final Commands commands;

    /** Whether the statement in hand is one of several in a text. PostgreSQL takes those for a transaction block. */
    private boolean amongSeveral;

    private volatile Optional<SideBySide> together = Optional.empty();
    private Optional<OneRequest> request = Optional.empty();
    private Runnable disconnect = () -> {};

    SqlSession(SqlService.Host host, Settings settings, Accounts accounts, ViewStore viewStore) {
        this.viewStore = viewStore;
        this.accounts = accounts;
        this.host = host;
        this.compiler = host.compiler();
        this.settings = settings;
        this.transaction = new Transaction(host, settings, viewStore, this::chargeSettings);
        this.queries = new Queries(host, settings, transaction);
        this.entrance = new Entrance(host, settings);
        this.memory = new SessionMemory(
                host.engine(),
                NodeSetting.SESSION_MEMORY.value(),
                queries::heldBytes,
                host.kept().shareOf(host.caller()));
        this.named = new NamedStatements(memory);
        this.commands = new Commands(
                host,
                settings,
                transaction,
                queries,
                accounts,
                named,
                (name, query, declared) -> remember(name, prepareQuery(query, declared)));
    }

    @Override
    public Iterator<Result> run(String text) {
        entrance.endRequest();
        List<StatementText> statements = guarded(() -> {
            List<StatementText> all = memory.read(text);
            if (all.size() > 1) {
                // A syntax error anywhere keeps them all from running.
                parse(all, text);
            }
            return all;
        });
        Optional<String> firstKey = statements.stream()
                .filter(statement -> !statement.tokens().getFirst().is("prepare"))
                .flatMap(statement -> statement.cutKey().stream())
                .findFirst();
        Iterator<StatementText> each = statements.iterator();
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                if (!each.hasNext()) {
                    memory.releaseText();
                }
                return each.hasNext();
            }

            @Override
            public Result next() {
                StatementText statement = each.next();
                amongSeveral = statements.size() > 1;
                try {
                    return guarded(() -> run(takesNoOtherKey(statement) ? statement : statement.orKey(firstKey), text));
                } finally {
                    amongSeveral = false;
                }
            }
        };
    }

    /** Some would keep another's cut key for statements of later texts, and an EXECUTE may have one from its PREPARE. */
    private boolean takesNoOtherKey(StatementText statement) {
        List<Token> tokens = statement.tokens();
        return tokens.getFirst().isIn(KEEPING_THEIR_KEY)
                || (tokens.getFirst().is("execute")
                        && named.find(tokens.get(1).text()).orElse(null) instanceof PreparedQuery query
                        && query.cutKey().isPresent());
    }

    private Result run(StatementText statement, String text) {
        if (!Parser.startsQuery(statement.tokens())) {
            return execute(prepareOther(statement, text, List.of()), List.of());
        }
        return started(
                statement.tokens(),
                Duration.ZERO,
                watch -> queries.start(plan(statement, List.of(), false, watch), List.of(), statement.cutKey(), watch));
    }

    @Override
    public Prepared prepare(String text, List<Type> declared, List<Declared> named) {
        return prepare(text, declared, named, true);
    }

    @Override
    public Prepared prepareUndescribed(String text, List<Type> declared) {
        Prepared statement = prepare(text, declared, List.of(), false);
        request.flatMap(_ -> SessionState.changedBy(statement)).ifPresent(subject -> {
            throw new EndsWithRequest(subject);
        });
        return statement;
    }

    private Prepared prepare(String text, List<Type> declared, List<Declared> named, boolean described) {
        return guarded(() -> {
            List<StatementText> statements =
                    Lists.map(memory.read(text), statement -> statement.query(declaring(statement.tokens(), named)));
            List<Type> types = Lists.map(declared, type -> type == null ? Type.UNKNOWN : type);
            if (statements.size() > 1) {
                throw ErrorCode.SYNTAX_ERROR.error("cannot insert multiple commands into a prepared statement");
            } else if (statements.isEmpty()) {
                return new PreparedCommand(
                        new Statement.Empty(),
                        new StatementText(List.of(), text.length(), Optional.empty()),
                        List.of());
            } else if (!Parser.startsQuery(statements.getFirst().tokens())) {
                return prepareOther(statements.getFirst(), text, types);
            }
            return prepareQuery(statements.getFirst(), types, described);
        });
    }

    private static List<Token> declaring(List<Token> tokens, List<Declared> named) {
        return Lists.map(
                tokens,
                token -> token.kind() == Token.Kind.PARAMETER && token.number() > 0 && token.number() <= named.size()
                        ? token.declared(named.get(token.number() - 1))
                        : token);
    }

    Prepared prepareQuery(StatementText text, List<Type> declared) {
        return prepareQuery(text, declared, true);
    }

    private Prepared prepareQuery(StatementText text, List<Type> declared, boolean described) {
        transaction.requireNotFailed();
        long beganNanos = host.scheduler().nanoTime();
        try (CancellationToken watch = queries.watch()) {
            try {
                watch.await(host.caller().catchUp().get());
                watch.admitToPlanBy(() -> entrance.admit(List.of(text.tokens()), watch));
                PreparedQuery query = watch.compute(() -> plan(text, declared, described, watch));
                query.wasPrepared(beganNanos, host.scheduler().nanoTime());
                return query;
            } catch (RuntimeException e) {
                // It will never run, so this is where it goes on record.
                list(text.tokens(), watch);
                failed(text.tokens(), watch, e);
                throw e;
            } finally {
                entrance.pause();
            }
        }
    }

    /** For queries that something else must be done for before they start. */
    private void admit(List<PreparedQuery> all) {
        try (CancellationToken watch = queries.watch()) {
            try {
                entrance.admit(Lists.map(all, PreparedQuery::tokens), watch);
            } catch (RuntimeException e) {
                list(all.getFirst().tokens(), watch);
                failed(all.getFirst().tokens(), watch, e);
                throw e;
            }
        }
    }

    /** A run checks the plan, but an error or a description cannot be taken back. So those wait for a lease that has lapsed. */
    private PreparedQuery plan(StatementText text, List<Type> declared, boolean described, CancellationToken watch) {
        Supplier<PreparedQuery> planning =
                () -> new PreparedQuery(compiler, text, declared, timeZone(), described, watch);
        // Asked before planning, so that the plan knows of every field that was acknowledged before the statement came.
        if (!host.catalog().holdsLease()) {
            try {
                PreparedQuery query = planning.get();
                if (!described || !query.planned().compiled().needsLease() || !awaitLease(watch)) {
                    return query;
                }
            } catch (CutlineException e) {
                if (e.code() == ErrorCode.UNAVAILABLE || !awaitLease(watch)) {
                    throw e;
                }
            }
        }
        PreparedQuery query = planning.get();
        query.wasCurrentIn(transaction.number());
        return query;
    }

    private boolean awaitLease(CancellationToken watch) {
        return watch.await(host.catalog().leased().handle((_, failure) -> failure == null));
    }

    /** Parses them all, and gives the last. */
    private Statement parse(List<StatementText> statements, String text) {
        try (CancellationToken watch = queries.watch()) {
            return watch.compute(() -> {
                statements.subList(0, statements.size() - 1).forEach(each -> Parser.parse(each.tokens()));
                return Parser.parse(statements.getLast().tokens(), text);
            });
        }
    }

    private Prepared prepareOther(StatementText written, String text, List<Type> declared) {
        Statement statement = parse(List.of(written), text);
        if (statement instanceof Statement.Execute call) {
            return new PreparedCall(call, written, recall(call.name()).columns());
        } else if (statement instanceof Statement.Copy copy) {
            return new PreparedDelivery(
                    prepareQuery(written.query(copy.query()), declared),
                    rows -> new CopyResult(rows, copy.format()),
                    false);
        } else if (statement
                instanceof Statement.Declare(String name, List<Token> query, boolean held, boolean binary)) {
            return new PreparedDelivery(
                    prepareQuery(written.query(query), declared),
                    rows -> new CursorCommand.Declare(name, rows, held, binary, written.bytes()),
                    !held);
        }
        List<Type> types = Lists.map(declared, type -> type == Type.UNKNOWN ? Type.TEXT : type);
        return new PreparedCommand((Statement.Command) statement, written, types);
    }

    @Override
    public Result execute(Prepared statement, List<Object> values) {
        if (statement instanceof PreparedCall call) {
            return guarded(() -> call(call));
        } else if (statement instanceof PreparedDelivery other) {
            return guarded(() -> {
                if (other.needsTransaction() && !amongSeveral) {
                    transaction.requireBlock("DECLARE CURSOR");
                }
                return other.delivery().apply(other.query().undescribed(() -> execute(other.query(), values)));
            });
        }
        return guarded(() ->
                statement instanceof PreparedQuery query ? start(query, values) : command((PreparedCommand) statement));
    }

    private Result start(PreparedQuery query, List<Object> values) {
        return started(
                query.tokens(),
                query.takeTimeSpent(host.scheduler().nanoTime()),
                watch -> queries.start(query, values, query.cutKey(), watch));
    }

    private Result call(PreparedCall call) {
        if (!(recall(call.call().name()) instanceof PreparedQuery query)) {
            throw ErrorCode.UNSUPPORTED.error("EXECUTE runs only what PREPARE made");
        }
        Arrival arrival = arrive();
        Optional<String> cutKey = call.text().cutKey().or(query::cutKey);
        StatementText select =
                call.text().query(call.argumentsAs(query.parameterTypes())).orKey(cutKey);
        transaction.requireNotFailed();
        admit(List.of(query));
        List<Object> values;
        try (Result arguments = execute(prepareQuery(select, List.of()), List.of())) {
            values = Lists.map(arguments.next().orElseThrow().columns(), column -> column.get(0));
        }
        arrival.countTowards(query);
        long valueBytes = values.stream().mapToLong(ObjectVector::widthOf).sum();
        Result result =
                started(query.tokens(), query.takeTimeSpent(host.scheduler().nanoTime()), watch -> {
                    Runnable release = queries.charge(valueBytes);
                    watch.onClose(_ -> release.run());
                    return queries.start(query, values, cutKey, watch);
                });
        if (result instanceof QueryResult rows) {
            // The statement may lose its name meanwhile.
            rows.keeps(valueBytes + query.textBytes() + query.extraBytes());
        }
        return result;
    }

    @Override
    public Iterator<Result> executeTogether(List<Call> calls) {
        return guarded(() -> {
            List<PreparedQuery> all = Lists.map(calls, call -> {
                if (call.statement() instanceof PreparedQuery query) {
                    return query;
                }
                throw ErrorCode.UNSUPPORTED.error(
                        "only queries can run together, and statement ", calls.indexOf(call) + 1, " is none");
            });
            transaction.requireNotFailed();
            together.ifPresent(SideBySide::close);
            admit(all);
            if (together.isEmpty()) {
                transaction.begin();
                transaction.assign(new Statement.Assign(Setting.TRANSACTION_ISOLATION.key, "repeatable read", true));
                queries.holdCutFor(all);
            }
            long byRole = host.caller()
                    .limit(Limit.Resource.CONCURRENT_QUERIES)
                    .map(Limit::value)
                    .orElse(Long.MAX_VALUE);
            together = Optional.of(
                    new SideBySide(calls, entrance, this::sibling, Math.clamp(byRole, 1, MOST_SIDE_BY_SIDE)));
            return together.get();
        });
    }

    private SqlSession sibling(Ticket place) {
        SqlSession sibling = new SqlSession(host, settings.copy(), accounts, viewStore);
        sibling.entrance.runIn(place);
        sibling.transaction.join(transaction);
        request.ifPresent(sibling.queries::servePartOf);
        return sibling;
    }

    /** As {@link #cancel}, but also for a statement that has yet to begin. */
    void abandon() {
        queries.abandon();
    }

    private Result started(List<Token> tokens, Duration spent, Function<CancellationToken, Result> query) {
        transaction.requireNotFailed();
        memory.requireRoom();
        CancellationToken watch = queries.watch(spent.plus(catchUp(spent)));
        list(tokens, watch);
        try {
            entrance.admitToRun(tokens, watch);
            return watch.forClient(() -> query.apply(watch));
        } catch (RuntimeException e) {
            failed(tokens, watch, e);
            watch.close();
            throw e;
        }
    }

    /** Under a watch of its own, since the statement's must go by the limits that this brings. Gives the time that it took. */
    private Duration catchUp(Duration spent) {
        long beganNanos = host.scheduler().nanoTime();
        CompletableFuture<Void> current = host.caller().catchUp().get();
        if (current.state() != Future.State.SUCCESS) {
            try (CancellationToken watch = queries.watch(spent)) {
                watch.await(current);
            }
        }
        return Duration.ofNanos(host.scheduler().nanoTime() - beganNanos);
    }

    private void list(List<Token> tokens, CancellationToken watch) {
        host.activity()
                .begin(host.caller(), settings.processId(), settings.get(Setting.APPLICATION_NAME), tokens, watch);
    }

    private void failed(List<Token> tokens, CancellationToken watch, RuntimeException failure) {
        watch.failed(failure);
        ReadableCatalog.auditHidden(host.catalog(), failure, tokens);
    }

    private Result command(PreparedCommand prepared) {
        Result result = commands.obey(prepared, amongSeveral);
        releaseOldSettings();
        return result;
    }

    private void chargeSettings(long bytes) {
        memory.setSettings(bytes);
    }

    private void releaseOldSettings() {
        memory.shrinkSettingsTo(transaction.settingBytes());
    }

    @Override
    public void remember(String name, Prepared statement) {
        guarded(() -> {
            if (!amongSeveral) {
                memory.releaseText();
            }
            named.remember(name, statement);
            return statement;
        });
    }

    @Override
    public void chargeParameters(long bytes) {
        guarded(() -> {
            memory.setParameters(bytes);
            return bytes;
        });
    }

    @Override
    public Arrival arrive() {
        return new TimeLimit(host, settings, Duration.ZERO);
    }

    @Override
    public RequestLimits asOneRequest(Duration spent) {
        OneRequest whole = new OneRequest(host, settings, memory, spent);
        request = Optional.of(whole);
        queries.servePartOf(whole);
        return whole;
    }

    @Override
    public Prepared recall(String name) {
        return guarded(() -> named.recall(name));
    }

    @Override
    public Runnable hold(String name) {
        return memory.hold(name);
    }

    @Override
    public void forget(String name) {
        named.forget(name);
    }

    @Override
    public void set(String name, String value) {
        if (!transaction.isOpen() && Setting.isOfTransaction(name)) {
            throw ErrorCode.NO_TRANSACTION.error(name, " can only be set in transaction blocks");
        }
        execute(new PreparedCommand(new Statement.Assign(name, value, false)), List.of())
                .close();
    }

    @Override
    public Map<String, String> reportedSettings() {
        return settings.reported();
    }

    @Override
    public Zone timeZone() {
        return settings.zone();
    }

    @Override
    public Status status() {
        return transaction.status();
    }

    @Override
    public Subtransaction subtransaction() {
        return transaction.innermost();
    }

    @Override
    public int processId() {
        return settings.processId();
    }

    @Override
    public void onTerminate(Runnable end) {
        disconnect = host.activity().connect(host.caller(), processId(), end);
    }

    @Override
    public long leastCut() {
        return transaction.leastCut();
    }

    @Override
    public void advanceTo(long leastCut) {
        transaction.advanceTo(leastCut);
    }

    @Override
    public void beginImplicit() {
        transaction.beginImplicit();
    }

    @Override
    public void endImplicit() {
        transaction.endImplicit();
        releaseOldSettings();
    }

    @Override
    public void endRequest() {
        entrance.endRequest();
    }

    @Override
    public void fail() {
        entrance.pause();
        memory.releaseText();
        transaction.fail();
        releaseOldSettings();
    }

    @Override
    public void cancel() {
        queries.cancel();
        together.ifPresent(SideBySide::cancel);
    }

    @Override
    public void close() {
        disconnect.run();
        together.ifPresent(SideBySide::close);
        queries.closeAll();
        entrance.close();
        request.ifPresent(OneRequest::close);
        memory.close();
        transaction.end(false);
    }

    private <T> T guarded(Supplier<T> step) {
        try {
            return step.get();
        } catch (RuntimeException e) {
            fail();
            throw CutlineException.of(e);
        }
    }
}
