package io.cutline.view.operator;

/** A bit for the hash code of each key that was added. Unlike a map of the keys, it is small enough for the CPU's cache. */
final class KeyBits {
    private static final int BITS_PER_KEY = 16;

    private final long[] words;
    private int room;

    KeyBits(int expectedKeys) {
        words = new long[Integer.highestOneBit(expectedKeys / (Long.SIZE / BITS_PER_KEY) + 8) * 2];
        room = words.length * (2 * Long.SIZE / BITS_PER_KEY);
    }

    void add(Object key) {
        int bit = bit(key.hashCode());
        room -= mayContain(key.hashCode()) ? 0 : 1;
        words[bit >>> 6 & (words.length - 1)] |= 1L << bit;
    }

    boolean mayContain(int hashCode) {
        int bit = bit(hashCode);
        return (words[bit >>> 6 & (words.length - 1)] >>> bit & 1) != 0;
    }

    boolean isCrowded() {
        return room < 0;
    }

    private static int bit(int hashCode) {
        return (int) ((hashCode * 0x9E3779B97F4A7C15L) >>> 32);
    }
}
