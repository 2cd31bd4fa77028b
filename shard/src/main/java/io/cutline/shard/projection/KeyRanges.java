package io.cutline.shard.projection;

import io.cutline.shard.column.CodeSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;

/** Where the rows of each key lie, once rows are sorted by key and then by partition. */
final class KeyRanges implements Run.Keys {
    /** Codes are their own places if that takes no more places than this, or than there are rows. */
    private static final int SMALL_RANGE = 1 << 17;

    private final long min;
    private final long max;
    /** The distinct codes in order. Null if a code's place is its distance from the lowest. */
    private final long[] scattered;

    private final int partitions;
    private final int[] starts;

    /** Sorts rows with these codes, which come partition by partition, and writes where each goes. Rows with one code keep their order. */
    KeyRanges(long[] codes, int[] partitionEnds, int[] positions) {
        partitions = partitionEnds.length;
        min = Arrays.stream(codes).min().orElse(0);
        max = Arrays.stream(codes).max().orElse(0);
        boolean close = Long.compareUnsigned(max - min, Math.max(SMALL_RANGE, codes.length)) < 0;
        scattered = close ? null : distinct(codes);
        starts = new int[(close ? (int) (max - min) + 1 : scattered.length) * partitions + 1];
        for (int partition = 0, row = 0; partition < partitions; partition++) {
            for (; row < partitionEnds[partition]; row++) {
                positions[row] = placeOf(codes[row]) * partitions + partition;
                starts[positions[row] + 1]++;
            }
        }
        for (int place = 1; place < starts.length; place++) {
            starts[place] += starts[place - 1];
        }
        int[] free = starts.clone();
        for (int row = 0; row < codes.length; row++) {
            positions[row] = free[positions[row]]++;
        }
    }

    private static long[] distinct(long[] codes) {
        long[] sorted = codes.clone();
        Arrays.sort(sorted);
        int count = 1;
        for (long code : sorted) {
            if (code != sorted[count - 1]) {
                sorted[count++] = code;
            }
        }
        return Arrays.copyOf(sorted, count);
    }

    @Override
    public boolean find(CodeSet wanted, BitSet read, int[] rows, IntPredicate take) {
        for (int from = read.nextSetBit(0); from >= 0; from = read.nextSetBit(read.nextClearBit(from))) {
            if (!find(wanted, from, read.nextClearBit(from), rows, take)) {
                return false;
            }
        }
        return true;
    }

    private boolean find(CodeSet wanted, int fromPartition, int toPartition, int[] rows, IntPredicate take) {
        // The look-ups have a loop of their own, so that their cache misses overlap.
        int[] bounds = new int[2 * wanted.size()];
        for (int i = 0; i < wanted.size(); i++) {
            int place = placeOf(wanted.get(i));
            if (place >= 0) {
                bounds[2 * i] = starts[place * partitions + fromPartition];
                bounds[2 * i + 1] = starts[place * partitions + toPartition];
            }
        }
        int count = 0;
        for (int i = 0; i < bounds.length; i += 2) {
            for (int row = bounds[i], end = bounds[i + 1]; row < end; row++) {
                rows[count++] = row;
                if (count == rows.length) {
                    if (!take.test(count)) {
                        return false;
                    }
                    count = 0;
                }
            }
        }
        return count == 0 || take.test(count);
    }

    /** Negative if the code has no place. */
    private int placeOf(long code) {
        if (code < min || code > max) {
            return -1;
        }
        return scattered == null ? (int) (code - min) : Arrays.binarySearch(scattered, code);
    }

    long bytes() {
        return 4L * starts.length + (scattered == null ? 0 : 8L * scattered.length);
    }
}
