package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.NodeConfig;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.health.Detours;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.relay.Grid;
import io.cutline.net.relay.Tree;
import io.cutline.simulation.ModelLog;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In a large cluster most nodes do not ping the metadata's leader. A broken link to it must still cost none its lease, or have it listed as down. */
class BrokenLinkTest {
    private static final List<String> VOTERS = List.of("n000", "n001", "n002");
    private static final GroupInfo METADATA = GroupInfo.unstarted(new UUID(0, 0), 0, 0, VOTERS);

    private final Simulation sim = new Simulation(1);
    private final ModelLog<byte[]> log = new ModelLog<>(sim, VOTERS);
    private final Map<String, MetadataClient> clients = new TreeMap<>();

    @TempDir
    private Path folder;

    private void start(String name, Grid grid) throws IOException {
        SimNode node = sim.start(name);
        PeerHealth health = new PeerHealth(node, node);
        Detours detours = new Detours(
                health.transport(), node, health, () -> clients.get(name).state());
        node.repeat(Duration.ofSeconds(1), () -> grid.neighbours(name).forEach(health::watch));
        if (VOTERS.contains(name)) {
            new MetadataService(
                            detours,
                            new ModelHost(node, log),
                            node,
                            Duration.ofHours(1),
                            NodeConfig.WRITE_LEASE,
                            sim.random())
                    .open(Files.createDirectory(folder.resolve(name)), METADATA, _ -> {});
        }
        var info = new NodeInfo(name, name + ":9300", "", "", "", true, false);
        var client = new MetadataClient(info, detours.withoutPings(), node, () -> Optional.of(METADATA));
        clients.put(name, client);
        client.listen(health::see);
        client.start(_ -> true, () -> true, health::watch);
    }

    private List<String> form(int count) throws IOException {
        List<String> nodes =
                IntStream.range(0, count).mapToObj("n%03d"::formatted).toList();
        Grid grid = new Grid(nodes, Tree.DEFAULT);
        for (String name : nodes) {
            start(name, grid);
        }
        log.elect(VOTERS.getFirst(), VOTERS.get(1));
        sim.run(Duration.ofSeconds(12));
        return nodes;
    }

    @ParameterizedTest
    @CsvSource({"18,broken", "18,to", "18,from", "18,slow", "18,all but a voter", "60,all but a voter"})
    void noNodeLosesItsLeaseOrIsListedAsDown(int count, String fault) throws IOException {
        List<String> nodes = form(count);
        String leader = VOTERS.getFirst();
        String victim = nodes.getLast();
        switch (fault) {
            case "broken" -> sim.network().isolate(leader, List.of(victim));
            case "to" -> sim.network().block(victim, leader);
            case "from" -> sim.network().block(leader, victim);
            case "slow" -> sim.network().slowDown(leader, victim, Duration.ofSeconds(2));
            default -> sim.network().isolate(leader, nodes.subList(2, count));
        }
        for (int step = 0; step < 150; step++) {
            sim.run(Duration.ofMillis(100));
            assertThat(clients.values()).allMatch(MetadataClient::holdsLease);
            assertThat(nodes).allMatch(clients.get(leader).state()::isUp);
        }
    }

    /** A voter may be paused before it has passed on a node's last word. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateWordOfADeadNodeDoesNotBringItBack(boolean forgotten) throws IOException {
        String victim = form(18).getLast();
        MetadataClient observer = clients.get(VOTERS.getFirst());
        SimNode voter = sim.node(VOTERS.getLast()).orElseThrow();
        SimNode dying = sim.node(victim).orElseThrow();
        voter.pause();
        var word = new MetadataCalls.Word(
                VOTERS.getFirst(), observer.state().nodes().get(victim));
        dying.call(voter.self(), MetadataCalls.PASS_WORD_ON, word, MetadataCalls.WORD_TIMEOUT);
        dying.crash();
        sim.run(Duration.ofSeconds(10));
        if (forgotten) {
            CompletableFuture<Long> forgetting = observer.submit(new Command.ForgetNode(victim));
            sim.run(Duration.ofSeconds(1));
            assertThat(forgetting).isCompleted();
        }
        voter.resume();
        sim.run(Duration.ofSeconds(1));
        assertThat(observer.state().isUp(victim)).isFalse();
        assertThat(observer.state().nodes().containsKey(victim)).isEqualTo(!forgotten);
    }
}
