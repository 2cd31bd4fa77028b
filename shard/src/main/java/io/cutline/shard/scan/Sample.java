package io.cutline.shard.scan;

import io.cutline.core.CutlineException;
import io.cutline.shard.column.Codes;
import java.util.List;

/** Estimates a scan's matches from blocks spread evenly over its slices. */
final class Sample {
    private static final int BLOCKS = 24;
    private static final double GOLDEN_RATIO = 0.618034;
    /** Finding no match in a sample does not mean that there is none. */
    private static final double LEAST_MATCHES = 0.25;

    private final Scan scan;
    private long rows;
    private long matches;

    private Sample(Scan scan) {
        this.scan = scan;
    }

    /** Exact when the slices hold no more blocks than a sample does. */
    static long estimate(Scan scan, List<Slice> slices) {
        long allRows = slices.stream().mapToLong(Slice::rows).sum();
        long step = Math.max(
                1,
                slices.stream().mapToLong(slice -> Codes.blocks(slice.rows())).sum() / BLOCKS);
        Sample sample = new Sample(scan);
        long start = 0;
        int taken = 0;
        for (Slice slice : slices) {
            long end = start + Codes.blocks(slice.rows());
            for (; nth(taken, step) < end; taken++) {
                sample.add(slice, (int) (nth(taken, step) - start));
            }
            start = end;
        }
        return sample.rows == allRows
                ? sample.matches
                : (long) Math.ceil(Math.max((double) sample.matches, LEAST_MATCHES) * allRows / sample.rows);
    }

    /** Shards look alike, so a fixed step could land on rows of the same age in every one. */
    private static long nth(int n, long step) {
        return n * step + (long) (n * GOLDEN_RATIO % 1 * step);
    }

    private void add(Slice slice, int block) {
        rows += Math.min(Codes.BLOCK_ROWS, slice.rows() - block * Codes.BLOCK_ROWS);
        SliceFilter filter = scan.bind(slice);
        if (filter == null) {
            return;
        }
        try {
            scan.blocks(filter, block, block + 1, (_, _, count) -> {
                matches += count;
                return true;
            });
        } catch (CutlineException _) {
            // The scan itself may never reach the row that fails, so only it may report the error.
            matches += Codes.BLOCK_ROWS;
        }
    }
}
