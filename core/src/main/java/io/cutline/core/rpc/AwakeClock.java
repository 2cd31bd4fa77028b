package io.cutline.core.rpc;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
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

    private static final int LEAPS_KEPT = 1000;

    /** Two readings of the scheduler's clock, with none between them. */
    public record Leap(long fromNanos, long toNanos) {}

    /** A leap, and the sum of those before it. */
    private record Counted(Leap leap, long earlierNanos) {}

    private final Scheduler scheduler;
    private final Deque<Counted> leaps = new ArrayDeque<>();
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
            Leap leap = new Leap(readNanos, now);
            listeners.forEach(listener -> listener.accept(leap));
            leaps.addFirst(new Counted(leap, leaptNanos));
            if (leaps.size() > LEAPS_KEPT) {
                leaps.removeLast();
            }
            leaptNanos += now - readNanos;
        }
        readNanos = now;
    }

    public synchronized long nanoTime() {
        look();
        return readNanos - leaptNanos;
    }

    /** What this read when the scheduler's clock read that, or will read unless it leaps again. */
    public synchronized long at(long schedulerNanos) {
        look();
        long leftOutNanos = leaptNanos;
        for (Counted counted : leaps) {
            if (schedulerNanos - counted.leap().toNanos() >= 0) {
                break;
            }
            leftOutNanos = counted.earlierNanos()
                    + Math.max(0, schedulerNanos - counted.leap().fromNanos());
        }
        return schedulerNanos - leftOutNanos;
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
