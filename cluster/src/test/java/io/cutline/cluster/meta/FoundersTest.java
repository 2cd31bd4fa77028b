package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.cluster.NodeConfig;
import io.cutline.cluster.admin.ClusterAdmin;
import io.cutline.cluster.admin.StatusCollector;
import io.cutline.cluster.recovery.ReplicaCalls;
import io.cutline.cluster.write.Documents;
import io.cutline.core.data.Mapping;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Codec;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.LeaderTime;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.health.PeerHealth;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A new cluster lists its founders one by one. Here the leader lists another each time that it is asked for the state. */
class FoundersTest {
    private static final List<String> FOUNDERS = List.of("a", "b", "c");
    private static final GroupInfo VOTERS = new GroupInfo(new UUID(0, 1), 0, 0, FOUNDERS, FOUNDERS);

    private final Map<String, NodeInfo> listed = new TreeMap<>();
    private final CompletableFuture<Command> submitted = new CompletableFuture<>();

    private final class Leader implements Transport {
        @Override
        public String self() {
            return "a";
        }

        @Override
        @SuppressWarnings("unchecked") // Each call is answered with its own type.
        public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
            if (rpc.equals(MetadataCalls.RESERVE)) {
                return CompletableFuture.completedFuture((R) new MetadataCalls.Reserved(1, LeaderTime.UNHEARD));
            } else if (request instanceof MetadataCalls.Proposal change) {
                submitted.complete(change.request().command());
            }
            return rpc.equals(MetadataCalls.SYNC)
                    ? CompletableFuture.completedFuture((R) stateUpdate())
                    : new CompletableFuture<>();
        }

        @Override
        public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {}
    }

    /** The first state lists nobody. */
    private synchronized MetadataCalls.StateUpdate stateUpdate() {
        ClusterState state = new ClusterState(listed.size() + 1, listed, Map.of(), VOTERS);
        FOUNDERS.stream().skip(listed.size()).findFirst().ifPresent(name -> listed.put(name, node(name)));
        return new MetadataCalls.Changed(
                new MetadataCalls.Stamp(state.version(), 0),
                Codec.of(ClusterState.class).encode(state));
    }

    private static NodeInfo node(String name) {
        return new NodeInfo(name, "", "", "", "", true, false);
    }

    @Test
    void anIndexThatIsAskedForMeanwhileGetsAllItsReplicas() {
        Transport leader = new Leader();
        try (ThreadScheduler scheduler = new ThreadScheduler("metadata")) {
            MetadataClient client = new MetadataClient(node("a"), leader, scheduler, () -> Optional.of(VOTERS));
            try (ClusterAdmin admin = new ClusterAdmin(
                    client,
                    () -> {},
                    new ReplicaCalls(leader),
                    _ -> CompletableFuture.completedFuture(Set.of()),
                    new StatusCollector(leader, scheduler),
                    new Documents(leader, scheduler, new PeerHealth(leader, scheduler), client),
                    NodeConfig.WRITE_LEASE)) {
                client.start(_ -> true, () -> true, _ -> {});
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> client.leader().isPresent());
                admin.createIndex("orders", new IndexSettings(3, 2, 100), Mapping.EMPTY);
                assertThat(submitted).succeedsWithin(Duration.ofMinutes(1));
                assertThat(((Command.CreateIndex) submitted.join()).index().groups())
                        .hasSize(3)
                        .allMatch(group -> group.members().containsAll(FOUNDERS));
            }
        }
    }
}
