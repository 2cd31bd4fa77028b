package io.cutline.shard.store;

import io.cutline.core.knob.Knob;
import java.util.List;
import java.util.Optional;

/**
 * Chooses what to merge. Only neighbours merge, so that segments stay in sequence order and rows written at about one time
 * stay together.
 */
final class MergePlan {
    /** Bounds the time that one merge or one column build takes. */
    private static final int MAX_ENTRIES = 2_000_000;

    /** Likewise, for the rows of a nested table. */
    private static final int MAX_ELEMENTS = 4_000_000;

    /** A merge reads all its segments side by side. This is enough for the fewest that are merged, with the widest documents. */
    static final long MAX_BUFFER_BYTES = 64 << 20;

    /** The table of ids is built on the heap. All else is streamed. */
    private static final int BYTES_PER_ENTRY = 12;

    private static final int MIN_SEGMENTS = 4;

    /** Each costs every write a look-up of its id. With this many that is still less than copying each row once more would be. */
    private static final int SEGMENTS_WHILE_LOADING = 48;

    private static final int LEAST_GARBAGE_PERCENT = 20;
    private static final int GARBAGE_PERCENT_SPREAD = 13;

    /**
     * A rewrite copies three rows for each that it drops at a quarter of garbage, and one at a half. So a segment may gather this much more
     * if that takes only minutes. See journal/write-amplification.md.
     */
    private static final int FURTHER_GARBAGE_PERCENT = 25;

    /** It does if one entry in so many has ended and is not garbage yet, which a row is after most of a minute. */
    private static final Knob ENTRIES_PER_ENDING = new Knob("merges.entries_per_ending", 50, 1);

    /**
     * @param needed the entries that a merge would keep
     * @param ending those of them that it is worth waiting for, since they will soon be garbage
     * @param elements of its largest nested table
     * @param bufferBytes what it takes to read the segment
     */
    record Size(int entries, int needed, int ending, long elements, int bufferBytes, boolean merging) {
        boolean isWorthRewriting(int garbagePercent) {
            boolean wearsFast = (long) ending * ENTRIES_PER_ENDING.value() >= entries;
            int percent = garbagePercent + (wearsFast ? FURTHER_GARBAGE_PERCENT : 0);
            return 100L * (entries - needed) > (long) percent * entries;
        }
    }

    /** The segments from {@code from} up to {@code to}. */
    record Run(int from, int to) {}

    private MergePlan() {}

    /**
     * The share of garbage at which a segment is rewritten alone. An index's shards gather garbage at one pace, and with one
     * threshold would all be rewritten at once.
     */
    static int garbagePercent(int shard) {
        return LEAST_GARBAGE_PERCENT + shard % GARBAGE_PERCENT_SPREAD;
    }

    /** At most what one merge takes of the heap, among segments that have so much in all. */
    static long bytesToMerge(long entries, long bufferBytes) {
        return BYTES_PER_ENTRY * Math.min(entries, MAX_ENTRIES) + Math.min(bufferBytes, MAX_BUFFER_BYTES);
    }

    static Optional<Run> choose(List<Size> segments, int garbagePercent) {
        return choose(segments, garbagePercent, false);
    }

    /** @param loading whether many more segments will soon follow. They are then awaited, so that most rows are copied only once */
    static Optional<Run> choose(List<Size> segments, int garbagePercent, boolean loading) {
        for (int from = 0; from < segments.size(); from++) {
            Size oldest = segments.get(from);
            if (oldest.merging()) {
                continue;
            }
            int to = from + 1;
            long newer = 0;
            long elements = oldest.elements();
            long bufferBytes = oldest.bufferBytes();
            while (to < segments.size()
                    && !segments.get(to).merging()
                    && oldest.needed() + newer + segments.get(to).needed() <= MAX_ENTRIES
                    && bufferBytes + segments.get(to).bufferBytes() <= MAX_BUFFER_BYTES
                    && elements + segments.get(to).elements() <= MAX_ELEMENTS) {
                elements += segments.get(to).elements();
                bufferBytes += segments.get(to).bufferBytes();
                newer += segments.get(to++).needed();
            }
            boolean canGrow =
                    (to == segments.size() || segments.get(to).merging()) && to - from < SEGMENTS_WHILE_LOADING;
            boolean waits = loading && (canGrow || newer < (MIN_SEGMENTS - 1L) * oldest.needed());
            // An entry is copied only when its segment at least doubles, so a logarithmic number of times.
            if (!waits && to - from >= MIN_SEGMENTS && newer >= oldest.needed()) {
                return Optional.of(new Run(from, to));
            }
            if (oldest.isWorthRewriting(garbagePercent)) {
                return Optional.of(new Run(from, from + 1));
            }
        }
        return Optional.empty();
    }
}
