package io.cutline.shard.column;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Copies arrays into mapped files, where they take no heap and the operating system may page them out. A file has no name. It goes
 * once the collector finds its buffer unused, so a scan can never lose one that it holds. Thread-safe.
 */
public final class Shelf {
    /** Linux allows a process 65,530 by default, and Lucene and the JVM need theirs. */
    private static final int MOST_MAPPINGS = 16_384;

    private static final int CHUNK_BYTES = 1 << 18;
    private static final long LEAVE_FREE_BYTES = 2L << 30;
    private static final Cleaner CLEANER = Cleaner.create();

    private final Path folder;
    private final AtomicInteger mappings = new AtomicInteger();
    private final AtomicLong bytes = new AtomicLong();

    /** @param folder must exist. It says which disk to use */
    public Shelf(Path folder) {
        this.folder = folder;
    }

    /** The size of all its files, including those that wait for the collector. */
    public long bytes() {
        return bytes.get();
    }

    /** This and the next method throw if there is no room. */
    public IntBuffer put(int[] values) throws IOException {
        return put(MemorySegment.ofArray(values)).asIntBuffer();
    }

    public LongBuffer put(long[] values) throws IOException {
        return put(MemorySegment.ofArray(values)).asLongBuffer();
    }

    private ByteBuffer put(MemorySegment values) throws IOException {
        long size = values.byteSize();
        if (mappings.get() >= MOST_MAPPINGS || folder.toFile().getUsableSpace() - size < LEAVE_FREE_BYTES) {
            throw new IOException("no room in " + folder + " for " + size + " bytes beside " + mappings + " files");
        }
        try (FileChannel file = FileChannel.open(
                folder.resolve("column-" + UUID.randomUUID()),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            write(values, file);
            ByteBuffer mapped = file.map(FileChannel.MapMode.READ_ONLY, 0, size);
            count(1, size);
            CLEANER.register(mapped, () -> count(-1, -size));
            return mapped.order(ByteOrder.nativeOrder());
        }
    }

    /** Not through the mapping, where a full disk would be a crash and not an exception. */
    private static void write(MemorySegment values, FileChannel file) throws IOException {
        ByteBuffer chunk = ByteBuffer.allocate((int) Math.min(CHUNK_BYTES, values.byteSize()));
        for (long from = 0; from < values.byteSize(); ) {
            int length = (int) Math.min(CHUNK_BYTES, values.byteSize() - from);
            MemorySegment.copy(values, from, MemorySegment.ofArray(chunk.array()), 0, length);
            from += file.write(chunk.clear().limit(length));
        }
    }

    private void count(int moreMappings, long moreBytes) {
        mappings.addAndGet(moreMappings);
        bytes.addAndGet(moreBytes);
    }
}
