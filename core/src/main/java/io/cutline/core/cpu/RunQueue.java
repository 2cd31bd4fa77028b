package io.cutline.core.cpu;

import static io.cutline.core.cpu.TeamQueue.FIRST_HEAVY;
import static io.cutline.core.cpu.TeamQueue.LEVELS;
import static io.cutline.core.cpu.TeamQueue.LIGHT;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides which threads have the cores. It has no clock and no lock, and only {@link CpuScheduler} gives it real threads.
 *
 * <ul>
 *   <li>The next core goes to the {@link Team} that has had the least CPU for its share. What a team leaves unused is saved up, to a
 *       bound, and light work may borrow half as much again. So a team within its share goes first, even in a burst.
 *   <li>Within a team, light work goes first, and heavy work keeps a quarter as many threads as there are cores: see {@link TeamQueue}.
 *   <li>A thread does not wait for those that rank well below it to reach a checkpoint, so for the rest of a slice there may be more
 *       threads than cores.
 *   <li>Background work gets the cores that are still idle, and ten slices a second however full the node is.
 * </ul>
 *
 * @param <T> stands for a thread
 */
public final class RunQueue<T> {
    public static final long SLICE_NANOS = Duration.ofMillis(5).toNanos();

    /** A task is light until it has had this much CPU. */
    public static final long LIGHT_NANOS = Duration.ofMillis(40).toNanos();

    private static final int BACKGROUND = LEVELS;

    /** The CPU time at which a task leaves each level, but the last heavy one. */
    private static final long[] LEVEL_NANOS = {LIGHT_NANOS, 400_000_000, 4_000_000_000L};

    private static final long BACKGROUND_PAUSE_NANOS = Duration.ofMillis(100).toNanos();
    private static final int HEAVY_SHARE = 4;
    /** One task may spread over all cores for this long, and make others wait on a node that has time to spare. */
    private static final long BURST_NANOS = Duration.ofMillis(40).toNanos();

    /** A light thread may block for a moment on a lock or a file, and should not stop a node of one core. */
    private static final int LEAST_LIGHT_THREADS = 2;

    /** For how long the team with the largest share may borrow the whole node for light work. It can save up twice as much. */
    private static final long LOAN_NANOS = Duration.ofMillis(100).toNanos();

    /** A team's heavy work goes from worker to worker, and it saves up on each meanwhile. */
    private static final long CROWD_LASTS_NANOS = Duration.ofSeconds(10).toNanos();

    /** Beside a crowd, light work gets up to so many times as much as heavy work. */
    private static final int LIGHT_TO_HEAVY = 3;

    /** For how long it may have the whole node all the same, in a burst. */
    private static final long LIGHT_LEAD_NANOS = Duration.ofMillis(500).toNanos();

    /** Beyond this many teams, those that have nothing to run are forgotten. */
    private static final int TEAMS_KEPT = 256;

    /** One thread's claim to a core, from {@link #add} until {@link #release}. */
    public static final class Claim<T> {
        final Task task;
        final int level;
        /** When it began to wait, and then when it got its core. */
        long sinceNanos;

        private final T thread;
        /** Null for background work, which counts against no team. */
        private TeamQueue<T> queue;

        private Claim(T thread, Task task, long nowNanos) {
            this.thread = thread;
            this.task = task;
            level = levelOf(task);
            sinceNanos = nowNanos;
        }

        public T thread() {
            return thread;
        }

        /** A thread that goes long without a checkpoint stops counting as light before it is charged. */
        private boolean runsLight(long nowNanos) {
            return level == LIGHT && nowNanos - sinceNanos < LIGHT_NANOS;
        }
    }

    private final int cores;
    private final Map<Team, TeamQueue<T>> teams = new HashMap<>();
    /** Those that have threads. */
    private final List<TeamQueue<T>> active = new ArrayList<>();

    /** Those that were given no share, and have lately run heavy work. */
    private final List<TeamQueue<T>> crowd = new ArrayList<>();

    private final Deque<Claim<T>> background = new ArrayDeque<>();
    private final List<Claim<T>> running = new ArrayList<>();

    /** The most {@link TeamQueue#virtualNanos} with which a team has been given a core, and the time of idle cores since. */
    private long virtualNanos;

    /** What light work has had beyond that, while heavy work waited. */
    private long lightLeadNanos;

    private int largestShare = 1;
    private int waiting;
    private long backgroundRanNanos;
    private long usedNanos;
    private long queryNanos;
    private long releasedNanos;
    private long changedNanos;
    /** When work last came to a core that had run dry. */
    private long ranDryNanos;

    public RunQueue(int cores, long nowNanos) {
        this.cores = cores;
        ranDryNanos = nowNanos - BURST_NANOS;
        backgroundRanNanos = nowNanos;
        changedNanos = nowNanos;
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
        passIdleTime(nowNanos);
        Claim<T> claim = new Claim<>(thread, task, nowNanos);
        if (usedNanos > 0 && running.size() < cores && nowNanos != releasedNanos) {
            ranDryNanos = nowNanos;
        }
        waiting++;
        if (claim.level == BACKGROUND) {
            background.add(claim);
            return claim;
        }
        claim.queue = queueOf(task.team());
        if (claim.queue.isIdle()) {
            claim.queue.virtualNanos = Math.max(claim.queue.virtualNanos, virtualNanos - 2 * loanNanos());
            active.add(claim.queue);
        }
        claim.queue.add(claim);
        return claim;
    }

    /** Idle cores count as a team that is ahead of all. Otherwise one that has had a quiet node to itself would have no savings. */
    private void passIdleTime(long nowNanos) {
        virtualNanos += idleCores() * Math.clamp(nowNanos - changedNanos, 0, 2 * LOAN_NANOS);
        changedNanos = nowNanos;
    }

    private TeamQueue<T> queueOf(Team team) {
        TeamQueue<T> queue = teams.get(team);
        if (queue == null) {
            if (teams.size() >= TEAMS_KEPT) {
                teams.values().removeIf(TeamQueue::isIdle);
                crowd.removeIf(TeamQueue::isIdle);
            }
            queue = new TeamQueue<>(team);
            teams.put(team, queue);
            largestShare = teams.keySet().stream().mapToInt(Team::share).max().orElseThrow();
            // With half the savings, so that its heavy work passes nobody's light work.
            queue.virtualNanos = virtualNanos - loanNanos();
        }
        return queue;
    }

    /** In virtual time. It is several slices, or teams that are level would seem far apart. */
    private long loanNanos() {
        return Math.max(4 * SLICE_NANOS, LOAN_NANOS * cores / largestShare);
    }

    /** Takes back a core, and charges the task for it. */
    public void release(Claim<T> claim, long nowNanos) {
        passIdleTime(nowNanos);
        boolean held = running.remove(claim);
        assert held : "the claim had no core";
        long nanos = Math.max(0, nowNanos - claim.sinceNanos);
        claim.task.charge(nanos);
        usedNanos += nanos;
        releasedNanos = nowNanos;
        if (claim.level != BACKGROUND) {
            queryNanos += nanos;
            noteLead(claim, nanos);
            claim.queue.release(claim, nanos, weightOf(claim, nowNanos));
            if (claim.queue.isIdle()) {
                active.remove(claim.queue);
            }
        }
    }

    private void noteLead(Claim<T> claim, long nanos) {
        boolean heavyWaits = false;
        for (int i = 0; i < active.size() && !heavyWaits; i++) {
            heavyWaits = active.get(i).heavyWaiting > 0;
        }
        long gainedNanos = claim.level != LIGHT ? -LIGHT_TO_HEAVY * nanos : heavyWaits ? nanos : -nanos;
        lightLeadNanos = Math.clamp(lightLeadNanos + gainedNanos, 0, 2L * cores * LIGHT_LEAD_NANOS);
    }

    /**
     * A team's share, with two exceptions. Nobody's work serves every team, so it weighs as much as any. And beside several teams that were given no
     * share and run heavy work, light work weighs up to three times as much as all of them, so that a crowd of analysts does not starve it.
     * That holds for all light work together, or many teams with such work would starve the crowd.
     */
    private int weightOf(Claim<T> claim, long nowNanos) {
        TeamQueue<T> queue = claim.queue;
        int share = queue.team.equals(Team.NOBODY) ? largestShare : queue.team.share();
        if (claim.level != LIGHT) {
            queue.inCrowdUntilNanos = nowNanos + CROWD_LASTS_NANOS;
            if (queue.team.share() == 1 && !queue.inCrowd) {
                queue.inCrowd = true;
                crowd.add(queue);
            }
            return share;
        }
        for (int i = crowd.size() - 1; i >= 0; i--) {
            if (nowNanos - crowd.get(i).inCrowdUntilNanos > 0) {
                crowd.remove(i).inCrowd = false;
            }
        }
        int others = crowd.size() - (queue.inCrowd ? 1 : 0);
        return lightLeadNanos > cores * LIGHT_LEAD_NANOS ? share : Math.max(share, LIGHT_TO_HEAVY * others - 2);
    }

    /** Gives a core to the next thread, if one may run. Call it until it is empty, after each other change. */
    public Optional<Claim<T>> next(long nowNanos) {
        Claim<T> claim = waiting > 0 && running.size() < mostRunning(cores) ? take(nowNanos) : null;
        if (claim == null) {
            return Optional.empty();
        }
        if (claim.level == BACKGROUND) {
            backgroundRanNanos = nowNanos;
        } else {
            virtualNanos = Math.max(virtualNanos, claim.queue.virtualNanos);
        }
        waiting--;
        claim.sinceNanos = nowNanos;
        running.add(claim);
        return Optional.of(claim);
    }

    /** Null if none may run. */
    private Claim<T> take(long nowNanos) {
        TeamQueue<T> first = firstTeam();
        boolean idle = running.size() < cores;
        if (first != null
                && first.lightWaiting > 0
                && (idle || rivals(first, true, nowNanos) < Math.max(cores, LEAST_LIGHT_THREADS))) {
            return first.takeLight();
        }
        boolean hasKeptThread = idle || heavyThreads(first, nowNanos) < Math.max(1, cores / HEAVY_SHARE);
        if (hasKeptThread && !background.isEmpty() && nowNanos - backgroundRanNanos >= BACKGROUND_PAUSE_NANOS) {
            return background.remove();
        }
        if (first != null && first.heavyWaiting > 0) {
            int rivals = idle ? 0 : rivals(first, false, nowNanos);
            return rivals < cores || (hasKeptThread && first.running - first.heavyRunning > 0)
                    ? first.takeHeavy()
                    : null;
        }
        return idle ? background.poll() : null;
    }

    /** Of those that have a thread waiting. Null if there is none. */
    private TeamQueue<T> firstTeam() {
        TeamQueue<T> first = null;
        long leastNanos = Long.MAX_VALUE;
        for (int i = 0; i < active.size(); i++) {
            TeamQueue<T> queue = active.get(i);
            queue.virtualNanos = Math.max(queue.virtualNanos, virtualNanos - 2 * loanNanos());
            long rank = rank(queue, queue.lightWaiting > 0);
            if (queue.lightWaiting + queue.heavyWaiting > 0 && rank < leastNanos) {
                first = queue;
                leastNanos = rank;
            }
        }
        return first;
    }

    /** The least goes first. */
    private long rank(TeamQueue<T> queue, boolean light) {
        return queue.virtualNanos + (light ? 0 : loanNanos());
    }

    /** How many of the running threads such a thread of this team must wait for. */
    private int rivals(TeamQueue<T> queue, boolean light, long nowNanos) {
        long wellBelow = rank(queue, light) + loanNanos() / 2;
        int count = 0;
        for (int i = 0; i < running.size(); i++) {
            Claim<T> other = running.get(i);
            if (other.level == BACKGROUND ? !light : rank(other.queue, other.runsLight(nowNanos)) <= wellBelow) {
                count++;
            }
        }
        return count;
    }

    /** The running threads that are background work, or this team's heavy work. */
    private int heavyThreads(TeamQueue<T> queue, long nowNanos) {
        int count = 0;
        for (int i = 0; i < running.size(); i++) {
            Claim<T> claim = running.get(i);
            if (claim.level == BACKGROUND || (claim.queue == queue && !claim.runsLight(nowNanos))) {
                count++;
            }
        }
        return count;
    }

    /** How long this team's threads are waiting. That of heavy work counts only once the cores have all been busy for longer than a burst. */
    public QueueDelay delay(Team team, long nowNanos) {
        TeamQueue<T> queue = teams.get(team);
        if (queue == null) {
            return QueueDelay.NONE;
        }
        long heavyNanos = 0;
        for (int level = FIRST_HEAVY; level < LEVELS; level++) {
            heavyNanos = Math.max(heavyNanos, queue.longestWait(level, nowNanos));
        }
        return new QueueDelay(
                queue.longestWait(LIGHT, nowNanos), nowNanos - ranDryNanos < BURST_NANOS ? 0 : heavyNanos);
    }

    /** What all tasks together have been charged. */
    public long usedNanos() {
        return usedNanos;
    }

    /** The part of that which was no background work. */
    long queryNanos() {
        return queryNanos;
    }

    public int idleCores() {
        return Math.max(0, cores - running.size());
    }

    public int waiting() {
        return waiting;
    }
}
