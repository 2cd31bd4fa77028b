package io.cutline.shard.scan;

import io.cutline.core.CutlineException;
import io.cutline.shard.column.Codes;
import java.util.List;

/** Estimates a scan's matches from blocks spread evenly over its slices. */
final class Sample {
    private static final int BLOCKS = 24;

    private long matches;

    private Sample() {}

    /** Exact when the slices hold no more blocks than a sample does. */
    static long estimate(Scan scan, List<Slice> slices) {
        long rows = 0;
        long blocks = 0;
        for (Slice slice : slices) {
            rows += slice.rows();
            blocks += Codes.blocks(slice.rows());
        }
        Sample sample = new Sample();
        long step = Math.max(1, blocks / BLOCKS);
        long sampledRows = 0;
        long passedBlocks = 0;
        long next = 0;
        for (int taken = 0, at = 0; at < slices.size(); ) {
            Slice slice = slices.get(at);
            if (next >= passedBlocks + Codes.blocks(slice.rows())) {
                passedBlocks += Codes.blocks(slice.rows());
                at++;
                continue;
            }
            int block = (int) (next - passedBlocks);
            sampledRows += Math.min(Codes.BLOCK_ROWS, slice.rows() - block * Codes.BLOCK_ROWS);
            sample.count(scan, slice, block);
            // Shards look alike, so a fixed step could land on the same age of row in every one.
            next = ++taken * step + (long) (taken * 0.618034 % 1 * step);
        }
        if (sampledRows == rows) {
            return sample.matches;
        }
        // Finding none in a sample does not mean that there is none.
        return (long) Math.ceil(Math.max((double) sample.matches, 0.25) * rows / sampledRows);
    }

    private void count(Scan scan, Slice slice, int block) {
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
