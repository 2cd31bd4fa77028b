package io.cutline.sql.session;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.WireLevel;
import io.cutline.sql.session.KeeperLineage.KeeperSet;
import io.cutline.sql.session.SlowestClock.Time;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One node's vote on the cut of each key. Votes are kept in memory, so a keeper that has just started, or whose fellows have changed, casts
 * none until it is <em>informed</em>. It takes over the votes of most of the keepers before it. Where too few of those can tell it, it waits
 * until their windows have run out, and takes no cut that is older than itself.
 *
 * <p>Windows are timed by the keepers' {@link SlowestClock}. Thread-safe. See journal/cut-keys.md.
 */
final class CutKeyKeeper {
    /** How long a statement waits for a keeper. */
    static final Duration PATIENCE = Duration.ofMillis(1500);

    /** A window ends up to this much late, since the others' clocks must show that too. */
    private static final Duration GREET_EVERY = Duration.ofMillis(250);

    private static final Duration GREETING_PATIENCE = Duration.ofSeconds(1);
    private static final Duration HANDOVER_PATIENCE = Duration.ofSeconds(4);
    private static final Duration TIDY_EVERY = Duration.ofSeconds(1);

    @Since(9)
    record Vote(long cutId, long windowMillis, long openForMillis) {}

    /** @param answeredNanos from this keeper's last answer. It shows a proposal that has lain in a socket, and whose cut is old */
    @Since(9)
    record Proposal(Vote vote, long answeredNanos) {}

    /** @param user a hash of its name */
    @Since(9)
    record Question(
            long key,
            Optional<Proposal> proposal,
            @Since(10) @Added(tag = 0, skippable = true) long user) {}

    /**
     * @param keeperForMillis it takes no proposal for a longer window
     * @param processes by keeper, the one that has greeted it last, or 0. A vote of an earlier process may be unknown to its successor
     */
    @Since(9)
    record Answer(
            Optional<Vote> vote,
            long keeperForMillis,
            long nanos,
            @Since(10) @Added(tag = 0, skippable = true) Map<String, Long> processes) {}

    @Since(10)
    record Greeting(long process, long nanos) {}

    @Since(10)
    record HandoverRequest(long process, KeeperSet set) {}

    @Since(10)
    record Handover(KeeperLineage lineage, CutKeyVotes.Copy votes) {}

    @Since(10)
    record HandoverReply(Optional<Handover> handover) {}

    static final Rpc<Question, Answer> ASK = Rpc.of("sql.cut_key", Rpc.Lane.QUERY, Question.class, Answer.class);

    private static final Rpc<Greeting, Greeting> GREET =
            Rpc.of("sql.cut_key_greeting", Rpc.Lane.CONTROL, Greeting.class, Greeting.class);

    private static final Rpc<HandoverRequest, HandoverReply> HAND_OVER =
            Rpc.of("sql.cut_key_handover", Rpc.Lane.QUERY, HandoverRequest.class, HandoverReply.class);

    private record Received(Handover handover, Time at) {}

    /** What this keeper has done to be informed, since the keepers last changed. */
    private static final class Succession {
        final long sinceNanos;
        final Map<String, Received> received = new TreeMap<>();
        final Set<String> asked = new HashSet<>();
        boolean awaitsCut;
        boolean hasLeastCut;

        Succession(long sinceNanos) {
            this.sinceNanos = sinceNanos;
        }
    }

    private final Transport transport;
    private final Scheduler scheduler;
    private final Supplier<KeeperSet> keepers;
    private final Supplier<CompletableFuture<Long>> nextCut;
    private final SlowestClock clock;
    private final CutKeyVotes votes = new CutKeyVotes();
    private final long process;
    private final Map<String, Long> processes = new TreeMap<>();
    private final Set<String> greeted = new HashSet<>();

    private KeeperLineage lineage = new KeeperLineage(List.of(new KeeperSet(0, List.of())), false);
    private Succession succession;

    /** @param nextCut gives the id of a cut that is made after the call */
    CutKeyKeeper(
            Transport transport,
            Scheduler scheduler,
            Supplier<KeeperSet> keepers,
            Supplier<CompletableFuture<Long>> nextCut) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.keepers = keepers;
        this.nextCut = nextCut;
        clock = new SlowestClock(scheduler);
        process = scheduler.nanoTime() | 1;
        processes.put(transport.self(), process);
        succession = new Succession(clock.now().awakeNanos());
    }

    void start() {
        transport.serve(ASK, (_, question) -> CompletableFuture.completedFuture(answer(question)));
        transport.serve(GREET, (from, greeting) -> CompletableFuture.completedFuture(greetedBy(from, greeting)));
        transport.serve(
                HAND_OVER, (from, request) -> CompletableFuture.supplyAsync(() -> handOver(from, request), scheduler));
        scheduler.repeat(GREET_EVERY, this::tick);
        scheduler.repeat(TIDY_EVERY, this::tidy);
    }

    private synchronized void tidy() {
        votes.dropClosed(clock.now());
    }

    /** Gives the version of the metadata that it has now seen. */
    private long followKeepers() {
        KeeperSet present = keepers.get();
        List<String> before = lineage.present().names();
        if (!present.names().equals(before)) {
            lineage = before.isEmpty() ? new KeeperLineage(List.of(present), false) : lineage.followedBy(present);
            succession = new Succession(clock.now().awakeNanos());
            clock.keepOnly(isKeeper() ? present.names() : List.of());
        }
        return present.version();
    }

    private boolean isKeeper() {
        return lineage.present().names().contains(transport.self());
    }

    /** The longest window of which it can have missed no vote. */
    private long keeperForMillis(Time now) {
        if (!isKeeper()) {
            return -1;
        } else if (lineage.isInformed()) {
            return CutKeys.LONGEST_WINDOW.toMillis();
        }
        return succession.hasLeastCut
                ? Duration.ofNanos(now.sureNanos() - succession.sinceNanos).toMillis()
                : 0;
    }

    private synchronized Answer answer(Question question) {
        followKeepers();
        Time now = clock.now();
        long nanos = scheduler.nanoTime();
        long keeperForMillis = keeperForMillis(now);
        question.proposal()
                .filter(proposal -> nanos - proposal.answeredNanos() < 2 * PATIENCE.toNanos())
                .map(Proposal::vote)
                .filter(vote -> vote.windowMillis() <= keeperForMillis)
                .ifPresent(vote -> votes.cast(question.key(), question.user(), vote, now));
        // A vote among other keepers may have lost there, and have a majority here.
        Optional<Vote> vote = votes.use(question.key(), now).filter(each -> each.windowMillis() <= keeperForMillis);
        boolean isInDoubt = vote.isEmpty() && votes.isBound(question.key(), now);
        Map<String, Long> fellows = new TreeMap<>();
        lineage.present().names().forEach(name -> fellows.put(name, processes.getOrDefault(name, 0L)));
        return new Answer(vote, isInDoubt ? 0 : keeperForMillis, nanos, fellows);
    }

    private synchronized Greeting greetedBy(String from, Greeting greeting) {
        processes.put(from, greeting.process());
        return new Greeting(process, scheduler.nanoTime());
    }

    /** It hands over only once it has seen the caller's keepers, and so casts no more votes among earlier ones. */
    private synchronized HandoverReply handOver(String to, HandoverRequest request) {
        processes.put(to, request.process());
        boolean hasSeenThem = followKeepers() >= request.set().version()
                && lineage.present().names().equals(request.set().names());
        return new HandoverReply(
                hasSeenThem && lineage.isRooted()
                        ? Optional.of(new Handover(lineage, votes.copy(clock.now())))
                        : Optional.empty());
    }

    private synchronized void tick() {
        followKeepers();
        boolean haveRunOut = clock.now().sureNanos() - succession.sinceNanos > CutKeys.LONGEST_WINDOW.toNanos();
        if (haveRunOut && (succession.hasLeastCut || !isKeeper())) {
            lineage = lineage.fromPresent(isKeeper());
            succession.received.clear();
        }
        if (isKeeper() && !lineage.isInformed()) {
            awaitLeastCut(succession);
        }
        if (isKeeper() && WireLevel.allows(WireLevel.of(Greeting.class))) {
            lineage.present().names().forEach(this::greet);
            seekHandovers(succession);
        }
    }

    private void awaitLeastCut(Succession of) {
        if (!of.hasLeastCut && !of.awaitsCut) {
            of.awaitsCut = true;
            nextCut.get().whenCompleteAsync((id, _) -> noteLeastCut(of, Optional.ofNullable(id)), scheduler);
        }
    }

    @SuppressWarnings("ReferenceEquality") // Each change of the keepers makes another.
    private synchronized void noteLeastCut(Succession of, Optional<Long> id) {
        of.awaitsCut = false;
        if (of == succession && id.isPresent() && !lineage.isInformed()) {
            of.hasLeastCut = true;
            votes.requireAtLeast(id.get());
        }
    }

    private void greet(String fellow) {
        if (!fellow.equals(transport.self()) && greeted.add(fellow)) {
            long askedNanos = clock.askedNanos();
            transport
                    .call(fellow, GREET, new Greeting(process, scheduler.nanoTime()), GREETING_PATIENCE)
                    .whenCompleteAsync(
                            (reply, _) -> compareClocks(fellow, askedNanos, Optional.ofNullable(reply)), scheduler);
        }
    }

    private synchronized void compareClocks(String fellow, long askedNanos, Optional<Greeting> reply) {
        greeted.remove(fellow);
        reply.filter(_ -> isKeeper() && lineage.present().names().contains(fellow))
                .ifPresentOrElse(
                        its -> clock.hear(fellow, its.process(), askedNanos, its.nanos()), () -> clock.forget(fellow));
    }

    private void seekHandovers(Succession of) {
        if (lineage.isInformed()) {
            return;
        }
        Map<String, KeeperLineage> lineages = new TreeMap<>(Map.of(transport.self(), lineage));
        of.received.forEach((node, each) -> lineages.put(node, each.handover().lineage()));
        if (KeeperLineage.areEnough(lineages)) {
            of.received.values().forEach(each -> votes.merge(each.handover().votes(), each.at()));
            of.received.clear();
            lineage = lineage.fromPresent(true);
            return;
        }
        Set<String> nodes = KeeperLineage.worthAsking(lineages);
        nodes.addAll(lineage.present().names());
        for (String node : nodes) {
            if (!lineages.containsKey(node) && of.asked.add(node)) {
                transport
                        .call(node, HAND_OVER, new HandoverRequest(process, lineage.present()), HANDOVER_PATIENCE)
                        .whenCompleteAsync(
                                (reply, _) -> receive(of, node, reply == null ? Optional.empty() : reply.handover()),
                                scheduler);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // Each change of the keepers makes another.
    private synchronized void receive(Succession of, String node, Optional<Handover> handover) {
        of.asked.remove(node);
        if (of == succession && handover.isPresent() && !lineage.isInformed()) {
            of.received.put(node, new Received(handover.get(), clock.now()));
            seekHandovers(of);
        }
    }
}
