package io.cutline.join.worker;

import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireOut;

/**
 * A value that is encoded once however often it is sent, and decoded by the thread that uses it and not by a network
 * thread. A small one that stays on its node is not decoded at all.
 */
public final class Packed {
    public static final Codec<Packed> CODEC = new Codec<>() {
        @Override
        public void write(WireOut out, Packed packed) {
            out.writeBytes(packed.bytes);
        }

        @Override
        public Packed read(WireIn in) {
            return new Packed(in.readBytes(), null);
        }
    };

    private static final int SMALL_BYTES = 512 << 10;

    private final byte[] bytes;
    private final Object value;

    private Packed(byte[] bytes, Object value) {
        this.bytes = bytes;
        this.value = value;
    }

    public static <T> Packed of(Codec<T> codec, T value) {
        byte[] bytes = codec.encode(value);
        return new Packed(bytes, bytes.length <= SMALL_BYTES ? value : null);
    }

    public <T> T unpack(Class<T> type) {
        return value == null ? Codec.of(type).decode(bytes) : type.cast(value);
    }

    public int size() {
        return bytes.length;
    }

    /** Too large to share a connection with the requests of light queries. */
    public boolean isLarge() {
        return bytes.length > SMALL_BYTES;
    }
}
