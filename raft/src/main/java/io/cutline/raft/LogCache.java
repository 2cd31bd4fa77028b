package io.cutline.raft;

import static io.cutline.raft.RatisInternals.call;
import static io.cutline.raft.RatisInternals.field;
import static io.cutline.raft.RatisInternals.method;
import static io.cutline.raft.RatisInternals.reflect;

import io.cutline.core.memory.Shares;
import java.io.File;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogCache;
import org.apache.ratis.util.AutoCloseableLock;
import org.apache.ratis.util.AwaitToRun;

/**
 * The entries that Ratis keeps on the heap for one log. By itself it keeps the open file and the one before, however many groups
 * the node has, and after a start all that it replays. It has no setting for that, so this reaches into version 3.3.0.
 */
final class LogCache implements AutoCloseable {
    private static final Field EVICTION = field(SegmentedRaftLog.class, "cacheEviction");
    private static final Field CACHE = field(SegmentedRaftLog.class, "cache");
    private static final Field WORKER = field(SegmentedRaftLog.class, "fileLogWorker");
    private static final Field STREAM = field(WORKER.getType(), "out");
    private static final Field OPEN = field(SegmentedRaftLogCache.class, "openSegment");
    private static final Field CLOSED = field(SegmentedRaftLogCache.class, "closedSegments");
    private static final Field SEGMENTS = field(CLOSED.getType(), "segments");
    private static final Method ROLL = method(SegmentedRaftLogCache.class, "rollOpenSegment", boolean.class);
    private static final Method CLOSE_FILE = method(WORKER.getType(), "closeLogSegment", LogSegment.class);
    private static final Method CACHED_BYTES = method(LogSegment.class, "getTotalCacheSize");
    private static final Method ENTRIES = method(LogSegment.class, "numOfEntries");
    private static final Method END = method(LogSegment.class, "getEndIndex");
    private static final Method FILE = method(LogSegment.class, "getFile");
    private static final Method EVICT = method(LogSegment.class, "evictCache");

    /** What Ratis keeps to find an entry, for as long as its file exists. A histogram of the heap showed about 220. */
    private static final int RECORD_BYTES = 256;

    private final Supplier<RaftLog> log;
    private final Shares.Share share;

    /** @param budget for all the node's logs */
    LogCache(Supplier<RaftLog> log, Shares budget) {
        this.log = log;
        share = budget.newShare();
    }

    /**
     * Called often, in turn with the replica's appends. Ratis cannot read an open file back, so one that is too much to keep is
     * closed early, and dropped the next time. That waits until all of it is synced: as Ratis closes a file it counts the rest as
     * synced, though it ignores a sync that fails and leaves the file's name unsynced.
     */
    void trim() {
        if (trimBefore(Long.MAX_VALUE)) {
            return;
        }
        SegmentedRaftLog files = (SegmentedRaftLog) log.get();
        try (AutoCloseableLock _ = files.writeLock()) {
            Object open = open();
            if (files.isOpened()
                    && open != null
                    && 2 * heldBy(open) > sum(LogCache::heldBy)
                    && files.getFlushIndex() >= (long) call(END, open)) {
                reflect(() -> CLOSE_FILE.invoke(WORKER.get(files), open));
                reflect(() -> ROLL.invoke(cache(), false));
            }
        }
    }

    /** Drops the closed files before an entry if this log holds more than it may, and says whether what is left fits. */
    boolean trimBefore(long index) {
        if (fits()) {
            return true;
        }
        for (Object segment : closed()) {
            // The file takes its final name only once all of it is written.
            if (bytesOf(segment) > 0 && (long) call(END, segment) < index && ((File) call(FILE, segment)).exists()) {
                call(EVICT, segment);
            }
        }
        return fits();
    }

    private boolean fits() {
        return share.resize(sum(LogCache::heldBy));
    }

    /** Whether this log holds more than it may, and most of that would go only with its files. */
    boolean hasTooManyEntries() {
        return !fits() && 2 * bytes() < sum(LogCache::heldBy);
    }

    /** What Ratis's writer now appends to. Only on that thread. */
    Object stream() {
        return reflect(() -> STREAM.get(WORKER.get(log.get())));
    }

    /** Of the entries themselves. */
    long bytes() {
        return sum(LogCache::bytesOf);
    }

    private long sum(ToLongFunction<Object> ofSegment) {
        Object open = open();
        return closed().stream().mapToLong(ofSegment).sum() + (open == null ? 0 : ofSegment.applyAsLong(open));
    }

    /**
     * As it closes a log, Ratis holds the log's lock while it waits for its own thread that evicts, which may be waiting for that
     * lock. So that thread is stopped first.
     */
    void stopEviction() {
        ((AwaitToRun) reflect(() -> EVICTION.get(log.get()))).close();
    }

    @Override
    public void close() {
        share.resize(0);
    }

    private Object cache() {
        return reflect(() -> CACHE.get(log.get()));
    }

    private List<?> closed() {
        return (List<?>) reflect(() -> SEGMENTS.get(CLOSED.get(cache())));
    }

    private Object open() {
        return reflect(() -> OPEN.get(cache()));
    }

    private static long heldBy(Object segment) {
        return bytesOf(segment) + (long) RECORD_BYTES * (int) call(ENTRIES, segment);
    }

    private static long bytesOf(Object segment) {
        return (long) call(CACHED_BYTES, segment);
    }
}
