package io.cutline.net.relay;

import io.cutline.core.CutlineException;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Tag;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.Timings;
import io.cutline.net.health.PeerHealth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Carries calls across the {@link Grid}, so that a node which calls hundreds of others sends a few messages, to its
 * neighbours. Calls that take the same hop at about the same time travel together, and each is answered by itself.
 *
 * <p>A call is delivered at most once, since no relay tries again. A relay that fails takes its calls with it. One that
 * has failed lately, lags, has a backlog or {@link BadWays keeps having one} is avoided, and where no relay is left a call goes straight to its
 * destination, with all the time that its caller gave it. Used only on the scheduler's thread.
 */
public final class Relays {
    /** How long a call waits for others to travel with. */
    private static final Duration GATHER = Duration.ofMillis(1);

    private static final Duration PATIENCE = Duration.ofMillis(1500);

    /** A call this large gains nothing by company, and may take longer to send than a relay is waited for. */
    private static final int MOST_RELAYED_BYTES = 1 << 20;

    /** Neighbours are always pinged. That also keeps the paths warm, as some networks are slow to find a cold one. */
    private static final Duration WATCH_EVERY = Duration.ofSeconds(1);

    private static final Duration REVIEW_EVERY = Duration.ofMillis(250);

    /** With more of them, too many ways across the grid would be closed. */
    private static final int NODES_PER_EXCUSED_COORDINATOR = 12;

    /** {@code hops} is how many more relays it may pass: nodes with different lists could send it in circles. */
    record Parcel(String to, String rpc, byte[] request, long timeoutMillis, int hops) {}

    record Load(List<Parcel> parcels) {}

    sealed interface Fate {}

    @Tag(0)
    record Answered(byte[] reply) implements Fate {}

    @Tag(1)
    record Lost(String reason) implements Fate {}

    record Receipt(int place, Fate fate) {}

    private record Waiting(String hop, Parcel parcel, CompletableFuture<Fate> fate) {}

    private final Transport transport;
    private final Scheduler scheduler;
    private final PeerHealth health;
    private final MetadataView catalog;
    private final Tree tree;
    private final Map<String, Rpc<?, ?>> rpcs = new HashMap<>();
    private final StreamingCall<Load, Receipt> carriage;
    private final Map<String, List<Waiting>> byHop = new HashMap<>();
    private final Set<Waiting> underWay = new LinkedHashSet<>();
    private final BadWays badWays = new BadWays();
    private long gridVersion = -1;
    private Grid grid;
    private Set<String> excused = Set.of();

    /** Every node must name the same {@code carried} calls. */
    public Relays(
            Transport transport,
            Scheduler scheduler,
            PeerHealth health,
            MetadataView catalog,
            Tree tree,
            List<Rpc<?, ?>> carried) {
        this.health = health;
        this.transport = transport;
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.tree = tree;
        carried.forEach(rpc -> rpcs.put(rpc.name(), rpc));
        carriage = new StreamingCall<>(
                transport, scheduler, Rpc.of("relay.carry", Rpc.Lane.WRITE, Load.class, Receipt.class), this::pass);
        scheduler.repeat(
                WATCH_EVERY,
                () -> grid().neighbours(transport.self()).stream()
                        .filter(this::mayRelay)
                        .forEach(health::keepInView));
        scheduler.repeat(REVIEW_EVERY, this::abandonBacklogged);
    }

    /** As {@link Transport#call}, but a relayed call cannot be cancelled, and any failure of it is a {@link NoReply}. */
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
        if (nextHop(node).equals(node)) {
            return transport.call(node, rpc, request, timeout);
        }
        byte[] encoded = rpc.request().encode(request);
        if (encoded.length > MOST_RELAYED_BYTES) {
            return transport.call(node, rpc, request, timeout);
        }
        return send(new Parcel(node, rpc.name(), encoded, timeout.toMillis(), grid.diameter()))
                .thenApply(fate -> switch (fate) {
                    case Answered(byte[] reply) -> rpc.reply().decode(reply);
                    case Lost(String reason) -> throw new NoReply(node, reason);
                });
    }

    private CompletableFuture<Fate> send(Parcel parcel) {
        String hop = nextHop(parcel.to());
        if (hop.equals(parcel.to()) || parcel.hops() == 0) {
            return deliver(rpcs.get(parcel.rpc()), parcel);
        }
        Waiting waiting = new Waiting(
                hop,
                new Parcel(parcel.to(), parcel.rpc(), parcel.request(), parcel.timeoutMillis(), parcel.hops() - 1),
                new CompletableFuture<>());
        if (!byHop.containsKey(hop)) {
            byHop.put(hop, new ArrayList<>());
            scheduler.schedule(GATHER, () -> dispatch(hop, byHop.remove(hop)));
        }
        byHop.get(hop).add(waiting);
        underWay.add(waiting);
        return waiting.fate().whenComplete((_, _) -> underWay.remove(waiting));
    }

    /** A relay that is short of bandwidth still answers promptly, and would keep its calls until they time out. */
    private void abandonBacklogged() {
        for (Waiting call : List.copyOf(underWay)) {
            if (health.isBacklogged(call.hop(), call.parcel().to())) {
                giveUp(call, "writes queue at node " + call.hop());
            }
        }
    }

    private void giveUp(Waiting call, String reason) {
        if (!call.fate().isDone()) {
            badWays.note(call.hop(), call.parcel().to(), scheduler.nanoTime());
            call.fate().complete(new Lost(reason));
        }
    }

    private <Q, R> CompletableFuture<Fate> deliver(Rpc<Q, R> rpc, Parcel parcel) {
        Q request = rpc.request().decode(parcel.request());
        if (rpc.lane() == Rpc.Lane.WRITE) {
            health.watchWrites(parcel.to());
        }
        return transport
                .call(parcel.to(), rpc, request, Duration.ofMillis(parcel.timeoutMillis()))
                .handleAsync(
                        (reply, failure) -> failure == null
                                ? new Answered(rpc.reply().encode(reply))
                                : new Lost(String.valueOf(
                                        CutlineException.of(failure).getMessage())),
                        scheduler);
    }

    private void dispatch(String hop, List<Waiting> calls) {
        Load load = new Load(calls.stream().map(Waiting::parcel).toList());
        carriage.call(
                        hop,
                        load,
                        PATIENCE,
                        receipt -> calls.get(receipt.place()).fate().complete(receipt.fate()))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        health.failed(hop);
                    }
                    calls.forEach(call -> giveUp(call, "node " + hop + " failed to relay"));
                });
    }

    private CompletableFuture<Void> pass(Load load, Consumer<Receipt> receipts) {
        return CompletableFuture.allOf(IntStream.range(0, load.parcels().size())
                .mapToObj(place ->
                        send(load.parcels().get(place)).thenAccept(fate -> receipts.accept(new Receipt(place, fate))))
                .toArray(CompletableFuture<?>[]::new));
    }

    private String nextHop(String destination) {
        return grid().nextHop(
                        transport.self(),
                        destination,
                        hop -> catalog.state().isUp(hop)
                                && mayRelay(hop)
                                && health.isFitToRelay(hop)
                                && !badWays.includes(hop, destination, scheduler.nanoTime())
                                && !health.isBacklogged(hop, destination));
    }

    private boolean mayRelay(String node) {
        return !excused.contains(node);
    }

    /** Among small nodes the metadata's voters have enough to do, and so have those that take queries, if they are few. */
    private static Set<String> excusedIn(ClusterState state) {
        Set<String> nodes = new HashSet<>();
        if (Timings.of(state).areSparing()) {
            state.nodes().values().stream()
                    .filter(node -> node.traits().coordinates())
                    .forEach(node -> nodes.add(node.name()));
            if (nodes.size() * NODES_PER_EXCUSED_COORDINATOR > state.nodes().size()) {
                nodes.clear();
            }
            nodes.addAll(state.metadata().hosts());
        }
        return nodes;
    }

    private Grid grid() {
        ClusterState state = catalog.state();
        if (state.version() != gridVersion) {
            grid = new Grid(state.nodes().keySet(), tree);
            excused = excusedIn(state);
            gridVersion = state.version();
        }
        return grid;
    }
}
