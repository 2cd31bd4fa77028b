package io.cutline.server.encode;

import java.time.LocalDate;
import java.util.stream.LongStream;
import org.apache.lucene.util.BitUtil;

/** The parts of numbers and times that both protocols spell alike. Each takes a place in an array, as a {@link Cells.Format} does. */
public final class Digits {
    private static final long MICROS_PER_DAY = 86_400_000_000L;
    private static final long FIRST_PLAIN_DAY = LocalDate.of(1, 1, 1).toEpochDay();
    private static final long LAST_PLAIN_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
    private static final int EIGHT_PLACES = 100_000_000;

    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> 10 * power).limit(19).toArray();

    private Digits() {}

    public static int writeInteger(long value, byte[] out, int at) {
        if (value == Long.MIN_VALUE) {
            return Cells.NOT_PLAIN;
        }
        out[at] = '-';
        long magnitude = Math.abs(value);
        int guess = ((Long.SIZE - Long.numberOfLeadingZeros(magnitude | 1)) * 1233) >>> 12;
        int width = guess + (int) ((POWERS_OF_TEN[guess] - 1 - (magnitude | 1)) >>> 63);
        return writeDigits(magnitude, width, out, at + (int) (value >>> 63));
    }

    /** A number that is not negative and has at most so many digits, filled up with zeros. */
    public static int writeDigits(long value, int width, byte[] out, int at) {
        if (width > Long.BYTES) {
            writeDigits(value / EIGHT_PLACES, width - Long.BYTES, out, at);
            BitUtil.VH_BE_LONG.set(out, at + width - Long.BYTES, eightDigits(value % EIGHT_PLACES));
        } else {
            BitUtil.VH_BE_LONG.set(out, at, eightDigits(value) << (Byte.SIZE * (Long.BYTES - width)));
        }
        return at + width;
    }

    /** Halves the number's digits three times, for all the parts at once. Each division is a multiplication and a shift. */
    private static long eightDigits(long value) {
        long fours = (value / 10_000) << 32 | value % 10_000;
        long hundreds = ((fours * 10_486) >>> 20) & 0x0000_007F_0000_007FL;
        long twos = hundreds << 16 | (fours - 100 * hundreds);
        long tens = ((twos * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return (tens << 8 | (twos - 10 * tens)) + 0x3030_3030_3030_3030L;
    }

    /** A decimal of up to 15 digits that reads back as the same double is that double's shortest form. A whole number gets no point. */
    public static int writeShortDouble(double value, byte[] out, int at) {
        double magnitude = Math.abs(value);
        long tenThousandths = Math.round(magnitude * 1e4);
        if (tenThousandths == 0 || magnitude >= 1e11 || tenThousandths / 1e4 != magnitude) {
            return Cells.NOT_PLAIN;
        }
        out[at] = '-';
        int point = writeInteger(tenThousandths / 10_000, out, value < 0 ? at + 1 : at);
        return writeFraction(tenThousandths % 10_000, 4, out, point);
    }

    /** For the years 1 to 9999. */
    public static int writeDate(long epochDay, byte[] out, int at) {
        if (epochDay < FIRST_PLAIN_DAY || epochDay > LAST_PLAIN_DAY) {
            return Cells.NOT_PLAIN;
        }
        LocalDate date = LocalDate.ofEpochDay(epochDay);
        writeDigits(date.getYear(), 4, out, at);
        writePair('-', date.getMonthValue(), out, at + 4);
        return writePair('-', date.getDayOfMonth(), out, at + 7);
    }

    /** The date, a separator, and the time of day without its fraction of a second. */
    public static int writeSeconds(long micros, char separator, byte[] out, int at) {
        int time = writeDate(Math.floorDiv(micros, MICROS_PER_DAY), out, at);
        if (time == Cells.NOT_PLAIN) {
            return time;
        }
        int second = (int) (Math.floorMod(micros, MICROS_PER_DAY) / 1_000_000);
        writePair(separator, second / 3600, out, time);
        writePair(':', second / 60 % 60, out, time + 3);
        return writePair(':', second % 60, out, time + 6);
    }

    /** The same, with its fraction. */
    public static int writeTimestamp(long micros, char separator, byte[] out, int at) {
        int end = writeSeconds(micros, separator, out, at);
        return end == Cells.NOT_PLAIN ? end : writeFraction(Math.floorMod(micros, 1_000_000), 6, out, end);
    }

    /** A character, and then a number below 100 as two digits. */
    public static int writePair(char before, int value, byte[] out, int at) {
        out[at] = (byte) before;
        out[at + 1] = (byte) ('0' + value / 10);
        out[at + 2] = (byte) ('0' + value % 10);
        return at + 3;
    }

    /** A point and up to eight digits after it, without trailing zeros, or nothing if all are zero. */
    private static int writeFraction(long fraction, int places, byte[] out, int at) {
        if (fraction == 0) {
            return at;
        }
        long digits = eightDigits(fraction);
        out[at] = '.';
        BitUtil.VH_BE_LONG.set(out, at + 1, digits << (Byte.SIZE * (Long.BYTES - places)));
        return at + 1 + places - Long.numberOfTrailingZeros(digits & 0x0F0F_0F0F_0F0F_0F0FL) / Byte.SIZE;
    }
}
