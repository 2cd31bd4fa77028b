package io.cutline.shard.codec;

import io.cutline.shard.column.Packing;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;

/** What the codes of one column spell. Two words in a row have a space between them. Any thread may use it. */
final class CodeTable {
    private static final int LENGTH_BITS = 11;
    static final int LONGEST_PIECE = (1 << LENGTH_BITS) - 1;

    private static final int MOST_QUICK_BITS = 13;

    /** A short piece is copied as two longs, so buffers have this much to spare. */
    private static final int SLACK = 2 * Long.BYTES;

    /** By width, where its codes end if each is filled up with zeros to the widest. */
    private final long[] limits = new long[Huffman.WIDEST + 1];

    /** By width, what to add to a code for its place among the pieces. */
    private final int[] offsets = new int[Huffman.WIDEST + 1];

    /** By a code's first bits, the least width that it can have. */
    private final byte[] leastWidths;

    private final int quickBits;

    /** For each, where it starts in the spellings, its length, and a bit that says whether it is a word. */
    private final int[] pieces;

    private final byte[] spellings;

    static void write(Vocabulary vocabulary, Huffman code, DataOutput out) throws IOException {
        int[] counts = new int[Huffman.WIDEST + 1];
        for (byte width : code.widths()) {
            counts[width]++;
        }
        for (int width = 1; width <= Huffman.WIDEST; width++) {
            out.writeVInt(counts[width]);
        }
        BytesRefBuilder spellings = new BytesRefBuilder();
        for (int symbol : code.order()) {
            BytesRef spelling = vocabulary.spelling(symbol);
            out.writeVInt((spelling.length << 1) | (vocabulary.isWord(symbol) ? 1 : 0));
            spellings.append(spelling);
        }
        assert spellings.length() < 1 << (Integer.SIZE - LENGTH_BITS - 1) : "the grains have too much room";
        out.writeBytes(spellings.bytes(), spellings.length());
    }

    CodeTable(DataInput in) throws IOException {
        int symbols = 0;
        for (int width = 1; width <= Huffman.WIDEST; width++) {
            int count = in.readVInt();
            offsets[width] = symbols - (int) (limits[width - 1] >>> (Huffman.WIDEST - width));
            limits[width] = limits[width - 1] + ((long) count << (Huffman.WIDEST - width));
            symbols += count;
        }
        quickBits = Math.min(MOST_QUICK_BITS, Packing.bitsFor(symbols) + 1);
        leastWidths = new byte[1 << quickBits];
        for (int bits = 0, width = 1; bits < leastWidths.length; bits++) {
            width = widthOf((long) bits << (Huffman.WIDEST - quickBits), width);
            leastWidths[bits] = (byte) width;
        }
        pieces = new int[symbols];
        int length = 0;
        for (int i = 0; i < symbols; i++) {
            int lengthAndKind = in.readVInt();
            pieces[i] = (length << (LENGTH_BITS + 1)) | lengthAndKind;
            length += lengthAndKind >>> 1;
        }
        spellings = new byte[length + SLACK];
        in.readBytes(spellings, 0, length);
    }

    private int widthOf(long bits, int least) {
        int width = least;
        while (bits >= limits[width]) {
            width++;
        }
        return width;
    }

    long heapBytes() {
        return 12L * limits.length + leastWidths.length + (long) Integer.BYTES * pieces.length + spellings.length;
    }

    /**
     * Spells the codes between two bits of a file.
     *
     * @param longest no text is longer
     * @param into has its bytes used if there are enough
     */
    void decode(IndexInput file, long fromBit, long toBit, int longest, BytesRef into) throws IOException {
        byte[] out = into.bytes;
        int length = 0;
        int afterWord = 0;
        long window = 0;
        int good = 0;
        for (long bit = fromBit; bit < toBit; ) {
            int width = widthOf(window >>> Integer.SIZE, leastWidths[(int) (window >>> (Long.SIZE - quickBits))]);
            if (width > good) {
                window = BitWriter.read(file, bit);
                good = BitWriter.BITS_READ;
                continue;
            }
            int piece = pieces[offsets[width] + (int) (window >>> (Long.SIZE - width))];
            window <<= width;
            good -= width;
            bit += width;
            int size = (piece >>> 1) & LONGEST_PIECE;
            int start = piece >>> (LENGTH_BITS + 1);
            if (length + size + SLACK >= out.length) {
                long likely = 2L * (length + size) + (toBit - bit) / 2;
                out = Arrays.copyOf(out, (int) Math.min(longest, likely) + SLACK + 1);
            }
            out[length] = ' ';
            length += afterWord & piece;
            afterWord = piece & 1;
            if (size <= SLACK) {
                BitUtil.VH_LE_LONG.set(out, length, (long) BitUtil.VH_LE_LONG.get(spellings, start));
                BitUtil.VH_LE_LONG.set(
                        out, length + Long.BYTES, (long) BitUtil.VH_LE_LONG.get(spellings, start + Long.BYTES));
            } else {
                System.arraycopy(spellings, start, out, length, size);
            }
            length += size;
        }
        into.bytes = out;
        into.length = length;
    }
}
