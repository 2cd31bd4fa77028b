package io.cutline.joinindex.slab;

import io.cutline.core.memory.ChildPool;
import io.cutline.shard.column.Packing;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Totals a run's rows within any range of one column without reading them. It has <i>sections</i>, which are the run's larger cells as
 * they were when it was made. A section's rows are listed in the order of that column, in <i>strides</i> of a few, and each stride has
 * the sums of all before it. So only a few rows at the ends of a range are read.
 *
 * <p>It counts every row of the run, and never changes. Its reader takes away those that have ended or are not wanted.
 */
final class RunningSums {
    static final int STRIDE = 16;

    /** Where the rows are in no order, a section is one stride. */
    private static final int WHOLE = Integer.MAX_VALUE;

    private static final int ROWS_AT_ONCE = 1 << 14;

    final NativeMemory memory;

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

    /** By stride and position in it, how far its row is after the section's first. */
    private BitFields offsets;

    /** By stride, the order's highest packed code. */
    private BitFields highest;

    /** For each summed column, by stride: the sum of those before, and perhaps their count of NULLs. Sums wrap, but no section's does. */
    private final Map<Stored, MemorySegment> sums = new HashMap<>();

    private final Map<Stored, MemorySegment> nulls = new HashMap<>();

    private RunningSums(Run run, PackedColumn order, int[] sections, ChildPool pool) {
        this.order = order;
        memory = new NativeMemory(pool, 0);
        int count = sections.length / 2;
        firstSlots = new int[count];
        slotLimits = new int[count];
        firstRows = new int[count];
        rowLimits = new int[count];
        listed = new int[count];
        firstStrides = new int[count + 1];
        for (int section = 0; section < count; section++) {
            firstSlots[section] = sections[2 * section];
            slotLimits[section] = sections[2 * section + 1];
            firstRows[section] = run.startOf(firstSlots[section]);
            rowLimits[section] = run.startOf(slotLimits[section]);
            listed[section] = rowLimits[section] - firstRows[section];
            for (int row = firstRows[section]; order != null && order.hasNulls() && row < rowLimits[section]; row++) {
                listed[section] -= order.isNull(row) ? 1 : 0;
            }
            firstStrides[section + 1] = firstStrides[section] + Math.ceilDiv(listed[section], stride());
        }
    }

    /**
     * @param summed the run has all its columns
     * @param sections the first slot of each, and then the one after its last. They rise
     */
    static RunningSums of(Run run, Aids.Summed summed, int[] sections, ChildPool pool, Runnable checkpoint) {
        Table table = run.table();
        boolean mayOverflow = summed.columns().stream()
                .map(table::codes)
                .anyMatch(column ->
                        Math.max(Math.abs((double) column.min()), Math.abs((double) column.max())) * table.size()
                                >= 0x1p62);
        var made = new RunningSums(
                run, summed.by().map(table::codes).orElse(null), mayOverflow ? new int[0] : sections, pool);
        try {
            if (made.order != null) {
                made.sort(checkpoint);
            }
            summed.columns().forEach(column -> made.sum(column, table.codes(column), checkpoint));
            return made;
        } catch (RuntimeException | Error e) {
            made.memory.close();
            throw e;
        }
    }

    int stride() {
        return order == null ? WHOLE : STRIDE;
    }

    int sections() {
        return listed.length;
    }

    private void sort(Runnable checkpoint) {
        int longest = 1;
        for (int section = 0; section < sections(); section++) {
            longest = Math.max(longest, rowLimits[section] - firstRows[section]);
        }
        int strides = firstStrides[sections()];
        int rowBits = Packing.bitsFor(longest - 1L);
        var rows = new BitFields.Writer((long) STRIDE * strides, rowBits, memory);
        var codes = new BitFields.Writer(strides, order.packing().bits(), memory);
        long[] sorted = new long[longest];
        for (int section = 0; section < sections(); section++) {
            checkpoint.run();
            sort(section, rowBits, sorted);
            for (int at = 0, end = STRIDE * Math.ceilDiv(listed[section], STRIDE); at < end; at++) {
                int offset = (int) (sorted[Math.min(at, listed[section] - 1)] & ((1L << rowBits) - 1));
                rows.add(offset);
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

    private void sum(Stored stored, PackedColumn column, Runnable checkpoint) {
        long bytes = Long.BYTES * (firstStrides[sections()] + 1L);
        MemorySegment sumsBefore = memory.allocate(bytes);
        MemorySegment nullsBefore = column.hasNulls() ? memory.allocate(bytes) : null;
        long sum = 0;
        long missing = 0;
        for (int section = 0, stride = 0; section < sections(); section++) {
            for (int at = 0; at < listed[section]; at++) {
                if (at % ROWS_AT_ONCE == 0) {
                    checkpoint.run();
                }
                int row = order == null ? firstRows[section] + at : row(section, stride, at % STRIDE);
                sum += column.isNull(row) ? 0 : column.get(row);
                missing += column.isNull(row) ? 1 : 0;
                if (at + 1 == listed[section] || (order != null && at % STRIDE == STRIDE - 1)) {
                    sumsBefore.setAtIndex(Layouts.LONG, ++stride, sum);
                    if (nullsBefore != null) {
                        nullsBefore.setAtIndex(Layouts.LONG, stride, missing);
                    }
                }
            }
        }
        sums.put(stored, sumsBefore);
        nulls.put(stored, nullsBefore);
    }

    int row(int section, int stride, int position) {
        return firstRows[section] + (int) offsets.get((long) STRIDE * stride + position);
    }

    /** How many rows a section lists before one of its strides, or before its end. */
    int rowsBefore(int section, int stride) {
        return (int) Math.min(listed[section], (long) stride() * (stride - firstStrides[section]));
    }

    /** Of the strides from one up to another. */
    long sum(Stored column, int from, int to) {
        return difference(sums.get(column), from, to);
    }

    long nulls(Stored column, int from, int to) {
        return difference(nulls.get(column), from, to);
    }

    private static long difference(MemorySegment before, int from, int to) {
        return before == null ? 0 : before.getAtIndex(Layouts.LONG, to) - before.getAtIndex(Layouts.LONG, from);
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
        Arrays.fill(into, 0, count, 0);
        for (int step = STRIDE / 2; step > 0 && longest > 0; step >>>= 1) {
            for (int i = 0; i < count; i++) {
                tried[i] = strides[i] < firstStrides[sections[i] + 1] ? STRIDE * strides[i] + into[i] + step - 1 : -1;
            }
            readRows(sections, tried, count, found);
            order.packed().read(tried, count, found, 0);
            for (int i = 0; i < count; i++) {
                into[i] += step & isAtMost(found[i], packed);
            }
        }
        for (int i = 0; i < count; i++) {
            into[i] = Math.min(listed[sections[i]], STRIDE * (strides[i] - firstStrides[sections[i]]) + into[i]);
        }
    }

    /** All ones if so, and else 0. */
    private static int isAtMost(long packed, long limit) {
        return ~(-Long.compareUnsigned(packed, limit) >> 31);
    }

    /** Turns positions in the list of all strides into rows, in place. A negative one becomes some row. */
    private void readRows(int[] sections, int[] positions, int count, long[] scratch) {
        for (int i = 0; i < count; i++) {
            scratch[i] = offsets.get(Math.max(0, positions[i]));
        }
        for (int i = 0; i < count; i++) {
            positions[i] = positions[i] < 0 ? 0 : firstRows[sections[i]] + (int) scratch[i];
        }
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
