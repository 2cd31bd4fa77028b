package io.cutline.cut;

import io.cutline.cluster.data.ReplyGates;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.Timings;
import io.cutline.net.health.Peer;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.relay.Tree;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One node's dealings with those below it in the tree, be it the assembler or a relay. Each cut takes two calls. One closes the gates, and
 * then a beat opens them, asks for the numbers, and brings earlier cuts. Each names the nodes that it is for, so a relay has no state that
 * anyone else relies on. Runs only on the scheduler's thread.
 *
 * <p>A child's reading that came back before one of its parent's is the earlier of the two. So a relay turns its own reading from before
 * an instant into one of each child's, and a relay that fails can only lose answers.
 */
final class Branches {
    /** Bounds the children of a node, however many others are late. */
    private static final int MAX_DEPUTIES = 4;

    /** Ways round to so many children are found well within the time that cuts may stop for. */
    private static final int FEW = 5;

    /** How long a head that returns probes its branch beside its deputy. A cut is younger than this when it is published. */
    private static final Duration HAND_OVER = Duration.ofSeconds(1);

    private record Routing(List<String> nodes, List<Tree.Branch> branches, long atNanos) {}

    private final Transport transport;
    private final Scheduler scheduler;
    private final PeerHealth health;
    private final MetadataView catalog;
    private final Tree tree;
    private final ReplyGates gates;

    private Timings timings = Timings.DEFAULT;
    private Optional<Routing> lastClosing = Optional.empty();
    private final Map<String, Link> links = new ConcurrentHashMap<>();

    Branches(
            Transport transport,
            Scheduler scheduler,
            PeerHealth health,
            MetadataView catalog,
            Tree tree,
            ReplyGates gates) {
        this.gates = gates;
        this.transport = transport;
        this.scheduler = scheduler;
        this.health = health;
        this.catalog = catalog;
        this.tree = tree;
    }

    /** Looks again at the cluster's timings, and gives the time between beats. */
    Duration reviewBeat() {
        timings = Timings.of(catalog.state());
        return beatEvery();
    }

    Duration beatEvery() {
        return gates.areInForce() ? timings.beat() : Bracketing.beat(timings);
    }

    /** A gate is opened by the routes that closed it, since another relay would have no readings from below to ask about. */
    List<Tree.Branch> branches(List<String> nodes) {
        return lastClosing
                .filter(last ->
                        scheduler.nanoTime() - last.atNanos() < beatEvery().toNanos())
                .filter(last -> last.nodes().equals(nodes))
                .map(Routing::branches)
                .orElseGet(() -> chooseBranches(nodes));
    }

    private List<Tree.Branch> chooseBranches(List<String> nodes) {
        return tree.branches(nodes).stream()
                .flatMap(branch -> routes(branch).stream())
                .toList();
    }

    /**
     * A deputy gets the same list as the head would have, with itself in it, so nothing changes further down. Those passed
     * over are still probed, to see when they are fit again.
     */
    private List<Tree.Branch> routes(Tree.Branch branch) {
        if (branch.below().isEmpty() || isFit(branch.head())) {
            return List.of(branch);
        }
        List<String> rivals = Stream.concat(
                        Stream.of(branch.head()),
                        tree.deputies(branch).filter(catalog.state()::isUp).limit(MAX_DEPUTIES))
                .toList();
        // If the first deputy is late as well, the trouble is likely at this end, and a head that answers again is the
        // best bet.
        boolean backToHead = answersAgain(branch.head()) && rivals.size() > 1 && !isFit(rivals.get(1));
        Optional<String> fit = backToHead
                ? Optional.of(branch.head())
                : rivals.stream().filter(this::isFit).findFirst();
        // In a distant zone none is ever fit, and one of them must relay all the same.
        String chosen =
                fit.orElseGet(() -> Collections.min(rivals, Comparator.comparingLong(this::passedOverForNanos)));
        int passed = fit.filter(_ -> !backToHead).map(rivals::indexOf).orElse(rivals.size());
        return Stream.concat(
                        rivals.stream()
                                .limit(passed)
                                .filter(node -> !node.equals(chosen))
                                .map(node -> new Tree.Branch(node, List.of())),
                        Stream.of(new Tree.Branch(chosen, branch.below())))
                .toList();
    }

    private boolean answersAgain(String node) {
        return mayRelay(node) && links.containsKey(node) && links.get(node).isPrompt();
    }

    /** Each change of route costs the rounds under way, so a node that was late is passed over for a while. */
    private boolean isFit(String node) {
        return mayRelay(node) && health.peer(node).hasBeenWellFor(Peer.SETTLING);
    }

    private boolean mayRelay(String node) {
        return catalog.state().isUp(node) && passedOverForNanos(node) == 0;
    }

    private long passedOverForNanos(String node) {
        Link link = links.get(node);
        return link == null ? 0 : link.passedOverForNanos(scheduler.nanoTime());
    }

    /**
     * A head cannot pass on a cut without readings from before it, nor close gates in a good order without round trips. So one that was passed
     * over starts to probe its branch shortly before it takes that back, while its deputy still relays.
     */
    private Map<String, List<String>> belowHeadsFitSoon(List<String> nodes) {
        Map<String, List<String>> below = new HashMap<>();
        for (Tree.Branch branch : tree.branches(nodes)) {
            if (!branch.below().isEmpty() && isFitSoon(branch.head())) {
                below.put(branch.head(), branch.below());
            }
        }
        return below;
    }

    private boolean isFitSoon(String head) {
        long passedOverNanos = passedOverForNanos(head);
        return catalog.state().isUp(head)
                && (passedOverNanos > 0
                        ? passedOverNanos < HAND_OVER.toNanos()
                        : health.peer(head).hasBeenWellFor(Peer.SETTLING.minus(HAND_OVER)));
    }

    /**
     * How long the quickest child among these nodes takes to answer, or zero if none is being probed. Where many are silent, and
     * most, the few that answer do not count, since finding ways round to the rest would take too long. For any thread.
     */
    long onwardNanos(List<String> nodes) {
        long now = scheduler.nanoTime();
        List<Link> children = nodes.stream()
                .filter(node ->
                        !node.equals(transport.self()) && catalog.state().isUp(node))
                .map(links::get)
                .filter(link -> link != null && !link.isStale(now))
                .toList();
        List<Link> silent = children.stream().filter(Link::isSilent).toList();
        return (silent.size() > Math.max(FEW, children.size() / 2) ? silent : children)
                .stream().mapToLong(link -> link.lagNanos(now)).min().orElse(0);
    }

    /** Whether a node that answers, here or further down, runs a build without gates. For any thread. */
    boolean reachAnEarlierBuild() {
        long now = scheduler.nanoTime();
        return links.values().stream().anyMatch(link -> link.hasEarlierBuild(now));
    }

    private void compareRivals(Tree.Branch branch, long now) {
        List<Link> rivals = routes(branch).stream()
                .map(route -> links.get(route.head()))
                .filter(Objects::nonNull)
                .toList();
        long bestNanos =
                rivals.stream().mapToLong(link -> link.lagNanos(now)).min().orElse(0);
        rivals.forEach(link -> link.compareWithRivals(bestNanos, now));
    }

    /** For a node that may come to assemble: probes the heads alone, so that its first round would find readings and connections. */
    void standBy(List<String> nodes) {
        branches(nodes).forEach(branch -> send(branch.head(), Optional.empty(), List.of(), 0, Long.MAX_VALUE / 8));
        forgetUnprobed();
    }

    /** Sends each child its beat. Completes when all that are not silent have replied, which they do within about {@code waitNanos}. */
    CompletableFuture<?> beat(List<String> nodes, CutCalls.Troubles troubles, long waitNanos) {
        long now = scheduler.nanoTime();
        List<Tree.Branch> branches = branches(nodes);
        List<Link> siblings =
                branches.stream().map(branch -> link(branch.head())).toList();
        // If no sibling is prompt the trouble is likely here, and no deputy would do better.
        boolean judging = siblings.stream().anyMatch(Link::isPrompt)
                && branches.stream().anyMatch(branch -> !branch.below().isEmpty());
        Map<String, List<String>> belowFitHeads = belowHeadsFitSoon(nodes);
        long bestNanos = siblings.stream().mapToLong(Link::roundTripNanos).min().orElse(0);

        List<CompletableFuture<?>> replies = new ArrayList<>();
        for (Tree.Branch branch : branches) {
            Link link = links.get(branch.head());
            if (judging && link.isLate()) {
                health.peer(branch.head()).unwell();
            }
            CompletableFuture<?> reply = send(
                    branch.head(),
                    Optional.of(troubles),
                    belowFitHeads.getOrDefault(branch.head(), branch.below()),
                    waitNanos,
                    bestNanos);
            if (!link.isSilent()) {
                replies.add(reply);
            }
        }
        tree.branches(nodes).forEach(branch -> compareRivals(branch, now));
        forgetUnprobed();
        return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new));
    }

    private Link link(String node) {
        return links.computeIfAbsent(node, _ -> new Link(scheduler.nanoTime(), () -> timings, this::beatEvery));
    }

    private void forgetUnprobed() {
        links.values().removeIf(link -> scheduler.nanoTime() - link.probedNanos() > CutCalls.ROUND_LIMIT.toNanos());
    }

    private CompletableFuture<?> send(
            String node, Optional<CutCalls.Troubles> troubles, List<String> below, long waitNanos, long bestNanos) {
        Link link = link(node);
        long sent = scheduler.nanoTime();
        CutCalls.Beat beat = link.nextBeat(troubles, below, waitNanos, sent);
        return transport.call(node, CutCalls.BEAT, beat, CutCalls.ROUND_LIMIT).thenCompose(echo -> {
            long received = scheduler.nanoTime();
            return CompletableFuture.runAsync(
                    () -> {
                        link.readings().add(gates.now(), echo.reading());
                        link.answered(beat, sent, received, echo, bestNanos);
                    },
                    scheduler);
        });
    }

    /** Has these nodes close a round's gate, as {@link Closing#of}. */
    CompletableFuture<CutCalls.Turnout> close(List<String> nodes, ReplyGates.Gate gate, long graceNanos) {
        List<Tree.Branch> branches = chooseBranches(nodes);
        lastClosing = Optional.of(new Routing(nodes, branches, scheduler.nanoTime()));
        List<Closing.Child> children = new ArrayList<>();
        for (Tree.Branch branch : branches) {
            Link link = link(branch.head());
            children.add(new Closing.Child(
                    link,
                    link.closings().usualNanos().orElse(link.roundTripNanos()),
                    !link.isSilent(),
                    () -> close(branch.head(), link, new CutCalls.Close(gate, branch.below(), graceNanos))));
        }
        return Closing.of(children, scheduler, graceNanos);
    }

    private CompletableFuture<CutCalls.Turnout> close(String node, Link link, CutCalls.Close close) {
        long sent = gates.now();
        return transport
                .call(node, CutCalls.CLOSE, close, CutCalls.ROUND_LIMIT)
                .whenCompleteAsync(
                        (closed, failure) -> {
                            if (failure == null) {
                                link.closed(sent, gates.now(), closed);
                            }
                        },
                        scheduler)
                .thenApply(CutCalls.Closed::turnout);
    }

    /**
     * Has the next beat open a round's gate, and ask about its instant. That instant must have passed.
     *
     * @param before a reading of this node's from before the instant. Without one, no leader below can vouch for it
     */
    void open(List<String> nodes, ReplyGates.Gate gate, OptionalLong before, Consumer<CutCalls.Answers> answers) {
        for (Tree.Branch branch : branches(nodes)) {
            Optional<CutCalls.Reading> closed =
                    link(branch.head()).closedAt().lastBefore(before.orElse(Long.MIN_VALUE));
            ask(branch, CutCalls.Bracket.opening(gate, closed), answers);
        }
    }

    void ask(Tree.Branch branch, CutCalls.Bracket bracket, Consumer<CutCalls.Answers> answers) {
        link(branch.head()).ask(new CutCalls.Question(bracket, branch.below()), answers, scheduler.nanoTime());
    }

    /** This node's reading {@code before} is no later than the cut's instant. */
    void publish(List<String> nodes, Cut cut, long before) {
        for (Tree.Branch branch : branches(nodes)) {
            knownLink(branch.head())
                    .flatMap(link -> link.readings().lastBefore(before))
                    .ifPresent(reading ->
                            link(branch.head()).publish(new CutCalls.Publication(cut, reading, branch.below())));
        }
    }

    Optional<Link> knownLink(String node) {
        return Optional.ofNullable(links.get(node));
    }
}
