package io.cutline.core.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A growing buffer of encoded values, which {@link WireIn} reads back. Integers take fewer bytes when small. */
public final class WireOut {
    private static final int PIECE_BYTES = 64 << 10;

    private byte[] bytes = new byte[256];
    private int size;
    private final LongConsumer beforeGrowing;

    /** Null if all that is written is kept. */
    private Consumer<ByteBuffer> drain;

    public WireOut() {
        this(_ -> {});
    }

    /** @param beforeGrowing is told each new capacity, and may throw */
    public WireOut(LongConsumer beforeGrowing) {
        this.beforeGrowing = beforeGrowing;
    }

    /** As {@link Codec#stream}. */
    static void stream(Consumer<WireOut> writing, Consumer<ByteBuffer> pieces) {
        WireOut out = new WireOut();
        out.drain = pieces;
        writing.accept(out);
        pieces.accept(out.view());
    }

    public void writeBoolean(boolean value) {
        makeRoom(1);
        bytes[size++] = (byte) (value ? 1 : 0);
    }

    /** Writes a number that is never negative, such as a length or a tag. */
    public void writeCount(int count) {
        writeUnsigned(count);
    }

    public void writeLong(long value) {
        writeUnsigned((value << 1) ^ (value >> 63));
    }

    public void writeDouble(double value) {
        makeRoom(Double.BYTES);
        ByteBuffer.wrap(bytes).putDouble(size, value);
        size += Double.BYTES;
    }

    public void writeString(String value) {
        writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public void writeBytes(byte[] value) {
        writeBytes(value, 0, value.length);
    }

    public void writeBytes(byte[] value, int from, int length) {
        writeCount(length);
        makeRoom(length);
        System.arraycopy(value, from, bytes, size, length);
        size += length;
    }

    void writeRaw(byte[] value, int length) {
        makeRoom(length);
        System.arraycopy(value, 0, bytes, size, length);
        size += length;
    }

    public int size() {
        return size;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }

    /** What has been written, without a copy. */
    public ByteBuffer view() {
        return ByteBuffer.wrap(bytes, 0, size);
    }

    private void writeUnsigned(long value) {
        makeRoom(10);
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            bytes[size++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[size++] = (byte) rest;
    }

    /** Writing does this by itself. */
    public void makeRoom(int more) {
        if (bytes.length - size < more) {
            drainOrGrow(more);
        }
    }

    private void drainOrGrow(int more) {
        if (drain != null && bytes.length >= PIECE_BYTES) {
            drain.accept(view());
            size = 0;
        }
        if (bytes.length - size < more) {
            // The few bytes that follow a large value must not double the buffer.
            int capacity = Math.max(Math.addExact(size, more + more / 1024), bytes.length * 2);
            beforeGrowing.accept(capacity);
            bytes = Arrays.copyOf(bytes, capacity);
        }
    }
}
