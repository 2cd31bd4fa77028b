package io.cutline.core.cpu;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * Upkeep that has a thread of its own, and can wait while queries need the cores. It waits for each slice as {@link
 * Priority#BACKGROUND} work does, but holds no core during it, since it may block on a disk at any moment.
 */
public final class Deferrable implements Runnable {
    private static final ScopedValue<Deferrable> CURRENT = ScopedValue.newInstance();
    private static final long LOOK_AGAIN_MILLIS = 10;

    private final CpuScheduler cpu;
    private final BooleanSupplier overdue;
    private final Runnable work;
    private final Deque<BooleanSupplier> holds = new ArrayDeque<>();
    private long sliceEndNanos = System.nanoTime();

    /** Something that others may have to wait for, such as a lock. */
    public interface Hold extends AutoCloseable {
        @Override
        void close();
    }

    /** @param overdue whether it has been put off for long enough. Without that, upkeep would pile up under a lasting overload */
    public Deferrable(CpuScheduler cpu, BooleanSupplier overdue, Runnable work) {
        this.cpu = cpu;
        this.overdue = overdue;
        this.work = work;
    }

    @Override
    public void run() {
        ScopedValue.where(CURRENT, this).run(work);
    }

    /** Until the hold is closed, the caller gives way to nothing while {@code awaited}. That is priority inheritance. */
    public static Hold hold(BooleanSupplier awaited) {
        if (!CURRENT.isBound()) {
            return () -> {};
        }
        Deque<BooleanSupplier> holds = CURRENT.get().holds;
        holds.push(awaited);
        return holds::pop;
    }

    /** Takes the lock, as a {@link #hold}. */
    @SuppressWarnings("LockNotBeforeTry")
    public static Hold lock(ReentrantLock lock) {
        Hold hold = hold(lock::hasQueuedThreads);
        lock.lock();
        return () -> {
            lock.unlock();
            hold.close();
        };
    }

    /**
     * Lets queries go first, if the caller's slice is over. Any lock that a query or a write may need must be a {@link #hold}. In
     * any other work this does nothing.
     *
     * @param awaited whether somebody now waits for the work to end
     */
    public static void giveWay(BooleanSupplier awaited) {
        if (CURRENT.isBound()) {
            CURRENT.get().nextSlice(awaited);
        }
    }

    private void nextSlice(BooleanSupplier awaited) {
        if (System.nanoTime() - sliceEndNanos >= 0) {
            BooleanSupplier urgent = () -> overdue.getAsBoolean()
                    || awaited.getAsBoolean()
                    || holds.stream().anyMatch(BooleanSupplier::getAsBoolean);
            if (cpu.idleCores() == 0 && !urgent.getAsBoolean()) {
                awaitTurn(urgent);
            }
            sliceEndNanos = System.nanoTime() + RunQueue.SLICE_NANOS;
        }
    }

    private void awaitTurn(BooleanSupplier urgent) {
        Semaphore turn = new Semaphore(0);
        cpu.start(new Task(Priority.BACKGROUND), turn::release);
        try {
            boolean over = false;
            while (!over) {
                over = turn.tryAcquire(LOOK_AGAIN_MILLIS, TimeUnit.MILLISECONDS) || urgent.getAsBoolean();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
