package io.cutline.cluster.meta;

import com.google.common.collect.Comparators;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.Timings;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Decides which voter this node polls, and when, and so finds and follows the metadata's leader. It runs on the scheduler's thread, and
 * any may ask it for the leader and the pace.
 *
 * <p>Every node polls the same few. So in a crowd, a voter's silence must never make a node call it more often, or a moment's overload
 * would last for ever. See journal/1000-nodes.md.
 */
final class LeaderSearch {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
    private static final Duration MAX_PAUSE_BEFORE_JOINING = Duration.ofMillis(500);

    /** Each change of the state ends every poll that is held, and hundreds come when an index opens. */
    private static final Duration LEAST_GAP_IN_A_CROWD = Duration.ofSeconds(1);

    /** Not at the first, since a leader that a whole cluster is joining at once could not bear their pings too. */
    private static final int SILENCES_OF_A_BROKEN_LINK = 3;

    /** A change takes twice as long as a poll, and the news of it as long again, all within the patience for a change. */
    private static final Duration MOST_SLOWNESS = MetadataClient.CHANGE_PATIENCE.dividedBy(4);

    /** Before a newcomer calls a voter itself. There may be only two guides, and a voter that is late for them must not get the crowd. */
    private static final int LEAST_TRIES_BY_GUIDES = 10;

    /** What the polls are for. */
    interface View {
        ClusterState state();

        /** Whether the state lists this node as it is. */
        boolean hasJoined();

        boolean isNameRefused();

        /** Completes once a leader's state, and any leases that came with it, are in view. */
        CompletableFuture<Void> ask(String node, Duration timeout);
    }

    /** A node to send calls to, and how long it took over a poll if that was too long. */
    record Callee(String node, Duration slowness) {
        Duration timeoutFor(Duration usual) {
            return usual.plus(slowness.multipliedBy(2));
        }
    }

    /** This node's delegates in one version of the state. */
    private record Choice(long version, List<String> delegates, boolean manyCoordinate) {}

    private final NodeInfo self;
    private final Transport transport;
    private final Scheduler scheduler;
    private final Supplier<Optional<GroupInfo>> voters;
    private final View view;
    private final Lease lease;
    private final Lease writeLease;
    private volatile Optional<String> leader = Optional.empty();

    /** One that answers only patient polls, as over very slow links. */
    private volatile Optional<Callee> slowLeader = Optional.empty();

    private volatile Consumer<String> watch = _ -> {};
    private volatile IntSupplier unlisted = () -> 0;

    private volatile Supplier<List<String>> guides = List::of;
    private volatile Choice choice = new Choice(0, List.of(), false);

    /** When a voter last said that a crowd is asking. */
    private volatile OptionalLong throngNanos = OptionalLong.empty();

    /** A voter whose last poll timed out. It is polled on the side, so that the search for its successor does not wait for it. */
    private Optional<String> silent = Optional.empty();

    private CompletableFuture<?> pollOfSilent = CompletableFuture.completedFuture(null);
    private final Set<String> askedPatiently = new HashSet<>();

    /** The voters that have left a poll without a reply since any last replied. */
    private final Set<String> unheard = new LinkedHashSet<>();

    /** The last node to have answered a poll, and when it was last sent one that it answered, or word by way of another. */
    private Optional<String> lastLeader = Optional.empty();

    private long toldNanos;
    private long tryWayFromNanos;
    private int nextCandidate;
    private int misses;
    private int silences;

    /** Among the misses. */
    private int missesWithoutReply;

    /** The voter of the last of those, and how many of them in a row were its. */
    private String lastUnheard = "";

    private int itsMissesInARow;

    LeaderSearch(
            NodeInfo self,
            Transport transport,
            Scheduler scheduler,
            Supplier<Optional<GroupInfo>> voters,
            View view,
            Lease lease,
            Lease writeLease) {
        this.self = self;
        this.transport = transport;
        this.scheduler = scheduler;
        this.voters = voters;
        this.view = view;
        this.lease = lease;
        this.writeLease = writeLease;
        tryWayFromNanos = scheduler.nanoTime();
    }

    void start(Consumer<String> watch) {
        this.watch = watch;
        scheduler.execute(this::poll);
    }

    void reckonWith(IntSupplier unlisted, Supplier<List<String>> guides) {
        this.unlisted = unlisted;
        this.guides = guides;
    }

    /** Those through which this node calls the voters, if any. Until it has joined, they are those that a seed has named. */
    List<String> delegates() {
        ClusterState state = view.state();
        List<String> named = guides.get();
        boolean hasDelegates = MembershipTimeouts.of(state).hasDelegates();
        if ((!hasDelegates && named.isEmpty()) || isVoter() || !WireLevel.allows(9)) {
            return List.of();
        }
        if (!named.isEmpty() && !(hasDelegates && view.hasJoined())) {
            return Collections.nCopies(Math.ceilDiv(LEAST_TRIES_BY_GUIDES, named.size()), named).stream()
                    .flatMap(all -> Delegates.inOrderFor(self.name(), all).stream())
                    .toList();
        }
        Choice known = choice;
        if (known.version() != state.version()) {
            long coordinators = state.nodes().values().stream()
                    .filter(node -> node.traits().coordinates())
                    .count();
            known = new Choice(
                    state.version(),
                    Delegates.inOrderFor(
                            self.name(),
                            Delegates.among(state).stream().map(NodeInfo::name).toList()),
                    coordinators > MembershipTimeouts.mostDirectCoordinators());
            choice = known;
        }
        if (self.traits().coordinates() && view.hasJoined() && !known.manyCoordinate()) {
            return List.of();
        }
        // The leader may be cut off from the delegates, and there is no time to try them all.
        return isLeaseRunningOut() && writeLease.isHeld()
                ? known.delegates().stream().limit(2).toList()
                : known.delegates();
    }

    Optional<String> leader() {
        return leader;
    }

    /** The leader, or else a node that has lately answered as the leader, though too slowly for a poll. */
    Optional<Callee> callee() {
        Optional<Callee> slow = slowLeader;
        return leader.map(node -> new Callee(node, Duration.ZERO)).or(() -> slow);
    }

    MembershipTimeouts pace() {
        ClusterState state = view.state();
        boolean listsFew = state.nodes().size() <= MembershipTimeouts.CROWD || (!view.hasJoined() && isGuided());
        boolean isAhead = listsFew && isInAThrong();
        return isAhead && !isVoter() ? MembershipTimeouts.inAThrong() : MembershipTimeouts.of(state);
    }

    /** Between attempts at any other call to the leader. */
    Duration callPause() {
        return waitsItsTurn() ? pace().hold() : pace().retryPause();
    }

    /** Whether nobody waits for the next poll to find the leader or renew the lease, and it is the only way to hear of a change promptly. */
    boolean mayBeHeld() {
        return leader.isPresent() && !isLeaseRunningOut() && !waitsItsTurn();
    }

    private void poll() {
        List<String> candidates = voters.get().map(GroupInfo::hosts).orElse(List.of());
        if (candidates.isEmpty()) {
            scheduler.schedule(RETRY_PAUSE, this::poll);
            return;
        }
        String node = leader.orElse(candidates.get(Math.floorMod(nextCandidate, candidates.size())));
        if (leader.isEmpty() && silent.equals(Optional.of(node)) && !waitsItsTurn()) {
            pollOnTheSide(node);
            if (isLeaseRunningOut()) {
                askPatiently(node);
            }
            nextCandidate = candidates.indexOf(node) + 1;
            scheduler.schedule(retryPause(candidates), this::poll);
            return;
        }
        boolean hadState = view.state().version() > 0;
        long askedNanos = scheduler.nanoTime();
        CompletableFuture<Void> heard = view.ask(node, pace().silent());
        if (leader.isEmpty() && !mayBeSwamping() && needsAWayRound()) {
            candidates.forEach(watch);
        }
        heard.whenCompleteAsync(
                (_, failure) -> scheduler.schedule(
                        failure == null
                                ? answeredBy(node, candidates, askedNanos)
                                : missed(node, candidates, askedNanos, hadState, CutlineException.of(failure)),
                        this::poll),
                scheduler);
    }

    /** Gives the pause before the next poll. */
    private Duration answeredBy(String node, List<String> candidates, long askedNanos) {
        leader = Optional.of(node);
        slowLeader = Optional.empty();
        lastLeader = leader;
        toldNanos = askedNanos;
        silent = Optional.empty();
        unheard.clear();
        nextCandidate = candidates.indexOf(node) + 1;
        misses = 0;
        missesWithoutReply = 0;
        itsMissesInARow = 0;
        silences += hasTimedOut(askedNanos) ? 1 : 0;
        if (view.isNameRefused()) {
            return retryPause(candidates);
        }
        long nowNanos = scheduler.nanoTime();
        if (!delegates().isEmpty()) {
            return restBesideDelegates(askedNanos, nowNanos);
        }
        if (waitsItsTurn()) {
            return pace().restOf(self.name(), nowNanos);
        }
        long earlyNanos = isInACrowd() ? askedNanos + LEAST_GAP_IN_A_CROWD.toNanos() - nowNanos : 0;
        return Duration.ofNanos(Math.max(0, earlyNanos));
    }

    /** A bundle is answered whole, so none of its polls is held. They cost the leader little, so a node that waits its turn rests less. */
    private Duration restBesideDelegates(long askedNanos, long nowNanos) {
        Duration rest = waitsItsTurn() && writeLease.isHeld()
                ? Comparators.max(
                        pace().hold(), pace().restOf(self.name(), nowNanos).dividedBy(2))
                : pace().hold();
        return Comparators.max(Duration.ZERO, rest.minusNanos(nowNanos - askedNanos));
    }

    /** Likewise. */
    private Duration missed(
            String node, List<String> candidates, long askedNanos, boolean hadState, CutlineException why) {
        if (why.code() == ErrorCode.OVERLOADED) {
            throngNanos = OptionalLong.of(scheduler.nanoTime());
        }
        leader = leader.filter(other -> !other.equals(node));
        misses++;
        if (!(why instanceof NoReply noReply)) {
            if (isInACrowd() && needsAWayRound() && scheduler.nanoTime() - tryWayFromNanos >= 0) {
                silent.ifPresent(unheard::add);
                unheard.forEach(voter -> tryWayThrough(node, voter));
            }
            unheard.clear();
        } else if (!noReply.wasRefused()) {
            unheard.add(node);
            missesWithoutReply++;
            itsMissesInARow = lastUnheard.equals(node) ? itsMissesInARow + 1 : 1;
            lastUnheard = node;
        }
        silences += hasTimedOut(askedNanos) ? 1 : 0;
        if (waitsItsTurn()) {
            return waitForTurn(node, candidates, askedNanos);
        }
        if (hadState && hasTimedOut(askedNanos)) {
            silent = Optional.of(node);
        } else if (view.hasJoined() && hasTimedOut(toldNanos) && !leavesItToDelegates()) {
            sendWordThrough(node);
        }
        // Go on from the node that missed: coming straight back to it may cost another timeout.
        nextCandidate = candidates.indexOf(node) + 1;
        if (misses >= SILENCES_OF_A_BROKEN_LINK && hasTimedOut(askedNanos)) {
            askPatiently(node);
        }
        return retryPause(candidates);
    }

    /** It first makes sure that the leader is gone. When its turn has come, it asks the voters one after another, and rests after each silence. */
    private Duration waitForTurn(String missed, List<String> candidates, long askedNanos) {
        nextCandidate = candidates.indexOf(missed) + (misses == 1 ? 0 : 1);
        if (unheard.containsAll(candidates) && hasTimedOut(askedNanos) && isLeaseRunningOut()) {
            askPatiently(missed);
        }
        if (unheard.contains(missed)) {
            return turnAfter(missesWithoutReply);
        }
        boolean hasAskedAll = misses > 1 && (misses - 2) % candidates.size() == 0;
        return hasAskedAll ? turnAfter(0) : RETRY_PAUSE;
    }

    /** Delegates bound what the voters get, so there is then no turn to wait for. */
    private Duration turnAfter(int silent) {
        return delegates().isEmpty()
                ? pace().turnOf(self.name(), silent)
                : pace().hold().multipliedBy(silent > 1 ? 2 : 1);
    }

    /** One broken link must not cost this node its lease, or keep it from joining. */
    private boolean needsAWayRound() {
        if (leavesItToDelegates()) {
            return false;
        }
        if (waitsItsTurn() || (isInACrowd() && !view.hasJoined())) {
            return itsMissesInARow >= SILENCES_OF_A_BROKEN_LINK;
        }
        return view.hasJoined() ? isLeaseRunningOut() : silences >= SILENCES_OF_A_BROKEN_LINK;
    }

    /** They have other ways to a voter, so its silence says that it is swamped, and pings would keep it so. */
    private boolean leavesItToDelegates() {
        List<String> delegates = delegates();
        boolean isUrgent = isLeaseRunningOut() && writeLease.isHeld() && !isGuided();
        return !delegates.isEmpty() && !isUrgent && (isGuided() || !delegates.contains(self.name()));
    }

    /** Whether the voters may be too busy for this node's pings, and those of many like it. */
    private boolean mayBeSwamping() {
        boolean mayBeOneOfMany = !view.hasJoined() || Timings.of(view.state()).areSparing();
        return isInACrowd() || isGuided() || (mayBeOneOfMany && unheard.size() >= SILENCES_OF_A_BROKEN_LINK);
    }

    /** In a crowd, a node pings a silent voter only if that has just answered another promptly, and so is not swamped. */
    private void tryWayThrough(String voter, String unreached) {
        tryWayFromNanos = scheduler.nanoTime() + pace().silent().toNanos();
        passWord(voter, unreached).thenRun(() -> List.of(voter, unreached).forEach(watch));
    }

    /**
     * A way round a broken link takes longer to find than the leader waits before it lists this node as down. Only for a voter that
     * has just turned a poll away in good time, since a node that is slow to all is better listed.
     */
    private void sendWordThrough(String voter) {
        lastLeader
                .filter(last -> !last.equals(voter) && !voter.equals(self.name()))
                .ifPresent(last -> {
                    toldNanos = scheduler.nanoTime();
                    passWord(voter, last);
                });
    }

    private CompletableFuture<?> passWord(String voter, String to) {
        return transport.call(
                voter, MetadataCalls.PASS_WORD_ON, new MetadataCalls.Word(to, self), MetadataCalls.WORD_TIMEOUT);
    }

    private void pollOnTheSide(String node) {
        if (pollOfSilent.isDone()) {
            pollOfSilent = view.ask(node, pace().silent())
                    .thenRunAsync(() -> leader = leader.or(() -> Optional.of(node)), scheduler);
        }
    }

    /**
     * A node that hears no answer in time is still heard, and so listed as up. Groups that need every voter wait for its replicas,
     * which it cannot open without the state, and which serve nothing without a write lease.
     */
    private void askPatiently(String node) {
        if (askedPatiently.add(node)) {
            long askedNanos = scheduler.nanoTime();
            view.ask(node, MetadataClient.CHANGE_PATIENCE)
                    .whenCompleteAsync(
                            (_, failure) -> {
                                askedPatiently.remove(node);
                                Duration took = Duration.ofNanos(scheduler.nanoTime() - askedNanos);
                                slowLeader = failure == null && took.compareTo(MOST_SLOWNESS) <= 0
                                        ? Optional.of(new Callee(node, took))
                                        : slowLeader.filter(slow -> !slow.node().equals(node));
                            },
                            scheduler);
        }
    }

    private boolean isInACrowd() {
        return isInAThrong() || (pace().isCrowd() && !isVoter());
    }

    /** A crowd that the state does not show yet. */
    private boolean isInAThrong() {
        boolean toldSo =
                throngNanos.stream().anyMatch(nanos -> scheduler.nanoTime() - nanos < RefusedNodes.MEMORY.toNanos());
        return (toldSo && !writeLease.isHeld())
                || (unlisted.getAsInt() > MembershipTimeouts.CROWD && (leader.isEmpty() || isGuided()));
    }

    private boolean isGuided() {
        return !guides.get().isEmpty();
    }

    private boolean isVoter() {
        return voters.get().filter(group -> group.isOn(self.name())).isPresent();
    }

    private boolean waitsItsTurn() {
        return pace().waitsItsTurn(self) && !isVoter();
    }

    /** The one that this node's work needs. */
    private boolean isLeaseRunningOut() {
        return (waitsItsTurn() ? writeLease : lease).isRunningOut();
    }

    private boolean hasTimedOut(long askedNanos) {
        return scheduler.nanoTime() - askedNanos > pace().hold().multipliedBy(2).toNanos();
    }

    /** A node that has no state yet cannot know how many others are asking too, so it backs off. */
    private Duration retryPause(List<String> candidates) {
        if (view.state().version() > 0 || isInAThrong()) {
            return pace().retryPause();
        }
        return candidates.contains(self.name())
                ? RETRY_PAUSE
                : Collections.min(List.of(RETRY_PAUSE.multipliedBy(1 + misses / 2), MAX_PAUSE_BEFORE_JOINING));
    }
}
