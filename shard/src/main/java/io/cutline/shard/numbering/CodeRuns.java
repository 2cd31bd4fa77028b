package io.cutline.shard.numbering;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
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

    /** Before any of those: how many codes there are, and what each stands for. */
    private static final int MAPPED = 3;

    /** About what a run takes beyond a packed code. */
    private static final int BITS_PER_RUN = 12;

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
        in = new ByteArrayDataInput(encoded);
        this.sink = throughMaps(sink);
        runLeft = in.eof() ? Integer.MAX_VALUE : 0;
        form = in.eof() ? RUNS : in.readByte();
        code = form == RUNS ? 0 : in.readVInt();
        width = form == PACKED ? in.readByte() : 0;
        nextBit = (long) Byte.SIZE * in.getPosition();
    }

    private NumberSet.Sink throughMaps(NumberSet.Sink last) {
        if (in.eof() || encoded[in.getPosition()] != MAPPED) {
            return last;
        }
        in.skipBytes(1);
        int[] map = new int[in.readVInt()];
        Arrays.setAll(map, _ -> in.readVInt());
        return throughMaps((block, keys, own) -> last.add(block, keys, map[own]));
    }

    /** The same codes, to be read as their entries in a map. It does not open them. */
    static byte[] mapped(byte[] encoded, int[] map) {
        if (Arrays.stream(map).allMatch(code -> code == 0)) {
            return new byte[0];
        }
        Bytes out = new Bytes();
        out.put(MAPPED);
        out.putCount(map.length);
        Arrays.stream(map).forEach(out::putCount);
        byte[] head = out.toArray();
        return ByteBuffer.allocate(head.length + encoded.length)
                .put(head)
                .put(encoded)
                .array();
    }

    /** @param recode gives the code to write for each of these, and the same each time */
    static byte[] encode(int[] codes, int count, IntUnaryOperator recode) {
        int lowest = Integer.MAX_VALUE;
        int highest = 0;
        int runs = 0;
        boolean rising = true;
        for (int from = 0; from < count; from = endOfRun(codes, from, count), runs++) {
            int code = recode.applyAsInt(codes[from]);
            rising &= runs == 0 || code == highest + 1;
            lowest = Math.min(lowest, code);
            highest = Math.max(highest, code);
        }
        if (highest == 0) {
            return new byte[0];
        }
        int width = Integer.SIZE - Integer.numberOfLeadingZeros(highest - lowest);
        Bytes out = new Bytes();
        if (rising && runs == count) {
            out.put(RISING);
            out.putCount(lowest);
        } else if ((runs - 1L) * (BITS_PER_RUN + width) <= (long) count * width) {
            out.put(RUNS);
            for (int from = 0, to; from < count; from = to) {
                to = endOfRun(codes, from, count);
                out.putCount(to - from);
                out.putCount(recode.applyAsInt(codes[from]));
            }
        } else {
            out.put(PACKED);
            out.putCount(lowest);
            pack(codes, count, recode, lowest, width, out);
        }
        return out.toArray();
    }

    private static int endOfRun(int[] codes, int from, int count) {
        if (from + 1 == count || codes[from + 1] != codes[from]) {
            return from + 1;
        }
        int differs = Arrays.mismatch(codes, from, count - 1, codes, from + 1, count);
        return differs < 0 ? count : from + differs + 1;
    }

    private static void pack(int[] codes, int count, IntUnaryOperator recode, int lowest, int width, Bytes out) {
        out.put(width);
        long held = 0;
        int bits = 0;
        for (int i = 0; i < count; i++) {
            long code = recode.applyAsInt(codes[i]) - (long) lowest;
            held |= code << bits;
            bits += width;
            if (bits >= Long.SIZE) {
                out.putLong(held);
                bits -= Long.SIZE;
                held = code >>> (width - bits);
            }
        }
        out.putLong(held);
        // Each code is read as a whole word.
        out.putLong(0);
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
