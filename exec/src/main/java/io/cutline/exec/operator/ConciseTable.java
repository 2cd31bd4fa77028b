package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireOut;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A concise array table (Barber and others, "Memory-Efficient Hash Joins"), for one key of whole numbers that lie close together.
 * A bitmap says which keys it has, and the count of bits before a key's own is its row. A worker probes the bytes as they
 * arrived, so millions of rows cost it no more than a copy.
 *
 * <p>It stores no keys and drops the rows whose key is NULL. So it serves only a join that never gives a row of it unmatched.
 */
public final class ConciseTable extends InMemoryTable {
    public static final Codec<ConciseTable> CODEC = new Codec<>() {
        private final Codec<Parts> parts = Codec.of(Parts.class);

        @Override
        public void write(WireOut out, ConciseTable table) {
            parts.write(out, table.parts);
        }

        @Override
        public ConciseTable read(WireIn in) {
            return new ConciseTable(parts.read(in));
        }
    };

    /** At this, the bitmap takes four bytes a row. */
    private static final int MOST_RANGE_PER_ROW = 32;

    /**
     * @param bitmap by distance from the lowest key, in whole words
     * @param repeats rows whose key an earlier row has come after all the others. For each, the first row with that key, rising
     * @param others every column but the key
     */
    record Parts(Type keyType, int keyColumn, long lowest, byte[] bitmap, int[] repeats, List<ConciseColumn> others) {}

    private final Parts parts;
    private final long[] words;
    private final int[] bitsBefore;

    private ConciseTable(Parts parts) {
        this.parts = parts;
        words = new long[parts.bitmap.length / Long.BYTES];
        ByteBuffer.wrap(parts.bitmap)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer()
                .get(words);
        bitsBefore = new int[words.length + 1];
        for (int word = 0; word < words.length; word++) {
            bitsBefore[word + 1] = bitsBefore[word] + Long.bitCount(words[word]);
        }
    }

    /** Empty if the keys lie too far apart, or there are none. */
    static Optional<ConciseTable> of(List<Type> types, List<Batch> batches, int keyColumn, Runnable checkpoint) {
        List<LongVector> keys = batches.stream()
                .map(rows -> (LongVector) rows.column(keyColumn))
                .toList();
        long count = batches.stream().mapToLong(Batch::rows).sum();
        ConciseColumn.Range range = ConciseColumn.Range.of(keys);
        if (!range.isShorterThan(Math.min(MOST_RANGE_PER_ROW * count, Integer.MAX_VALUE))) {
            return Optional.empty();
        }
        byte[] bitmap = new byte[Long.BYTES * (int) ((range.highest() - range.lowest()) / Long.SIZE + 1)];
        // Where the repeats stand, each as its batch and its row.
        LongStream.Builder repeated = LongStream.builder();
        for (int batch = 0; batch < keys.size(); batch++) {
            checkpoint.run();
            setBits(bitmap, keys.get(batch), range.lowest(), (long) batch << Integer.SIZE, repeated);
        }
        Type keyType = types.get(keyColumn);
        var keysAlone = new ConciseTable(new Parts(keyType, keyColumn, range.lowest(), bitmap, new int[0], List.of()));
        List<int[]> rowOf = new ArrayList<>();
        for (LongVector batch : keys) {
            checkpoint.run();
            rowOf.add(keysAlone.rowsOf(batch));
        }
        int[] repeats = moveRepeats(repeated.build().toArray(), rowOf, keysAlone.keyCount());
        List<ConciseColumn> others = IntStream.range(0, types.size())
                .filter(column -> column != keyColumn)
                .mapToObj(column -> ConciseColumn.of(
                        types.get(column),
                        batches.stream().map(rows -> rows.column(column)).toList(),
                        rowOf,
                        keysAlone.keyCount() + repeats.length))
                .toList();
        return Optional.of(new ConciseTable(new Parts(keyType, keyColumn, range.lowest(), bitmap, repeats, others)));
    }

    private static void setBits(byte[] bitmap, LongVector keys, long lowest, long batch, LongStream.Builder repeated) {
        long[] values = keys.values();
        for (int row = 0; row < values.length; row++) {
            if (!keys.isNull(row)) {
                int distance = (int) (values[row] - lowest);
                int bit = 1 << (distance & 7);
                if ((bitmap[distance >>> 3] & bit) != 0) {
                    repeated.add(batch | row);
                }
                bitmap[distance >>> 3] |= (byte) bit;
            }
        }
    }

    /** Gives the repeats rows of their own, and returns {@link Parts#repeats}. */
    private static int[] moveRepeats(long[] positions, List<int[]> rowOf, int keyCount) {
        long[] byFirstRow = new long[positions.length];
        for (int i = 0; i < positions.length; i++) {
            int first = rowOf.get((int) (positions[i] >>> Integer.SIZE))[(int) positions[i]];
            byFirstRow[i] = (long) first << Integer.SIZE | i;
        }
        Arrays.sort(byFirstRow);
        int[] repeats = new int[positions.length];
        for (int i = 0; i < repeats.length; i++) {
            long position = positions[(int) byFirstRow[i]];
            rowOf.get((int) (position >>> Integer.SIZE))[(int) position] = keyCount + i;
            repeats[i] = (int) (byFirstRow[i] >>> Integer.SIZE);
        }
        return repeats;
    }

    @Override
    int[] firstMatches(Batch keys) {
        return rowsOf((LongVector) keys.column(0));
    }

    private int[] rowsOf(LongVector keys) {
        long[] values = keys.values();
        long lowest = parts.lowest;
        int[] rows = new int[values.length];
        for (int i = 0; i < rows.length; i++) {
            long distance = values[i] - lowest;
            long index = distance >>> 6;
            if (index < words.length) {
                long word = words[(int) index];
                // All ones if the key is absent. A branch here would be mispredicted for every second row.
                int absent = (int) (word >>> distance & 1) - 1;
                rows[i] = (bitsBefore[(int) index] + Long.bitCount(word & ((1L << distance) - 1))) | absent;
            } else {
                rows[i] = -1;
            }
        }
        boolean[] nulls = keys.nulls();
        for (int i = 0; nulls != null && i < rows.length; i++) {
            rows[i] = nulls[i] ? -1 : rows[i];
        }
        return rows;
    }

    @Override
    int nextMatch(int row) {
        int[] repeats = parts.repeats;
        if (repeats.length == 0) {
            return -1;
        }
        int keyCount = keyCount();
        int first = row < keyCount ? row : repeats[row - keyCount];
        int next = row < keyCount ? repeatsBefore(row) : row - keyCount + 1;
        return next < repeats.length && repeats[next] == first ? keyCount + next : -1;
    }

    private int repeatsBefore(int firstRow) {
        int low = 0;
        for (int high = parts.repeats.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (parts.repeats[middle] < firstRow) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @Override
    Batch rowsAt(int[] rows, Batch keys) {
        List<Vector> columns = new ArrayList<>();
        parts.others.forEach(column -> columns.add(column.gather(rows, keys.rows())));
        columns.add(parts.keyColumn, keys.column(0));
        return new Batch(keys.rows(), columns);
    }

    @Override
    public int keyCount() {
        return bitsBefore[bitsBefore.length - 1];
    }

    @Override
    public IntStream rowsOfRepeatedKeys() {
        int[] repeats = parts.repeats;
        return IntStream.range(0, repeats.length)
                .filter(i -> i == 0 || repeats[i - 1] != repeats[i])
                .map(i -> 1 + repeatsBefore(repeats[i] + 1) - i);
    }

    @Override
    public boolean hasWideValue() {
        return parts.others.stream().anyMatch(column -> JoinTable.hasWideValue(column.values()));
    }

    @Override
    public long sizeInBytes() {
        return 2L * parts.bitmap.length
                + (long) Integer.BYTES * (bitsBefore.length + parts.repeats.length)
                + parts.others.stream().mapToLong(ConciseColumn::sizeInBytes).sum();
    }

    @Override
    List<Type> types() {
        List<Type> types = new ArrayList<>();
        parts.others.forEach(column -> types.add(column.values().type()));
        types.add(parts.keyColumn, parts.keyType);
        return types;
    }

    @Override
    public int width() {
        return parts.others.size() + 1;
    }

    @Override
    public void replay(Context context, Sink sink) {
        throw new IllegalStateException("a concise table can only be probed");
    }
}
