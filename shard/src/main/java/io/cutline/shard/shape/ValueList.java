package io.cutline.shard.shape;

import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** Reads the values that one row has at one path, which are kept as one string of bytes. */
public final class ValueList {
    private static final byte NULL = 0;
    private static final byte NUMBER = 1;
    private static final byte TEXT = 2;

    /** A count follows. Wire level 8 brought it. */
    private static final byte NULLS = 3;

    private static final int SHORTEST_RUN = 16;

    private final byte[] bytes;
    private final int end;
    private int at;
    private int nullsLeft;

    public ValueList(BytesRef list) {
        bytes = list.bytes;
        at = list.offset;
        end = list.offset + list.length;
    }

    public boolean hasNext() {
        return at < end || nullsLeft > 0;
    }

    /** At most what the nulls before so many values take. */
    public static long mostBytesOfNulls(int values) {
        return (long) SHORTEST_RUN * values;
    }

    /** Passes over nulls. False if nothing else is left. */
    public boolean nextValue(Cell.Value into) {
        while (at < end) {
            nullsLeft = 0;
            if (next(into)) {
                return true;
            }
        }
        return false;
    }

    /** False for a null. A text shares the list's bytes. */
    public boolean next(Cell.Value into) {
        if (nullsLeft > 0) {
            nullsLeft--;
            return false;
        }
        byte kind = bytes[at++];
        if (kind == NULLS) {
            nullsLeft = (int) readUnsigned() - 1;
        }
        if (kind != TEXT) {
            return kind == NUMBER && into.set(BitUtil.zigZagDecode(readUnsigned()));
        }
        int length = (int) readUnsigned();
        at += length;
        return into.set(new BytesRef(bytes, at - length, length));
    }

    private long readUnsigned() {
        long number = 0;
        for (int shift = 0; ; shift += 7) {
            number |= (bytes[at] & 0x7FL) << shift;
            if (bytes[at++] >= 0) {
                return number;
            }
        }
    }

    /** Takes the values in the order in which the source has them. */
    public static final class Builder {
        private final BytesRefBuilder bytes = new BytesRefBuilder();

        public void addNulls(int count) {
            if (count >= SHORTEST_RUN) {
                add(NULLS, count);
                return;
            }
            for (int i = 0; i < count; i++) {
                bytes.append(NULL);
            }
        }

        public void addNumber(long code) {
            add(NUMBER, BitUtil.zigZagEncode(code));
        }

        public void addText(BytesRef utf8) {
            add(TEXT, utf8.length);
            bytes.append(utf8);
        }

        /** It shares the builder's bytes. */
        public BytesRef get() {
            return bytes.get();
        }

        private void add(byte kind, long unsigned) {
            bytes.append(kind);
            long left = unsigned;
            for (; (left & ~0x7FL) != 0; left >>>= 7) {
                bytes.append((byte) (left | 0x80));
            }
            bytes.append((byte) left);
        }
    }
}
