package io.cutline.shard.column;

import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * The rows of each distinct code in a column, as chains that run forwards.
 *
 * <p>A builder may go on appending to the shared arrays. It only fills free slots and ends of chains, with keys and rows
 * beyond those known here, so a reader that ignores those needs no lock.
 */
public final class Postings {
    /** What one look-up in the table costs, in keys tested by walking them all. */
    private static final int LOOK_UP_COST = 24;

    private final int rows;
    private final Codes keys;
    private final Ints table;
    private final Ints firstRows;
    private final Ints lengths;
    private final Ints nextRows;

    private Postings(Builder built) {
        rows = built.rows;
        keys = built.keys.build();
        table = new Ints(built.table);
        firstRows = new Ints(built.firstRows);
        lengths = new Ints(built.lengths);
        nextRows = new Ints(built.nextRows);
    }

    private Postings(Postings onHeap, OffHeapCache offHeapCache) {
        rows = onHeap.rows;
        keys = onHeap.keys.offHeap(offHeapCache);
        table = onHeap.table.offHeap(offHeapCache);
        firstRows = onHeap.firstRows.offHeap(offHeapCache);
        lengths = onHeap.lengths.offHeap(offHeapCache);
        nextRows = onHeap.nextRows.offHeap(offHeapCache);
    }

    /** Only once its builder has stopped. */
    Postings offHeap(OffHeapCache offHeapCache) {
        return new Postings(this, offHeapCache);
    }

    /** The chains of some keys. {@code length} may count rows appended since. */
    public record Chains(int[] keys, int count, long length) {}

    public int rows() {
        return rows;
    }

    public int keyCount() {
        return keys.size();
    }

    public Dictionary dictionary() {
        return keys.dictionary();
    }

    /** What finding this many codes costs at most, in rows of a column scan. */
    public static long lookUpCost(int codes) {
        return (long) LOOK_UP_COST * codes;
    }

    /** Looks up each wanted code, or tests each distinct one, whichever is less work. */
    public Chains find(CodeSet wanted) {
        boolean lookUp = lookUpCost(wanted.size()) < keys.size();
        int[] found = new int[lookUp ? wanted.size() : keys.size()];
        int count = 0;
        if (lookUp) {
            for (int i = 0; i < wanted.size(); i++) {
                found[count] = placeOf(wanted.get(i));
                count += found[count] < 0 ? 0 : 1;
            }
        } else {
            count = wanted.select(keys, 0, keys.size(), found);
        }
        return chains(found, count);
    }

    /** Looks up each of some distinct codes. */
    public Chains findEach(long[] codes) {
        // The first slots are fetched in a loop of their own, so that their cache misses overlap. Many are free.
        int[] found = new int[codes.length];
        for (int i = 0; i < codes.length; i++) {
            found[i] = table.get(Hashing.slot(codes[i], table.length()));
        }
        int count = 0;
        for (int i = 0; i < codes.length; i++) {
            found[count] = found[i] == 0 ? -1 : placeOf(codes[i]);
            count += found[count] < 0 ? 0 : 1;
        }
        return chains(found, count);
    }

    /** Tests each distinct code. */
    public Chains findPassing(LongPredicate wanted) {
        int[] found = new int[keys.size()];
        int count = 0;
        for (int place = 0; place < found.length; place++) {
            found[count] = place;
            count += wanted.test(keys.get(place)) ? 1 : 0;
        }
        return chains(found, count);
    }

    private Chains chains(int[] found, int count) {
        long length = 0;
        for (int i = 0; i < count; i++) {
            length += lengths.get(found[i]);
        }
        return new Chains(found, count, length);
    }

    /** Adds the chains' rows that lie from {@code from} up to {@code to}. */
    public void collect(Chains chains, int from, int to, RowSet into) {
        int end = Math.min(to, rows);
        int[] front = new int[chains.count()];
        Arrays.setAll(front, i -> firstRows.get(chains.keys()[i]));
        // All the chains advance in step, so that their cache misses overlap.
        int live = front.length;
        while (live > 0) {
            int advanced = 0;
            for (int i = 0; i < live; i++) {
                int row = front[i];
                if (row < end) {
                    if (row >= from) {
                        into.add(row);
                    }
                    front[advanced] = nextRows.get(row);
                    advanced += front[advanced] == 0 ? 0 : 1;
                }
            }
            live = advanced;
        }
    }

    private int placeOf(long code) {
        for (int slot = Hashing.slot(code, table.length()); ; slot = (slot + 1) & (table.length() - 1)) {
            int place = table.get(slot) - 1;
            if (place < 0 || place >= keys.size()) {
                return -1;
            }
            if (keys.get(place) == code) {
                return place;
            }
        }
    }

    public long bytes() {
        return keys.bytes() + table.bytes() + firstRows.bytes() + lengths.bytes() + nextRows.bytes();
    }

    /** Follows a column as it grows, for one thread at a time. */
    public static final class Builder {
        private final Codes.Builder keys;
        private int rows;
        private int[] table = new int[16];
        private int[] firstRows = {};
        private int[] lastRows = {};
        private int[] lengths = {};
        private int[] nextRows = {};

        public Builder(Dictionary dictionary) {
            keys = new Codes.Builder(16, dictionary);
        }

        public Postings catchUp(Codes column) {
            if (nextRows.length < column.size()) {
                nextRows = Arrays.copyOf(nextRows, Math.max(column.size(), rows + rows / 2));
            }
            for (; rows < column.size(); rows++) {
                if (!column.isNull(rows)) {
                    append(column.get(rows), rows);
                }
            }
            return new Postings(this);
        }

        private void append(long code, int row) {
            for (int slot = Hashing.slot(code, table.length);
                    table[slot] != 0;
                    slot = (slot + 1) & (table.length - 1)) {
                int place = table[slot] - 1;
                if (keys.get(place) == code) {
                    nextRows[lastRows[place]] = row;
                    lastRows[place] = row;
                    lengths[place]++;
                    return;
                }
            }
            startChain(code, row);
        }

        private void startChain(long code, int row) {
            int place = keys.size();
            if (place == firstRows.length) {
                int capacity = place + place / 2 + 16;
                firstRows = Arrays.copyOf(firstRows, capacity);
                lastRows = Arrays.copyOf(lastRows, capacity);
                lengths = Arrays.copyOf(lengths, capacity);
            }
            if (2 * place == table.length) {
                table = new int[2 * table.length];
                for (int known = 0; known < place; known++) {
                    Hashing.insert(table, keys.get(known), known);
                }
            }
            keys.add(code);
            firstRows[place] = row;
            lastRows[place] = row;
            lengths[place] = 1;
            Hashing.insert(table, code, place);
        }
    }
}
