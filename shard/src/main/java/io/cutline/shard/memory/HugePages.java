package io.cutline.shard.memory;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.apache.lucene.util.Constants;

/**
 * Native memory on huge pages, where Linux has them. A scan jumps about in a projection, and on ordinary pages nearly every jump
 * misses the TLB as well as the cache. An arena's own memory cannot have them, since it is touched before they could be asked for.
 */
@SuppressWarnings("restricted")
public final class HugePages {
    public static final long PAGE_BYTES = 2 << 20;
    private static final int READ_AND_WRITE = 0x3;
    private static final int PRIVATE_AND_ANONYMOUS = 0x22;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_NOHUGEPAGE = 15;
    private static final long FAILED = -1;

    private HugePages() {}

    /**
     * Filled with zeros, and freed with the arena.
     *
     * @param spare so many more bytes are given where they cost nothing until they are touched
     *
     * @throws OutOfMemoryError if the system refuses
     */
    public static MemorySegment reserve(Arena arena, long least, long spare, int alignment) {
        if (!Constants.LINUX) {
            return arena.allocate(least, alignment);
        }
        long size = least + spare;
        // Only whole, aligned pages can be huge. Those that are never touched take no memory.
        long mapped = (Math.ceilDiv(size, PAGE_BYTES) + 1) * PAGE_BYTES;
        var pages = (MemorySegment)
                Libc.call(Libc.MMAP, MemorySegment.NULL, mapped, READ_AND_WRITE, PRIVATE_AND_ANONYMOUS, -1, 0L);
        if (pages.address() == FAILED) {
            throw new OutOfMemoryError("could not map " + size + " bytes");
        }

        Libc.call(Libc.MADVISE, pages, mapped, MADV_HUGEPAGE);
        return pages.reinterpret(mapped, arena, freed -> Libc.call(Libc.MUNMAP, freed, mapped))
                .asSlice(-pages.address() & (PAGE_BYTES - 1), size);
    }

    /** As {@link #reserve}, for bytes that will all be used and never added to. A last page that would be mostly empty is not huge. */
    public static MemorySegment reserveExactly(Arena arena, long size, int alignment) {
        MemorySegment all = reserve(arena, size, 0, alignment);
        if (takenExactly(size) < touched(size)) {
            Libc.call(Libc.MADVISE, all.asSlice(size - size % PAGE_BYTES), PAGE_BYTES, MADV_NOHUGEPAGE);
        }
        return all;
    }

    /** What {@link #reserveExactly} takes. */
    public static long takenExactly(long size) {
        return size % PAGE_BYTES < PAGE_BYTES / 2 ? size : touched(size);
    }

    /** What so many of the first bytes of a reservation take. */
    public static long touched(long bytes) {
        return Constants.LINUX ? Math.ceilDiv(bytes, PAGE_BYTES) * PAGE_BYTES : bytes;
    }
}
