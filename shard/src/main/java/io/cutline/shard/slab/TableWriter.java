package io.cutline.shard.slab;

import com.google.common.primitives.Bytes;
import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Packing;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;

/** Copies picked rows into a {@link Table}, one column at a time. */
final class TableWriter {
    private static final int ROWS_AT_ONCE = 4096;

    /** Codes within a narrower range gain nothing from steps or a table. */
    private static final int NARROW_RANGE = 256;

    private final List<Picked> sources;
    private final int[] order;
    private final long[] values;
    private final int size;
    private final NativeMemory memory;
    private final Runnable checkpoint;
    private final int[] some;
    private final long[] gathered;
    private byte[] utf8 = {};

    /**
     * @param order for each row of the table, which of all the sources' picked rows it is
     * @param names by row of the table. It is overwritten
     * @param checkpoint is run between short steps, and may let other work run or give this up
     */
    TableWriter(List<Picked> sources, int[] order, long[] names, NativeMemory memory, Runnable checkpoint) {
        this.sources = sources;
        this.order = order;
        this.values = names;
        this.size = order.length;
        this.memory = memory;
        this.checkpoint = checkpoint;
        some = new int[Math.min(size, ROWS_AT_ONCE)];
        gathered = new long[some.length];
    }

    Table write(List<Stored> columns) {
        BitSet present = new BitSet();
        long lowest = Long.MAX_VALUE;
        long highest = Long.MIN_VALUE;
        for (int row = 0; row < size; row++) {
            present.set(RowName.member(values[row]));
            lowest = Math.min(lowest, RowName.seqNo(values[row]));
            highest = Math.max(highest, RowName.seqNo(values[row]));
        }
        PackedColumn members = packNames(0, present.length() - 1L, true);
        PackedColumn seqNos = packNames(lowest, highest, false);
        Map<Stored, PackedColumn> coded = new HashMap<>();
        Map<Stored, PackedTexts> uncoded = new HashMap<>();
        for (Stored column : columns) {
            if (column.isText()) {
                uncoded.put(column, packTexts(column));
            } else {
                coded.put(column, packCodes(column));
            }
        }
        return new Table(size, present, members, seqNos, coded, uncoded);
    }

    private PackedColumn packNames(long min, long max, boolean members) {
        Packing packing = Packing.between(min, max);
        var writer = new BitFields.Writer(size, packing.bits(), memory);
        for (int from = 0; from < size; from += ROWS_AT_ONCE) {
            checkpoint.run();
            for (int row = from, end = Math.min(size, from + ROWS_AT_ONCE); row < end; row++) {
                writer.add((members ? RowName.member(values[row]) : RowName.seqNo(values[row])) - min);
            }
        }
        return new PackedColumn(writer.finish(), packing, null, min, max, null);
    }

    private PackedColumn packCodes(Stored column) {
        BitSet nulls = readAll(column);
        // A NULL row takes some other row's code, so that the loops below need not tell them apart.
        int first = nulls.nextClearBit(0);
        long filler = first < size ? values[first] : 0;
        nulls.stream().forEach(row -> values[row] = filler);
        long min = filler;
        long max = filler;
        for (int row = 0; row < size; row++) {
            min = Math.min(min, values[row]);
            max = Math.max(max, values[row]);
        }
        Packing packing = Long.compareUnsigned(max - min, NARROW_RANGE) < 0 ? Packing.between(min, max) : shortest();
        var writer = new BitFields.Writer(size, packing.bits(), memory);
        for (int from = 0; from < size; from += ROWS_AT_ONCE) {
            checkpoint.run();
            pack(from, Math.min(ROWS_AT_ONCE, size - from), packing, writer);
        }
        return new PackedColumn(writer.finish(), packing, inOrder(nulls), min, max, column.dictionary());
    }

    private void pack(int from, int count, Packing packing, BitFields.Writer writer) {
        for (int i = 0; i < count; i++) {
            gathered[i] = values[order[from + i]];
        }
        for (int i = 0; i < count; i++) {
            writer.add(packing.encode(gathered[i]));
        }
    }

    /** Fills {@link #values} in the order of the sources, and says which are NULL. */
    private BitSet readAll(Stored column) {
        BitSet nulls = new BitSet();
        int at = 0;
        for (Picked picked : sources) {
            CodeReader codes = picked.source().codes(column);
            for (int from = 0; codes != null && from < picked.count(); from += ROWS_AT_ONCE) {
                checkpoint.run();
                int count = Math.min(ROWS_AT_ONCE, picked.count() - from);
                System.arraycopy(picked.rows(), from, some, 0, count);
                codes.read(some, count, values, at + from);
                for (int i = 0, end = codes.hasNulls() ? count : 0; i < end; i++) {
                    if (codes.isNull(some[i])) {
                        nulls.set(at + from + i);
                    }
                }
            }
            if (codes == null) {
                nulls.set(at, at + picked.count());
            }
            at += picked.count();
        }
        return nulls;
    }

    private Packing shortest() {
        Packing.Builder builder = new Packing.Builder();
        for (int from = 0; from < size; from += ROWS_AT_ONCE) {
            checkpoint.run();
            for (int row = from, end = Math.min(size, from + ROWS_AT_ONCE); row < end; row++) {
                builder.add(values[row]);
            }
        }
        return builder.build();
    }

    private MemorySegment inOrder(BitSet nulls) {
        if (nulls.isEmpty()) {
            return null;
        }
        var writer = new BitFields.Writer(size, 1, memory);
        for (int row = 0; row < size; row++) {
            pace(row);
            writer.add(nulls.get(order[row]) ? 1 : 0);
        }
        return writer.finish().memory();
    }

    private PackedTexts packTexts(Stored column) {
        Rows.Texts[] texts = new Rows.Texts[sources.size()];
        for (int source = 0, at = 0; source < texts.length; source++) {
            Picked picked = sources.get(source);
            texts[source] = picked.source().texts(column);
            for (int i = 0; i < picked.count(); i++) {
                values[at++] = (long) source << Integer.SIZE | picked.rows()[i];
            }
        }
        boolean[] occurs = new boolean[1 << Byte.SIZE];
        long allBytes = 0;
        long mostInWord = 0;
        for (long row = 0, wordStart = 0; row < size; row++) {
            wordStart = row % Long.SIZE == 0 ? allBytes : wordStart;
            for (int i = readText(texts, (int) row) - 1; i >= 0; i--, allBytes++) {
                occurs[Byte.toUnsignedInt(utf8[i])] = true;
            }
            mostInWord = Math.max(mostInWord, allBytes - wordStart);
        }
        byte[] alphabet = Bytes.toArray(IntStream.range(0, occurs.length)
                .filter(letter -> occurs[letter])
                .boxed()
                .toList());
        return packTexts(texts, alphabet, allBytes, mostInWord);
    }

    private PackedTexts packTexts(Rows.Texts[] texts, byte[] alphabet, long allBytes, long mostInWord) {
        int[] positions = new int[1 << Byte.SIZE];
        IntStream.range(0, alphabet.length)
                .forEach(position -> positions[Byte.toUnsignedInt(alphabet[position])] = position);
        var starts = new BitFields.Writer(size / Long.SIZE + 1L, Packing.bitsFor(allBytes), memory);
        var ends = new BitFields.Writer(size, Packing.bitsFor(2 * mostInWord + 1), memory);
        var letters = new BitFields.Writer(allBytes, Packing.bitsFor(Math.max(0, alphabet.length - 1)), memory);
        for (long row = 0, used = 0, wordStart = 0; row < size; row++) {
            if (row % Long.SIZE == 0) {
                wordStart = used;
                starts.add(used);
            }
            int length = readText(texts, (int) row);
            for (int i = 0; i < length; i++, used++) {
                letters.add(positions[Byte.toUnsignedInt(utf8[i])]);
            }
            ends.add(2 * (used - wordStart) + (length == Rows.Texts.NULL ? 1 : 0));
        }
        return new PackedTexts(starts.finish(), ends.finish(), letters.finish(), alphabet);
    }

    /** Reads a row of the table into {@link #utf8}, and gives its length. */
    private int readText(Rows.Texts[] bySource, int row) {
        pace(row);
        long where = values[order[row]];
        Rows.Texts from = bySource[(int) (where >>> Integer.SIZE)];
        int length = from == null ? Rows.Texts.NULL : from.length((int) where);
        if (length > 0) {
            utf8 = ArrayUtil.growNoCopy(utf8, length);
            from.copy((int) where, utf8, 0);
        }
        return length;
    }

    private void pace(int row) {
        if (row % ROWS_AT_ONCE == 0) {
            checkpoint.run();
        }
    }
}
