package io.cutline.shard.codec;

import io.cutline.shard.shape.Digits;
import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.MathUtil;
import org.apache.lucene.util.NumericUtils;

/**
 * How some neighbouring numbers are packed: each is its distance from a line, in steps, in exactly the bits that the farthest needs.
 *
 * @param rise of the line over a full block, in steps
 * @param decimals unless it is {@link #WHOLE}, the numbers are codes of doubles with so many decimals, and their digits are packed
 */
record NumberBlock(int width, long base, long step, long rise, int decimals) {
    static final int SHIFT = 9;
    static final int SIZE = 1 << SHIFT;

    /** Of what {@link #write} writes. */
    static final int MOST_BYTES = 32;

    private static final int WHOLE = -1;
    private static final int MOST_DECIMALS = 9;

    /** The codes of two doubles with few digits are further apart. */
    private static final int LEAST_WIDTH_OF_DOUBLES = 24;

    /** Beyond this, a line's arithmetic would overflow. */
    private static final int MOST_SLOPED_WIDTH = 52;

    private record Range(long low, int width) {
        static Range around(long rise, long[] numbers, int count) {
            long low = Long.MAX_VALUE;
            long high = Long.MIN_VALUE;
            for (int i = 0; i < count; i++) {
                low = Math.min(low, numbers[i] - line(rise, i));
                high = Math.max(high, numbers[i] - line(rise, i));
            }
            return new Range(low, Long.SIZE - Long.numberOfLeadingZeros(high - low));
        }
    }

    /** Replaces the numbers by what is to be packed. */
    static NumberBlock fit(long[] numbers, int count) {
        Range all = Range.around(0, numbers, count);
        if (all.width == 0) {
            return constant(all.low);
        }
        int decimals = all.width < LEAST_WIDTH_OF_DOUBLES ? WHOLE : toDigits(numbers, count);
        all = decimals == WHOLE ? all : Range.around(0, numbers, count);
        long step = all.width == Long.SIZE ? 1 : commonStep(numbers, count, all.low);
        long anyBits = 0;
        for (int i = 0; i < count; i++) {
            numbers[i] = step == 1 ? numbers[i] - all.low : (numbers[i] - all.low) / step;
            anyBits |= numbers[i];
        }
        int width = Long.SIZE - Long.numberOfLeadingZeros(anyBits);
        long rise = (numbers[count - 1] - numbers[0]) * SIZE / (count - 1);
        Range sloped = Range.around(rise, numbers, count);
        if (width > MOST_SLOPED_WIDTH || sloped.width >= width) {
            return new NumberBlock(width > BitWriter.BITS_READ ? Long.SIZE : width, all.low, step, 0, decimals);
        }
        for (int i = 0; i < count; i++) {
            numbers[i] -= sloped.low + line(rise, i);
        }
        return new NumberBlock(sloped.width, all.low + step * sloped.low, step, rise, decimals);
    }

    static NumberBlock constant(long number) {
        return new NumberBlock(0, number, 0, 0, WHOLE);
    }

    private static long commonStep(long[] numbers, int count, long low) {
        long step = 0;
        for (int i = 0; i < count && step != 1; i++) {
            if (step == 0 || (numbers[i] - low) % step != 0) {
                step = MathUtil.gcd(step, numbers[i] - low);
            }
        }
        return step;
    }

    /** Replaces the codes by their digits, if some number of decimals gives them all back. */
    private static int toDigits(long[] codes, int count) {
        for (int decimals = 0; decimals <= MOST_DECIMALS; decimals++) {
            int fitting = 0;
            while (fitting < count && codeOf(digitsOf(codes[fitting], decimals), decimals) == codes[fitting]) {
                fitting++;
            }
            if (fitting == count) {
                for (int i = 0; i < count; i++) {
                    codes[i] = digitsOf(codes[i], decimals);
                }
                return decimals;
            }
        }
        return WHOLE;
    }

    private static long digitsOf(long code, int decimals) {
        return Math.round(NumericUtils.sortableLongToDouble(code) * Digits.tenTo(decimals));
    }

    private static long codeOf(long digits, int decimals) {
        return NumericUtils.doubleToSortableLong((double) digits / Digits.tenTo(decimals));
    }

    private static long line(long rise, int place) {
        return (rise * place) >> SHIFT;
    }

    long number(int place, long packed) {
        long number = base + step * (line(rise, place) + packed);
        return decimals == WHOLE ? number : codeOf(number, decimals);
    }

    void write(DataOutput out) throws IOException {
        out.writeByte((byte) width);
        out.writeZLong(base);
        out.writeVLong(step);
        out.writeZLong(rise);
        out.writeByte((byte) decimals);
    }

    static NumberBlock read(DataInput in) throws IOException {
        return new NumberBlock(in.readByte(), in.readZLong(), in.readVLong(), in.readZLong(), in.readByte());
    }
}
