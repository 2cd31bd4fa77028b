package io.cutline.core.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** A growing buffer of encoded values, which {@link WireIn} reads back. Integers take fewer bytes when small. */
public final class WireOut {
    private byte[] bytes = new byte[256];
    private int size;
    private final LongConsumer beforeGrowing;

    public WireOut() {
        this(_ -> {});
    }

    /** @param beforeGrowing is told each new capacity, and may throw */
    public WireOut(LongConsumer beforeGrowing) {
        this.beforeGrowing = beforeGrowing;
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
        writeCount(value.length);
        writeRaw(value, value.length);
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
            int capacity = Math.max(Math.addExact(size, more), bytes.length * 2);
            beforeGrowing.accept(capacity);
            bytes = Arrays.copyOf(bytes, capacity);
        }
    }
}
