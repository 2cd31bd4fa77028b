package io.cutline.shard.numbering;

import io.cutline.core.data.Type;
import io.cutline.core.wire.Since;
import io.cutline.shard.column.Coding;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Stands for one value of an origin's column, on every shard and replica alike. Workers only compare codes, which sort as the values do.
 * Two values never share one.
 */
@Since(9)
public record ClassCode(byte[] bytes) implements Comparable<ClassCode> {
    private static final ClassCode OF_NULL = new ClassCode(new byte[0]);

    /** @param value boxed as a vector would box it */
    public static ClassCode of(Object value) {
        if (value == null) {
            return OF_NULL;
        }
        if (value instanceof String text) {
            // The first byte tells the empty text from NULL.
            return new ClassCode(("\0" + text).getBytes(StandardCharsets.UTF_8));
        }
        return new ClassCode(ByteBuffer.allocate(Long.BYTES)
                .putLong(Coding.of(value) ^ Long.MIN_VALUE)
                .array());
    }

    /** What it was made of. */
    public Object value(Type type) {
        if (bytes.length == 0) {
            return null;
        }
        return type == Type.TEXT
                ? new String(bytes, 1, bytes.length - 1, StandardCharsets.UTF_8)
                : ValueTable.boxed(type, ByteBuffer.wrap(bytes).getLong() ^ Long.MIN_VALUE);
    }

    @Override
    public int compareTo(ClassCode other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ClassCode code && Arrays.equals(bytes, code.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes);
    }
}
