package io.cutline.exec.task;

import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.Reservation;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireOut;

/**
 * A value that is encoded once however often it is sent, and decoded by the thread that uses it and not by a network
 * thread. A small one that stays on its node is not decoded at all, and one that is known to stay is not encoded.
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

    /** Null if the value stays on its node. */
    private final byte[] bytes;

    private final Object value;
    private final int size;

    private Packed(byte[] bytes, Object value) {
        this(bytes, value, bytes.length);
    }

    private Packed(byte[] bytes, Object value, int size) {
        this.bytes = bytes;
        this.value = value;
        this.size = size;
    }

    public static <T> Packed of(Codec<T> codec, T value) {
        return of(codec.encode(value), value);
    }

    /** Charges for the buffers while it encodes. The result is the caller's to charge for. */
    public static <T> Packed of(Codec<T> codec, T value, MemoryAccount memory) {
        try (Reservation buffers = new Reservation(memory)) {
            WireOut out = new WireOut(capacity -> buffers.cover(2 * capacity));
            codec.write(out, value);
            return of(out.toBytes(), value);
        }
    }

    private static Packed of(byte[] bytes, Object value) {
        return new Packed(bytes, bytes.length <= SMALL_BYTES ? value : null);
    }

    /** Holds only the bytes, so that its size is all that it takes. */
    public static <T> Packed encoded(Codec<T> codec, T value) {
        return new Packed(codec.encode(value), null);
    }

    /** Cannot be sent. Its text stays the strings of the shards' dictionaries, so a large table adds none to the heap. */
    static Packed staying(Object value, long estimatedBytes) {
        return new Packed(null, value, Math.clamp(estimatedBytes, 0, Integer.MAX_VALUE));
    }

    public <T> T unpack(Class<T> type) {
        return value == null ? Codec.of(type).decode(bytes) : type.cast(value);
    }

    boolean beginsWith(int first) {
        return bytes[0] == first;
    }

    public int encodedSize() {
        return bytes == null ? 0 : bytes.length;
    }

    /** For memory budgets. */
    public int size() {
        return size;
    }

    /** Too large to share a connection with the requests of light queries. */
    public boolean isLarge() {
        return size > SMALL_BYTES;
    }
}
