package io.cutline.shard.slab;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.apache.lucene.util.Constants;

/**
 * Native memory on huge pages, where Linux has them. A scan jumps about in a projection, and on ordinary pages nearly every jump
 * misses the TLB as well as the cache. An arena's own memory cannot have them, since it is touched before they could be asked for.
 */
@SuppressWarnings("restricted")
final class HugePages {
    static final long PAGE_BYTES = 2 << 20;
    private static final int READ_AND_WRITE = 0x3;
    private static final int PRIVATE_AND_ANONYMOUS = 0x22;
    private static final int MADV_HUGEPAGE = 14;
    private static final long FAILED = -1;

    private HugePages() {}

    /** Linked when first used. */
    private static final class Libc {
        static final MethodHandle MMAP = link(
                "mmap", FunctionDescriptor.of(ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
        static final MethodHandle MADVISE = link("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));
        static final MethodHandle MUNMAP = link("munmap", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG));

        private static MethodHandle link(String name, FunctionDescriptor signature) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
        }
    }

    /**
     * Filled with zeros, and freed with the arena.
     *
     * @param spare so many more bytes are given where they cost nothing until they are touched
     *
     * @throws OutOfMemoryError if the system refuses
     */
    static MemorySegment reserve(Arena arena, long least, long spare, int alignment) {
        if (!Constants.LINUX) {
            return arena.allocate(least, alignment);
        }
        long size = least + spare;
        // Only whole, aligned pages can be huge. Those that are never touched take no memory.
        long mapped = (Math.ceilDiv(size, PAGE_BYTES) + 1) * PAGE_BYTES;
        var pages = (MemorySegment)
                call(Libc.MMAP, MemorySegment.NULL, mapped, READ_AND_WRITE, PRIVATE_AND_ANONYMOUS, -1, 0L);
        if (pages.address() == FAILED) {
            throw new OutOfMemoryError("could not map " + size + " bytes");
        }
        // It is only advice, so a refusal does not matter.
        call(Libc.MADVISE, pages, mapped, MADV_HUGEPAGE);
        return pages.reinterpret(mapped, arena, freed -> call(Libc.MUNMAP, freed, mapped))
                .asSlice(-pages.address() & (PAGE_BYTES - 1), size);
    }

    /** What so many of the first bytes of a reservation take. */
    static long touched(long bytes) {
        return Constants.LINUX ? Math.ceilDiv(bytes, PAGE_BYTES) * PAGE_BYTES : bytes;
    }

    private static Object call(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("a call to the C library failed", e);
        }
    }
}
