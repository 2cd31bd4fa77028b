package io.cutline.cut;

import io.cutline.cluster.data.LedgerChecks;
import io.cutline.cluster.data.LocalShards;
import io.cutline.cluster.data.ReplyGates;
import io.cutline.cluster.data.Timeline;
import io.cutline.cluster.data.Timelines;
import io.cutline.cluster.write.GivenUpWrites;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataBlob;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.OtherClocks;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.relay.Tree;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** One node's part in cuts. It answers the assembler, is the assembler while it leads the metadata, and serves queries. */
public final class CutService implements Cuts {
    private static final Duration MAX_VISIBILITY_WAIT = Duration.ofSeconds(5);
    private static final Duration STAND_BY_EVERY = Duration.ofMillis(500);
    private static final CompletableFuture<Rpc.Empty> DONE = CompletableFuture.completedFuture(Rpc.Empty.INSTANCE);

    private final Transport transport;
    private final Scheduler scheduler;
    private final MetadataView catalog;
    private final MetadataBlob metadataBlob;
    private final Timelines timelines;
    private final GivenUpWrites givenUp;
    private volatile Set<UUID> silentGroups = Set.of();
    private final CutBoard board;
    private final RecentCuts recent;
    private final CutRetention retention;
    private final Branches branches;
    private final Bracketing bracketing;
    private final ReplyGates gates;
    private final Echoes echoes;
    private final Arrivals arrivals;
    private final CheckedShards checkedShards;
    private final long clock;
    private volatile Set<UUID> unprovenGroups = Set.of();
    private Optional<Assembler> assembler = Optional.empty();

    public CutService(
            Transport transport,
            Scheduler scheduler,
            PeerHealth health,
            MetadataView catalog,
            MetadataBlob metadataBlob,
            Timelines timelines,
            GivenUpWrites givenUp,
            LocalShards shards,
            RandomGenerator random) {
        this(transport, scheduler, health, catalog, metadataBlob, timelines, givenUp, shards, random, Tree.DEFAULT);
    }

    CutService(
            Transport transport,
            Scheduler scheduler,
            PeerHealth health,
            MetadataView catalog,
            MetadataBlob metadataBlob,
            Timelines timelines,
            GivenUpWrites givenUp,
            LocalShards shards,
            RandomGenerator random,
            Tree tree) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.metadataBlob = metadataBlob;
        this.timelines = timelines;
        this.givenUp = givenUp;
        this.board = new CutBoard(scheduler, catalog);
        this.recent = new RecentCuts(transport, scheduler, catalog, board, tree);
        this.retention = new CutRetention(transport, scheduler, catalog, shards, board, recent, tree);
        this.gates = timelines.gates();
        this.branches = new Branches(transport, scheduler, health, catalog, tree, gates);
        this.bracketing = new Bracketing(branches, scheduler);
        this.echoes = new Echoes(scheduler);
        this.arrivals = new Arrivals(transport, scheduler, catalog, board, tree);
        this.checkedShards = new CheckedShards(shards, catalog, board);
        this.clock = random.nextLong();
    }

    /** A {@link LedgerChecks.Reader} for what the assembler posts. */
    public static Map<UUID, LedgerChecks.Floor> floorsIn(byte[] ledger) {
        return Ledger.read(ledger).floors();
    }

    /** Runs until the scheduler stops. */
    public void start() {
        if (gates.exist()) {
            transport.serve(CutCalls.CLOSE, (_, close) -> close(close));
        }
        transport.serve(CutCalls.BEAT, this::echo);
        transport.serve(CutCalls.RETAIN, (from, retain) -> {
            scheduler.execute(() -> retention.hear(from, retain));
            return DONE;
        });

        arrivals.serve();
        recent.serve();
        scheduler.repeat(branches::reviewBeat, this::tick);
        scheduler.repeat(STAND_BY_EVERY, this::standBy);
        scheduler.repeat(CutRetention.RENEW_EVERY, retention::renew);
        scheduler.repeat(CheckedShards.REVIEW_EVERY, checkedShards::review);
    }

    /** The shards that may be read at a cut. */
    public LocalShards shards() {
        return checkedShards;
    }

    private void tick() {
        board.review();
        OptionalLong leading = metadataBlob.leadingTerm();
        if (leading.isEmpty()) {
            assembler = Optional.empty();
        } else if (assembler.isEmpty() || assembler.get().term() != leading.getAsLong()) {
            assembler = Optional.of(
                    new Assembler(leading.getAsLong(), branches, bracketing, gates, scheduler, catalog, metadataBlob));
        }
        assembler.ifPresent(Assembler::tick);
    }

    private void standBy() {
        ClusterState state = catalog.state();
        if (assembler.isEmpty()
                && state.metadata().members().contains(transport.self())
                && state.indices().values().stream().anyMatch(IndexInfo::open)) {
            branches.standBy(List.copyOf(state.nodes().keySet()));
        }
    }

    /** A leaf replies on the caller's thread, since every gate that has closed waits for it. */
    private CompletableFuture<CutCalls.Closed> close(CutCalls.Close close) {
        CompletableFuture<CutCalls.Turnout> below = close.below().isEmpty()
                ? CompletableFuture.completedFuture(new CutCalls.Turnout(false, false, Map.of()))
                : DONE.thenComposeAsync(
                        _ -> branches.close(close.below(), close.gate(), close.graceNanos()), scheduler);
        return below.thenApply(turnout -> new CutCalls.Closed(
                reading(0, () -> gates.close(close.gate())),
                turnout.and(new CutCalls.Turnout(gates.hasLeader(), false, givenUp.nameInARound(silentGroups)))));
    }

    private CutCalls.Reading reading(long onwardNanos, LongSupplier place) {
        long nanos = scheduler.nanoTime();
        return new CutCalls.Reading(clock, nanos, onwardNanos, place.getAsLong() - nanos);
    }

    private CompletableFuture<CutCalls.Echo> echo(String parent, CutCalls.Beat beat) {
        long arrivedNanos = scheduler.nanoTime();
        // Before any gate opens, so that the replies which it releases come after every instant in question.
        long arrived = gates.now();
        beat.questions().forEach(question -> question.bracket().opens().ifPresent(gates::open));
        return DONE.thenComposeAsync(_ -> hear(parent, beat, arrived), scheduler)
                .thenApply(answered -> {
                    CutCalls.Reading reading = reading(branches.onwardNanos(beat.below()), gates::now);
                    boolean hasGates = gates.exist() && (beat.below().isEmpty() || !branches.reachAnEarlierBuild());
                    return new CutCalls.Echo(reading, reading.nanos() - arrivedNanos, answered, hasGates);
                });
    }

    private CompletableFuture<List<CutCalls.Answered>> hear(String parent, CutCalls.Beat beat, long arrived) {
        if (beat.troubles().isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        CutCalls.Troubles troubles = beat.troubles().get();
        board.noteTroubles(troubles);
        unprovenGroups = troubles.unprovenGroups();
        silentGroups = troubles.silentGroupMillis().keySet();
        troubles.givenUp().forEach(timelines::skipTo);
        List<CutCalls.Publication> publications = beat.publications().stream()
                .filter(each -> each.before().clock() == clock)
                .toList();
        publications.forEach(
                each -> branches.publish(each.below(), each.cut(), each.before().place()));
        beat.questions().forEach(question -> passOn(parent, question));
        bracketing.pursue();
        // The gates below stay closed until this has gone.
        CompletableFuture<?> replies =
                beat.below().isEmpty() ? DONE : branches.beat(beat.below(), troubles, beat.waitNanos() * 3 / 4);
        beat.questions().stream()
                .map(CutCalls.Question::bracket)
                .filter(bracket -> bracket.clock() == clock)
                .forEach(bracket -> askLeaders(parent, bracket, arrived));
        publications.forEach(
                each -> accept(new DatedCut(each.cut(), each.before().nanos())));
        return echoes.collect(parent, replies, Duration.ofNanos(beat.waitNanos()));
    }

    private void accept(DatedCut dated) {
        checkedShards.note(dated);
        recent.add(dated);
        board.add(dated);
    }

    /** A reading of an earlier process on this node says nothing of the instant, but the gates below must open all the same. */
    private void passOn(String parent, CutCalls.Question question) {
        CutCalls.Bracket bracket = question.bracket();
        Consumer<CutCalls.Answers> upward = answers -> echoes.add(parent, bracket, answers);
        boolean isOwn = bracket.clock() == clock;
        if (assembler.isEmpty() && (isOwn || bracket.opens().isPresent())) {
            gates.noteBracketing(bracket.opens().isEmpty());
        }
        if (bracket.opens().isPresent()) {
            OptionalLong before = isOwn ? OptionalLong.of(bracket.early()) : OptionalLong.empty();
            branches.open(question.below(), bracket.opens().get(), before, upward);
        } else if (isOwn) {
            bracketing.ask(question.below(), bracket.early(), bracket.late(), upward);
        }
    }

    private void askLeaders(String parent, CutCalls.Bracket bracket, long arrived) {
        long late = bracket.opens().isPresent() ? arrived : bracket.late();
        gates.noteWidth(late - bracket.early());
        echoes.await(
                parent,
                answer(bracket.early(), late)
                        .thenAcceptAsync(answers -> echoes.add(parent, bracket, answers), scheduler));
    }

    private CompletableFuture<CutCalls.Answers> answer(long early, long late) {
        Map<UUID, Cut.Numbers> vouched = Collections.synchronizedMap(new LinkedHashMap<>());
        Map<UUID, Cut.Numbers> newest = Collections.synchronizedMap(new LinkedHashMap<>());
        Map<UUID, Timeline.Origin> origins = Collections.synchronizedMap(new LinkedHashMap<>());
        List<CompletableFuture<Void>> groups = new ArrayList<>();
        for (IndexInfo index : catalog.state().indices().values()) {
            for (GroupInfo group : index.groupsOn(transport.self())) {
                groups.add(timelines
                        .committedAt(group.id(), early, late)
                        .thenAccept(answer -> answer.ifPresent(numbers -> {
                            vouched.put(group.id(), new Cut.Numbers(index.epoch(), numbers.seqNos()));
                            newest.put(group.id(), new Cut.Numbers(index.epoch(), numbers.newest()));
                            origins.put(group.id(), toTell(group, numbers.origin()));
                        })));
            }
        }
        // A group that fails is left out, like one that refuses.
        return CompletableFuture.allOf(groups.toArray(CompletableFuture[]::new))
                .handle((_, _) -> new CutCalls.Answers(vouched, newest, origins));
    }

    private Timeline.Origin toTell(GroupInfo group, Timeline.Origin whole) {
        return unprovenGroups.contains(group.id()) ? whole : whole.abridge();
    }

    @Override
    public CompletableFuture<CutLease> acquire(Wanted wanted) {
        return board.acquire(wanted);
    }

    @Override
    public CompletableFuture<CutLease> recall(long id) {
        return recent.recall(id);
    }

    /**
     * Lets every node recall a cut that was just read for so long from now, as long as this node lives and the cut is not too old for any
     * reader. A holder's later call replaces its earlier one.
     */
    public void keep(long id, String holder, Duration time) {
        recent.keep(id, holder, time);
    }

    @Override
    public OtherClocks.Check checkClock() {
        return catalog.otherClocks().check();
    }

    @Override
    public OtherClocks.Check checkClock(List<IndexInfo> read) {
        return catalog.otherClocks().check(read);
    }

    @Override
    public Standing unvouchedStandingOf(IndexInfo index) {
        Standing known = standingOf(index);
        return new Standing(
                known.newest().filter(_ -> !catalog.holdsLease()),
                Optional.of(known.trouble().map(trouble -> trouble + "; ").orElse("") + OtherClocks.UNVOUCHED));
    }

    @Override
    public Standing standingOf(IndexInfo index) {
        return board.standingOf(index);
    }

    /** Those of the newest cut that has reached this node. It takes no lease, so they only say which writes some cut has. */
    public Optional<long[]> newestSeqNos(IndexInfo index) {
        return board.newestSeqNos(index);
    }

    /**
     * True when queries see every write to these indices that has been acknowledged, on every node that is up. False after
     * a few seconds if cuts have stopped, or if one of those nodes has not confirmed it.
     */
    public CompletableFuture<Boolean> awaitVisible(List<IndexInfo> indices) {
        if (indices.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> visible = new CompletableFuture<>();
        Scheduler.Timer limit = scheduler.schedule(MAX_VISIBILITY_WAIT, () -> visible.complete(false));
        idOfNext(new Wanted(indices, 0, true, MAX_VISIBILITY_WAIT))
                .thenComposeAsync(id -> arrivals.everywhere(id, indices), scheduler)
                .whenCompleteAsync(
                        (isEverywhere, failure) -> {
                            limit.cancel();
                            visible.complete(failure == null && isEverywhere);
                        },
                        scheduler);
        return visible;
    }

    private CompletableFuture<Long> idOfNext(Wanted wanted) {
        return acquire(wanted).thenApply(lease -> {
            lease.close();
            return lease.cut().id();
        });
    }

    /** The age of the oldest cut that is still some index's newest, in milliseconds, or NaN if there is none. */
    public double ageMillis() {
        return board.onOffer().stream()
                .findFirst()
                .map(oldest ->
                        (double) board.ageOf(oldest, scheduler.nanoTime()).toMillis())
                .orElse(Double.NaN);
    }

    /** The number of leases that queries on this node hold. */
    public int leases() {
        return board.inUse().size();
    }
}
