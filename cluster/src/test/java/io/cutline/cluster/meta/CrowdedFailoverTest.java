package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.health.PeerHealth;
import io.cutline.cluster.state.GroupInfo;
import io.cutline.cluster.state.NodeInfo;
import io.cutline.cluster.state.NodeTraits;
import io.cutline.simulation.ModelLog;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The metadata's leader dies among a thousand one-core nodes, of which a few dozen take queries. */
class CrowdedFailoverTest {
    private static final List<String> VOTERS = List.of("n0", "n1", "n2");
    private static final int COORDINATORS = 60;

    private final Simulation sim = new Simulation(1);
    private final ModelLog<byte[]> log = new ModelLog<>(sim, VOTERS);
    private final List<MetadataClient> clients = new ArrayList<>();

    private void start(int number, Path folder) throws IOException {
        SimNode node = sim.start("n" + number);
        GroupInfo metadata = GroupInfo.unstarted(new UUID(0, 0), 0, 0, VOTERS);
        var service = new MetadataService(node, new ModelHost(node, log), node, Duration.ofHours(1), sim.random());
        if (VOTERS.contains(node.self())) {
            service.open(Files.createDirectory(folder.resolve(node.self())), metadata, _ -> {});
        }
        var traits = new NodeTraits(1, true, number < COORDINATORS);
        var info = new NodeInfo(node.self(), node.self() + ":9300", "", "", "", true, false, traits);
        var client = new MetadataClient(info, node, node, () -> Optional.of(metadata));
        var health = new PeerHealth(node, node);
        client.listen(health::see);
        client.start(_ -> true, health::watch);
        clients.add(client);
    }

    @Test
    void theVotersAreNotSwampedAndNoCoordinatorLosesItsLeaseAndNoLiveNodeIsListedAsDown(@TempDir Path folder)
            throws IOException {
        for (int number = 0; number < 1000; number++) {
            start(number, folder);
        }
        log.elect("n0", "n1");
        sim.run(Duration.ofSeconds(8));
        assertThat(clients).allMatch(client -> client.joined().isDone());

        sim.node("n0").orElseThrow().crash();
        sim.after(Duration.ofSeconds(3), () -> log.elect("n1", "n2"));
        SimNode voter = sim.node("n2").orElseThrow();
        long mostCalls = 0;
        for (int second = 0; second < 30; second++) {
            long before = voter.calls();
            sim.run(Duration.ofSeconds(1));
            mostCalls = Math.max(mostCalls, voter.calls() - before);
            assertThat(clients.subList(1, COORDINATORS))
                    .allMatch(client -> client.leased().isDone());
            assertThat(clients.get(1).state().nodes().values())
                    .allMatch(node -> node.up() || node.name().equals("n0"));
        }
        assertThat(mostCalls).as("calls to a voter in a second").isLessThan(400);
        assertThat(clients.subList(1, 1000)).allMatch(client -> client.leader().equals(Optional.of("n1")));
        assertThat(clients.getLast().state().isUp("n0")).isFalse();
    }
}
