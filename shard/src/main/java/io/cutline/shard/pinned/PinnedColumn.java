package io.cutline.shard.pinned;

import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.Packing;
import io.cutline.shard.scan.InRanges;
import java.util.Optional;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.FixedBitSet;

/** One column of a {@link PinnedIndex}, packed. Its builder sets each row once, in any order, before anybody reads it. */
final class PinnedColumn implements CodeReader {
    /** With 64 bits each, they fit in an array. */
    static final int MOST_ROWS = (1 << 28) - 16;

    /** It passes any row of any index. */
    static final Range ALL_ROWS =
            new PinnedColumn(0, Packing.between(0, 0), null).between(0, 0).orElseThrow();

    private final int rows;
    private final Packing packing;
    private final int bits;
    private final long mask;
    private final byte[] packed;
    private final Dictionary dictionary;

    /** Null while no row is NULL. */
    private FixedBitSet nulls;

    /** @param dictionary null unless it is of keywords */
    PinnedColumn(int rows, Packing packing, Dictionary dictionary) {
        this.rows = rows;
        this.packing = packing;
        this.dictionary = dictionary;
        bits = bitsOf(packing);
        mask = bits == Long.SIZE ? -1 : (1L << bits) - 1;
        packed = new byte[Math.toIntExact((long) rows * bits / Byte.SIZE + Long.BYTES)];
    }

    /** One load must reach all of a value, wherever it begins in a byte. */
    private static int bitsOf(Packing packing) {
        return packing.bits() > Long.SIZE - Byte.SIZE ? Long.SIZE : packing.bits();
    }

    /** At most, and without its dictionary. */
    static long bytesFor(int rows, Packing packing) {
        return (long) rows * (bitsOf(packing) + 1) / Byte.SIZE;
    }

    void set(int row, long code) {
        long bit = (long) row * bits;
        int at = (int) (bit >>> 3);
        BitUtil.VH_LE_LONG.set(
                packed, at, (long) BitUtil.VH_LE_LONG.get(packed, at) | packing.encode(code) << (bit & 7));
    }

    void setNull(int row) {
        nulls = nulls == null ? new FixedBitSet(rows) : nulls;
        nulls.set(row);
    }

    @Override
    public void read(int[] picked, int count, long[] into, int offset) {
        for (int i = 0; i < count; i++) {
            long bit = (long) picked[i] * bits;
            into[offset + i] = (long) BitUtil.VH_LE_LONG.get(packed, (int) (bit >>> 3)) >>> (bit & 7) & mask;
        }
        packing.decode(into, offset, offset + count);
    }

    /** Empty if no row's code lies between the two, inclusive. */
    Optional<Range> between(long low, long high) {
        long from = Math.max(low, packing.decode(0));
        long to = Math.min(high, packing.decode(packing.highest()));
        return from > to || Long.compareUnsigned(packing.atLeast(from), packing.atMost(to)) > 0
                ? Optional.empty()
                : Optional.of(new Range(packing.atLeast(from), packing.atMost(to) - packing.atLeast(from)));
    }

    /** Lists rows while it tests them as they are packed, which costs a third of doing one after the other. A NULL row may pass. */
    final class Range {
        private final long least;
        private final long width;

        private Range(long least, long width) {
            this.least = least;
            this.width = width;
        }

        /** Fetches a row into the CPU's cache. */
        int touch(int row) {
            return packed[(int) (((long) row * bits) >>> 3)];
        }

        /** Adds those from one row up to another that pass to a list of so many, each with the owner, and gives its new length. */
        int list(int from, int to, int owner, int[] listed, int[] owners, int count) {
            int length = count;
            long bit = (long) from * bits;
            for (int row = from; row < to; row++, bit += bits) {
                long value = (long) BitUtil.VH_LE_LONG.get(packed, (int) (bit >>> 3)) >>> (bit & 7) & mask;
                listed[length] = row;
                owners[length] = owner;
                length += 1 - InRanges.exceeds(value - least, width);
            }
            return length;
        }
    }

    @Override
    public boolean isNull(int row) {
        return nulls != null && nulls.get(row);
    }

    @Override
    public boolean hasNulls() {
        return nulls != null;
    }

    @Override
    public Dictionary dictionary() {
        return dictionary;
    }
}
