package io.cutline.core.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what {@link WireOut} wrote. Damaged input throws, and cannot ask for more memory than it is long. */
public final class WireIn {
    /** Far deeper than any plan that the SQL front end admits, and shallow enough for a thread's stack. */
    private static final int MAX_DEPTH = 1200;

    private final byte[] bytes;
    private int position;
    private int depth;

    public WireIn(byte[] bytes) {
        this(bytes, 0);
    }

    public WireIn(byte[] bytes, int from) {
        this.bytes = bytes;
        position = from;
    }

    public boolean readBoolean() {
        return bytes[position++] != 0;
    }

    public int readCount() {
        return Math.toIntExact(readUnsigned());
    }

    /** Reads the number of items that follow, each of which takes a byte or more. */
    public int readLength() {
        return readLength(1);
    }

    /** The same, for items of which a byte may hold this many. */
    public int readLength(int mostInByte) {
        int length = readCount();
        if (length < 0 || length > (long) mostInByte * (bytes.length - position)) {
            throw new IllegalArgumentException("length " + length + " runs past the end of the message");
        }
        return length;
    }

    public long readLong() {
        long folded = readUnsigned();
        return (folded >>> 1) ^ -(folded & 1);
    }

    public double readDouble() {
        position += Double.BYTES;
        return ByteBuffer.wrap(bytes).getDouble(position - Double.BYTES);
    }

    public String readString() {
        int length = readLength();
        position += length;
        return new String(bytes, position - length, length, StandardCharsets.UTF_8);
    }

    public byte[] readBytes() {
        int length = readLength();
        position += length;
        return Arrays.copyOfRange(bytes, position - length, position);
    }

    /** Takes a value that lies in a larger array. */
    public interface BytesReader {
        boolean read(byte[] bytes, int from, int length);
    }

    /** As {@link #readBytes()}, without a copy. If the reader gives false, so does this, and the value stays unread. */
    public boolean readBytes(BytesReader reader) {
        int before = position;
        int length = readLength();
        boolean taken = reader.read(bytes, position, length);
        position = taken ? position + length : before;
        return taken;
    }

    void readRaw(byte[] into, int length) {
        System.arraycopy(bytes, position, into, 0, length);
        position += length;
    }

    public boolean hasMore() {
        return position < bytes.length;
    }

    int position() {
        return position;
    }

    /** {@code length} must have come from {@link #readLength}. */
    void skip(int length) {
        position += length;
    }

    void descend() {
        if (++depth > MAX_DEPTH) {
            throw new IllegalArgumentException("message is nested too deeply");
        }
    }

    void ascend() {
        depth--;
    }

    private long readUnsigned() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = bytes[position++];
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new IllegalArgumentException("integer does not end");
    }
}
