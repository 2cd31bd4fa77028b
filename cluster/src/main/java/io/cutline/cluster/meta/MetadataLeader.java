package io.cutline.cluster.meta;

import io.cutline.cluster.disk.DiskRoom;
import io.cutline.cluster.placement.Destinations;
import io.cutline.cluster.placement.Disks;
import io.cutline.cluster.placement.Guests;
import io.cutline.cluster.placement.Outages;
import io.cutline.cluster.placement.PlacementPlanner;
import io.cutline.cluster.placement.Rooms;
import io.cutline.cluster.placement.StalledIndices;
import io.cutline.cluster.ticket.TicketLine;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.OrderedSteps;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.settings.NodeSetting;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.Holder;
import io.cutline.metadata.LeaderTime;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.OtherClocks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The work of the metadata's leader in one term: spreading the state, watching the nodes, finishing deletions, and planning. It runs on the scheduler's thread. */
final class MetadataLeader {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataLeader.class);
    private static final long PAUSED_NANOS = Duration.ofSeconds(1).toNanos();

    static final Duration TICK = Duration.ofMillis(100);

    /** Any two changes conflict. */
    private static final int[] ONE_KEY = {1};

    /** A call that is answered once {@code ready} holds, or at its deadline. */
    private record Held(BooleanSupplier ready, long deadlineNanos, CompletableFuture<Rpc.Empty> released) {
        boolean releaseIfDue(long nowNanos) {
            return (nowNanos - deadlineNanos >= 0 || ready.getAsBoolean()) && released.complete(Rpc.Empty.INSTANCE);
        }
    }

    private record Logged(LeaderTime expires, CompletableFuture<?> outcome) {}

    private record NextCheck(CompletableFuture<Void> due, CompletableFuture<Boolean> confirmed) {}

    private record PlanInput(long version, PlacementPlanner.Conditions conditions) {}

    private final MetadataReplica replica;
    private final long term;
    private final Scheduler scheduler;
    private final TicketLine line;
    private final OrderedSteps logging;
    private final Duration rebuildAfter;
    private final Absences absences;
    private final RandomGenerator random;
    private final long reign;
    private final Continuity continuity;
    private final Heartbeats heartbeats;
    private final Grants grants;
    private final OtherClocks otherClocks;
    private final StalledIndices stalledIndices;
    private final Outages.Watch outages;
    private final Destinations destinations = new Destinations();
    private final MassSilence unrest = new MassSilence();
    private final StateHistory stateHistory = new StateHistory();
    private final List<Held> polls = new ArrayList<>();
    private final List<Held> spreads = new ArrayList<>();
    /** By request. Its first entry decides it. */
    private final Map<UUID, Logged> undecided = new HashMap<>();

    private CompletableFuture<?> proposal = CompletableFuture.completedFuture(null);
    private Optional<PlanInput> needsNoPlan = Optional.empty();
    private Disks disks = Disks.SOUND;
    private long lastTickNanos;
    private long reviewedNanos;
    private long listedNanos;
    private long planFromNanos;
    private long refilledNanos;
    private int answersLeft;

    /** The check of leadership that calls are waiting for, and the one after it, which later ones share. */
    private CompletableFuture<Boolean> check = CompletableFuture.completedFuture(true);

    private Optional<NextCheck> nextCheck = Optional.empty();

    MetadataLeader(
            MetadataReplica replica,
            long term,
            Scheduler scheduler,
            Duration rebuildAfter,
            Absences absences,
            PendingActs acts,
            Duration writeLease,
            RandomGenerator random,
            StateKeeper keeper,
            OtherClocks otherClocks) {
        this.otherClocks = otherClocks;
        this.replica = replica;
        this.term = term;
        this.scheduler = scheduler;
        line = new TicketLine(scheduler, _ -> true);
        logging = new OrderedSteps(scheduler);
        this.rebuildAfter = rebuildAfter;
        outages = new Outages.Watch(rebuildAfter);
        this.absences = absences;
        this.random = random;
        lastTickNanos = scheduler.nanoTime();
        reviewedNanos = lastTickNanos;
        listedNanos = lastTickNanos;
        planFromNanos = lastTickNanos;
        refilledNanos = lastTickNanos;
        reign = random.nextLong(1, Long.MAX_VALUE);
        continuity = new Continuity(replica, term, keeper, lastTickNanos);
        heartbeats = new Heartbeats(lastTickNanos);
        grants = new Grants(writeLease, lastTickNanos, scheduler.awakeClock()::at, otherClocks, acts);
        stalledIndices = new StalledIndices(random);
        answersLeft = answersPerTick();
    }

    boolean stillLeads() {
        return replica.leadingTerm().equals(OptionalLong.of(term));
    }

    /** Until the first voters are recorded, the state would tell every node that there are none. */
    boolean isReady() {
        return replica.state().version() > 0 && continuity.holds(scheduler.nanoTime());
    }

    Continuity continuity() {
        return continuity;
    }

    CompletableFuture<MetadataCalls.Answer> poll(MetadataCalls.Poll poll) {
        long now = scheduler.nanoTime();
        Optional<String> rival = heartbeats.rival(poll.node(), replica.state(), now);
        if (rival.isPresent()) {
            return CompletableFuture.completedFuture(MetadataCalls.Answer.turningAway(
                    new MetadataCalls.NameTaken(rival.get()), !grants.wasLatelyConfirmed(now)));
        }
        heartbeats.heard(poll, now);
        grants.asked(Holder.of(poll.node()), poll.held().version(), poll.closed());
        boolean isSmall = MembershipTimeouts.of(replica.state()).reviewGap().isZero();
        if (isSmall) {
            releaseSpreads();
        }
        Held held = held(() -> replica.state().version() > poll.held().version(), Duration.ofMillis(poll.holdMillis()));
        if (poll.holdMillis() == 0) {
            // It came in a bundle, and its answer is no message of its own. In the queue it would hold up all the
            // others.
            held.released().complete(Rpc.Empty.INSTANCE);
        } else if (!answer(held, now)) {
            polls.add(held);
        }
        CompletableFuture<Boolean> confirmation =
                isSmall ? sharedCheck() : nextCheck().confirmed();
        return held.released().thenCompose(_ -> confirmation).thenApply(confirmed -> answerTo(poll, now, confirmed));
    }

    CompletableFuture<Rpc.Empty> hearOf(MetadataCalls.Word word) {
        heartbeats.heardOf(word.node(), replica.state(), scheduler.nanoTime());
        return CompletableFuture.completedFuture(Rpc.Empty.INSTANCE);
    }

    private MetadataCalls.Answer answerTo(MetadataCalls.Poll poll, long askedNanos, boolean confirmed) {
        ClusterState state = stateToGive();
        // A replica that leads alone from an old disk is its own quorum, but it is behind its callers.
        boolean behind = state.version() < poll.held().version();
        Grants.Grant grant =
                behind ? Grants.Grant.NONE : grants.grant(Holder.of(poll.node()), askedNanos, confirmed, state);
        return new MetadataCalls.Answer(
                stateHistory.stateUpdateFor(poll.held(), state),
                grant.queries().toMillis(),
                grant.writes().toMillis(),
                behind || !grants.wasLatelyConfirmed(askedNanos),
                Optional.of(time()),
                disks.shunned(),
                true);
    }

    private LeaderTime time() {
        return timeAt(scheduler.nanoTime());
    }

    private LeaderTime timeAt(long nanos) {
        return new LeaderTime(reign, otherClocks.withLosses(nanos));
    }

    /** The metadata may have halted while a call was held. A node that stored that state would be a witness against the true history. */
    private ClusterState stateToGive() {
        return Optional.of(replica.state())
                .filter(state -> state.history().witnesses().isEmpty())
                .orElseThrow(MetadataLeader::deposed);
    }

    private boolean answer(Held poll, long now) {
        boolean answered = answersLeft > 0 && poll.releaseIfDue(now);
        answersLeft -= answered ? 1 : 0;
        return answered;
    }

    /** It begins after this call. Small voters could not bear a round of messages for each of hundreds of callers. */
    private CompletableFuture<Boolean> sharedCheck() {
        NextCheck next = nextCheck();
        check.whenComplete((_, _) -> next.due().complete(null));
        return next.confirmed();
    }

    /** It begins within a tick, and ends on the scheduler's thread. */
    private NextCheck nextCheck() {
        if (nextCheck.isEmpty()) {
            CompletableFuture<Void> due = new CompletableFuture<>();
            Scheduler.Timer limit = scheduler.schedule(TICK, () -> due.complete(null));
            due.thenRun(limit::cancel);
            nextCheck = Optional.of(new NextCheck(due, due.thenComposeAsync(_ -> beginCheck(), scheduler)));
        }
        return nextCheck.get();
    }

    private CompletableFuture<Boolean> beginCheck() {
        long now = scheduler.nanoTime();
        nextCheck = Optional.empty();
        check = replica.raft().confirmLeadership(term);
        return check.thenApplyAsync(
                confirmed -> {
                    if (confirmed) {
                        grants.confirmed(now);
                    }
                    return confirmed;
                },
                scheduler);
    }

    /** It waits for entries whose senders may have given up, or a later request could be answered as if they were never to be. */
    CompletableFuture<MetadataCalls.StateUpdate> sync(MetadataCalls.Stamp held) {
        long cameNanos = scheduler.nanoTime();
        return sharedCheck()
                .thenAccept(MetadataLeader::requireConfirmed)
                .thenCompose(_ -> otherClocks.vouchIfInReach(cameNanos))
                .thenComposeAsync(_ -> decisionsDueBy(timeAt(cameNanos)), scheduler)
                .thenApplyAsync(_ -> stateHistory.stateUpdateFor(held, stateToGive()), scheduler);
    }

    private CompletableFuture<Void> decisionsDueBy(LeaderTime time) {
        return CompletableFuture.allOf(undecided.values().stream()
                .filter(logged -> !time.isBefore(logged.expires()))
                .map(Logged::outcome)
                .toArray(CompletableFuture<?>[]::new));
    }

    private static void requireConfirmed(boolean confirmed) {
        if (!confirmed) {
            throw deposed();
        }
    }

    CompletableFuture<MetadataCalls.Reserved> reserve(MetadataCalls.Reservation asked) {
        line.reserve(asked.request(), ONE_KEY, asked.roundTripNanos());
        return CompletableFuture.completedFuture(new MetadataCalls.Reserved(line.count(), time()));
    }

    CompletableFuture<MetadataMachine.Outcome> propose(MetadataCalls.Proposal proposed) {
        MetadataMachine.Request request = proposed.request();
        return line.enter(request.id(), proposed.ticket().number(), ONE_KEY, () -> logOnceVouched(request))
                // Not a refusal, which would say that no earlier attempt was applied.
                .orElseThrow(() -> ErrorCode.UNAVAILABLE.error("another change has come since this one's ticket"));
    }

    CompletableFuture<MetadataMachine.Outcome> submit(MetadataMachine.Request request) {
        return MetadataCalls.takesATicket(request.command())
                ? line.enterUnchecked(request.id(), ONE_KEY, () -> logOnceVouched(request))
                : logOnceVouched(request);
    }

    private CompletableFuture<MetadataMachine.Outcome> logOnceVouched(MetadataMachine.Request request) {
        return logging.after(otherClocks.vouchForLeader(scheduler.nanoTime(), sharedCheck()), vouched -> {
            requireConfirmed(vouched && stillLeads() && isReady());
            return logIfLive(request);
        });
    }

    /** One thread looks at the clock and queues the entry, so no pause between the two lets a later request pass. */
    private CompletableFuture<MetadataMachine.Outcome> logIfLive(MetadataMachine.Request request) {
        if (request.expires().filter(end -> !time().isBefore(end)).isPresent()) {
            // Not a refusal, which would say that no earlier attempt was applied.
            throw ErrorCode.UNAVAILABLE.error("the change has expired, or was meant for another leader");
        }
        if (continuity.forbids(request.command(), scheduler.nanoTime())) {
            return CompletableFuture.completedFuture(
                    new MetadataMachine.Refused(ErrorCode.UNAVAILABLE, "not every node has been heard"));
        }
        CompletableFuture<MetadataMachine.Outcome> outcome =
                log(request.id(), request.command(), request.resentAfter());
        request.expires()
                .ifPresent(end -> undecided.putIfAbsent(
                        request.id(), new Logged(end, outcome.thenRunAsync(() -> {}, scheduler))));
        return outcome.copy();
    }

    private CompletableFuture<MetadataMachine.Outcome> log(UUID id, Command command, long resentAfter) {
        return replica.submit(term, new MetadataMachine.Request(id, command, reign, Optional.empty(), resentAfter));
    }

    CompletableFuture<Rpc.Empty> spread(long version) {
        return spreadUntil(() -> heartbeats.allResponsiveHave(version, replica.state(), scheduler.nanoTime()));
    }

    CompletableFuture<Boolean> spreadToLeased(long version) {
        return whether(() -> grants.queriesGoBy(version, replica.state(), scheduler.nanoTime()));
    }

    CompletableFuture<Boolean> spreadToWriters(MetadataCalls.News news) {
        return whether(() -> grants.writesGoBy(news, replica.state(), scheduler.nanoTime()));
    }

    private CompletableFuture<Boolean> whether(BooleanSupplier known) {
        return spreadUntil(known).thenApply(_ -> known.getAsBoolean());
    }

    private CompletableFuture<Rpc.Empty> spreadUntil(BooleanSupplier ready) {
        Held held = held(ready, MetadataCalls.SPREAD_LIMIT);
        spreads.add(held);
        releaseSpreads();
        return held.released();
    }

    private Held held(BooleanSupplier ready, Duration limit) {
        return new Held(ready, scheduler.nanoTime() + limit.toNanos(), new CompletableFuture<>());
    }

    private void releaseSpreads() {
        spreads.removeIf(held -> held.releaseIfDue(scheduler.nanoTime()));
    }

    /** Called often, and whenever the state has changed. */
    void tick() {
        long now = scheduler.nanoTime();
        if (now - lastTickNanos > PAUSED_NANOS) {
            heartbeats.listenAfresh(now);
        }
        lastTickNanos = now;
        undecided.values().removeIf(logged -> logged.outcome().isDone());
        if (now - refilledNanos >= TICK.toNanos()) {
            refilledNanos = now;
            answersLeft = answersPerTick();
        }
        polls.removeIf(held -> answer(held, now));
        if (now - reviewedNanos
                >= MembershipTimeouts.of(replica.state()).reviewGap().toNanos()) {
            reviewedNanos = now;
            review(now);
        }
    }

    private int answersPerTick() {
        return MembershipTimeouts.of(replica.state()).answersPerSecond()
                / (int) Duration.ofSeconds(1).dividedBy(TICK);
    }

    private void review(long now) {
        releaseSpreads();
        if (proposal.isDone()) {
            nextCommand(replica.state(), now)
                    .ifPresent(command -> proposal = log(new UUID(random.nextLong(), random.nextLong()), command, 0));
        }
    }

    private Optional<Command> nextCommand(ClusterState state, long now) {
        if (state.version() == 0) {
            return Optional.of(new Command.SetVoters(replica.asFounded(), 0));
        }
        if (!continuity.holds(now)) {
            // No poll is taken meanwhile.
            heartbeats.listenAfresh(now);
            return continuity.due();
        }
        unrest.note(heartbeats.silent(state, now), now);
        List<NodeInfo> corrections = heartbeats.corrections(state, now);
        if (!corrections.isEmpty()) {
            if (now - listedNanos < MembershipTimeouts.of(state).listingGap().toNanos()) {
                return Optional.empty();
            }
            listedNanos = now;
            corrections.forEach(
                    node -> LOG.info("Node {} at {} is {}", node.name(), node.transport(), node.up() ? "up" : "down"));
            return Optional.of(new Command.SeeNodes(corrections));
        }
        Optional<Command> due = grants.due(state, now);
        if (due.isPresent()) {
            return due;
        }
        Set<UUID> doubtful = replica.doubtfulGroups().epochs(now).keySet();
        boolean starved = unrest.prevailsAmong(state.nodes().size(), now);
        // A starved node is late with its disk's probe too.
        Set<String> badDisks = starved ? Set.of() : heartbeats.withBadDisks(state);
        List<GroupChange> replacements = stalledIndices.replacements(state, doubtful, badDisks, now);
        if (!replacements.isEmpty()) {
            return Optional.of(announced(replacements));
        }
        disks = heartbeats.disks(rebuildAfter, state, now);
        Map<String, DiskRoom> rooms = heartbeats.rooms(state);
        PlanInput input = new PlanInput(
                state.version(),
                new PlacementPlanner.Conditions(
                        heartbeats.goneFor(rebuildAfter, absences, state, now),
                        outages.look(
                                state, heartbeats.goneFor(NodeSetting.ZONE_WAIT.time(), absences, state, now), now),
                        doubtful,
                        starved,
                        Rooms.thatMatter(rooms),
                        heartbeats.stalledGroups(state),
                        disks));
        Guests guests = new Guests(state, input.conditions(), heartbeats.wishes(), rooms);
        List<GroupChange> changes = guests.departures();
        if (changes.isEmpty() && !needsNoPlan.equals(Optional.of(input))) {
            if (now - planFromNanos < 0) {
                return Optional.empty();
            }
            changes = plan(state, input.conditions());
            planFromNanos = now
                    + MembershipTimeouts.of(state)
                            .planningGap(scheduler.nanoTime() - now)
                            .toNanos();
            needsNoPlan = changes.isEmpty() ? Optional.of(input) : needsNoPlan;
        }
        changes = changes.isEmpty() ? guests.arrivals() : changes;
        return changes.isEmpty() ? Optional.empty() : Optional.of(announced(changes));
    }

    private static Command announced(List<GroupChange> changes) {
        changes.forEach(change -> LOG.info(
                "Group {} on {} should be on {}",
                change.from().id(),
                change.from().readers(),
                change.to().planned()));
        return new Command.ChangeGroups(
                changes.stream().map(GroupChange::asNewPlan).toList());
    }

    /**
     * A node that cannot write is up for its clients, but down for the planner: it is given nothing, and counts in no majority. If an
     * operator drains it, the groups that need it try to move all the same, since their logs may have room for that.
     */
    private List<GroupChange> plan(ClusterState state, PlacementPlanner.Conditions conditions) {
        Map<String, NodeInfo> nodes = new TreeMap<>(state.nodes());
        nodes.replaceAll((name, node) -> conditions.gone().contains(name) && !node.draining() ? node.asDown() : node);
        List<GroupChange> changes = Guests.hiddenFrom(
                plain -> PlacementPlanner.plan(plain, conditions, destinations, random), state.withNodes(nodes));
        return state.awaitsSecondVoter()
                ? changes.stream()
                        .filter(change -> change.from().equals(state.metadata()))
                        .toList()
                : changes;
    }

    void resign() {
        Stream.concat(polls.stream(), spreads.stream())
                .forEach(held -> held.released().completeExceptionally(deposed()));
    }

    static CutlineException deposed() {
        return ErrorCode.UNAVAILABLE.error("the node asked does not lead the metadata");
    }
}
