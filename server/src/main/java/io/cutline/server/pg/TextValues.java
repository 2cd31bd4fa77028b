package io.cutline.server.pg;

import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.core.expr.value.Zone;
import java.time.LocalDate;

/** Writes what {@link TextFormat#format} gives, without making a string for the common values. */
final class TextValues {
    private static final long MICROS_PER_DAY = 86_400_000_000L;
    private static final long FIRST_PLAIN_DAY = LocalDate.of(1, 1, 1).toEpochDay();
    private static final long LAST_PLAIN_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

    private TextValues() {}

    static void write(Bytes out, Vector column, int row, Zone zone) {
        boolean written = switch (column) {
            case LongVector longs -> writeLong(out, longs.type(), longs.values()[row], zone);
            case DoubleVector doubles -> writeShortDouble(out, doubles.values()[row]);
            case ObjectVector objects -> {
                if (objects.values()[row] instanceof String text) {
                    out.text(text);
                    yield true;
                }
                yield false;
            }
        };
        if (!written) {
            out.text(TextFormat.format(column.type(), column.get(row), zone));
        }
    }

    private static boolean writeLong(Bytes out, Type type, long value, Zone zone) {
        return switch (type) {
            case BOOLEAN -> {
                out.int8(value != 0 ? 't' : 'f');
                yield true;
            }
            case DATE -> writeDate(out, value);
            case TIMESTAMP -> writeTimestamp(out, value);
            case TIMESTAMPTZ -> writeInstant(out, value, zone);
            default -> writeInteger(out, value);
        };
    }

    private static boolean writeInteger(Bytes out, long value) {
        if (value == Long.MIN_VALUE) {
            return false;
        }
        if (value < 0) {
            out.int8('-');
        }
        long magnitude = Math.abs(value);
        int width = 1;
        for (long bound = 10; width < 19 && magnitude >= bound; bound *= 10) {
            width++;
        }
        out.digits(magnitude, width);
        return true;
    }

    /** A decimal of up to 15 digits that reads back as the same double is that double's shortest form. */
    private static boolean writeShortDouble(Bytes out, double value) {
        double magnitude = Math.abs(value);
        long tenThousandths = Math.round(magnitude * 1e4);
        if (tenThousandths == 0 || magnitude >= 1e11 || tenThousandths / 1e4 != magnitude) {
            return false;
        }
        if (value < 0) {
            out.int8('-');
        }
        writeInteger(out, tenThousandths / 10_000);
        writeFraction(out, tenThousandths % 10_000, 4);
        return true;
    }

    private static boolean writeDate(Bytes out, long epochDay) {
        if (epochDay < FIRST_PLAIN_DAY || epochDay > LAST_PLAIN_DAY) {
            return false;
        }
        LocalDate date = LocalDate.ofEpochDay(epochDay);
        out.digits(date.getYear(), 4);
        writePair(out, '-', date.getMonthValue());
        writePair(out, '-', date.getDayOfMonth());
        return true;
    }

    private static boolean writeInstant(Bytes out, long micros, Zone zone) {
        long offset = zone.offsetSeconds(micros);
        long minutes = Math.abs(offset) / 60;
        if (offset % 60 != 0 || minutes >= 100 * 60 || !writeTimestamp(out, micros + offset * 1_000_000)) {
            return false;
        }
        writePair(out, offset < 0 ? '-' : '+', minutes / 60);
        if (minutes % 60 != 0) {
            writePair(out, ':', minutes % 60);
        }
        return true;
    }

    private static boolean writeTimestamp(Bytes out, long micros) {
        if (!writeDate(out, Math.floorDiv(micros, MICROS_PER_DAY))) {
            return false;
        }
        long microOfDay = Math.floorMod(micros, MICROS_PER_DAY);
        long second = microOfDay / 1_000_000;
        writePair(out, ' ', second / 3600);
        writePair(out, ':', second / 60 % 60);
        writePair(out, ':', second % 60);
        writeFraction(out, microOfDay % 1_000_000, 6);
        return true;
    }

    private static void writePair(Bytes out, char before, long value) {
        out.int8(before);
        out.digits(value, 2);
    }

    /** The digits after a point, without trailing zeros, or nothing if all are zero. */
    private static void writeFraction(Bytes out, long fraction, int places) {
        if (fraction == 0) {
            return;
        }
        long digits = fraction;
        int width = places;
        for (; digits % 10 == 0; digits /= 10) {
            width--;
        }
        out.int8('.');
        out.digits(digits, width);
    }
}
