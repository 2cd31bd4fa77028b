package io.cutline.core.rpc;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The scheduler of a real node: one daemon thread and the JVM's clock. After closing it drops every task.
 *
 * <p>Each query sets a few timers and soon cancels them. The JDK's executor wakes its thread for each that is the earliest in
 * the queue. This one does only if the thread would otherwise sleep past it.
 */
public final class ThreadScheduler implements Scheduler, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadScheduler.class);
    private static final long LONGEST_NANOS = Long.MAX_VALUE / 2;

    /** @param dueNanos since the scheduler was made */
    private record Task(long dueNanos, long number, Runnable action) {}

    private final long startNanos = System.nanoTime();
    private final TreeSet<Task> tasks =
            new TreeSet<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::number));
    private final LongSupplier clock;
    private final Thread thread;
    private final Supplier<AwakeClock> awakeClock = Suppliers.memoize(Scheduler.super::awakeClock);
    private long lastNumber;
    private long asleepUntilNanos;
    private boolean closed;

    public ThreadScheduler(String name) {
        this(name, System::nanoTime);
    }

    /** {@code clock} is for {@link #nanoTime}. Delays go by the JVM's. */
    public ThreadScheduler(String name, LongSupplier clock) {
        this.clock = clock;
        thread = Thread.ofPlatform().name(name).daemon().unstarted(this::runTasks);
        thread.start();
    }

    @Override
    public long nanoTime() {
        return clock.getAsLong();
    }

    @Override
    public AwakeClock awakeClock() {
        return awakeClock.get();
    }

    @Override
    public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
    }

    @Override
    public synchronized Timer schedule(Duration delay, Runnable action) {
        long delayNanos = Math.clamp(TimeUnit.NANOSECONDS.convert(delay), 0, LONGEST_NANOS);
        Task task = new Task(elapsedNanos() + delayNanos, ++lastNumber, action);
        if (!closed) {
            tasks.add(task);
        }
        if (task.dueNanos() < asleepUntilNanos) {
            asleepUntilNanos = 0;
            LockSupport.unpark(thread);
        }
        return () -> cancel(task);
    }

    private synchronized void cancel(Task task) {
        tasks.remove(task);
    }

    private void runTasks() {
        for (Runnable next = next(); next != null; next = next()) {
            try {
                next.run();
            } catch (RuntimeException | Error e) {
                LOG.error("A scheduled task failed", e);
            }
        }
    }

    /** A task that is due, or else a sleep until one is. Null at the end. */
    private synchronized Runnable next() {
        long untilNanos = tasks.isEmpty() ? Long.MAX_VALUE : tasks.first().dueNanos();
        if (untilNanos <= elapsedNanos()) {
            asleepUntilNanos = 0;
            return tasks.removeFirst().action();
        }
        asleepUntilNanos = untilNanos;
        return closed ? null : () -> LockSupport.parkNanos(untilNanos - elapsedNanos());
    }

    private long elapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    @Override
    public synchronized void close() {
        closed = true;
        LockSupport.unpark(thread);
    }
}
