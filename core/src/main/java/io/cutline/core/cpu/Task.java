package io.cutline.core.cpu;

import java.util.concurrent.atomic.AtomicLong;

/** Work whose CPU time is added up, over however many threads it has. Thread-safe. */
public final class Task {
    private final AtomicLong usedNanos = new AtomicLong();
    private final Team team;
    private volatile Priority priority;

    /** One of the caller's {@linkplain Team#current team}. */
    public Task(Priority priority) {
        this(priority, Team.current());
    }

    public Task(Priority priority, Team team) {
        this.priority = priority;
        this.team = team;
    }

    public Team team() {
        return team;
    }

    public Priority priority() {
        return priority;
    }

    /** Does nothing if it is that low already. Its running threads notice at the end of their slices. */
    public synchronized void lowerTo(Priority other) {
        if (other.compareTo(priority) > 0) {
            priority = other;
        }
    }

    /** Up to the ends of its threads' last slices. */
    public long usedNanos() {
        return usedNanos.get();
    }

    void charge(long nanos) {
        usedNanos.addAndGet(nanos);
    }
}
