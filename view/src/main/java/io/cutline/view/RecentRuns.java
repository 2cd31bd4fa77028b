package io.cutline.view;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/** The last ordinary run of each query that this node has lately coordinated. Queries are known by a hash, which can cost only time. Thread-safe. */
final class RecentRuns {
    private static final int MOST_KEPT = 1 << 14;

    private final SequencedMap<Integer, ViewRequest.Run> runs = new LinkedHashMap<>(16, 0.75f, true);

    synchronized Optional<ViewRequest.Run> last(int query) {
        return Optional.ofNullable(runs.get(query));
    }

    synchronized void note(int query, ViewRequest.Run run) {
        runs.put(query, run);
        if (runs.size() > MOST_KEPT) {
            runs.pollFirstEntry();
        }
    }
}
