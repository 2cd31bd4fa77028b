package io.cutline.view;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Optional;

/** The last ordinary run of each query that this node has lately coordinated. Queries are known by a hash, which can cost only time. Thread-safe. */
final class RecentRuns {
    private static final int MOST_KEPT = 1 << 14;

    private static final long FIRST_TRUST_NANOS = Duration.ofSeconds(5).toNanos();

    /** @param trustNanos for how long its time is not questioned */
    private record Noted(ViewRequest.Run run, long atNanos, long trustNanos, boolean doubted) {}

    private final Cache<Integer, Noted> runs =
            CacheBuilder.newBuilder().maximumSize(MOST_KEPT).build();

    /** Empty if the query is to run in the ordinary way, so as to be timed. */
    Optional<ViewRequest.Run> last(int query) {
        return Optional.ofNullable(runs.getIfPresent(query))
                .filter(noted -> !noted.doubted())
                .map(Noted::run);
    }

    void note(int query, ViewRequest.Run run, long nowNanos) {
        runs.asMap()
                .compute(
                        query,
                        (_, old) ->
                                new Noted(run, nowNanos, old == null ? FIRST_TRUST_NANOS : old.trustNanos(), false));
    }

    /**
     * A run that was timed in a cold start or an overload makes any view look good. So if a view took longer than the run should
     * cost, the query is timed again, ever more seldom.
     */
    void noteAnswer(int query, long tookNanos, long nowNanos) {
        Noted old = runs.getIfPresent(query);
        if (old != null
                && !old.doubted()
                && tookNanos > old.run().cost()
                && nowNanos - old.atNanos() > old.trustNanos()) {
            runs.put(query, new Noted(old.run(), old.atNanos(), 4 * old.trustNanos(), true));
        }
    }
}
