package io.cutline.net.health;

import io.cutline.core.cpu.Team;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.Timings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * What this node knows of one other. Thread-safe.
 *
 * <p>The reply to any call shows that it is alive. A request from it does not, since it may be unable to hear us. One that
 * is quiet while somebody waits for it is probed, which tells a long task from a paused process. It has one probe out at
 * a time, however many wait, and the longer that requests queue on it, the rarer the probes.
 *
 * <p>It is <em>suspect</em> from a failed call or a late probe until it has answered a few probes promptly. That comes and
 * goes with a garbage collection. It has been <em>well</em> since it last failed to answer at all, was listed as down, or
 * was replaced for being slow, and whoever would rely on it waits for {@link #SETTLING} or {@link #PROBATION} of that. It is
 * <em>dead</em> while its machine refuses connections, which that of a busy or paused node does not.
 */
public final class Peer {
    /** A node that has just come back may be about to fail again. It is given nothing to lead or relay for this long. */
    public static final Duration SETTLING = Duration.ofSeconds(5);

    /** It also has writes to catch up on, code to compile and caches to fill. No query should wait for it for this long. */
    public static final Duration PROBATION = Duration.ofSeconds(30);

    /** A node of one core that has restarted needs about this long to compile its code, if scans leave it the time. */
    private static final long SLOW_START_NANOS = Duration.ofMinutes(2).toNanos();

    /** On the lane of the requests that it is sent for, so that it needs no connection of its own and shares their fate. */
    static final Rpc<Rpc.Empty, Rpc.Empty> PROBE =
            Rpc.of("peer.echo", Rpc.Lane.QUERY, Rpc.Empty.class, Rpc.Empty.class);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration PATIENT_PROBE_TIMEOUT = Duration.ofSeconds(15);

    private static final long MOST_GAP_NANOS = Duration.ofMillis(500).toNanos();
    private static final long PROMPT_NANOS = Duration.ofMillis(40).toNanos();
    private static final int PROBES_TO_RECOVER = 3;

    private static final int TEAMS_KEPT = 32;
    private static final double NANOS_PER_OPEN_REQUEST = 1e6;
    private static final double SHORT_WAIT_NANOS = 1e7;
    private static final long OVERLOADED_NANOS = Duration.ofMillis(20).toNanos();
    /** Keeps light work away from a node that has refused some, for a second or two. */
    private static final long REFUSAL_NANOS = Duration.ofMillis(100).toNanos();

    /** A moving mean of lost time. A bad record fades, or a node that is avoided could never clear it. */
    private static final class Delay {
        private final Supplier<Duration> fade;

        private double nanos;
        private long atNanos;

        Delay(Supplier<Duration> fade) {
            this.fade = fade;
        }

        void record(long sampleNanos, long nowNanos) {
            nanos = 0.75 * nanos(nowNanos) + 0.25 * sampleNanos;
            atNanos = nowNanos;
        }

        double nanos(long nowNanos) {
            return nanos == 0
                    ? 0
                    : nanos
                            * Math.exp(
                                    (atNanos - nowNanos) / (double) fade.get().toNanos());
        }
    }

    /** One team's requests to the node. A team waits mostly for its own, since workers let one that is within its share go first. */
    private static final class Load {
        /** All of a request's time but its useful work. */
        final Delay delay = new Delay(Timings.DEFAULT::queueFade);

        int openRequests;
        long openWorkNanos;
    }

    private final String node;
    private final Transport transport;
    private final Scheduler clock;
    private final Supplier<Timings> timings;

    private boolean everHeard;
    private long heardNanos;
    /** When the oldest probe was sent that no reply has followed. */
    private OptionalLong askedNanos = OptionalLong.empty();

    private long probedNanos;
    private long patientlyProbedNanos;
    private long queryAnsweredNanos;
    private boolean probing;
    private int probesOwed;

    private boolean listedDown;
    private boolean lagging;

    /** When the last call was sent whose connection it refused, unless it has answered a later one. */
    private OptionalLong refusedNanos = OptionalLong.empty();

    private long wellSinceNanos;
    private long straggledNanos;
    private OptionalLong returnedNanos = OptionalLong.empty();
    private double slowStartTurns;

    private int openRequests;
    /** Nobody's is always among them. */
    private final Map<Team, Load> loads = new HashMap<>(Map.of(Team.NOBODY, new Load()));

    private long delayedNanos;
    private boolean everDelayed;

    /** The part of its requests' time that they spent waiting for a core. */
    private final Delay queue;

    private final Pace pace = new Pace();

    Peer(String node, Transport transport, Scheduler clock, Supplier<Timings> timings) {
        this.timings = timings;
        queue = new Delay(() -> timings.get().queueFade());
        this.node = node;
        this.transport = transport;
        this.clock = clock;
        probedNanos = clock.nanoTime() - MOST_GAP_NANOS;
        patientlyProbedNanos = probedNanos;
        heardNanos = probedNanos;
        // With a margin, for callers that read the clock before they first ask about this node.
        wellSinceNanos = clock.nanoTime() - 2 * PROBATION.toNanos();
        straggledNanos = wellSinceNanos;
        queryAnsweredNanos = wellSinceNanos;
    }

    public synchronized boolean hasBeenWellFor(Duration time) {
        assert time.compareTo(PROBATION) <= 0 : "nothing longer is remembered";
        return !listedDown && clock.nanoTime() - wellSinceNanos >= time.toNanos();
    }

    /** It changes with each new trouble. */
    public synchronized long wellSinceNanos() {
        return wellSinceNanos;
    }

    /**
     * A slow start, as load balancers have it: whether one more scan should pass over this node, because it was down not long ago. The
     * share that need not rises with the square of the time. Each call counts as a scan.
     */
    public synchronized boolean sitsOut(long nowNanos) {
        double progress = returnedNanos.isEmpty()
                ? 1
                : (double) (nowNanos - returnedNanos.getAsLong()) / (double) SLOW_START_NANOS;
        slowStartTurns = slowStartTurns % 1 + Math.min(1, progress * progress);
        return slowStartTurns < 1;
    }

    /** Asking sends the probes that may clear it. */
    public boolean isSuspect() {
        synchronized (this) {
            if (!isLate()) {
                return listedDown || lagging;
            }
        }
        probe();
        return true;
    }

    public synchronized long nanosSinceHeard() {
        return clock.nanoTime() - heardNanos;
    }

    /** For how long it has said nothing, though it was probed. */
    public synchronized long unansweredNanos() {
        return askedNanos.isEmpty() ? 0 : clock.nanoTime() - askedNanos.getAsLong();
    }

    /**
     * About how long one more request of this team would wait. A long wait is soon forgotten, or after an overload all callers would crowd the one replica
     * that they had heard well of. Among small nodes a short one lasts longer, since it tells a slow machine from a quick one.
     * Among others the node's {@link Pace} tells that.
     */
    public synchronized double waitNanos(Team team, long nowNanos) {
        Load load = loadOf(team);
        double lastingNanos =
                timings.get().areSparing() ? Math.min(queue.nanos(nowNanos), SHORT_WAIT_NANOS) : pace.nanos(nowNanos);
        // A node has most of its open requests with itself, and cannot see those that others have with themselves. If
        // it counted its
        // own, equally busy nodes would swap their work.
        int ahead = node.equals(transport.self()) && !timings.get().areSparing() ? 0 : load.openRequests;
        return Math.max(load.delay.nanos(nowNanos), lastingNanos)
                + (nowNanos - askedNanos.orElse(nowNanos))
                + ahead * NANOS_PER_OPEN_REQUEST
                + load.openWorkNanos;
    }

    private Load loadOf(Team team) {
        Load load = loads.get(team);
        if (load == null) {
            if (loads.size() >= TEAMS_KEPT) {
                loads.entrySet()
                        .removeIf(old -> old.getValue().openRequests == 0
                                && !old.getKey().equals(Team.NOBODY));
            }
            load = new Load();
            loads.put(team, load);
        }
        return load;
    }

    /** @param workNanos how long it is known to keep a core, which the team's others will wait for */
    public synchronized void requestOpened(Team team, long workNanos) {
        Load load = loadOf(team);
        openRequests++;
        load.openRequests++;
        load.openWorkNanos += workNanos;
    }

    public synchronized void requestClosed(Team team, long workNanos) {
        Load load = loadOf(team);
        assert load.openRequests > 0;
        openRequests--;
        load.openRequests--;
        load.openWorkNanos -= workNanos;
    }

    public synchronized boolean hasOpenRequests() {
        return openRequests > 0;
    }

    /** How long requests have lately waited for its cores. One that is down or has failed to answer will take none at all. */
    public synchronized long queueNanosUnlessGone() {
        return listedDown || probesOwed > 0 ? Long.MAX_VALUE : (long) queue.nanos(clock.nanoTime());
    }

    /** Whether requests have lately been waiting long for its cores. */
    public synchronized boolean isOverloaded() {
        return queue.nanos(clock.nanoTime()) > OVERLOADED_NANOS;
    }

    /**
     * Notes its word on how long a request waited for a core. That answers any probe, which may be stuck behind its pages. One
     * long task must not make it look overloaded for long.
     */
    public synchronized void queued(long nanos) {
        replied(clock.nanoTime());
        answeredOnQueryLane();
        queue.record(Math.min(nanos, MOST_GAP_NANOS), heardNanos);
    }

    /** Notes that it has refused a request for lack of room. */
    public synchronized void refused() {
        queued(REFUSAL_NANOS);
        delayAll(REFUSAL_NANOS, clock.nanoTime());
    }

    /** Notes time that was lost on a team's request to it. */
    public synchronized void delayed(Team team, long nanos) {
        delay(loadOf(team), nanos, clock.nanoTime());
    }

    /** Notes that it took so many times as long as the median of many nodes that were asked together. This node keeps no pace of itself. */
    public synchronized void paced(double times) {
        if (!node.equals(transport.self())) {
            pace.record(times, clock.nanoTime());
        }
    }

    public synchronized boolean isLastinglySlow() {
        return pace.isSlow(clock.nanoTime());
    }

    private void delayAll(long nanos, long nowNanos) {
        loads.values().forEach(load -> delay(load, nanos, nowNanos));
    }

    private void delay(Load load, long nanos, long nowNanos) {
        load.delay.record(nanos, nowNanos);
        everDelayed |= nanos > 0;
        delayedNanos = nowNanos;
    }

    /** Notes that another node has overtaken it at a long task. A narrow link shows in no other way: it lets probes by promptly. */
    public synchronized void straggled() {
        straggledNanos = clock.nanoTime();
    }

    public synchronized boolean hasStraggled() {
        return clock.nanoTime() - straggledNanos < SETTLING.toNanos();
    }

    /** Notes a call that got no reply. */
    public synchronized void failed() {
        probesOwed = PROBES_TO_RECOVER;
        unwell();
    }

    /** Starts its probation again. */
    public void unwell() {
        unwellFor(Duration.ZERO);
    }

    synchronized void unwellFor(Duration time) {
        long untilNanos = clock.nanoTime() + time.toNanos();
        if (untilNanos - wellSinceNanos > 0) {
            wellSinceNanos = untilNanos;
        }
    }

    /** A node that was never heard from may only have been started a little after this one. */
    synchronized void missedPing() {
        if (everHeard) {
            unwell();
        }
    }

    /** A node whose replies all come late is heard from all the time. So only a call that was sent after a probe can answer it. */
    synchronized void replied(long sentNanos) {
        boolean wasKnown = everHeard;
        everHeard = true;
        if (sentNanos - refusedNanos.orElse(sentNanos) > 0) {
            refusedNanos = OptionalLong.empty();
            returnedNanos = wasKnown ? OptionalLong.of(clock.nanoTime()) : returnedNanos;
        }
        heardNanos = clock.nanoTime();
        if (sentNanos - askedNanos.orElse(sentNanos) >= 0) {
            askedNanos = OptionalLong.empty();
        }
    }

    /** Says whether that is news. */
    synchronized boolean refusedConnection(long sentNanos) {
        boolean news = !isDead();
        refusedNanos = OptionalLong.of(sentNanos);
        if (everHeard) {
            failed();
        }
        return news;
    }

    synchronized boolean isDeadAndListed() {
        return listedDown && isDead();
    }

    public synchronized boolean isDead() {
        return refusedNanos.isPresent();
    }

    synchronized void setListedDown(boolean down) {
        if (down != listedDown) {
            listedDown = down;
            returnedNanos = down ? OptionalLong.empty() : OptionalLong.of(clock.nanoTime());
            unwell();
        }
    }

    synchronized void setLagging(boolean lags) {
        lagging = lags;
    }

    synchronized boolean isLagging() {
        return lagging;
    }

    synchronized boolean isInUse() {
        return openRequests > 0 || (everDelayed && clock.nanoTime() - delayedNanos < PROBE_TIMEOUT.toNanos());
    }

    synchronized boolean isLate() {
        return probesOwed > 0 || (probing && clock.nanoTime() - probedNanos > promptNanos());
    }

    /**
     * Whether a request of this age says anything about it. Behind a queue it does not, and at a small node a probe would only join that.
     *
     * @param usualWaitNanos for a core, whichever node is asked
     */
    public synchronized boolean isWorthProbingAfter(long ageNanos, long usualWaitNanos) {
        return ageNanos >= (timings.get().areSparing() ? gapNanos() : Math.min(usualWaitNanos, MOST_GAP_NANOS));
    }

    /** For anyone who is waiting for it, as often as they like. */
    public void probeIfInDoubt() {
        if (isInDoubt()) {
            probe();
        }
    }

    private synchronized boolean isInDoubt() {
        return lagging || probesOwed > 0 || nanosSinceHeard() >= gapNanos();
    }

    /** For a request that is overdue, whose connection may be stuck while others are not. */
    public void probe() {
        synchronized (this) {
            long nowNanos = clock.nanoTime();
            long suspectGapNanos = probesOwed > 0 ? timings.get().lookEvery().toNanos() : 0;
            if (probing || nowNanos - probedNanos < Math.max(gapNanos(), suspectGapNanos)) {
                return;
            }
            probing = true;
            probedNanos = nowNanos;
            askedNanos = OptionalLong.of(askedNanos.orElse(nowNanos));
        }
        // Outside the lock, which the network's threads take.
        transport
                .call(node, PROBE, Rpc.Empty.INSTANCE, PROBE_TIMEOUT)
                .whenComplete((_, failure) -> probed(failure == null));
    }

    /** For a caller that is about to give up on it. This goes even if a probe is out, and counts only if it is answered. */
    public void probeAfresh() {
        transport.call(node, PROBE, Rpc.Empty.INSTANCE, PROBE_TIMEOUT);
    }

    /**
     * For a caller that has no better node to ask. However late the answer, it shows in {@link #nanosSinceQueryAnswer}. A ping goes
     * too, on a lane that queries cannot fill, so that a node with too many of them is not silent.
     */
    public void probePatiently() {
        probe();
        synchronized (this) {
            if (clock.nanoTime() - patientlyProbedNanos < MOST_GAP_NANOS) {
                return;
            }
            patientlyProbedNanos = clock.nanoTime();
        }
        transport.call(node, PROBE, Rpc.Empty.INSTANCE, PATIENT_PROBE_TIMEOUT).thenRun(this::answeredOnQueryLane);
        transport.call(node, PeerHealth.PING, new PeerHealth.Ping(List.of()), PATIENT_PROBE_TIMEOUT);
    }

    /** Its answer counts for {@link SecondClock}, however late it is. */
    void probeForItsClock() {
        transport.call(node, PROBE, Rpc.Empty.INSTANCE, PATIENT_PROBE_TIMEOUT);
    }

    private synchronized void answeredOnQueryLane() {
        queryAnsweredNanos = clock.nanoTime();
    }

    /** Unlike a reply on another lane, the answer to a probe or a task shows that requests get through. */
    public synchronized long nanosSinceQueryAnswer() {
        return clock.nanoTime() - queryAnsweredNanos;
    }

    private synchronized void probed(boolean answered) {
        assert probing;
        probing = false;
        if (answered) {
            replied(probedNanos);
            answeredOnQueryLane();
            boolean small = timings.get().areSparing();
            if (small) {
                // There a probe waits with the requests. Making it a suspect for that would bring its twins down in
                // turn.
                queue.record(Math.min(heardNanos - probedNanos, MOST_GAP_NANOS), heardNanos);
                delayAll(heardNanos - probedNanos, heardNanos);
            }
            boolean prompt = small || heardNanos - probedNanos <= promptNanos();
            probesOwed = prompt ? Math.max(0, probesOwed - 1) : PROBES_TO_RECOVER;
        } else {
            failed();
        }
    }

    /** To notice a failure much sooner than requests are served anyway would gain little. */
    private long gapNanos() {
        return Math.clamp(
                4 * (long) queue.nanos(clock.nanoTime()),
                timings.get().doubtAfter().toNanos(),
                timings.get().longestDoubt().toNanos());
    }

    private long promptNanos() {
        return Math.max(PROMPT_NANOS, gapNanos() / 2);
    }
}
