package io.cutline.core.data;

import io.cutline.core.wire.BitPacking;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireOut;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.stream.IntStream;

/**
 * A vector on the wire: its type and size, its null flags if it has any, then the values that are not NULL. Text has its own form,
 * and several whole numbers are packed. A single value is how a literal travels, and is also stored, so its form must stay.
 */
final class VectorCodec implements Codec<Vector> {
    private static final Codec<Type> TYPE = Codec.of(Type.class);

    @Override
    public void write(WireOut out, Vector vector) {
        int size = vector.size();
        TYPE.write(out, vector.type());
        out.writeCount(size);
        if (vector.type() == Type.TEXT) {
            TextCodec.write(out, (ObjectVector) vector);
            return;
        }
        if (size > 1 && vector instanceof LongVector longs) {
            writeLongs(out, longs);
            return;
        }
        boolean anyNull = false;
        for (int row = 0; row < size && !anyNull; row++) {
            anyNull = vector.isNull(row);
        }
        out.writeBoolean(anyNull);
        for (int row = 0; row < size; row++) {
            if (anyNull) {
                out.writeBoolean(vector.isNull(row));
            }
            if (!vector.isNull(row)) {
                writeValue(out, vector, row);
            }
        }
    }

    private static void writeLongs(WireOut out, LongVector longs) {
        BitPacking.write(out, longs.values());
        boolean[] nulls = longs.nulls();
        BitPacking.writeInts(
                out,
                nulls == null
                        ? new int[0]
                        : IntStream.range(0, longs.size())
                                .filter(row -> nulls[row])
                                .toArray());
    }

    private static LongVector readLongs(WireIn in, Type type, int size) {
        long[] values = BitPacking.readLongs(in, size);
        int[] nullRows = BitPacking.readInts(in);
        boolean[] nulls = nullRows.length == 0 ? null : new boolean[size];
        for (int row : nullRows) {
            nulls[row] = true;
            values[row] = 0;
        }
        return new LongVector(type, values, nulls);
    }

    private void writeValue(WireOut out, Vector vector, int row) {
        switch (vector) {
            case LongVector longs -> out.writeLong(longs.values()[row]);
            case DoubleVector doubles -> out.writeDouble(doubles.values()[row]);
            case ObjectVector objects -> writeObject(out, objects.values()[row]);
        }
    }

    private void writeObject(WireOut out, Object value) {
        switch (value) {
            case BigDecimal number -> {
                out.writeLong(number.scale());
                out.writeBytes(number.unscaledValue().toByteArray());
            }
            case Float number -> out.writeDouble(number);
            case String json -> out.writeString(json);
            case SqlArray array -> {
                write(out, array.elements());
                out.writeLong(array.pairing().code());
            }
            default -> Codec.of(Interval.class).write(out, (Interval) value);
        }
    }

    @Override
    public Vector read(WireIn in) {
        return read(in, TYPE.read(in));
    }

    private Vector read(WireIn in, Type type) {
        int size = in.readLength(BitPacking.BLOCK);
        if (type == Type.TEXT) {
            return TextCodec.read(in, size);
        }
        if (size > 1 && type.storage() == Type.Storage.LONG) {
            return readLongs(in, type, size);
        }
        boolean anyNull = in.readBoolean();
        VectorBuilder builder = new VectorBuilder(type, size);
        for (int row = 0; row < size; row++) {
            if (anyNull && in.readBoolean()) {
                builder.addNull();
                continue;
            }
            switch (type) {
                case DOUBLE -> builder.addDouble(in.readDouble());
                case REAL -> builder.add((float) in.readDouble());
                case JSON, JSONB -> builder.add(in.readString());
                case INTERVAL -> builder.add(Codec.of(Interval.class).read(in));
                case NUMERIC -> {
                    int scale = (int) in.readLong();
                    builder.add(new BigDecimal(new BigInteger(in.readBytes()), scale));
                }
                default -> {
                    if (type.isArray()) {
                        builder.add(readArray(in, type));
                    } else {
                        builder.addLong(in.readLong());
                    }
                }
            }
        }
        return builder.build();
    }

    private SqlArray readArray(WireIn in, Type type) {
        if (TYPE.read(in) != type.scalar()) {
            throw new IllegalArgumentException("the elements do not fit the type " + type.sqlName());
        }
        return new SqlArray(read(in, type.scalar()), new Pairing(in.readLong()));
    }
}
