package io.cutline.shard.scan;

import io.cutline.core.CutlineException;
import io.cutline.shard.column.Codes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Estimates a scan's matches from blocks spread evenly over its slices.
 *
 * <p>Where data was written in order, the matches lie together, and a block says little more than one row would. A sample that
 * shows signs of that is taken again, from many more blocks. So is one that finds few matches among many rows, unless postings
 * list those, which are then counted.
 */
final class Sample {
    private static final int BLOCKS = 24;
    private static final int MANY_BLOCKS = 512;
    /** To test so many scattered rows costs about as much as the larger sample. */
    private static final int MOST_LISTED_ROWS = MANY_BLOCKS * Codes.BLOCK_ROWS / 4;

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
        long allRows = rowsOf(slices);
        Sample sample = new Sample(scan, slices, BLOCKS);
        if (sample.isTooSmallFor(allRows)) {
            return estimateFew(scan, slices, allRows);
        }
        if (sample.rows < allRows && sample.isClustered()) {
            sample = new Sample(scan, slices, MANY_BLOCKS);
        }
        return sample.matchesAmong(allRows);
    }

    private static long estimateFew(Scan scan, List<Slice> slices, long allRows) {
        Sample listed = new Sample(scan, List.of(), 1);
        List<Slice> others = new ArrayList<>();
        for (Slice slice : slices) {
            if (!listed.addListed(slice, (long) MOST_LISTED_ROWS * slice.rows() / allRows + Codes.BLOCK_ROWS)) {
                others.add(slice);
            }
        }
        long otherRows = rowsOf(others);
        int blocks = (int) Math.max(BLOCKS, MANY_BLOCKS * otherRows / allRows);
        return listed.matches + new Sample(scan, others, blocks).matchesAmong(otherRows);
    }

    private static long rowsOf(List<Slice> slices) {
        return slices.stream().mapToLong(Slice::rows).sum();
    }

    private long matchesAmong(long allRows) {
        return rows == allRows ? matches : (long) Math.ceil(Math.max((double) matches, LEAST_MATCHES) * allRows / rows);
    }

    /** Counts all the slice's matches and says so, if that takes no more than so many rows. */
    private boolean addListed(Slice slice, long mostRows) {
        SliceFilter filter = scan.bind(slice);
        if (filter == null) {
            return true;
        }
        SliceFilter.Route route = filter.cheapestBuiltRoute(mostRows * SliceFilter.POSTING_ROW_COST);
        if (route != null) {
            count(out -> scan.along(route, filter, out), route.shortcut().rows());
        }
        return route != null;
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
        count(out -> scan.blocks(filter, block, block + 1, out), Codes.BLOCK_ROWS);
    }

    private void count(Consumer<Scan.Matches> read, long mostRows) {
        try {
            read.accept((_, _, count) -> {
                matches += count;
                blocksWithMatches++;
                return true;
            });
        } catch (CutlineException _) {
            // The scan itself may never reach the row that fails, so only it may report the error.
            matches += mostRows;
        }
    }
}
