package io.cutline.shard.projection;

import io.cutline.shard.column.Packing;
import io.cutline.shard.projection.NativeMemory.NoRoomException;
import java.lang.foreign.MemorySegment;

/**
 * A table outside the heap, row after row, in which each field takes only the bits that its range needs. All of a row is then
 * fetched by one cache miss. Fields are added first, then the rows are allocated, and then each value is set once. A row begins with
 * its stamp: 16 bits, which alone may change while other threads read.
 */
final class PackedRows {
    private int rowBits = Character.SIZE;
    private long rowBytes;
    private MemorySegment memory;

    /** A field lies within eight bytes, so one load reads it. */
    Field add(Packing packing) {
        assert memory == null;
        int bits = packing.bits();
        if (rowBits % Byte.SIZE + bits > Long.SIZE) {
            rowBits = Math.ceilDiv(rowBits, Byte.SIZE) * Byte.SIZE;
        }
        Field field = new Field(rowBits, packing);
        rowBits += bits;
        return field;
    }

    void allocate(int rows, NativeMemory from) throws NoRoomException {
        // A stamp must be aligned, or a reader could see half of it. That makes it needless to check at each access.
        rowBytes = (long) Character.BYTES * Math.ceilDiv(rowBits, Character.SIZE);
        memory = from.allocate(rows * rowBytes + Long.BYTES);
    }

    /** A stamp is 0 until it is set. */
    void readStamps(int[] rows, int count, char[] into) {
        MemorySegment table = memory;
        long stride = rowBytes;
        for (int i = 0; i < count; i++) {
            into[i] = table.get(Layouts.CHAR, rows[i] * stride);
        }
    }

    /** Brings rows into the CPU's cache with the misses overlapping, which they do not in a loop that also writes. */
    void fetch(int[] rows, int count, long[] scratch) {
        MemorySegment table = memory;
        long stride = rowBytes;
        for (int i = 0; i < count; i++) {
            scratch[i] = table.get(Layouts.LONG, rows[i] * stride) + table.get(Layouts.LONG, (rows[i] + 1L) * stride);
        }
    }

    void setStamp(int row, char stamp) {
        memory.set(Layouts.CHAR, row * rowBytes, stamp);
    }

    final class Field {
        private final int firstByte;
        private final int shift;
        private final long mask;
        private final Packing packing;

        private Field(int firstBit, Packing packing) {
            firstByte = firstBit / Byte.SIZE;
            shift = firstBit % Byte.SIZE;
            mask = packing.bits() == Long.SIZE ? -1 : (1L << packing.bits()) - 1;
            this.packing = packing;
        }

        long get(int row) {
            return packing.decode(memory.get(Layouts.LONG, row * rowBytes + firstByte) >>> shift & mask);
        }

        /** As {@link #get} for each row, in a loop so short that the cache misses overlap. */
        void read(int[] rows, int count, long[] into, int offset) {
            MemorySegment table = memory;
            long stride = rowBytes;
            for (int i = 0; i < count; i++) {
                into[offset + i] = table.get(Layouts.LONG, rows[i] * stride + firstByte) >>> shift & mask;
            }
            packing.decode(into, offset, offset + count);
        }

        /** Keeps, in place, the rows that have this value in a field of one bit, and counts them. */
        int keepBit(int wanted, int[] rows, int count) {
            assert mask == 1;
            MemorySegment table = memory;
            long stride = rowBytes;
            int kept = 0;
            for (int i = 0; i < count; i++) {
                int row = rows[i];
                rows[kept] = row;
                kept += ((table.get(Layouts.BYTE, row * stride + firstByte) >>> shift) ^ ~wanted) & 1;
            }
            return kept;
        }

        /** Rewrites its neighbours too, so it is for one thread, and only before any reads. */
        void set(int row, long value) {
            long at = row * rowBytes + firstByte;
            memory.set(Layouts.LONG, at, memory.get(Layouts.LONG, at) | packing.encode(value) << shift);
        }
    }
}
