package io.cutline.core.cpu;

import io.cutline.core.cpu.RunQueue.Claim;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * One team's threads in a {@link RunQueue}: a multilevel feedback queue, in which a task sinks as it uses CPU, and the threads of one
 * level take turns. Each heavy level gets twice the time of the one below.
 */
final class TeamQueue<T> {
    static final int LIGHT = 0;
    static final int FIRST_HEAVY = 1;
    static final int LEVELS = 4;

    final Team team;

    /** The CPU that it has had, divided by its share. */
    long virtualNanos;

    int lightWaiting;
    int heavyWaiting;
    int running;
    int heavyRunning;
    boolean inCrowd;
    long inCrowdUntilNanos;

    private final List<Deque<Claim<T>>> waiting = new ArrayList<>();

    /** For each heavy level, the time that it has had, divided by its share. The least goes next. */
    private final long[] weightedNanos = new long[LEVELS];

    TeamQueue(Team team) {
        this.team = team;
        for (int level = LIGHT; level < LEVELS; level++) {
            waiting.add(new ArrayDeque<>());
        }
    }

    boolean isIdle() {
        return lightWaiting + heavyWaiting + running == 0;
    }

    void add(Claim<T> claim) {
        waiting.get(claim.level).add(claim);
        if (claim.level == LIGHT) {
            lightWaiting++;
        } else {
            heavyWaiting++;
        }
    }

    Claim<T> takeLight() {
        lightWaiting--;
        running++;
        return waiting.get(LIGHT).remove();
    }

    Claim<T> takeHeavy() {
        int next = -1;
        for (int level = FIRST_HEAVY; level < LEVELS; level++) {
            if (!waiting.get(level).isEmpty() && (next < 0 || weightedNanos[level] < weightedNanos[next])) {
                next = level;
            }
        }
        // A level that had nothing to run saves no time up.
        long least = weightedNanos[next];
        Arrays.setAll(weightedNanos, level -> Math.max(weightedNanos[level], least));
        heavyWaiting--;
        heavyRunning++;
        running++;
        return waiting.get(next).remove();
    }

    void release(Claim<T> claim, long nanos, int weight) {
        running--;
        virtualNanos += nanos / weight;
        if (claim.level != LIGHT) {
            heavyRunning--;
            weightedNanos[claim.level] += nanos << (claim.level - FIRST_HEAVY);
        }
    }

    long longestWait(int level, long nowNanos) {
        Claim<T> oldest = waiting.get(level).peek();
        return oldest == null ? 0 : Math.max(0, nowNanos - oldest.sinceNanos);
    }
}
