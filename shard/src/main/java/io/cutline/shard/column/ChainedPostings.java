package io.cutline.shard.column;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * The postings of a column that grows, as chains that run forwards.
 *
 * <p>A builder may go on appending to the shared arrays. It only fills free slots and ends of chains, with keys and rows
 * beyond those known here, so a reader that ignores those needs no lock.
 */
public final class ChainedPostings extends Postings {
    private final int[] table;
    /** A byte for each slot, with one bit for each key that belongs there. It rules out most other codes without a branch. */
    private final byte[] marks;

    private final int[] firstRows;
    private final int[] lengths;
    private final int[] nextRows;

    private ChainedPostings(Builder built) {
        super(built.keys.build(), built.rows, built.keys.dictionary());
        table = built.table;
        marks = built.marks;
        firstRows = built.firstRows;
        lengths = built.lengths;
        nextRows = built.nextRows;
    }

    @Override
    public Lists findEach(long[] codes) {
        int[] found = new int[codes.length];
        int likely = 0;
        for (int i = 0; i < codes.length; i++) {
            int bit = bitOf(codes[i], marks);
            found[likely] = i;
            likely += marks[bit >>> 3] >>> (bit & 7) & 1;
        }
        // The slots are fetched in a loop of their own, so that their cache misses overlap.
        int[] places = new int[likely];
        for (int i = 0; i < likely; i++) {
            places[i] = table[Hashing.slot(codes[found[i]], table.length)];
        }
        int count = 0;
        for (int i = 0; i < likely; i++) {
            found[count] = places[i] == 0 ? -1 : placeOf(codes[found[i]]);
            count += found[count] < 0 ? 0 : 1;
        }
        return lists(found, count);
    }

    @Override
    Lists lists(int[] places, int count) {
        long length = 0;
        for (int i = 0; i < count; i++) {
            length += lengths[places[i]];
            places[i] = firstRows[places[i]];
        }
        return new Lists(places, null, count, length);
    }

    @Override
    public void collect(Lists lists, int from, int to, RowSet into) {
        int end = Math.min(to, rows());
        int[] front = Arrays.copyOf(lists.starts(), lists.count());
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
                    front[advanced] = nextRows[row];
                    advanced += front[advanced] == 0 ? 0 : 1;
                }
            }
            live = advanced;
        }
    }

    /** Writes the rows of one code after another, as many at a time as fit, and tells {@code take} the count. False once that is. */
    public boolean inOrderOf(long[] codes, int[] into, IntPredicate take) {
        if (rows() == 0) {
            return true;
        }
        Lists lists = findEach(codes);
        int count = 0;
        for (int i = 0; i < lists.count(); i++) {
            int row = lists.starts()[i];
            do {
                into[count++] = row;
                if (count == into.length) {
                    if (!take.test(count)) {
                        return false;
                    }
                    count = 0;
                }
                row = nextRows[row];
            } while (row != 0 && row < rows());
        }
        return count == 0 || take.test(count);
    }

    private static int bitOf(long code, byte[] marks) {
        return Hashing.slot(code, (int) Math.min(1 << 30, 8L * marks.length));
    }

    private int placeOf(long code) {
        for (int slot = Hashing.slot(code, table.length); ; slot = (slot + 1) & (table.length - 1)) {
            int place = table[slot] - 1;
            if (place < 0 || place >= keys.size()) {
                return -1;
            }
            if (keys.get(place) == code) {
                return place;
            }
        }
    }

    @Override
    public long bytes() {
        return keys.bytes()
                + marks.length
                + (long) Integer.BYTES * (table.length + firstRows.length + lengths.length + nextRows.length);
    }

    /** Follows a column as it grows, for one thread at a time. */
    public static final class Builder {
        private final Codes.Builder keys;
        private int rows;
        private int[] table = new int[16];
        private byte[] marks = new byte[16];
        private int[] firstRows = {};
        private int[] lastRows = {};
        private int[] lengths = {};
        private int[] nextRows = {};

        public Builder(Dictionary dictionary) {
            keys = new Codes.Builder(16, dictionary);
        }

        public ChainedPostings catchUp(Codes column) {
            if (nextRows.length < column.size()) {
                nextRows = Arrays.copyOf(nextRows, Math.max(column.size(), rows + rows / 2));
            }
            for (; rows < column.size(); rows++) {
                if (!column.isNull(rows)) {
                    append(column.get(rows), rows);
                }
            }
            return new ChainedPostings(this);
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
                marks = new byte[table.length];
                for (int known = 0; known < place; known++) {
                    insert(keys.get(known), known);
                }
            }
            keys.add(code);
            firstRows[place] = row;
            lastRows[place] = row;
            lengths[place] = 1;
            insert(code, place);
        }

        private void insert(long code, int place) {
            Hashing.insert(table, code, place);
            int bit = bitOf(code, marks);
            marks[bit >>> 3] |= (byte) (1 << (bit & 7));
        }
    }
}
