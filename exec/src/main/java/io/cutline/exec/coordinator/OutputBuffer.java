package io.cutline.exec.coordinator;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * Carries batches from the thread that runs a query to the one that reads it, and holds back the first for the second.
 *
 * <p>A reader that leaves rows waiting for a while is idle. The rows then go to a {@link Spool} on disk, and the query runs on
 * into it for long enough to finish the page or the sort that it has in hand, and so to free that. A scan then {@linkplain
 * #awaitReader waits} with no page at all.
 *
 * <p>What the reader has in hand can be neither spooled nor taken from it. So it gets small pieces, and each stays charged until
 * the reader has let go of it, even if the query has failed.
 */
final class OutputBuffer {
    private static final int MOST_BATCHES = 4;
    private static final long MOST_BYTES = 4L * Batch.TARGET_BYTES;

    /** A batch of more than twice this size is handed over in pieces of this size. */
    private static final long PIECE_BYTES = 64 << 10;

    /** A row is held, and written out whole into a buffer that doubles. */
    private static final int COPIES_OF_A_ROW = 3;

    /** Writing more than this many times what the query holds would cost more than freeing that is worth. */
    private static final int SPOOLED_PER_BYTE_HELD = 2;

    /** The query. None of these may wait. */
    interface Owner {
        /** If so, a batch that was given back is kept, since the second run takes over only where that ends. */
        default boolean mayRunAgainAfter(CutlineException failure) {
            return false;
        }

        long heldBytes();

        Duration patience();

        void setReaderIdle(boolean idle);
    }

    private record Charged(Batch rows, long bytes) {}

    /** Not a monitor: the reader is a virtual thread, which a monitor wakes only by way of a third thread. */
    private final ReentrantLock lock = new ReentrantLock();

    private final Condition changed = lock.newCondition();

    /** These come before all the batches. A block stays until it has been read, so that its file does. */
    private final Deque<Spool.Block> spooled = new ArrayDeque<>();

    private final Deque<Charged> batches = new ArrayDeque<>();
    private final Memory memory;
    private final Spool spool;
    private final Owner owner;

    /** What is charged for the batch that the reader has. */
    private long takenBytes;

    /** That batch, if the reader has given it back. */
    private Batch unread;

    private long takenAtNanos = System.nanoTime();
    private volatile boolean readerIdle;
    private boolean ended;
    private CutlineException failure;

    /** @param memory is charged for rows until the reader is done with them, which may be long after the query has ended */
    OutputBuffer(Memory memory, Spool spool, Owner owner) {
        this.memory = memory;
        this.spool = spool;
        this.owner = owner;
    }

    /** Whether an empty one takes so much, and its {@link #end}, without waiting for the reader. */
    static boolean takesAtOnce(int batchCount, long bytes) {
        return batchCount <= MOST_BATCHES && bytes <= 2 * PIECE_BYTES;
    }

    /** @param beforeWaiting run if the reader is behind */
    void put(Batch batch, Runnable beforeWaiting) {
        for (Batch part : batch.split(MOST_BYTES)) {
            List<Charged> pieces = piecesOf(part);
            while (!offer(pieces)) {
                beforeWaiting.run();
                await(this::hasRoom);
            }
            if (readerIdle) {
                spoolBatches();
            }
        }
    }

    private static List<Charged> piecesOf(Batch rows) {
        long bytes = rows.heldBytes();
        return bytes <= 2 * PIECE_BYTES
                ? List.of(new Charged(rows, bytes))
                : rows.split(PIECE_BYTES * rows.sizeInBytes() / bytes).stream()
                        .map(piece -> new Charged(piece, chargeFor(piece)))
                        .toList();
    }

    private static long chargeFor(Batch rows) {
        long bytes = rows.heldBytes();
        return bytes > MOST_BYTES ? bytes * COPIES_OF_A_ROW : bytes;
    }

    private boolean hasRoom() {
        return batches.size() < MOST_BATCHES
                && memory.used() <= MOST_BYTES
                && (spooled.isEmpty() || (readerIdle && spool.hasRoom()));
    }

    private boolean offer(List<Charged> pieces) {
        lock.lock();
        try {
            throwIfFailed();
            if (!hasRoom()) {
                return false;
            }
            add(pieces);
            changed.signalAll();
            return true;
        } finally {
            lock.unlock();
        }
    }

    private void add(List<Charged> pieces) {
        long bytes = 0;
        for (Charged piece : pieces) {
            bytes += piece.bytes();
        }
        memory.add(bytes);
        batches.addAll(pieces);
    }

    boolean isReaderIdle() {
        return readerIdle;
    }

    /** Returns once the reader has taken every row so far. */
    void awaitReader() {
        await(() -> spooled.isEmpty() && batches.isEmpty());
    }

    /** For the query's thread. The condition is tested under the lock. */
    private void await(BooleanSupplier condition) {
        while (!CpuScheduler.waiting(() -> awaitUnlessReaderGoesIdle(condition))) {
            spool.open(MOST_BYTES + SPOOLED_PER_BYTE_HELD * owner.heldBytes());
            spoolBatches();
        }
    }

    private boolean awaitUnlessReaderGoesIdle(BooleanSupplier condition) {
        long sinceNanos = System.nanoTime();
        lock.lock();
        try {
            while (failure == null && !condition.getAsBoolean()) {
                sinceNanos = takenAtNanos - sinceNanos > 0 ? takenAtNanos : sinceNanos;
                long leftNanos = owner.patience().toNanos() - (System.nanoTime() - sinceNanos);
                if (readerIdle) {
                    changed.await();
                } else if (leftNanos > 0) {
                    changed.awaitNanos(leftNanos);
                } else {
                    setReaderIdle(true);
                    return false;
                }
            }
            throwIfFailed();
            if (!readerIdle && spooled.isEmpty() && spool.isOpen()) {
                spool.close();
            }
            return true;
        } catch (InterruptedException _) {
            throw interrupted();
        } finally {
            lock.unlock();
        }
    }

    /** Writes with the lock free, so a reader that comes back meanwhile may take the very batch. Its copy is then left unused. */
    private void spoolBatches() {
        while (readerIdle && spool.isWritable()) {
            Charged oldest;
            lock.lock();
            try {
                oldest = batches.peek();
            } finally {
                lock.unlock();
            }
            if (oldest == null) {
                return;
            }
            spool.write(oldest.rows()).ifPresent(blocks -> replace(oldest, blocks));
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void replace(Charged oldest, List<Spool.Block> blocks) {
        change(() -> {
            if (batches.peek() == oldest) {
                batches.remove();
                spooled.addAll(blocks);
                memory.add(-oldest.bytes());
            }
        });
    }

    /** A reader that is itself a task gives up its core meanwhile. */
    Optional<Batch> take() {
        return CpuScheduler.waiting(this::takeNext);
    }

    private Optional<Batch> takeNext() {
        Spool.Block block;
        lock.lock();
        try {
            if (unread != null) {
                Batch again = unread;
                unread = null;
                return Optional.of(again);
            }
            releaseTaken();
            setReaderIdle(false);
            changed.signalAll();
            while (failure == null && spooled.isEmpty() && batches.isEmpty() && !ended) {
                changed.await();
            }
            throwIfFailed();
            takenAtNanos = System.nanoTime();
            block = spooled.peek();
            if (block == null) {
                changed.signalAll();
                Optional<Charged> next = Optional.ofNullable(batches.poll());
                takenBytes = next.map(Charged::bytes).orElse(0L);
                return next.map(Charged::rows);
            }
        } catch (InterruptedException _) {
            throw interrupted();
        } finally {
            lock.unlock();
        }
        return Optional.of(takeSpooled(block));
    }

    /** The reader gives back the batch that it took last, to take it again later. A failure can then free it. */
    void unread(Batch rows) {
        change(() -> {
            if (failure == null || owner.mayRunAgainAfter(failure)) {
                unread = rows;
            } else {
                releaseTaken();
            }
        });
    }

    /** For the reader, once it has let go of the batch that it took last. */
    void releaseTaken() {
        change(() -> {
            memory.add(-takenBytes);
            takenBytes = 0;
        });
    }

    private Batch takeSpooled(Spool.Block block) {
        try {
            Batch rows = block.read();
            long bytes = chargeFor(rows);
            change(() -> {
                throwIfFailed();
                memory.add(bytes);
                takenBytes = bytes;
                spooled.remove();
            });
            return rows;
        } catch (CutlineException e) {
            // If the query was cancelled, that is why its file has gone.
            fail(e);
            throw failure;
        }
    }

    /** For the query's thread, which stays for as long as there are rows to spool or a file to delete. */
    void end() {
        change(() -> ended = true);
        if (mayHaveToSpool()) {
            awaitReader();
        }
    }

    private boolean mayHaveToSpool() {
        return spool.isOpen() || memory.used() > 2 * PIECE_BYTES;
    }

    /** For the query's thread, as it leaves. */
    void deleteSpool() {
        spool.close();
    }

    /** The first failure stands. Rows not yet read are dropped. */
    void fail(CutlineException cause) {
        change(() -> {
            if (failure == null) {
                failure = cause;
                batches.clear();
                spooled.clear();
                if (unread != null && !owner.mayRunAgainAfter(cause)) {
                    takenBytes = 0;
                    unread = null;
                }
                memory.set(takenBytes);
                setReaderIdle(false);
            }
        });
    }

    /**
     * For a query that is about to be failed, and whose memory is needed at once. The caller may hold another buffer's lock, so it
     * does not wait for this one's.
     */
    void failIfFree(CutlineException cause) {
        if (!lock.isHeldByCurrentThread() && lock.tryLock()) {
            try {
                fail(cause);
            } finally {
                lock.unlock();
            }
        }
    }

    private void setReaderIdle(boolean idle) {
        assert lock.isHeldByCurrentThread();
        if (readerIdle != idle) {
            readerIdle = idle;
            owner.setReaderIdle(idle);
        }
    }

    private CutlineException interrupted() {
        Thread.currentThread().interrupt();
        fail(ErrorCode.CANCELLED.error("the query's thread was interrupted"));
        return failure;
    }

    private void change(Runnable change) {
        lock.lock();
        try {
            change.run();
            changed.signalAll();
        } finally {
            lock.unlock();
        }
    }

    private void throwIfFailed() {
        if (failure != null) {
            throw failure;
        }
    }
}
