package io.cutline.sql.session;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Limit;
import io.cutline.core.access.Right;
import io.cutline.core.access.Rights;
import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.Memory;
import io.cutline.cut.Cut;
import io.cutline.cut.ReadView;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.plan.algebra.SubqueryRisk;
import io.cutline.sql.CutReport;
import io.cutline.sql.Result;
import io.cutline.sql.bind.Bound;
import io.cutline.sql.parse.Statement;
import io.cutline.sql.session.Compiler.Planned;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Starts one session's queries, and keeps track of those that are open. */
final class Queries implements QueryResult.Owner {
    private static final long MOST_UNCHARGED_BYTES = 4 << 10;

    private final SqlService.Host host;
    private final Settings settings;
    private final Transaction transaction;
    private final Set<QueryResult> open = new HashSet<>();
    private volatile CancellationToken active;
    private volatile boolean abandoned;
    private Optional<OneRequest> request = Optional.empty();

    Queries(SqlService.Host host, Settings settings, Transaction transaction) {
        this.host = host;
        this.settings = settings;
        this.transaction = transaction;
        host.aliases().follow(() -> settings.get(Setting.CUT));
    }

    /** Starts the clock of a statement, which from now on is the one to cancel. */
    CancellationToken watch() {
        return watch(Duration.ZERO);
    }

    /** Has each statement's time count from the start of a request. */
    void servePartOf(OneRequest whole) {
        request = Optional.of(whole);
    }

    /** For a statement that has already taken some of its time. */
    CancellationToken watch(Duration ownTime) {
        Duration spent = request.map(OneRequest::age).orElse(ownTime);
        Duration timeout = settings.duration(Setting.STATEMENT_TIMEOUT);
        Duration left = timeout.compareTo(spent) > 0 ? timeout.minus(spent) : Duration.ofNanos(1);
        active = new CancellationToken(
                host.scheduler(),
                timeout.isZero() ? timeout : left,
                host.caller().limit(Limit.Resource.STATEMENT_TIMEOUT),
                spent);
        if (abandoned) {
            cancel();
        }
        return active;
    }

    /** From any thread. Cancels the statement in hand and every later one. */
    void abandon() {
        abandoned = true;
        cancel();
    }

    /** Has the transaction, which must be one that holds its cut, take one that will do for all of these. */
    void holdCutFor(List<PreparedQuery> all) {
        try (CancellationToken watch = watch()) {
            while (!holdsCutFor(all, watch)) {
                transaction.dropCut();
                watch.check();
                all.forEach(query -> query.planAgain(watch));
            }
        }
    }

    private boolean holdsCutFor(List<PreparedQuery> all, CancellationToken watch) {
        Map<String, IndexInfo> indices = new LinkedHashMap<>();
        long leastVersion = 0;
        for (PreparedQuery query : all) {
            Optional<List<IndexInfo>> own = confirmedIndicesOf(query, watch);
            if (own.isEmpty()) {
                return false;
            }
            own.get().forEach(index -> indices.put(index.name(), index));
            leastVersion = Math.max(leastVersion, query.planned().compiled().leastVersion(own.get()));
        }
        Optional<String> cutKey =
                all.stream().flatMap(query -> query.cutKey().stream()).findFirst();
        ClockCheck clock = new ClockCheck(host.cuts(), !indices.isEmpty(), List.copyOf(indices.values()), watch);
        try (Snapshot snapshot = transaction.snapshot(List.copyOf(indices.values()), leastVersion, cutKey, watch)) {
            return all.stream().allMatch(query -> fit(query, snapshot, watch).isPresent()) && clock.wasRight(_ -> {});
        }
    }

    /** From any thread. */
    synchronized void cancel() {
        CancellationToken watch = active;
        if (watch != null) {
            watch.cancel("user request");
        }
    }

    /** The result takes over the watch. If this fails, closing that is up to the caller. */
    Result start(PreparedQuery query, List<Object> values, Optional<String> cutKey, CancellationToken watch) {
        Rights needed = query.planned().compiled().readsCatalog() ? rightsToTheCatalog() : Rights.NONE;
        query.refresh(transaction.number(), settings.zone(), watch);
        Runnable release = charge(query.extraBytes());
        watch.onClose(_ -> release.run());
        ClockCheck clock = new ClockCheck(
                host.cuts(),
                query.planned().compiled().needsLease(),
                placedNow(query.planned().compiled().indices()),
                watch);
        Snapshot snapshot = transaction.isYetToHoldCut()
                ? vouchedSnapshot(query, cutKey, clock, watch)
                : snapshot(query, cutKey, watch);
        Compiled compiled = query.planned().compiled();
        transaction.keepMeaningOf(compiled);
        if (compiled.mode() == Statement.Mode.EXPLAIN) {
            try (snapshot) {
                List<String> lines = host.engine().explain(bind(query.planned(), values, snapshot, watch));
                watch.close();
                return explained(lines, query.columns(), snapshot.report(), Execution.Stats.NONE);
            }
        }
        QueryResult result = new QueryResult(
                run(query, values, snapshot, watch),
                newerCut -> startOver(query, values, cutKey, watch, compiled.columns(), newerCut),
                compiled.subqueryRisk() == SubqueryRisk.ANY_TIME,
                clock,
                compiled.columns(),
                new Effects(compiled.effects(), host, settings, transaction, cutKey, watch),
                watch,
                needed,
                this);
        open.add(result);
        return compiled.mode() == Statement.Mode.RUN ? result : analyzed(result);
    }

    /** Those of the caller's rights that decide which of the catalog's rows a plan holds. */
    private Rights rightsToTheCatalog() {
        return host.caller().isClusterAdmin()
                ? Rights.ALL
                : new Rights(Maps.transformValues(
                        host.caller().rights().get().byPattern(), right -> Comparators.min(right, Right.READ)));
    }

    /** The transaction cannot trade this cut, or the aliases and views that it holds with it, for newer ones. So the clock is checked first. */
    private Snapshot vouchedSnapshot(
            PreparedQuery query, Optional<String> cutKey, ClockCheck clock, CancellationToken watch) {
        while (true) {
            Snapshot snapshot = Snapshot.NONE;
            boolean stands = false;
            try {
                snapshot = snapshot(query, cutKey, watch);
                stands = clock.wasRight(_ -> {});
            } finally {
                if (!stands) {
                    snapshot.close();
                    transaction.dropCut();
                }
            }
            if (stands) {
                return snapshot;
            }
        }
    }

    private QueryResult.Run run(PreparedQuery query, List<Object> values, Snapshot snapshot, CancellationToken watch) {
        try {
            watch.awaitTurn();
            Engine.Query bound = bind(query.planned(), values, snapshot, watch);
            // Literals that were lifted are still in the tokens, and a query that has any has no other values.
            List<Expr.Literal> parameters = bound.params().subList(0, values.size());
            String zone = settings.get(Setting.TIME_ZONE);
            boolean mayBeReplayed = snapshot.report().isPresent()
                    && snapshot.cut().name().isEmpty()
                    && query.planned().compiled().effects().isEmpty();
            LongConsumer answered = mayBeReplayed
                    ? cpuNanos -> host.recent().note(query.tokens(), parameters, zone, cpuNanos)
                    : _ -> {};
            Supplier<Optional<Compiled>> rowByRow = query.rowByRow(watch);
            return new QueryResult.Run(
                    host.engine().start(bound),
                    snapshot,
                    answered,
                    () -> rowByRow.get().map(compiled -> runAgain(bound, compiled, watch)));
        } catch (RuntimeException e) {
            snapshot.close();
            throw e;
        }
    }

    private Execution runAgain(Engine.Query first, Compiled compiled, CancellationToken watch) {
        Runnable release = charge(compiled.extraBytes());
        watch.onClose(_ -> release.run());
        return host.engine()
                .start(first.again(compiled.plan()).withPatience(Engine.Query.patienceMillisFor(watch.timeLeft())));
    }

    /** Empty if it needs a newer cut than the transaction is tied to, or if the columns are no longer those that the client was told. */
    private Optional<QueryResult.Run> startOver(
            PreparedQuery query,
            List<Object> values,
            Optional<String> cutKey,
            CancellationToken watch,
            List<Column> columns,
            boolean newerCut) {
        if (newerCut && !transaction.passOverCut(cutKey)) {
            return Optional.empty();
        }
        Snapshot snapshot = snapshot(query, cutKey, watch);
        if (!query.planned().compiled().columns().equals(columns)) {
            snapshot.close();
            return Optional.empty();
        }
        return Optional.of(run(query, values, snapshot, watch));
    }

    private Result analyzed(QueryResult result) {
        try (result) {
            List<String> lines = result.analyze();
            return explained(lines, result.columns(), result.cut(), result.stats());
        }
    }

    private Result explained(
            List<String> lines, Optional<List<Column>> columns, Optional<CutReport> cut, Execution.Stats stats) {
        Runnable release =
                charge(lines.stream().mapToLong(ObjectVector::widthOf).sum());
        return new TextResult("EXPLAIN", columns, List.of(lines), cut, stats, release);
    }

    /** Gives what takes the charge back. */
    Runnable charge(long bytes) {
        if (bytes <= MOST_UNCHARGED_BYTES) {
            return () -> {};
        }
        Memory account = host.engine().newAccount();
        account.add(bytes);
        return account::close;
    }

    /**
     * Takes a cut, and leaves the query with a plan that fits it. Waiting for a cut can bring news of its indices, and a
     * cut may hold writes to a new field, so the plan is checked afterwards as well.
     */
    private Snapshot snapshot(PreparedQuery query, Optional<String> cutKey, CancellationToken watch) {
        boolean isFirstOfItsCut = transaction.isYetToHoldCut();
        while (true) {
            Optional<List<IndexInfo>> indices = confirmedIndicesOf(query, watch);
            try {
                if (indices.isPresent()) {
                    if (indices.get().isEmpty() && query.planned().compiled().needsLease()) {
                        transaction.holdCutForViews(cutKey, watch);
                    }
                    Snapshot snapshot = transaction.snapshot(
                            indices.get(), query.planned().compiled().leastVersion(indices.get()), cutKey, watch);
                    Optional<List<IndexInfo>> fitted = fit(query, snapshot, watch);
                    if (fitted.isPresent()) {
                        return snapshot.of(fitted.get());
                    }
                    snapshot.close();
                }
            } catch (CutlineException e) {
                if (indicesOf(query).isPresent()) {
                    throw e;
                }
            }
            if (isFirstOfItsCut) {
                // Nothing has been read at it, and the next plan may need a newer one.
                transaction.dropCut();
            }
            watch.check();
            query.planAgain(watch);
        }
    }

    /** Replicas may have moved since a plan was made. */
    private List<IndexInfo> placedNow(List<IndexInfo> planned) {
        ClusterState state = host.catalog().state();
        return planned.stream().map(index -> state.current(index).orElse(index)).toList();
    }

    /** Gives the query's indices if its plan fits the cut, or can be made to. Otherwise it needs another plan, and then another cut. */
    private Optional<List<IndexInfo>> fit(PreparedQuery query, Snapshot snapshot, CancellationToken watch) {
        try {
            return query.planned().compiled().needsLease()
                    ? fitLeased(query, snapshot.cut(), watch)
                    : Optional.of(List.of());
        } catch (RuntimeException e) {
            snapshot.close();
            throw e;
        }
    }

    private Optional<List<IndexInfo>> fitLeased(PreparedQuery query, Cut cut, CancellationToken watch) {
        ClusterState leased = ReadView.at(cut, host.catalog(), watch::await).state();
        AskedCut.requireUndeleted(cut, leased);
        boolean holdsNames = transaction.holdNames();
        host.aliases().nameAsAt(cut);
        ClusterState state = holdsNames ? host.catalog().state() : leased;
        Optional<List<IndexInfo>> fitting = query.indicesIn(state);
        if (fitting.isEmpty() && withAnyNewFields(query, state).isPresent()) {
            // The cut stays, since the next might bring new fields again. Fields that come after this plan are later
            // than the cut.
            query.planAgain(watch);
            fitting = withAnyNewFields(query, host.catalog().state());
        }
        ReadView view = new ReadView(cut, state);
        Compiled compiled = query.planned().compiled();
        return fitting.filter(
                indices -> indices.stream().allMatch(index -> view.shows(index, compiled.readsByAlias(index))));
    }

    private static Optional<List<IndexInfo>> withAnyNewFields(PreparedQuery query, ClusterState state) {
        return query.planned().compiled().indicesIn(state, Mapping::startsWith);
    }

    /** The end of a restore waits for no lease, so a node asks before it refuses an index as unfinished. */
    private Optional<List<IndexInfo>> confirmedIndicesOf(PreparedQuery query, CancellationToken watch) {
        Optional<List<IndexInfo>> known = indicesOf(query);
        return known.isEmpty() || known.get().stream().allMatch(IndexInfo::isWhole)
                ? known
                : query.indicesIn(watch.await(host.catalog().syncWhileLeased().copy()));
    }

    private Optional<List<IndexInfo>> indicesOf(PreparedQuery query) {
        return query.indicesIn(host.catalog().state());
    }

    /** The parameters are laid out as {@code Bound} describes. */
    private Engine.Query bind(Planned planned, List<Object> values, Snapshot snapshot, CancellationToken watch) {
        if (planned.compiled().needsPublic()
                && settings.get(Setting.SEARCH_PATH).equals(Syntax.CATALOG_ONLY)) {
            throw ErrorCode.UNSUPPORTED.error("this statement is not supported without public on the search_path");
        }
        int needed = planned.parameterTypes().size();
        if (values.size() != needed) {
            throw ErrorCode.UNDEFINED_PARAMETER.error(
                    "the statement has ", needed, " parameters, but was given ", values.size());
        }
        List<Expr.Literal> params = new ArrayList<>(planned.lifted());
        for (int i = 0; i < values.size(); i++) {
            params.add(new Expr.Literal(planned.parameterTypes().get(i), values.get(i)));
        }
        params.add(
                new Expr.Literal(Type.TIMESTAMPTZ, ChronoUnit.MICROS.between(Instant.EPOCH, transaction.startTime())));
        planned.compiled().settings().forEach(name -> params.add(new Expr.Literal(Type.TEXT, valueOf(name))));
        Map<String, IndexInfo> indices = new HashMap<>();
        snapshot.report().ifPresent(cut -> cut.indices().forEach(index -> indices.put(index.name(), index)));
        var dynamicFilterMode = Engine.DynamicFilterMode.valueOf(
                settings.get(Setting.DYNAMIC_FILTER_MODE).toUpperCase(Locale.ROOT));
        snapshot.report().ifPresent(settings::noteCut);
        return new Engine.Query(
                planned.compiled().plan(),
                params,
                indices,
                snapshot.cut(),
                dynamicFilterMode,
                host.caller().limit(Limit.Resource.QUERY_MEMORY),
                planned.compiled().subqueryRisk() == SubqueryRisk.ANY_TIME,
                Engine.Query.patienceMillisFor(watch.timeLeft()),
                settings.get(Setting.IGNORE_MALFORMED).equals("on"),
                watch.team());
    }

    /** Of a name among a plan's settings. */
    private String valueOf(String name) {
        if (name.equals(Bound.SEED)) {
            return Long.toString(ThreadLocalRandom.current().nextLong());
        }
        try {
            return settings.get(name.startsWith(Bound.OR_NULL) ? name.substring(Bound.OR_NULL.length()) : name);
        } catch (CutlineException e) {
            if (name.startsWith(Bound.OR_NULL) && e.code() == ErrorCode.UNDEFINED_SETTING) {
                return null;
            }
            throw e;
        }
    }

    @Override
    public void reading(Snapshot snapshot, Rights needed, CancellationToken watch, boolean isNewFetch) {
        transaction.requireNotFailed();
        active = watch;
        if (isNewFetch || !host.catalog().holdsLease()) {
            watch.await(host.caller().catchUp().get());
        }
        needed.byPattern().forEach((pattern, right) -> host.caller().require(right, pattern));
        snapshot.report()
                .ifPresent(cut -> cut.indices().forEach(index -> host.caller().require(Right.READ, index.name())));
    }

    @Override
    public void resumed(CancellationToken watch) {
        watch.limitTo(settings.duration(Setting.STATEMENT_TIMEOUT), CancellationToken.STATEMENT_TIMEOUT);
    }

    /** An idle cursor is not cancelled. But it holds memory and a cut, so one that has been forgotten must still end. */
    @Override
    public void suspended(CancellationToken watch) {
        synchronized (this) {
            active = null;
        }
        // A cancel that came in time must fail this fetch, and not the next.
        watch.check();
        watch.limitTo(settings.duration(Setting.IDLE_CURSOR_TIMEOUT), "an idle cursor (cutline.idle_cursor_timeout)");
    }

    @Override
    public void failed() {
        transaction.fail();
    }

    @Override
    public void closed(QueryResult result) {
        open.remove(result);
    }

    long heldBytes() {
        long bytes = 0;
        for (QueryResult result : open) {
            bytes += result.heldBytes();
        }
        return bytes;
    }

    void closeAll() {
        List.copyOf(open).forEach(QueryResult::close);
    }
}
