package io.cutline.exec.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.exec.exchange.Branching;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** The stand-in's targets, on as many machines as a test has time for. {@link StandIn} runs the whole. */
class SmallNodesTest {
    @TempDir
    Path folder;

    /**
     * Shows that a crowd's greetings do not stall the voters. It is off because it takes half a minute. Turn it on
     * after a change to how nodes join. See journal/thousand-simulated.md.
     */
    @Test
    @EnabledIfSystemProperty(named = "cutline.crowd", matches = "true")
    void hundredsOfNodesThatStartTogetherAllJoin() {
        SmallCluster cluster = new SmallCluster(1, new SmallCluster.Shape(800, 40, 480, 1, Branching.DEFAULT), folder);
        assertThat(cluster.form(false)).isLessThan(Duration.ofSeconds(15));
    }

    /** An eighth of the shards, with three levels of scans. */
    private SmallCluster eighth(int claimedCores) {
        SmallCluster cluster =
                new SmallCluster(1, new SmallCluster.Shape(137, 15, 60, claimedCores, new Branching(16, 4)), folder);
        cluster.form(false);
        cluster.open();
        return cluster;
    }

    @Test
    void theyKeepTheirTargetsThroughTheFaults() {
        SmallCluster cluster = eighth(1);
        ClusterState state = cluster.node(0).state();
        assertThat(state.dataGroups()).noneMatch(GroupInfo::moving);
        assertThat(state.nodes().keySet())
                .as("no node holds both sides of a join")
                .allMatch(node -> state.indices().values().stream()
                                .filter(index -> !index.groupsOn(node).isEmpty())
                                .count()
                        <= 1);

        Clients clients = new Clients(cluster);
        clients.offer("warm-up", Duration.ofSeconds(3), 60, 2500);
        List<Figures> phases = Stream.of("healthy", "kill", "pause", "assembler", "zone", "return")
                .map(phase -> clients.offer(phase, Duration.ofSeconds(5), 60, 2500))
                .toList();
        clients.finish();

        assertThat(clients.violations).isEmpty();
        assertThat(phases.getFirst().joins.millis(0.9)).isLessThan(100);
        assertThat(phases.getFirst().cutAgeMillis(0.99)).isLessThan(1500);
        for (Figures phase : phases) {

            assertThat(phase.joins.failures()).as("%s", phase).isEmpty();
            assertThat(phase.bulks.failures()).as("%s", phase).isEmpty();
            // Among a few hundred joins, p99 is decided by whether three with many rows happen to come.
            assertThat(phase.lightJoins.millis(1)).as("%s", phase).isLessThan(400);
            assertThat(phase.callsOfEach("peer.ping")).as("%s", phase).isLessThan(12);
            assertThat(phase.cutAgeMillis(1)).as("%s", phase).isLessThan(5000);
        }
    }
}
