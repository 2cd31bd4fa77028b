package io.cutline.cut;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.net.relay.Tree;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds out that a cut has reached the other nodes, for writers that wait until their writes are visible. The question goes down a
 * tree, once for each cut however many wait. Runs only on the scheduler's thread.
 */
final class Arrivals {
    /** A node that takes longer is not healthy, and must not stall writers. */
    private static final Duration PATIENCE = Duration.ofMillis(1500);

    /** A sound relay may have to wait that long for a node below it. */
    private static final Duration RELAY_PATIENCE = PATIENCE.plusMillis(300);

    /** Below wire level 9, where a relay cannot say which of its nodes did not answer. */
    record Question(long id, List<String> below) {}

    /** @param leastIds by index, the cut that has its writes. Queries of it are to take no earlier one */
    @Since(9)
    record Inquiry(
            long id,
            List<String> below,
            @Since(10) @Added(tag = 0, skippable = true) Map<UUID, Long> leastIds) {}

    /** What one question asks for. */
    private record Wanted(long id, Map<UUID, Long> leastIds) {}

    /** The nodes that have not said that they have the cut. */
    @Since(9)
    record Unconfirmed(List<String> nodes) {}

    private static final Rpc<Question, Rpc.Empty> ARRIVED =
            Rpc.of("cut.arrived", Rpc.Lane.CONTROL, Question.class, Rpc.Empty.class);

    private static final Rpc<Inquiry, Unconfirmed> INQUIRE =
            Rpc.of("cut.inquire", Rpc.Lane.CONTROL, Inquiry.class, Unconfirmed.class);

    private final Transport transport;
    private final Scheduler scheduler;
    private final MetadataView catalog;
    private final CutBoard board;
    private final Tree tree;
    private Wanted asked = new Wanted(-1, Map.of());
    private CompletableFuture<List<String>> answer;

    /** For the next question, which waits for the other writers of the same cut. */
    private final Map<UUID, Long> gathered = new HashMap<>();

    private CompletableFuture<List<String>> nextAnswer;

    Arrivals(Transport transport, Scheduler scheduler, MetadataView catalog, CutBoard board, Tree tree) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.board = board;
        this.tree = tree;
    }

    void serve() {
        transport.serve(
                INQUIRE,
                (_, inquiry) -> relay(new Wanted(inquiry.id(), inquiry.leastIds()), inquiry.below())
                        .thenApply(Unconfirmed::new));
        transport.serve(
                ARRIVED,
                (_, question) -> relay(new Wanted(question.id(), Map.of()), question.below())
                        .thenApply(missing -> {
                            if (!missing.isEmpty()) {
                                throw ErrorCode.UNAVAILABLE.error(
                                        "node ", transport.self(), " does not reach all of its branch");
                            }
                            return Rpc.Empty.INSTANCE;
                        }));
    }

    private CompletableFuture<List<String>> relay(Wanted wanted, List<String> below) {
        return board.acquire(new Cuts.Wanted(List.of(), wanted.id(), false, Duration.ofDays(1)))
                .thenAccept(CutLease::close)
                .thenRun(() -> board.noteRefreshed(wanted.leastIds()))
                .thenComposeAsync(_ -> ask(below, wanted), scheduler);
    }

    /** Says whether every node that is still listed as up has confirmed, in time, that it reads those indices at no cut before this one. */
    CompletableFuture<Boolean> everywhere(long id, List<IndexInfo> indices) {
        boolean wasAsked = indices.stream().allMatch(index -> asked.leastIds().getOrDefault(index.uuid(), -1L) >= id);
        return (wasAsked ? answer : gather(id, indices))
                .thenApply(missing -> missing.stream().noneMatch(catalog.state()::isUp));
    }

    private CompletableFuture<List<String>> gather(long id, List<IndexInfo> indices) {
        if (gathered.isEmpty()) {
            nextAnswer = CompletableFuture.supplyAsync(this::askForGathered, scheduler)
                    .thenCompose(missing -> missing);
        }
        indices.forEach(index -> gathered.merge(index.uuid(), id, Math::max));
        return nextAnswer;
    }

    private CompletableFuture<List<String>> askForGathered() {
        ClusterState state = catalog.state();
        asked = new Wanted(Collections.max(gathered.values()), Map.copyOf(gathered));
        gathered.clear();
        answer = ask(state.nodes().keySet().stream().filter(state::isUp).toList(), asked);
        return answer;
    }

    /** Gives those that have not confirmed it. */
    private CompletableFuture<List<String>> ask(List<String> nodes, Wanted wanted) {
        return tree.branches(nodes).stream()
                .map(branch -> ask(branch, wanted))
                .reduce(CompletableFuture.completedFuture(List.of()), (a, b) -> a.thenCombine(b, Arrivals::both));
    }

    /** A relay that fails, or hears none of its nodes, may be the one that is cut off. Its nodes are then asked from here. */
    private CompletableFuture<List<String>> ask(Tree.Branch branch, Wanted wanted) {
        List<String> below = branch.below();
        Duration patience = below.isEmpty() ? PATIENCE : RELAY_PATIENCE;
        CompletableFuture<List<String>> told = WireLevel.allows(9)
                ? transport
                        .call(branch.head(), INQUIRE, new Inquiry(wanted.id(), below, wanted.leastIds()), patience)
                        .thenApply(Unconfirmed::nodes)
                : transport
                        .call(branch.head(), ARRIVED, new Question(wanted.id(), below), patience)
                        .thenApply(_ -> List.of());
        return told.handleAsync(
                        (missing, failure) -> {
                            if (failure != null) {
                                return ask(below, wanted).thenApply(rest -> both(List.of(branch.head()), rest));
                            }
                            return missing.size() == below.size()
                                    ? ask(below, wanted)
                                    : CompletableFuture.completedFuture(missing);
                        },
                        scheduler)
                .thenCompose(missing -> missing);
    }

    private static List<String> both(List<String> some, List<String> others) {
        return Stream.concat(some.stream(), others.stream()).toList();
    }
}
