package io.cutline.joinindex.slab;

import io.cutline.core.memory.ChildPool;
import io.cutline.shard.column.Packing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Totals a run's rows within any range of one column without reading them. It has <i>sections</i>, which are the run's larger cells as
 * they were when it was made, and its larger keys that lie in none. A section's rows are listed in the order of that column, in <i>strides</i> of a few, and each stride has
 * the sums of all before it. So only a few rows at the ends of a range are read.
 *
 * <p>It counts every row of the run, and never changes. Its reader takes away those that have ended or are not wanted.
 */
final class RunningSums {
    static final int STRIDE = 16;

    /** Where the rows are in no order, a section is one stride. */
    private static final int WHOLE = Integer.MAX_VALUE;

    private static final int ROWS_AT_ONCE = 1 << 14;

    /** Null until they are filled. */
    NativeMemory memory;

    /** Null if the rows are in no order. */
    final PackedColumn order;

    // By section: its slots and rows, each from one up to another, and how many of those have a value in the order's
    // column.
    final int[] firstSlots;
    final int[] slotLimits;
    final int[] firstRows;
    final int[] rowLimits;
    final int[] listed;

    /** By section, and then where the last ends. */
    final int[] firstStrides;

    /** By section, where its {@link #offsets} start, and then where the last's end. */
    private final long[] firstBits;

    /** By section, stride and position in that, how far the row is after the section's first, in as few bits as that section needs. */
    private BitFields offsets;

    /** By stride, the order's highest packed code. */
    private BitFields highest;

    /** For each summed column, by stride: the sum of those before, and perhaps their count of NULLs. Both wrap, but no section's does. */
    private final Map<Stored, BitFields> sums = new HashMap<>();

    private final Map<Stored, BitFields> nulls = new HashMap<>();

    private final List<Planned> planned = new ArrayList<>();

    /** A summed column, and how wide its sums are. */
    private record Planned(Stored stored, PackedColumn codes, int bits) {}

    private RunningSums(Run run, PackedColumn order, int[] sections) {
        this.order = order;
        int count = sections.length / 2;
        firstSlots = new int[count];
        slotLimits = new int[count];
        firstRows = new int[count];
        rowLimits = new int[count];
        listed = new int[count];
        firstStrides = new int[count + 1];
        firstBits = new long[count + 1];
        for (int section = 0; section < count; section++) {
            firstSlots[section] = sections[2 * section];
            slotLimits[section] = sections[2 * section + 1];
            firstRows[section] = run.startOf(firstSlots[section]);
            rowLimits[section] = run.startOf(slotLimits[section]);
            listed[section] = rowLimits[section] - firstRows[section];
            for (int row = firstRows[section]; order != null && order.hasNulls() && row < rowLimits[section]; row++) {
                listed[section] -= order.isNull(row) ? 1 : 0;
            }
            int strides = Math.ceilDiv(listed[section], stride());
            firstStrides[section + 1] = firstStrides[section] + strides;
            firstBits[section + 1] = firstBits[section] + (long) STRIDE * strides * offsetBits(section);
        }
    }

    /**
     * They must be {@linkplain #fill filled} before they are read.
     *
     * @param summed the run has all its columns
     * @param sections the first slot of each, and then the one after its last. They rise
     */
    static RunningSums plan(Run run, Aids.Summed summed, int[] sections, Runnable checkpoint) {
        Table table = run.table();
        boolean mayOverflow = summed.columns().stream()
                .map(table::codes)
                .anyMatch(column ->
                        Math.max(Math.abs((double) column.min()), Math.abs((double) column.max())) * table.size()
                                >= 0x1p62);
        var made =
                new RunningSums(run, summed.by().map(table::codes).orElse(null), mayOverflow ? new int[0] : sections);
        summed.columns()
                .forEach(column -> made.planned.add(
                        new Planned(column, table.codes(column), made.sumBits(table.codes(column), checkpoint))));
        return made;
    }

    /** About what {@link #fill} takes. */
    long plannedBytes() {
        return Arrays.stream(pieces()).sum();
    }

    void fill(ChildPool pool, Runnable checkpoint) {
        memory = NativeMemory.forPieces(pool, pieces());
        try {
            if (order != null) {
                sort(checkpoint);
            }
            planned.forEach(column -> sum(column.stored, column.codes, column.bits, checkpoint));
        } catch (RuntimeException | Error e) {
            memory.close();
            throw e;
        }
    }

    /** The sizes of all that it will allocate. */
    private long[] pieces() {
        LongStream.Builder pieces = LongStream.builder();
        if (order != null) {
            pieces.add(BitFields.bytesFor(firstBits[sections()], 1));
            pieces.add(BitFields.bytesFor(strides(), order.packing().bits()));
        }
        for (Planned column : planned) {
            pieces.add(BitFields.bytesFor(strides() + 1L, column.bits));
            if (column.codes.hasNulls()) {
                pieces.add(BitFields.bytesFor(strides() + 1L, countBits()));
            }
        }
        return pieces.build().toArray();
    }

    private int offsetBits(int section) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, rowLimits[section] - firstRows[section] - 1));
    }

    /** Enough for a count of any section's rows, and a sign. */
    private int countBits() {
        return Packing.bitsFor(longest()) + 1;
    }

    /** Enough for the sum of any rows of one section, and its sign. */
    private int sumBits(PackedColumn column, Runnable checkpoint) {
        long most = 0;
        for (int section = 0; section < sections(); section++) {
            long sum = 0;
            for (int row = firstRows[section]; row < rowLimits[section]; row++) {
                if (row % ROWS_AT_ONCE == 0) {
                    checkpoint.run();
                }
                sum += Math.abs(column.get(row));
            }
            most = Math.max(most, sum);
        }
        return Packing.bitsFor(most) + 1;
    }

    private int longest() {
        return IntStream.range(0, sections())
                .map(section -> rowLimits[section] - firstRows[section])
                .max()
                .orElse(0);
    }

    private int strides() {
        return firstStrides[sections()];
    }

    int stride() {
        return order == null ? WHOLE : STRIDE;
    }

    int sections() {
        return listed.length;
    }

    private void sort(Runnable checkpoint) {
        var rows = new BitFields.Writer(firstBits[sections()], 1, memory);
        var codes = new BitFields.Writer(strides(), order.packing().bits(), memory);
        long[] sorted = new long[longest()];
        for (int section = 0; section < sections(); section++) {
            checkpoint.run();
            int rowBits = offsetBits(section);
            sort(section, rowBits, sorted);
            for (int at = 0, end = STRIDE * Math.ceilDiv(listed[section], STRIDE); at < end; at++) {
                int offset = (int) (sorted[Math.min(at, listed[section] - 1)] & ((1L << rowBits) - 1));
                rows.add(offset, rowBits);
                if (at % STRIDE == STRIDE - 1) {
                    codes.add(order.packed().get(firstRows[section] + offset));
                }
            }
        }
        offsets = rows.finish();
        highest = codes.finish();
    }

    /** Leaves each row's offset in the low bits. Where the code does not fit above that, its high bits are sorted first and then the rest. */
    private void sort(int section, int rowBits, long[] into) {
        int spare = Math.max(0, order.packing().bits() + rowBits - (Long.SIZE - 1));
        int first = firstRows[section];
        int count = 0;
        for (int row = first; row < rowLimits[section]; row++) {
            if (!order.isNull(row)) {
                into[count++] = order.packed().get(row) >>> spare << rowBits | (row - first);
            }
        }
        Arrays.sort(into, 0, count);
        for (int from = 0, to; spare > 0 && from < count; from = to) {
            long high = into[from] >>> rowBits;
            for (to = from; to < count && into[to] >>> rowBits == high; to++) {
                long offset = into[to] & ((1L << rowBits) - 1);
                into[to] = (order.packed().get(first + offset) & ((1L << spare) - 1)) << rowBits | offset;
            }
            Arrays.sort(into, from, to);
        }
    }

    private void sum(Stored stored, PackedColumn column, int bits, Runnable checkpoint) {
        var sumsBefore = new BitFields.Writer(strides() + 1L, bits, memory);
        var nullsBefore = column.hasNulls() ? new BitFields.Writer(strides() + 1L, countBits(), memory) : null;
        long sum = 0;
        long missing = 0;
        for (int section = 0; section < sections(); section++) {
            for (int at = 0; at < listed[section]; at++) {
                if (at % ROWS_AT_ONCE == 0) {
                    checkpoint.run();
                }
                if (order == null ? at == 0 : at % STRIDE == 0) {
                    sumsBefore.addWrapped(sum);
                    if (nullsBefore != null) {
                        nullsBefore.addWrapped(missing);
                    }
                }
                int row = order == null ? firstRows[section] + at : row(section, at);
                sum += column.isNull(row) ? 0 : column.get(row);
                missing += column.isNull(row) ? 1 : 0;
            }
        }
        sumsBefore.addWrapped(sum);
        sums.put(stored, sumsBefore.finish());
        if (nullsBefore != null) {
            nullsBefore.addWrapped(missing);
            nulls.put(stored, nullsBefore.finish());
        }
    }

    /** The row that a section lists at a position. */
    int row(int section, int position) {
        int bits = offsetBits(section);
        return firstRows[section]
                + (int) (offsets.from(firstBits[section] + (long) bits * position) & ((1L << bits) - 1));
    }

    /** How many rows a section lists before one of its strides, or before its end. */
    int rowsBefore(int section, int stride) {
        return (int) Math.min(listed[section], (long) stride() * (stride - firstStrides[section]));
    }

    /**
     * Writes the sums of some stretches of strides, each within one section.
     *
     * @param bounds the first stride of each, and then the one after its last
     * @param into has room for as many as there are bounds
     */
    void sums(Stored column, int[] bounds, int count, long[] into) {
        differences(sums.get(column), bounds, count, into);
    }

    /** The same for their counts of NULLs. */
    void nulls(Stored column, int[] bounds, int count, long[] into) {
        if (nulls.containsKey(column)) {
            differences(nulls.get(column), bounds, count, into);
        } else {
            Arrays.fill(into, 0, count, 0);
        }
    }

    private static void differences(BitFields before, int[] bounds, int count, long[] into) {
        before.read(bounds, 2 * count, into, 0);
        int unused = Long.SIZE - before.bits();
        for (int i = 0; i < count; i++) {
            into[i] = (into[2 * i + 1] - into[2 * i]) << unused >> unused;
        }
    }

    /** Writes how many of each section's rows have a packed code up to this one. The searches go in step, so that their cache misses overlap. */
    void countThrough(long packed, int[] sections, int count, int[] into) {
        int[] strides = new int[count];
        int longest = 0;
        for (int i = 0; i < count; i++) {
            strides[i] = firstStrides[sections[i]];
            longest = Math.max(longest, firstStrides[sections[i] + 1] - strides[i]);
        }
        int[] tried = new int[count];
        long[] found = new long[count];
        for (int step = Integer.highestOneBit(longest); step > 0; step >>>= 1) {
            for (int i = 0; i < count; i++) {
                tried[i] = Math.max(0, Math.min(strides[i] + step, firstStrides[sections[i] + 1]) - 1);
            }
            highest.read(tried, count, found, 0);
            for (int i = 0; i < count; i++) {
                int next = Math.min(strides[i] + step, firstStrides[sections[i] + 1]);
                strides[i] += (next - strides[i]) & isAtMost(found[i], packed);
            }
        }
        // Each is now the first stride that ends above the code, if any does.
        for (int i = 0; i < count; i++) {
            into[i] = STRIDE * (strides[i] - firstStrides[sections[i]]);
        }
        for (int step = STRIDE / 2; step > 0 && longest > 0; step >>>= 1) {
            for (int i = 0; i < count; i++) {
                tried[i] = into[i] < listed[sections[i]] ? row(sections[i], into[i] + step - 1) : 0;
            }
            order.packed().read(tried, count, found, 0);
            for (int i = 0; i < count; i++) {
                into[i] += step & isAtMost(found[i], packed);
            }
        }
        for (int i = 0; i < count; i++) {
            into[i] = Math.min(listed[sections[i]], into[i]);
        }
    }

    /** All ones if so, and else 0. */
    private static int isAtMost(long packed, long limit) {
        return ~(-Long.compareUnsigned(packed, limit) >> 31);
    }

    /** The first section from this one on that ends after a slot, or else their count. */
    int sectionAfter(int slot, int from) {
        if (from == sections() || slotLimits[from] > slot) {
            return from;
        }
        int found = Arrays.binarySearch(slotLimits, from, sections(), slot + 1);
        return found >= 0 ? found : ~found;
    }
}
