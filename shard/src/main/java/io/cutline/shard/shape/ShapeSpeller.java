package io.cutline.shard.shape;

import java.io.IOException;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IOFunction;

/** Makes sources of shapes. For one thread. */
public final class ShapeSpeller {
    private final Cell.Value value = new Cell.Value();
    private final Slots slots;

    /** @param cells by a column's name, or null if there is no such column */
    public ShapeSpeller(IOFunction<String, Cell> cells) {
        slots = new Slots(cells);
    }

    /** Appends the source of the row that the cells are at. False if the row lacks a value that the shape names. */
    public boolean spell(BytesRef shape, BytesRefBuilder out) throws IOException {
        byte[] bytes = shape.bytes;
        int end = shape.offset + shape.length;
        if (shape.length > 0 && bytes[shape.offset] == Shape.WHOLE) {
            out.append(bytes, shape.offset + 1, shape.length - 1);
            return true;
        }
        slots.rewind();
        for (int at = shape.offset; at < end; ) {
            int mark = Shape.nextMark(bytes, at, end, Shape.SLOT);
            out.append(bytes, at, mark - at);
            if (mark < end && bytes[mark] == Shape.SLOT) {
                Style style = Style.read(bytes, mark + 1);
                int name = mark + 1 + Style.BYTES;
                mark = Shape.nextMark(bytes, name, end, Shape.SLOT_END);
                if (!fill(slots.find(bytes, name, mark), style, out)) {
                    return false;
                }
            }
            at = mark + 1;
        }
        // A wide text should not outlive its row.
        value.set(0);
        return true;
    }

    private boolean fill(Slots.Slot slot, Style style, BytesRefBuilder out) throws IOException {
        if (slot.isUnread()) {
            if (!style.equals(Style.SKIPPED) && out.byteAt(out.length() - 1) != '"') {
                out.append((byte) '0');
            }
            return true;
        }
        boolean found = slot.take(value);
        if (found) {
            style.spell(value, out);
        }
        return found;
    }
}
