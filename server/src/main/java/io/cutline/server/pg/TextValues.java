package io.cutline.server.pg;

import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.core.expr.value.Zone;
import io.cutline.server.encode.Cells;
import io.cutline.server.encode.Digits;
import java.nio.charset.StandardCharsets;

/** Spells a column as {@link TextFormat#format} does, without making a string for the common values. */
final class TextValues {
    private TextValues() {}

    static Cells cellsOf(Vector column, Zone zone) {
        return switch (column) {
            case LongVector longs -> Cells.of(longs, formatOf(longs.type(), zone));
            case DoubleVector doubles -> Cells.of(doubles, TextValues::writeDouble);
            case ObjectVector text when text.type() == Type.TEXT -> Cells.ofText(text);
            case ObjectVector objects -> Cells.of(objects, value -> TextFormat.format(objects.type(), value, zone));
        };
    }

    private static Cells.Format formatOf(Type type, Zone zone) {
        return switch (type) {
            case BOOLEAN -> TextValues::writeBoolean;
            case DATE -> Digits::writeDate;
            case TIMESTAMP -> (micros, out, at) -> Digits.writeTimestamp(micros, ' ', out, at);
            case TIMESTAMPTZ -> (micros, out, at) -> writeInstant(micros, zone, out, at);
            case TIME ->
                (micros, out, at) ->
                        Cells.write(TextFormat.format(type, micros).getBytes(StandardCharsets.US_ASCII), out, at);
            default -> Digits::writeInteger;
        };
    }

    private static int writeBoolean(long value, byte[] out, int at) {
        out[at] = (byte) (value != 0 ? 't' : 'f');
        return at + 1;
    }

    private static int writeDouble(long bits, byte[] out, int at) {
        double value = Double.longBitsToDouble(bits);
        int end = Digits.writeShortDouble(value, out, at);
        return end != Cells.NOT_PLAIN
                ? end
                : Cells.write(TextFormat.format(Type.DOUBLE, value).getBytes(StandardCharsets.US_ASCII), out, at);
    }

    private static int writeInstant(long micros, Zone zone, byte[] out, int at) {
        long offset = zone.offsetSeconds(micros);
        if (offset % 60 != 0 || Math.abs(offset) >= 100 * 3600) {
            return Cells.NOT_PLAIN;
        }
        int minutes = (int) Math.abs(offset) / 60;
        int end = Digits.writeTimestamp(micros + offset * 1_000_000, ' ', out, at);
        if (end != Cells.NOT_PLAIN) {
            end = Digits.writePair(offset < 0 ? '-' : '+', minutes / 60, out, end);
            end = minutes % 60 == 0 ? end : Digits.writePair(':', minutes % 60, out, end);
        }
        return end;
    }
}
