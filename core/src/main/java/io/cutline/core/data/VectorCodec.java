package io.cutline.core.data;

import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireOut;
import java.math.BigDecimal;
import java.math.BigInteger;

/** A vector on the wire: its type and size, its null flags if it has any, then the values that are not NULL. Text has its own form. */
final class VectorCodec implements Codec<Vector> {
    private static final Codec<Type> TYPE = Codec.of(Type.class);

    @Override
    public void write(WireOut out, Vector vector) {
        int size = vector.size();
        TYPE.write(out, vector.type());
        out.writeCount(size);
        if (vector instanceof ObjectVector(Type type, Object[] values) && type == Type.TEXT) {
            TextCodec.write(out, values);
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

    private static void writeValue(WireOut out, Vector vector, int row) {
        switch (vector) {
            case LongVector longs -> out.writeLong(longs.values()[row]);
            case DoubleVector doubles -> out.writeDouble(doubles.values()[row]);
            case ObjectVector objects -> writeObject(out, objects.values()[row]);
        }
    }

    private static void writeObject(WireOut out, Object value) {
        switch (value) {
            case BigDecimal number -> {
                out.writeLong(number.scale());
                out.writeBytes(number.unscaledValue().toByteArray());
            }
            default -> Codec.of(Interval.class).write(out, (Interval) value);
        }
    }

    @Override
    public Vector read(WireIn in) {
        Type type = TYPE.read(in);
        int size = in.readLength();
        if (type == Type.TEXT) {
            return new ObjectVector(type, TextCodec.read(in, size));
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
                case INTERVAL -> builder.add(Codec.of(Interval.class).read(in));
                case NUMERIC -> {
                    int scale = (int) in.readLong();
                    builder.add(new BigDecimal(new BigInteger(in.readBytes()), scale));
                }
                default -> builder.addLong(in.readLong());
            }
        }
        return builder.build();
    }
}
