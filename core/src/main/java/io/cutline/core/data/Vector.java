package io.cutline.core.data;

import io.cutline.core.wire.Codec;
import java.util.List;

/** One column of a batch. Inner loops take the array of the concrete record; the rest may use {@link #get}. */
public sealed interface Vector permits LongVector, DoubleVector, ObjectVector {
    Codec<Vector> CODEC = new VectorCodec();

    Type type();

    int size();

    boolean isNull(int row);

    /** The value, boxed as {@link Type} describes, or null. */
    Object get(int row);

    /** The first {@code count} of {@code rows}, in that order. A row of -1 gives NULL, as outer joins need. */
    Vector gather(int[] rows, int count);

    /** The rows from {@code from} up to {@code to}. */
    default Vector slice(int from, int to) {
        int[] picked = new int[to - from];
        for (int i = 0; i < picked.length; i++) {
            picked[i] = from + i;
        }
        return gather(picked, picked.length);
    }

    /** An estimate that errs high, for memory budgets. */
    long sizeInBytes();

    /** Likewise, for a holder that makes no strings of it, as the writer of a client's bytes does not. */
    default long heldBytes() {
        return sizeInBytes();
    }

    static Vector of(Type type, List<?> values) {
        VectorBuilder builder = new VectorBuilder(type, values.size());
        values.forEach(builder::add);
        return builder.build();
    }
}
