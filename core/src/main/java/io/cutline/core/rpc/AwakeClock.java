package io.cutline.core.rpc;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A scheduler's clock without its leaps. A leap may be a pause of the process, or a jump of the clock in which no time passed, and
 * a node that is cut off cannot tell which. So at least as much time passes elsewhere as this shows. Thread-safe.
 */
public final class AwakeClock {
    private static final Duration LOOK_EVERY = Duration.ofMillis(200);

    /** A creation of an index waits for a node that is silent for less, and the expiry of a request leaves as much to spare. */
    private static final Duration LEAST_LEAP = Duration.ofSeconds(1);

    /** Two readings of the scheduler's clock, with none between them. */
    public record Leap(long fromNanos, long toNanos) {}

    private final Scheduler scheduler;
    private final List<Consumer<Leap>> listeners = new ArrayList<>();
    private long readNanos;
    private long leaptNanos;

    public AwakeClock(Scheduler scheduler) {
        this.scheduler = scheduler;
        readNanos = scheduler.nanoTime();
        scheduler.repeat(LOOK_EVERY, this::look);
    }

    /** Reads the scheduler's clock, and so finds a leap on whichever thread wakes first. */
    public synchronized void look() {
        long now = scheduler.nanoTime();
        if (now - readNanos > LEAST_LEAP.toNanos()) {
            listeners.forEach(listener -> listener.accept(new Leap(readNanos, now)));
            leaptNanos += now - readNanos;
        }
        readNanos = now;
    }

    public synchronized long nanoTime() {
        look();
        return readNanos - leaptNanos;
    }

    /** What this will read when the scheduler's clock reads that, unless it leaps again. */
    public synchronized long at(long schedulerNanos) {
        look();
        return schedulerNanos - leaptNanos;
    }

    /** The listener must take no lock. */
    public synchronized void listen(Consumer<Leap> listener) {
        listeners.add(listener);
    }

    /** Runs a task once this clock reads that: at once if it does already. */
    public void onceAt(long awakeNanos, Runnable task) {
        long leftNanos = awakeNanos - nanoTime();
        if (leftNanos > 0) {
            scheduler.schedule(Duration.ofNanos(leftNanos), () -> onceAt(awakeNanos, task));
        } else {
            task.run();
        }
    }
}
