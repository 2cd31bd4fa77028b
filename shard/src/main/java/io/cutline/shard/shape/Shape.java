package io.cutline.shard.shape;

import org.apache.lucene.util.BitUtil;

/**
 * The marks in a shape, which are bytes that JSON cannot hold. All else is the source's own text.
 *
 * <pre>
 * {"n":12,"note":"x"}    is stored as    {"n":SLOT style f.n SLOT_END,"note":"RUN_END x RUN_START"}
 * </pre>
 *
 * A <i>run</i> is a stretch that many rows are likely to share, and that a segment then stores once. Runs end at the residue and between
 * an array's elements, so neither other values nor other lengths make new ones.
 */
public final class Shape {
    public static final byte RUN_START = 0;
    public static final byte RUN_END = 1;
    public static final byte SLOT_END = 2;
    static final byte SLOT = 3;

    /** As a shape's first byte, says that all the rest is the source. */
    static final byte WHOLE = SLOT_END;

    /** Before a path, names the column that has a row's one value there. */
    public static final String FIELD = "f.";

    /** Before a path, names the column that has a {@link ValueList} of a row's values there, which lie in arrays. */
    public static final String LIST = "n.";

    private static final long EACH_BYTE = 0x0101010101010101L;

    private Shape() {}

    /** Where the first mark of at most {@code highest} is, or else {@code to}. */
    public static int nextMark(byte[] bytes, int from, int to, byte highest) {
        int at = from;
        for (; at + Long.BYTES <= to; at += Long.BYTES) {
            long eight = (long) BitUtil.VH_LE_LONG.get(bytes, at);
            long borrowed = (eight - EACH_BYTE * (highest + 1)) & ~eight & (EACH_BYTE << 7);
            if (borrowed != 0) {
                return at + Long.numberOfTrailingZeros(borrowed) / Byte.SIZE;
            }
        }
        while (at < to && Byte.toUnsignedInt(bytes[at]) > highest) {
            at++;
        }
        return at;
    }
}
