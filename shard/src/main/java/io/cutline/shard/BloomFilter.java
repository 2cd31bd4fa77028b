package io.cutline.shard;

import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.Values;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireOut;
import java.nio.ByteBuffer;

/**
 * Says of a value that it is surely not in a set, or that it may be. Whoever acts on "may be" must compare the real values.
 *
 * <p>A value sets one bit in each half of four adjacent words, so a test misses the CPU's cache once. About one false positive in
 * 5,000 passes, and so does text that shares its 32-bit hash with a member. Once it is filled, any thread may test it.
 */
public final class BloomFilter {
    public static final Codec<BloomFilter> CODEC = new Codec<>() {
        @Override
        public void write(WireOut out, BloomFilter filter) {
            assert filter.to - filter.from == filter.words.length;
            ByteBuffer bytes = ByteBuffer.allocate(filter.sizeInBytes());
            bytes.asLongBuffer().put(filter.words);
            out.writeBytes(bytes.array());
        }

        @Override
        public BloomFilter read(WireIn in) {
            ByteBuffer bytes = ByteBuffer.wrap(in.readBytes());
            long[] words = new long[bytes.remaining() / Long.BYTES];
            bytes.asLongBuffer().get(words);
            return new BloomFilter(words);
        }
    };

    private static final int BITS_PER_KEY = 24;
    private static final int BLOCK_WORDS = 4;
    private static final int MOST_BLOCKS = 1 << 22;
    private static final long SCRAMBLE = 0xD6E8FEB86659FD93L;

    private final long[] words;

    // Only the values whose blocks start in this range of the words can pass.
    private final int from;
    private final int to;

    /** More keys than expected, or than the 45 million that fill its largest size, only let more false positives pass. */
    public BloomFilter(long expectedKeys) {
        this(expectedKeys, BITS_PER_KEY);
    }

    /** With 8 bits a key, one false positive in thirty passes. */
    public BloomFilter(long expectedKeys, int bitsPerKey) {
        this(new long[BLOCK_WORDS * Math.clamp(expectedKeys * bitsPerKey / (BLOCK_WORDS * Long.SIZE), 1, MOST_BLOCKS)]);
    }

    private BloomFilter(long[] words) {
        this(words, 0, words.length);
    }

    private BloomFilter(long[] words, int from, int to) {
        this.words = words;
        this.from = from;
        this.to = to;
    }

    /**
     * Divides the values that pass it into so many batches, by their hashes, and passes only those from one batch up to another. The
     * result is for this node alone.
     */
    public BloomFilter batches(int first, int end, int count) {
        return new BloomFilter(
                words, (int) ((long) words.length * first / count), (int) ((long) words.length * end / count));
    }

    /** How many keys it is made for. */
    public long capacity() {
        return (long) Long.SIZE * (to - from) / BITS_PER_KEY;
    }

    public void addAll(Vector values) {
        // Hashing first leaves a loop that does nothing but touch the filter, so that its cache misses overlap.
        long[] hashes = new long[values.size()];
        Values.hashInto(values, hashes);
        addHashes(hashes);
    }

    /** @param hashes of values, as {@link Values#hash} gives them */
    public void addHashes(long[] hashes) {
        for (long hash : hashes) {
            add(hash);
        }
    }

    public void add(long hash) {
        int block = blockOf(hash);
        for (int i = 0; i < BLOCK_WORDS; i++) {
            words[block + i] |= bits(hash, i);
        }
    }

    /** @param hash of a value, as {@link Values#hash} gives it */
    public boolean mayContain(long hash) {
        int block = blockOf(hash);
        // Nine false positives in ten fail at the first word.
        for (int i = 0; i < BLOCK_WORDS; i++) {
            if ((bits(hash, i) & ~words[block + i]) != 0) {
                return false;
            }
        }
        return block >= from && block < to;
    }

    /** A bit for each of 64 hashes, as {@link #mayContain} would give it. Most are ruled out with no branch to mispredict. */
    public long mayContainEach(long[] hashes) {
        long passing = 0;
        for (int i = 0; i < Long.SIZE; i++) {
            int block = blockOf(hashes[i]);
            passing |= (long) (~(block - from) & (block - to)) >>> 63 << i;
        }
        for (long left = passing; left != 0; left &= left - 1) {
            int i = Long.numberOfTrailingZeros(left);
            long missing = bits(hashes[i], 0) & ~words[blockOf(hashes[i])];
            passing ^= (missing | -missing) >>> 63 << i;
        }
        for (long left = passing; left != 0; left &= left - 1) {
            if (!mayContain(hashes[Long.numberOfTrailingZeros(left)])) {
                passing ^= Long.lowestOneBit(left);
            }
        }
        return passing;
    }

    public int sizeInBytes() {
        return Long.BYTES * words.length;
    }

    private int blockOf(long hash) {
        return BLOCK_WORDS * (int) (((hash >>> Integer.SIZE) * (words.length / BLOCK_WORDS)) >>> Integer.SIZE);
    }

    private static long bits(long hash, int word) {
        long choice = (hash * SCRAMBLE) >>> (24 + 10 * word);
        return (1L << (choice & 31)) | (1L << (32 + ((choice >>> 5) & 31)));
    }
}
