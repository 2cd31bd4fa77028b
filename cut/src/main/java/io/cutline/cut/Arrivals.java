package io.cutline.cut;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.MetadataView;
import io.cutline.net.relay.Tree;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out that a cut has reached the other nodes, for writers that wait until their writes are visible. The question goes down a
 * tree, once for each cut however many wait. Runs only on the scheduler's thread.
 */
final class Arrivals {
    /** A node that takes longer is not healthy, and must not stall writers. */
    private static final Duration PATIENCE = Duration.ofMillis(1500);

    /** A sound relay may have to wait that long for a node below it. */
    private static final Duration RELAY_PATIENCE = PATIENCE.plusMillis(300);

    record Question(long id, List<String> below) {}

    private static final Rpc<Question, Rpc.Empty> ARRIVED =
            Rpc.of("cut.arrived", Rpc.Lane.CONTROL, Question.class, Rpc.Empty.class);

    private final Transport transport;
    private final Scheduler scheduler;
    private final MetadataView catalog;
    private final CutBoard board;
    private final Tree tree;
    private long askedId = -1;
    private CompletableFuture<Void> asked;

    Arrivals(Transport transport, Scheduler scheduler, MetadataView catalog, CutBoard board, Tree tree) {
        this.transport = transport;
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.board = board;
        this.tree = tree;
    }

    void serve() {
        transport.serve(
                ARRIVED,
                (_, question) -> board.acquire(new Cuts.Wanted(List.of(), question.id(), false, Duration.ofDays(1)))
                        .thenAccept(CutLease::close)
                        .thenComposeAsync(_ -> relay(question), scheduler));
    }

    /** A relay that hears none of its nodes may be the one that is cut off, so it leaves them to its parent. */
    private CompletableFuture<Rpc.Empty> relay(Question question) {
        return ask(question.below(), question.id()).thenApply(heard -> {
            if (!heard && !question.below().isEmpty()) {
                throw ErrorCode.UNAVAILABLE.error("node ", transport.self(), " reaches none of its branch");
            }
            return Rpc.Empty.INSTANCE;
        });
    }

    /** Completes when every node that is up has this cut or a later one, or has run out of time. */
    CompletableFuture<Void> everywhere(long id) {
        if (id > askedId) {
            ClusterState state = catalog.state();
            askedId = id;
            asked = ask(state.nodes().keySet().stream().filter(state::isUp).toList(), id)
                    .thenRun(() -> {});
        }
        return asked;
    }

    /** Says whether any of them answered. */
    private CompletableFuture<Boolean> ask(List<String> nodes, long id) {
        return tree.branches(nodes).stream()
                .map(branch -> ask(branch, id))
                .reduce(CompletableFuture.completedFuture(false), (a, b) -> a.thenCombine(b, Boolean::logicalOr));
    }

    /** A relay that fails has said nothing of the nodes below it, which may be sound. */
    private CompletableFuture<Boolean> ask(Tree.Branch branch, long id) {
        Duration patience = branch.below().isEmpty() ? PATIENCE : RELAY_PATIENCE;
        return transport
                .call(branch.head(), ARRIVED, new Question(id, branch.below()), patience)
                .thenApply(_ -> true)
                .exceptionallyComposeAsync(_ -> ask(branch.below(), id), scheduler);
    }
}
