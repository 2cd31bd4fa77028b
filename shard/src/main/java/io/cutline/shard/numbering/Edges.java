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

    /** From here on plain words are as short, since some edges come in pairs. */
    private static final int MOST_EDGES_IN_CHUNK = 12 * CHUNK_WORDS;

    /** Takes the words that are not 0, in order. */
    interface Words {
        void accept(int block, long keys);
    }

    private final Words sink;
    private int block;
    private long edges;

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
        ByteArrayDataInput in = new ByteArrayDataInput(encoded);
        Edges set = new Edges(sink);
        int place = 0;
        while (!in.eof()) {
            int token = in.readByte() & 0xFF;
            if (token < ADVANCE) {
                place += token >>> 1;
                set.moveTo(place >>> 6);
                set.edges |= (1L + 2L * (token & 1)) << place;
            } else if (token == PLAIN) {
                for (int word = in.readVInt(), end = word + CHUNK_WORDS; word < end; word++) {
                    set.moveTo(word);
                    set.edges = in.readLong();
                }
            } else {
                place += token == ADVANCE ? GAPS : GAPS * in.readVInt();
            }
        }
        set.moveTo(set.block + 1);
    }

    private void moveTo(int next) {
        if (next == block) {
            return;
        }
        long keys = edges;
        for (int shift = 1; shift < Long.SIZE; shift *= 2) {
            keys ^= keys << shift;
        }
        keys ^= inside;
        inside = keys >> 63;
        if (keys != 0) {
            sink.accept(block, keys);
        }
        for (int within = block + 1; inside != 0 && within < next; within++) {
            sink.accept(within, inside);
        }
        block = next;
        edges = 0;
    }
}
