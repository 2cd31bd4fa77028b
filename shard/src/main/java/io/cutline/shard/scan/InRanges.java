package io.cutline.shard.scan;

import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.CachedColumn;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Postings;
import io.cutline.shard.column.SharedField;
import java.util.Arrays;
import java.util.List;

/**
 * A column that is not text has a code in one of some ranges. A scan skips the blocks that lie outside them. Where that does not
 * help, since the few rows that pass are scattered, the column in time gets postings.
 *
 * @param lows rising, and each above the high before it
 * @param highs inclusive
 */
public record InRanges(SharedField field, long[] lows, long[] highs) implements CodeCondition {
    private static final int SAMPLED_ROWS = 256;

    /** Empty if {@code low} is above {@code high}. */
    static InRanges of(SharedField field, long low, long high) {
        return low > high
                ? new InRanges(field, new long[0], new long[0])
                : new InRanges(field, new long[] {low}, new long[] {high});
    }

    /** They are all of one field. */
    static InRanges union(List<InRanges> all) {
        long[] lows = all.stream()
                .flatMapToLong(each -> Arrays.stream(each.lows))
                .sorted()
                .toArray();
        long[] highs = all.stream()
                .flatMapToLong(each -> Arrays.stream(each.highs))
                .sorted()
                .toArray();
        // With the ends sorted apart, there is a gap wherever as many ranges have ended as have begun.
        int count = 0;
        for (int i = 0; i < lows.length; i++) {
            if (count == 0 || lows[i] > highs[count - 1]) {
                lows[count++] = lows[i];
            }
            highs[count - 1] = highs[i];
        }
        return new InRanges(all.getFirst().field, Arrays.copyOf(lows, count), Arrays.copyOf(highs, count));
    }

    InRanges intersect(InRanges other) {
        long[] from = new long[lows.length + other.lows.length];
        long[] to = new long[from.length];
        int count = 0;
        for (int i = 0, j = 0; i < lows.length && j < other.lows.length; ) {
            from[count] = Math.max(lows[i], other.lows[j]);
            to[count] = Math.min(highs[i], other.highs[j]);
            count += from[count] <= to[count] ? 1 : 0;
            if (highs[i] < other.highs[j]) {
                i++;
            } else {
                j++;
            }
        }
        return new InRanges(field, Arrays.copyOf(from, count), Arrays.copyOf(to, count));
    }

    @Override
    public RowTest bind(Slice slice, MemoryAccount memory, long[] scratch) {
        Codes codes = slice.codes(field);
        return overlaps(codes.min(), codes.max()) ? new Bound(this, slice, codes, scratch) : null;
    }

    /** As {@link #bind}, beside a list that may leave it few rows to test. The cache need not make room for its column. */
    RowTest bindBesideList(Slice slice, long[] scratch) {
        CodeReader reader = slice.part().columns().get(field).codesOrFile(slice.to());
        return reader instanceof Codes codes && overlaps(codes.min(), codes.max())
                ? new Bound(this, slice, codes, scratch)
                : on(reader, scratch);
    }

    @Override
    public RowTest on(CodeReader codes, long[] scratch) {
        return overlaps(codes.min(), codes.max()) ? (rows, count) -> keep(codes, scratch, rows, count) : null;
    }

    private boolean overlaps(long min, long max) {
        int first = 0;
        for (int end = highs.length; first < end; ) {
            int middle = (first + end) >>> 1;
            if (highs[middle] < min) {
                first = middle + 1;
            } else {
                end = middle;
            }
        }
        return first < lows.length && lows[first] <= max;
    }

    private int keep(CodeReader codes, long[] read, int[] rows, int count) {
        codes.read(rows, count, read, 0);
        int kept = 0;
        if (lows.length == 1) {
            long low = lows[0];
            long width = highs[0] - low;
            for (int i = 0; i < count; i++) {
                rows[kept] = rows[i];
                kept += 1 - exceeds(read[i] - low, width);
            }
        } else {
            for (int i = 0; i < count; i++) {
                rows[kept] = rows[i];
                kept += overlaps(read[i], read[i]) ? 1 : 0;
            }
        }
        return codes.keepByNull(false, rows, kept);
    }

    /** 1 or 0: the borrow of an unsigned subtraction. The compiler would make a comparison a branch, which is often mispredicted. */
    public static int exceeds(long distance, long width) {
        return (int) (((~width & distance) | (~(width ^ distance) & (width - distance))) >>> 63);
    }

    private record Bound(InRanges ranges, Slice slice, Codes codes, long[] scratch) implements RowTest.ByBlocks {
        @Override
        public long passing(int block) {
            if (ranges.lows.length == 1 && ranges.lows[0] <= codes.min(block) && codes.max(block) <= ranges.highs[0]) {
                return ~codes.nulls(block);
            }
            int first = block * Codes.BLOCK_ROWS;
            int count = Math.min(Codes.BLOCK_ROWS, codes.size() - first);
            codes.readFrom(first, count, scratch);
            long low = ranges.lows[0];
            long width = ranges.highs[0] - low;
            long failing = 0;
            for (int i = 0; ranges.lows.length == 1 && i < count; i++) {
                failing |= (long) exceeds(scratch[i] - low, width) << i;
            }
            for (int i = 0; ranges.lows.length > 1 && i < count; i++) {
                failing |= ranges.overlaps(scratch[i], scratch[i]) ? 0 : 1L << i;
            }
            return ~(failing | codes.nulls(block));
        }

        @Override
        public int keep(int[] rows, int count) {
            return ranges.keep(codes, scratch, rows, count);
        }

        @Override
        public boolean skipsBlocks() {
            return ranges.lows.length > 1 || ranges.lows[0] > codes.min() || ranges.highs[0] < codes.max();
        }

        @Override
        public boolean mayPass(int block) {
            return ranges.overlaps(codes.min(block), codes.max(block));
        }

        @Override
        public long shortcutCost() {
            return Postings.lookUpCost(2 * ranges.lows.length);
        }

        @Override
        public boolean hasShortcut() {
            return column().hasPostings();
        }

        @Override
        public Shortcut shortcut() {
            return column().postingsForRanges()
                    .map(postings -> {
                        Postings.Lists lists = postings.findRanges(ranges.lows, ranges.highs);
                        return new Shortcut(
                                lists.length(), into -> postings.collect(lists, slice.from(), slice.to(), into));
                    })
                    .orElse(null);
        }

        @Override
        public void noteVisited(long visited) {
            int[] sample = new int[SAMPLED_ROWS];
            Arrays.setAll(sample, i -> slice.from() + (int) ((long) i * slice.rows() / SAMPLED_ROWS));
            long passing = (keep(sample, SAMPLED_ROWS) + 1L) * slice.rows() / SAMPLED_ROWS;
            if (passing * SliceFilter.POSTING_ROW_COST < visited) {
                column().noteAvoidable(visited);
            }
        }

        @Override
        public void noteScanned() {
            column().noteNeeded();
        }

        private CachedColumn column() {
            return slice.part().columns().get(ranges.field);
        }
    }
}
