package io.cutline.cluster.data;

import io.cutline.core.ErrorCode;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.settings.NodeSettings;
import io.cutline.shard.Shard;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Where this node, as a leader, prices writes. It is the last place at which one can be refused, and the last at which it can wait
 * without holding up its group. It bounds the bytes under way, stops short of a full disk, and lets a wide document into the log only
 * when the memtables have room for it. Thread-safe.
 */
public final class WriteGate {
    /** Room for the commits and merges by which a node gives space back. */
    private static final long MAX_RESERVE_BYTES = 256 << 20;

    /** Less than a caller waits, so that its client hears that nothing was applied. */
    private static final Duration MOST_WAIT_FOR_ROOM = Duration.ofSeconds(15);

    sealed interface Verdict {
        /**
         * @param leave is to be run once, when the writes have been applied or have failed
         * @param endTurn may be run before that, for writes that will not be applied with this room. Only their bytes then stay charged
         */
        record Admitted(Runnable leave, Runnable endTurn) implements Verdict {
            Admitted(Runnable leave) {
                this(leave, () -> {});
            }
        }

        record Refused(ErrorCode code, String reason) implements Verdict {}
    }

    private final FreeSpace free;
    private final long reserveBytes;
    private final ChildPool underWay;
    private final ChildPool forSmall;
    private final AtomicLong readBytes = new AtomicLong();
    private final AtomicLong wideBytes = new AtomicLong();
    private final AtomicInteger wideWaiting = new AtomicInteger();
    private final KeptWrites sentBack;

    /** One that belongs to no node's pool. */
    WriteGate(Path dataFolder) throws IOException {
        this(dataFolder, MemoryPool.of(NodeSettings.inForce()).child(MemoryUse.WRITES));
    }

    public WriteGate(Path dataFolder, ChildPool underWay) throws IOException {
        this.underWay = underWay;
        forSmall = underWay.reserveForSmall();
        sentBack = new KeptWrites(() -> underWay.allowanceBytes() / 4, () -> wideWaiting.get() > 0);
        FileStore disk = Files.getFileStore(dataFolder);
        free = new FreeSpace(disk::getUsableSpace, System::nanoTime);
        reserveBytes = Math.min(MAX_RESERVE_BYTES, disk.getTotalSpace() / 20);
    }

    /** Never blocks. Only a request with a wide document gets its verdict later. */
    CompletableFuture<Verdict> admit(GroupCalls.Operation.Apply apply, GroupMachine machine) {
        int bytes = apply.bytes();
        if (free.bytes() - bytes < (apply.isCopy() ? 3 : 1) * reserveBytes && !apply.passesFullDisk()) {
            return refuse(ErrorCode.DISK_FULL, "the disk of the shard's leader is nearly full");
        }
        if (!tryCharge(bytes)) {
            return bytes <= Math.min(ChildPool.SMALL_BYTES, Shard.WIDE_SOURCE_BYTES) && forSmall.tryCharge(bytes)
                    ? CompletableFuture.completedFuture(new Verdict.Admitted(() -> forSmall.release(bytes)))
                    : refuse(ErrorCode.OVERLOADED, "the shard's leader has too many writes under way");
        }
        Optional<WriteEntry.Wide> wide = WriteEntry.wideAmong(apply.shards());
        if (wide.isEmpty()) {
            return CompletableFuture.completedFuture(new Verdict.Admitted(() -> underWay.release(bytes)));
        }
        wideWaiting.incrementAndGet();
        sentBack.endTurns();
        // Those that wait leave room for ordinary writes.
        long aheadBytes = wideBytes.getAndAdd(bytes);
        if (aheadBytes > 0 && aheadBytes + bytes > underWay.allowanceBytes() / 4 * 3) {
            wideWaiting.decrementAndGet();
            releaseWide(bytes);
            return refuse(ErrorCode.OVERLOADED, "the shard's leader has too many large documents under way");
        }
        return CompletableFuture.supplyAsync(
                        () -> verdictOn(machine.reserveRoom(apply.id(), wide.get(), MOST_WAIT_FOR_ROOM), bytes),
                        Thread.ofPlatform().name("write-gate").daemon()::start)
                .whenComplete((_, _) -> wideWaiting.decrementAndGet());
    }

    /** Where leaders leave the writes that they send back. */
    KeptWrites sentBack() {
        return sentBack;
    }

    /** Takes room from the writes that were sent back before it refuses. */
    private boolean tryCharge(int bytes) {
        while (!underWay.tryCharge(bytes)) {
            if (!sentBack.dropOne()) {
                return false;
            }
        }
        return true;
    }

    private void releaseWide(int bytes) {
        wideBytes.addAndGet(-bytes);
        underWay.release(bytes);
    }

    private Verdict verdictOn(Optional<Shard.Room> room, int bytes) {
        if (room.isEmpty()) {
            releaseWide(bytes);
            return new Verdict.Refused(
                    ErrorCode.OVERLOADED,
                    "large documents arrive faster than they can be saved; nothing was applied, try again shortly");
        }
        var hasTurn = new AtomicBoolean(true);
        Runnable endTurn = () -> {
            if (hasTurn.getAndSet(false)) {
                room.get().close();
                wideBytes.addAndGet(-bytes);
            }
        };
        Runnable leave = () -> {
            endTurn.run();
            underWay.release(bytes);
        };
        return new Verdict.Admitted(leave, endTurn);
    }

    private static CompletableFuture<Verdict> refuse(ErrorCode code, String reason) {
        return CompletableFuture.completedFuture(new Verdict.Refused(code, reason));
    }

    /** For a document that has been read, while it waits to be sent. Reads get a quarter, and a wide one gives way to writes. */
    boolean admitRead(int bytes) {
        return admitRead(bytes, 0);
    }

    /** For a read that grows, and has been admitted with {@code ownBytes} so far. */
    boolean admitRead(int bytes, int ownBytes) {
        long ahead = (bytes > GroupCalls.NARROW_BYTES ? underWay.usedBytes() - sentBack.bytes() : readBytes.get())
                - ownBytes;
        boolean admitted = ahead <= underWay.allowanceBytes() / 4 && tryCharge(bytes);
        if (admitted) {
            readBytes.addAndGet(bytes);
        }
        return admitted;
    }

    void releaseRead(int bytes) {
        readBytes.addAndGet(-bytes);
        underWay.release(bytes);
    }

    /** True somewhat before writes are refused, which leaves time to hand over. */
    boolean isShortOfSpace() {
        return spareBytes() < 0;
    }

    /** How much more the disk takes before it is short of space. */
    long spareBytes() {
        return free.bytes() - 2 * reserveBytes;
    }
}
