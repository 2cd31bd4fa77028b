package io.cutline.shard.scan;

import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.value.Values;
import io.cutline.core.memory.Reservation;
import io.cutline.shard.Scanner;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.SharedField;
import java.util.BitSet;

/** For a sort by a keyword. Its codes have no order, but a bound only tightens, so a code that has once been beyond it stays so. */
final class TextBound implements Scan.Sieve, AutoCloseable {
    /** Clearing a bit for each of so many codes takes about as long as comparing one value. */
    private static final int CODES_PER_COMPARISON = 512;

    private final SharedField field;
    private final SortKey key;
    private final Scanner.Rows sink;
    private final Reservation room;
    private final long[] read = new long[Scan.RUN_ROWS];
    private final BitSet beyond = new BitSet();
    private Slice current;
    private Codes codes;
    private Dictionary dictionary;
    private long comparisons;

    TextBound(SharedField field, SortKey key, Scanner.Rows sink) {
        this.field = field;
        this.key = key;
        this.sink = sink;
        room = new Reservation(sink.memory());
    }

    @Override
    public int keep(Slice slice, int[] rows, int count) {
        if (!(sink.bound() instanceof String bound) || !hasCodes(slice)) {
            return count;
        }
        codes.read(rows, count, read, 0);
        boolean hasNulls = codes.hasNulls();
        int kept = 0;
        for (int i = 0; i < count; i++) {
            if ((hasNulls && codes.isNull(rows[i])) ? key.nullsFirst() : isWithin((int) read[i], bound)) {
                rows[kept++] = rows[i];
            }
        }
        room.cover(beyond.size() / Byte.SIZE);
        return kept;
    }

    private boolean hasCodes(Slice slice) {
        if (!slice.equals(current)) {
            current = slice;
            codes = slice.codes(field);
            if (codes != null && !codes.dictionary().equals(dictionary)) {
                dictionary = codes.dictionary();
                beyond.clear();
            }
        }
        return codes != null;
    }

    private boolean isWithin(int code, String bound) {
        if (beyond.get(code)) {
            return false;
        }
        int order = Values.compareText(dictionary.value(code), bound);
        boolean within = key.descending() ? order >= 0 : order <= 0;
        if (++comparisons > code / CODES_PER_COMPARISON && !within) {
            beyond.set(code);
        }
        return within;
    }

    @Override
    public void close() {
        room.close();
    }
}
