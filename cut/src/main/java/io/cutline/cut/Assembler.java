package io.cutline.cut;

import io.cutline.cluster.data.ReplyGates;
import io.cutline.core.rpc.Scheduler;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.LeaderTime;
import io.cutline.metadata.MetadataBlob;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.Timings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles and publishes cuts for one term of the metadata's leader. Runs only on the scheduler's thread.
 *
 * <p>A round has the gates closed, and its instant is when the replies are in. Then it has them opened, and each leader answers for the
 * time between the two. So messages place the instant, and clocks only say when to begin and how long to wait.
 *
 * <p>Rounds overlap, so a slow node makes cuts older and not fewer. Instants only rise: a new assembler starts after
 * every earlier cut was logged, and a deposed one can log no more.
 */
final class Assembler {
    private static final Logger LOG = LoggerFactory.getLogger(Assembler.class);

    /** How old a cut is before nodes are told of it. By the beat that does so, healthy followers have applied what it holds. */
    private static final long SETTLED_NANOS = Duration.ofMillis(150).toNanos();

    /**
     * How long cuts wait for a silent group before they leave its index out. An election takes less. A connection that has
     * read a cut without an index cannot go back to an older cut with it, so leaving one out has a price too.
     */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

    /** A slow node's groups may each be heard, and yet never all in one round. A round this old waits for them no longer. */
    private static final long OVERDUE_NANOS =
            CutCalls.ROUND_LIMIT.minusMillis(500).toNanos();

    /** A round that gets whole at the last moment is dropped before the next one does. */
    private static final long NEXT_WHOLE_WITHIN_NANOS = Duration.ofMillis(250).toNanos();

    /**
     * An index that has been in no cut for this long, as after a failover, has no time left to wait for a slow one. Whole rounds
     * alone, however late, leave no such gap.
     */
    private static final long STARVED_NANOS =
            CutCalls.ROUND_LIMIT.plusMillis(150).toNanos();

    /** About how long it takes to replace an assembler. */
    private static final long FAILOVER_NANOS = Duration.ofMillis(2500).toNanos();

    private static final long REPORT_SILENCE_AFTER_NANOS =
            Duration.ofMillis(500).toNanos();

    private final long term;
    private final Branches branches;
    private final Bracketing bracketing;
    private final ReplyGates gates;
    private final Scheduler scheduler;
    private final MetadataView catalog;
    private final MetadataBlob metadataBlob;

    private final Map<UUID, Long> groupHeardNanos = new HashMap<>();
    /** By index, the instant of the last round that was published with it. */
    private final Map<UUID, Long> coveredInstants = new HashMap<>();

    private final Set<UUID> vouchedGroups = new HashSet<>();
    private final Set<UUID> unprovenGroups = new LinkedHashSet<>();
    private final Bracketing.Rounds bracketed = new Bracketing.Rounds();
    private final Deque<Round> rounds = new ArrayDeque<>();

    /** The cuts that the next beat spreads. They take its routes, since one that has been given up gets no more beats. */
    private final List<DatedCut> settled = new ArrayList<>();

    private Ledger ledger;
    /** A node may come to lead the metadata before its own catalog has caught up with it. */
    private CompletableFuture<ClusterState> catalogCaughtUp;

    private final long beganNanos;
    private long publishedInstant;
    /** When a round last got an answer that left it whole. */
    private long gotWholeNanos;

    /** Of the metadata when the last cut was logged, or this began. Beside a slow disk, this node's catalog is behind that. */
    private long postedVersion;

    /** How long a round waits for a node that is later than usual. */
    private long graceNanos;

    private CutCalls.Troubles troubles;
    private Map<UUID, LeaderTime> givenUp = Map.of();
    private boolean hasBeatSinceTick;
    private boolean posting;

    Assembler(
            long term,
            Branches branches,
            Bracketing bracketing,
            ReplyGates gates,
            Scheduler scheduler,
            MetadataView catalog,
            MetadataBlob metadataBlob) {
        this.bracketing = bracketing;
        this.gates = gates;
        this.term = term;
        this.branches = branches;
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.metadataBlob = metadataBlob;
        this.ledger = Ledger.read(metadataBlob.current()).resumedIn(metadataBlob.cutIds());
        this.postedVersion = metadataBlob.stateVersion();
        this.catalogCaughtUp = catalog.sync();
        this.beganNanos = scheduler.nanoTime();
        this.publishedInstant = gates.now();
        this.gotWholeNanos = beganNanos;
    }

    long term() {
        return term;
    }

    void tick() {
        ClusterState state = catalog.state();
        long now = scheduler.nanoTime();
        rounds.removeIf(round -> now - round.instant() > CutCalls.ROUND_LIMIT.toNanos());
        agreeOnLosses(state);
        troubles = new CutCalls.Troubles(
                silentGroups(state, now), lostEpochs(state), new LinkedHashSet<>(unprovenGroups), givenUp);
        // A cluster that is forming has enough to do, and no cuts to make.
        List<String> nodes = openIndices(state).isEmpty()
                ? List.of()
                : List.copyOf(state.nodes().keySet());

        gates.noteBracketing(branches.reachAnEarlierBuild());
        if (gates.areInForce()) {
            bracketed.drop();
            beginRound(nodes, Timings.of(state));
        } else {
            for (Round round : bracketed.due(now, Timings.of(state), metadataVersion())) {
                bracketing.ask(nodes, round.instant(), round.instant(), listenerOf(round));
            }
            bracketing.pursue();
            beat(nodes);
        }
        publishNewest();
    }

    /** Until it has caught up, its catalog's version could be below that of an earlier assembler's cuts. */
    private long metadataVersion() {
        boolean caughtUp = catalogCaughtUp.state() == Future.State.SUCCESS;
        return Math.max(postedVersion, caughtUp ? catalog.state().version() : 0);
    }

    private void beginRound(List<String> nodes, Timings timings) {
        // While rounds wait for a slow node, earlier ones must still get their answers, and their cuts be spread.
        if (!hasBeatSinceTick) {
            beat(nodes);
        }
        hasBeatSinceTick = false;
        long grace = Math.clamp(
                graceNanos, timings.leastGrace().toNanos(), timings.mostGrace().toNanos());
        ReplyGates.Gate gate = new ReplyGates.Gate(term, gates.now());
        branches.close(nodes, gate, grace).thenAccept(turnout -> {
            graceNanos = turnout.missedLeader() ? 2 * grace : grace - Math.ceilDiv(grace, timings.graceDecay());
            givenUp = turnout.givenUp();
            troubles = troubles.withGivenUp(givenUp);
            long version = metadataVersion();
            Round round = new Round(gates.now(), version);
            branches.open(nodes, gate, OptionalLong.of(round.instant()), listenerOf(round));
            beat(nodes);
            hasBeatSinceTick = true;
        });
    }

    private void beat(List<String> nodes) {
        settled.forEach(cut -> branches.publish(nodes, cut.cut(), cut.beforeNanos()));
        settled.clear();
        branches.beat(nodes, troubles, branches.beatEvery().toNanos() * 7 / 10);
    }

    /** A loss that the cuts have shown stops the documents too, and one that a learner has shown stops the cuts. */
    private void agreeOnLosses(ClusterState state) {
        for (IndexInfo index : openIndices(state)) {
            if (ledger.hasEnded(index) && !index.lostWrites()) {
                metadataBlob.noteLoss(term, index);
            } else if (index.lostWrites() && !ledger.hasEnded(index)) {
                ledger = ledger.ending(index);
            }
        }
    }

    private Map<UUID, Long> silentGroups(ClusterState state, long now) {
        List<UUID> groups = openIndices(state).stream()
                .flatMap(index -> index.groups().stream())
                .map(GroupInfo::id)
                .toList();
        groupHeardNanos.keySet().retainAll(new HashSet<>(groups));
        vouchedGroups.retainAll(groupHeardNanos.keySet());
        unprovenGroups.retainAll(groupHeardNanos.keySet());
        // No earlier assembler has waited for a new index.
        openIndices(state).stream()
                .filter(index -> !ledger.highest().containsKey(index.uuid()))
                .forEach(index -> index.groups().forEach(group -> groupHeardNanos.putIfAbsent(group.id(), now)));
        Map<UUID, Long> silent = new LinkedHashMap<>();
        for (UUID group : groups) {
            long silence = now - heardNanos(group);
            if (silence > REPORT_SILENCE_AFTER_NANOS) {
                silent.put(group, Duration.ofNanos(silence).toMillis());
            }
        }
        return silent;
    }

    private Map<UUID, Integer> lostEpochs(ClusterState state) {
        return openIndices(state).stream()
                .filter(ledger::hasEnded)
                .collect(Collectors.toMap(IndexInfo::uuid, IndexInfo::epoch));
    }

    /** A group not yet heard gets half the patience, as the last assembler's failure may have used up the rest. */
    private long heardNanos(UUID group) {
        return groupHeardNanos.computeIfAbsent(group, _ -> scheduler.nanoTime() - PATIENCE_NANOS / 2);
    }

    /** Takes a round among those under way, and gives what is to hear its answers. */
    private Consumer<CutCalls.Answers> listenerOf(Round round) {
        rounds.addLast(round);
        Ledger whenAsked = ledger;
        return answers -> {
            if (!answers.groups().isEmpty()) {
                round.add(answers);
                endEpochsWithLosses(whenAsked, round, answers.groups()::containsKey);
                // A group that always answers for rounds that are gone is as good as silent, and must not be waited
                // for.
                if (rounds.contains(round)) {
                    heard(round, answers.groups().keySet());
                }
            }
        };
    }

    private void heard(Round round, Set<UUID> groups) {
        vouchedGroups.addAll(groups);
        groups.forEach(group -> groupHeardNanos.put(group, scheduler.nanoTime()));
        if (isWhole().test(round)) {
            gotWholeNanos = scheduler.nanoTime();
        }
        publishNewest();
    }

    /** The next post stores the verdict, so it stands for good. Every cut in {@code earlier} must be from before the round's instant. */
    private void endEpochsWithLosses(Ledger earlier, Round round, Predicate<UUID> groups) {
        for (IndexInfo index : openIndices(catalog.state())) {
            for (int place = 0; place < index.groups().size(); place++) {
                UUID group = index.groups().get(place).id();
                if (groups.test(group) && earlier.showsLoss(index, place, round) && !ledger.hasEnded(index)) {
                    LOG.error(
                            "Group {} of index [{}] has lost writes. It serves nothing until an operator accepts that",
                            group,
                            index.name());
                    ledger = ledger.ending(index);
                } else if (groups.test(group) && earlier.needsWholeLineage(index, place, round)) {
                    round.withdraw(index.groups().get(place));
                    unprovenGroups.add(group);
                }
            }
        }
    }

    private void publishNewest() {
        if (posting) {
            return;
        }
        ClusterState state = catalog.state();
        List<IndexInfo> indices = openIndices(state);
        Predicate<Round> isWhole = isWhole();
        // While rounds do get whole, however late, publishing them sooner would leave a slow index out of every cut.
        Predicate<Round> isReady =
                doRoundsGetWhole(isWhole) ? isWhole : round -> scheduler.nanoTime() - round.instant() > OVERDUE_NANOS;
        rounds.reversed().stream()
                .filter(round -> round.instant() > publishedInstant)
                .filter(isReady)
                .filter(round -> indices.stream().anyMatch(round::isComplete))
                .findFirst()
                .or(() -> oldestWithStarved(indices))
                .ifPresent(round -> publish(round, state));
    }

    /** A whole round stops counting shortly before it is dropped, which leaves time to log and spread the next cut. */
    private boolean doRoundsGetWhole(Predicate<Round> isWhole) {
        long now = scheduler.nanoTime();
        return now - gotWholeNanos < NEXT_WHOLE_WITHIN_NANOS
                || rounds.stream()
                        .filter(round ->
                                now - round.instant() < CutCalls.ROUND_LIMIT.toNanos() - NEXT_WHOLE_WITHIN_NANOS)
                        .anyMatch(isWhole);
    }

    /** The oldest, so that a slow index can still be in those that follow. And none so young that it may yet be whole in time. */
    private Optional<Round> oldestWithStarved(List<IndexInfo> indices) {
        long now = scheduler.nanoTime();
        List<IndexInfo> starved = indices.stream()
                .filter(index ->
                        now - coveredInstants.getOrDefault(index.uuid(), beganNanos - FAILOVER_NANOS) > STARVED_NANOS)
                .toList();
        return rounds.stream()
                .filter(round -> round.instant() > publishedInstant)
                .filter(round -> now - round.instant() > REPORT_SILENCE_AFTER_NANOS)
                .filter(round -> starved.stream().anyMatch(round::isComplete))
                .findFirst();
    }

    private Predicate<Round> isWhole() {
        List<IndexInfo> awaited = openIndices(catalog.state()).stream()
                .filter(this::isWorthWaitingFor)
                .toList();
        return round -> awaited.stream().allMatch(round::isComplete);
    }

    /** A new index holds up no other while its groups open and elect their leaders. */
    private boolean isWorthWaitingFor(IndexInfo index) {
        boolean hasBegun = ledger.highest().containsKey(index.uuid())
                || index.groups().stream().allMatch(group -> vouchedGroups.contains(group.id()));
        return hasBegun
                && index.groups().stream()
                        .allMatch(group -> scheduler.nanoTime() - heardNanos(group.id()) < PATIENCE_NANOS);
    }

    private void publish(Round round, ClusterState state) {
        // An earlier round may have been published since this one was asked.
        endEpochsWithLosses(ledger, round, _ -> true);
        List<IndexInfo> covered = openIndices(state).stream()
                .filter(index -> round.isComplete(index) && !ledger.hasEnded(index))
                .toList();
        Map<UUID, Cut.Numbers> answers = new LinkedHashMap<>();
        covered.forEach(index -> answers.put(index.uuid(), round.numbers(index)));
        covered.forEach(index -> index.groups().forEach(group -> unprovenGroups.remove(group.id())));
        Cut cut = ledger.next(answers).after(round.metadataVersion());
        // Even a post that fails may take effect, so its id and numbers are spent.
        ledger = pruned(ledger.with(cut).marking(covered, round));
        publishedInstant = round.instant();
        openIndices(state).stream()
                .filter(round::isComplete)
                .forEach(index -> coveredInstants.put(index.uuid(), publishedInstant));
        coveredInstants.keySet().retainAll(ledger.highest().keySet());
        posting = true;
        metadataBlob
                .post(term, ledger.toBytes())
                .whenCompleteAsync(
                        (version, failure) -> {
                            posting = false;
                            if (failure == null) {
                                postedVersion = version;
                                spreadOnceSettled(cut.postedIn(version), round.instant());
                            }
                        },
                        scheduler);
    }

    private void spreadOnceSettled(Cut cut, long instant) {
        scheduler.schedule(
                Duration.ofNanos(SETTLED_NANOS - Math.min(gates.now() - instant, SETTLED_NANOS)),
                () -> settled.add(new DatedCut(cut, instant)));
    }

    private Ledger pruned(Ledger full) {
        if (catalogCaughtUp.isCompletedExceptionally()) {
            catalogCaughtUp = catalog.sync();
        }
        return catalogCaughtUp.state() == Future.State.SUCCESS ? full.prunedTo(catalog.state()) : full;
    }

    private static List<IndexInfo> openIndices(ClusterState state) {
        return state.indices().values().stream().filter(IndexInfo::open).toList();
    }
}
