package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.write.Documents;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.net.health.PeerHealth;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DescriptionTest {
    @Test
    void aNodeThatMissedTheEndOfARestoreAsksBeforeItRefuses() {
        var whole = new IndexInfo("i", new UUID(0, 1), 0, true, new IndexSettings(1, 2, 1), Mapping.EMPTY, List.of());
        var unfinished = new Mapping(List.of(), Map.of(), "{\"cutline_restore\":\"unfinished\"}", 0, 0);
        MetadataView lagging = new MetadataView() {
            @Override
            public ClusterState state() {
                return ClusterState.EMPTY.withIndex(whole.withMapping(unfinished));
            }

            @Override
            public CompletableFuture<ClusterState> leased() {
                return CompletableFuture.completedFuture(state());
            }

            @Override
            public CompletableFuture<ClusterState> sync() {
                return CompletableFuture.completedFuture(ClusterState.EMPTY.withIndex(whole));
            }
        };
        SimNode node = new Simulation(1).start("n0");

        assertThat(new Documents(node, node, new PeerHealth(node, node), lagging).resolve("i"))
                .isCompletedWithValue(whole);
    }

    @Test
    void aNodeThatLagsDescribesAnIndexAsItIsAlsoThroughAnElection() {
        var old = new IndexInfo("i", new UUID(0, 1), 0, true, new IndexSettings(1, 2, 1), Mapping.EMPTY, List.of());
        IndexInfo changed = old.withSettings(new IndexSettings(1, 3, 1));
        MetadataView lagging = new MetadataView() {
            private int syncs;

            @Override
            public ClusterState state() {
                return ClusterState.EMPTY.withIndex(syncs < 2 ? old : changed);
            }

            @Override
            public CompletableFuture<ClusterState> leased() {
                return CompletableFuture.completedFuture(state());
            }

            @Override
            public CompletableFuture<ClusterState> sync() {
                return ++syncs < 2
                        ? CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.error("no leader"))
                        : leased();
            }
        };
        SimNode node = new Simulation(1).start("n0");

        assertThat(new Documents(node, node, new PeerHealth(node, node), lagging).describe("i"))
                .isCompletedWithValue(changed);
    }
}
