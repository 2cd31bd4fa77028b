package io.cutline.core.cpu;

import java.util.concurrent.atomic.AtomicLong;

/** Work whose CPU time is added up, over however many threads it has. Thread-safe. */
public final class Task {
    /** The {@link #shape} of a task that is like no other. */
    public static final int NO_SHAPE = 0;

    private final int shape;
    private final AtomicLong usedNanos = new AtomicLong();
    private final Team team;
    private volatile Priority priority;

    /** One of the caller's {@linkplain Team#current team}. */
    public Task(Priority priority) {
        this(priority, Team.current());
    }

    public Task(Priority priority, Team team) {
        this(priority, team, NO_SHAPE);
    }

    public Task(Priority priority, Team team, int shape) {
        this.shape = shape;
        this.priority = priority;
        this.team = team;
    }

    /** Equal for tasks that run the same code on the same columns. A core that ends one prefers another. */
    int shape() {
        return shape;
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
