package io.cutline.exec.admission;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Limit;
import io.cutline.core.cpu.QueueDelay;
import io.cutline.core.rpc.Scheduler;
import io.cutline.exec.admission.Ticket.State;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Timings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * A node's door. It lets in as many queries as keep the cluster's cores busy, so that a backlog waits here, where it costs
 * nothing, and it refuses those that cannot begin in time. Thread-safe.
 *
 * <p>There is one {@link Lane} for short queries and one for long ones. Workers run light work first, so they have two queue
 * delays: that of light work steers both lanes' windows, and that of heavy work only the second. A query's lane follows from how long others of its shape have lately run, and a short one that
 * turns out long changes lanes. So a flood of long queries closes only their own window.
 *
 * <p>Two more lanes, whose windows do not move, are for work that has begun and needs much memory: see {@link Permit}. While
 * anything waits in those, the long queries' window narrows.
 */
public final class Admission {
    private static final long LONG_NANOS = Duration.ofMillis(250).toNanos();

    /** A query of this much CPU is long however fast it ran, or it would change lanes each time its window made it fast. */
    private static final long LONG_CPU_NANOS = Duration.ofMillis(200).toNanos();

    private static final long IDLE_NANOS = Duration.ofMillis(50).toNanos();
    private static final Duration TICK = Duration.ofMillis(10);

    /** A slice or two, so that no core runs dry, and no query shares its cores with many others. */
    private static final double LIGHT_DELAY_NANOS = Duration.ofMillis(7).toNanos();

    /** Less, since a heavy task waits this long for each of its many slices, and a few such tasks keep the cores busy. */
    private static final double HEAVY_DELAY_NANOS = Duration.ofMillis(2).toNanos();

    /** More, since this is the worst of all sets of replicas, and includes the network's chance delays. */
    private static final double BOTTLENECK_NANOS = Duration.ofMillis(40).toNanos();

    private static final Duration LONG_CAUTION = Duration.ofSeconds(2);
    private static final int LEAST_WINDOW = 8;
    private static final int LEAST_LONG_WINDOW = 4;
    /** Two, so that one long query does not hold up all the others. When both are as large as they may be, one spills. */
    private static final int BIG_WINDOW = 2;

    /** With more coordinators than this, each has a share of the least windows, or together they would never close. */
    private static final double FEW_COORDINATORS = 24;

    static final int SHAPES_KEPT = 4096;

    /** A session that allows less than this would rather fail than wait. */
    private static final Duration LEAST_EXCUSED_WAIT = Duration.ofSeconds(1);

    /** A new shape is taken to be short, as a new task is. */
    private static final Cost UNKNOWN = new Cost(0, Duration.ofMillis(10).toNanos());

    /** Unless this many long queries are running, which a flood of new shapes would bring about. */
    private static final int MANY_LONG_QUERIES = 64;

    final Lane bigLane = new Lane(new Window(BIG_WINDOW, Duration.ZERO));

    /** The coordinator of a partitioned join waits for its tasks in the lane above, so they need one of their own. */
    final Lane taskLane = new Lane(new Window(BIG_WINDOW, Duration.ZERO));

    final AtomicInteger permits = new AtomicInteger();

    private final String self;
    private final int cores;
    private final Scheduler clock;
    private final Supplier<QueueDelay> ownDelay;
    private final ColdStart coldStart;
    private final UsualLoad usualLoad = new UsualLoad();
    private final QueueDelays delays = new QueueDelays();
    private final Lane shortLane;
    private final Lane longLane;
    private final Cache<Integer, Cost> costs =
            CacheBuilder.newBuilder().maximumSize(SHAPES_KEPT).build();
    /** The open tickets of each user whose role limits them. */
    private final Multiset<String> openByUser = HashMultiset.create();

    private long adjustedNanos;
    private boolean ticking;
    private long refused;
    private double share = 1;

    public Admission(String self, int cores, Scheduler clock, Supplier<QueueDelay> ownDelay, ColdStart coldStart) {
        this.coldStart = coldStart;
        this.self = self;
        this.cores = cores;
        this.clock = clock;
        this.ownDelay = ownDelay;
        int least = Math.max(LEAST_WINDOW, cores);
        shortLane = new Lane(new Window(8 * least, Duration.ZERO));
        longLane = new Lane(new Window(2 * least, LONG_CAUTION));
        adjustedNanos = now();
    }

    /** Takes note of how many nodes admit queries, this one included. */
    public synchronized void shareAmong(long coordinators) {
        share = Math.min(1, FEW_COORDINATORS / (double) coordinators);
        shortLane.window.restAt(shareOf(8 * Math.max(LEAST_WINDOW, cores)));
        longLane.window.restAt(shareOf(2 * Math.max(LEAST_WINDOW, cores)));
    }

    /** Among small nodes word of a queue comes late, and all doors would let their backlogs in at once. */
    public synchronized void pace(Timings timings) {
        shortLane.window.setCaution(timings.areSparing() ? LONG_CAUTION : Duration.ZERO);
    }

    /** Takes note of the nodes as the metadata lists them now. */
    public synchronized void see(Map<String, NodeInfo> nodes) {
        usualLoad.see(nodes, now());
    }

    private int shareOf(int queries) {
        return (int) Math.ceil(share * queries);
    }

    /** Takes note of the queue delay that came with a worker's reply. */
    public void heard(String node, QueueDelay delay) {
        delays.note(node, delay, now());
    }

    /**
     * @param shape equal for statements that differ only in their constants
     * @param maxWait zero for no limit
     * @throws CutlineException at once, if the query clearly cannot begin in that time
     */
    public Ticket enter(int shape, Duration maxWait) {
        admitWaiting();
        synchronized (this) {
            Optional<Cost> known = Optional.ofNullable(costs.getIfPresent(shape));
            boolean isLong = known.map(cost -> cost.ranNanos() > LONG_NANOS || cost.cpuNanos() > LONG_CPU_NANOS)
                    .orElse(!longLane.hasRoom() && longLane.running.size() >= MANY_LONG_QUERIES);
            Lane lane = isLong ? longLane : shortLane;
            Ticket ticket = new Ticket(this, shape, known.orElse(UNKNOWN).cpuNanos(), now());
            usualLoad.noteArrival(shape, now());
            if (lane.waiting() == 0 && lane.hasRoom()) {
                run(ticket, lane);
                ticket.letRun();
                return ticket;
            }
            Lane.Queue queue = lane.queueFor(ticket);
            if (maxWait.isZero()
                    || !queue.wouldOutlast(maxWait.toNanos(), now())
                    || waitsOutAFault(ticket, maxWait)
                    || beginsCold(ticket, maxWait)) {
                coldStart.noteQueue(waiting(), now());
                queue.add(ticket);
                ticket.state = new State.Waiting(
                        queue,
                        maxWait.isZero()
                                ? () -> {}
                                : clock.schedule(
                                        maxWait,
                                        () -> expire(ticket, lane, maxWait).run()));
                keepTicking();
                return ticket;
            }
            refused++;
        }
        throw refusal("could not begin", maxWait);
    }

    /** As above, but it also refuses a caller who has as many tickets open here as a role allows, whatever their state. */
    public Ticket enter(int shape, Duration maxWait, Caller caller) {
        Optional<Limit> limit = caller.limit(Limit.Resource.CONCURRENT_QUERIES);
        if (limit.isEmpty()) {
            return enter(shape, maxWait);
        }
        if (!count(caller.name(), limit.get().value())) {
            throw ErrorCode.OVER_ROLE_LIMIT.error(
                    "user [",
                    caller.name(),
                    "] already has as many queries open on node [",
                    self,
                    "] as ",
                    limit.get().describe(),
                    " allows");
        }
        try {
            Ticket ticket = enter(shape, maxWait);
            ticket.countedFor = caller.name();
            return ticket;
        } catch (RuntimeException e) {
            uncount(caller.name());
            throw e;
        }
    }

    /** Counts an answer among the caller's open queries until the result is run, which must be done once. It is never refused. */
    public Runnable countAnswer(Caller caller) {
        boolean counted =
                caller.limit(Limit.Resource.CONCURRENT_QUERIES).isPresent() && count(caller.name(), Long.MAX_VALUE);
        return counted ? () -> uncount(caller.name()) : () -> {};
    }

    private synchronized boolean count(String user, long most) {
        return openByUser.count(user) < most && openByUser.add(user);
    }

    private synchronized void uncount(String user) {
        openByUser.remove(user);
    }

    private static CutlineException refusal(String what, Duration maxWait) {
        return ErrorCode.OVERLOADED.error(
                "the cluster is overloaded: the query ",
                what,
                " within cutline.max_queue_wait (",
                maxWait.toMillis(),
                " ms)");
    }

    private static boolean mayBeExcused(Duration maxWait) {
        return maxWait.compareTo(LEAST_EXCUSED_WAIT) >= 0;
    }

    private boolean waitsOutAFault(Ticket ticket, Duration maxWait) {
        // Its shape may have been new when it came.
        boolean isLong = costs.asMap().getOrDefault(ticket.shape, UNKNOWN).cpuNanos() > LONG_CPU_NANOS;
        return mayBeExcused(maxWait) && usualLoad.excuses(ticket.shape, isLong, now());
    }

    private boolean beginsCold(Ticket ticket, Duration maxWait) {
        return mayBeExcused(maxWait)
                && coldStart.excuses(ticket.sinceNanos, running(), now())
                && coldStart.bears(ticket, List.of(shortLane, longLane), cores, now());
    }

    /** The query begins now or is refused, and either is final. Gives what tells it so, to be run without the lock. */
    private synchronized Runnable expire(Ticket ticket, Lane lane, Duration maxWait) {
        if (!(ticket.state instanceof State.Waiting waiting)) {
            return () -> {};
        }
        if (waitsOutAFault(ticket, maxWait)) {
            ticket.state = new State.Waiting(
                    waiting.queue(), clock.schedule(UsualLoad.GRACE, () -> markOverdue(ticket, lane)));
            return () -> ticket.admitted.complete(null);
        }
        boolean excused = beginsCold(ticket, maxWait);
        leave(ticket, new State.Closed());
        if (excused) {
            run(ticket, lane);
            return ticket::letRun;
        }
        waiting.queue().noteExpiry(now());
        refused++;
        return () -> ticket.admitted.completeExceptionally(refusal("did not begin", maxWait));
    }

    private void markOverdue(Ticket ticket, Lane lane) {
        synchronized (this) {
            ticket.overdue = true;
            if (ticket.state instanceof State.Waiting) {
                usualLoad.noteOverrun(lane.overrun());
            }
        }
        admitWaiting();
    }

    synchronized void resume(Ticket ticket) {
        if (ticket.state instanceof State.Idle) {
            run(ticket, ticket.ranNanos > LONG_NANOS ? longLane : shortLane);
        }
    }

    void close(Ticket ticket) {
        synchronized (this) {
            boolean began = ticket.state instanceof State.Running || ticket.state instanceof State.Idle;
            leave(ticket, new State.Closed());
            if (ticket.countedFor != null) {
                uncount(ticket.countedFor);
                ticket.countedFor = null;
            }
            if (began) {
                coldStart.noteEnd(ticket, now());
                costs.asMap().merge(ticket.shape, new Cost(ticket.ranNanos, ticket.cpuNanos), Cost::towards);
            }
        }
        admitWaiting();
    }

    /** For a {@link Permit}. It waits without a limit, since its query has begun. Empty if it would have to, and may not. */
    synchronized Optional<Ticket> takePlace(Lane lane, boolean mayWait) {
        Ticket ticket = new Ticket(this, 0, 0, now());
        if (lane.waiting() == 0 && lane.hasRoom()) {
            run(ticket, lane);
            ticket.letRun();
        } else if (mayWait) {
            Lane.Queue queue = lane.queueFor(ticket);
            queue.add(ticket);
            ticket.state = new State.Waiting(queue, () -> {});
        } else {
            return Optional.empty();
        }
        return Optional.of(ticket);
    }

    void leavePlace(Ticket ticket) {
        synchronized (this) {
            leave(ticket, new State.Closed());
        }
        admitWaiting();
    }

    private void run(Ticket ticket, Lane lane) {
        ticket.state = new State.Running(lane);
        ticket.sinceNanos = now();
        lane.running.add(ticket);
    }

    private void leave(Ticket ticket, State next) {
        assert Thread.holdsLock(this);
        switch (ticket.state) {
            case State.Waiting waiting -> {
                waiting.queue().remove(ticket);
                waiting.deadline().cancel();
            }
            case State.Running running -> {
                running.lane().running.remove(ticket);
                ticket.ranNanos += Math.max(0, now() - ticket.sinceNanos - ticket.pausedFor(now()));
            }
            case State.Idle _, State.Closed _ -> {}
        }
        ticket.state = next;
    }

    private void admitWaiting() {
        List<Ticket> admitted = new ArrayList<>();
        synchronized (this) {
            if (now() - adjustedNanos >= TICK.toNanos()) {
                adjust(now());
            }
            for (Lane lane : List.of(shortLane, longLane, bigLane, taskLane)) {
                for (Optional<Ticket> next = lane.poll(); next.isPresent(); next = lane.poll()) {
                    ((State.Waiting) next.get().state).deadline().cancel();
                    run(next.get(), lane);
                    admitted.add(next.get());
                }
            }
        }
        admitted.forEach(Ticket::letRun);
    }

    private void adjust(long nowNanos) {
        for (Lane lane : List.of(shortLane, longLane)) {
            for (Ticket ticket : List.copyOf(lane.running)) {
                if (ticket.pausedFor(nowNanos) > IDLE_NANOS) {
                    leave(ticket, new State.Idle());
                } else if (lane == shortLane && ticket.ranNanos + nowNanos - ticket.sinceNanos > LONG_NANOS) {
                    leave(ticket, new State.Idle());
                    run(ticket, longLane);
                    longLane.window.adopt();
                    // Those that follow should not have to wait for its end. It is taken to be half way.
                    costs.asMap()
                            .merge(ticket.shape, new Cost(2 * ticket.ranNanos, ticket.expectedNanos), Cost::towards);
                }
            }
        }
        QueueDelay own = ownDelay.get();
        delays.note(self, own, nowNanos);
        QueueDelay cluster = delays.cluster(nowNanos);
        // A few nodes may hold up every query, and the least windows of all coordinators are far more than they need.
        boolean bottleneck = cluster.bottleneckNanos() > BOTTLENECK_NANOS;
        shortLane.adjust(
                lightLoad(cluster),
                bottleneck ? 1 : shareOf(Math.max(LEAST_WINDOW, cores)),
                nowNanos,
                nowNanos - adjustedNanos);
        // A long query may well consist of light tasks. And much of its work may be here, even if this node is the
        // worst.
        double load = waitingForMemory() > 0 ? Double.POSITIVE_INFINITY : Math.max(longLoad(cluster), longLoad(own));
        // While short queries wait, long ones may come down to one at a time.
        longLane.adjust(
                load,
                bottleneck || shortLane.waiting() > 0 ? 1 : leastLongWindow(),
                nowNanos,
                nowNanos - adjustedNanos);
        if (isOutage(nowNanos)) {
            coldStart.begin(running(), nowNanos);
        }
        adjustedNanos = nowNanos;
    }

    /**
     * Among many nodes even a quick query is long by its CPU, and a short queue on some of them brings the window down to this. So
     * a node that has the cores keeps room for the few that arrive together by chance.
     */
    private int leastLongWindow() {
        return Math.max(shareOf(Math.max(LEAST_LONG_WINDOW, cores / 2)), Math.min(LEAST_LONG_WINDOW, cores / 2));
    }

    /** Whether many queries have been running for seconds although no worker has a queue: they are stuck, and will go on all at once. */
    private boolean isOutage(long nowNanos) {
        return longLane.window.isCalm()
                && longLane.running.stream()
                        .skip(LEAST_WINDOW)
                        .limit(1)
                        .anyMatch(ticket -> nowNanos - ticket.sinceNanos > LONG_CAUTION.toNanos());
    }

    private int running() {
        return shortLane.running.size() + longLane.running.size();
    }

    private static double lightLoad(QueueDelay delay) {
        return Math.max(delay.lightNanos() / LIGHT_DELAY_NANOS, delay.bottleneckNanos() / BOTTLENECK_NANOS);
    }

    private static double longLoad(QueueDelay delay) {
        return Math.max(lightLoad(delay), delay.heavyNanos() / HEAVY_DELAY_NANOS);
    }

    /** While queries wait, the windows must move even if none comes or ends. */
    private synchronized void keepTicking() {
        if (!ticking && waiting() > 0) {
            ticking = true;
            clock.schedule(TICK, this::tick);
        }
    }

    private void tick() {
        synchronized (this) {
            ticking = false;
        }
        admitWaiting();
        keepTicking();
    }

    long now() {
        return clock.nanoTime();
    }

    public synchronized int waiting() {
        return shortLane.waiting() + longLane.waiting();
    }

    synchronized boolean hasWaiting(Lane lane) {
        return lane.waiting() > 0;
    }

    public synchronized int waitingForMemory() {
        return bigLane.waiting() + taskLane.waiting();
    }

    /** All the node's queries and tasks that run, big or not, but for those that wait for their readers. */
    public int executing() {
        return Math.max(0, permits.get() - waitingForMemory());
    }

    public synchronized long refused() {
        return refused;
    }

    public synchronized int shortWindow() {
        return shortLane.window.size();
    }

    public synchronized int longWindow() {
        return longLane.window.size();
    }
}
