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
    private static final long PAGE_BYTES = 2 << 20;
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
     * @throws OutOfMemoryError if the system refuses
     */
    static MemorySegment allocate(Arena arena, long size, int alignment) {
        if (!Constants.LINUX || size < PAGE_BYTES) {
            return arena.allocate(size, alignment);
        }
        var pages = (MemorySegment)
                call(Libc.MMAP, MemorySegment.NULL, size, READ_AND_WRITE, PRIVATE_AND_ANONYMOUS, -1, 0L);
        if (pages.address() == FAILED) {
            throw new OutOfMemoryError("could not map " + size + " bytes");
        }
        // It is only advice, so a refusal does not matter.
        call(Libc.MADVISE, pages, size, MADV_HUGEPAGE);
        return pages.reinterpret(size, arena, freed -> call(Libc.MUNMAP, freed, size));
    }

    private static Object call(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("a call to the C library failed", e);
        }
    }
}
