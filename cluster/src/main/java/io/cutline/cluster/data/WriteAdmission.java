package io.cutline.cluster.data;

import io.cutline.core.ErrorCode;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Whether this node, as a leader, takes more writes: it bounds the bytes under way, and stops short of a full disk. */
final class WriteAdmission {
    private static final long MAX_BYTES_UNDER_WAY = 64 << 20;
    /** Room for the commits and merges by which a node gives space back. */
    private static final long MAX_RESERVE_BYTES = 256 << 20;

    private final FileStore disk;
    private final long reserveBytes;
    private final AtomicLong bytesUnderWay = new AtomicLong();

    WriteAdmission(Path dataFolder) throws IOException {
        disk = Files.getFileStore(dataFolder);
        reserveBytes = Math.min(MAX_RESERVE_BYTES, disk.getTotalSpace() / 20);
    }

    /** Empty if admitted, and the caller then releases the bytes. */
    Optional<GroupCalls.Reply.Refused> admit(int bytes) {
        if (freeBytes() - bytes < reserveBytes) {
            return Optional.of(
                    new GroupCalls.Reply.Refused(ErrorCode.DISK_FULL, "the disk of the shard's leader is nearly full"));
        }
        if (bytesUnderWay.addAndGet(bytes) > MAX_BYTES_UNDER_WAY) {
            release(bytes);
            return Optional.of(new GroupCalls.Reply.Refused(
                    ErrorCode.OVERLOADED, "the shard's leader has too many writes under way"));
        }
        return Optional.empty();
    }

    /** True somewhat before writes are refused, which leaves time to hand over. */
    boolean isShortOfSpace() {
        return freeBytes() < 2 * reserveBytes;
    }

    void release(int bytes) {
        bytesUnderWay.addAndGet(-bytes);
    }

    private long freeBytes() {
        try {
            return disk.getUsableSpace();
        } catch (IOException e) {
            return 0;
        }
    }
}
