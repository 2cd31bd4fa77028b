package io.cutline.core.wire;

import java.util.zip.CRC32C;

/** The length and the CRC32C of a value's encoding, found without keeping that. */
public record Measure(long bytes, long checksum) {
    public static <T> Measure of(Class<T> type, T value) {
        CRC32C checksum = new CRC32C();
        long[] bytes = {0};
        Codec.of(type).stream(value, piece -> {
            bytes[0] += piece.remaining();
            checksum.update(piece);
        });
        return new Measure(bytes[0], checksum.getValue());
    }
}
