package io.cutline.shard.shape;

import java.util.stream.LongStream;
import org.apache.lucene.util.BytesRefBuilder;

/** Numbers that are not negative, as decimal text in bytes. */
public final class Digits {
    /** A long holds any number of so many. */
    public static final int MOST = 18;

    private static final long[] POWERS =
            LongStream.iterate(1, power -> 10 * power).limit(MOST + 1).toArray();

    private Digits() {}

    public static long tenTo(int power) {
        return POWERS[power];
    }

    public static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }

    /** Where the digits that start at {@code from} end. */
    public static int end(byte[] text, int from, int to) {
        int at = from;
        while (at < to && isDigit(text[at])) {
            at++;
        }
        return at;
    }

    public static long parse(byte[] text, int from, int to) {
        long number = 0;
        for (int at = from; at < to; at++) {
            number = 10 * number + text[at] - '0';
        }
        return number;
    }

    /** Zero has none. */
    static int count(long number) {
        // 1233 / 4096 is just under the logarithm of two.
        int least = ((Long.SIZE - Long.numberOfLeadingZeros(number)) * 1233) >>> 12;
        return least <= MOST && number >= POWERS[least] ? least + 1 : least;
    }

    /** With zeros in front, up to {@code width} digits. */
    public static void append(long number, int width, BytesRefBuilder out) {
        int from = out.length();
        int to = from + Math.max(width, count(number));
        out.grow(to);
        out.setLength(to);
        byte[] bytes = out.bytes();
        long left = number;
        for (int at = to - 1; at >= from; at--, left /= 10) {
            bytes[at] = (byte) ('0' + left % 10);
        }
    }
}
