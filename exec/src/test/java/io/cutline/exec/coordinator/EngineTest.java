package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.MAPPING;
import static io.cutline.exec.coordinator.Plans.count;
import static io.cutline.exec.coordinator.Plans.descending;
import static io.cutline.exec.coordinator.Plans.join;
import static io.cutline.exec.coordinator.Plans.scan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.exec.Execution;
import io.cutline.exec.spill.Spill;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.plan.logical.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a query costs, and how it ends when it cannot have what it needs. */
@Timeout(300)
class EngineTest {
    private static final int ORDERS = 30_000;
    private static final int SUPPLIERS = 1_000;

    @TempDir
    Path folder;

    private TestCluster cluster;

    private void start(EngineSettings settings) throws IOException {
        cluster = new TestCluster(folder, settings);
        cluster.create("orders", MAPPING, 3, 65);
        cluster.create("suppliers", MAPPING, 2, 65);
        cluster.load("orders", rows(ORDERS));
        cluster.load("suppliers", rows(SUPPLIERS));
    }

    private static List<List<Object>> rows(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> List.<Object>of("s" + i % SUPPLIERS, i))
                .toList();
    }

    private static EngineSettings settings(long queryBytes, long nodeBytes, long pageBytes) {
        return new EngineSettings(queryBytes, nodeBytes, 2, pageBytes);
    }

    /** Far too many rows to finish. */
    private static Plan endless() {
        Plan pairs = new Plan.Join(
                Plan.Join.Kind.INNER, scan("orders", ORDERS), scan("orders", ORDERS), List.of(), Expr.TRUE);
        return new Plan.Join(Plan.Join.Kind.INNER, pairs, scan("suppliers", SUPPLIERS), List.of(), Expr.TRUE);
    }

    @AfterEach
    void everythingIsFreed() {
        try {
            cluster.awaitIdle();
        } finally {
            cluster.close();
        }
    }

    @Test
    void theSelectiveSideDrivesWhicheverItIs() throws IOException {
        start(TestCluster.SETTINGS);
        for (String node : List.of("n0", "n3")) {
            Plan fewSuppliers = count(join(Plan.Join.Kind.INNER, scan("orders", ORDERS), scan("suppliers", 130)));
            try (Execution execution = cluster.start(node, fewSuppliers)) {
                assertThat(TestCluster.rows(execution)).containsExactly(List.of(3900L));
                assertThat(execution.stats().keysPushed()).isEqualTo(130);
                assertThat(String.join("\n", execution.analysis()))
                        .contains("Keys: orders.supplier in suppliers.supplier of stage 1, keys=130 in exact batches=2")
                        .contains("On workers: partial aggregate count(*)");
            }
            Plan fewOrders = join(Plan.Join.Kind.LEFT, scan("orders", 7), scan("suppliers", SUPPLIERS));
            assertThat(String.join("\n", cluster.engine(node).explain(cluster.query(fewOrders, cluster.cut()))))
                    .contains("Keys: suppliers.supplier in orders.supplier of stage 1");
        }
    }

    /** EXPLAIN plans on its client's thread, which is no task of the scheduler. */
    @Test
    void aNodeWhoseOwnReplicasCannotServeStillExplains() throws IOException {
        start(TestCluster.SETTINGS);
        // With two groups, n1 is a replica of whichever shard it samples.
        Plan plan = join(Plan.Join.Kind.LEFT, scan("suppliers", 7), scan("suppliers", SUPPLIERS));
        var query = cluster.query(plan, cluster.cut());
        cluster.closeReplicas("n1");
        assertThat(String.join("\n", cluster.engine("n1").explain(query))).contains("Keys: suppliers.supplier");
    }

    @Test
    void aNodeWithNoReplicaEstimatesCommonValuesWithoutAskingAndFollowsTheWrites() throws IOException {
        start(TestCluster.SETTINGS);
        AtomicInteger requests = new AtomicInteger();
        cluster.network.watchRequests((_, request) -> requests.addAndGet(request instanceof ScanRequest ? 1 : 0));
        ToDoubleFunction<Plan> estimate = plan -> cluster.engine("n3").estimateRows(cluster.query(plan, cluster.cut()));
        assertThat(estimate.applyAsDouble(scan("orders", 1))).isLessThan(100);
        assertThat(estimate.applyAsDouble(scan("orders", ORDERS))).isGreaterThan(0.7 * ORDERS);
        requests.set(0);
        for (int below : List.of(3_000, 12_000, 29_000)) {
            assertThat(estimate.applyAsDouble(scan("orders", below))).isBetween(0.7 * below, 1.3 * below);
        }
        assertThat(requests).hasValue(0);

        assertThat(estimate.applyAsDouble(scan("orders", 20))).isLessThan(100);
        assertThat(requests).hasPositiveValue();

        cluster.load("orders", Collections.nCopies(ORDERS, List.of("s", ORDERS)));
        assertThat(estimate.applyAsDouble(scan("orders", 12_000))).isLessThan(100);
    }

    @Test
    void anAggregateShipsTheKeysAndNotTheRows() throws IOException {
        start(TestCluster.SETTINGS);
        Plan plan = count(join(Plan.Join.Kind.INNER, scan("orders", ORDERS), scan("suppliers", 60)));
        try (Execution execution = cluster.start("n3", plan)) {
            assertThat(TestCluster.rows(execution)).containsExactly(List.of(1800L));
            // The 1,800 orders alone would take 12,000 bytes.
            assertThat(execution.stats().bytesShipped()).isBetween(300L, 8000L);
        }
    }

    @Test
    void keysOnEitherSideOfAMultipleOfTheCapAllMatchOnce() throws IOException {
        cluster = new TestCluster(folder, TestCluster.SETTINGS);
        cluster.create("many", MAPPING, 2, 65_000);
        cluster.load(
                "many",
                IntStream.range(0, 200_000)
                        .mapToObj(i -> List.<Object>of("supplier-" + i, i))
                        .toList());
        for (long keys : new long[] {65_000, 65_001, 129_999, 130_001}) {
            for (Plan.Join.Kind kind : List.of(Plan.Join.Kind.INNER, Plan.Join.Kind.LEFT, Plan.Join.Kind.ANTI)) {
                try (Execution execution =
                        cluster.start("n0", count(join(kind, scan("many", keys), scan("many", 200_000))))) {
                    assertThat(TestCluster.rows(execution))
                            .containsExactly(List.of(kind == Plan.Join.Kind.ANTI ? 0 : keys));
                    assertThat(execution.stats().keysPushed()).isEqualTo(keys);
                }
            }
        }
    }

    @Test
    void aStreamResumesOnAnotherReplicaWithNoRowRepeatedOrLost() throws IOException {
        start(settings(1 << 26, 1 << 27, 1));
        AtomicBoolean killed = new AtomicBoolean();
        Set<String> midShard = ConcurrentHashMap.newKeySet();
        cluster.network.loseReplies((node, reply) -> {
            // The node dies while it answers the request after the one that left a cursor inside a shard.
            if (reply instanceof ScanReply.Page page) {
                if (midShard.contains(node) && killed.compareAndSet(false, true)) {
                    cluster.network.kill(node);
                } else if (page.remaining().stream().anyMatch(cursor -> cursor.afterSeqNo() >= 0)) {
                    midShard.add(node);
                }
            }
            return false;
        });
        try (Execution execution = cluster.start("n3", scan("orders", ORDERS))) {
            assertThat(TestCluster.rows(execution).stream()
                            .map(row -> (Long) row.get(1))
                            .sorted()
                            .toList())
                    .isEqualTo(LongStream.range(0, ORDERS).boxed().toList());
            assertThat(killed).isTrue();
        }
    }

    @Test
    void aShardWithNoReplicaFailsTheQueryAndIsNamed() throws IOException {
        start(TestCluster.SETTINGS);
        cluster.network.kill("n1");
        cluster.network.kill("n2");
        try (Execution execution = cluster.start("n3", count(scan("orders", ORDERS)))) {
            assertThatThrownBy(execution::next).hasMessageContaining("shard 2, 3 of index orders");
        }
    }

    @Test
    void cancellingStopsTheWorkers() throws IOException {
        start(TestCluster.SETTINGS);
        try (Execution execution = cluster.start("n3", count(endless()))) {
            CompletableFuture<?> reading = CompletableFuture.runAsync(execution::next, Thread::startVirtualThread);
            await().during(Duration.ofMillis(300))
                    .atMost(Duration.ofMinutes(1))
                    .until(() -> cluster.gauge("cutline.scans.running") > 0);
            execution.cancel(ErrorCode.CANCELLED.error("by the test"));
            assertThatThrownBy(reading::join).hasMessageContaining("by the test");
        }
    }

    @Test
    void aLimitEndsAnEndlessJoin() throws IOException {
        start(TestCluster.SETTINGS);
        Plan plan = new Plan.Sort(
                endless(), List.of(), new Expr.Literal(Type.BIGINT, 5L), new Expr.Literal(Type.BIGINT, 10L));
        try (Execution execution = cluster.start("n0", plan)) {
            assertThat(TestCluster.rows(execution)).hasSize(10);
        }
    }

    @Test
    void aReaderThatStopsHoldsBoundedMemoryAndNoPlace() throws IOException {
        start(settings(1 << 25, 1 << 26, 1 << 16));
        try (Execution stalled = cluster.start("n0", endless())) {
            assertThat(stalled.next()).isPresent();
            await().atMost(Duration.ofMinutes(1)).until(() -> cluster.gauge("cutline.queries.running") == 0);
            try (Execution other = cluster.start("n0", count(scan("suppliers", 5)))) {
                assertThat(TestCluster.rows(other)).containsExactly(List.of(5L));
            }
            assertThat(stalled.next()).isPresent();
        }
    }

    @Test
    void limitsNameTheirSettings() throws IOException {
        start(settings(1 << 28, 1L << 32, 1 << 16).with(new Spill.Limits(1 << 22, 1 << 22, 0)));
        try (Execution sort = cluster.start("n0", descending(endless(), 1))) {
            assertThatThrownBy(sort::next).hasMessageContaining("cutline.query_spill");
        }
    }

    @Test
    void workersForgetADeadCoordinator() throws IOException {
        start(settings(1 << 26, 1 << 27, 1));
        try (Execution execution = cluster.start("n3", scan("orders", ORDERS))) {
            execution.next();
            assertThat(cluster.gauge("cutline.fragments.held")).isPositive();
            cluster.network.kill("n3");
        }
    }
}
