package io.cutline.view;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.Optional;

/** The last ordinary run of each query that this node has lately coordinated. Queries are known by a hash, which can cost only time. Thread-safe. */
final class RecentRuns {
    private static final int MOST_KEPT = 1 << 14;

    private final Cache<Integer, ViewRequest.Run> runs =
            CacheBuilder.newBuilder().maximumSize(MOST_KEPT).build();

    Optional<ViewRequest.Run> last(int query) {
        return Optional.ofNullable(runs.getIfPresent(query));
    }

    void note(int query, ViewRequest.Run run) {
        runs.put(query, run);
    }
}
