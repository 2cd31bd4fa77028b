package io.cutline.core.data;

import io.cutline.core.wire.BitPacking;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireOut;
import java.util.Objects;

/**
 * A vector of text on the wire. Coded text of few values goes as those values and packed codes.
 *
 * <p>Otherwise a value that occurred shortly before is sent as the distance to that row, and the reader
 * shares one string between them. That saves bytes, and above all the cache misses of everything that reads the column.
 */
final class TextCodec {
    private static final int MOST_REMEMBERED = 1024;
    private static final int FETCHED_AT_ONCE = 128;
    private static final int NULL = 0;
    private static final int SPELLED_OUT = 1;

    private TextCodec() {}

    static void write(WireOut out, ObjectVector text) {
        CodedText coded = ObjectVector.codesOf(text);
        boolean few = text.size() > 1 && coded != null && coded.hasFewValues();
        if (text.size() > 1) {
            out.writeBoolean(few);
        }
        if (!few) {
            write(out, coded == null ? text.values() : coded.spell());
            return;
        }
        Vocabulary used = new Vocabulary();
        int[] codes = new int[text.size()];
        used.recode(coded, codes, 0);
        out.writeCount(used.size());
        for (int code = 0; code < used.size(); code++) {
            out.writeString(used.value(code));
        }
        BitPacking.write(out, codes, 0, codes.length);
    }

    static ObjectVector read(WireIn in, int size) {
        if (size <= 1 || !in.readBoolean()) {
            return new ObjectVector(Type.TEXT, readSpelled(in, size));
        }
        Vocabulary used = new Vocabulary();
        for (int left = in.readLength(); left > 0; left--) {
            used.add(in.readString());
        }
        int[] codes = new int[size];
        BitPacking.read(in, codes, 0, size);
        for (int code : codes) {
            Objects.checkIndex(code - TextDictionary.NONE, used.size() + 1);
        }
        return new ObjectVector(new CodedText(used, codes));
    }

    private static void write(WireOut out, Object[] values) {
        int[] lastRows = new int[Integer.highestOneBit(Math.clamp(2L * values.length, 1, MOST_REMEMBERED))];
        for (int row = 0; row < values.length; row++) {
            if (row % FETCHED_AT_ONCE == 0) {
                out.makeRoom(length(values, row, Math.min(values.length, row + FETCHED_AT_ONCE)));
            }
            if (values[row] instanceof String text) {
                int hash = text.hashCode();
                int slot = (hash ^ (hash >>> 16)) & (lastRows.length - 1);
                int last = lastRows[slot];
                lastRows[slot] = row;
                boolean repeat = last < row && text.equals(values[last]);
                out.writeCount(SPELLED_OUT + (repeat ? row - last : 0));
                if (!repeat) {
                    out.writeString(text);
                }
            } else {
                out.writeCount(NULL);
            }
        }
    }

    /** In characters. Asking fetches the strings from memory in a loop where those misses overlap. */
    private static int length(Object[] values, int from, int to) {
        long length = 0;
        for (int row = from; row < to; row++) {
            length += values[row] instanceof String text ? text.length() : 0;
        }
        // Wide values may well be repeats, which need no room.
        return (int) Math.min(length, Batch.TARGET_BYTES);
    }

    private static Object[] readSpelled(WireIn in, int size) {
        Object[] values = new Object[size];
        for (int row = 0; row < size; row++) {
            int tag = in.readCount();
            if (tag != NULL) {
                values[row] = tag == SPELLED_OUT ? in.readString() : values[row - (tag - SPELLED_OUT)];
            }
        }
        return values;
    }
}
