package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.Constants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What reads of a shard's file bring into a page cache that has none of it. */
@SuppressWarnings("restricted")
class ColdReadsTest {
    private static final int MEGABYTE = 1 << 20;
    private static final int POSIX_FADV_DONTNEED = 4;

    @TempDir
    Path folder;

    @Test
    void aLookUpReadsOnlyItsPageAndALongReadAsksAhead() throws Throwable {
        assumeTrue(Constants.LINUX && Files.isReadable(Path.of("/proc/thread-self/io")));
        try (Directory files = new ShardFiles(LuceneShardStore.map(folder))) {
            try (IndexOutput out = files.createOutput("_0.cfs", IOContext.DEFAULT)) {
                out.writeBytes(new byte[16 * MEGABYTE], 16 * MEGABYTE);
                CodecUtil.writeFooter(out);
            }
            files.sync(List.of("_0.cfs"));
            // This also loads every class, whose files would otherwise count.
            fetchedBy(files, 16 * MEGABYTE, 512);

            assertThat(fetchedBy(files, 16 * MEGABYTE, 4 * MEGABYTE)).isLessThanOrEqualTo(4 * (64 << 10));
            assertThat(fetchedBy(files, 4 * MEGABYTE, 512)).isBetween(5L * MEGABYTE, 7L * MEGABYTE);
        }
    }

    /** How many bytes come from the disk when one is read at each step. */
    private long fetchedBy(Directory files, int end, int step) throws Throwable {
        try (IndexInput in = files.openInput("_0.cfs", IOContext.DEFAULT)) {
            evict(folder.resolve("_0.cfs"));
            long before = fetchedByThread();
            for (int at = 0; at < end; at += step) {
                in.seek(at);
                in.readByte();
            }
            long fetched = fetchedByThread() - before;
            CodecUtil.checksumEntireFile(in);
            assumeTrue(fetchedByThread() - before >= in.length(), "the system has kept some of the file in memory");
            return fetched;
        }
    }

    private static long fetchedByThread() throws IOException {
        return Long.parseLong(
                Files.readString(Path.of("/proc/thread-self/io")).replaceAll("(?s).*read_bytes: (\\d+).*", "$1"));
    }

    private static void evict(Path file) throws Throwable {
        ValueLayout small = ValueLayout.JAVA_INT;
        try (Arena arena = Arena.ofConfined()) {
            Object opened = function("open", ValueLayout.ADDRESS, small).invoke(arena.allocateFrom(file.toString()), 0);
            function("posix_fadvise", small, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, small)
                    .invoke(opened, 0L, 0L, POSIX_FADV_DONTNEED);
            function("close", small).invoke(opened);
        }
    }

    private static MethodHandle function(String name, ValueLayout... arguments) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(ValueLayout.JAVA_INT, arguments));
    }
}
