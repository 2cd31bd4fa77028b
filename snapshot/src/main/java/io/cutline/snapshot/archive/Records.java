package io.cutline.snapshot.archive;

import com.google.common.hash.Hashing;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireLevel;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A record as the bytes of a blob: a checksum, the format of the data folder that the snapshot was made of, and its encoding. */
final class Records {
    private Records() {}

    static <T> byte[] seal(Class<T> type, T value) {
        byte[] body = Codec.of(type).encode(value);
        ByteBuffer blob = ByteBuffer.allocate(2 * Integer.BYTES + body.length)
                .putInt(0)
                .putInt(WireLevel.ofProcess().inForce())
                .put(body);
        return blob.putInt(0, checksumOf(blob.array())).array();
    }

    static <T> T unseal(Class<T> type, byte[] bytes, String key) throws Damaged, TooNew {
        ByteBuffer blob = ByteBuffer.wrap(bytes);
        if (bytes.length < 2 * Integer.BYTES || blob.getInt() != checksumOf(bytes)) {
            throw new Damaged(key + " does not match its sum");
        }
        int format = blob.getInt();
        if (format > WireLevel.NEWEST) {
            throw new TooNew(key + " has format " + format + ", which needs a later version of Cutline");
        }
        if (!WireLevel.allows(format)) {
            throw new TooNew(WireLevel.describeNeed(key, format));
        }
        try {
            return Codec.of(type).decode(Arrays.copyOfRange(bytes, blob.position(), bytes.length));
        } catch (RuntimeException e) {
            throw new Damaged(key + " cannot be read: " + e.getMessage());
        }
    }

    private static int checksumOf(byte[] blob) {
        return Hashing.crc32c()
                .hashBytes(blob, Integer.BYTES, blob.length - Integer.BYTES)
                .asInt();
    }
}
