package io.cutline.shard.projection;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.cutline.shard.projection.NativeMemory.NoRoomException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.function.IntPredicate;

/** A column of text as UTF-8 outside the heap. Each packed row says where its value is. One thread fills it, and then any may read. */
final class PackedTexts {
    private static final int NULL_LENGTH = -1;

    private final MemorySegment bytes;
    private final PackedRows.Field starts;
    private final PackedRows.Field lengths;
    private long used;

    /** Adds its fields to the rows. */
    PackedTexts(PackedRows rows, long allBytes, int longest, NativeMemory memory) throws NoRoomException {
        bytes = memory.allocate(allBytes + 1);
        starts = rows.add(0, allBytes);
        lengths = rows.add(NULL_LENGTH, longest);
    }

    /** Sets the first {@code count} rows to these strings, which may be null. */
    void set(int[] rows, Object[] texts, int count) {
        long[] starting = new long[count];
        int[] sizes = new int[count];
        for (int i = 0; i < count; i++) {
            starting[i] = used;
            sizes[i] = texts[i] == null ? NULL_LENGTH : append((String) texts[i]);
        }
        // The rows are scattered, so they have a loop of their own, where the cache misses overlap.
        for (int i = 0; i < count; i++) {
            starts.set(rows[i], starting[i]);
            lengths.set(rows[i], sizes[i]);
        }
    }

    private int append(String text) {
        byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
        MemorySegment.copy(utf8, 0, bytes, JAVA_BYTE, used, utf8.length);
        used += utf8.length;
        return utf8.length;
    }

    /** As {@link RunReader#readText}. */
    int read(int[] rows, int count, Object[] into, int offset, IntPredicate admits) {
        long[] starting = new long[count];
        long[] sizes = new long[count];
        starts.read(rows, count, starting, 0);
        lengths.read(rows, count, sizes, 0);
        // Fetching each value's first byte beforehand lets the cache misses overlap.
        byte[] firsts = new byte[count];
        for (int i = 0; i < count; i++) {
            firsts[i] = bytes.get(JAVA_BYTE, starting[i]);
        }
        byte[] utf8 = {};
        for (int i = 0; i < count; i++) {
            int size = (int) Math.max(0, sizes[i]);
            if (!admits.test(size)) {
                return i;
            }
            utf8 = size > utf8.length ? new byte[size] : utf8;
            MemorySegment.copy(bytes, JAVA_BYTE, starting[i], utf8, 0, size);
            assert size == 0 || utf8[0] == firsts[i];
            into[offset + i] = sizes[i] == NULL_LENGTH ? null : new String(utf8, 0, size, StandardCharsets.UTF_8);
        }
        return count;
    }
}
