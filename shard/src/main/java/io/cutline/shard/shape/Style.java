package io.cutline.shard.shape;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.NumericUtils;

/**
 * One way to spell a column's value. Stored sources depend on every byte that a style gives, for every value, so none may ever
 * change, nor lean on a library's way of printing. A style that does not suit a value gives nothing.
 *
 * @param digits after the point. A number has at least so many
 * @param detail as its kind says
 */
record Style(byte kind, int digits, int detail) {
    static final int BYTES = 3;

    /** Passes over a value of a list. */
    static final Style SKIPPED = new Style((byte) '-', 0, 0);

    /** Its detail is for {@link Escapes}. */
    static final byte TEXT = 'T';

    /** The code, with its point moved left by the detail. */
    static final byte SCALED = 'N';

    /** A double, in the fewest digits that give it back, if those are few enough to be exact in a double themselves. */
    static final byte SHORTEST = 'D';

    /** A double's exact value, rounded. */
    static final byte ROUNDED = 'R';

    static final byte FLAG = 'B';

    /** Microseconds since 1970, as 2024-01-06. */
    static final byte DAY = 'Y';

    /** The same as 2024-01-06T10:20:30, without its zone. The detail is the zone's offset in quarter hours, plus {@link #UTC}. */
    static final byte TIME = 'I';

    static final byte SPACED_TIME = 'S';
    static final int UTC = 72;

    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
    private static final int DIGITS_OF_NANOS = 9;
    private static final BytesRef TRUE = new BytesRef("true");
    private static final BytesRef FALSE = new BytesRef("false");

    static Style read(byte[] shape, int at) {
        return new Style(shape[at], shape[at + 1] - ' ', Byte.toUnsignedInt(shape[at + 2]) - ' ');
    }

    /** As bytes that are not marks. */
    void write(BytesRefBuilder shape) {
        shape.append(kind);
        shape.append((byte) (' ' + digits));
        shape.append((byte) (' ' + detail));
    }

    void spell(Cell.Value value, BytesRefBuilder out) {
        if (value.text() != null) {
            if (kind == TEXT) {
                Escapes.spell(value.text(), detail, out);
            }
            return;
        }
        long code = value.code();
        switch (kind) {
            case SCALED -> spellScaled(code, detail, out);
            case SHORTEST -> spellShortest(NumericUtils.sortableLongToDouble(code), out);
            case ROUNDED -> spellRounded(NumericUtils.sortableLongToDouble(code), out);
            case FLAG -> out.append(code == 0 ? FALSE : TRUE);
            case DAY, TIME, SPACED_TIME -> spellTime(code + (detail - UTC) * 900L * MICROS_PER_SECOND, out);
            default -> {}
        }
    }

    private void spellScaled(long unscaled, int scale, BytesRefBuilder out) {
        if (unscaled == Long.MIN_VALUE) {
            return;
        }
        if (unscaled < 0) {
            out.append((byte) '-');
        }
        long size = Math.abs(unscaled);
        long whole = scale == 0 ? size : size / Digits.tenTo(scale);
        long fraction = size - whole * Digits.tenTo(scale);
        Digits.append(whole, 1, out);
        int shown = fraction == 0 ? 0 : scale;
        for (; shown > 0 && fraction % 10 == 0; shown--) {
            fraction /= 10;
        }
        if (shown > 0 || digits > 0) {
            out.append((byte) '.');
            Digits.append(fraction, shown, out);
            Digits.append(0, digits - shown, out);
        }
    }

    private void spellShortest(double number, BytesRefBuilder out) {
        for (int scale = 0; scale <= Digits.MOST; scale++) {
            double power = (double) Digits.tenTo(scale);
            double unscaled = Math.rint(number * power);
            if (Math.abs(unscaled) < 0x1p53 && unscaled / power == number) {
                spellScaled((long) unscaled, scale, out);
                return;
            }
        }
    }

    private void spellRounded(double number, BytesRefBuilder out) {
        if (Math.abs(number) > 1e-20 && Math.abs(number) < 1e20) {
            out.append(new BytesRef(new BigDecimal(number)
                    .setScale(digits, RoundingMode.HALF_EVEN)
                    .toPlainString()));
        }
    }

    private void spellTime(long micros, BytesRefBuilder out) {
        LocalDate day = LocalDate.ofEpochDay(Math.floorDiv(micros, MICROS_PER_DAY));
        if (day.getYear() < 0) {
            return;
        }
        Digits.append(day.getYear(), 4, out);
        spellPart('-', day.getMonthValue(), 2, out);
        spellPart('-', day.getDayOfMonth(), 2, out);
        if (kind == DAY) {
            return;
        }
        long ofDay = Math.floorMod(micros, MICROS_PER_DAY);
        long seconds = ofDay / MICROS_PER_SECOND;
        spellPart(kind == TIME ? 'T' : ' ', seconds / 3600, 2, out);
        spellPart(':', seconds / 60 % 60, 2, out);
        spellPart(':', seconds % 60, 2, out);
        if (digits > 0) {
            spellPart('.', ofDay % MICROS_PER_SECOND * 1000 / Digits.tenTo(DIGITS_OF_NANOS - digits), digits, out);
        }
    }

    private static void spellPart(char before, long number, int width, BytesRefBuilder out) {
        out.append((byte) before);
        Digits.append(number, width, out);
    }
}
