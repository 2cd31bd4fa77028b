package io.cutline.exec.spill;

import com.google.common.math.LongMath;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** One query's files, and its budget for them. Thread-safe, but for closing it. */
public final class Spill implements AutoCloseable {
    /**
     * @param aboveBytes {@code cutline.spill_above}: what a query's tables, groups and sorts may hold before they spill
     * @param diskBytes {@code cutline.query_spill}: what its files may hold
     * @param freeDiskBytes {@code cutline.spill_leaves_free}: room that is left for the shards, which share the disk
     */
    public record Limits(long aboveBytes, long diskBytes, long freeDiskBytes) {}

    private final SpillFolder folder;
    private final Limits limits;
    private final Set<SpillFile> files = new HashSet<>();
    private long heldBytes;
    private volatile long writtenBytes;

    Spill(SpillFolder folder, Limits limits) {
        this.folder = folder;
        this.limits = limits;
    }

    public SpillFile newFile() {
        try {
            return adopt(folder.newFile());
        } catch (IOException e) {
            throw failure(e);
        }
    }

    synchronized SpillFile adopt(FileChannel channel) {
        SpillFile file = new SpillFile(this, channel);
        files.add(file);
        return file;
    }

    /** How much of a run is in memory at once. It is small, since dozens of runs are written or merged together. */
    public long blockBytes() {
        return Math.clamp(Math.max(limits.aboveBytes() / 1024, leastBytes() / 32), 512, 256 << 10);
    }

    /**
     * What an operator may hold whatever the soft limit says. It grows with what the query has written, since a large query
     * under a tiny limit would otherwise open a file for every few groups, and read its input again for every few rows.
     */
    public long leastBytes() {
        return Math.min(writtenBytes / 4, 512 << 10);
    }

    /** Everything written so far, also to files that have gone. Any thread may ask. */
    public long writtenBytes() {
        return writtenBytes;
    }

    synchronized void charge(int bytes) {
        if (bytes > limits.diskBytes() - heldBytes) {
            throw ErrorCode.DISK_FULL.error(
                    "the query needs more disk than cutline.query_spill allows (", limits.diskBytes(), " bytes)");
        }
        if (!folder.hasFree(LongMath.saturatedAdd(limits.freeDiskBytes(), bytes))) {
            throw ErrorCode.DISK_FULL.error(
                    "the disk is too full to spill to: cutline.spill_leaves_free is ",
                    limits.freeDiskBytes(),
                    " bytes");
        }
        heldBytes += bytes;
        writtenBytes += bytes;
        folder.count(bytes);
    }

    synchronized void release(SpillFile file, long bytes) {
        if (files.remove(file)) {
            heldBytes -= bytes;
            folder.count(-bytes);
        }
    }

    static CutlineException failure(IOException cause) {
        return new CutlineException(ErrorCode.DISK_FULL, "cannot use a temporary file: " + cause, cause);
    }

    /** Deletes the files that a failed or cancelled query has left open. */
    @Override
    public void close() {
        List.copyOf(files).forEach(SpillFile::close);
    }
}
