package io.cutline.server.pg;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Interval;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.value.DigitCount;
import io.cutline.core.expr.value.Intervals;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.core.expr.value.Times;
import io.cutline.core.expr.value.Zone;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Reads the values of a Bind message, boxed as {@link Type} describes. */
final class Parameters {
    private Parameters() {}

    /** @param charge see {@link DigitCount#read} */
    static List<Object> read(Message bind, Statement statement, Zone zone, LongConsumer charge) {
        List<PgType> types = statement.wireTypes();
        Formats formats = bind.formats();
        int count = bind.uint16();
        if (count != types.size()) {
            throw ErrorCode.PROTOCOL_VIOLATION.error(
                    "bind message supplies ", count, " parameters, but the statement requires ", types.size());
        }
        formats.requireFor(count, "parameters");
        List<Object> values = new ArrayList<>(count);
        DigitCount digits = new DigitCount();
        for (int i = 0; i < count; i++) {
            int length = bind.int32();
            if (length == -1) {
                values.add(null);
                continue;
            }
            PgType type = types.get(i);
            ByteBuffer bytes = bind.bytes(length);
            Supplier<Object> reading = formats.isBinary(i)
                    ? () -> binary(type, bytes)
                    : () -> TextFormat.parse(type.type(), Message.utf8(bytes), zone);
            values.add(fitting(type, digits.read(type.type(), length, charge, reading)));
        }
        return values;
    }

    /** Refuses what PostgreSQL would shorten. */
    private static Object fitting(PgType type, Object value) {
        if (type == PgType.NAME && ((String) value).getBytes(StandardCharsets.UTF_8).length > 63) {
            throw ErrorCode.UNSUPPORTED.error("a name of more than 63 bytes is not supported: send it as text");
        } else if (type == PgType.NAME_ARRAY) {
            ((SqlArray) value).stream().filter(Objects::nonNull).forEach(name -> fitting(PgType.NAME, name));
        } else if (type == PgType.BPCHAR_ARRAY
                && ((SqlArray) value).stream().anyMatch(code -> code instanceof String text && text.endsWith(" "))) {
            throw ErrorCode.UNSUPPORTED.error(
                    "a padded element of a char(n)[] is not supported: send it as text[], without the blanks");
        }
        return value;
    }

    private static SqlArray array(Type type, ByteBuffer bytes) {
        try {
            int dimensions = bytes.getInt();
            // Whether there is a NULL shows in the elements too.
            bytes.getInt();
            PgType element = PgType.declared(bytes.getInt())
                    .filter(named -> named.type() == type)
                    .orElseThrow(() -> ErrorCode.DATATYPE_MISMATCH.error(
                            "the elements of a binary array are not of type ", type.sqlName()));
            int size = dimensions == 0 ? 0 : bytes.getInt();

            if (dimensions != 0 && (dimensions != 1 || (bytes.getInt() != 1 && size > 0))) {
                throw ErrorCode.UNSUPPORTED.error(
                        "an array of more than one dimension, or with explicit bounds, is not supported");
            }
            DigitCount.requireFewElements(size);
            DigitCount digits = new DigitCount();
            VectorBuilder elements = new VectorBuilder(type, 8);
            for (int i = 0; i < size; i++) {
                Effort.step();
                int length = bytes.getInt();
                elements.add(
                        length == -1
                                ? null
                                : digits.add(fitting(element, binary(element, bytes.slice(bytes.position(), length)))));
                bytes.position(bytes.position() + Math.max(0, length));
            }
            if (size < 0 || bytes.hasRemaining()) {
                throw new BufferUnderflowException();
            }
            return new SqlArray(elements.build());
        } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
            throw ErrorCode.INVALID_BINARY.error("incorrect binary data format for an array");
        }
    }

    private static Object binary(PgType type, ByteBuffer bytes) {
        if (type.length() > 0 && bytes.remaining() != type.length()) {
            throw ErrorCode.INVALID_BINARY.error(
                    "incorrect binary data format for a parameter of type ",
                    type.type().sqlName());
        }
        return switch (type) {
            case BOOL -> Boolean.valueOf(bytes.get() != 0);
            case INT2 -> Long.valueOf(bytes.getShort());
            case INT4 -> Long.valueOf(bytes.getInt());
            case OID -> Long.valueOf(Integer.toUnsignedLong(bytes.getInt()));
            case INT8 -> Long.valueOf(bytes.getLong());
            case FLOAT4 -> Float.valueOf(bytes.getFloat());
            case JSON -> TextFormat.parse(Type.JSON, Message.utf8(bytes));
            case JSONB -> {
                if (!bytes.hasRemaining() || bytes.get() != PgType.JSONB_VERSION) {
                    throw ErrorCode.INVALID_BINARY.error("unsupported jsonb version number");
                }
                yield TextFormat.parse(Type.JSONB, Message.utf8(bytes.slice()));
            }
            case TIME -> {
                if (bytes.getLong(0) < 0 || bytes.getLong(0) > Intervals.DAY) {
                    throw ErrorCode.DATETIME_OVERFLOW.error("time out of range");
                }
                yield Long.valueOf(bytes.getLong());
            }
            case FLOAT8 -> Double.valueOf(bytes.getDouble());
            case NUMERIC -> BinaryNumeric.read(bytes);
            case TEXT, VARCHAR, BPCHAR, NAME -> Message.utf8(bytes);
            case DATE -> Times.checkDate(since1970(bytes.getInt(), PgType.EPOCH_DAYS, Integer.MAX_VALUE));
            case TIMESTAMP, TIMESTAMPTZ ->
                Times.timestamp(0, since1970(bytes.getLong(), PgType.EPOCH_MICROS, Long.MAX_VALUE));
            case INTERVAL -> new Interval(bytes.getInt(12), bytes.getInt(8), bytes.getLong(0));
            default -> array(type.type().scalar(), bytes);
        };
    }

    /** The largest and the smallest value stand for the infinities, which we do not have. */
    private static long since1970(long since2000, long offset, long largest) {
        if (since2000 == largest || since2000 < -largest) {
            throw ErrorCode.UNSUPPORTED.error("an infinite date or timestamp is not supported");
        } else if (since2000 >= largest - offset) {
            throw ErrorCode.DATETIME_OVERFLOW.error("date or timestamp out of range");
        }
        return since2000 + offset;
    }
}
