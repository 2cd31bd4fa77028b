package io.cutline.shard.codec;

import io.cutline.core.expr.value.SeededHash;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;

/** Different pieces of one sample, numbered from 0, with how often each was met. */
final class Pieces {
    static final int NONE = -1;

    /** Which pieces collide is a secret of the process. */
    private static final long SCATTER = SeededHash.of(0) | 1;

    private static final int FIRST_SLOTS = 16;

    private byte[] sample;
    private int[] starts = {};
    private int[] lengths = {};
    private int[] uses = {};
    private int size;

    /** A short piece is its own key, and a longer has its hash, made negative. Empty slots have 0. */
    private long[] keys = new long[FIRST_SLOTS];

    private int[] numbers = new int[FIRST_SLOTS];

    Pieces(byte[] sample) {
        this.sample = sample;
    }

    int size() {
        return size;
    }

    int start(int piece) {
        return starts[piece];
    }

    int length(int piece) {
        return lengths[piece];
    }

    int uses(int piece) {
        return uses[piece];
    }

    /** Counts a stretch of the sample, which is not empty. */
    void add(int from, int to, int times) {
        long key = keyOf(sample, from, to);
        int slot = slotOf(key, sample, from, to);
        if (keys[slot] != 0) {
            uses[numbers[slot]] += times;
        } else {
            insert(slot, key, from, to, times);
        }
    }

    private void insert(int slot, long key, int from, int to, int times) {
        if (size == starts.length) {
            starts = ArrayUtil.growExact(starts, keys.length / 2 + 1);
            lengths = ArrayUtil.growExact(lengths, starts.length);
            uses = ArrayUtil.growExact(uses, starts.length);
        }
        starts[size] = from;
        lengths[size] = to - from;
        uses[size] = times;
        keys[slot] = key;
        numbers[slot] = size++;
        if (2 * size > keys.length) {
            grow();
        }
    }

    /** The number of a text, which joins the sample if it is new. Only where the sample began empty. */
    int intern(BytesRef text) {
        long key = keyOf(text.bytes, text.offset, text.offset + text.length);
        int slot = slotOf(key, text.bytes, text.offset, text.offset + text.length);
        if (keys[slot] != 0) {
            return numbers[slot];
        }
        int from = size == 0 ? 0 : starts[size - 1] + lengths[size - 1];
        if (from + text.length > sample.length) {
            sample = Arrays.copyOf(sample, from + from / 2 + text.length);
        }
        System.arraycopy(text.bytes, text.offset, sample, from, text.length);
        insert(slot, key, from, from + text.length, 1);
        return size - 1;
    }

    /** It shares the sample's memory. */
    BytesRef get(int piece, BytesRef into) {
        into.bytes = sample;
        into.offset = starts[piece];
        into.length = lengths[piece];
        return into;
    }

    /** The number of the piece that equals a stretch of any text, or {@link #NONE}. */
    int find(byte[] text, int from, int to) {
        int slot = slotOf(keyOf(text, from, to), text, from, to);
        return keys[slot] == 0 ? NONE : numbers[slot];
    }

    private static long keyOf(byte[] text, int from, int to) {
        int bits = Byte.SIZE * Math.min(to - from, Long.BYTES);
        if (bits == Long.SIZE) {
            return SeededHash.of(text, from, to) | Long.MIN_VALUE;
        }
        long eight = from + Long.BYTES <= text.length
                ? eightAt(text, from)
                : eightAt(Arrays.copyOfRange(text, from, from + Long.BYTES), 0);
        return (1L << bits) | (eight & ((1L << bits) - 1));
    }

    private int slotOf(long key, byte[] text, int from, int to) {
        int slot = homeOf(key);
        while (keys[slot] != 0 && !(keys[slot] == key && (key > 0 || equals(numbers[slot], text, from, to)))) {
            slot = (slot + 1) & (keys.length - 1);
        }
        return slot;
    }

    private int homeOf(long key) {
        return (int) (((key * SCATTER) >>> Integer.SIZE) ^ Math.multiplyHigh(key, SCATTER)) & (keys.length - 1);
    }

    /** Of a stretch that is too long to be its own key. */
    private boolean equals(int piece, byte[] text, int from, int to) {
        int start = starts[piece];
        int end = start + lengths[piece];
        if (end - start != to - from || to - from > 2 * Long.BYTES) {
            return Arrays.equals(sample, start, end, text, from, to);
        }
        return eightAt(sample, start) == eightAt(text, from)
                && eightAt(sample, end - Long.BYTES) == eightAt(text, to - Long.BYTES);
    }

    private static long eightAt(byte[] text, int at) {
        return (long) BitUtil.VH_LE_LONG.get(text, at);
    }

    private void grow() {
        long[] oldKeys = keys;
        int[] oldNumbers = numbers;
        keys = new long[2 * oldKeys.length];
        numbers = new int[keys.length];
        for (int old = 0; old < oldKeys.length; old++) {
            if (oldKeys[old] != 0) {
                int slot = homeOf(oldKeys[old]);
                while (keys[slot] != 0) {
                    slot = (slot + 1) & (keys.length - 1);
                }
                keys[slot] = oldKeys[old];
                numbers[slot] = oldNumbers[old];
            }
        }
    }
}
