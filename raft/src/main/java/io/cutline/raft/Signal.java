package io.cutline.raft;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.AwaitForSignal;

/** Wakes one thread. Ratis's own forgets a signal that comes just before the wait, so whoever waits for that must also poll. */
final class Signal extends AwaitForSignal {
    private final Semaphore given = new Semaphore(0);
    private final Duration leastTimeout;

    /** @param leastTimeout replaces any shorter one */
    Signal(Duration leastTimeout) {
        super(Signal.class.getSimpleName());
        this.leastTimeout = leastTimeout;
    }

    @Override
    public void await() throws InterruptedException {
        given.acquire();
        given.drainPermits();
    }

    @Override
    public boolean await(long time, TimeUnit unit) throws InterruptedException {
        if (!given.tryAcquire(Math.max(unit.toNanos(time), leastTimeout.toNanos()), TimeUnit.NANOSECONDS)) {
            return false;
        }
        given.drainPermits();
        return true;
    }

    @Override
    public void signal() {
        given.release();
    }
}
