package io.cutline.exec.spill;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where one node's queries spill. Thread-safe. */
public final class SpillFolder {
    private static final Logger LOG = LoggerFactory.getLogger(SpillFolder.class);

    private final Path path;
    private final LongConsumer makeRoom;
    private final AtomicLong bytes = new AtomicLong();

    public SpillFolder(Path path) {
        this(path, _ -> {});
    }

    /**
     * Deletes whatever an earlier process left at this path.
     *
     * @param makeRoom gives up other files that the node can spare, until so many bytes are free
     */
    public SpillFolder(Path path, LongConsumer makeRoom) {
        this.makeRoom = makeRoom;
        this.path = path;
        try {
            IOUtils.rm(path);
        } catch (IOException e) {
            LOG.warn("Cannot empty {}", path, e);
        }
    }

    public Spill forQuery(Spill.Limits limits) {
        return new Spill(this, limits);
    }

    /** The size of all open files. */
    public long bytes() {
        return bytes.get();
    }

    void count(long change) {
        bytes.addAndGet(change);
    }

    /** The operating system deletes the file when it is closed, or when this process dies. */
    public static FileChannel newFileIn(Path path) throws IOException {
        return FileChannel.open(
                Files.createDirectories(path).resolve(UUID.randomUUID().toString()),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    FileChannel newFile() throws IOException {
        return newFileIn(path);
    }

    /** Whether the disk has so much free, or can be made to. */
    boolean hasFree(long wantedBytes) {
        if (path.toFile().getUsableSpace() >= wantedBytes) {
            return true;
        }
        makeRoom.accept(wantedBytes);
        return path.toFile().getUsableSpace() >= wantedBytes;
    }
}
