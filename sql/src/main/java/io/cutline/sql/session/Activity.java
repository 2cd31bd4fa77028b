package io.cutline.sql.session;

import io.cutline.core.access.Caller;
import io.cutline.core.settings.NodeSetting;
import io.cutline.sql.parse.Token;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The queries that a node's sessions are running, and a record of those that have ended: metrics, and a log of the slow. */
public final class Activity implements MeterBinder {
    private static final Logger SLOW = LoggerFactory.getLogger("SlowQueries");
    private static final Duration SLOW_AFTER = NodeSetting.SLOW_QUERY.time();
    /** In an overload every query is slow. */
    private static final long LEAST_NANOS_BETWEEN_LINES = Duration.ofMillis(100).toNanos();

    private static final int MOST_CHARACTERS = 4000;

    /** @param id never used twice while the node runs */
    public record Running(long id, String user, Duration elapsed, String sql) {}

    private record Entry(Caller caller, List<Token> tokens, CancellationToken watch, long startNanos) {}

    private final LongSupplier nanoTime;
    private final Map<Long, Entry> entries = new ConcurrentHashMap<>();
    private final AtomicLong lastId = new AtomicLong();
    private volatile Optional<Timer> durations = Optional.empty();
    private long nextLineNanos;
    private long unlogged;

    Activity(LongSupplier nanoTime) {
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
    }

    /** The oldest first. Only an admin of the cluster sees other users' queries. */
    public List<Running> running(Caller viewer) {
        return new TreeMap<>(entries)
                .entrySet().stream()
                        .filter(entry -> maySee(viewer, entry.getValue()))
                        .map(entry -> describe(entry.getKey(), entry.getValue()))
                        .toList();
    }

    /** False if the caller can see no such query. */
    public boolean cancel(long id, Caller caller) {
        Optional<Entry> entry = Optional.ofNullable(entries.get(id)).filter(found -> maySee(caller, found));
        entry.ifPresent(found -> found.watch().cancel("user request"));
        return entry.isPresent();
    }

    /** The query is listed until its watch is closed. */
    void begin(Caller caller, List<Token> tokens, CancellationToken watch) {
        long id = lastId.incrementAndGet();
        entries.put(id, new Entry(caller, tokens, watch, nanoTime.getAsLong()));
        watch.onClose(() -> Optional.ofNullable(entries.remove(id)).ifPresent(entry -> end(id, entry)));
    }

    private void end(long id, Entry entry) {
        Duration took = elapsed(entry);
        durations.ifPresent(timer -> timer.record(took));
        if (took.compareTo(SLOW_AFTER) >= 0) {
            log(id, entry);
        }
    }

    private synchronized void log(long id, Entry entry) {
        if (nanoTime.getAsLong() - nextLineNanos < 0) {
            unlogged++;
            return;
        }
        Running query = describe(id, entry);
        SLOW.warn(
                "{} ms for {}{}: {}",
                query.elapsed().toMillis(),
                query.user(),
                unlogged == 0 ? "" : ", after " + unlogged + " slow queries that were not logged",
                query.sql().replaceAll("\\p{Cntrl}", " "));
        unlogged = 0;
        nextLineNanos = nanoTime.getAsLong() + LEAST_NANOS_BETWEEN_LINES;
    }

    private static boolean maySee(Caller viewer, Entry entry) {
        return viewer.isClusterAdmin() || viewer.isSameUser(entry.caller());
    }

    private Running describe(long id, Entry entry) {
        return new Running(id, entry.caller().name(), elapsed(entry), Token.spell(entry.tokens(), MOST_CHARACTERS));
    }

    private Duration elapsed(Entry entry) {
        return Duration.ofNanos(nanoTime.getAsLong() - entry.startNanos());
    }
}
