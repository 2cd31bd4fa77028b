package io.cutline.cluster.raft;

import io.cutline.core.memory.ChildPool;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.function.Supplier;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogCache;
import org.apache.ratis.util.AutoCloseableLock;

/**
 * Records in the memory pool what one log keeps on the heap: its open file, and the closed ones that are cached. Ratis 3.3.0 has
 * no public way to ask.
 */
final class LogCache implements AutoCloseable {
    private final Supplier<RaftLog> log;
    private final ChildPool pool;
    private long recordedBytes;
    private boolean closed;

    LogCache(Supplier<RaftLog> log, ChildPool pool) {
        this.log = log;
        this.pool = pool;
    }

    /** Called several times a second. */
    synchronized void account() throws IOException {
        if (!closed) {
            record(measure());
        }
    }

    private long measure() throws IOException {
        try {
            Object cache = read(SegmentedRaftLog.class, "cache", log.get());
            Object open = read(SegmentedRaftLogCache.class, "openSegment", cache);
            Object closedOnes = read(SegmentedRaftLogCache.class, "closedSegments", cache);
            try (var _ = (AutoCloseableLock) call(closedOnes, "readLock")) {
                return (long) call(call(closedOnes, "getCacheInfo"), "getSize")
                        + (open == null ? 0 : (long) call(open, "getTotalCacheSize"));
            }
        } catch (ReflectiveOperationException e) {
            throw new IOException("this version of Ratis keeps its log's cache in another way", e);
        }
    }

    private static Object read(Class<?> type, String name, Object owner) throws ReflectiveOperationException {
        Field field = type.getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    private static Object call(Object owner, String name) throws ReflectiveOperationException {
        Method method = owner.getClass().getDeclaredMethod(name);
        method.setAccessible(true);
        return method.invoke(owner);
    }

    private void record(long bytes) {
        pool.record(bytes - recordedBytes);
        recordedBytes = bytes;
    }

    @Override
    public synchronized void close() {
        closed = true;
        record(0);
    }
}
