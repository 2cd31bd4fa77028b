package io.cutline.net.health;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.OtherClocks;
import io.cutline.net.transport.ClockReading;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 * Where a lease decides, {@link VoterClocks} must too. If those are silent or slow, they are not waited for again until they are prompt.
 */
public final class SecondClock implements OtherClocks {
    /** When callers have waited this long, more peers are asked. So a peer that turns slow or dies costs about this much, once. */
    private static final Duration WIDEN_AFTER = Duration.ofMillis(5);

    /** And again whenever the wait has doubled, or grown by this. Peers that are all late are likely to be short of CPU. */
    private static final long MOST_WIDENING_GAP_NANOS = Duration.ofMillis(100).toNanos();

    private static final int WIDEN_BY = 3;

    private static final long BYSTANDER_AFTER_NANOS = Duration.ofSeconds(1).toNanos();

    /** A caller that comes while probes are out shares the next ones, but does not wait for a distant peer to answer these. */
    private static final long MOST_SHARING_NANOS = Duration.ofMillis(2).toNanos();

    private static final long WRITE_OFF_AFTER_NANOS = Duration.ofMillis(400).toNanos();

    /** Voters that take longer are waited for once. A leader that waited so long for each batch would stall its shards. */
    private static final long MOST_PROMPT_NANOS = Duration.ofSeconds(1).toNanos();

    /** A voter can speak only for the time since it was first heard. */
    private static final long MEET_VOTERS_AFTER_NANOS = Duration.ofMinutes(1).toNanos();

    private record Waiter(
            long beganNanos,
            long sinceNanos,
            long untilNanos,
            int peers,
            boolean needsVoters,
            CompletableFuture<Void> vouched) {}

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
    private volatile boolean hasNeededVoters;
    private volatile boolean votersOutOfReach;
    private long votersProbedNanos = Long.MIN_VALUE;

    /** As {@link #repliesCome}, of enough voters. */
    private volatile boolean votersReply;

    private volatile boolean outOfReach;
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
        scheduler.repeat(Duration.ofSeconds(2), this::meetVoters);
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

    private VoterClocks.Voters voters() {
        return voterClocks.in(state.get());
    }

    private long votersVouchedNanos() {
        VoterClocks.Voters voters = voters();
        return voters.vouchForQueries() && !votersOutOfReach ? voterClocks.vouchedNanos(voters) : Long.MAX_VALUE;
    }

    private void meetVoters() {
        VoterClocks.Voters voters = voters();
        if (hasNeededVoters || voters.isClusterSmall()) {
            long sinceNanos = scheduler.nanoTime() - (votersOutOfReach ? 0 : MEET_VOTERS_AFTER_NANOS);
            voterClocks.silentSince(sinceNanos, voters).stream()
                    .filter(voters.state()::isUp)
                    .forEach(node -> health.peer(node).probePatiently());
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
            if (peers.hear(reading, scheduler.nanoTime())) {
                voterClocks.hear(reading.node(), reading.sentNanos());
            }
            long promptNanos = scheduler.nanoTime() - MOST_PROMPT_NANOS;
            boolean haveAnsweredLate = !waiters.isEmpty()
                    && waiters.getFirst().needsVoters()
                    && waiters.getFirst().sinceNanos() < promptNanos
                    && voterClocks.vouchFor(waiters.getFirst().beganNanos(), voters());
            if (votersOutOfReach || haveAnsweredLate) {
                votersOutOfReach = !voterClocks.vouchFor(promptNanos, voters());
            }
            outOfReach = false;
            if (reading.rpc().name().equals(Peer.PROBE.name())) {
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
                served = take(waiter -> isVouched(waiter.beganNanos(), waiter.peers(), waiter.needsVoters()));
            }
            for (Waiter waiter : waiters) {
                othersNeed = waiter.beganNanos() > probedNanos ? Math.max(othersNeed, waiter.peers()) : othersNeed;
                othersNeedVoters |= waiter.needsVoters() && waiter.beganNanos() > votersProbedNanos;
            }
        }
        if (othersNeedVoters) {
            probeVotersAfter(scheduler.nanoTime());
        }
        if (othersNeed > 0) {
            probeAfter(scheduler.nanoTime(), othersNeed);
        }
        served.forEach(waiter -> waiter.vouched().complete(null));
    }

    private boolean hasTasks(String node, long nowNanos) {
        return nowNanos - taskNanos.getOrDefault(node, nowNanos - BYSTANDER_AFTER_NANOS) < BYSTANDER_AFTER_NANOS;
    }

    private List<Waiter> take(Predicate<Waiter> which) {
        List<Waiter> taken = waiters.stream().filter(which).toList();
        waiters.removeIf(which);
        return taken;
    }

    private boolean isVouched(long nanos, int byPeers) {
        return peers.vouchedNanos() >= nanos && (byPeers == 1 || peers.vouchedTwiceNanos() >= nanos);
    }

    private boolean isVouched(long nanos, int byPeers, boolean byVoters) {
        return isVouched(nanos, byPeers) && (!byVoters || votersOutOfReach || voterClocks.vouchFor(nanos, voters()));
    }

    @Override
    public boolean areOutOfReach() {
        return outOfReach;
    }

    @Override
    public Check check() {
        return check(voters().vouchForQueries());
    }

    @Override
    public Supplier<CompletableFuture<?>> catchUp() {
        return OtherClocks.catchUpBy(outOfReach ? Check.NONE : check(true));
    }

    private Check check(boolean needsVoters) {
        if (isAlone()) {
            return Check.NONE;
        }
        long beganNanos = scheduler.nanoTime();
        int needed = hasAPeerToSpare() ? 2 : 1;
        if (!repliesCome) {
            probeAfter(beganNanos, oneReplyComes && bystander.isPresent() ? 1 : needed);
        }
        if (needsVoters && !votersReply) {
            probeVotersAfter(beganNanos);
        }
        return patience -> {
            votersReply = VoterClocks.haveAnswered(taskNanos, beganNanos, voters());
            repliesCome = tasks.byAtLeast(needed) >= beganNanos;
            oneReplyComes = tasks.byAtLeast(1) >= beganNanos;
            return isVouched(beganNanos, needed, needsVoters)
                    ? CompletableFuture.completedFuture(!byPeers.wasUnknownAt(beganNanos))
                    : await(beganNanos, patience, needed, needsVoters)
                            .thenApply(_ -> !byPeers.wasUnknownAt(beganNanos));
        };
    }

    @Override
    public CompletableFuture<?> catchUpWith(long nanos) {
        boolean needsVoters = voters().isClusterSmall();
        return outOfReach || isVouched(nanos, 1, needsVoters) || isAlone()
                ? CompletableFuture.completedFuture(null)
                : await(nanos, CATCH_UP_PATIENCE, 1, needsVoters).exceptionally(_ -> null);
    }

    @Override
    public CompletableFuture<Boolean> vouchFor(long nanos, Duration patience) {
        return isVouched(nanos, 1) || isAlone()
                ? CompletableFuture.completedFuture(true)
                : await(nanos, patience, 1, false).handle((_, failure) -> failure == null);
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

    private CompletableFuture<Void> await(long beganNanos, Duration patience, int needed, boolean needsVoters) {
        long now = scheduler.nanoTime();
        Waiter waiter =
                new Waiter(beganNanos, now, now + patience.toNanos(), needed, needsVoters, new CompletableFuture<>());
        synchronized (this) {
            if (isVouched(beganNanos, needed, needsVoters)) {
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
        if (needsVoters) {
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
            if (areShared || votersOutOfReach || voters.areAmongAny(1)) {
                return;
            }
            votersProbedNanos = now;
        }
        List<String> silent = voterClocks.silentSince(beganNanos, voters);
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
        List<String> asked = new ArrayList<>();
        synchronized (this) {
            if (!waiters.isEmpty() && now - waiters.getFirst().sinceNanos() >= WRITE_OFF_AFTER_NANOS) {
                peers.makeDoWithOne();
            }
            List<Waiter> lacking = waiters.stream()
                    .filter(waiter -> waiter.needsVoters() && !voterClocks.vouchFor(waiter.beganNanos(), voters()))
                    .toList();
            if (!lacking.isEmpty() && now - lacking.getFirst().sinceNanos() >= CATCH_UP_PATIENCE.toNanos()) {
                votersOutOfReach = true;
            }
            served = take(waiter -> now >= waiter.untilNanos()
                    ? isVouched(waiter.beganNanos(), 1)
                    : isVouched(waiter.beganNanos(), waiter.peers(), waiter.needsVoters()));
            ended = take(waiter -> alone || now >= waiter.untilNanos());
            outOfReach = outOfReach || !ended.isEmpty();
            long waitedNanos = waiters.isEmpty() ? 0 : now - waiters.getFirst().sinceNanos();
            if (waitedNanos >= WRITE_OFF_AFTER_NANOS
                    && !isVouched(waiters.getFirst().beganNanos(), 1)) {
                peers.writeOffGap(now);
            }
            if (waitedNanos >= MOST_SHARING_NANOS
                    && isVouched(
                            waiters.getLast().beganNanos(), waiters.getLast().peers())) {
                asked.addAll(voterClocks.silentSince(waiters.getLast().beganNanos(), voters()));
            } else if (waitedNanos >= MOST_SHARING_NANOS) {
                List<String> others = Stream.concat(peers.nodes().stream(), state.get().nodes().keySet().stream())
                        .filter(node -> !node.equals(self))
                        .distinct()
                        .toList();
                for (int i = 0; i < Math.min(WIDEN_BY, others.size()); i++) {
                    asked.add(others.get(turn++ % others.size()));
                }
            } else {
                turn = 0;
            }
            widening = !waiters.isEmpty();
            if (widening) {
                long gapNanos = Math.clamp(waitedNanos, WIDEN_AFTER.toNanos(), MOST_WIDENING_GAP_NANOS);
                scheduler.schedule(Duration.ofNanos(gapNanos), this::widen);
            }
        }
        for (String node : asked) {
            health.peer(node).probeAfresh();
            health.peer(node).probePatiently();
        }
        served.forEach(waiter -> waiter.vouched().complete(null));
        for (Waiter waiter : ended) {
            if (alone) {
                waiter.vouched().complete(null);
            } else {
                waiter.vouched().completeExceptionally(ErrorCode.UNAVAILABLE.error(UNVOUCHED));
            }
        }
    }
}
