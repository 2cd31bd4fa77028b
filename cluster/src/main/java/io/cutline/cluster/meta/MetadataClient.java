package io.cutline.cluster.meta;

import io.cutline.cluster.disk.DiskRoom;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.AwakeClock;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Codec;
import io.cutline.metadata.ClientPresence;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Deletion;
import io.cutline.metadata.FormerNames;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NamedCut;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.OtherClocks;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * This node's view of the metadata, and its way to change it. The first state that it shows was confirmed by a quorum after this
 * process began, and later ones are newer, so nothing is ever done on the word of an old disk or a deposed leader.
 */
public final class MetadataClient implements MetadataView {
    public static final Duration LEASE = Lease.LENGTH;

    private static final Duration SYNC_TIMEOUT = Duration.ofMillis(1500);
    private static final Duration SYNC_PATIENCE = Duration.ofSeconds(4);
    static final Duration CHANGE_PATIENCE = Duration.ofSeconds(20);
    /** Long enough for the leader to miss this node's own last run, if that had another address. */
    private static final int MAX_NAME_REFUSALS = 200;

    private record VersionedState(MetadataCalls.Stamp stamp, ClusterState state) {}

    private final NodeInfo self;
    private final Transport transport;
    private final Transport toVoters;
    private final Scheduler scheduler;
    private final Supplier<Optional<GroupInfo>> voters;
    private final Supplier<Duration> unwritableFor;
    private final BooleanSupplier hasSlowDisk;
    private final List<Consumer<ClusterState>> listeners = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> joined = new CompletableFuture<>();
    private final CompletableFuture<String> refused = new CompletableFuture<>();
    private final FormerNames formerNames = new FormerNames();
    private final CutSightings cutSightings = new CutSightings();
    private final StateKeeper keeper;
    private final OtherClocks otherClocks;
    private final Lease lease;
    private final Lease writeLease;
    private final LeaderSearch search;
    private final AwakeClock awakeClock;
    private final LeaderCalls leaderCalls;
    private final Submitter submitter;

    private volatile VersionedState versionedState = new VersionedState(MetadataCalls.Stamp.NONE, ClusterState.EMPTY);
    private volatile Optional<String> halt = Optional.empty();
    private volatile Predicate<UUID> hasClosed = _ -> false;
    private volatile BooleanSupplier isAdmitted = () -> true;
    private volatile long lastRevocation;

    /** When the last poll was sent that a serving leader has answered. */
    private volatile OptionalLong polledNanos = OptionalLong.empty();

    private int nameRefusals;
    private volatile Optional<DiskRoom> room = Optional.empty();
    private volatile Set<UUID> stalled = Set.of();
    private volatile Set<UUID> wishes = Set.of();
    private volatile Map<UUID, Long> failingMillis = Map.of();
    private volatile List<String> shunned = List.of();

    /** For a node whose disk never fails. */
    MetadataClient(NodeInfo self, Transport transport, Scheduler scheduler, Supplier<Optional<GroupInfo>> voters) {
        this(self, transport, scheduler, OtherClocks.NONE, voters, () -> Duration.ZERO, () -> false, StateKeeper.NONE);
    }

    /**
     * @param voters gives the metadata's group, as far as is known
     * @param unwritableFor says for how long this node's disk has taken no write
     * @param hasSlowDisk says whether it has been slow for some time, or worse
     */
    public MetadataClient(
            NodeInfo self,
            Transport transport,
            Scheduler scheduler,
            OtherClocks otherClocks,
            Supplier<Optional<GroupInfo>> voters,
            Supplier<Duration> unwritableFor,
            BooleanSupplier hasSlowDisk,
            StateKeeper keeper) {
        this.keeper = keeper;
        this.unwritableFor = unwritableFor;
        this.hasSlowDisk = hasSlowDisk;
        this.self = self;
        this.transport = transport;
        this.scheduler = scheduler;
        this.otherClocks = otherClocks;
        this.voters = voters;
        awakeClock = scheduler.awakeClock();
        lease = new Lease(
                scheduler,
                otherClocks,
                "this node has not heard from the metadata's leader for over %d s, so it cannot tell which indices still exist"
                        .formatted(Lease.LENGTH.toSeconds()));
        writeLease = new Lease(scheduler, otherClocks, MetadataView.describeLapse(self.name()));
        search = new LeaderSearch(
                self.withIncarnation(Optional.empty()), transport, scheduler, voters, new Polled(), lease, writeLease);
        toVoters = new WayToVoters(
                transport,
                scheduler,
                keeper::history,
                search::delegates,
                () -> search.pace().bundleGap());
        leaderCalls = new LeaderCalls(search, scheduler);
        submitter = new Submitter(
                transport,
                toVoters,
                scheduler,
                awakeClock,
                leaderCalls,
                CHANGE_PATIENCE,
                () -> state().version(),
                () -> syncFrom(versionedState));
    }

    /**
     * @param hasClosed says of a group that is being deleted whether this node has no replica of it open, and will open none
     * @param isAdmitted says whether every group that this node votes in has admitted it, and so counts no predecessor
     * @param watch has a node's link watched, so that the transport goes round it if it is broken
     */
    public void start(Predicate<UUID> hasClosed, BooleanSupplier isAdmitted, Consumer<String> watch) {
        this.hasClosed = hasClosed;
        this.isAdmitted = isAdmitted;
        search.start(watch);
    }

    /**
     * @param unlisted counts the nodes that may be looking for the leader, though the state does not list them
     * @param guides names the {@link Delegates}, as a seed has, for as long as this node has no state
     */
    public void reckonWith(IntSupplier unlisted, Supplier<List<String>> guides) {
        search.reckonWith(unlisted, guides);
    }

    /** For other calls that every node makes to the leader. It must serve them through this too, and they must bear being made twice. */
    public Transport toVoters() {
        return toVoters;
    }

    /** Listeners are told of each new state on the scheduler's thread, and must not block. */
    public void listen(Consumer<ClusterState> listener) {
        listeners.add(listener);
    }

    /**
     * This process, as it is to be listed. A cluster of one has no use for an incarnation, and must not log one: on an old disk, that
     * state would bear witness against the cluster that it has since grown into.
     */
    public NodeInfo self() {
        ClusterState state = state();
        boolean isAlone = state.metadata().hosts().equals(List.of(self.name()))
                && state.nodes().keySet().stream().allMatch(self.name()::equals);
        return isAlone ? self.withIncarnation(Optional.empty()) : self;
    }

    /** Completes when the state lists this node at its present addresses. */
    public CompletableFuture<Void> joined() {
        return joined;
    }

    /** Completes, with the reason, if the leader will not have this node. */
    public CompletableFuture<String> refused() {
        return refused;
    }

    /** The node that answered the last poll. */
    public Optional<String> leader() {
        return search.leader();
    }

    /** Whether the state is one that a leader had after this time. */
    boolean hasCaughtUpWith(long nanos) {
        return polledNanos.stream().anyMatch(polled -> polled - nanos >= 0);
    }

    /** Why the last leader to answer serves nobody, if it does not. */
    public Optional<String> halt() {
        return halt;
    }

    @Override
    public ClusterState state() {
        return versionedState.state();
    }

    @Override
    public CompletableFuture<ClusterState> leased() {
        return lease.held().thenApply(_ -> state());
    }

    @Override
    public CompletableFuture<ClusterState> writeLeased() {
        return writeLease.held().thenApply(_ -> state());
    }

    @Override
    public boolean holdsWriteLease() {
        return writeLease.isHeld();
    }

    @Override
    public FormerNames formerNames() {
        return formerNames;
    }

    @Override
    public long lastRevocation() {
        return lastRevocation;
    }

    @Override
    public OtherClocks otherClocks() {
        return otherClocks;
    }

    @Override
    public boolean holdsLease() {
        return lease.isHeld();
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        return sync(SYNC_PATIENCE);
    }

    /** As {@link #sync}, but it outlasts a slow failover, as a change does. */
    public CompletableFuture<ClusterState> syncPatiently() {
        return sync(CHANGE_PATIENCE);
    }

    private CompletableFuture<ClusterState> sync(Duration patience) {
        VersionedState base = versionedState;
        return leaderCalls
                .call(toVoters, MetadataCalls.SYNC, syncFrom(base), SYNC_TIMEOUT, patience)
                .thenComposeAsync(stateUpdate -> hear(base, stateUpdate), scheduler)
                .thenApply(_ -> state());
    }

    private MetadataCalls.Sync syncFrom(VersionedState base) {
        return new MetadataCalls.Sync(base.stamp(), witness());
    }

    private MetadataCalls.Witness witness() {
        // In this order, a change of history in between leaves a witness that no leader heeds.
        long history = keeper.history();
        return new MetadataCalls.Witness(self.name(), history, keeper.witnessed());
    }

    /**
     * Applies a command once, however often it has to be sent. Gives the version of a state that shows it. If no leader answers,
     * the command is applied before any that is submitted afterwards, or never. It is not sent once the current {@link ClientPresence} has gone.
     */
    public CompletableFuture<Long> submit(Command command) {
        return submitter.submit(command, search.pace().down());
    }

    @Override
    public Optional<Duration> listedFor(NamedCut cut) {
        return cutSightings
                .of(cut)
                .filter(otherClocks::isAllKnownSince)
                .map(since -> Duration.ofNanos(scheduler.nanoTime() - since + otherClocks.lostNanosSince(since)));
    }

    CutSightings cutSightings() {
        return cutSightings;
    }

    AwakeClock awakeClock() {
        return awakeClock;
    }

    /**
     * As {@link #submit}, for a command that goes out of date: it is sent only while {@code isFresh} holds. Gives nothing if no
     * leader answered, and then the command may yet be applied.
     */
    public CompletableFuture<Optional<Long>> submitWhile(BooleanSupplier isFresh, Command command) {
        return submitter.submitWhile(isFresh, command, CHANGE_PATIENCE);
    }

    /** Completes when this node, and every other that is responsive, has that version. */
    public CompletableFuture<ClusterState> spread(long version) {
        return awaitSpread(version, search.pace().longestRest())
                .thenCompose(_ ->
                        state().version() >= version ? CompletableFuture.completedFuture(state()) : syncPatiently())
                .thenApply(state -> {
                    if (version < state.history().lastLoss().firstVersion()) {
                        throw ErrorCode.UNAVAILABLE.error(
                                "a loss of the metadata was accepted meanwhile, and may have undone the change");
                    }
                    return state;
                });
    }

    /** The leader holds the call only briefly, and in a crowd nodes rest for longer between their polls. */
    private CompletableFuture<Rpc.Empty> awaitSpread(long version, Duration more) {
        Duration limit = MetadataCalls.SPREAD_LIMIT;
        return leaderCalls
                .call(transport, MetadataCalls.SPREAD, version, limit.plusSeconds(1), CHANGE_PATIENCE)
                .thenCompose(done -> more.isPositive()
                        ? awaitSpread(version, more.minus(limit))
                        : CompletableFuture.completedFuture(done));
    }

    /**
     * Completes once no node can hold a lease on a state older than this committed version. Beside a node that has just gone silent
     * that takes as long as a lease, and never longer, since any later one comes with the version.
     */
    public CompletableFuture<Void> spreadToLeased(long version) {
        return outlast(Lease.LENGTH, MetadataCalls.SPREAD_TO_LEASED, version);
    }

    /** The same for write leases of this length: those of every process that may go by one of these names, or else of all. */
    public CompletableFuture<Void> spreadToWriters(long version, Optional<List<String>> nodes, Duration length) {
        return outlast(length, MetadataCalls.SPREAD_TO_WRITERS, new MetadataCalls.News(version, nodes));
    }

    private <Q> CompletableFuture<Void> outlast(Duration length, Rpc<Q, Boolean> haveAllHeard, Q news) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        awakeClock.onceAt(awakeClock.nanoTime() + Lease.surelyLapsed(length).toNanos(), () -> done.complete(null));
        leaderCalls.attempt(
                leader -> transport
                        .call(
                                leader.node(),
                                haveAllHeard,
                                news,
                                leader.timeoutFor(MetadataCalls.SPREAD_LIMIT.plusSeconds(1)))
                        .thenAccept(known -> {
                            if (!known) {
                                throw ErrorCode.UNAVAILABLE.error("a node with a lease has yet to hear of the change");
                            }
                        }),
                done);
        return done;
    }

    private final class Polled implements LeaderSearch.View {
        @Override
        public ClusterState state() {
            return versionedState.state();
        }

        @Override
        public boolean hasJoined() {
            return joined.isDone();
        }

        @Override
        public boolean isNameRefused() {
            return nameRefusals > 0;
        }

        @Override
        public CompletableFuture<Void> ask(String node, Duration timeout) {
            VersionedState base = versionedState;
            return base.state().version() == 0
                    ? toVoters.call(node, MetadataCalls.SYNC, syncFrom(base), timeout)
                            .thenComposeAsync(stateUpdate -> hear(base, stateUpdate), scheduler)
                    : poll(node, timeout);
        }
    }

    private CompletableFuture<Void> poll(String node, Duration timeout) {
        VersionedState base = versionedState;
        MembershipTimeouts pace = search.pace();
        Collection<Deletion> deletions = base.state().deletions().values();
        Set<UUID> closed = deletions.stream()
                .filter(deletion ->
                        deletion.groups().stream().map(GroupInfo::id).allMatch(hasClosed))
                .map(Deletion::index)
                .collect(Collectors.toCollection(TreeSet::new));
        // Clients may be waiting for this poll to find the leader, for its lease, or for the next poll's word that the
        // replicas have closed.
        Duration hold = !search.mayBeHeld() || closed.size() < deletions.size() ? pace.retryPause() : pace.hold();
        long holdMillis = search.delegates().isEmpty() ? hold.toMillis() : 0;
        long askedNanos = scheduler.nanoTime();
        NodeInfo caller = self().withSupplanting(mayBeSupplanting(base.state()));
        // Until the state has this node's address, its word would be taken for its predecessor's.
        Set<UUID> vouched = joined.isDone() ? closed : Set.of();
        return toVoters.call(
                        node,
                        MetadataCalls.POLL,
                        new MetadataCalls.Poll(
                                caller,
                                base.stamp(),
                                holdMillis,
                                vouched,
                                unwritableFor.get().toMillis(),
                                hasSlowDisk.getAsBoolean(),
                                Optional.of(witness()),
                                room,
                                stalled,
                                failingMillis,
                                wishes),
                        timeout)
                .thenComposeAsync(
                        answer -> {
                            shunned = answer.shunned();
                            submitter.note(node, answer);
                            return hear(base, answer.stateUpdate()).thenApply(_ -> answer);
                        },
                        scheduler)
                .thenAcceptAsync(
                        answer -> {
                            lease.extend(askedNanos, Duration.ofMillis(answer.leaseMillis()));
                            writeLease.extend(askedNanos, Duration.ofMillis(answer.writeLeaseMillis()));
                            if (answer.leaseMillis() > 0) {
                                otherClocks.noteRenewal(askedNanos);
                            }
                            // It may have been deposed without knowing, so the other voters get their turn.
                            if (answer.mayBeDeposed()) {
                                throw ErrorCode.UNAVAILABLE.error("no quorum has lately confirmed the node asked");
                            }
                            polledNanos = hasCaughtUpWith(askedNanos) ? polledNanos : OptionalLong.of(askedNanos);
                        },
                        scheduler);
    }

    /** A predecessor counts in no group once its seats are taken. */
    private boolean mayBeSupplanting(ClusterState state) {
        return !joined.isDone() || (state.isSupplanting(self.name()) && !isAdmitted.getAsBoolean());
    }

    /** Completes once the state is in view. */
    private CompletableFuture<Void> hear(VersionedState base, MetadataCalls.StateUpdate stateUpdate) {
        nameRefusals = stateUpdate instanceof MetadataCalls.NameTaken ? nameRefusals + 1 : 0;
        halt = stateUpdate instanceof MetadataCalls.Halted(String why) ? Optional.of(why) : Optional.empty();
        return switch (stateUpdate) {
            case MetadataCalls.Unchanged _ -> CompletableFuture.completedFuture(null);
            case MetadataCalls.Halted(String why) -> CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error(why));
            case MetadataCalls.Changed(MetadataCalls.Stamp stamp, byte[] bytes) ->
                storeAndAdopt(stamp, Codec.of(ClusterState.class).decode(bytes));
            case MetadataCalls.Patched(MetadataCalls.Stamp stamp, byte[] bytes) ->
                storeAndAdopt(stamp, Codec.of(StateDelta.class).decode(bytes).applyTo(base.state()));
            case MetadataCalls.NameTaken(String address) -> {
                // Nothing is unsafe without this, but a copy of the disk that an operator goes on with then lacks less.
                writeLease.giveBack();
                if (nameRefusals > MAX_NAME_REFUSALS) {
                    refused.complete("another node named " + self.name() + " is running at " + address);
                }
                yield CompletableFuture.completedFuture(null);
            }
        };
    }

    private CompletableFuture<Void> storeAndAdopt(MetadataCalls.Stamp stamp, ClusterState next) {
        if (next.version() <= state().version()) {
            return CompletableFuture.completedFuture(null);
        }
        // On such a leader's word, this node would delete the replicas that it has been given since.
        if (voters.get().filter(known -> known.hasOutgrown(next.metadata())).isPresent()) {
            throw ErrorCode.UNAVAILABLE.error("the node asked leads alone, from before the cluster grew");
        }
        return keeper.keep(next).thenRunAsync(() -> adopt(stamp, next), scheduler);
    }

    private void adopt(MetadataCalls.Stamp stamp, ClusterState next) {
        if (next.version() > state().version()) {
            formerNames.note(state(), next);
            cutSightings.note(next, polledNanos);
            lastRevocation = mayRevoke(state(), next) ? next.version() : lastRevocation;
            versionedState = new VersionedState(stamp, next);
            listeners.forEach(listener -> listener.accept(next));
            NodeInfo listed = next.nodes().get(self.name());
            if (!joined.isDone()
                    && listed != null
                    && listed.withDraining(false)
                            .withSupplanting(false)
                            .withoutMostGroups()
                            .equals(self().withoutMostGroups())) {
                joined.complete(null);
            }
        }
    }

    /** A user may have come and gone in the states that this node has missed. */
    private static boolean mayRevoke(ClusterState before, ClusterState next) {
        return next.version() != before.version() + 1
                || !next.users().equals(before.users())
                || !next.roles().entrySet().containsAll(before.roles().entrySet());
    }

    /** The leader hears of it with each poll from now on. */
    public void report(Optional<DiskRoom> measured) {
        room = measured;
    }

    @Override
    public void wishFor(Set<UUID> indices) {
        wishes = indices;
    }

    public Optional<DiskRoom> reportedRoom() {
        return room;
    }

    /** Likewise. See {@link MetadataCalls.Poll#stalled}. */
    public void reportStalled(Set<UUID> groups) {
        stalled = groups;
    }

    /** Likewise. See {@link MetadataCalls.Poll#failingMillis}. */
    public void reportFailing(Map<UUID, Long> millisByGroup) {
        failingMillis = millisByGroup;
    }

    /** See {@link MetadataCalls.Answer#shunned}. */
    public List<String> shunned() {
        return shunned;
    }
}
