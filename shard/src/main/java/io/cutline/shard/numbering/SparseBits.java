package io.cutline.shard.numbering;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/**
 * A bitmap that knows which of its words are in use, so that no pass over it costs anything for the rest. In a useful order those are
 * nearly all. For one thread, which may fill it again and again.
 */
final class SparseBits {
    private long[] own = {};

    /** Those that are not in use may hold anything. */
    private long[] words = own;

    /** A bit for each word. A <i>chunk</i> is the 64 words that one of these stands for. */
    private long[] used = {};

    private int chunks;

    /** Empties it, with room for so many words. */
    void reset(int size) {
        chunks = Math.ceilDiv(size, Long.SIZE);
        own = ArrayUtil.growNoCopy(own, chunks * Long.SIZE);
        used = ArrayUtil.growNoCopy(used, chunks);
        words = own;
        Arrays.fill(used, 0, chunks, 0);
    }

    /** Starts from these bits, without a copy. Nothing may be added before a {@link #rewrite} or a {@link #truncate}. */
    void borrow(long[] bits) {
        reset(bits.length);
        words = bits;
        Arrays.fill(used, 0, chunks, -1);
        used[chunks - 1] >>>= -bits.length;
    }

    /** Gives the words as they are. The caller then {@linkplain #put puts} or {@linkplain #drop drops} each that is in use. */
    long[] rewrite() {
        long[] before = words;
        words = own;
        return before;
    }

    void put(int word, long bits) {
        words[word] = bits;
    }

    /** Takes some words of a chunk out of use. */
    void drop(int chunk, long some) {
        used[chunk] &= ~some;
    }

    int chunks() {
        return chunks;
    }

    /** Which of its words are in use. None past the end. */
    long used(int chunk) {
        return chunk < chunks ? used[chunk] : 0;
    }

    /** For one that is in use. */
    long word(int word) {
        return words[word];
    }

    void add(int word, long bits) {
        words[word] = (words[word] & -(used[word >>> 6] >>> word & 1)) | bits;
        used[word >>> 6] |= 1L << word;
    }

    void add(int bit) {
        add(bit >>> 6, 1L << bit);
    }

    /** Gives the words that are not 0, in order, from one on. */
    void forEachFrom(int firstWord, Edges.Words out) {
        long wanted = -1L << firstWord;
        for (int chunk = firstWord >>> 6; chunk < chunks; chunk++, wanted = -1) {
            for (long left = used[chunk] & wanted; left != 0; left &= left - 1) {
                int word = chunk << 6 | Long.numberOfTrailingZeros(left);
                if (words[word] != 0) {
                    out.accept(word, words[word]);
                }
            }
        }
    }

    /** Clears this bit, and all above it. */
    @SuppressWarnings("ReferenceEquality")
    void truncate(int bit) {
        int word = bit >>> 6;
        long[] before = rewrite();
        if (before != own) {
            System.arraycopy(before, 0, own, 0, word + 1);
        }
        words[word] &= (1L << bit) - 1;
        used[word >>> 6] &= (2L << word) - 1;
        Arrays.fill(used, (word >>> 6) + 1, chunks, 0);
    }

    void copyFrom(SparseBits other) {
        reset(other.chunks * Long.SIZE);
        other.forEachFrom(0, this::add);
    }

    int count() {
        int count = 0;
        for (int chunk = 0; chunk < chunks; chunk++) {
            for (long left = used[chunk]; left != 0; left &= left - 1) {
                count += Long.bitCount(words[chunk << 6 | Long.numberOfTrailingZeros(left)]);
            }
        }
        return count;
    }

    /** One more than the highest bit that is set, or 0. */
    int end() {
        for (int chunk = chunks - 1; chunk >= 0; chunk--) {
            for (long left = used[chunk]; left != 0; left ^= Long.highestOneBit(left)) {
                int word = chunk << 6 | (63 - Long.numberOfLeadingZeros(left));
                if (words[word] != 0) {
                    return (word + 1) * Long.SIZE - Long.numberOfLeadingZeros(words[word]);
                }
            }
        }
        return 0;
    }
}
