package io.cutline.joinindex.slab;

import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.Packing;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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

    /** For all of some rows, in the order that they have. */
    static TableWriter of(Rows source, long[] names, NativeMemory memory, Runnable checkpoint) {
        int[] all = upTo(source.size());
        return new TableWriter(List.of(new Picked(source, all, null, all.length)), all, names, memory, checkpoint);
    }

    static int[] upTo(int count) {
        int[] all = new int[count];
        for (int i = 0; i < count; i++) {
            all[i] = i;
        }
        return all;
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
        return addTo(new Table(size, present, members, seqNos, Map.of(), Map.of()), columns);
    }

    /** The same rows, with these columns too. */
    Table addTo(Table table, List<Stored> columns) {
        Map<Stored, PackedColumn> coded = new HashMap<>(table.coded());
        Map<Stored, Rows.Texts> uncoded = new HashMap<>(table.uncoded());
        for (Stored column : columns) {
            if (column.isText()) {
                uncoded.put(column, new TextsWriter(column, sources, order, values, memory, checkpoint).write());
            } else {
                coded.put(column, packCodes(column));
            }
        }
        return new Table(size, table.present(), table.members(), table.seqNos(), coded, uncoded);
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

    private void pace(int row) {
        if (row % ROWS_AT_ONCE == 0) {
            checkpoint.run();
        }
    }
}
