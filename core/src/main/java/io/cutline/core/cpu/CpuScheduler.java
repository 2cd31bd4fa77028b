package io.cutline.core.cpu;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Runs a node's query work, a slice at a time, on about as many threads at once as it has cores. Thread-safe.
 *
 * <p>The work must call {@link #checkpoint} every millisecond or so, and do its waiting in {@link #await} or {@link #waiting}. It
 * must do neither while it holds a lock that other such work takes, since those who wait for a lock keep their cores: see
 * {@link #keepingCore}. The static methods are harmless on any other thread, so code need not know where it runs.
 */
public final class CpuScheduler {
    private static final String CARRIERS = "jdk.virtualThreadScheduler.parallelism";
    private static final ScopedValue<Runner> CURRENT = ScopedValue.newInstance();
    private static final ScopedValue<Boolean> KEEPING_CORE = ScopedValue.newInstance();
    private static final ScopedValue<Boolean> UPKEEP = ScopedValue.newInstance();
    private static final ThreadFactory THREADS = Thread.ofVirtual().name("task").factory();
    private static final long CALL_HELPERS_EVERY_NANOS = 1_000_000;

    private final int cores;
    private final LongSupplier nanoTime;
    private final RunQueue<Runner> queue;
    private final LockWaits lockWaits = new LockWaits();

    public CpuScheduler(int cores) {
        this(cores, System::nanoTime);
    }

    /** @param nanoTime by which tasks are charged, and background work gets its turns on a full node. Slices go by the real clock */
    public CpuScheduler(int cores, LongSupplier nanoTime) {
        this.cores = cores;
        this.nanoTime = nanoTime;
        queue = new RunQueue<>(cores, nanoTime.getAsLong());
    }

    /**
     * Nothing preempts a virtual thread, and clients' connections are virtual threads too. So the JVM is given more carriers
     * than tasks can fill. This works only before its first virtual thread.
     */
    public static void reserveCarriers(int cores) {
        if (System.getProperty(CARRIERS) == null) {
            System.setProperty(CARRIERS, String.valueOf(RunQueue.mostRunning(cores) + Math.max(2, cores / 2)));
        }
    }

    /**
     * Runs this as one more thread of the task. Until its first slice it is only an entry in a queue. If the task is the caller's
     * own, what stops the caller's {@link Effort} stops this work too.
     */
    public void start(Task task, Runnable work) {
        boolean own = currentTask().filter(task::equals).isPresent();
        Runner runner = new Runner(task, own ? Effort.handedOn(work) : work);
        change(runner, false, true);
    }

    /** As {@link #start}, but on the caller's thread, which must be no task's. That saves waking another thread, and being woken by it. */
    public void run(Task task, Runnable work) {
        assert !CURRENT.isBound();
        Runner runner = new Runner(task, work);
        runner.thread = Thread.currentThread();
        change(runner, false, true);
        ScopedValue.where(CURRENT, runner).run(runner::run);
    }

    /** Runs each command as a task of its own. */
    public Executor executor(Priority priority) {
        return work -> start(new Task(priority), work);
    }

    /** Lets others run, if the caller's slice is over. It costs a reading of the clock. */
    public static void checkpoint() {
        if (CURRENT.isBound()) {
            CURRENT.get().checkpoint();
        }
    }

    /** Runs work that holds a lock. Its checkpoints can still stop it, but let no others run. */
    public static <T> T keepingCore(Supplier<T> work) {
        return ScopedValue.where(KEEPING_CORE, true).call(work::get);
    }

    public static void keepingCore(Runnable work) {
        ScopedValue.where(KEEPING_CORE, true).run(work);
    }

    public static boolean isKeepingCore() {
        return KEEPING_CORE.isBound();
    }

    /** Takes a lock that may be held for long. Unless it holds another, it waits without a core, or a few such would stop the node. */
    @SuppressWarnings("LockNotBeforeTry")
    public static void lock(Lock lock) {
        if (KEEPING_CORE.isBound()) {
            lock.lock();
            return;
        }
        while (!lock.tryLock()) {
            waiting(() -> {
                lock.lock();
                lock.unlock();
                return null;
            });
        }
    }

    /** As {@link #lock}, for one under which queries take turns at heavy work. The wait counts as {@link #delay}, so the door sees it. */
    public static void queueFor(Lock lock) {
        if (!CURRENT.isBound() || CURRENT.get().task.priority() == Priority.BACKGROUND) {
            lock(lock);
        } else {
            CURRENT.get().queueFor(lock);
        }
    }

    /** Joins the future, without a core. */
    public static <T> T await(CompletableFuture<T> future) {
        return future.isDone() ? future.join() : waiting(future::join);
    }

    /** Runs something that blocks and hardly computes, without a core. */
    public static <T> T waiting(Supplier<T> wait) {
        return CURRENT.isBound() && CURRENT.get().hasCore ? CURRENT.get().without(wait) : wait.get();
    }

    /**
     * Runs the work for each number below {@code count}, on the caller's thread and on as many more of its task as there are idle
     * cores. It returns once none of it is running, and then throws the first failure. After a failure no more is begun.
     */
    public static void forEach(int count, IntConsumer work) {
        Runner caller = CURRENT.isBound() ? CURRENT.get() : null;
        forEach(count, work, (left, share) -> {
            if (caller != null) {
                caller.callHelpers(left - 1, share);
            }
        });
    }

    /** @param callHelpers has other threads run their share, if any are to help */
    public static void forEach(int count, IntConsumer work, Consumer<Runnable> callHelpers) {
        forEach(count, work, (left, share) -> {
            if (left == count) {
                callHelpers.accept(share);
            }
        });
    }

    /** @param callHelpers is told how many items are left: at the start, and then now and again, since cores may have fallen idle */
    private static void forEach(int count, IntConsumer work, BiConsumer<Integer, Runnable> callHelpers) {
        AtomicInteger next = new AtomicInteger();
        AtomicInteger unfinished = new AtomicInteger(count);
        AtomicReference<Throwable> failure = new AtomicReference<>();
        CompletableFuture<Void> done = new CompletableFuture<>();
        IntConsumer run = item -> {
            try {
                if (failure.get() == null) {
                    work.accept(item);
                    checkpoint();
                }
            } catch (RuntimeException | Error e) {
                failure.compareAndSet(null, e);
            }
            if (unfinished.decrementAndGet() == 0) {
                done.complete(null);
            }
        };
        Runnable share = () -> {
            for (int item = next.getAndIncrement(); item < count; item = next.getAndIncrement()) {
                run.accept(item);
            }
        };
        long calledNanos = System.nanoTime() - CALL_HELPERS_EVERY_NANOS;
        for (int item = next.getAndIncrement(); item < count; item = next.getAndIncrement()) {
            if (System.nanoTime() - calledNanos >= CALL_HELPERS_EVERY_NANOS) {
                callHelpers.accept(count - item, share);
                calledNanos = System.nanoTime();
            }
            run.accept(item);
        }
        if (count > 0) {
            await(done);
        }
        if (failure.get() instanceof Error error) {
            throw error;
        } else if (failure.get() instanceof RuntimeException exception) {
            throw exception;
        }
    }

    /** The task that the caller is a thread of. */
    public static Optional<Task> currentTask() {
        return CURRENT.isBound() ? Optional.of(CURRENT.get().task) : Optional.empty();
    }

    /** Runs work that nobody waits for on the caller's own thread. The tasks that it starts are upkeep, here and on other nodes. */
    public static void asUpkeep(Runnable work) {
        ScopedValue.where(UPKEEP, true).run(work);
    }

    /** Whether the caller is inside {@link #asUpkeep}. */
    public static boolean isUpkeep() {
        return UPKEEP.isBound();
    }

    /** The priority for work that the caller starts: what upkeep asks for is upkeep too. */
    public static Priority inheritedPriority() {
        boolean background =
                isUpkeep() || (CURRENT.isBound() && CURRENT.get().task.priority() == Priority.BACKGROUND);
        return background ? Priority.BACKGROUND : Priority.NORMAL;
    }

    /** The team for work that the caller starts. */
    public static Team inheritedTeam() {
        return CURRENT.isBound() ? CURRENT.get().task.team() : Team.NOBODY;
    }

    /** For how long the calling thread, which must be a task's, has had a core in all. */
    public static long heldNanos() {
        Runner runner = CURRENT.get();
        assert runner.hasCore;
        return runner.heldNanos + System.nanoTime() - runner.sliceBeganNanos;
    }

    public int cores() {
        return cores;
    }

    public synchronized int idleCores() {
        return queue.idleCores();
    }

    /** For how long tasks have had cores in all, up to the ends of their last slices. */
    public synchronized long usedNanos() {
        return queue.usedNanos();
    }

    /** The part of that which was no background work. */
    synchronized long queryNanos() {
        return queue.queryNanos();
    }

    /** How many threads wait for a core. */
    public synchronized int runnable() {
        return queue.waiting();
    }

    /** How long the threads of the caller's own team are waiting. */
    public QueueDelay delay() {
        return delay(Team.current());
    }

    public synchronized QueueDelay delay(Team team) {
        long nowNanos = nanoTime.getAsLong();
        QueueDelay forCores = queue.delay(team, nowNanos);
        long forLocks = lockWaits.longestNanos(team, nowNanos);
        return forLocks > forCores.heavyNanos() ? new QueueDelay(forCores.lightNanos(), forLocks) : forCores;
    }

    /** Says whether the runner was given a core at once. Others who get one are woken. */
    private boolean change(Runner runner, boolean release, boolean claim) {
        List<Runner> granted = new ArrayList<>(2);
        synchronized (this) {
            long nowNanos = nanoTime.getAsLong();
            if (release) {
                queue.release(runner.claim, nowNanos);
            }
            if (claim) {
                runner.claim = queue.add(runner, runner.task, nowNanos);
            }
            for (var next = queue.next(nowNanos); next.isPresent(); next = queue.next(nowNanos)) {
                granted.add(next.get().thread());
            }
        }
        granted.forEach(Runner::wake);
        return granted.contains(runner);
    }

    /** One thread of a task. */
    private final class Runner {
        private final Task task;
        private final Runnable work;
        private final Semaphore core = new Semaphore(0);
        private volatile Thread thread;
        private RunQueue.Claim<Runner> claim;
        private boolean hasCore;
        private long sliceBeganNanos;
        private long heldNanos;

        Runner(Task task, Runnable work) {
            this.task = task;
            this.work = work;
        }

        void callHelpers(int most, Runnable share) {
            for (int i = Math.min(most, idleCores()); i > 0; i--) {
                start(task, share);
            }
        }

        void wake() {
            core.release();
            if (thread == null) {
                thread =
                        THREADS.newThread(() -> ScopedValue.where(CURRENT, this).run(this::run));
                thread.start();
            }
        }

        private void run() {
            beginSlice();
            try {
                work.run();
            } finally {
                endSlice();
                change(this, true, false);
            }
        }

        @SuppressWarnings("ThreadPriorityCheck")
        void checkpoint() {
            if (hasCore && System.nanoTime() - sliceBeganNanos >= RunQueue.SLICE_NANOS && !KEEPING_CORE.isBound()) {
                endSlice();
                if (change(this, true, true)) {
                    // Where carriers are few, as in a test, other virtual threads need one now and then.
                    Thread.yield();
                }
                beginSlice();
            }
        }

        void queueFor(Lock lock) {
            synchronized (CpuScheduler.this) {
                lockWaits.begin(task.team(), thread, nanoTime.getAsLong());
            }
            try {
                lock(lock);
            } finally {
                synchronized (CpuScheduler.this) {
                    lockWaits.end(task.team(), thread);
                }
            }
        }

        <T> T without(Supplier<T> wait) {
            endSlice();
            change(this, true, false);
            try {
                return wait.get();
            } finally {
                change(this, false, true);
                beginSlice();
            }
        }

        private void beginSlice() {
            assert Thread.currentThread().equals(thread) && !hasCore;
            core.acquireUninterruptibly();
            hasCore = true;
            sliceBeganNanos = System.nanoTime();
        }

        private void endSlice() {
            assert Thread.currentThread().equals(thread) && hasCore;
            hasCore = false;
            heldNanos += System.nanoTime() - sliceBeganNanos;
        }
    }
}
