package io.cutline.cluster.data;

import io.cutline.core.ErrorCode;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.settings.NodeSettings;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Whether this node, as a leader, takes more writes: it bounds the bytes under way, and stops short of a full disk. */
public final class WriteAdmission {
    /** Room for the commits and merges by which a node gives space back. */
    private static final long MAX_RESERVE_BYTES = 256 << 20;

    private final FileStore disk;
    private final long reserveBytes;
    private final ChildPool underWay;
    private final AtomicLong readBytes = new AtomicLong();

    /** One that belongs to no node's pool. */
    WriteAdmission(Path dataFolder) throws IOException {
        this(dataFolder, MemoryPool.of(NodeSettings.inForce()).child(MemoryUse.WRITES));
    }

    public WriteAdmission(Path dataFolder, ChildPool underWay) throws IOException {
        this.underWay = underWay;
        disk = Files.getFileStore(dataFolder);
        reserveBytes = Math.min(MAX_RESERVE_BYTES, disk.getTotalSpace() / 20);
    }

    /** Empty if admitted, and the caller then releases the bytes. */
    Optional<GroupCalls.Reply.Refused> admit(int bytes) {
        if (freeBytes() - bytes < reserveBytes) {
            return Optional.of(
                    new GroupCalls.Reply.Refused(ErrorCode.DISK_FULL, "the disk of the shard's leader is nearly full"));
        }
        if (!underWay.tryCharge(bytes)) {
            return Optional.of(new GroupCalls.Reply.Refused(
                    ErrorCode.OVERLOADED, "the shard's leader has too many writes under way"));
        }
        return Optional.empty();
    }

    /** For a document that has been read, while it waits to be sent. Reads get a quarter, and a wide one gives way to writes. */
    boolean admitRead(int bytes) {
        long ahead = bytes > Documents.NARROW_BYTES ? underWay.usedBytes() : readBytes.get();
        boolean admitted = ahead <= underWay.allowanceBytes() / 4 && underWay.tryCharge(bytes);
        if (admitted) {
            readBytes.addAndGet(bytes);
        }
        return admitted;
    }

    void releaseRead(int bytes) {
        readBytes.addAndGet(-bytes);
        release(bytes);
    }

    /** True somewhat before writes are refused, which leaves time to hand over. */
    boolean isShortOfSpace() {
        return spareBytes() < 0;
    }

    /** How much more the disk takes before it is short of space. */
    long spareBytes() {
        return freeBytes() - 2 * reserveBytes;
    }

    void release(int bytes) {
        underWay.release(bytes);
    }

    private long freeBytes() {
        try {
            return disk.getUsableSpace();
        } catch (IOException e) {
            return 0;
        }
    }
}
