package io.cutline.core.wire;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Writes and reads values of one type. Reading what was written gives an equal value. Thread-safe. */
public interface Codec<T> {
    void write(WireOut out, T value);

    T read(WireIn in);

    /**
     * The codec of a public record, enum or sealed interface, built from primitives, String, UUID, byte[], int[], long[],
     * List, Set, Map, Optional and other such types. Enum constants and the cases of a sealed type need a
     * {@link Tag}. Nothing may be null. A type with a public static {@code CODEC}
     * field is encoded by that.
     */
    @SuppressWarnings("unchecked")
    static <T> Codec<T> of(Class<T> type) {
        return (Codec<T>) DerivedCodecs.of(type);
    }

    /** Throws now what the first use of this type's codec would, as for a missing tag. The types inside it are not checked. */
    static void check(Class<?> type) {
        DerivedCodecs.derived(type);
    }

    default byte[] encode(T value) {
        WireOut out = new WireOut();
        write(out, value);
        return out.toBytes();
    }

    /** The same, with no second copy if the length is as expected. A {@link Measure}'s is, until the wire level rises. */
    default byte[] encode(T value, int expectedBytes) {
        var all = new ByteArrayOutputStream(expectedBytes) {
            byte[] take() {
                return count == buf.length ? buf : toByteArray();
            }
        };
        stream(value, piece -> all.write(piece.array(), piece.arrayOffset(), piece.limit()));
        return all.take();
    }

    /** Gives the bytes of {@link #encode} in pieces, and never holds them all. A piece is valid only during its call. */
    default void stream(T value, Consumer<ByteBuffer> pieces) {
        WireOut.stream(out -> write(out, value), pieces);
    }

    default T decode(byte[] bytes) {
        return read(new WireIn(bytes));
    }
}
