package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.NodeConfig;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.NodeInfo;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The metadata's leader falls silent. Splits and cuts wait until the nodes have found the next. */
class SilentLeaderTest {
    private static final List<String> VOTERS = List.of("n0", "n1", "n2");

    private final Simulation sim = new Simulation(1);
    private final ModelLog<byte[]> log = new ModelLog<>(sim, VOTERS);
    private final List<MetadataClient> clients = new ArrayList<>();

    @BeforeEach
    void form(@TempDir Path folder) throws IOException {
        GroupInfo metadata = GroupInfo.unstarted(new UUID(0, 0), 0, 0, VOTERS);
        for (String name : List.of("n0", "n1", "n2", "n3")) {
            SimNode node = sim.start(name);
            var service = new MetadataService(
                    node, new ModelHost(node, log), node, Duration.ofHours(1), NodeConfig.WRITE_LEASE, sim.random());
            if (VOTERS.contains(name)) {
                service.open(Files.createDirectory(folder.resolve(name)), metadata, _ -> {});
            }
            var info = new NodeInfo(name, name + ":9300", "", "", "", true, false);
            clients.add(new MetadataClient(info, node, node, () -> Optional.of(metadata)));
            clients.getLast().start(_ -> true, () -> true, _ -> {});
        }
        log.elect("n0", "n1");
        sim.run(Duration.ofSeconds(3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"n2", "n3"})
    void aNodeThatHearsNoAnswerInTimeStillLearnsOfChanges(String slow) {
        sim.network().slowDown(slow, Duration.ofSeconds(3));
        sim.run(Duration.ofSeconds(5));
        clients.get(1).submit(new Command.Drain("n1", true));
        sim.run(Duration.ofSeconds(20));
        assertThat(clients).allMatch(client -> client.state().nodes().get("n1").draining());
    }

    @ParameterizedTest
    @ValueSource(ints = {1_500, 1_800, 2_100, 2_400, 2_700, 3_000, 4_000})
    void everyNodeFindsTheNextLeaderSoonAfterItsElection(int electionMillis) {
        sim.node("n0").orElseThrow().pause();
        sim.run(Duration.ofMillis(electionMillis));
        log.elect("n2", "n1");
        List<MetadataClient> others = clients.subList(1, 4);
        sim.run(Duration.ofMillis(350));
        assertThat(others).allMatch(client -> client.leader().equals(Optional.of("n2")));
    }
}
