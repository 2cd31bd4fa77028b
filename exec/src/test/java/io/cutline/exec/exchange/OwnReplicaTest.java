package io.cutline.exec.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.metadata.GroupInfo;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** When a busy coordinator reads its own replica, on two sets of three nodes. */
class OwnReplicaTest {
    private static final int CLIENTS = 60;
    private static final Optional<Duration> ONE_CORE = Optional.of(Duration.ofHours(1));

    @Test
    void equallyBusyNodesWithCoresToSpareDoNotSwapTheirWork() {
        assertThat(ownShare(Optional.empty(), OwnReplicaTest::anyNode)).isGreaterThan(0.99);
    }

    @Test
    void fullNodesKeepMostOfTheirWork() {
        assertThat(ownShare(ONE_CORE, OwnReplicaTest::anyNode)).isGreaterThan(0.6);
    }

    @Test
    void theOnlyCoordinatorSharesItsWorkWithTheOtherReplicas() {
        assertThat(ownShare(ONE_CORE, _ -> "n0")).isBetween(0.25, 0.5);
    }

    private static String anyNode(SimulatedScans scans) {
        return SimulatedScans.WORKERS.get(scans.sim.random().nextInt(SimulatedScans.WORKERS.size()));
    }

    /** Of the scans, those for which the coordinator asked itself. */
    private static double ownShare(Optional<Duration> longestQueue, Function<SimulatedScans, String> coordinator) {
        var scans = new SimulatedScans(1, Branching.FLAT, SimulatedScans.WORKERS, List.of(set(0), set(1)));
        scans.longestQueue = longestQueue;
        scans.byJoinIndex = true;
        scans.loadFrom(CLIENTS, Duration.ofSeconds(longestQueue.isPresent() ? 3 : 1), () -> coordinator.apply(scans));
        List<SimulatedScans.Result> results = scans.finish();
        assertThat(results).allMatch(result -> result.rows().equals(SimulatedScans.ALL_ROWS));
        return (double) scans.ownRequests / results.size();
    }

    private static GroupInfo set(int number) {
        List<String> nodes = SimulatedScans.WORKERS.subList(3 * number, 3 * number + 3);
        int shards = SimulatedScans.SHARDS / 2;
        return new GroupInfo(new UUID(1, number), number * shards, shards, nodes, nodes);
    }
}
