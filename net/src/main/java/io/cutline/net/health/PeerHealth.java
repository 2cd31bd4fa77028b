package io.cutline.net.health;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Added;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Timings;
import io.cutline.net.health.RoundTrips.Spread;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * This node's view of its {@link Peer}s, which queries, writes, cuts and leaders all read. Thread-safe.
 *
 * <p>The peers that it works with are pinged in turn. Slow, lossy, stuttering and silent peers are judged alike, and never by a fixed limit: a peer lags if it takes
 * several times as long as another does. That other peer is then asked for a second opinion, as in SWIM's indirect
 * probe. If it reaches the laggard promptly the link is at fault, and {@link Detours} goes round it. If not, the
 * laggard is at fault, and loses what it leads. Only speed depends on these verdicts, never an answer.
 */
public final class PeerHealth {
    static final Duration TICK = Duration.ofMillis(200);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    static final long WATCH_NANOS = Duration.ofSeconds(10).toNanos();
    static final long OPINION_NANOS = Duration.ofSeconds(2).toNanos();

    private static final int FEW = 5;

    /** A hand-over takes three round trips, and the group has no leader meanwhile. */
    private static final long SLOWEST_HEIR_NANOS = Duration.ofMillis(333).toNanos();

    /** Shorter round trips leave an election time to spare. */
    private static final long SLOW_NANOS = Duration.ofMillis(200).toNanos();

    /** The nodes on which the caller wants a second opinion. */
    record Ping(List<String> about) {}

    /**
     * @param opinions on those that the caller asked about, on the caller, and on any peer that stalls or lags
     * @param backlogs has the peers to which the sender's writes queue for long
     * @param diskNanos how long a sync takes on the sender
     * @param slowDisk whether that has been long for some time
     * @param stalls for each opinion, the count of {@link Stalls}
     * @param pausedNanos by the sender's {@link Pulse}
     */
    record Pong(
            Map<String, Spread> opinions,
            Map<String, Spread> backlogs,
            @Added(tag = 0, skippable = true) long diskNanos,
            @Added(tag = 1, skippable = true) boolean slowDisk,
            @Added(tag = 2, skippable = true) Map<String, Integer> stalls,
            @Added(tag = 3, skippable = true) Optional<Long> pausedNanos) {
        static final Pong NONE = new Pong(Map.of(), Map.of(), 0, false, Map.of(), Optional.empty());
    }

    static final Rpc<Ping, Pong> PING = Rpc.of("peer.ping", Rpc.Lane.CONTROL, Ping.class, Pong.class);

    /** A narrow link may let small messages by promptly. This one queues behind the appends. */
    private static final Rpc<Rpc.Empty, Rpc.Empty> WRITE_PING =
            Rpc.of("peer.writePing", Rpc.Lane.WRITE, Rpc.Empty.class, Rpc.Empty.class);

    private static final Rpc<String, Rpc.Empty> BLAME =
            Rpc.of("peer.blame", Rpc.Lane.CONTROL, String.class, Rpc.Empty.class);

    /** Far more than a burst of bulks causes on a sound link. */
    private static final long BACKLOG_NANOS = Duration.ofMillis(500).toNanos();

    private static final long QUEUE_OF_A_CROWD_NANOS = Duration.ofSeconds(1).toNanos();

    private final Transport transport;
    private final Scheduler scheduler;
    private final OwnDisk disk;
    private final Pulse pulse;
    private final Map<String, Pinged> watched = new TreeMap<>();
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();
    private final List<Consumer<String>> mourners = new CopyOnWriteArrayList<>();
    private ClusterState listed = ClusterState.EMPTY;
    private long lostNanos;
    private Map<String, Spread> backlogs = Map.of();
    private final PingTurns turns = new PingTurns(this::peer);
    private volatile Timings timings = Timings.DEFAULT;
    private volatile int nodeCount;

    public PeerHealth(Transport transport, Scheduler scheduler) {
        this.transport = new ObservedTransport(
                transport, scheduler, (node, sentNanos) -> peer(node).replied(sentNanos), this::refusedBy);
        this.scheduler = scheduler;
        disk = new OwnDisk(scheduler);
        pulse = new Pulse(transport, scheduler);
        lostNanos = scheduler.nanoTime() - Peer.SETTLING.toNanos();
        transport.serve(Peer.PROBE, (_, empty) -> CompletableFuture.completedFuture(empty));
        transport.serve(PING, (caller, ping) -> CompletableFuture.completedFuture(answer(caller, ping)));
        transport.serve(WRITE_PING, (_, empty) -> CompletableFuture.completedFuture(empty));
        transport.serve(BLAME, (_, leader) -> {
            putOnProbation(leader);
            return CompletableFuture.completedFuture(Rpc.Empty.INSTANCE);
        });
        scheduler.repeat(TICK, this::tick);
    }

    /** The transport that everybody should call through, so that each reply counts as a sign of life. */
    public Transport transport() {
        return transport;
    }

    public OwnDisk disk() {
        return disk;
    }

    public Peer peer(String node) {
        Peer known = peers.get(node);
        return known != null
                ? known
                : peers.computeIfAbsent(node, _ -> new Peer(node, transport, scheduler, this::timings));
    }

    /** The listener is told of each peer that is found {@link Peer#isDead dead}, on any thread, and must not block. */
    public void tellOfDeaths(Consumer<String> listener) {
        mourners.add(listener);
    }

    /** For a peer that has closed a connection, as a process does that dies, or that another has found dead. */
    public void checkIfDead(String node) {
        synchronized (this) {
            if (pinged(node).isEmpty()) {
                return;
            }
        }
        transport.call(node, PING, new Ping(List.of()), TIMEOUT);
    }

    private void refusedBy(String node, long sentNanos) {
        if (peer(node).refusedConnection(sentNanos)) {
            mourners.forEach(listener -> listener.accept(node));
        }
    }

    /** Takes each state of the metadata in turn, for the nodes that it lists as down. */
    public synchronized void see(ClusterState state) {
        for (NodeInfo node : state.nodes().values()) {
            if (!node.up() && listed.isUp(node.name())) {
                lostNanos = scheduler.nanoTime();
            }
            if (!node.up() || peers.containsKey(node.name())) {
                peer(node.name()).setListedDown(!node.up());
            }
        }
        listed = state;
        timings = Timings.of(state);
        nodeCount = state.nodes().size();
    }

    /** As of the last state that it has seen. */
    public Timings timings() {
        return timings;
    }

    /** As in {@link Timings#askOtherVotersAfter}. */
    public Duration askOtherVotersAfter() {
        return timings.askOtherVotersAfter(nodeCount);
    }

    /** Whether no node has gone down lately. A failure uses most of the time that cuts may stop for, so hand-overs wait. */
    public synchronized boolean isSettled() {
        return scheduler.nanoTime() - lostNanos >= Peer.SETTLING.toNanos();
    }

    /** Whether more than a few nodes, and most of those in use, are late with probes. Then the fault is likely to be here. */
    public boolean mostAreLate() {
        List<Peer> inUse = peers.values().stream().filter(Peer::isInUse).toList();
        return inUse.stream().filter(Peer::isLate).count() > Math.max(FEW, inUse.size() / 2);
    }

    /** Has the node pinged for the next several seconds. */
    public synchronized void watch(String node) {
        watchForOthers(node);
        pinged(node).ifPresent(peer -> peer.neededNanos = OptionalLong.of(peer.watchedNanos));
    }

    /** For a peer that may be of use. Among small nodes it only takes its turn, and no way round to it is sought. */
    public synchronized void keepInView(String node) {
        if (timings.areSparing()) {
            watchForOthers(node);
        } else {
            watch(node);
        }
    }

    private void watchForOthers(String node) {
        if (!node.equals(transport.self())) {
            watched.computeIfAbsent(node, Pinged::new).watchedNanos = scheduler.nanoTime();
        }
    }

    /** As {@link #watch}, and times the way that writes and appends take to it as well. */
    public synchronized void watchWrites(String node) {
        watch(node);
        pinged(node).ifPresent(peer -> peer.takesWrites = true);
    }

    public synchronized void watchVoters(Collection<String> voters) {
        pulse.startOnce();
        voters.forEach(this::watchWrites);
        voters.forEach(voter -> pinged(voter).ifPresent(peer -> peer.votesAlongside = true));
    }

    /**
     * The other followers that also find their leader lagging or losing packets, or may find it dead, if with this node they are a majority of the voters.
     * Otherwise none. Ask several times a second, as opinions come with later pings.
     */
    public synchronized List<String> alliesAgainst(String leader, Collection<String> voters) {
        if (peer(leader).isDead()) {
            return survivorsOf(leader, voters);
        }
        if (isLateForItsWork(leader, voters)) {
            return List.of();
        }
        return majority(
                leader,
                voters,
                fellow -> (spread(leader).lagsBehind(spread(fellow))
                                && opinion(fellow, leader).lagsBehind(spread(fellow)))
                        || losesPackets(leader, fellow)
                        || (stallsWidely(leader) && isSoundBothWays(fellow)));
    }

    /** Whoever leads a crowd's metadata has a queue, and each change of leader has the whole crowd look for the next. */
    private boolean isLateForItsWork(String leader, Collection<String> voters) {
        return timings.areSparing()
                && listed.nodes().size() > Timings.CROWD
                && listed.metadata().hosts().containsAll(voters)
                && spread(leader).lowNanos() < QUEUE_OF_A_CROWD_NANOS
                && stalls(leader) == 0;
    }

    /** The other followers that are not known to be dead, if with this node they are a majority of the voters. Otherwise none. */
    public List<String> survivorsOf(String leader, Collection<String> voters) {
        return majority(leader, voters, fellow -> !peer(fellow).isDead());
    }

    /**
     * Whether half of a node's links have stalled, by the word of this node and all its sound peers. Cuts wait for the last of that
     * node's groups, and each pair of followers would get proof of its own only by chance. This they all learn together, and sooner.
     */
    private boolean stallsWidely(String node) {
        Stream<Integer> elsewhere = watched.values().stream()
                .filter(peer -> peer.lastPong.stalls().containsKey(node) && isSoundBothWays(peer.name))
                .map(peer -> orOneIf(
                        peer.lastPong.opinions().get(node).lagsBehind(spread(peer.name)),
                        peer.lastPong.stalls().get(node)));
        List<Integer> counts = Stream.concat(Stream.of(orOneIf(peer(node).isLagging(), stalls(node))), elsewhere)
                .filter(count -> count > 0)
                .sorted(Comparator.reverseOrder())
                .toList();
        return counts.size() >= Math.max(2, watched.size() / 2)
                && counts.get(0) + counts.get(1) >= Stalls.tooMany(stallsBeside(node), scheduler.nanoTime());
    }

    /** Lag may be a stall that has not ended. But it may be distance or a lack of cores, so it is never proof by itself. */
    private static int orOneIf(boolean lags, int stalls) {
        return lags ? Math.max(1, stalls) : stalls;
    }

    /** If not, either end may be the one that loses packets. */
    private boolean isSoundBothWays(String fellow) {
        Pong pong = lastPong(fellow);
        return Stalls.isSound(stalls(fellow), spread(fellow))
                && Stalls.isSound(
                        pong.stalls().getOrDefault(transport.self(), 1),
                        pong.opinions().getOrDefault(transport.self(), Spread.UNKNOWN));
    }

    /**
     * Whether a node's links to this one and to a fellow both keep stalling, while theirs to each other never does. Links
     * stall at different moments, so the two would seldom find it lagging at once.
     */
    private boolean losesPackets(String node, String fellow) {
        int here = stallsOrLag(stalls(node), spread(node), fellow);
        if (here == 0 || !isSoundBothWays(fellow)) {
            return false;
        }
        int there = stallsOrLag(lastPong(fellow).stalls().getOrDefault(node, 0), opinion(fellow, node), fellow);
        return there > 0 && here + there >= Stalls.tooMany(stallsBeside(node), scheduler.nanoTime());
    }

    private List<Stalls> stallsBeside(String node) {
        return watched.values().stream()
                .filter(peer -> !peer.name.equals(node))
                .map(peer -> peer.stalls)
                .toList();
    }

    /** A stall that has not ended shows only as lag. */
    private int stallsOrLag(int stalls, Spread spread, String fellow) {
        return spread.lagsBehind(spread(fellow)) ? Math.max(Stalls.LONG, stalls) : stalls;
    }

    /** As {@link #alliesAgainst}, but judged by how long the leader's appends queue on their way to the followers. */
    public synchronized List<String> alliesAgainstBacklogged(String leader, Collection<String> voters) {
        Map<String, Spread> backlogs = lastPong(leader).backlogs();
        return majority(
                leader,
                voters,
                fellow -> Stream.of(transport.self(), fellow)
                        .allMatch(follower ->
                                backlogs.getOrDefault(follower, Spread.UNKNOWN).lagsBehind(writeSpread(fellow))));
    }

    private List<String> majority(String leader, Collection<String> voters, Predicate<String> agrees) {
        List<String> allies = others(voters, leader).filter(agrees).toList();
        return 2 * (allies.size() + 1) > voters.size() ? allies : List.of();
    }

    /**
     * For a follower that takes the lead from this node. It may lag only because it leads, and look well as soon as it does
     * not. So it has settled only when a whole probation has passed, here and for the other voters.
     */
    public void blame(String leader, Collection<String> voters) {
        putOnProbation(leader);
        others(voters, leader).forEach(fellow -> transport.call(fellow, BLAME, leader, TIMEOUT));
    }

    private void putOnProbation(String leader) {
        peer(leader).unwellFor(Peer.PROBATION.minus(Peer.SETTLING));
    }

    /** The other voters behind whose disks this node's lags. Ask several times a second, as their figures come with later pings. */
    public synchronized List<String> withMuchFasterDisks(Collection<String> voters) {
        watchVoters(voters);
        return voters.stream()
                .filter(voter ->
                        pinged(voter).filter(peer -> peer.hasMuchFasterDisk).isPresent())
                .toList();
    }

    /** A disk that comes and goes would cost a failover each time, so it is on probation like a node that lagged. */
    private boolean hasDiskLaggedLately(String node) {
        return pinged(node).stream()
                .flatMapToLong(peer -> peer.diskLaggedNanos.stream())
                .anyMatch(nanos -> scheduler.nanoTime() - nanos < Peer.PROBATION.toNanos());
    }

    /** A node that loses few packets is often prompt for some seconds, and its probation ends though its trouble has not. */
    private boolean hasStalledOften(String node) {
        return pinged(node)
                .filter(peer -> peer.stalls.areUnusual(stallsBeside(node), scheduler.nanoTime()))
                .isPresent();
    }

    /** Whether a leader may hand over to this voter, without the others taking the lead from it again, or its election being late. */
    public synchronized boolean isFitToLead(String heir, Collection<String> voters) {
        return peer(heir).hasBeenWellFor(Peer.SETTLING)
                && !hasDiskLaggedLately(heir)
                && !hasStalledOften(heir)
                && !spread(heir).isOftenOver(SLOWEST_HEIR_NANOS)
                && others(voters, heir)
                        .allMatch(fellow ->
                                spread(heir).keepsUpWith(spread(fellow)) && (stalls(heir) == 0 || stalls(fellow) > 0));
    }

    /**
     * The round trip to the quickest of the other voters, if even that one has been slow for over a second, and all of them find one
     * another slow too. Otherwise zero. Ask several times a second, as opinions come with later pings.
     */
    public synchronized Duration roundTripIfAllAreSlow(Collection<String> voters) {
        List<String> fellows = others(voters, transport.self()).toList();
        if (fellows.stream().anyMatch(voter -> spread(voter).lowNanos() < SLOW_NANOS)) {
            return Duration.ZERO;
        }
        List<String> answering = fellows.stream()
                .filter(voter -> !lastPong(voter).equals(Pong.NONE))
                .toList();
        List<Spread> amongThem = answering.stream()
                .flatMap(holder -> others(voters, holder).map(about -> opinion(holder, about)))
                .toList();
        return amongThem.stream().anyMatch(spread -> spread.lowNanos() < SLOW_NANOS)
                ? Duration.ZERO
                : Duration.ofNanos(answering.stream()
                        .mapToLong(voter -> watched.get(voter).answerNanos)
                        .min()
                        .orElse(0));
    }

    /** Whether writes to the relay's peer queue there for long, though that peer answers its pings promptly. */
    public synchronized boolean isBacklogged(String relay, String node) {
        Spread backlog = lastPong(relay).backlogs().get(node);
        return backlog != null && backlog.lagsBehind(opinion(relay, node));
    }

    /** The peers that answer this node promptly, and say that their own pings to it get no answer. */
    public synchronized List<String> unableToCallHere() {
        return watched.values().stream()
                .filter(peer -> {
                    Spread back = peer.lastPong.opinions().getOrDefault(transport.self(), Spread.UNKNOWN);
                    return back.lowNanos() > TIMEOUT.toNanos() && back.lagsBehind(spread(peer.name));
                })
                .map(peer -> peer.name)
                .toList();
    }

    /** Asks one node what it knows of another, once, and does not begin to ping it. */
    CompletableFuture<Spread> askOpinion(String holder, String about) {
        return transport
                .call(holder, PING, new Ping(List.of(about)), TIMEOUT)
                .thenApply(pong -> pong.opinions().get(about));
    }

    /**
     * The peers that this node needs, and that lag behind the fastest. Were it to seek a way to those that it was only asked about, it would ask
     * others, until the whole cluster pinged one dead node.
     */
    synchronized List<String> laggards() {
        Spread best = fastest();
        long now = scheduler.nanoTime();
        return watched.values().stream()
                .filter(peer -> turns.isNeeded(peer, timings, now))
                .map(peer -> peer.name)
                .filter(node -> spread(node).lagsBehind(best))
                .toList();
    }

    private Spread fastest() {
        return watched.keySet().stream()
                .map(this::spread)
                .min(Comparator.comparingLong(Spread::highNanos))
                .orElse(Spread.UNKNOWN);
    }

    /** The watched peers that this one lags behind. */
    synchronized List<String> muchFasterThan(String node) {
        Spread slow = spread(node);
        return watched.keySet().stream()
                .filter(other -> slow.lagsBehind(spread(other)))
                .toList();
    }

    /** Whether {@code via} lags too, or said within the last moments that the node lags for it as well. It asks nothing. */
    synchronized boolean isRuledOut(String via, String node) {
        Spread toVia = spread(via);
        return toVia.lagsBehind(fastest())
                || lastPong(via).opinions().getOrDefault(node, Spread.UNKNOWN).lagsBehind(toVia);
    }

    /** Whether the way to a node through another is much faster than the direct one. Ask several times a second. */
    synchronized boolean isFasterThrough(String via, String node) {
        watch(via);
        return spread(node).lagsBehind(spread(via).plus(opinion(via, node)));
    }

    /** Notes that a call failed, which counts as a ping that did. */
    public synchronized void failed(String node) {
        peer(node).failed();
        watch(node);
        pinged(node).ifPresent(peer -> peer.trips.sent(scheduler.nanoTime()).failed());
    }

    /** Whether it answers, keeps up with the other peers, and has had no trouble lately. */
    public synchronized boolean isFitToRelay(String node) {
        return pinged(node).filter(peer -> peer.trips.hasFailed()).isEmpty()
                && !peer(node).isLagging()
                && peer(node).hasBeenWellFor(Peer.SETTLING);
    }

    private Stream<String> others(Collection<String> voters, String but) {
        return voters.stream().filter(node -> !node.equals(but) && !node.equals(transport.self()));
    }

    private Optional<Pinged> pinged(String node) {
        return Optional.ofNullable(watched.get(node));
    }

    private Spread spread(String node) {
        return pinged(node).map(peer -> peer.trips.spread(scheduler.nanoTime())).orElse(Spread.UNKNOWN);
    }

    private int stalls(String node) {
        return pinged(node).map(peer -> peer.stalls.count(scheduler.nanoTime())).orElse(0);
    }

    private Spread writeSpread(String node) {
        return pinged(node)
                .map(peer -> peer.writeTrips.spread(scheduler.nanoTime()))
                .orElse(Spread.UNKNOWN);
    }

    private Spread opinion(String holder, String about) {
        pinged(holder).ifPresent(peer -> peer.questions.put(about, scheduler.nanoTime()));
        return lastPong(holder).opinions().getOrDefault(about, Spread.UNKNOWN);
    }

    private Pong lastPong(String node) {
        return pinged(node).map(peer -> peer.lastPong).orElse(Pong.NONE);
    }

    private synchronized Pong answer(String caller, Ping ping) {
        ping.about().forEach(this::watchForOthers);
        ping.about()
                .forEach(node ->
                        pinged(node).ifPresent(peer -> peer.askedAboutNanos = OptionalLong.of(scheduler.nanoTime())));
        Map<String, Spread> opinions = new TreeMap<>();
        Map<String, Integer> stalls = new TreeMap<>();
        Stream<String> troubled = watched.keySet().stream()
                .filter(node -> stalls(node) > 0 || peer(node).isLagging());
        Stream.of(ping.about().stream(), Stream.of(caller), troubled)
                .flatMap(Function.identity())
                .forEach(node -> {
                    opinions.put(node, isOutdated(node) && ping.about().contains(node) ? Spread.UNKNOWN : spread(node));
                    stalls.put(node, stalls(node));
                });
        return new Pong(opinions, backlogs, disk.delayNanos(), disk.isSlow(), stalls, pulse.pausedNanos());
    }

    /** Among small nodes the last pings of a peer that was prompt may be a minute old. */
    private boolean isOutdated(String node) {
        return timings.areSparing()
                && pinged(node)
                        .filter(peer -> peer.trips.isAsRecentAs(2 * OPINION_NANOS, scheduler.nanoTime()))
                        .isEmpty();
    }

    private void tick() {
        // Outside the lock, which the network's threads take.
        takeTurns().forEach(Runnable::run);
    }

    private synchronized List<Runnable> takeTurns() {
        long now = scheduler.nanoTime();
        Spread best = fastest();
        Predicate<Pinged> forgotten = peer -> now - peer.watchedNanos > WATCH_NANOS;
        watched.forEach((node, peer) ->
                peer(node).setLagging(!forgotten.test(peer) && spread(node).lagsBehind(best)));
        watched.values().removeIf(forgotten);
        watched.values().forEach(peer -> peer.questions.values().removeIf(asked -> now - asked > OPINION_NANOS));
        backlogs = new TreeMap<>();
        watched.keySet().forEach(node -> backlogs.put(node, writeSpread(node)));
        backlogs.values().removeIf(spread -> spread.lowNanos() < BACKLOG_NANOS);
        return turns.next(watched.values(), timings, disk.isSlow(), now).stream()
                .flatMap(peer -> peer.takesWrites
                        ? Stream.of(preparePing(peer, now), prepareWritePing(peer, now))
                        : Stream.of(preparePing(peer, now)))
                .toList();
    }

    private Runnable preparePing(Pinged peer, long now) {
        RoundTrips.Ping timed = peer.trips.sent(now);
        Ping ping = new Ping(List.copyOf(peer.questions.keySet()));
        Optional<Long> pausedBefore = pausedAtBothEnds(peer);
        return () -> transport.call(peer.name, PING, ping, TIMEOUT).whenComplete((pong, failure) -> {
            synchronized (this) {
                peer.lastPong = failure == null ? pong : Pong.NONE;
                peer.hasMuchFasterDisk = failure == null && disk.lagsBehind(pong.diskNanos());
                if (peer.lastPong.slowDisk() && disk.outdoes(peer.lastPong.diskNanos())) {
                    peer.diskLaggedNanos = OptionalLong.of(scheduler.nanoTime());
                }
                end(timed, failure == null);
                if (failure == null) {
                    peer.answerNanos = scheduler.nanoTime() - now;
                    peer.pausedNanos = pong.pausedNanos();
                    pausedBefore.ifPresent(before -> noteStall(peer, timed, before));
                }
            }
            if (failure != null) {
                peer(peer.name).missedPing();
            }
        });
    }

    private Optional<Long> pausedAtBothEnds(Pinged peer) {
        return peer.pausedNanos.flatMap(there -> pulse.pausedNanos().map(here -> here + there));
    }

    /** A busy node stalls pings too, but is no worse a leader than the next would be. A sum that falls shows a restart. */
    private void noteStall(Pinged peer, RoundTrips.Ping answered, long pausedBeforeNanos) {
        pausedAtBothEnds(peer)
                .map(after -> after - pausedBeforeNanos)
                .filter(paused -> paused >= 0)
                .ifPresent(paused -> peer.stalls.answered(
                        answered.sentNanos(), scheduler.nanoTime(), peer.trips.excessNanos(answered) - paused));
    }

    private Runnable prepareWritePing(Pinged peer, long now) {
        RoundTrips.Ping timed = peer.writeTrips.sent(now);
        return () -> transport
                .call(peer.name, WRITE_PING, Rpc.Empty.INSTANCE, TIMEOUT)
                .whenComplete((_, failure) -> end(timed, failure == null));
    }

    private synchronized void end(RoundTrips.Ping timed, boolean answered) {
        if (answered) {
            timed.answered(scheduler.nanoTime());
        } else {
            timed.failed();
        }
    }
}
