package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.count;
import static io.cutline.exec.coordinator.Plans.join;
import static io.cutline.exec.coordinator.Plans.scan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.spill.Spill;
import io.cutline.exec.task.ScanRequest;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.physical.Pipeline;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Joins whose build side is divided among three nodes, coordinated by the fourth. */
@Timeout(300)
class PartitionedJoinTest {
    private static final int ORDERS = 30_000;
    private static final int SUPPLIERS = 10_000;
    private static final Plan JOIN = join(Plan.Join.Kind.INNER, scan("orders", ORDERS), scan("suppliers", 6_000));

    @TempDir
    Path folder;

    private TestCluster cluster;

    private void start(long queryBytes) throws IOException {
        start(settings(queryBytes), 3, 65_000);
    }

    private static EngineSettings settings(long queryBytes) {
        return new EngineSettings(queryBytes, 256 << 20, 2, 1 << 14).withTaskRows(1000);
    }

    private void start(EngineSettings settings, int groups, int cap) throws IOException {
        cluster = new TestCluster(folder, settings);
        for (var size : Map.of("orders", ORDERS, "suppliers", SUPPLIERS).entrySet()) {
            cluster.create(size.getKey(), Plans.MAPPING, groups, cap);
            cluster.load(
                    size.getKey(),
                    IntStream.range(0, size.getValue())
                            .mapToObj(i -> List.<Object>of("s" + i % SUPPLIERS, i))
                            .toList());
        }
    }

    @AfterEach
    void everythingIsFreed() {
        try {
            cluster.awaitIdle();
        } finally {
            cluster.close();
        }
    }

    /** Gives the lines of EXPLAIN ANALYZE that name a task. */
    private List<String> tasksOf(Plan plan, long expectedCount) {
        try (Execution execution = cluster.start("n3", count(plan))) {
            assertThat(TestCluster.rows(execution)).containsExactly(List.of(expectedCount));
            return execution.analysis().stream()
                    .filter(line -> line.startsWith("Task"))
                    .toList();
        }
    }

    @Test
    void eachKeyIsPushedByOneNode() throws IOException {
        start(64 << 20);
        try (Execution execution = cluster.start("n3", count(JOIN))) {
            assertThat(TestCluster.rows(execution)).containsExactly(List.of(18_000L));
            assertThat(execution.stats().keysPushed()).isEqualTo(6_000);
            assertThat(String.join("\n", execution.analysis())).contains("on n0:", "on n1:", "on n2:");
        }
        assertThat(cluster.engine("n3").explain(cluster.query(count(JOIN), cluster.cut())))
                .last()
                .isEqualTo("Stage 1 and its join are divided among 3 nodes");
        assertThat(tasksOf(join(Plan.Join.Kind.ANTI, scan("suppliers", 6_000), scan("orders", 9_000)), 0))
                .hasSize(3);
        assertThat(tasksOf(join(Plan.Join.Kind.INNER, scan("orders", ORDERS), scan("suppliers", 500)), 1500))
                .isEmpty();
    }

    @Test
    void upkeepTakesNoPlaceFromTheTasksOfOtherNodes() throws IOException {
        start(64 << 20);
        CpuScheduler.asUpkeep(() -> assertThat(tasksOf(JOIN, 18_000)).isEmpty());
    }

    @Test
    void aJoinWhoseRowsDependOnTheWholeTableIsNotDivided() throws IOException {
        start(64 << 20);
        List<Plan.Join.Key> keys = List.of(new Plan.Join.Key(0, 0, false));
        Expr always = Exprs.compare(Op.GE, new Expr.Ref(3, Type.INTEGER), new Expr.Literal(Type.INTEGER, 0L));
        // Most rows have their two matches in different tasks, and must still come out once.
        Plan twoMatches =
                new Plan.Join(Plan.Join.Kind.SEMI, scan("orders", ORDERS), scan("orders", 20_000), keys, always);
        assertThat(tasksOf(twoMatches, ORDERS)).isEmpty();
        // Each supplier is matched in one task, and would look idle in the others.
        assertThat(tasksOf(
                        new Plan.Join(Plan.Join.Kind.ANTI, scan("suppliers", 500), withoutKeys(JOIN), keys, always), 0))
                .isEmpty();
    }

    @Test
    void aJoinBehindAShutGateIsNotRun() throws IOException {
        start(64 << 20);
        Expr number = new Expr.Ref(1, Type.INTEGER);
        Expr quotient = Exprs.call(Op.DIVIDE, Type.INTEGER, number, number);
        Plan failing = new Plan.Filter(JOIN, Exprs.compare(Op.GE, quotient, number));
        Plan gated = new Plan.Join(Plan.Join.Kind.SEMI, count(failing), scan("suppliers", 0), List.of(), Expr.TRUE);
        assertThat(tasksOf(gated, 0)).isEmpty();
    }

    /** The same first two columns, but computed, so that no later join can push its keys through. */
    private static Plan withoutKeys(Plan input) {
        Expr key = Exprs.call(Op.COALESCE, Type.TEXT, new Expr.Ref(0, Type.TEXT), new Expr.Ref(2, Type.TEXT));
        return new Plan.Project(input, List.of(key, new Expr.Ref(1, Type.INTEGER)));
    }

    @Test
    void onlyTheTaskOfAWorkerThatDiesIsRunAgain() throws IOException {
        start(64 << 20);
        cluster.network.loseReplies((node, reply) -> {
            if (node.equals("n1") && reply instanceof JoinTask.Reply) {
                cluster.network.kill(node);
            }
            return false;
        });
        assertThat(tasksOf(JOIN, 18_000))
                .containsExactly(
                        "Task 1 of 3 of stage 1, on n0:",
                        "Task 2 of 3 of stage 1, on n1, then n2:",
                        "Task 3 of 3 of stage 1, on n2:");
    }

    @Test
    void aTaskOnASilentNodeIsRunElsewhereToo() throws IOException {
        start(64 << 20);
        cluster.network.silence("n1");
        assertThat(tasksOf(JOIN, 18_000)).contains("Task 2 of 3 of stage 1, on n1, then n2:");
    }

    @Test
    void aTaskThatStragglesOnALiveNodeIsRunElsewhereToo() throws IOException {
        start(64 << 20);
        cluster.network.stall((node, request) -> node.equals("n1") && request instanceof JoinTask);
        assertThat(tasksOf(JOIN, 18_000)).contains("Task 2 of 3 of stage 1, on n1, then n2:");
    }

    @Test
    void theRowsOfTheOtherTasksDoNotWaitForTheFirst() throws IOException {
        start(64 << 20);
        cluster.network.stall((_, request) -> request instanceof JoinTask task
                && task.physicalPlan().tables().getFirst().pipeline().source() instanceof Pipeline.Scan part
                && part.extent().orElseThrow() instanceof Pipeline.Shards shards
                && shards.has(0));
        try (Execution execution = cluster.start("n3", JOIN)) {
            assertThat(CompletableFuture.supplyAsync(execution::next, Thread::startVirtualThread))
                    .succeedsWithin(Duration.ofMinutes(1))
                    .matches(Optional::isPresent);
            assertThat(execution.analysis()).noneMatch(line -> line.startsWith("Task 1 "));
        }
    }

    @Test
    void theCoordinatorRunsATaskThatNoOtherNodeAnswers() throws IOException {
        start(64 << 20);
        cluster.network.loseReplies((_, reply) -> reply instanceof JoinTask.Reply);
        assertThat(tasksOf(JOIN, 18_000)).hasSize(3).allMatch(line -> line.endsWith("then here"));
    }

    @Test
    void theCoordinatorRunsATaskWhoseResultIsTooLargeForAReply() throws IOException {
        start(768 << 10);
        assertThat(tasksOf(new Plan.Aggregate(JOIN, List.of(0, 1, 2), List.of()), 18_000))
                .hasSize(3)
                .allMatch(line -> line.endsWith("then here"));
    }

    @Test
    void anExportComesInChunksAndOneThatIsLostGoesOnElsewhere() throws IOException {
        start(settings(3 << 19), 24, 500);
        AtomicInteger replies = new AtomicInteger();
        cluster.network.loseReplies((node, reply) -> {
            if (node.equals("n1") && reply instanceof JoinTask.Reply && replies.incrementAndGet() == 2) {
                cluster.network.kill(node);
            }
            return false;
        });
        List<ScanRequest> insideShards = new CopyOnWriteArrayList<>();
        cluster.network.watchRequests((_, request) -> {
            if (request instanceof ScanRequest scan && scan.cursors().stream().anyMatch(at -> at.afterSeqNo() >= 0)) {
                insideShards.add(scan);
            }
        });
        // Asking for exact batches must not get them here, since two nodes would not make the same ones.
        Engine.Query query = cluster.query(JOIN, cluster.cut(), Engine.DynamicFilterMode.EXACT);
        try (Execution execution = cluster.engine("n3").start(query)) {
            assertThat(TestCluster.rows(execution).stream()
                            .map(row -> (Long) row.get(1))
                            .sorted())
                    .isEqualTo(LongStream.range(0, ORDERS)
                            .filter(i -> i % SUPPLIERS < 6_000)
                            .boxed()
                            .toList());
            assertThat(execution.analysis())
                    .anyMatch(line -> line.endsWith("on n1:"))
                    .anyMatch(line -> line.endsWith("on n1, then n2:"))
                    .noneMatch(line -> line.endsWith("then here"));
        }
        assertThat(insideShards).isNotEmpty().allMatch(ScanRequest::ordered);
    }

    @Test
    void rowsThatTheCoordinatorHasNoRoomToKeepAreMadeAgainWhenWanted() throws IOException {
        start(settings(64 << 20).with(new Spill.Limits(20_000, 1 << 30, 0)), 3, 65_000);
        try (Execution execution = cluster.start("n3", JOIN)) {
            assertThat(TestCluster.rows(execution)).hasSize(18_000).doesNotHaveDuplicates();
            assertThat(execution.analysis())
                    .filteredOn(line -> line.endsWith("then here"))
                    .hasSize(3);
        }
    }

    @Test
    void cancellingStopsTheTasks() throws IOException {
        start(64 << 20);
        Plan endless = JOIN;
        for (int i = 0; i < 4; i++) {
            // Inner joins would be put in another order, which is not divided.
            endless = new Plan.Join(Plan.Join.Kind.LEFT, endless, scan("suppliers", 500), List.of(), Expr.TRUE);
        }
        try (Execution execution = cluster.start("n3", count(endless))) {
            CompletableFuture.runAsync(execution::next, Thread::startVirtualThread);
            await().atMost(Duration.ofMinutes(1)).until(() -> cluster.gauge("cutline.queries.running") == 4);
        }
    }
}
