package io.cutline.cluster.write;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.rpc.Scheduler;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Where the node that a write comes to may refuse it, before anything is sent. Each index is judged by its {@link WriteWindow}.
 * Thread-safe.
 *
 * <p>Each write or real-time read that waits holds a connection with its thread, and its request's memory. Those that wait for a
 * group that has stopped must leave some of both to the others.
 */
final class WriteDoor {
    /** Well below the connections that a port takes. */
    private static final int MANY_WAITING = 1024;

    /** Half of those connections. Up to this many may wait out a failover. */
    private static final int MOST_WAITING = 4096;

    private final ChildPool requests;
    private final LongSupplier clock;
    private final AtomicInteger waiting = new AtomicInteger();

    /** By the index's name. */
    private final Map<String, WriteWindow> windows = new ConcurrentHashMap<>();

    /** The same for real-time reads, only to tell which groups have stopped answering them. */
    private final Map<String, WriteWindow> readWindows = new ConcurrentHashMap<>();

    /** @param requests is where the callers charge what they hold while they wait */
    WriteDoor(ChildPool requests, LongSupplier clock) {
        this.requests = requests;
        this.clock = clock;
    }

    static CutlineException tooFast(String index) {
        return ErrorCode.OVERLOADED.error(
                "writes to [", index, "] arrive faster than they can be saved; nothing was applied, try again shortly");
    }

    static CutlineException tooManyWait() {
        return ErrorCode.OVERLOADED.error(
                "its shard does not answer, and too many requests wait already; try again later");
    }

    /** False if writes to this index already wait too long. */
    boolean hasRoom(String index) {
        WriteWindow window = windows.get(index);
        return window == null
                || (window.admits(isShortOfMemory()) && (!window.fallsBehind() || window.admitsBeside(backlog())));
    }

    /** Empty for a small bulk, since those are judged by their number as they are sent. */
    Optional<ComingBulk> expect(String index, long bytes, Scheduler scheduler) {
        return WriteWindow.isSmall(bytes)
                ? Optional.empty()
                : Optional.of(windows.computeIfAbsent(index, _ -> new WriteWindow(clock))
                        .expect(bytes, scheduler));
    }

    boolean isFlooded(String index) {
        WriteWindow window = windows.get(index);
        return window != null && window.isFlooded();
    }

    /**
     * Empty if the bulk is small, and these groups have too many such.
     *
     * @param share how much of its request the bulk is
     */
    Optional<Visit> enterToWrite(String index, Collection<UUID> groups, long bytes, double share) {
        WriteWindow window = windows.computeIfAbsent(index, _ -> new WriteWindow(clock));
        return window.isSmallAndLate(bytes, groups) && !window.admitsSmallBeside(backlog())
                ? Optional.empty()
                : Optional.of(new Visit(window, bytes, share));
    }

    /** Empty if no more may wait for the group. */
    Optional<Visit> enterToRead(String index, UUID group) {
        WriteWindow window = readWindows.computeIfAbsent(index, _ -> new WriteWindow(clock));
        return isClosedTo(window, group) ? Optional.empty() : Optional.of(new Visit(window, 0, 1));
    }

    /** A window that is forgotten still sees its own writes to the end. */
    void forgetIdle() {
        windows.values().removeIf(WriteWindow::isIdle);
        readWindows.values().removeIf(WriteWindow::isIdle);
    }

    /** One bulk or read, until it leaves. */
    final class Visit {
        private final WriteWindow window;
        private final long bytes;
        private final double share;

        private Visit(WriteWindow window, long bytes, double share) {
            this.window = window;
            this.bytes = bytes;
            this.share = share;
            window.bulkBegan(bytes, share);
            waiting.incrementAndGet();
        }

        boolean mayWaitFor(UUID group) {
            return !isClosedTo(window, group);
        }

        WriteWindow.Sent send(UUID group, long sentBytes) {
            return window.send(group, sentBytes);
        }

        void leave() {
            window.bulkEnded(bytes, share);
            waiting.decrementAndGet();
        }
    }

    private boolean isClosedTo(WriteWindow window, UUID group) {
        int count = waiting.get();
        boolean crowded =
                count >= MOST_WAITING || isShortOfMemory() || (count >= MANY_WAITING && window.outlastsFailover(group));
        return crowded && window.pilesUpAt(group);
    }

    private boolean isShortOfMemory() {
        return requests.usedBytes() > requests.allowanceBytes() / 3 * 2;
    }

    private WriteWindow.Backlog backlog() {
        return windows.values().stream()
                .map(WriteWindow::backlog)
                .reduce(WriteWindow.Backlog.NONE, WriteWindow.Backlog::plus);
    }
}
