package io.cutline.core.memory;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Memory for work that cannot be refused but can wait, such as applying a committed write. For one thread.
 *
 * <p>The oldest workspace of a child pool never waits, and takes what it needs even if the pool is full. So all get their turn, and
 * a child exceeds the pool by one piece of work at most. Its holder must not need a lock that another may hold while it waits here.
 */
public final class Workspace implements AutoCloseable {
    /** Work on ordinary documents stays below this, and so neither waits nor touches the pool. */
    private static final long STEP_BYTES = 4 << 20;

    /** Memory may be freed by any use, and none of them signals it. */
    private static final long POLL_NANOS = Duration.ofMillis(5).toNanos();

    private final ChildPool pool;
    private long chargedBytes;
    private boolean queued;

    public Workspace(ChildPool pool) {
        this.pool = pool;
    }

    /** Returns once it has about this many bytes in all. */
    public void cover(long bytes) {
        long more = bytes - chargedBytes;
        if (more <= STEP_BYTES) {
            return;
        }
        if (!queued) {
            queued = pool.workspaces.add(this);
        }
        while (!(pool.makeRoom(more) && pool.chargeIfFree(more, 0))) {
            if (equals(pool.workspaces.peek())) {
                pool.takeBack(more);
                pool.record(more);
                break;
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
        chargedBytes = bytes;
    }

    /** Gives everything back. It may then grow again, as the youngest. */
    @Override
    public void close() {
        if (queued) {
            pool.release(chargedBytes);
            chargedBytes = 0;
            pool.workspaces.remove(this);
            queued = false;
        }
    }
}
