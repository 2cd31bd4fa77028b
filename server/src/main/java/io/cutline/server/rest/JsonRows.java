package io.cutline.server.rest;

import io.cutline.core.data.Batch;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.core.expr.value.Zone;
import io.cutline.server.encode.ByteSet;
import io.cutline.server.encode.Cells;
import io.cutline.server.encode.Digits;
import io.cutline.server.encode.PlainRows;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;

/** An array for each row, as {@link ResultJson#row} gives it, with commas between them. */
final class JsonRows extends PlainRows {
    private static final ByteSet ESCAPED = new ByteSet(' ', '"', '\\', '\\');
    private static final byte[] NULL = ascii("null");
    private static final byte[] TRUE = ascii("true");
    private static final byte[] FALSE = ascii("false");

    /** For each column, 1 if its values are quoted, and otherwise 0. */
    private final int[] quotes;

    JsonRows(Batch batch, Zone zone) {
        super(batch, i -> cellsOf(batch.column(i), zone));
        quotes = batch.columns().stream()
                .mapToInt(column -> switch (column.type()) {
                    case TEXT, DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> 1;
                    default -> 0;
                })
                .toArray();
    }

    @Override
    protected int framingBytes() {
        return "[],".length() + (1 + NULL.length) * columns.length;
    }

    @Override
    public int write(int from, int to, byte[] out, int start) {
        int at = start;
        for (int row = from; row < to; row++) {
            out[at++] = '[';
            for (int i = 0; i < columns.length; i++) {
                if (columns[i].isNull(row)) {
                    at = Cells.write(NULL, out, at);
                } else {
                    out[at] = '"';
                    at = copy(columns[i], row, out, at + quotes[i]);
                    out[at] = '"';
                    at += quotes[i];
                }
                out[at++] = ',';
            }
            at += columns.length == 0 ? 1 : 0;
            out[at - 1] = ']';
            out[at++] = ',';
        }
        return at - 1;
    }

    private static Cells cellsOf(Vector column, Zone zone) {
        return switch (column) {
            case LongVector longs -> Cells.of(longs, formatOf(longs.type(), zone));
            case DoubleVector doubles -> Cells.of(doubles, JsonRows::writeDouble);
            case ObjectVector objects ->
                switch (objects.type()) {
                    case TEXT -> Cells.ofText(objects).without(ESCAPED);
                    case NUMERIC -> Cells.of(objects, value -> TextFormat.format(Type.NUMERIC, value));
                    default -> Cells.none(objects);
                };
        };
    }

    private static Cells.Format formatOf(Type type, Zone zone) {
        return switch (type) {
            case BOOLEAN -> (value, out, at) -> Cells.write(value != 0 ? TRUE : FALSE, out, at);
            case DATE -> Digits::writeDate;
            case TIMESTAMP -> JsonRows::writeTimestamp;
            case TIMESTAMPTZ -> (micros, out, at) -> writeInstant(micros, zone, out, at);
            case TIME -> (micros, out, at) -> Cells.write(ascii(TextFormat.format(type, micros)), out, at);
            default -> Digits::writeInteger;
        };
    }

    private static int writeDouble(long bits, byte[] out, int at) {
        double value = Double.longBitsToDouble(bits);
        int end = Digits.writeShortDouble(value, out, at);
        if (end == Cells.NOT_PLAIN) {
            return Double.isFinite(value)
                    ? Cells.write(ascii(ResultJson.finite(value, Double.toString(value))), out, at)
                    : end;
        }
        out[end] = '.';
        out[end + 1] = '0';
        return value == Math.rint(value) ? end + 2 : end;
    }

    /** With no fraction, or with three or six digits of it. */
    private static int writeTimestamp(long micros, byte[] out, int at) {
        int end = Digits.writeSeconds(micros, 'T', out, at);
        int fraction = Math.floorMod(micros, 1_000_000);
        if (end == Cells.NOT_PLAIN || fraction == 0) {
            return end;
        }
        out[end] = '.';
        return Digits.writeDigits(fraction, 6, out, end + 1) - (fraction % 1000 == 0 ? 3 : 0);
    }

    private static int writeInstant(long micros, Zone zone, byte[] out, int at) {
        long offset = zone.offsetSeconds(micros);
        if (offset % 60 != 0 || Math.abs(offset) > ZoneOffset.MAX.getTotalSeconds()) {
            return Cells.NOT_PLAIN;
        }
        int end = offset == 0
                ? writeTimestamp(micros, out, at)
                : Digits.writeTimestamp(micros + offset * 1_000_000, 'T', out, at);
        if (end == Cells.NOT_PLAIN) {
            return end;
        } else if (offset == 0) {
            out[end] = 'Z';
            return end + 1;
        }
        int minutes = (int) Math.abs(offset) / 60;
        return Digits.writePair(
                ':', minutes % 60, out, Digits.writePair(offset < 0 ? '-' : '+', minutes / 60, out, end));
    }

    private static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
