package io.cutline.joinindex.slab;

import java.util.function.IntConsumer;
import org.apache.lucene.util.ArrayUtil;

/** A set of small numbers that, unlike a {@link java.util.BitSet}, gives its words, and that a racing reader cannot break. */
final class GrowingBits {
    private long[] words;

    GrowingBits() {
        this(new long[0]);
    }

    GrowingBits(long[] words) {
        this.words = words;
    }

    long word(int word) {
        long[] all = words;
        return word < all.length ? all[word] : 0;
    }

    boolean has(int number) {
        return (word(number >>> 6) >>> number & 1) != 0;
    }

    void add(int number) {
        words = ArrayUtil.grow(words, (number >>> 6) + 1);
        words[number >>> 6] |= 1L << number;
    }

    void remove(int number) {
        if (has(number)) {
            words[number >>> 6] &= ~(1L << number);
        }
    }

    /** In rising order. */
    void forEach(IntConsumer each) {
        for (int word = 0; word < words.length; word++) {
            for (long left = words[word]; left != 0; left &= left - 1) {
                each.accept(word << 6 | Long.numberOfTrailingZeros(left));
            }
        }
    }

    long[] toWords() {
        return words.clone();
    }

    long bytes() {
        return 8L * words.length;
    }
}
