package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.cluster.NodeConfig;
import io.cutline.cluster.admin.ClusterAdmin;
import io.cutline.cluster.admin.StatusCollector;
import io.cutline.cluster.recovery.ReplicaCalls;
import io.cutline.cluster.write.Documents;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.ThreadScheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Codec;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.LeaderTime;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.health.PeerHealth;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An accepted loss that waits in a log is applied however late, so it must not get there once the leader may have no majority. */
class LateOverrideTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final NodeInfo SELF = new NodeInfo("a", "", "", "", "", true, false);
    private static final NodeInfo HUNG = new NodeInfo("h", "", "", "", "", false, false);
    private static final GroupInfo VOTERS = new GroupInfo(new UUID(0, 1), 0, 0, List.of("a"), List.of("a"));
    private static final IndexInfo BOOKS = new IndexInfo(
            "books",
            new UUID(0, 2),
            0,
            true,
            new IndexSettings(1, 0, 100),
            Mapping.EMPTY,
            List.of(new GroupInfo(new UUID(0, 3), 0, 1, List.of("h"), List.of("h"))));
    private static final ClusterState STATE =
            new ClusterState(1, Map.of("a", SELF, "h", HUNG), Map.of("books", BOOKS), VOTERS);

    private final List<Command> logged = new CopyOnWriteArrayList<>();
    private final Transport leader = new Leader();
    private final ThreadScheduler scheduler = new ThreadScheduler("metadata");
    private final MetadataClient client = new MetadataClient(SELF, leader, scheduler, () -> Optional.of(VOTERS));
    private final CompletableFuture<Void> askedWithoutMajority = new CompletableFuture<>();
    private volatile boolean hasMajority = true;
    private volatile boolean outlastsTheSurvey;

    /** It loses its majority during a survey, and commits nothing. */
    private final class Leader implements Transport {
        @Override
        public String self() {
            return "a";
        }

        @Override
        @SuppressWarnings("unchecked") // Each call is answered with its own type.
        public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
            if (rpc.equals(MetadataCalls.POLL)) {
                return new CompletableFuture<>();
            } else if (rpc.equals(MetadataCalls.SYNC) && hasMajority) {
                return CompletableFuture.completedFuture((R) new MetadataCalls.Changed(
                        new MetadataCalls.Stamp(1, 0),
                        Codec.of(ClusterState.class).encode(STATE)));
            } else if (rpc.equals(MetadataCalls.RESERVE)) {
                return CompletableFuture.completedFuture((R) new MetadataCalls.Reserved(1, LeaderTime.UNHEARD));
            } else if (request instanceof MetadataCalls.Proposal change) {
                logged.add(change.request().command());
                askedWithoutMajority.complete(null);
            } else if (rpc.equals(MetadataCalls.SYNC)) {
                askedWithoutMajority.complete(null);
            } else if (rpc.name().equals("replicas.node") && !outlastsTheSurvey) {
                hasMajority = false;
            } else if (rpc.name().equals("replicas.node") && node.equals("a")) {
                return CompletableFuture.completedFuture((R) new ReplicaCalls.NodeReport(1, Map.of()));
            }
            return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("no answer"));
        }

        @Override
        public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {}
    }

    @BeforeEach
    void findTheLeader() {
        client.start(_ -> true, () -> true, _ -> {});
        await().atMost(PATIENCE).until(() -> client.leader().isPresent());
    }

    @AfterEach
    void stop() {
        scheduler.close();
    }

    private ClusterAdmin admin() {
        return new ClusterAdmin(
                client,
                () -> {},
                new ReplicaCalls(leader),
                _ -> CompletableFuture.completedFuture(Set.of()),
                new StatusCollector(leader, scheduler),
                new Documents(leader, scheduler, new PeerHealth(leader, scheduler), client),
                NodeConfig.WRITE_LEASE);
    }

    @Test
    void aLeaderThatLostItsMajorityDuringTheSurveyIsSentNoLoss() {
        try (ClusterAdmin admin = admin()) {
            CompletableFuture<Void> accepted = admin.acceptDataLoss("books");
            assertThat(CompletableFuture.anyOf(accepted, askedWithoutMajority)).succeedsWithin(PATIENCE);
            assertThat(logged).isEmpty();
        }
    }

    @Test
    void noLossIsSentBeforeItsFreezeIsCommitted() {
        outlastsTheSurvey = true;
        try (ClusterAdmin admin = admin()) {
            admin.acceptDataLoss("books");
            await().atMost(PATIENCE).until(() -> !logged.isEmpty());
            assertThat(logged).hasOnlyElementsOfType(Command.Freeze.class);
        }
    }

    @Test
    void aLossIsSentAgainOnlyWhileItIsFresh() {
        Command loss = new Command.AcceptLoss("books", List.of(), List.of("h"));
        assertThat(client.submitWhile(() -> logged.size() < 2, loss))
                .succeedsWithin(PATIENCE)
                .isEqualTo(Optional.empty());
        assertThat(logged).hasSize(2);
    }
}
