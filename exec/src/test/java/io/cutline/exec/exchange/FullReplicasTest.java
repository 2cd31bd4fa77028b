package io.cutline.exec.exchange;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.exec.task.ScanReply;
import io.cutline.metadata.GroupInfo;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/**
 * Three replicas of one core each, and as many long scans at once as a door lets in when it is narrowest. Whatever those wait for
 * in vain is lost to the cluster, and gets queries refused. All times are simulated.
 */
class FullReplicasTest {
    private static final List<String> NODES = List.of("n0", "n1", "n2");
    private static final String RETURNING = "n2";
    private static final int AT_ONCE = 4;
    private static final Duration SCAN = ofMillis(100);

    private final SimulatedScans scans =
            new SimulatedScans(0, Branching.FLAT, NODES, List.of(new GroupInfo(new UUID(1, 0), 0, 2, NODES, NODES)));

    FullReplicasTest() {
        scans.serviceTime = SCAN;
        scans.longestQueue = Optional.of(Duration.ofMinutes(1));
        busyCores(ofSeconds(5));
    }

    /** How many cores' worth of scans were answered. */
    private double busyCores(Duration time) {
        scans.requestsByNode.clear();
        scans.loadFrom(AT_ONCE, time, () -> "coordinator");
        List<SimulatedScans.Result> results = scans.finish();
        assertThat(results).allMatch(result -> result.rows().equals(SimulatedScans.allRows(2)));
        return (double) results.size() * SCAN.toNanos() / time.toNanos();
    }

    private void restartOne() {
        scans.node(RETURNING).crash();
        busyCores(ofSeconds(5));
        scans.startWorker(RETURNING);
    }

    @Test
    void longScansDoNotAllQueueOnOneReplicaWhileAnotherIsIdle() {
        assertThat(busyCores(ofSeconds(20))).isGreaterThan(2.85);
    }

    @Test
    void aReplicaThatReturnsColdHoldsUpFewScans() {
        restartOne();
        scans.coldness = ofSeconds(1);
        scans.coldRequests.put(RETURNING, Integer.MAX_VALUE);
        for (int burst = 0; burst < 20; burst++) {
            scans.load(AT_ONCE, Duration.ZERO);
            scans.sim.run(ofSeconds(1));
        }
        assertThat(scans.finish())
                .filteredOn(result -> result.took().toMillis() > 250)
                .hasSizeLessThan(5);
    }

    @Test
    void aReplicaIsSeldomAskedWhileItCatchesUpAndIsUsedSoonAfter() {
        restartOne();
        scans.refusing.put(RETURNING, ScanReply.Reason.NO_TRUSTED_REPLICA);
        busyCores(ofSeconds(10));
        assertThat(scans.requestsByNode.get(RETURNING)).isLessThan(8);

        scans.refusing.clear();
        busyCores(ofSeconds(5));
        assertThat(busyCores(ofSeconds(10))).isGreaterThan(2.5);
    }
}
