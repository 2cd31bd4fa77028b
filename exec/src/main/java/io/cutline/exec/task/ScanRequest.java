package io.cutline.exec.task;

import io.cutline.core.access.Limit;
import io.cutline.core.cpu.Priority;
import io.cutline.core.cpu.Team;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.plan.physical.ShardCursor;
import io.cutline.shard.numbering.NumberSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Asks for the next page from some shards.
 *
 * @param scan names the fragment for as long as its scan lasts
 * @param fragment left out once the worker has said that it keeps it
 * @param ordered whether to read in order of sequence number, which is slower but can stop anywhere
 * @param timeoutMillis after this long nobody is waiting
 * @param pageShare how many times smaller than usual the page should be, since a relay gathers several
 * @param priority at which the worker starts it
 * @param mayDecline whether other replicas are left to ask, so that this one should refuse if it is still cold
 * @param memoryLimit what the caller's role lets the query hold on each node
 * @param fetched for a {@link ByNumbers.Fetch}, the numbers of each of these shards
 * @param patienceMillis how much longer the query may wait for what is being built. Empty for as long as that is worth it
 * @param team whose share of the cores the work counts against
 */
public record ScanRequest(
        UUID scan,
        Optional<Packed> fragment,

        List<ShardCursor> cursors,
        boolean ordered,
        long timeoutMillis,
        int pageShare,
        Priority priority,
        @Added(tag = 0, skippable = true) boolean mayDecline,
        @Added(tag = 9, skippable = true) Optional<Limit> memoryLimit,
        @Added(tag = 10) List<NumberSet> fetched,
        @Since(8) @Added(tag = 11, skippable = true) Optional<Long> patienceMillis,
        @Since(9) @Added(tag = 12, skippable = true) Optional<Team> team) {
    /** A page is at most this share of what its query may hold. */
    public static final int PAGES_PER_QUERY = 128;

    /** What is left of the patience, so long after the request came. */
    public long patienceMillisAfter(long nanos) {
        return Math.max(0, patienceMillis.orElse(Long.MAX_VALUE) - TimeUnit.NANOSECONDS.toMillis(nanos));
    }

    /** The size of those of its parts that are large. */
    long largeBytes() {
        return fragment.filter(Packed::isLarge).map(Packed::size).orElse(0);
    }

    /** How large a page to make, on a node whose pages are usually this large. */
    public long pageBytes(long usualBytes) {
        return Math.min(
                        usualBytes,
                        memoryLimit
                                .map(limit -> limit.value() / PAGES_PER_QUERY)
                                .orElse(usualBytes))
                / pageShare;
    }
}
