package io.cutline.shard.projection;

import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.cutline.shard.projection.NativeMemory.NoRoomException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * A table outside the heap, row after row, in which each field takes only the bits that its range needs. All of a row is then
 * fetched by one cache miss. Fields are added first, then the rows are allocated, and then each value is set once.
 */
final class PackedRows {
    private static final ValueLayout.OfLong WORD = JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final boolean stamped;
    private int rowBits;
    private long rowBytes;
    private MemorySegment memory;

    /** @param stamped whether each row has a stamp: 16 bits, which alone may change while other threads read */
    PackedRows(boolean stamped) {
        this.stamped = stamped;
        rowBits = stamped ? Character.SIZE : 0;
    }

    /** A field for values from {@code min} to {@code max}. It lies within eight bytes, so one load reads it. */
    Field add(long min, long max) {
        assert memory == null;
        int bits = min >= max ? 0 : Long.SIZE - Long.numberOfLeadingZeros(max - min);
        if (rowBits % Byte.SIZE + bits > Long.SIZE) {
            rowBits = Math.ceilDiv(rowBits, Byte.SIZE) * Byte.SIZE;
        }
        Field field = new Field(rowBits, bits, min);
        rowBits += bits;
        return field;
    }

    void allocate(int rows, NativeMemory from) throws NoRoomException {
        // A stamp must be aligned, or a reader could see half of it. That makes it needless to check at each access.
        rowBytes = stamped ? Character.BYTES * Math.ceilDiv(rowBits, Character.SIZE) : Math.ceilDiv(rowBits, Byte.SIZE);
        memory = from.allocate(rows * rowBytes + Long.BYTES);
    }

    /** 0 until it is set. */
    char stamp(int row) {
        return memory.get(JAVA_CHAR_UNALIGNED, row * rowBytes);
    }

    void setStamp(int row, char stamp) {
        assert stamped;
        memory.set(JAVA_CHAR_UNALIGNED, row * rowBytes, stamp);
    }

    final class Field {
        private final int firstByte;
        private final int shift;
        private final long mask;
        private final long base;

        private Field(int firstBit, int bits, long base) {
            firstByte = firstBit / Byte.SIZE;
            shift = firstBit % Byte.SIZE;
            mask = bits == Long.SIZE ? -1 : (1L << bits) - 1;
            this.base = base;
        }

        long get(int row) {
            return base + (memory.get(WORD, row * rowBytes + firstByte) >>> shift & mask);
        }

        /** As {@link #get} for each row, in a loop so short that the cache misses overlap. */
        void read(int[] rows, int count, long[] into, int offset) {
            MemorySegment table = memory;
            long stride = rowBytes;
            for (int i = 0; i < count; i++) {
                into[offset + i] = base + (table.get(WORD, rows[i] * stride + firstByte) >>> shift & mask);
            }
        }

        /** Rewrites its neighbours too, so it is for one thread, and only before any reads. */
        void set(int row, long value) {
            assert ((value - base) & ~mask) == 0 : value + " is out of range";
            long at = row * rowBytes + firstByte;
            memory.set(WORD, at, memory.get(WORD, at) | (value - base) << shift);
        }
    }
}
