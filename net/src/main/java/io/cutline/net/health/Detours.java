package io.cutline.net.health;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.ClusterState;
import io.cutline.net.relay.Tree;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A transport that goes round a broken or slow link, through one node that reaches both ends promptly. Thread-safe.
 *
 * <p>A call takes one way and is never sent again, so it is still delivered at most once. When the way to a node
 * changes, the calls on the old one fail, and their callers need not wait out a timeout. Both ends must use this
 * transport. Silence beyond the third node comes back as a plain UNAVAILABLE, and not as a {@link NoReply}.
 */
public final class Detours implements Transport {
    private static final Logger LOG = LoggerFactory.getLogger(Detours.class);

    /** Bounds the peers that one laggard adds to this node's. In a small cluster all are its peers already. */
    private static final int MAX_CANDIDATES = 4;

    record Envelope(String from, String to, String rpc, byte[] request, long timeoutMillis) {}

    /** {@code via} is empty for a direct call. */
    private record OpenCall(String node, Optional<String> via, CompletableFuture<?> reply) {}

    private final Transport direct;
    private final PeerHealth health;
    private final Scouts scouts;
    private final Supplier<ClusterState> state;
    private final Map<Rpc.Lane, Rpc<Envelope, byte[]>> forwards = new EnumMap<>(Rpc.Lane.class);
    private final Map<String, Function<Envelope, CompletableFuture<byte[]>>> handlers = new ConcurrentHashMap<>();
    private final Map<Long, OpenCall> openCalls = new ConcurrentHashMap<>();
    private final AtomicLong lastCallId = new AtomicLong();
    private volatile Map<String, String> viaByNode = Map.of();

    public Detours(Transport direct, Scheduler scheduler, PeerHealth health, Supplier<ClusterState> state) {
        this.direct = direct;
        this.health = health;
        this.state = state;
        scouts = new Scouts(scheduler, health);
        for (Rpc.Lane lane : Rpc.Lane.values()) {
            Rpc<Envelope, byte[]> forward = Rpc.of("detour." + lane, lane, Envelope.class, byte[].class);
            forwards.put(lane, forward);
            direct.serve(
                    forward,
                    (_, envelope) -> envelope.to().equals(self())
                            ? deliver(envelope)
                            : direct.call(
                                    envelope.to(), forward, envelope, Duration.ofMillis(envelope.timeoutMillis())));
        }
        scheduler.repeat(() -> health.timings().lookEvery(), this::review);
    }

    @Override
    public String self() {
        return direct.self();
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
        direct.serve(rpc, handler);
        handlers.put(
                rpc.name(),
                envelope -> map(
                        handler.handle(envelope.from(), rpc.request().decode(envelope.request())),
                        rpc.reply()::encode));
    }

    private CompletableFuture<byte[]> deliver(Envelope envelope) {
        return Optional.ofNullable(handlers.get(envelope.rpc()))
                .orElseThrow(() -> ErrorCode.UNAVAILABLE.error("node ", self(), " is not ready"))
                .apply(envelope);
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
        health.watch(node);
        return send(node, rpc, request, timeout);
    }

    /** For calls that all nodes make to one, which could not bear their pings too. They take the detours found for others, and keep them. */
    public Transport withoutPings() {
        return new Transport() {
            @Override
            public String self() {
                return direct.self();
            }

            @Override
            public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
                return send(node, rpc, request, timeout);
            }

            @Override
            public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
                Detours.this.serve(rpc, handler);
            }
        };
    }

    private <Q, R> CompletableFuture<R> send(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
        Optional<String> via = via(node);
        CompletableFuture<R> reply;
        if (via.isEmpty()) {
            reply = direct.call(node, rpc, request, timeout);
        } else {
            // A way round is known only while the node is pinged.
            health.watch(node);
            var envelope = new Envelope(self(), node, rpc.name(), rpc.request().encode(request), timeout.toMillis());
            reply = map(direct.call(via.get(), forwards.get(rpc.lane()), envelope, timeout), rpc.reply()::decode);
        }
        long id = lastCallId.incrementAndGet();
        OpenCall call = new OpenCall(node, via, reply);
        openCalls.put(id, call);
        reply.whenComplete((_, _) -> openCalls.remove(id));
        // A review on another thread may have just missed it.
        abandonIfRerouted(call);
        return reply;
    }

    /** Whether the node has answered no call for a while, and no way round is known. */
    public boolean isOutOfReach(String node) {
        return !goesRound(node) && health.peer(node).nanosSinceHeard() > PeerHealth.OPINION_NANOS;
    }

    boolean goesRound(String node) {
        return viaByNode.containsKey(node);
    }

    private Optional<String> via(String node) {
        return Optional.ofNullable(viaByNode.get(node));
    }

    /** As {@code thenApply}, but giving up on the result cancels the source. */
    private static <A, B> CompletableFuture<B> map(CompletableFuture<A> source, Function<A, B> function) {
        CompletableFuture<B> result = source.thenApply(function);
        result.whenComplete((_, _) -> source.cancel(false));
        return result;
    }

    private void review() {
        Map<String, String> before = viaByNode;
        Map<String, String> after = new TreeMap<>();
        for (String node : health.laggards()) {
            Stream.ofNullable(before.get(node))
                    .filter(via -> health.isFasterThrough(via, node))
                    .findFirst()
                    .or(() -> candidates(node).stream()
                            .filter(via -> health.isFasterThrough(via, node))
                            .findFirst())
                    .ifPresent(via -> after.put(node, via));
        }
        if (!after.equals(before)) {
            LOG.info("Nodes that are reached through another: {}", after);
            viaByNode = after;
            List.copyOf(openCalls.values()).forEach(this::abandonIfRerouted);
        }
    }

    private void abandonIfRerouted(OpenCall call) {
        if (!call.via().equals(via(call.node()))) {
            call.reply().completeExceptionally(new NoReply(call.node(), "the way to it has changed"));
        }
    }

    /**
     * The nodes to ask about a way to this one. Those that share a group with it ping it already, and one of them reaches it
     * if it leads. One peer that is known to be prompt comes before them, as this node may be the one that is cut off. Any
     * that turns out to be of no use makes room for the next. Of more fellows than are asked at one time, the nearest comes first.
     */
    private List<String> candidates(String node) {
        ClusterState now = state.get();
        // A node that has just started may need a way round to get its first state.
        boolean stateless = now.nodes().isEmpty();
        Predicate<String> isThird = via -> !via.equals(node) && !via.equals(self()) && (stateless || now.isUp(via));
        List<String> fellows = now.groups()
                .filter(group -> group.isOn(node))
                .flatMap(group -> group.hosts().stream())
                .distinct()
                .filter(isThird)
                .toList();
        boolean small = now.nodes().size() <= Tree.DEFAULT.fanOut();
        Stream<String> others = small ? now.nodes().keySet().stream() : Stream.of();
        Stream<String> nearest = !small && fellows.size() >= MAX_CANDIDATES && now.isUp(node)
                ? scouts.nearest(node, fellows).stream()
                : Stream.of();
        Predicate<String> mayHelp = isThird.and(via -> !health.isRuledOut(via, node));
        Stream<String> prompt =
                health.muchFasterThan(node).stream().filter(mayHelp).limit(1);
        return Stream.of(prompt, nearest, fellows.stream(), others)
                .flatMap(Function.identity())
                .distinct()
                .filter(mayHelp)
                .limit(small ? Long.MAX_VALUE : MAX_CANDIDATES)
                .toList();
    }
}
