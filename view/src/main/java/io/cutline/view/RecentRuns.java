package io.cutline.view;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Optional;

/** The last ordinary run of each query that this node has lately coordinated. Queries are known by a hash, which can cost only time. Thread-safe. */
final class RecentRuns {
    private static final int MOST_KEPT = 1 << 14;

    private static final long FIRST_TRUST_NANOS = Duration.ofSeconds(5).toNanos();

    /** A patch asks every shard for its changes, and then for the rows of new keys. That alone takes as long as a light query. */
    private static final long LEAST_NANOS_WORTH_A_PATCH = Duration.ofMillis(30).toNanos();

    /** Several cuts, so two repeats that happen to read the same one do not make busy indices look quiet. */
    private static final long QUIET_NANOS = Duration.ofSeconds(1).toNanos();

    /**
     * @param trustNanos for how long its time is not questioned
     * @param unchangedSinceNanos when a run first saw as many writes as this one
     */
    private record Noted(
            ViewRequest.Run run, long atNanos, long trustNanos, boolean doubted, long unchangedSinceNanos) {}

    private final Cache<Integer, Noted> runs =
            CacheBuilder.newBuilder().maximumSize(MOST_KEPT).build();

    /** Empty if the query is to run in the ordinary way, so as to be timed. */
    Optional<ViewRequest.Run> last(int query) {
        return undoubted(query).map(Noted::run);
    }

    private Optional<Noted> undoubted(int query) {
        return Optional.ofNullable(runs.getIfPresent(query)).filter(noted -> !noted.doubted());
    }

    /** As {@link #last}, but also empty if the query is light and its indices are being written to. */
    Optional<ViewRequest.Run> lastIfWorthAView(int query, long writes, long nowNanos) {
        return undoubted(query)
                .filter(noted -> noted.run().tookNanos() >= LEAST_NANOS_WORTH_A_PATCH
                        || (noted.run().writes() == writes && nowNanos - noted.unchangedSinceNanos() >= QUIET_NANOS))
                .map(Noted::run);
    }

    /** A run's time counts as at most twice the last one's, so one that met a pause does not make a light query look heavy. */
    void note(int query, ViewRequest.Run run, long nowNanos) {
        runs.asMap().compute(query, (_, old) -> {
            if (old == null) {
                return new Noted(run, nowNanos, FIRST_TRUST_NANOS, false, nowNanos);
            }
            long tookNanos = Math.min(run.tookNanos(), 2 * old.run().tookNanos());
            return new Noted(
                    new ViewRequest.Run(run.cost(), tookNanos, run.writes()),
                    nowNanos,
                    old.trustNanos(),
                    false,
                    old.run().writes() == run.writes() ? old.unchangedSinceNanos() : nowNanos);
        });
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
            runs.put(query, new Noted(old.run(), old.atNanos(), 4 * old.trustNanos(), true, old.unchangedSinceNanos()));
        }
    }
}
