package io.cutline.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Mapping;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NodeInfo;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Thirty nodes hold one index, and the last of them is busy. */
class CoreWatchTest implements MetadataView {
    private static final int NODES = 30;

    private final Simulation sim = new Simulation(1);
    private final List<SimNode> nodes = new ArrayList<>();
    private final List<CoreWatch> watches = new ArrayList<>();
    private final ClusterState state;

    CoreWatchTest() {
        Map<String, NodeInfo> listed = new TreeMap<>();
        List<GroupInfo> groups = new ArrayList<>();
        for (int i = 0; i < NODES; i++) {
            String name = "n" + i;
            double busy = i == NODES - 1 ? 1 : 0.25;
            listed.put(name, new NodeInfo(name, "", "", "", "", true, false));
            groups.add(new GroupInfo(new UUID(1, i), i, 1, List.of(name), List.of(name)));
            nodes.add(sim.start(name));
            watches.add(new CoreWatch(nodes.getLast(), nodes.getLast(), this, () -> busy));
        }
        var settings = new IndexSettings(NODES, 0, 1);
        state = ClusterState.EMPTY
                .withNodes(listed)
                .withIndex(new IndexInfo("orders", new UUID(0, 0), 0, true, settings, Mapping.EMPTY, groups));
    }

    @Override
    public ClusterState state() {
        return state;
    }

    @Override
    public CompletableFuture<ClusterState> sync() {
        return CompletableFuture.completedFuture(state);
    }

    private List<Double> look(int times, String index) {
        List<Double> seen = new ArrayList<>();
        for (int i = 0; i < times; i++) {
            seen.add(watches.getFirst().busiest(List.of(index)));
            sim.run(Duration.ofMillis(200));
        }
        return seen;
    }

    @Test
    void itFindsTheBusyNodeAndKeepsItInViewUntilThatFallsSilent() {
        look(10, "orders");
        assertThat(look(20, "orders")).containsOnly(1.0);
        nodes.getLast().pause();
        assertThat(look(7, "orders").getLast()).isEqualTo(0.25);
    }

    @Test
    void itHoldsNothingBackForANodeWithoutTheIndex() {
        assertThat(look(20, "another")).containsOnly(0.25);
    }
}
