package io.cutline.sql.session;

import com.google.common.base.Ascii;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.cutline.core.CutlineException;
import io.cutline.core.access.Audit;
import io.cutline.core.access.Caller;
import io.cutline.core.settings.NodeSetting;
import io.cutline.sql.parse.Token;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.time.Duration;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The queries that a node's sessions are running, and a record of those that have ended: metrics, logs, and the last few. */
public final class Activity implements MeterBinder {
    private static final Logger SLOW = LoggerFactory.getLogger("SlowQueries");
    private static final Duration SLOW_AFTER = NodeSetting.SLOW_QUERY.time();
    private static final boolean AUDITS_STATEMENTS = NodeSetting.AUDIT.choice().equals("statements");
    /** In an overload every query is slow. */
    private static final long LEAST_NANOS_BETWEEN_LINES = Duration.ofMillis(100).toNanos();

    private static final int MOST_CHARACTERS = 4000;

    /** Of each kind of ended query. */
    private static final int MOST_KEPT = 500;

    /** Why queries fail, by the class of their SQLSTATE. Any other class means that the statement was at fault. */
    private static final Map<String, String> CAUSES =
            ImmutableMap.of("53", "refused", "57", "cancelled", "58", "unavailable", "XX", "internal", "", "statement");

    /** @param id never used twice while the node runs */
    public record Running(long id, int processId, String user, String application, long elapsedMicros, String sql) {
        public Duration elapsed() {
            return Duration.of(elapsedMicros, ChronoUnit.MICROS);
        }
    }

    /** @param sqlState 00000 if it did not fail */
    public record Ended(Running query, long endMillis, String sqlState, String error) {
        public String state() {
            return error.isEmpty() ? "finished" : "failed";
        }
    }

    private record Entry(
            Caller caller,
            int processId,
            String application,
            List<Token> tokens,
            CancellationToken watch,
            long startNanos) {}

    private record Connection(Caller caller, Runnable end) {}

    private record Kept(Ended ended, BooleanSupplier loginHolds) {}

    private final LongSupplier nanoTime;
    private final InstantSource clock;
    private final Map<Long, Entry> entries = new ConcurrentHashMap<>();
    private final Map<Integer, Connection> connections = new ConcurrentHashMap<>();
    private final StatementCosts costs = new StatementCosts();
    private final AtomicLong lastId = new AtomicLong();
    private volatile Optional<Timer> durations = Optional.empty();
    private volatile Map<String, Counter> failures = Map.of();

    /** These two are guarded by this. The slow and the failed are kept apart, or a busy node would forget them in seconds. */
    private final Queue<Kept> ordinary = EvictingQueue.create(MOST_KEPT);

    private final Queue<Kept> notable = EvictingQueue.create(MOST_KEPT);

    private long nextLineNanos;
    private long unlogged;

    Activity(LongSupplier nanoTime, InstantSource clock) {
        this.clock = clock;
        this.nanoTime = nanoTime;
        nextLineNanos = nanoTime.getAsLong();
    }

    @Override
    public void bindTo(MeterRegistry meters) {
        durations = Optional.of(Timer.builder("cutline.query")
                .serviceLevelObjectives(LongStream.of(2, 5, 10, 25, 50, 100, 250, 1000, 10_000, 60_000)
                        .mapToObj(Duration::ofMillis)
                        .toArray(Duration[]::new))
                .register(meters));
        failures = Map.copyOf(
                Maps.transformValues(CAUSES, cause -> meters.counter("cutline.queries.failed", "cause", cause)));
    }

    /** The oldest first. Only an admin of the cluster sees other users' queries. */
    public List<Running> running(Caller viewer) {
        return running(viewer, Integer.MAX_VALUE);
    }

    List<Running> running(Caller viewer, int most) {
        return new TreeMap<>(entries)
                .entrySet().stream()
                        .filter(entry -> maySee(viewer, entry.getValue().caller()))
                        .limit(most)
                        .map(entry -> describe(entry.getKey(), entry.getValue()))
                        .toList();
    }

    /** The last to end first. Up to half are slow or failed, and the rest are not. */
    List<Ended> ended(Caller viewer, int most) {
        List<List<Kept>> kinds;
        synchronized (this) {
            kinds = List.of(List.copyOf(ordinary), List.copyOf(notable));
        }
        return kinds.stream()
                .flatMap(kind -> kind.reversed().stream()
                        .filter(kept -> maySee(viewer, kept.ended().query().user(), kept.loginHolds()))
                        .map(Kept::ended)
                        .limit(most / 2))
                .sorted(Comparator.comparingLong(Ended::endMillis).reversed())
                .toList();
    }

    /** False if the caller can see no such query. */
    public boolean cancel(long id, Caller caller) {
        Optional<Entry> entry = Optional.ofNullable(entries.get(id)).filter(found -> maySee(caller, found.caller()));
        entry.ifPresent(found -> found.watch().cancel("user request"));
        return entry.isPresent();
    }

    List<StatementCosts.OfShape> costs(Caller viewer, int most) {
        return costs.list((author, loginHolds) -> maySee(viewer, author, loginHolds), most);
    }

    /** Gives what takes the connection off the list. */
    Runnable connect(Caller caller, int processId, Runnable end) {
        Connection connection = new Connection(caller, end);
        connections.put(processId, connection);
        return () -> connections.remove(processId, connection);
    }

    /** Ends a session's connection, or cancels the queries of one that has none. False if the caller can see no such session. */
    boolean terminate(int processId, Caller caller) {
        Optional<Connection> connection =
                Optional.ofNullable(connections.get(processId)).filter(found -> maySee(caller, found.caller()));
        connection.ifPresent(found -> found.end().run());
        List<Running> queries = running(caller).stream()
                .filter(query -> query.processId() == processId)
                .toList();
        queries.forEach(query -> cancel(query.id(), caller));
        return connection.isPresent() || !queries.isEmpty();
    }

    /** The query is listed until its watch is closed. */
    void begin(Caller caller, int processId, String application, List<Token> tokens, CancellationToken watch) {
        long id = lastId.incrementAndGet();
        entries.put(id, new Entry(caller, processId, application, tokens, watch, nanoTime.getAsLong()));
        watch.onClose(failure -> Optional.ofNullable(entries.remove(id)).ifPresent(entry -> end(id, entry, failure)));
    }

    private void end(long id, Entry entry, Optional<CutlineException> failure) {
        Running query = describe(id, entry);
        String sqlState = failure.map(e -> e.code().sqlState()).orElse("00000");
        String error = failure.map(e -> Ascii.truncate(e.getMessage(), MOST_CHARACTERS, "..."))
                .orElse("");
        boolean slow = query.elapsed().compareTo(SLOW_AFTER) >= 0;
        durations.ifPresent(timer -> timer.record(query.elapsed()));
        if (failure.isPresent() && !failures.isEmpty()) {
            failures.getOrDefault(sqlState.substring(0, 2), failures.get("")).increment();
        }
        costs.add(
                entry.caller(),
                entry.tokens(),
                entry.watch().cost(query.elapsed().toNanos(), failure.isPresent()));
        Ended ended = new Ended(query, clock.millis(), sqlState, error);
        synchronized (this) {
            (slow || failure.isPresent() ? notable : ordinary)
                    .add(new Kept(ended, entry.caller().loginHolds()));
        }
        if (slow) {
            log(query);
        }
        if (AUDITS_STATEMENTS) {
            entry.caller()
                    .audit()
                    .log(
                            Audit.Event.STATEMENT,
                            ImmutableMap.of(
                                    "sql",
                                    query.sql(),
                                    "sqlstate",
                                    sqlState,
                                    "elapsed_ms",
                                    query.elapsed().toMillis()));
        }
    }

    private void log(Running query) {
        long skipped;
        synchronized (this) {
            if (nanoTime.getAsLong() - nextLineNanos < 0) {
                unlogged++;
                return;
            }
            skipped = unlogged;
            unlogged = 0;
            nextLineNanos = nanoTime.getAsLong() + LEAST_NANOS_BETWEEN_LINES;
        }
        SLOW.warn(
                "{} ms for {}{}: {}",
                query.elapsed().toMillis(),
                query.user(),
                skipped == 0 ? "" : ", after " + skipped + " slow queries that were not logged",
                query.sql().replaceAll("\\p{Cntrl}", " "));
    }

    private static boolean maySee(Caller viewer, Caller author) {
        return maySee(viewer, author.name(), author.loginHolds());
    }

    /** Once the author's login has ended, its name may be somebody else's. */
    private static boolean maySee(Caller viewer, String author, BooleanSupplier loginHolds) {
        return viewer.isClusterAdmin() || (viewer.isUser(author) && loginHolds.getAsBoolean());
    }

    private Running describe(long id, Entry entry) {
        return new Running(
                id,
                entry.processId(),
                entry.caller().name(),
                Ascii.truncate(entry.application(), MOST_CHARACTERS, "..."),
                elapsed(entry).toNanos() / 1000,
                Token.spell(entry.tokens(), MOST_CHARACTERS));
    }

    private Duration elapsed(Entry entry) {
        return Duration.ofNanos(nanoTime.getAsLong() - entry.startNanos());
    }
}
