package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Rights;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NodeInfo;
import io.cutline.plan.algebra.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** The running and recent queries of every node, and {@code pg_cancel_backend}. Each use asks all nodes that are up. */
public final class ClusterActivity {
    /**
     * A caller, as much of it as decides whose queries it sees.
     *
     * @param most how many queries to list, or zero for all
     */
    public record Viewer(String name, boolean loginHolds, boolean admin, int most) {
        private static Viewer of(Caller caller, int most) {
            return new Viewer(caller.name(), caller.loginHolds().getAsBoolean(), caller.isClusterAdmin(), most);
        }

        private Caller caller() {
            return new Caller(name, () -> admin ? Rights.ALL : new Rights(Map.of()), () -> loginHolds);
        }
    }

    /**
     * @param answered false for a node that did not say in time what it runs
     * @param cutShort whether it runs more than these
     */
    public record Listing(String node, boolean answered, List<Activity.Running> queries, boolean cutShort) {
        /** What to tell the reader in place of the queries that are missing, if any are. */
        public Optional<String> gap() {
            return answered ? Optional.of("more queries are not listed").filter(_ -> cutShort) : Optional.of(SILENT);
        }
    }

    /** @param answered as above */
    public record History(String node, boolean answered, List<Activity.Ended> queries) {}

    public static final String SILENT = "node does not answer";

    public record Cancel(Viewer viewer, List<Long> queries) {}

    @Since(9)
    public record AskCosts(Viewer viewer) {}

    @Since(9)
    public record Terminate(Viewer viewer, int processId) {}

    @Since(9)
    public record Terminated(String node, boolean answered, boolean found) {}

    public static final Rpc<AskCosts, StatementCosts.OfNode> COSTS =
            Rpc.of("sql.costs", Rpc.Lane.QUERY, AskCosts.class, StatementCosts.OfNode.class);
    public static final Rpc<Terminate, Terminated> TERMINATE =
            Rpc.of("sql.terminate", Rpc.Lane.QUERY, Terminate.class, Terminated.class);
    public static final Rpc<Viewer, Listing> LIST = Rpc.of("sql.activity", Rpc.Lane.QUERY, Viewer.class, Listing.class);
    public static final Rpc<Viewer, History> HISTORY =
            Rpc.of("sql.history", Rpc.Lane.QUERY, Viewer.class, History.class);
    public static final Rpc<Cancel, Rpc.Empty> CANCEL =
            Rpc.of("sql.cancel", Rpc.Lane.QUERY, Cancel.class, Rpc.Empty.class);

    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Each node lists an equal share of these. */
    private static final int MOST_LISTED = 4000;

    private final Transport transport;
    private final MetadataView catalog;

    ClusterActivity(Transport transport, MetadataView catalog, Activity own) {
        this.transport = transport;
        this.catalog = catalog;
        transport.serve(
                LIST,
                (_, viewer) -> CompletableFuture.supplyAsync(() -> listing(own, viewer), Thread::startVirtualThread));
        transport.serve(
                HISTORY,
                (_, viewer) -> CompletableFuture.supplyAsync(
                        () -> new History(transport.self(), true, own.ended(viewer.caller(), viewer.most())),
                        Thread::startVirtualThread));
        transport.serve(
                COSTS,
                (_, ask) -> CompletableFuture.supplyAsync(
                        () -> new StatementCosts.OfNode(
                                transport.self(),
                                true,
                                own.costs(ask.viewer().caller(), ask.viewer().most())),
                        Thread::startVirtualThread));
        transport.serve(
                TERMINATE,
                (_, ask) -> CompletableFuture.supplyAsync(
                        () -> new Terminated(
                                transport.self(),
                                true,
                                own.terminate(ask.processId(), ask.viewer().caller())),
                        Thread::startVirtualThread));
        transport.serve(
                CANCEL,
                (_, cancel) -> CompletableFuture.supplyAsync(
                        () -> {
                            cancel.queries()
                                    .forEach(
                                            id -> own.cancel(id, cancel.viewer().caller()));
                            return Rpc.Empty.INSTANCE;
                        },
                        Thread::startVirtualThread));
    }

    private Listing listing(Activity own, Viewer viewer) {
        int most = viewer.most() == 0 ? Integer.MAX_VALUE - 1 : viewer.most();
        List<Activity.Running> queries = own.running(viewer.caller(), most + 1);
        return new Listing(
                transport.self(), true, queries.subList(0, Math.min(most, queries.size())), queries.size() > most);
    }

    /** On each node, those that have run longest. */
    public CompletableFuture<List<Listing>> list(Caller caller) {
        return list(caller, MOST_LISTED);
    }

    /** @param most zero for all */
    CompletableFuture<List<Listing>> list(Caller caller, int most) {
        return ask(LIST, viewer -> viewer, caller, most, node -> new Listing(node, false, List.of(), false));
    }

    public CompletableFuture<List<History>> history(Caller caller) {
        return ask(HISTORY, viewer -> viewer, caller, MOST_LISTED, node -> new History(node, false, List.of()));
    }

    /** Each node sends all that it keeps, since a shape that is cheap on one still counts towards its total. */
    CompletableFuture<List<List<Object>>> costs(Caller caller) {
        WireLevel.require(WireLevel.of(AskCosts.class), "pg_stat_statements");
        CostTotals totals = new CostTotals();
        return CompletableFuture.allOf(askEach(
                                COSTS,
                                AskCosts::new,
                                caller,
                                Integer.MAX_VALUE,
                                node -> new StatementCosts.OfNode(node, false, List.of()))
                        .stream()
                        .map(reply -> reply.thenAccept(totals::add))
                        .toArray(CompletableFuture[]::new))
                .thenApply(_ -> totals.rows());
    }

    /** Ends a session, idle or not, and says whether there was one. */
    CompletableFuture<Boolean> terminate(int processId, Caller caller) {
        WireLevel.require(WireLevel.of(Terminate.class), "pg_terminate_backend");
        return ask(
                        TERMINATE,
                        viewer -> new Terminate(viewer, processId),
                        caller,
                        0,
                        node -> new Terminated(node, false, false))
                .thenApply(replies -> {
                    boolean found = replies.stream().anyMatch(Terminated::found);
                    List<String> silent = Lists.map(
                            Lists.filter(replies, reply -> !reply.answered() && !isDown(reply.node())),
                            Terminated::node);
                    if (!found && !silent.isEmpty()) {
                        throw unanswered(processId, silent);
                    }
                    return found;
                });
    }

    private static CutlineException unanswered(long processId, List<String> silent) {
        return ErrorCode.UNAVAILABLE.error("pid ", processId, " may be on nodes ", silent, ", which did not answer");
    }

    private <Q, R> CompletableFuture<List<R>> ask(
            Rpc<Q, R> rpc, Function<Viewer, Q> request, Caller caller, int most, Function<String, R> silence) {
        List<CompletableFuture<R>> replies = askEach(rpc, request, caller, most, silence);
        return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
                .thenApply(_ -> Lists.map(replies, CompletableFuture::join));
    }

    /** Gives a reply for each node that takes queries, and waits for none that is known to be down. */
    private <Q, R> List<CompletableFuture<R>> askEach(
            Rpc<Q, R> rpc, Function<Viewer, Q> request, Caller caller, int most, Function<String, R> silence) {
        List<String> nodes = Stream.concat(
                        Stream.of(transport.self()),
                        catalog.state().nodes().values().stream()
                                .filter(node -> node.traits().coordinates())
                                .map(NodeInfo::name))
                .distinct()
                .toList();
        Viewer viewer = Viewer.of(caller, Math.ceilDiv(most, nodes.size()));
        return Lists.map(
                nodes,
                node -> isDown(node)
                        ? CompletableFuture.completedFuture(silence.apply(node))
                        : transport
                                .call(node, rpc, request.apply(viewer), TIMEOUT)
                                .exceptionally(_ -> silence.apply(node)));
    }

    private boolean isDown(String node) {
        NodeInfo info = catalog.state().nodes().get(node);
        return info != null && !info.up() && !node.equals(transport.self());
    }

    /** Cancels what a session was running when these listings were made, and says whether there was anything. */
    CompletableFuture<Boolean> cancel(long processId, List<Listing> listings, Caller caller) {
        Map<String, List<Long>> found = new HashMap<>();
        for (Listing listing : listings) {
            listing.queries().stream()
                    .filter(query -> query.processId() == processId)
                    .forEach(query -> found.computeIfAbsent(listing.node(), _ -> new ArrayList<>())
                            .add(query.id()));
        }
        List<String> silent = Lists.filter(
                Lists.map(Lists.filter(listings, listing -> !listing.answered()), Listing::node),
                node -> !isDown(node));
        if (found.size() > 1) {
            throw ErrorCode.BAD_REQUEST.error(
                    "sessions on nodes ",
                    found.keySet(),
                    " have the pid ",
                    processId,
                    "; cancel the query on its own node, over REST");
        } else if (found.isEmpty() && !silent.isEmpty()) {
            throw unanswered(processId, silent);
        } else if (found.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        String node = found.keySet().iterator().next();
        return transport
                .call(node, CANCEL, new Cancel(Viewer.of(caller, 0), List.copyOf(found.get(node))), TIMEOUT)
                .thenApply(_ -> true);
    }
}
