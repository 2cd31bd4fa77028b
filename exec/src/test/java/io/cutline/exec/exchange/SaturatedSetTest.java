package io.cutline.exec.exchange;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.state.GroupInfo;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.QueueDelay;
import io.cutline.exec.admission.Admission;
import io.cutline.exec.admission.ColdStart;
import io.cutline.simulation.Seeds;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The promise of no collapse, where every scan needs one set of three small nodes that has too little time. All 48 nodes have a
 * door. Each call costs its receiver half a millisecond, and the wait is in the sockets, where no worker can see it.
 */
class SaturatedSetTest {
    private static final int SETS = 16;
    private static final List<String> NODES =
            IntStream.range(0, 3 * SETS).mapToObj(node -> "n" + node).toList();
    private static final List<String> SLOW = NODES.subList(0, 3);
    private static final Duration CALL = ofNanos(500_000);
    private static final Duration SLOW_SCAN = ofMillis(19);
    private static final double CAPACITY = 3e9 / (double) SLOW_SCAN.plus(CALL).toNanos();

    private static SimulatedScans cluster(long seed) {
        List<GroupInfo> groups = IntStream.range(0, SETS)
                .mapToObj(set -> {
                    List<String> members = NODES.subList(3 * set, 3 * set + 3);
                    return new GroupInfo(new UUID(1, set), set, 1, members, members);
                })
                .toList();
        SimulatedScans scans = new SimulatedScans(seed, Branching.FLAT, NODES, groups);
        scans.beSmall();
        for (String node : NODES) {
            scans.node(node).chargeForCalls(CALL);
            var door = new Admission(node, 1, scans.node(node), () -> QueueDelay.NONE, ColdStart.over());
            door.shareAmong(NODES.size());
            scans.doors.put(node, door);
        }
        SLOW.forEach(node -> scans.computing.put(node, SLOW_SCAN));
        return scans;
    }

    /** The slow nodes coordinate nothing, since the model does not charge a node for asking itself. */
    private static void offer(SimulatedScans scans, double timesCapacity, int seconds) {
        double rate = timesCapacity * CAPACITY;
        scans.load(
                (int) (rate * seconds),
                ofNanos((long) (1e9 / rate)),
                () -> NODES.get(scans.sim.random().nextInt(SLOW.size(), NODES.size())));
    }

    @Test
    void itAnswersAtNearlyItsFullRateAndRecovers() {
        Seeds.run(1, 5, seed -> {
            SimulatedScans scans = cluster(seed);
            offer(scans, 0.5, 3);
            offer(scans, 2, 6);

            int before = scans.results.size();
            scans.sim.takeCallCounts();
            offer(scans, 2, 10);
            var calls = scans.sim.takeCallCounts();
            List<Duration> answered = times(scans.results.subList(before, scans.results.size()));

            assertThat(answered.size() / 10.0).as("answers a second").isGreaterThan(0.85 * CAPACITY);
            assertThat(calls.getOrDefault("peer.echo", 0L) + calls.getOrDefault("join.release", 0L))
                    .as("probes and releases")
                    .isLessThan(answered.size() / 2);
            assertThat(answered.getLast()).as("the slowest answer").isLessThan(Duration.ofSeconds(4));

            offer(scans, 0.5, 8);
            before = scans.results.size();
            offer(scans, 0.5, 2);
            List<SimulatedScans.Result> after = scans.results.subList(before, scans.results.size());
            assertThat(times(after)).hasSameSizeAs(after).allMatch(took -> took.toMillis() < 300);
            assertThat(scans.finish())
                    .allMatch(result -> result.failure()
                            .map(failure -> failure.code() == ErrorCode.OVERLOADED)
                            .orElseGet(() -> result.rows().equals(SimulatedScans.allRows(SETS))));
        });
    }

    private static List<Duration> times(List<SimulatedScans.Result> results) {
        return results.stream()
                .filter(result -> result.failure().isEmpty())
                .map(SimulatedScans.Result::took)
                .sorted()
                .toList();
    }
}
