package io.cutline.core.cpu;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * Decides which threads have the cores: a multilevel feedback queue, in which a task sinks as it uses CPU, and the threads of one
 * level take turns. It has no clock and no lock, and only {@link CpuScheduler} gives it real threads.
 *
 * <ul>
 *   <li>Light work, the top level, may use every core at once. It does not wait for heavy work to reach a checkpoint, so for
 *       the rest of a slice there may be more threads than cores.
 *   <li>Heavy work gets the cores that are idle, and always a quarter as many threads as there are cores. Each of its levels gets
 *       twice the time of the one below.
 *   <li>Background work gets the cores that are still idle, and ten slices a second however full the node is.
 * </ul>
 *
 * @param <T> stands for a thread
 */
public final class RunQueue<T> {
    public static final long SLICE_NANOS = Duration.ofMillis(5).toNanos();

    /** A task is light until it has had this much CPU. */
    public static final long LIGHT_NANOS = Duration.ofMillis(40).toNanos();

    private static final int LIGHT = 0;
    private static final int FIRST_HEAVY = 1;
    private static final int BACKGROUND = 4;

    /** The CPU time at which a task leaves each level, but the last heavy one. */
    private static final long[] LEVEL_NANOS = {LIGHT_NANOS, 400_000_000, 4_000_000_000L};

    private static final long BACKGROUND_PAUSE_NANOS = Duration.ofMillis(100).toNanos();
    private static final int HEAVY_SHARE = 4;
    /** One task may spread over all cores for this long, and make others wait on a node that has time to spare. */
    private static final long BURST_NANOS = Duration.ofMillis(40).toNanos();

    /** A light thread may block for a moment on a lock or a file, and should not stop a node of one core. */
    private static final int LEAST_LIGHT_THREADS = 2;

    /** One thread's claim to a core, from {@link #add} until {@link #release}. */
    public static final class Claim<T> {
        private final T thread;
        private final Task task;
        private final int level;
        /** When it began to wait, and then when it got its core. */
        private long sinceNanos;

        private Claim(T thread, Task task, long nowNanos) {
            this.thread = thread;
            this.task = task;
            level = levelOf(task);
            sinceNanos = nowNanos;
        }

        public T thread() {
            return thread;
        }
    }

    private final int cores;
    private final List<Deque<Claim<T>>> waiting = new ArrayList<>();
    private final List<Claim<T>> running = new ArrayList<>();

    /** For each heavy level, the time that it has had, divided by its share. The least goes next. */
    private final long[] weightedNanos = new long[BACKGROUND];

    private long backgroundRanNanos;
    private long usedNanos;
    private long releasedNanos;
    /** When work last came to a core that had run dry. */
    private long ranDryNanos;

    public RunQueue(int cores, long nowNanos) {
        this.cores = cores;
        ranDryNanos = nowNanos - BURST_NANOS;
        backgroundRanNanos = nowNanos;
        for (int level = LIGHT; level <= BACKGROUND; level++) {
            waiting.add(new ArrayDeque<>());
        }
    }

    /** The most threads that ever run at once. */
    public static int mostRunning(int cores) {
        return cores + Math.max(cores, LEAST_LIGHT_THREADS);
    }

    private static int levelOf(Task task) {
        int level = switch (task.priority()) {
            case NORMAL -> LIGHT;
            case HEAVY -> FIRST_HEAVY;
            case BACKGROUND -> BACKGROUND;
        };
        while (level < LEVEL_NANOS.length && task.usedNanos() >= LEVEL_NANOS[level]) {
            level++;
        }
        return level;
    }

    public Claim<T> add(T thread, Task task, long nowNanos) {
        Claim<T> claim = new Claim<>(thread, task, nowNanos);
        if (usedNanos > 0 && running.size() < cores && nowNanos != releasedNanos) {
            ranDryNanos = nowNanos;
        }
        waiting.get(claim.level).add(claim);
        return claim;
    }

    /** Takes back a core, and charges the task for it. */
    public void release(Claim<T> claim, long nowNanos) {
        boolean held = running.remove(claim);
        assert held : "the claim had no core";
        long nanos = Math.max(0, nowNanos - claim.sinceNanos);
        claim.task.charge(nanos);
        usedNanos += nanos;
        releasedNanos = nowNanos;
        if (claim.level != LIGHT && claim.level != BACKGROUND) {
            weightedNanos[claim.level] += nanos << (claim.level - FIRST_HEAVY);
        }
    }

    /** Gives a core to the next thread, if one may run. Call it until it is empty, after each other change. */
    public Optional<Claim<T>> next(long nowNanos) {
        int level = running.size() < mostRunning(cores) ? nextLevel(nowNanos) : -1;
        if (level < 0) {
            return Optional.empty();
        }
        if (level == BACKGROUND) {
            backgroundRanNanos = nowNanos;
        } else if (level != LIGHT) {
            // A level that had nothing to run saves no time up.
            long least = weightedNanos[level];
            Arrays.setAll(weightedNanos, other -> Math.max(weightedNanos[other], least));
        }
        Claim<T> claim = waiting.get(level).remove();
        claim.sinceNanos = nowNanos;
        running.add(claim);
        return Optional.of(claim);
    }

    private int nextLevel(long nowNanos) {
        int light = lightRunning(nowNanos);
        if (!waiting.get(LIGHT).isEmpty() && light < Math.max(cores, LEAST_LIGHT_THREADS)) {
            return LIGHT;
        }
        boolean idle = running.size() < cores;
        if (!idle && running.size() - light >= Math.max(1, cores / HEAVY_SHARE)) {
            return -1;
        }
        boolean background = !waiting.get(BACKGROUND).isEmpty();
        if (background && nowNanos - backgroundRanNanos >= BACKGROUND_PAUSE_NANOS) {
            return BACKGROUND;
        }
        int heavy = -1;
        for (int level = FIRST_HEAVY; level < BACKGROUND; level++) {
            if (!waiting.get(level).isEmpty() && (heavy < 0 || weightedNanos[level] < weightedNanos[heavy])) {
                heavy = level;
            }
        }
        return heavy < 0 && background && idle ? BACKGROUND : heavy;
    }

    /** A thread that goes long without a checkpoint stops counting as light before it is charged. */
    private int lightRunning(long nowNanos) {
        int count = 0;
        for (Claim<T> claim : running) {
            if (claim.level == LIGHT && nowNanos - claim.sinceNanos < LEVEL_NANOS[LIGHT]) {
                count++;
            }
        }
        return count;
    }

    /** The wait of heavy work counts only once the cores have all been busy for longer than a burst. */
    public QueueDelay delay(long nowNanos) {
        long heavyNanos = 0;
        for (int level = FIRST_HEAVY; level < BACKGROUND; level++) {
            heavyNanos = Math.max(heavyNanos, longestWait(level, nowNanos));
        }
        return new QueueDelay(longestWait(LIGHT, nowNanos), nowNanos - ranDryNanos < BURST_NANOS ? 0 : heavyNanos);
    }

    private long longestWait(int level, long nowNanos) {
        Claim<T> oldest = waiting.get(level).peek();
        return oldest == null ? 0 : Math.max(0, nowNanos - oldest.sinceNanos);
    }

    /** What all tasks together have been charged. */
    public long usedNanos() {
        return usedNanos;
    }

    public int idleCores() {
        return Math.max(0, cores - running.size());
    }

    public int waiting() {
        return waiting.stream().mapToInt(Deque::size).sum();
    }
}
