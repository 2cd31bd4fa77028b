package io.cutline.shard.numbering;

import java.util.Arrays;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.BitUtil;

/** Writes the codes of a set's numbers, in their order, and deals the words of a set out by them. No bytes at all mean that every code is 0. */
final class CodeRuns implements Edges.Words {
    /** Pairs of a length and a code. */
    private static final int RUNS = 0;

    /** The first code, from which the rest count up. */
    private static final int RISING = 1;

    /** The lowest code, a width in bits, and how far each code is above the lowest. */
    private static final int PACKED = 2;

    private final byte[] encoded;
    private final ByteArrayDataInput in;
    private final NumberSet.Sink sink;
    private final int form;
    private final int width;
    private int code;
    private int runLeft;
    private long nextBit;

    CodeRuns(byte[] encoded, NumberSet.Sink sink) {
        this.encoded = encoded;
        this.sink = sink;
        in = new ByteArrayDataInput(encoded);
        runLeft = in.eof() ? Integer.MAX_VALUE : 0;
        form = in.eof() ? RUNS : in.readByte();
        code = form == RUNS ? 0 : in.readVInt();
        width = form == PACKED ? in.readByte() : 0;
        nextBit = (long) Byte.SIZE * in.getPosition();
    }

    static byte[] encode(int[] codes, int count) {
        Bytes runs = new Bytes();
        runs.put(RUNS);
        int lowest = Integer.MAX_VALUE;
        int highest = 0;
        boolean rising = true;
        for (int from = 0; from < count; ) {
            int differs = Arrays.mismatch(codes, from, count - 1, codes, from + 1, count);
            int length = differs < 0 ? count - from : differs + 1;
            runs.putCount(length);
            runs.putCount(codes[from]);
            lowest = Math.min(lowest, codes[from]);
            highest = Math.max(highest, codes[from]);
            rising &= length == 1 && codes[from] == codes[0] + from;
            from += length;
        }
        if (highest == 0) {
            return new byte[0];
        }
        int width = Integer.SIZE - Integer.numberOfLeadingZeros(highest - lowest);
        if (!rising && runs.size() <= 2 * Long.BYTES + (long) count * width / Byte.SIZE) {
            return runs.toArray();
        }
        Bytes out = new Bytes();
        out.put(rising ? RISING : PACKED);
        out.putCount(lowest);
        if (!rising) {
            pack(codes, count, lowest, width, out);
        }
        return out.toArray();
    }

    private static void pack(int[] codes, int count, int lowest, int width, Bytes out) {
        out.put(width);
        long held = 0;
        int bits = 0;
        for (int i = 0; i < count; i++) {
            held |= (long) (codes[i] - lowest) << bits;
            for (bits += width; bits >= Byte.SIZE; bits -= Byte.SIZE) {
                out.put((int) held);
                held >>>= Byte.SIZE;
            }
        }
        // A whole word, since each code is read as one.
        out.putLong(held);
    }

    @Override
    public void accept(int block, long keys) {
        if (form == RUNS) {
            dealRuns(block, keys);
            return;
        }
        for (long left = keys; left != 0; left &= left - 1) {
            sink.add(block, Long.lowestOneBit(left), form == RISING ? code++ : code + nextPacked());
        }
    }

    private void dealRuns(int block, long keys) {
        for (long left = keys; left != 0; ) {
            if (runLeft == 0) {
                runLeft = in.readVInt();
                code = in.readVInt();
            }
            long some = runLeft < Long.SIZE ? Long.expand((1L << runLeft) - 1, left) : left;
            runLeft -= Long.bitCount(some);
            sink.add(block, some, code);
            left ^= some;
        }
    }

    private int nextPacked() {
        long word = (long) BitUtil.VH_LE_LONG.get(encoded, (int) (nextBit >>> 3)) >>> (nextBit & 7);
        nextBit += width;
        return (int) (word & ((1L << width) - 1));
    }
}
