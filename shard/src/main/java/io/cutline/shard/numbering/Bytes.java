package io.cutline.shard.numbering;

import java.util.Arrays;
import org.apache.lucene.util.BitUtil;

/** A growing array, in the forms that Lucene's {@code DataInput} reads. For one thread. */
final class Bytes {
    private byte[] array = new byte[256];
    private int size;

    int size() {
        return size;
    }

    void put(int value) {
        makeRoom();
        array[size++] = (byte) value;
    }

    void putCount(int count) {
        int rest = count;
        for (; rest > 0x7F; rest >>>= 7) {
            put(rest | 0x80);
        }
        put(rest);
    }

    void putLong(long value) {
        makeRoom();
        BitUtil.VH_LE_LONG.set(array, size, value);
        size += Long.BYTES;
    }

    byte[] toArray() {
        return Arrays.copyOf(array, size);
    }

    private void makeRoom() {
        if (size + Long.BYTES > array.length) {
            array = Arrays.copyOf(array, 2 * array.length);
        }
    }
}
