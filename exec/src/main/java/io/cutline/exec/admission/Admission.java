package io.cutline.exec.admission;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.QueueDelay;
import io.cutline.core.cpu.Team;
import io.cutline.core.rpc.Scheduler;
import io.cutline.exec.admission.Ticket.State;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Timings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A node's door. It lets in as many queries as keep the cluster's cores busy, so that a backlog waits here, where it costs
 * nothing, and it refuses those that cannot begin in time. Thread-safe.
 *
 * <p>Each {@link Team} has a {@link TeamDoor}, with one {@link Lane} for short queries and one for long ones. A query's lane follows from how long
 * others of its shape have lately run, and a short one that turns out long changes lanes. So a flood of long queries closes only their
 * own team's window for those.
 *
 * <p>Two more lanes, whose windows do not move, are for work that has begun and needs much memory: see {@link Permit}. While
 * anything waits in those, the teams that use them have their long queries' windows narrowed.
 */
public final class Admission {
    private static final long LONG_NANOS = Duration.ofMillis(250).toNanos();

    /** A query of this much CPU is long however fast it ran, or it would change lanes each time its window made it fast. */
    private static final long LONG_CPU_NANOS = Duration.ofMillis(200).toNanos();

    private static final long IDLE_NANOS = Duration.ofMillis(50).toNanos();
    private static final Duration TICK = Duration.ofMillis(10);

    /** Further teams share one door, or a flood under many names would never be held back. */
    static final int MOST_TEAMS = 16;

    /** A team that has asked nothing for this long gives up its door to another. */
    private static final long DOOR_KEPT_NANOS = Duration.ofSeconds(2).toNanos();

    /** Two, so that one long query does not hold up all the others. When both are as large as they may be, one spills. */
    private static final int BIG_WINDOW = 2;

    /** With more coordinators than this, each has a share of the least windows, or together they would never close. */
    private static final double FEW_COORDINATORS = 24;

    static final int SHAPES_KEPT = 4096;

    /** A session that allows less than this would rather fail than wait. */
    private static final Duration LEAST_EXCUSED_WAIT = Duration.ofSeconds(1);

    /** A new shape is taken to be short, as a new task is. */
    private static final Cost UNKNOWN = Cost.guessed(0, Duration.ofMillis(10).toNanos());

    /** Unless this many long queries are running, which a flood of new shapes would bring about. */
    private static final int MANY_LONG_QUERIES = 64;

    final Lane bigLane = new Lane(new Window(BIG_WINDOW, Duration.ZERO));

    /** The coordinator of a partitioned join waits for its tasks in the lane above, so they need one of their own. */
    final Lane taskLane = new Lane(new Window(BIG_WINDOW, Duration.ZERO));

    final AtomicInteger permits = new AtomicInteger();

    private final String self;
    private final Scheduler clock;
    private final Function<Team, QueueDelay> ownDelay;
    private final ColdStart coldStart;
    private final UsualLoad usualLoad = new UsualLoad();
    /** In the order in which they were made. */
    private final List<TeamDoor> doors = new ArrayList<>();
    /** The same, for any thread to read. */
    private final Map<Team, TeamDoor> doorsByTeam = new ConcurrentHashMap<>();

    private final Cache<Integer, Cost> costs =
            CacheBuilder.newBuilder().maximumSize(SHAPES_KEPT).build();
    private final OpenQueries openQueries;

    private long adjustedNanos;
    private boolean ticking;
    private long refused;
    private TeamDoor.Sizing sizing;

    /** @param ownDelay how long a team's tasks wait on this node */
    public Admission(
            String self, int cores, Scheduler clock, Function<Team, QueueDelay> ownDelay, ColdStart coldStart) {
        this.coldStart = coldStart;
        this.self = self;
        openQueries = new OpenQueries(self);
        this.clock = clock;
        this.ownDelay = ownDelay;
        sizing = new TeamDoor.Sizing(cores, 1, false);
        adjustedNanos = now();
        open(Team.NOBODY);
    }

    /** Takes note of how many nodes admit queries, this one included. */
    public synchronized void shareAmong(long coordinators) {
        resize(Math.min(1, FEW_COORDINATORS / (double) coordinators), sizing.sparing());
    }

    /** Takes note of whether the nodes are small. */
    public synchronized void pace(Timings timings) {
        resize(sizing.part(), timings.areSparing());
    }

    /** Takes note of the nodes as the metadata lists them now. */
    public synchronized void see(Map<String, NodeInfo> nodes) {
        usualLoad.see(nodes, now());
    }

    /** Takes note that this node has come to a cluster that already had indices. */
    public synchronized void noteOwnReturn() {
        usualLoad.noteOwnReturn(now());
    }

    /** Takes note of the queries that this node had before it started, or that a busier one has. */
    public synchronized void noteEarlierLoad(double perSecond, Set<Integer> shapes) {
        usualLoad.noteEarlierLoad(perSecond, shapes);
    }

    private void resize(double part, boolean sparing) {
        sizing = new TeamDoor.Sizing(sizing.cores(), part, sparing);
        doors.forEach(door -> door.resize(sizing));
    }

    /** Takes note of the queue delay that came with a worker's reply to this team. */
    public void heard(Team team, String node, QueueDelay delay) {
        TeamDoor door = doorsByTeam.get(team);
        if (door != null) {
            door.delays.note(node, delay, now());
        }
    }

    /** A team that was given a share always has a door of its own, since only an admin can make such. */
    private TeamDoor doorOf(Team team) {
        TeamDoor door = doorsByTeam.get(team);
        if (door != null) {
            return door;
        }
        for (TeamDoor other : List.copyOf(doors)) {
            if (!other.isBusy() && now() - other.askedNanos > DOOR_KEPT_NANOS && !other.team.equals(Team.NOBODY)) {
                doors.remove(other);
                doorsByTeam.remove(other.team);
            }
        }
        return doors.size() < MOST_TEAMS || team.share() > 1 || team.equals(Team.CROWD)
                ? open(team)
                : doorOf(Team.CROWD);
    }

    private TeamDoor open(Team team) {
        TeamDoor door = new TeamDoor(team, sizing);
        doors.add(door);
        doorsByTeam.put(team, door);
        return door;
    }

    /**
     * @param shape equal for statements that differ only in their constants
     * @param maxWait zero for no limit
     * @throws CutlineException at once, if the query clearly cannot begin in that time
     */
    public Ticket enter(Team team, int shape, Duration maxWait) {
        admitWaiting();
        synchronized (this) {
            TeamDoor door = doorOf(team);
            Ticket ticket = newTicket(door, shape);
            Lane lane = door.laneFor(ticket);
            usualLoad.noteArrival(shape, CpuScheduler.isUpkeep(), now());
            if (runsAtOnce(ticket, lane)) {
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
                                        maxWait, () -> expire(ticket, maxWait).run()));
                keepTicking();
                return ticket;
            }
            refused++;
        }
        throw refusal("could not begin", maxWait);
    }

    private Ticket newTicket(TeamDoor door, int shape) {
        door.askedNanos = now();
        Optional<Cost> known = Optional.ofNullable(costs.getIfPresent(shape));
        Ticket ticket = new Ticket(this, door.team, shape, known.orElse(UNKNOWN).cpuNanos(), now());
        ticket.outlastingNanos = known.orElse(UNKNOWN).outlastingNanos();
        ticket.isLong = isLongAt(door, shape);
        return ticket;
    }

    private boolean isLongAt(TeamDoor door, int shape) {
        return overruns(door, shape)
                || Optional.ofNullable(costs.getIfPresent(shape))
                        .map(Admission::isLong)
                        .orElse(!door.longLane.hasRoom() && door.longLane.running.size() >= MANY_LONG_QUERIES);
    }

    /**
     * Whether more of this shape would only get around the long lane's window. Its mean cost may be that of light look-alikes, and the
     * short window would not stop them, since tasks that have sunk to a heavy level report no light delay.
     */
    private boolean overruns(TeamDoor door, int shape) {
        return door.isOverrun()
                && !usualLoad.explainsDelay(now())
                && doors.stream().flatMap(TeamDoor::moved).anyMatch(ticket -> ticket.shape == shape);
    }

    private static boolean isLong(Cost cost) {
        return cost.ranNanos() > LONG_NANOS || cost.cpuNanos() > LONG_CPU_NANOS;
    }

    private Cost costOf(int shape) {
        return costs.asMap().getOrDefault(shape, UNKNOWN);
    }

    private boolean runsAtOnce(Ticket ticket, Lane lane) {
        if ((lane.waiting() == 0 && lane.hasRoom()) || lane.lendPlace(ticket, now())) {
            run(ticket, lane);
            ticket.letRun();
            return true;
        }
        return false;
    }

    /** The shape by which a request of several queries should enter. */
    public int heaviestOf(List<Integer> shapes) {
        return shapes.stream()
                .max(Comparator.comparing((Integer shape) -> costOf(shape).cpuNanos() > LONG_CPU_NANOS)
                        .thenComparing(shape -> isLong(costOf(shape)))
                        .thenComparingLong(shape -> costOf(shape).cpuNanos()))
                .orElseThrow();
    }

    /** Whether a request that came in by this ticket may {@link #follow} with that shape. It goes by CPU, which no queue inflates. */
    public synchronized boolean covers(Ticket first, int shape) {
        return first.isLong || first.shape == shape || costOf(shape).cpuNanos() <= LONG_CPU_NANOS;
    }

    /** The next query of a request that has been admitted, and has no other under way. It begins at once, in that request's lane. */
    public synchronized Ticket follow(Ticket first, int shape) {
        TeamDoor door = doorOf(first.team());
        Ticket ticket = newTicket(door, shape);
        ticket.isLong = first.isLong;
        run(ticket, door.laneFor(ticket));
        ticket.letRun();
        return ticket;
    }

    /** A further query of such a request, beside its others. Empty unless there is room that nobody waits for. */
    public Optional<Ticket> takeFreePlace(Team team, int shape) {
        admitWaiting();
        synchronized (this) {
            TeamDoor door = doorOf(team);
            return Optional.of(newTicket(door, shape)).filter(ticket -> runsAtOnce(ticket, door.laneFor(ticket)));
        }
    }

    public OpenQueries openQueries() {
        return openQueries;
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
        boolean isLong = costOf(ticket.shape).cpuNanos() > LONG_CPU_NANOS;
        return mayBeExcused(maxWait) && usualLoad.excuses(ticket.shape, isLong, now());
    }

    private boolean beginsCold(Ticket ticket, Duration maxWait) {
        return mayBeExcused(maxWait)
                && coldStart.excuses(ticket.sinceNanos, running(), now())
                && coldStart.bears(
                        ticket,
                        doors.stream().flatMap(door -> door.lanes.stream()).toList(),
                        sizing.cores(),
                        now());
    }

    /** The query begins now or is refused, and either is final. Gives what tells it so, to be run without the lock. */
    private synchronized Runnable expire(Ticket ticket, Duration maxWait) {
        if (!(ticket.state instanceof State.Waiting waiting)) {
            return () -> {};
        }
        if (waitsOutAFault(ticket, maxWait)) {
            ticket.state =
                    new State.Waiting(waiting.queue(), clock.schedule(UsualLoad.GRACE, () -> markOverdue(ticket)));
            return () -> ticket.admitted.complete(null);
        }
        boolean excused = beginsCold(ticket, maxWait);
        leave(ticket, new State.Closed());
        if (excused) {
            run(ticket, laneOf(ticket));
            return ticket::letRun;
        }
        waiting.queue().noteExpiry(now());
        refused++;
        return () -> ticket.admitted.completeExceptionally(refusal("did not begin", maxWait));
    }

    private void markOverdue(Ticket ticket) {
        synchronized (this) {
            ticket.overdue = true;
            if (ticket.state instanceof State.Waiting) {
                usualLoad.noteOverrun(laneOf(ticket).overrun());
            }
        }
        admitWaiting();
    }

    private Lane laneOf(Ticket ticket) {
        return doorOf(ticket.team()).laneFor(ticket);
    }

    synchronized void resume(Ticket ticket) {
        if (ticket.state instanceof State.Idle) {
            ticket.isLong |= ticket.ranNanos > LONG_NANOS;
            run(ticket, laneOf(ticket));
        }
    }

    void close(Ticket ticket) {
        synchronized (this) {
            boolean began = ticket.state instanceof State.Running || ticket.state instanceof State.Idle;
            leave(ticket, new State.Closed());
            if (began) {
                coldStart.noteEnd(ticket, now());
                costs.asMap().merge(ticket.shape, Cost.measured(ticket.ranNanos, ticket.cpuNanos), Cost::towards);
            }
        }
        admitWaiting();
    }

    /** For a {@link Permit}. It waits without a limit, since its query has begun. Empty if it would have to, and may not. */
    synchronized Optional<Ticket> takePlace(Lane lane, Team team, boolean mayWait) {
        Ticket ticket = new Ticket(this, team, 0, 0, now());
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
            for (TeamDoor door : doors) {
                if (door.waiting() > 0) {
                    admit(door.shortLane, () -> pollShort(door), admitted);
                    admit(door.longLane, door.longLane::poll, admitted);
                    admit(door.longLane, () -> door.longLane.pollBorrower(now()), admitted);
                }
            }
            if (waitingForMemory() > 0) {
                List.of(bigLane, taskLane).forEach(lane -> admit(lane, lane::pollByTeam, admitted));
            }
        }
        admitted.forEach(Ticket::letRun);
    }

    /** One whose shape has turned out long while it waited goes on waiting in the lane for those. */
    private Optional<Ticket> pollShort(TeamDoor door) {
        Optional<Ticket> next = door.shortLane.poll();
        while (next.isPresent() && !next.get().admitted.isDone() && overruns(door, next.get().shape)) {
            Ticket ticket = next.get();
            Lane.Queue queue = door.longLane.queueFor(ticket);
            queue.add(ticket);
            ticket.isLong = true;
            ticket.state = new State.Waiting(queue, ((State.Waiting) ticket.state).deadline());
            next = door.shortLane.poll();
        }
        return next;
    }

    private void admit(Lane lane, Supplier<Optional<Ticket>> poll, List<Ticket> admitted) {
        for (Optional<Ticket> next = poll.get(); next.isPresent(); next = poll.get()) {
            ((State.Waiting) next.get().state).deadline().cancel();
            run(next.get(), lane);
            admitted.add(next.get());
        }
    }

    private void adjust(long nowNanos) {
        int busyShares = 0;
        for (TeamDoor door : doors) {
            sortRunning(door, nowNanos);
            busyShares += door.isBusy() ? door.team.share() : 0;
        }
        for (TeamDoor door : doors) {
            QueueDelay own = ownDelay.apply(door.team);
            door.delays.note(self, own, nowNanos);
            door.adjust(
                    own,
                    door.isBusy() ? (double) door.team.share() / busyShares : 1,
                    waitingForMemory() > 0 && (bigLane.has(door.team) || taskLane.has(door.team)),
                    nowNanos,
                    nowNanos - adjustedNanos);
        }
        // A team whose tasks seldom get a core hears of no queue either.
        if (doors.stream().allMatch(door -> door.longLane.window.isCalm())
                && doors.stream().anyMatch(door -> door.isInOutage(nowNanos))) {
            coldStart.begin(running(), nowNanos);
        }
        adjustedNanos = nowNanos;
    }

    /** Takes out the queries whose clients have stopped reading, and moves those that have turned out long. */
    private void sortRunning(TeamDoor door, long nowNanos) {
        for (Lane lane : door.lanes) {
            for (Ticket ticket : List.copyOf(lane.running)) {
                if (ticket.pausedFor(nowNanos) > IDLE_NANOS) {
                    leave(ticket, new State.Idle());
                } else if (lane == door.shortLane && ticket.ranNanos + nowNanos - ticket.sinceNanos > LONG_NANOS) {
                    leave(ticket, new State.Idle());
                    run(ticket, door.longLane);
                    ticket.isLong = true;
                    ticket.wasMoved = true;
                    door.longLane.window.adopt();
                    // Those that follow should not have to wait for its end. It is taken to be half way.
                    costs.asMap()
                            .merge(
                                    ticket.shape,
                                    Cost.guessed(2 * ticket.ranNanos, ticket.expectedNanos),
                                    Cost::towards);
                }
            }
        }
    }

    private int running() {
        return doors.stream().mapToInt(TeamDoor::running).sum();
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
        return doors.stream().mapToInt(TeamDoor::waiting).sum();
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

    /** The narrowest of any team. */
    public synchronized int shortWindow() {
        return narrowest(door -> door.shortLane);
    }

    /** Likewise. */
    public synchronized int longWindow() {
        return narrowest(door -> door.longLane);
    }

    private int narrowest(Function<TeamDoor, Lane> lane) {
        return doors.stream().map(lane).mapToInt(one -> one.window.size()).min().orElseThrow();
    }
}
