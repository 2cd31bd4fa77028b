package io.cutline.shard.shape;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOFunction;

/** Finds columns by their names as bytes. Rows mostly name them in one order, so it first tries the one that came next last time. */
final class Slots {
    /** Keys may be data, so only so many are remembered as naming no column. */
    private static final int MOST_REMEMBERED = 4096;

    private final IOFunction<String, Cell> cells;
    private final Map<BytesRef, Slot> byName = new HashMap<>();
    private final Slot start = new Slot(BytesRef.EMPTY_BYTES, null, false);
    private Slot last = start;
    private long pass;

    final class Slot {
        private final byte[] name;
        private final Cell cell;
        private final boolean isList;
        private Slot next = start;
        private ValueList list;
        private long listPass = -1;

        /** What last fitted a number here, or null. */
        Style style;

        private Slot(byte[] name, Cell cell, boolean isList) {
            this.name = name;
            this.cell = cell;
            this.isList = isList;
        }

        boolean isUnread() {
            return Cell.UNREAD.equals(cell);
        }

        /** The row's value, or of a list the next that is not null. False if there is none. */
        boolean take(Cell.Value into) throws IOException {
            return cell != null && (isList ? takeFromList(into) : cell.read(into));
        }

        private boolean takeFromList(Cell.Value into) throws IOException {
            if (listPass != pass) {
                listPass = pass;
                list = cell.read(into) && into.text() != null && into.text().length > 0
                        ? new ValueList(into.text())
                        : null;
            }
            boolean found = list != null && list.nextValue(into);
            list = found && list.hasNext() ? list : null;
            return found;
        }
    }

    Slots(IOFunction<String, Cell> cells) {
        this.cells = cells;
    }

    /** Before each pass over a row. */
    void rewind() {
        last = start;
        pass++;
    }

    Slot find(byte[] bytes, int from, int to) throws IOException {
        Slot guess = last.next;
        if (guess == null || !Arrays.equals(guess.name, 0, guess.name.length, bytes, from, to)) {
            guess = byName.get(new BytesRef(bytes, from, to - from));
        }
        if (guess == null) {
            String name = new String(bytes, from, to - from, StandardCharsets.UTF_8);
            guess = new Slot(Arrays.copyOfRange(bytes, from, to), cells.apply(name), name.startsWith(Shape.LIST));
            if (guess.cell == null && byName.size() >= MOST_REMEMBERED) {
                return guess;
            }
            byName.put(new BytesRef(guess.name), guess);
        }
        last.next = guess;
        last = guess;
        return guess;
    }
}
