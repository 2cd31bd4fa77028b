package io.cutline.server.pg;

import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.Interval;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.server.encode.Cells;
import java.math.BigDecimal;
import java.util.stream.IntStream;
import org.apache.lucene.util.BitUtil;

/** Writes results in the binary format. */
final class BinaryValues {
    private BinaryValues() {}

    static Cells cellsOf(Vector column) {
        return switch (column) {
            case LongVector longs -> Cells.of(longs, formatOf(longs.type()));
            case DoubleVector doubles -> Cells.of(doubles, formatOf(Type.BIGINT));
            case ObjectVector text
            when text.type() == Type.TEXT -> Cells.ofText(text).without(Bytes.ZERO);
            case ObjectVector objects -> {
                Bytes one = new Bytes();
                yield Cells.ofBytes(objects, value -> {
                    one.truncate(0);
                    writeObject(one, objects.type(), value);
                    return one.toArray();
                });
            }
        };
    }

    /** The row is not NULL. */
    static void write(Bytes out, Vector column, int row) {
        switch (column) {
            case LongVector longs -> writeLong(out, longs.type(), longs.values()[row]);
            case DoubleVector doubles -> out.int64(Double.doubleToLongBits(doubles.values()[row]));
            case ObjectVector objects -> writeObject(out, objects.type(), objects.get(row));
        }
    }

    private static void writeLong(Bytes out, Type type, long value) {
        int end = out.size() + widthOf(type);
        out.int64(leading(value - epochOf(type), widthOf(type)));
        out.truncate(end);
    }

    private static Cells.Format formatOf(Type type) {
        int width = widthOf(type);
        long epoch = epochOf(type);
        return (value, out, at) -> {
            BitUtil.VH_BE_LONG.set(out, at, leading(value - epoch, width));
            return at + width;
        };
    }

    /** Moves a number of so many bytes to the first of eight. */
    private static long leading(long value, int width) {
        return value << (Byte.SIZE * (Long.BYTES - width));
    }

    private static int widthOf(Type type) {
        return switch (type) {
            case BOOLEAN -> 1;
            case SMALLINT -> Short.BYTES;
            case INTEGER, OID, DATE -> Integer.BYTES;
            default -> Long.BYTES;
        };
    }

    private static long epochOf(Type type) {
        return type == Type.DATE ? PgType.EPOCH_DAYS : type.isTimestamp() ? PgType.EPOCH_MICROS : 0;
    }

    private static void writeObject(Bytes out, Type type, Object value) {
        if (type == Type.JSONB) {
            out.int8(PgType.JSONB_VERSION);
        }
        switch (value) {
            case BigDecimal number -> BinaryNumeric.write(out, number);
            case Interval(int months, int days, long micros) -> {
                out.int64(micros);
                out.int32(days);
                out.int32(months);
            }
            case Float number -> out.int32(Float.floatToIntBits(number));
            case SqlArray array -> writeArray(out, array.elements());
            default -> out.text((String) value);
        }
    }

    /** Its dimensions, whether it has a NULL, and its elements' type. Then its length and lower bound, unless it is empty. */
    private static void writeArray(Bytes out, Vector elements) {
        out.int32(Math.min(1, elements.size()));
        out.int32(IntStream.range(0, elements.size()).anyMatch(elements::isNull) ? 1 : 0);
        out.int32(PgType.of(elements.type()).oid());
        if (elements.size() > 0) {
            out.int32(elements.size());
            out.int32(1);
        }
        for (int i = 0; i < elements.size(); i++) {
            out.int32(-1);
            if (!elements.isNull(i)) {
                int start = out.size();
                write(out, elements, i);
                out.setInt32(start - Integer.BYTES, out.size() - start);
            }
        }
    }
}
