package io.cutline.joinindex.slab;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.internal.hppc.LongIntHashMap;

/** A run, and what has been written since. One thread at a time changes it, and any may read a {@link SlabView}. */
final class Slab {
    private static final int BYTES_PER_NAMED_ROW = 24;

    private final Run run;
    private final Ends runEnds;
    private volatile LooseRows tail;
    private final Ends tailEnds = new Ends(0);
    private final LongIntHashMap tailRowsByName = new LongIntHashMap();

    /** For a row of the tail, the one before with its name. A row may be here for its key's home and copy, and for slots that it has left. */
    private final IntIntHashMap namesakes = new IntIntHashMap();

    private final TailAids tailAids = new TailAids();
    private final BitSet present;

    private volatile LooseRows published;
    private volatile TailChains chains = TailChains.EMPTY;

    /** The round in which it was written. */
    volatile int firstRound;

    /** About how many writes scans have had to read apart, which a new run would have spared them. */
    final AtomicLong detours = new AtomicLong();

    Slab(Run run, List<Stored> columns) {
        this.run = run;
        runEnds = new Ends(run.table().size());
        tail = new LooseRows(columns);
        present = (BitSet) run.table().present().clone();
        published = tail.snapshot();
    }

    Run run() {
        return run;
    }

    List<Stored> columns() {
        return tail.columns();
    }

    /** The members that have rows here. */
    BitSet present() {
        return present;
    }

    SlabView view() {
        return new SlabView(run, runEnds, published, tailEnds, chains, tailAids);
    }

    /** Which slots have rows now, or had until they were vacated. */
    IntPredicate slotsWithRows() {
        LooseRows rows = published;
        BitSet added = new BitSet();
        Arrays.stream(rows.keys(), 0, rows.size()).forEach(added::set);
        return slot -> run.hasRows(slot) || added.get(slot);
    }

    LooseRows.Copier copierFrom(Rows source) {
        return tail.copierFrom(source);
    }

    /** Views have the row once it is {@linkplain #publish published}. */
    void add(LooseRows.Copier copier, int sourceRow, int slot) {
        int row = copier.add(slot, sourceRow);
        TailChains before = chains;
        chains = before.add(row, slot);
        if (!tailRowsByName.putIfAbsent(tail.name(row), row)) {
            namesakes.put(row, tailRowsByName.put(tail.name(row), row));
        }
        present.set(RowName.member(tail.name(row)));
    }

    /** Gives the tail these columns, of which the new ones are NULL. */
    void widenTail(List<Stored> columns) {
        LooseRows wider = new LooseRows(columns);
        LooseRows.Copier copier = wider.copierFrom(tail);
        IntStream.range(0, tail.size()).forEach(row -> copier.add(tail.keys()[row], row));
        tail = wider;
        publish();
    }

    /** No scan reads those columns yet. */
    void fillTail(Supplement supplement) {
        LooseRows.Copier copier = tail.copierFrom(supplement.along(tail, () -> {}));
        IntStream.range(0, tail.size()).forEach(row -> copier.fill(row, row));
        publish();
    }

    void publish() {
        published = tail.snapshot();
    }

    /** Whether this slot has the row of this name. */
    boolean has(int slot, long name) {
        return findInTail(slot, name) >= 0 || (run.hasRows(slot) && run.find(slot, name) >= 0);
    }

    private int findInTail(int slot, long name) {
        int added = tailRowsByName.getOrDefault(name, -1);
        while (added >= 0 && tail.keys()[added] != slot) {
            added = namesakes.getOrDefault(added, -1);
        }
        return added;
    }

    /** A write with the number {@code at} ended this row of this slot. */
    void end(int slot, long name, long at, int round) {
        int added = findInTail(slot, name);
        if (added >= 0) {
            tailEnds.mark(added, slot, name, at, round);
            return;
        }
        int row = run.find(slot, name);
        if (row < 0) {
            throw new IllegalStateException("a projection lacks the row with the number " + RowName.seqNo(name));
        }
        runEnds.mark(row, slot, name, at, round);
    }

    long heapBytes() {
        LooseRows added = published;
        return run.tailBytes()
                + tailAids.bytes()
                + runEnds.bytes()
                + tailEnds.bytes()
                + added.bytes()
                + chains.bytes()
                + (long) BYTES_PER_NAMED_ROW * added.size();
    }
}
