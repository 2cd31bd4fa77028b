package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.count;
import static io.cutline.exec.coordinator.Plans.join;
import static io.cutline.exec.coordinator.Plans.scan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.expr.Expr;
import io.cutline.exec.Execution;
import io.cutline.exec.spill.Spill;
import io.cutline.plan.logical.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** More big queries at once than a node has memory for. */
@Timeout(300)
class CrowdingTest {
    private static final int ROWS = 60_000;
    private static final long NODE_BYTES = 16 << 20;

    @TempDir
    Path folder;

    private TestCluster cluster;

    @BeforeEach
    void start() throws IOException {
        var spill = new Spill.Limits(NODE_BYTES / 4 * 3, 1 << 30, 0);
        cluster = new TestCluster(folder, new EngineSettings(NODE_BYTES, NODE_BYTES, 2, 1 << 15).with(spill));
        cluster.create("rows", Plans.MAPPING, 3, 65_000);
        cluster.load(
                "rows",
                IntStream.range(0, ROWS)
                        .mapToObj(i -> List.<Object>of("key" + i, i))
                        .toList());
    }

    @AfterEach
    void everythingIsFreed() {
        try {
            cluster.awaitIdle();
        } finally {
            cluster.close();
        }
    }

    private static CompletableFuture<List<List<Object>>> read(Execution execution) {
        return CompletableFuture.supplyAsync(() -> TestCluster.rows(execution), Thread::startVirtualThread);
    }

    @Test
    void bigJoinsAllFinishThroughOneNodeOrSeveral() {
        for (List<String> nodes : List.of(List.of("n0"), TestCluster.NODES)) {
            Map<Long, CompletableFuture<List<List<Object>>>> answers = new TreeMap<>();
            for (int i = 0; i < 12; i++) {
                long keys = 50_000L + i;
                Plan plan = count(join(Plan.Join.Kind.INNER, scan("rows", ROWS), scan("rows", keys)));
                answers.put(keys, read(cluster.start(nodes.get(i % nodes.size()), plan)));
            }
            answers.forEach((keys, answer) -> assertThat(answer.join()).containsExactly(List.of(keys)));
        }
    }

    @Test
    void aLightQueryPassesTheBigOnesThatAreQueued() {
        Plan pairs = new Plan.Join(Plan.Join.Kind.FULL, scan("rows", ROWS), scan("rows", ROWS), List.of(), Expr.TRUE);
        Plan endless = count(new Plan.Join(Plan.Join.Kind.FULL, pairs, scan("rows", 1000), List.of(), Expr.TRUE));
        List<Execution> big =
                Stream.generate(() -> cluster.start("n0", endless)).limit(10).toList();
        try {
            big.forEach(CrowdingTest::read);
            await().atMost(Duration.ofMinutes(2)).until(() -> cluster.gauge("cutline.queries.queued") >= 7);
            assertThat(read(cluster.start("n0", count(scan("rows", 5)))).join()).containsExactly(List.of(5L));
        } finally {
            big.forEach(Execution::close);
        }
    }

    @Test
    void aJoinThatSwampsAWorkerIsRunAgainOnTheCoordinator() {
        // One batch of the scan makes more groups than a worker may hold, and a worker cannot spill.
        Plan pairs = new Plan.Join(Plan.Join.Kind.INNER, scan("rows", 4000), scan("rows", 600), List.of(), Expr.TRUE);
        Plan groups = new Plan.Aggregate(pairs, List.of(0, 2), List.of());
        assertThat(read(cluster.start("n3", count(groups))).join()).containsExactly(List.of(2_400_000L));
    }
}
