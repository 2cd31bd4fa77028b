package io.cutline.shard.projection;

import io.cutline.shard.column.Packing;
import io.cutline.shard.projection.NativeMemory.NoRoomException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.function.IntPredicate;

/** A column of text as UTF-8 outside the heap. Each packed row says where its value is. One thread fills it, and then any may read. */
final class PackedTexts implements Run.Text {
    private static final int NULL_LENGTH = -1;

    private final MemorySegment bytes;
    private final PackedRows.Field starts;
    private final PackedRows.Field lengths;
    private long used;

    /** Adds its fields to the rows. */
    PackedTexts(PackedRows rows, long allBytes, int longest, NativeMemory memory) throws NoRoomException {
        bytes = memory.allocate(allBytes + 1);
        starts = rows.add(Packing.between(0, allBytes));
        lengths = rows.add(Packing.between(NULL_LENGTH, longest));
    }

    /** Sets the first {@code count} rows to these strings, which may be null. */
    void set(int[] rows, Object[] texts, int count) {
        for (int i = 0; i < count; i++) {
            starts.set(rows[i], used);
            lengths.set(rows[i], texts[i] == null ? NULL_LENGTH : append((String) texts[i]));
        }
    }

    private int append(String text) {
        byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
        MemorySegment.copy(utf8, 0, bytes, Layouts.BYTE, used, utf8.length);
        used += utf8.length;
        return utf8.length;
    }

    @Override
    public int read(int[] rows, int count, Object[] into, int offset, IntPredicate admits) {
        long[] starting = new long[count];
        long[] sizes = new long[count];
        starts.read(rows, count, starting, 0);
        lengths.read(rows, count, sizes, 0);
        // Fetching each value's first byte beforehand lets the cache misses overlap.
        byte[] firsts = new byte[count];
        for (int i = 0; i < count; i++) {
            firsts[i] = bytes.get(Layouts.BYTE, starting[i]);
        }
        byte[] utf8 = {};
        for (int i = 0; i < count; i++) {
            int size = (int) Math.max(0, sizes[i]);
            if (!admits.test(size)) {
                return i;
            }
            utf8 = size > utf8.length ? new byte[size] : utf8;
            MemorySegment.copy(bytes, Layouts.BYTE, starting[i], utf8, 0, size);
            assert size == 0 || utf8[0] == firsts[i];
            into[offset + i] = sizes[i] == NULL_LENGTH ? null : new String(utf8, 0, size, StandardCharsets.UTF_8);
        }
        return count;
    }
}
