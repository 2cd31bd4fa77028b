package io.cutline.shard.numbering;

import org.apache.lucene.store.ByteArrayDataInput;

/**
 * Writes a bitmap as its edges: the places where a bit differs from the one before. A byte holds the gap to the next edge, and
 * whether another follows at once. So a run takes two bytes, and a lone number or a lone hole one. A chunk with many goes as plain words.
 */
final class Edges {
    private static final int GAPS = 126;

    // Bytes below the first of these are edges.
    private static final int ADVANCE = 2 * GAPS;
    private static final int JUMP = ADVANCE + 1;
    private static final int PLAIN = ADVANCE + 2;

    private static final int CHUNK_WORDS = 64;
    private static final long EVEN_BITS = 0x5555_5555_5555_5555L;

    /** From here on plain words are as short, since some edges come in pairs. */
    private static final int MOST_EDGES_IN_CHUNK = 12 * CHUNK_WORDS;

    /** So few never fill a chunk with edges. */
    static final int FEW_NUMBERS = MOST_EDGES_IN_CHUNK / 2;

    /** Takes the words that are not 0, in order. */
    interface Words {
        void accept(int block, long keys);
    }

    private final Words sink;

    // The words that have been read and not yet given, and their edges. The last may get more.
    private final int[] blocks = new int[CHUNK_WORDS + 1];
    private final long[] edges = new long[CHUNK_WORDS + 1];

    /** All ones while within a run. */
    private long inside;

    private Edges(Words sink) {
        this.sink = sink;
    }

    /** The first of its chunks stands for chunk {@code firstChunk}. */
    static byte[] encode(SparseBits bits, int firstChunk) {
        Bytes out = new Bytes();
        long[] edges = new long[CHUNK_WORDS];
        long carry = 0;
        int last = 0;
        for (int chunk = 0; chunk <= bits.chunks(); chunk++) {
            long used = bits.used(chunk);
            int count = 0;
            long busy = 0;
            // A run may end where the next word begins.
            for (long left = used | used << 1 | carry; left != 0; left &= left - 1) {
                int i = Long.numberOfTrailingZeros(left);
                long word = (used >>> i & 1) == 0 ? 0 : bits.word(chunk * CHUNK_WORDS + i);
                edges[i] = word ^ (word << 1 | carry);
                carry = word >>> 63;
                count += Long.bitCount(edges[i]);
                busy |= (edges[i] | -edges[i]) >>> 63 << i;
            }
            int block = (firstChunk + chunk) * CHUNK_WORDS;
            if (count > MOST_EDGES_IN_CHUNK) {
                writePlain(edges, busy, block, out);
                continue;
            }
            for (; busy != 0; busy &= busy - 1) {
                int i = Long.numberOfTrailingZeros(busy);
                last = writeGaps(edges[i], (block + i) << 6, last, out);
            }
        }
        return out.toArray();
    }

    /** The same bytes for no more than {@link #FEW_NUMBERS}, which rise, without a bitmap as long as the highest. */
    static byte[] encode(int[] numbers) {
        Bytes out = new Bytes();
        int last = 0;
        for (int next = 0; next < numbers.length; ) {
            long carry = 0;
            for (int block = numbers[next] >>> 6;
                    carry != 0 || (next < numbers.length && numbers[next] >>> 6 == block);
                    block++) {
                long word = 0;
                for (; next < numbers.length && numbers[next] >>> 6 == block; next++) {
                    word |= 1L << numbers[next];
                }
                last = writeGaps(word ^ (word << 1 | carry), block << 6, last, out);
                carry = word >>> 63;
            }
        }
        return out.toArray();
    }

    private static void writePlain(long[] edges, long busy, int block, Bytes out) {
        out.put(PLAIN);
        out.putCount(block);
        for (int i = 0; i < CHUNK_WORDS; i++) {
            out.putLong(edges[i] & -(busy >>> i & 1));
        }
    }

    /** Gives the place of the last edge that has a byte. */
    private static int writeGaps(long edges, int firstNumber, int lastBefore, Bytes out) {
        int last = lastBefore;
        for (long left = edges; left != 0; ) {
            int bit = Long.numberOfTrailingZeros(left);
            int pair = (int) (left >>> bit >>> 1) & 1;
            int gap = firstNumber + bit - last;
            left &= ~((1L + 2L * pair) << bit);
            last += gap;
            if (gap >= 3 * GAPS) {
                out.put(JUMP);
                out.putCount(gap / GAPS);
                gap %= GAPS;
            }
            for (; gap >= GAPS; gap -= GAPS) {
                out.put(ADVANCE);
            }
            out.put(2 * gap + pair);
        }
        return last;
    }

    static void decode(byte[] encoded, Words sink) {
        new Edges(sink).read(new ByteArrayDataInput(encoded));
    }

    /** Whether an edge lies in the same word as the one before is hard to predict, so that takes no branch. */
    private void read(ByteArrayDataInput in) {
        int place = 0;
        int last = 0;
        while (!in.eof()) {
            int token = in.readByte() & 0xFF;
            if (token < ADVANCE) {
                place += token >>> 1;
                last = add(last, place >>> 6, (1L + 2L * (token & 1)) << place);
            } else if (token == PLAIN) {
                for (int word = in.readVInt(), end = word + CHUNK_WORDS; word < end; word++) {
                    last = add(last, word, in.readLong());
                }
            } else {
                place += token == ADVANCE ? GAPS : GAPS * in.readVInt();
            }
        }
        give(add(last, blocks[last] + 1, 0));
    }

    /** Takes the position of the last word, and gives it. */
    private int add(int last, int block, long more) {
        long isNew = ((long) blocks[last] - block) >> 63;
        int at = last - (int) isNew;
        edges[at] = (edges[last] & ~isNew) | more;
        blocks[at] = block;
        return at < CHUNK_WORDS ? at : give(at);
    }

    /** Gives the words before the last, which becomes the first. */
    private int give(int last) {
        for (int i = 0; i < last; i++) {
            // Each odd edge, less the even one before it, is the bits between them.
            long keys = (Long.expand(EVEN_BITS << 1, edges[i]) - Long.expand(EVEN_BITS, edges[i])) ^ inside;
            inside = keys >> 63;
            if (keys != 0) {
                sink.accept(blocks[i], keys);
            }
            for (int within = blocks[i] + 1; within < (blocks[i + 1] & (int) inside); within++) {
                sink.accept(within, inside);
            }
        }
        blocks[0] = blocks[last];
        edges[0] = edges[last];
        return 0;
    }
}
