package io.cutline.cluster.write;

import io.cutline.core.rpc.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * One index's part of a bulk that the door has not refused, until it has been sent. It counts in the index's {@link WriteWindow} meanwhile,
 * and must be closed. Thread-safe.
 *
 * <p>A burst looks like the start of a flood. If all were sent until the first writes were late, slow nodes would by then have many seconds
 * of work. So what is beyond the window waits here, where it can still be refused.
 */
public final class ComingBulk implements AutoCloseable {
    /** Twice the time after which writes are late, so that a flood is known by then. */
    private static final Duration MOST_WAIT = Duration.ofMillis(500);

    final long bytes;
    final CompletableFuture<Boolean> turn = new CompletableFuture<>();
    private final WriteWindow window;
    private final Scheduler clock;

    ComingBulk(WriteWindow window, long bytes, Scheduler clock) {
        this.window = window;
        this.bytes = bytes;
        this.clock = clock;
    }

    /** Call it once, when the bulk is ready to be sent. False if it found no room in time, and a flood is being refused. */
    public CompletableFuture<Boolean> turn() {
        window.lineUp(this);
        if (!turn.isDone()) {
            Scheduler.Timer timer = clock.schedule(MOST_WAIT, () -> window.endWait(this));
            turn.thenRun(timer::cancel);
        }
        return turn;
    }

    /** Doing so again does nothing. */
    @Override
    public void close() {
        window.forget(this);
    }
}
