package io.cutline.server.pg;

import io.cutline.core.ErrorCode;
import io.cutline.server.encode.ByteSet;
import io.cutline.server.encode.PlainRows;
import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing array of big-endian values. A row is many tiny writes, which a ByteBuf would each check. */
final class Bytes {
    private static final VarHandle SHORTS = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    /** What {@link #text} refuses. */
    static final ByteSet ZERO = new ByteSet(1, '\0', '\0', '\0');

    private static final int FIRST_CAPACITY = 2048;
    private static final int MAX_KEPT_CAPACITY = 128 << 10;

    private byte[] array = new byte[FIRST_CAPACITY];
    private int size;

    int size() {
        return size;
    }

    void int8(int value) {
        int at = claim(1);
        array[at] = (byte) value;
    }

    void int16(int value) {
        int at = claim(2);
        SHORTS.set(array, at, (short) value);
    }

    void int32(int value) {
        setInt32(claim(4), value);
    }

    void setInt32(int at, int value) {
        INTS.set(array, at, value);
    }

    void int64(long value) {
        int at = claim(8);
        LONGS.set(array, at, value);
    }

    /** Refuses a zero byte, which PostgreSQL's text never has. Clients in C would take it for the end of the value. */
    void text(String value) {
        if (value.indexOf('\0') >= 0) {
            throw ErrorCode.INVALID_ENCODING.error(
                    "a value has the character U+0000, which the PostgreSQL protocol cannot carry. Select it with to_json(...), or over HTTP");
        }
        raw(value);
    }

    /** For what is no text to the protocol, such as a step of a login, and so may hold zero bytes. */
    void raw(String value) {
        byte[] encoded = value.getBytes(StandardCharsets.UTF_8);
        int at = claim(encoded.length);
        System.arraycopy(encoded, 0, array, at, encoded.length);
    }

    /** Text that ends with a zero byte, and so cannot hold one. */
    void string(String value) {
        text(value.replace('\0', '?'));
        int8(0);
    }

    /** Adds a run of rows, as {@link PlainRows.Runs} is given it. */
    void rows(PlainRows rows, int from, int to, int mostBytes) {
        int at = claim(mostBytes);
        size = rows.write(from, to, array, at);
    }

    byte[] toArray() {
        return Arrays.copyOf(array, size);
    }

    /** Forgets everything after the first {@code keep} bytes. */
    void truncate(int keep) {
        size = keep;
    }

    /** Empties this into a buffer. */
    ByteBuf drainTo(ByteBuf buffer) {
        buffer.writeBytes(array, 0, size);
        size = 0;
        if (array.length > MAX_KEPT_CAPACITY) {
            shrink();
        }
        return buffer;
    }

    boolean hasGrown() {
        return array.length > FIRST_CAPACITY;
    }

    /** Gives up the room that it has grown. It must be empty. */
    void shrink() {
        assert size == 0;
        array = hasGrown() ? new byte[FIRST_CAPACITY] : array;
    }

    /** Takes the next bytes, and returns where they start. It may replace {@link #array}. */
    private int claim(int length) {
        if (array.length - size < length) {
            int needed = Math.addExact(size, length);
            int doubled =
                    needed <= MAX_KEPT_CAPACITY ? Math.min(2 * array.length, MAX_KEPT_CAPACITY) : 2 * array.length;
            array = Arrays.copyOf(array, Math.max(needed, doubled));
        }
        size += length;
        return size - length;
    }
}
