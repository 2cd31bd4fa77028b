package io.cutline.net.health;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The transport between replicas. Three voters have a quorum whichever link breaks, so their calls go directly. Two have none, so
 * calls to a node that is the other voter of some group take the {@link Detours}. Raft is safe whatever way a message takes. Thread-safe.
 */
public final class PairDetours implements Transport {
    /** One may be at the end of another broken link. */
    private static final int BYSTANDERS = 2;

    private final PeerHealth health;
    private final Detours detours;
    private volatile Set<String> partners = Set.of();

    /** A partner lags only beside other peers, and a node of a large cluster may have none. */
    private volatile List<String> bystanders = List.of();

    public PairDetours(PeerHealth health, Detours detours) {
        this.health = health;
        this.detours = detours;
    }

    /** Takes each state of the metadata in turn. */
    public void see(ClusterState state) {
        partners = state.groups()
                .filter(group -> group.members().size() == 2 || group.target().size() == 2)
                .map(GroupInfo::voterHosts)
                .filter(hosts -> hosts.contains(self()))
                .flatMap(List::stream)
                .filter(node -> !node.equals(self()))
                .collect(Collectors.toSet());
        if (!partners.isEmpty()) {
            // Those that come next by name, so that not all nodes choose the same.
            Set<String> nodes = state.nodes().keySet();
            bystanders = Stream.concat(nodes.stream().dropWhile(node -> !node.equals(self())), nodes.stream())
                    .filter(node -> !node.equals(self()) && !partners.contains(node) && state.isUp(node))
                    .limit(BYSTANDERS)
                    .toList();
        }
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
        if (!partners.contains(node)) {
            return health.transport().call(node, rpc, request, timeout);
        }
        if (detours.goesRound(node)) {
            return detours.call(node, rpc, request, timeout);
        }
        CompletableFuture<R> reply = health.transport().call(node, rpc, request, timeout);
        reply.whenComplete((_, failure) -> {
            if (failure != null) {
                bystanders.forEach(health::watch);
            }
        });
        return reply;
    }

    @Override
    public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
        detours.serve(rpc, handler);
    }

    @Override
    public String self() {
        return detours.self();
    }
}
