package io.cutline.server.encode;

import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Utf8Text;
import io.cutline.core.data.Vector;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * One column's plain values, as a client gets them. They are short, and may be read by {@link Utf8Text#copy}.
 *
 * @param starts where each row starts, and then where the last one ends
 * @param nulls null if no row is NULL
 * @param others marks the rows whose values are not plain. Null if there is none
 */
public record Cells(byte[] bytes, int[] starts, boolean[] nulls, boolean[] others) {
    public static final int NOT_PLAIN = -1;

    /** What a {@link Format} may use, and then the slack. */
    private static final int ROOM = 48 + Utf8Text.SLACK;

    /** Spells a value that is held in 64 bits. */
    public interface Format {
        /** Gives where the value ends, or {@link #NOT_PLAIN}. It may write a few bytes beyond that. */
        int write(long value, byte[] out, int at);
    }

    /** Copies bytes, and gives where they end. */
    public static int write(byte[] value, byte[] out, int at) {
        System.arraycopy(value, 0, out, at, value.length);
        return at + value.length;
    }

    public static Cells of(LongVector column, Format format) {
        return of(column.values(), column.nulls(), format);
    }

    /** The format is given each double's bits. */
    public static Cells of(DoubleVector column, Format format) {
        double[] values = column.values();
        long[] bits = new long[values.length];
        for (int row = 0; row < bits.length; row++) {
            bits[row] = Double.doubleToLongBits(values[row]);
        }
        return of(bits, column.nulls(), format);
    }

    /** A join repeats values, so one that equals the last is copied. */
    private static Cells of(long[] values, boolean[] nulls, Format format) {
        byte[] out = new byte[Long.BYTES * values.length + ROOM];
        int[] starts = new int[values.length + 1];
        boolean[] others = null;
        int at = 0;
        int last = 0;
        for (int row = 0; row < values.length; row++) {
            if (at + ROOM > out.length) {
                out = Arrays.copyOf(out, (at / row + 2) * values.length + ROOM);
            }
            int end = at;
            if (last > 0 && last <= Utf8Text.SLACK && values[row] == values[row - 1]) {
                Utf8Text.copy(out, at - last, out, at, last);
                end += last;
            } else {
                end = format.write(values[row], out, at);
            }
            if (end == NOT_PLAIN) {
                others = nulls != null && nulls[row] ? others : marked(others, row, values.length);
                end = at;
            }
            last = end - at;
            at = end;
            starts[row + 1] = end;
        }
        return new Cells(out, starts, nulls, others);
    }

    /** For a column of the type text. */
    public static Cells ofText(ObjectVector column) {
        Utf8Text text = ObjectVector.toUtf8(column);
        return text == null ? of(column, value -> (String) value) : of(text, null);
    }

    /** @param spelling is asked only about values that are not wide */
    public static Cells of(ObjectVector column, Function<Object, String> spelling) {
        return ofBytes(column, value -> spelling.apply(value).getBytes(StandardCharsets.UTF_8));
    }

    /** Likewise. */
    public static Cells ofBytes(ObjectVector column, Function<Object, byte[]> spelling) {
        Utf8Text.Builder text = new Utf8Text.Builder(column.size());
        boolean[] others = null;
        for (int row = 0; row < column.size(); row++) {
            Object value = column.get(row);
            byte[] spelled =
                    value == null || ObjectVector.widthOf(value) > 2 * Utf8Text.LONGEST ? null : spelling.apply(value);
            if (spelled == null || !text.add(spelled, 0, spelled.length)) {
                others = value == null ? others : marked(others, row, column.size());
                text.addNull();
            }
        }
        return of(text.finish(), others);
    }

    /** For a column of which no value is plain. */
    public static Cells none(Vector column) {
        boolean[] others = new boolean[column.size()];
        Arrays.fill(others, true);
        return new Cells(new byte[Utf8Text.SLACK], new int[column.size() + 1], null, others);
    }

    private static Cells of(Utf8Text text, boolean[] others) {
        return new Cells(text.bytes(), text.starts(), text.nulls(), others);
    }

    /** The same, but no value that has one of these characters is plain. */
    public Cells without(ByteSet special) {
        return special.anyIn(bytes, 0, starts[rows()])
                ? without(row -> special.anyIn(bytes, starts[row], starts[row + 1]))
                : this;
    }

    /** The same, but this value is not plain. */
    public Cells without(byte[] value) {
        return without(row -> starts[row + 1] - starts[row] == value.length
                && Arrays.equals(bytes, starts[row], starts[row + 1], value, 0, value.length));
    }

    private Cells without(IntPredicate isOther) {
        boolean[] more = others;
        for (int row = 0; row < rows(); row++) {
            if (isOther.test(row) && !isNull(row)) {
                more = marked(more, row, rows());
            }
        }
        return new Cells(bytes, starts, nulls, more);
    }

    public boolean isNull(int row) {
        return nulls != null && nulls[row];
    }

    private int rows() {
        return starts.length - 1;
    }

    private static boolean[] marked(boolean[] marks, int row, int rows) {
        boolean[] all = marks == null ? new boolean[rows] : marks;
        all[row] = true;
        return all;
    }
}
