package io.cutline.net.health;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.OtherClocks;
import io.cutline.net.transport.ClockReading;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds the time that this node's clock has missed, by its peers' clocks and by the wall clock. Every reply carries a reading, so a peer is probed
 * only for a caller that gets no reply otherwise. Callers share their probes. Thread-safe.
 *
 * <p>The nearest peer may share this node's host, and so its stops. Where three others are up, two must therefore vouch for each {@link #check}.
 * Where a lease decides, {@link VoterClocks} must too. Only documents and logins go on without those, and then every peer in reach must vouch.
 */
public final class SecondClock implements OtherClocks {
    /** When callers have waited this long, more peers are asked. So a peer that turns slow or dies costs about this much, once. */
    private static final Duration WIDEN_AFTER = Duration.ofMillis(5);

    /** And again whenever the wait has doubled, or grown by this. Peers that are all late are likely to be short of CPU. */
    private static final long MOST_WIDENING_GAP_NANOS = Duration.ofMillis(100).toNanos();

    private static final int WIDEN_BY = 3;

    private static final String TOO_FEW_VOTERS =
            "this node reaches too few of the metadata's voters, so it cannot be sure that its lease on the metadata lasts";

    private static final long BYSTANDER_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

    /** A caller that comes while probes are out shares the next ones, but does not wait for a distant peer to answer these. */
    private static final long MOST_SHARING_NANOS = Duration.ofMillis(2).toNanos();

    private static final long WRITE_OFF_AFTER_NANOS = Duration.ofMillis(400).toNanos();

    /** A peer that is listed as silent may be back, so each caller gives it this long. */
    private static final long GRACE_NANOS = Duration.ofMillis(200).toNanos();

    /** Witnesses are probed even while nobody waits. So all nodes find them silent at about the same time, and a request waits only once. */
    private static final Duration MEET_EVERY = Duration.ofMillis(500);

    /** A voter can speak only for the time since it was first heard. */
    private static final Duration MEET_IN_A_CROWD_EVERY = Duration.ofMinutes(1);

    /** Whose word a caller needs, besides that of some peers. */
    private enum Need {
        NOBODY(Duration.ZERO),

        /** The voters'. Failing that, a new lease and the word of every peer in reach. */
        VOTERS(Duration.ofSeconds(1)),

        /** The voters', or else that of every peer in reach. With more lag, a write would run out of time. */
        ALL_IN_REACH(Duration.ofSeconds(5)),

        /** The same, for a leader with followers. If it waited longer for each batch, it would stall shards that must stay available. */
        ALL_NEAR(Duration.ofSeconds(1));

        final long mostLagNanos;

        Need(Duration mostLag) {
            mostLagNanos = mostLag.toNanos();
        }

        boolean neverFails() {
            return this == ALL_IN_REACH || this == ALL_NEAR;
        }
    }

    private record Waiter(
            long beganNanos, long sinceNanos, long untilNanos, int peers, Need need, CompletableFuture<Void> vouched) {}

    private final String self;
    private final PeerHealth health;
    private final Scheduler scheduler;
    private final InstantSource wallClock;
    private final Supplier<ClusterState> state;
    private final LostTime byPeers = new LostTime();
    private final LostTime byWall = new LostTime();
    private final PeerClocks peers = new PeerClocks(byPeers, this::votersVouchedNanos);
    private final List<Waiter> waiters = new ArrayList<>();
    private volatile long wallLeadNanos = Long.MAX_VALUE;

    /** The tasks of queries that have been answered. */
    private final LatestTwo tasks = new LatestTwo();

    /** Whether the last caller needed no probe. The next is then likely to need none, and sends any only when it has to wait. */
    private volatile boolean repliesCome;

    private final VoterClocks voterClocks;
    private final ReplicaClocks replicaClocks;
    private volatile boolean hasNeededVoters;
    private volatile long renewedNanos = Long.MIN_VALUE;
    private CompletableFuture<Void> nextRound = CompletableFuture.completedFuture(null);
    private long metNanos = Long.MIN_VALUE;
    private long votersProbedNanos = Long.MIN_VALUE;

    /** As {@link #repliesCome}, of enough voters. */
    private volatile boolean votersReply;

    private volatile boolean outOfReach;
    private volatile long heardNanos = Long.MIN_VALUE;
    private Optional<String> quickest = Optional.empty();
    private List<String> quickestTwo = List.of();

    /** One of those two that answers no task. Where tasks bring one peer's word and two are needed, it alone is probed. */
    private volatile Optional<String> bystander = Optional.empty();

    /** When each peer last answered a task. */
    private final Map<String, Long> taskNanos = new ConcurrentHashMap<>();

    private volatile boolean oneReplyComes;
    private int probedPeers;
    private long chosenNanos;
    private long probedNanos = Long.MIN_VALUE;
    private boolean widening;
    private int turn;

    public SecondClock(PeerHealth health, Scheduler scheduler, InstantSource wallClock, Supplier<ClusterState> state) {
        this.self = health.transport().self();
        this.health = health;
        this.scheduler = scheduler;
        this.wallClock = wallClock;
        this.state = state;
        voterClocks = new VoterClocks(self);
        replicaClocks = new ReplicaClocks(
                self, scheduler, node -> voterClocks.isOutOfReach(node, scheduler.nanoTime()), node -> {
                    noteProbes(List.of(node));
                    health.peer(node).probeForItsClock();
                });
        scheduler.repeat(MEET_EVERY, this::meetWitnesses);
        // Often, so that a step is not held against what came long after it.
        scheduler.repeat(Duration.ofMillis(200), this::readWallClock);
    }

    @Override
    public long lostNanosSince(long nanos) {
        readWallClock();
        return Math.max(byPeers.since(nanos), byWall.since(nanos));
    }

    @Override
    public long summedLossSince(long nanos) {
        readWallClock();
        return byPeers.since(nanos) + byWall.since(nanos);
    }

    @Override
    public long withLosses(long nanos) {
        readWallClock();
        return nanos + byPeers.total() + byWall.total();
    }

    @Override
    public boolean isAllKnownSince(long nanos) {
        return peers.unknownUntilNanos() < nanos;
    }

    @Override
    public void noteRenewal(long askedNanos) {
        List<Waiter> served;
        synchronized (this) {
            renewedNanos = Math.max(renewedNanos, askedNanos);
            VoterClocks.Voters voters = voters();
            if (voterClocks.takeOverAt(askedNanos, voters)) {
                peers.writeOff(voterClocks.vouchedNanos(voters), askedNanos - 1, scheduler.nanoTime());
            }
            served = take(this::isServed);
        }
        served.forEach(waiter -> waiter.vouched().complete(null));
    }

    private VoterClocks.Voters voters() {
        return voterClocks.in(state.get());
    }

    private long votersVouchedNanos() {
        VoterClocks.Voters voters = voters();
        return voters.vouchForQueries() ? Math.max(voterClocks.vouchedNanos(voters), renewedNanos) : Long.MAX_VALUE;
    }

    private void meetWitnesses() {
        VoterClocks.Voters voters = voters();
        long now = scheduler.nanoTime();
        Duration gap = voters.isCrowd() ? MEET_IN_A_CROWD_EVERY : MEET_EVERY.dividedBy(2);
        // A crowd that is forming looks small at first, and its voters have no time for nodes that need nothing yet.
        boolean mayNeedThem =
                hasNeededVoters || (voters.isClusterSmall() && voters.state().isUp(self));
        if (voters.needed() > 0 && mayNeedThem && metNanos < now - gap.toNanos()) {
            metNanos = now;
            List<String> quiet = voterClocks.silentSince(now - gap.toNanos(), voters.witnesses());
            noteProbes(quiet);
            quiet.forEach(node -> health.peer(node).probeForItsClock());
        }
    }

    private void noteProbes(List<String> nodes) {
        for (String node : nodes) {
            boolean isDead = health.peer(node).isDead();
            synchronized (this) {
                voterClocks.noteProbe(node, scheduler.nanoTime(), isDead);
            }
        }
    }

    private void readWallClock() {
        long beforeNanos = scheduler.nanoTime();
        long wallNanos = TimeUnit.MILLISECONDS.toNanos(wallClock.millis());
        long most = wallNanos - beforeNanos;
        if (most < wallLeadNanos || most - LostTime.LEAST_NANOS > wallLeadNanos) {
            noteWallClock(wallNanos, most);
        }
    }

    /** The thread may have been held up between its two readings, so a gain is judged by a third. */
    private synchronized void noteWallClock(long wallNanos, long mostLeadNanos) {
        long now = scheduler.nanoTime();
        if (wallNanos - now - LostTime.LEAST_NANOS > wallLeadNanos) {
            byWall.add(now, now, mostLeadNanos - wallLeadNanos);
            wallLeadNanos = mostLeadNanos;
        } else {
            wallLeadNanos = Math.min(wallLeadNanos, mostLeadNanos);
        }
    }

    /** Takes the reading in each reply, before that reply's caller hears of it. */
    public void hear(ClockReading reading) {
        List<Waiter> served = List.of();
        int othersNeed = 0;
        boolean othersNeedVoters = false;
        synchronized (this) {
            boolean isFirst = !isVouched(reading.sentNanos(), 1);
            long twiceNanos = peers.vouchedTwiceNanos();
            boolean isProbe = reading.rpc().name().equals(Peer.PROBE.name());
            long now = scheduler.nanoTime();
            long lostNanos = byPeers.total();
            peers.hear(reading, now)
                    .ifPresent(sinceNanos -> voterClocks.hear(
                            reading.node(),
                            sinceNanos,
                            reading.sentNanos(),
                            now - reading.sentNanos(),
                            isProbe,
                            voters()));
            replicaClocks.hear(reading.node(), reading.sentNanos(), byPeers.total() != lostNanos);
            outOfReach = false;
            heardNanos = now;
            if (isProbe) {
                // Of probes that went out together, each was sent a moment after the last.
                if (isFirst && reading.sentNanos() > chosenNanos) {

                    quickest = Optional.of(reading.node());
                    chosenNanos = scheduler.nanoTime();
                }
                if (twiceNanos < probedNanos && peers.vouchedTwiceNanos() >= probedNanos) {
                    quickestTwo = peers.lastTwoVouchers();
                }
                if (quickestTwo.contains(reading.node()) && !hasTasks(reading.node(), reading.sentNanos())) {
                    bystander = Optional.of(reading.node());
                }
            } else if (reading.rpc().lane() == Rpc.Lane.QUERY) {
                tasks.add(reading.node(), reading.sentNanos());
                taskNanos.put(reading.node(), reading.sentNanos());
            }
            if (!waiters.isEmpty()) {
                served = take(this::isServed);
            }
            for (Waiter waiter : waiters) {
                othersNeed = waiter.beganNanos() > probedNanos ? Math.max(othersNeed, waiter.peers()) : othersNeed;
                othersNeedVoters |= waiter.need() != Need.NOBODY && waiter.beganNanos() > votersProbedNanos;
            }
        }
        if (othersNeedVoters) {
            probeVotersAfter(scheduler.nanoTime());
        }
        if (othersNeed > 0) {
            probeAfter(scheduler.nanoTime(), othersNeed);
        }
        served.forEach(waiter -> waiter.vouched().complete(null));
        replicaClocks.serve();
    }

    private boolean hasTasks(String node, long nowNanos) {
        return nowNanos - taskNanos.getOrDefault(node, nowNanos - BYSTANDER_AFTER_NANOS) < BYSTANDER_AFTER_NANOS;
    }

    /** Each is tested once, since the outcome may change with the time. */
    private List<Waiter> take(Predicate<Waiter> which) {
        List<Waiter> taken = new ArrayList<>();
        waiters.removeIf(waiter -> which.test(waiter) && taken.add(waiter));
        return taken;
    }

    private boolean isVouched(long nanos, int byPeers) {
        return peers.vouchedNanos() >= nanos && (byPeers == 1 || peers.vouchedTwiceNanos() >= nanos);
    }

    private boolean isVouched(long nanos, int byPeers, Need need) {
        return isVouched(nanos, byPeers) && (need == Need.NOBODY || voterClocks.vouchFor(nanos, voters()));
    }

    private boolean isServed(Waiter waiter) {
        long now = scheduler.nanoTime();
        boolean hasPeers = isVouched(waiter.beganNanos(), now >= waiter.untilNanos() ? 1 : waiter.peers())
                || (waiter.need().neverFails() && outOfReach);
        return hasPeers && hasItsNeed(waiter, now);
    }

    private boolean hasItsNeed(Waiter waiter, long now) {
        Need need = waiter.need();
        VoterClocks.Voters voters = voters();
        long waitedNanos = now - waiter.sinceNanos();
        boolean isRenewed = renewedNanos >= waiter.beganNanos();
        if (need == Need.NOBODY || voterClocks.vouchFor(waiter.beganNanos(), voters)) {
            return true;
        } else if (need.neverFails() && (isRenewed || waitedNanos > need.mostLagNanos + CATCH_UP_PATIENCE.toNanos())) {
            return true;
        }
        // With no name whose meaning can move, dead voters are not waited for. Every clock that is left must then
        // vouch.
        if (need == Need.VOTERS
                && !voters.hasAliases()
                && voterClocks.allInReachVouchFor(waiter.beganNanos(), Long.MAX_VALUE, false, now, voters)
                && voters.others().stream().anyMatch(voterClocks::isDead)) {
            return true;
        }
        return (need.neverFails() || isRenewed)
                && voterClocks.allInReachVouchFor(
                        waiter.beganNanos(), need.mostLagNanos, waitedNanos >= GRACE_NANOS, now, voters);
    }

    @Override
    public boolean hasHeardSince(long nanos) {
        return heardNanos > nanos;
    }

    @Override
    public boolean areOutOfReach() {
        return outOfReach;
    }

    @Override
    public Check check() {
        return check(voters().vouchForQueries() ? Need.VOTERS : Need.NOBODY);
    }

    @Override
    public Check check(List<IndexInfo> read) {
        if (read.isEmpty() || voters().isCrowd() || isAlone()) {
            return check();
        }
        long beganNanos = scheduler.nanoTime();
        Set<List<String>> groups = ReplicaClocks.groupsOf(read);
        Check ofPeers = check();
        replicaClocks.begin(beganNanos, groups);
        return patience -> ofPeers.outcome(patience)
                .thenCompose(wasRight -> wasRight
                        ? replicaClocks.outcome(beganNanos, groups)
                        : CompletableFuture.completedFuture(false));
    }

    @Override
    public CompletableFuture<?> vouchForNames() {
        return check(Need.VOTERS).outcome(VOTERS_PATIENCE);
    }

    @Override
    public CompletableFuture<?> catchUp() {
        return check(Need.ALL_IN_REACH).outcome(CATCH_UP_PATIENCE);
    }

    private Check check(Need need) {
        if (isAlone()) {
            return Check.NONE;
        }
        long beganNanos = scheduler.nanoTime();
        long version = state.get().version();
        int needed = hasAPeerToSpare() ? 2 : 1;
        if (!repliesCome) {
            probeAfter(beganNanos, oneReplyComes && bystander.isPresent() ? 1 : needed);
        }
        if (need != Need.NOBODY && !votersReply) {
            probeVotersAfter(beganNanos);
        }
        return patience -> {
            votersReply = VoterClocks.haveAnswered(taskNanos, beganNanos, voters());
            repliesCome = tasks.byAtLeast(needed) >= beganNanos;
            oneReplyComes = tasks.byAtLeast(1) >= beganNanos;
            // A new lease says nothing for an earlier state.
            return isVouched(beganNanos, needed, need)
                    ? CompletableFuture.completedFuture(!byPeers.wasUnknownAt(beganNanos))
                    : await(beganNanos, patience, needed, need)
                            .thenApply(_ -> !byPeers.wasUnknownAt(beganNanos)
                                    && (state.get().version() == version
                                            || isVouched(beganNanos, 1, need)
                                            || isAlone()));
        };
    }

    @Override
    public CompletableFuture<?> catchUpWith(long nanos, boolean hasFollowers) {
        VoterClocks.Voters voters = voters();
        Need need = hasFollowers ? Need.ALL_NEAR : Need.ALL_IN_REACH;
        if (isVouched(nanos, 1, need) || isAlone()) {
            return CompletableFuture.completedFuture(null);
        } else if (voters.isCrowd()) {
            return vouchIfInReach(nanos);
        }
        return voters.roundGap().isZero()
                ? await(nanos, CATCH_UP_PATIENCE, 1, need)
                : nextRound(voters.roundGap()).thenCompose(_ -> await(nanos, CATCH_UP_PATIENCE, 1, need));
    }

    /** Those who wait for the same round share its probes. */
    private synchronized CompletableFuture<Void> nextRound(Duration gap) {
        if (nextRound.isDone()) {
            CompletableFuture<Void> round = new CompletableFuture<>();
            long dueNanos = Math.max(scheduler.nanoTime(), votersProbedNanos + gap.toNanos());
            scheduler.schedule(
                    Duration.ofNanos(Math.max(0, dueNanos - scheduler.nanoTime())), () -> round.complete(null));
            nextRound = round;
        }
        return nextRound;
    }

    @Override
    public CompletableFuture<Boolean> vouchFor(long nanos, Duration patience) {
        return isVouched(nanos, 1) || isAlone()
                ? CompletableFuture.completedFuture(true)
                : await(nanos, patience, 1, Need.NOBODY).handle((_, failure) -> failure == null);
    }

    /** Whether two peers would still answer if one fell silent. */
    private boolean hasAPeerToSpare() {
        int up = 0;
        for (NodeInfo node : state.get().nodes().values()) {
            if (node.up() && !node.name().equals(self) && ++up > 2) {
                return true;
            }
        }
        return false;
    }

    /** Nothing can change in such a cluster while this node stands still. */
    private boolean isAlone() {
        ClusterState known = state.get();
        return known.metadata().members().size() <= 1
                && known.nodes().keySet().stream().allMatch(node -> node.equals(self) || !known.isUp(node));
    }

    private CompletableFuture<Void> await(long beganNanos, Duration patience, int needed, Need need) {
        long now = scheduler.nanoTime();
        Waiter waiter = new Waiter(beganNanos, now, now + patience.toNanos(), needed, need, new CompletableFuture<>());
        synchronized (this) {
            if (isServed(waiter)) {
                return CompletableFuture.completedFuture(null);
            }
            waiters.add(waiter);
            bystander = Optional.empty();
            if (!widening) {
                widening = true;
                scheduler.schedule(WIDEN_AFTER, this::widen);
            }
        }
        if (!isVouched(beganNanos, needed)) {
            probeAfter(beganNanos, needed);
        }
        if (need != Need.NOBODY) {
            probeVotersAfter(beganNanos);
        }
        return waiter.vouched();
    }

    /** Callers share these probes as they do the others. */
    private void probeVotersAfter(long beganNanos) {
        hasNeededVoters = true;
        VoterClocks.Voters voters = voters();
        synchronized (this) {
            long now = scheduler.nanoTime();
            boolean areShared = votersProbedNanos >= beganNanos
                    || (!voterClocks.vouchFor(votersProbedNanos, voters)
                            && now - votersProbedNanos < MOST_SHARING_NANOS)
                    || (probedNanos >= beganNanos && voters.areAmongAny(probedPeers));
            if (areShared || voters.areAmongAny(1)) {
                return;
            }
            votersProbedNanos = now;
        }
        List<String> silent = voterClocks.silentSince(beganNanos, voters.others());
        int missing = voters.needed() - (voters.others().size() - silent.size());
        silent.stream()
                .limit(Math.max(0, missing))
                .forEach(node -> health.peer(node).probeAfresh());
    }

    private void probeAfter(long beganNanos, int needed) {
        List<String> chosen;
        synchronized (this) {
            long now = scheduler.nanoTime();
            boolean areShared = probedNanos >= beganNanos
                    || (!isVouched(probedNanos, probedPeers) && now - probedNanos < MOST_SHARING_NANOS);
            if (areShared && probedPeers >= needed) {
                return;
            }
            probedNanos = now;
            probedPeers = needed;
            chosen = needed == 1
                    ? bystander.filter(_ -> oneReplyComes).or(() -> quickest).stream()
                            .toList()
                    : quickestTwo;
            if (chosen.size() < needed) {
                chosen = Stream.concat(chosen.stream(), peers.nodes().stream())
                        .distinct()
                        .limit(needed)
                        .toList();
            }
        }
        // Outside the lock, which the network's threads take.
        chosen.forEach(node -> health.peer(node).probeAfresh());
    }

    private void widen() {
        long now = scheduler.nanoTime();
        boolean alone = isAlone();
        List<Waiter> served;
        List<Waiter> ended;
        List<String> witnesses = List.of();
        Set<String> asked = new LinkedHashSet<>();
        synchronized (this) {
            if (!waiters.isEmpty() && now - waiters.getFirst().sinceNanos() >= WRITE_OFF_AFTER_NANOS) {
                peers.makeDoWithOne();
            }
            outOfReach = outOfReach
                    || waiters.stream()
                            .anyMatch(waiter -> now >= waiter.untilNanos() && !isVouched(waiter.beganNanos(), 1));
            served = take(this::isServed);
            ended = take(waiter ->
                    alone || (now >= waiter.untilNanos() && !waiter.need().neverFails()));
            long waitedNanos = waiters.isEmpty() ? 0 : now - waiters.getFirst().sinceNanos();
            if (waitedNanos >= WRITE_OFF_AFTER_NANOS
                    && !isVouched(waiters.getFirst().beganNanos(), 1)) {
                peers.writeOffGap(now);
            }
            if (waitedNanos >= MOST_SHARING_NANOS
                    && waiters.stream().anyMatch(waiter -> waiter.need() != Need.NOBODY)) {
                // The other witnesses are asked only once the voters are late.
                List<String> among =
                        waitedNanos >= 4 * WIDEN_AFTER.toNanos() ? voters().witnesses() : voters().others();
                witnesses = voterClocks.silentSince(waiters.getLast().beganNanos(), among);
                asked.addAll(witnesses);
            }
            if (waitedNanos < MOST_SHARING_NANOS) {
                turn = 0;
            } else if (waiters.stream().anyMatch(waiter -> !isVouched(waiter.beganNanos(), waiter.peers()))) {
                List<String> others = Stream.concat(peers.nodes().stream(), state.get().nodes().keySet().stream())
                        .filter(node -> !node.equals(self))
                        .distinct()
                        .toList();
                for (int i = 0; i < Math.min(WIDEN_BY, others.size()); i++) {
                    asked.add(others.get(turn++ % others.size()));
                }
            }
            widening = !waiters.isEmpty();
            if (widening) {
                long gapNanos = Math.clamp(waitedNanos, WIDEN_AFTER.toNanos(), MOST_WIDENING_GAP_NANOS);
                scheduler.schedule(Duration.ofNanos(gapNanos), this::widen);
            }
        }
        noteProbes(witnesses);
        for (String node : asked) {
            health.peer(node).probeAfresh();
            health.peer(node).probePatiently();
        }
        served.forEach(waiter -> waiter.vouched().complete(null));
        for (Waiter waiter : ended) {
            if (alone) {
                waiter.vouched().complete(null);
            } else {
                waiter.vouched()
                        .completeExceptionally(ErrorCode.UNAVAILABLE.error(
                                isVouched(waiter.beganNanos(), 1) ? TOO_FEW_VOTERS : UNVOUCHED));
            }
        }
    }
}
