package io.cutline.joinindex.slab;

import io.cutline.core.memory.ChildPool;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.IntroSorter;

/** Sorts picked rows by slot and then by name, into a {@link Run}. */
final class RunWriter extends IntroSorter {
    /** What it and its {@link Picked} take of the heap for each row. */
    static final int HEAP_BYTES_PER_ROW = 20;

    private static final int STEPS_AT_ONCE = 1 << 14;

    private final List<Picked> sources;
    private final Runnable checkpoint;
    private final int[] order;
    private final long[] names;
    private long pivot;
    private int steps;

    RunWriter(List<Picked> sources, Runnable checkpoint) {
        this.sources = sources;
        this.checkpoint = checkpoint;
        order = new int[sources.stream().mapToInt(Picked::count).sum()];
        names = new long[order.length];
    }

    Run write(List<Stored> columns, ChildPool pool) {
        NativeMemory memory = new NativeMemory(pool, (4 + 2L * columns.size()) * order.length);
        try {
            int[] starts = countBySlot();
            MemorySegment directory = memory.allocate(2L * Long.BYTES * (starts.length / Long.SIZE));
            MemorySegment firsts = memory.allocate(Long.BYTES * (order.length / Long.SIZE + 2L));
            index(starts, directory, firsts);
            scatter(starts);
            for (int slot = 0, start = 0; slot + 1 < starts.length; start = starts[slot++]) {
                sortByName(start, starts[slot]);
            }
            Table table = new TableWriter(sources, order, names, memory, checkpoint).write(columns);
            return new Run(table, directory, firsts, memory);
        } catch (RuntimeException | Error e) {
            memory.close();
            throw e;
        }
    }

    /** By row of the run that it has written, which row of the first source that is, or -1. It is given once. */
    int[] takeRowsOfFirstSource() {
        Picked first = sources.getFirst();
        Arrays.setAll(order, row -> order[row] < first.count() ? first.rows()[order[row]] : -1);
        return order;
    }

    /** Where each slot of some whole blocks starts, and then where the last ends. */
    private int[] countBySlot() {
        int highest = -1;
        for (Picked picked : sources) {
            for (int i = 0; i < picked.count(); i++) {
                highest = Math.max(highest, picked.slots()[i]);
            }
        }
        int[] starts = new int[Long.SIZE * Math.ceilDiv(highest + 1, Long.SIZE) + 1];
        for (Picked picked : sources) {
            for (int i = 0; i < picked.count(); i++) {
                step();
                starts[picked.slots()[i] + 1]++;
            }
        }
        for (int slot = 1; slot < starts.length; slot++) {
            starts[slot] += starts[slot - 1];
        }
        return starts;
    }

    private void index(int[] starts, MemorySegment directory, MemorySegment firsts) {
        for (int block = 0; block < starts.length / Long.SIZE; block++) {
            long withRows = 0;
            int first = Long.SIZE * block;
            for (int slot = first; slot < first + Long.SIZE; slot++) {
                step();
                if (starts[slot] < starts[slot + 1]) {
                    withRows |= 1L << slot;
                    int word = starts[slot] >>> 6;
                    firsts.setAtIndex(Layouts.LONG, word, firsts.getAtIndex(Layouts.LONG, word) | 1L << starts[slot]);
                }
            }
            directory.setAtIndex(Layouts.LONG, 2L * block, withRows);
            directory.setAtIndex(
                    Layouts.LONG, 2L * block + 1, (long) starts[first + Long.SIZE] << Integer.SIZE | starts[first]);
        }
    }

    /** Each slot's start moves on to its end. */
    private void scatter(int[] starts) {
        int index = 0;
        for (Picked picked : sources) {
            for (int i = 0; i < picked.count(); i++) {
                step();
                int row = starts[picked.slots()[i]]++;
                order[row] = index++;
                names[row] = picked.source().name(picked.rows()[i]);
            }
        }
    }

    /** A run's own rows come first and in order, and those of its tail belong near the end. So only the end is sorted. */
    private void sortByName(int from, int to) {
        step();
        int disorder = from + 1;
        while (disorder < to && names[disorder - 1] <= names[disorder]) {
            disorder++;
        }
        if (disorder < to) {
            long lowest = Long.MAX_VALUE;
            for (int row = disorder; row < to; row++) {
                lowest = Math.min(lowest, names[row]);
            }
            int found = Arrays.binarySearch(names, from, disorder, lowest);
            sort(found < 0 ? ~found : found, to);
        }
    }

    private void step() {
        if (++steps % STEPS_AT_ONCE == 0) {
            checkpoint.run();
        }
    }

    @Override
    protected void setPivot(int i) {
        pivot = names[i];
    }

    @Override
    protected int comparePivot(int j) {
        return Long.compare(pivot, names[j]);
    }

    @Override
    protected int compare(int i, int j) {
        return Long.compare(names[i], names[j]);
    }

    @Override
    protected void swap(int i, int j) {
        step();
        long name = names[i];
        names[i] = names[j];
        names[j] = name;
        int index = order[i];
        order[i] = order[j];
        order[j] = index;
    }
}
