package io.cutline.joinindex.slab;

import io.cutline.core.disk.MappedFolder;
import io.cutline.shard.memory.PageCache;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOUtils;

/** A folder of files that are each written once, and checked against their sums before they are read. Thread-safe. */
public final class Blobs implements AutoCloseable {
    private static final String KIND = "CutlineJoinIndex";

    /** Files of any other are given up, and built again. */
    private static final int VERSION = 4;

    private static final int BYTES_AT_ONCE = 64 << 10;

    /** A larger file is synced at once, so that unwritten pages do not pile up ahead of the logs' own. Nor does it stay in the page cache. */
    private static final int FEW_BYTES = 2 << 20;

    private final MMapDirectory directory;
    private final Runnable checkpoint;
    private final Set<String> written = ConcurrentHashMap.newKeySet();

    /** @param checkpoint is run between short steps */
    public Blobs(Path folder, Runnable checkpoint) throws IOException {
        this.directory = new MappedFolder(folder);
        this.checkpoint = checkpoint;
    }

    /** Gives the new file's name.  */
    public String write(IOConsumer<DataOutput> content) throws IOException {
        String name = UUID.randomUUID().toString();
        checkpoint.run();
        written.add(name);
        try (IndexOutput out = directory.createOutput(name, IOContext.DEFAULT)) {
            CodecUtil.writeHeader(out, KIND, VERSION);
            out.writeString(name);
            content.accept(out);
            CodecUtil.writeFooter(out);
        }
        if (bytesOf(name) > FEW_BYTES) {
            directory.sync(List.of(name));
            PageCache.evict(directory.getDirectory().resolve(name));
        }
        return name;
    }

    /** As {@link #write}, in place of any file of this name, once all that were written before are durable. */
    public void publish(String name, IOConsumer<DataOutput> content) throws IOException {
        String draft = write(content);
        for (String each : written) {
            checkpoint.run();
            directory.sync(List.of(each));
        }
        directory.rename(draft, name);
        directory.syncMetaData();
    }

    public <T> T read(String name, IOFunction<DataInput, T> content) throws IOException {
        return read(name, name::equals, content);
    }

    public <T> T readPublished(String name, IOFunction<DataInput, T> content) throws IOException {
        return read(name, _ -> true, content);
    }

    private <T> T read(String name, Predicate<String> writtenAs, IOFunction<DataInput, T> content) throws IOException {
        checkpoint.run();
        try (IndexInput in = directory.openInput(name, IOContext.READONCE)) {
            CodecUtil.checksumEntireFile(in);
            CodecUtil.checkHeader(in, KIND, VERSION, VERSION);
            if (!writtenAs.test(in.readString())) {
                throw new CorruptIndexException("it is a copy of another file", in);
            }
            return content.apply(in);
        } finally {
            PageCache.evict(directory.getDirectory().resolve(name));
        }
    }

    long bytesOf(String name) throws IOException {
        return directory.fileLength(name);
    }

    public void deleteWritten() {
        IOUtils.deleteFilesIgnoringExceptions(directory, written);
    }

    public void deleteAllBut(Set<String> kept) throws IOException {
        for (String name : directory.listAll()) {
            if (!kept.contains(name)) {
                directory.deleteFile(name);
            }
        }
    }

    /** Its size, and then its bytes. */
    public void put(MemorySegment memory, DataOutput out) throws IOException {
        out.writeVLong(memory.byteSize());
        byte[] buffer = new byte[(int) Math.min(BYTES_AT_ONCE, memory.byteSize())];
        for (long at = 0; at < memory.byteSize(); at += buffer.length) {
            checkpoint.run();
            int some = (int) Math.min(buffer.length, memory.byteSize() - at);
            MemorySegment.copy(memory, Layouts.BYTE, at, buffer, 0, some);
            out.writeBytes(buffer, some);
        }
    }

    /** Reads what {@link #put} wrote, into memory of that size. */
    MemorySegment get(DataInput in, LongFunction<MemorySegment> allocate) throws IOException {
        MemorySegment memory = allocate.apply(in.readVLong());
        byte[] buffer = new byte[(int) Math.min(BYTES_AT_ONCE, memory.byteSize())];
        for (long at = 0; at < memory.byteSize(); at += buffer.length) {
            int some = (int) Math.min(buffer.length, memory.byteSize() - at);
            in.readBytes(buffer, 0, some);
            MemorySegment.copy(buffer, 0, memory, Layouts.BYTE, at, some);
        }
        return memory;
    }

    public static byte[] getBytes(DataInput in) throws IOException {
        byte[] bytes = new byte[Math.toIntExact(in.readVLong())];
        in.readBytes(bytes, 0, bytes.length);
        return bytes;
    }

    public int[] getInts(DataInput in) throws IOException {
        return (int[]) get(in, size -> MemorySegment.ofArray(new int[(int) (size / Integer.BYTES)]))
                .heapBase()
                .orElseThrow();
    }

    public long[] getLongs(DataInput in) throws IOException {
        return (long[]) get(in, size -> MemorySegment.ofArray(new long[(int) (size / Long.BYTES)]))
                .heapBase()
                .orElseThrow();
    }

    @Override
    public void close() throws IOException {
        directory.close();
    }
}
