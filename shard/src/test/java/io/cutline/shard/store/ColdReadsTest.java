package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutline.shard.memory.PageCache;
import java.io.IOException;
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
class ColdReadsTest {
    private static final int MEGABYTE = 1 << 20;

    @TempDir
    Path folder;

    @Test
    void aLookUpReadsOnlyItsPageAndALongReadAsksAhead() throws IOException {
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
    private long fetchedBy(Directory files, int end, int step) throws IOException {
        try (IndexInput in = files.openInput("_0.cfs", IOContext.DEFAULT)) {
            PageCache.evict(folder.resolve("_0.cfs"));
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
}
