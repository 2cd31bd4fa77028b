package io.cutline.server.encode;

import org.apache.lucene.util.BitUtil;

/** The ASCII characters that a format may have to escape or refuse: all those below some one, and three more. */
public record ByteSet(int below, char first, char second, char third) {
    private static final long ONES = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = ONES << 7;

    public boolean has(int character) {
        return (character >= 0 && character < below) || character == first || character == second || character == third;
    }

    /** It tests eight bytes at once. A byte borrows from its high bit if it is below what is taken from it. */
    boolean anyIn(byte[] bytes, int from, int to) {
        long found = 0;
        int at = from;
        for (; at + Long.BYTES <= to; at += Long.BYTES) {
            long word = (long) BitUtil.VH_LE_LONG.get(bytes, at);
            found |= ~word
                    & ((word - ONES * below)
                            | ((word ^ ONES * first) - ONES)
                            | ((word ^ ONES * second) - ONES)
                            | ((word ^ ONES * third) - ONES));
        }
        for (; at < to; at++) {
            found |= has(bytes[at]) ? HIGH_BITS : 0;
        }
        return (found & HIGH_BITS) != 0;
    }
}
