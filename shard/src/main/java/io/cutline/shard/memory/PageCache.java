package io.cutline.shard.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.apache.lucene.util.Constants;

/** The system's cache of files. */
public final class PageCache {
    private static final int READ_ONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;

    /** Null on other systems. */
    private static final MethodHandle FADVISE = Constants.LINUX
            ? Libc.link("posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT))
            : null;

    private PageCache() {}

    /** Advises it to drop a file that is synced and not mapped, so that it need not drop others. */
    public static void evict(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            int opened =
                    FADVISE == null ? -1 : (int) Libc.call(Libc.OPEN, arena.allocateFrom(file.toString()), READ_ONLY);
            if (opened >= 0) {
                Libc.call(FADVISE, opened, 0L, 0L, POSIX_FADV_DONTNEED);
                Libc.call(Libc.CLOSE, opened);
            }
        }
    }
}
