package io.cutline.cluster.history;

import io.cutline.cluster.discovery.Discovery;
import io.cutline.cluster.recovery.ReplicaCalls;
import io.cutline.core.rpc.Rpc;
import io.cutline.metadata.Ancestry;
import io.cutline.metadata.ClusterState;
import io.cutline.net.transport.NettyTransport;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Asks the nodes of this history what they have stored of the metadata, for an override to start from. */
public final class StoredStates {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** @param halted whether the node leads the metadata, and yet serves nobody until an override */
    public record Summary(Ancestry ancestry, boolean halted) {}

    private static final Rpc<Rpc.Empty, Summary> SUMMARY =
            Rpc.of("history.summary", Rpc.Lane.CONTROL, Rpc.Empty.class, Summary.class);
    private static final Rpc<Rpc.Empty, ClusterState> WHOLE =
            Rpc.of("history.stored", Rpc.Lane.CONTROL, Rpc.Empty.class, ClusterState.class);

    private final NettyTransport transport;
    private final Discovery discovery;
    private final StoredState stored;

    public StoredStates(NettyTransport transport, Discovery discovery, StoredState stored, BooleanSupplier isHalted) {
        this.transport = transport;
        this.discovery = discovery;
        this.stored = stored;
        transport.serve(
                SUMMARY,
                (_, _) -> CompletableFuture.completedFuture(
                        new Summary(stored.newest().ancestry(), isHalted.getAsBoolean())));
        transport.serve(WHOLE, (_, _) -> CompletableFuture.completedFuture(stored.newest()));
    }

    /** Every node that this one has heard of. One that joined while it was away is known only by its greetings. */
    public Set<String> knownNodes() {
        Set<String> nodes = new TreeSet<>(stored.newest().nodes().keySet());
        nodes.addAll(discovery.greeters());
        nodes.add(transport.self());
        return nodes;
    }

    /** From those of the nodes that answer. */
    public CompletableFuture<Map<String, Summary>> ask(Collection<String> nodes) {
        return new ReplicaCalls(transport).gather(nodes, SUMMARY, Rpc.Empty.INSTANCE);
    }

    /** The best state among them. Its nodes can be called afterwards. */
    public CompletableFuture<ClusterState> fetchBest(Map<String, Summary> summaries) {
        return transport
                .call(best(transport.self(), summaries), WHOLE, Rpc.Empty.INSTANCE, TIMEOUT)
                .thenApply(state -> {
                    state.nodes().values().forEach(node -> transport.learnIfUnknown(node.name(), node.transport()));
                    return state;
                });
    }

    /** Where states have forked, and clients have changed both, the operator has chosen by the node that was {@code asked}. */
    static String best(String asked, Map<String, Summary> summaries) {
        String best = asked;
        for (Map.Entry<String, Summary> other : new TreeMap<>(summaries).entrySet()) {
            if (!summaries.containsKey(best)
                    || other.getValue()
                            .ancestry()
                            .isBetterThan(summaries.get(best).ancestry())) {
                best = other.getKey();
            }
        }
        return best;
    }
}
