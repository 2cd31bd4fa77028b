package io.cutline.core.data;

import io.cutline.core.expr.value.Values;
import io.cutline.core.wire.BitPacking;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireOut;
import java.util.Arrays;
import java.util.Objects;

/**
 * A vector of text on the wire. Coded text of few values goes as those values and packed codes.
 *
 * <p>Otherwise a value that occurred shortly before is sent as the distance to that row. Short values are read as {@link Utf8Text}. A column with a
 * wide value is read as strings, of which the repeats share one.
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
            Utf8Text utf8 = ObjectVector.toUtf8(text);
            if (utf8 != null) {
                write(out, utf8);
            } else {
                write(out, coded == null ? text.values() : coded.spell());
            }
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
            return readSpelled(in, size);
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
        int[] lastRows = lastRowsFor(values.length);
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

    private static void write(WireOut out, Utf8Text text) {
        int[] lastRows = lastRowsFor(text.rows());
        for (int row = 0; row < text.rows(); row++) {
            if (text.isNull(row)) {
                out.writeCount(NULL);
                continue;
            }
            int slot = (int) Values.mix(text.quickHash(row)) & (lastRows.length - 1);
            int last = lastRows[slot];
            lastRows[slot] = row;
            boolean repeat = last < row && text.same(row, last);
            out.writeCount(SPELLED_OUT + (repeat ? row - last : 0));
            if (!repeat) {
                out.writeBytes(text.bytes(), text.start(row), text.length(row));
            }
        }
    }

    /** By a value's hash, the last row that had it. */
    private static int[] lastRowsFor(int rows) {
        return new int[Integer.highestOneBit(Math.clamp(2L * rows, 1, MOST_REMEMBERED))];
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

    /** A single value is as a rule a literal, whose string will be needed. */
    private static ObjectVector readSpelled(WireIn in, int size) {
        if (size <= 1 || size > Utf8Text.MOST_ROWS) {
            return readStrings(in, new Object[size], 0);
        }
        Utf8Text.Builder text = new Utf8Text.Builder(size);
        WireIn.BytesReader adding = text::add;
        for (int row = 0; row < size; row++) {
            int tag = in.readCount();
            if (tag == NULL) {
                text.addNull();
            } else if (tag != SPELLED_OUT) {
                text.repeat(Objects.checkIndex(row - (tag - SPELLED_OUT), row));
            } else if (!in.readBytes(adding)) {
                Object[] values = Arrays.copyOf(text.take().spell(), size);
                values[row] = in.readString();
                return readStrings(in, values, row + 1);
            }
        }
        return new ObjectVector(text.finish());
    }

    private static ObjectVector readStrings(WireIn in, Object[] values, int from) {
        for (int row = from; row < values.length; row++) {
            int tag = in.readCount();
            if (tag != NULL) {
                values[row] = tag == SPELLED_OUT ? in.readString() : values[row - (tag - SPELLED_OUT)];
            }
        }
        return new ObjectVector(Type.TEXT, values);
    }
}
