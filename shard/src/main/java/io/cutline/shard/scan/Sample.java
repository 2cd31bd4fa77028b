package io.cutline.shard.scan;

import io.cutline.core.CutlineException;
import io.cutline.shard.column.Codes;
import java.util.List;

/**
 * Estimates a scan's matches from blocks spread evenly over its slices.
 *
 * <p>Where data was written in order, the matches lie together, and a block says little more than one row would. A sample that
 * shows signs of that is taken again, from many more blocks.
 */
final class Sample {
    private static final int BLOCKS = 24;
    private static final int MANY_BLOCKS = 512;
    private static final int TELLING_MATCHES = 16;
    private static final int MANY_ROWS = 500_000;
    private static final double GOLDEN_RATIO = 0.618034;
    /** Finding no match in a sample does not mean that there is none. */
    private static final double LEAST_MATCHES = 0.25;

    private final Scan scan;
    private long rows;
    private long matches;
    /** Those that their lowest and highest values did not rule out. */
    private int blocksRead;

    private int blocksWithMatches;

    private Sample(Scan scan, List<Slice> slices, int blocks) {
        this.scan = scan;
        long step = Math.max(
                1,
                slices.stream().mapToLong(slice -> Codes.blocks(slice.rows())).sum() / blocks);
        long start = 0;
        int taken = 0;
        for (Slice slice : slices) {
            long end = start + Codes.blocks(slice.rows());
            SliceFilter filter = nth(taken, step) < end ? scan.bind(slice) : null;
            for (; nth(taken, step) < end; taken++) {
                add(slice, filter, (int) (nth(taken, step) - start));
            }
            start = end;
        }
    }

    /** Exact when the slices hold no more blocks than a sample does. */
    static long estimate(Scan scan, List<Slice> slices) {
        long allRows = slices.stream().mapToLong(Slice::rows).sum();
        Sample sample = new Sample(scan, slices, BLOCKS);
        if (sample.rows < allRows && (sample.isClustered() || sample.isTooSmallFor(allRows))) {
            sample = new Sample(scan, slices, MANY_BLOCKS);
        }
        return sample.rows == allRows
                ? sample.matches
                : (long) Math.ceil(Math.max((double) sample.matches, LEAST_MATCHES) * allRows / sample.rows);
    }

    /** Among so many rows each match stands for thousands, and a plan for none would be far from that for two. */
    private boolean isTooSmallFor(long allRows) {
        return matches < TELLING_MATCHES && allRows >= MANY_ROWS;
    }

    /** Whether only a few blocks could match at all, or the few that do are thick with matches. */
    private boolean isClustered() {
        return blocksRead <= BLOCKS / 8
                || (blocksWithMatches <= BLOCKS / 8 && matches > (long) blocksWithMatches * Codes.BLOCK_ROWS / 8);
    }

    /** Shards look alike, so a fixed step could land on rows of the same age in every one. */
    private static long nth(int n, long step) {
        return n * step + (long) ((n + 1) * GOLDEN_RATIO % 1 * step);
    }

    /** @param filter null if no row of the slice can pass */
    private void add(Slice slice, SliceFilter filter, int block) {
        rows += Math.min(Codes.BLOCK_ROWS, slice.rows() - block * Codes.BLOCK_ROWS);
        if (filter == null || !filter.mayPass(block)) {
            return;
        }
        blocksRead++;
        try {
            scan.blocks(filter, block, block + 1, (_, _, count) -> {
                matches += count;
                blocksWithMatches++;
                return true;
            });
        } catch (CutlineException _) {
            // The scan itself may never reach the row that fails, so only it may report the error.
            matches += Codes.BLOCK_ROWS;
        }
    }
}
