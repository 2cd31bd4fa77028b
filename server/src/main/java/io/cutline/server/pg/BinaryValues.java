package io.cutline.server.pg;

import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.Interval;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import java.math.BigDecimal;
import java.util.stream.IntStream;

/** Writes results in the binary format. */
final class BinaryValues {
    private BinaryValues() {}

    static void write(Bytes out, Vector column, int row) {
        switch (column) {
            case LongVector longs -> writeLong(out, longs.type(), longs.values()[row]);
            case DoubleVector doubles -> out.int64(Double.doubleToLongBits(doubles.values()[row]));
            case ObjectVector objects -> writeObject(out, objects.values()[row]);
        }
    }

    private static void writeLong(Bytes out, Type type, long value) {
        switch (type) {
            case BOOLEAN -> out.int8((int) value);
            case SMALLINT -> out.int16((int) value);
            case INTEGER, OID -> out.int32((int) value);
            case DATE -> out.int32((int) (value - PgType.EPOCH_DAYS));
            case TIMESTAMP, TIMESTAMPTZ -> out.int64(value - PgType.EPOCH_MICROS);
            default -> out.int64(value);
        }
    }

    private static void writeObject(Bytes out, Object value) {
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
