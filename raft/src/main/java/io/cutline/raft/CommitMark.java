package io.cutline.raft;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.lucene.util.IOUtils;

/**
 * How far a replica's log is known to have been synced and committed. That tells a damaged log from one whose unsynced end was torn.
 *
 * <p>It may err low, and never high. So it is written in place, and where peers make up for a log that is cut short it is not synced:
 * a power cut leaves an older mark.
 */
public final class CommitMark {
    public static final long NONE = -1;

    /** The index, and then its complement as a check. */
    private static final int BYTES = 2 * Long.BYTES;

    private final Path file;
    private volatile long index = NONE;
    private long syncedIndex = NONE;
    private boolean found;

    /** Null until the first rise. Not a channel, which an interrupt would close. */
    private RandomAccessFile open;

    CommitMark(Path log) {
        this.file = log.resolve("committed");
    }

    /** The mark in a log's folder, whatever state the log is in. */
    public static long of(Path log) {
        CommitMark mark = new CommitMark(log);
        try {
            mark.load();
            return mark.index();
        } catch (IOException unreadable) {
            return NONE;
        }
    }

    void load() throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.exists(file) ? FileBytes.allOf(file) : new byte[0]);
        found = bytes.remaining() == BYTES && bytes.getLong(0) == ~bytes.getLong(Long.BYTES);
        index = found ? bytes.getLong(0) : NONE;
    }

    /** Whether {@link #load} found a sound file. */
    boolean wasFound() {
        return found;
    }

    /** Puts the file on the disk for good, so that only damage can leave a log without one. */
    void establish() throws IOException {
        CheckedFile.replace(file, encode(index));
    }

    private static byte[] encode(long index) {
        return ByteBuffer.allocate(BYTES).putLong(index).putLong(~index).array();
    }

    long index() {
        return index;
    }

    /** Called by one thread at a time, before anything that the entry did is told to anyone. */
    void raise(long committed) throws IOException {
        if (committed > index) {
            open = open == null ? new RandomAccessFile(file.toFile(), "rw") : open;
            open.seek(0);
            open.write(encode(committed));
            index = committed;
        }
    }

    /** Lets go of the file until the next rise, so that it may be replaced. Not while it is being raised. */
    void release() {
        IOUtils.closeWhileHandlingException(open);
        open = null;
    }

    /** As {@link #raise}, and no power cut sets it back. */
    void raiseDurably(long committed) throws IOException {
        if (committed > syncedIndex) {
            // It is synced by its name, so it must be written by that.
            release();
            raise(committed);

            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                channel.force(false);
            }
            syncedIndex = committed;
        }
    }
}
