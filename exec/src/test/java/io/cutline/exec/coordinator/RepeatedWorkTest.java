package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.join;
import static io.cutline.exec.coordinator.Plans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.knob.Chance;
import io.cutline.core.knob.Tuning;
import io.cutline.exec.Execution;
import io.cutline.exec.spill.Spill;
import io.cutline.exec.task.ScanRequest;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import io.cutline.shard.ProjectionMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Work that is declined half way, and is resumed or done again, gives each row once. */
@Timeout(120)
class RepeatedWorkTest {
    private static final Expr NONE = new Expr.Literal(Type.BIGINT, null);

    @TempDir
    Path folder;

    private TestCluster cluster;

    private void start(EngineSettings settings) {
        cluster = new TestCluster(folder, settings.with(KeyNumbering.ON), ProjectionMode.ON);
    }

    private void load(String index, int rows, IntUnaryOperator key) throws IOException {
        cluster.create(index, Plans.MAPPING, 3, 65_000, group -> List.of(TestCluster.NODES.get(group)));
        fill(index, rows, key);
    }

    private void fill(String index, int rows, IntUnaryOperator key) throws IOException {
        cluster.load(
                index,
                IntStream.range(0, rows)
                        .mapToObj(i -> List.<Object>of("s" + key.applyAsInt(i), i))
                        .toList());
    }

    private static Plan limited(Plan input, long rows) {
        return new Plan.Sort(input, List.of(), NONE, new Expr.Literal(Type.BIGINT, rows));
    }

    @AfterEach
    void stop() {
        try {
            cluster.awaitIdle();
        } finally {
            cluster.close();
        }
    }

    @Test
    void aTaskThatCannotBeResumedReadsAllThatWasDeclined() throws IOException {
        start(TestCluster.settings(4_000).withTaskRows(600));
        // One node has all the orders and nothing else, so a task gets their pages one after another.
        String holder = TestCluster.NODES.getFirst();
        cluster.create("orders", Plans.MAPPING, 1, 65_000, _ -> List.of(holder));
        cluster.create("suppliers", Plans.MAPPING, 2, 65_000, group -> List.of(TestCluster.NODES.get(1 + group)));
        fill("suppliers", 2_000, number -> number);
        fill("orders", 30_000, number -> number % 2_000);
        Plan plan = new Plan.Project(
                join(Kind.LEFT, scan("suppliers", 2_000), scan("orders", 30_000)),
                List.of(new Expr.Ref(1, Type.INTEGER), new Expr.Ref(3, Type.INTEGER)));
        // Declines first make the join divide. They begin again once a task has had a page, and asks for its next.
        AtomicBoolean divided = new AtomicBoolean();
        AtomicBoolean midway = new AtomicBoolean();
        cluster.network.watchRequests((node, request) -> {
            if (request instanceof JoinTask) {
                divided.set(true);
            } else if (divided.get()
                    && node.equals(holder)
                    && request instanceof ScanRequest scan
                    && scan.cursors().stream().anyMatch(cursor -> cursor.batch() > 0)) {
                midway.set(true);
            }
        });
        Tuning tuning = Tuning.of(
                Map.of(),
                chance ->
                        chance == Chance.FULL_CHUNK || (chance == Chance.DECLINE && (!divided.get() || midway.get())));
        try (var _ = Tuning.apply(tuning);
                Execution execution = cluster.start("n3", plan)) {
            List<List<Object>> rows = TestCluster.rows(execution);
            assertThat(rows.size()).isEqualTo(30_000);
            assertThat(rows.stream()
                            .filter(row -> row.get(1) instanceof Long order
                                    && row.get(0).equals(order % 2_000))
                            .distinct()
                            .count())
                    .isEqualTo(30_000);
            assertThat(String.join("\n", execution.analysis()))
                    .contains("Task 2 of", "Some of orders was joined by its keys");
        }
    }

    @Test
    void aSecondTryUnderALimitForgetsTheRowsOfTheFirst() throws IOException {
        start(TestCluster.SETTINGS);
        load("suppliers", 30_000, number -> number);
        load("orders", 60_000, number -> number < 6 ? number : 3_000 + number % 27_000);
        Plan plan = limited(join(Kind.INNER, scan("orders", 60_000), scan("suppliers", 3_000)), 20);
        for (int declined = 0; declined < 12; declined++) {
            AtomicInteger left = new AtomicInteger(declined % 4);
            Tuning tuning = Tuning.of(
                    Map.of("documents_per_paused_milli", 1),
                    chance -> chance == Chance.DECLINE && left.decrementAndGet() == 0);
            try (var _ = Tuning.apply(tuning);
                    Execution execution = cluster.start("n3", plan)) {
                assertThat(TestCluster.rows(execution)).doesNotHaveDuplicates().hasSize(6);
                assertThat(String.join("\n", execution.analysis())).contains("Top-N pushdown", "by a join index");
            }
        }
    }

    @Test
    void sharedRowsKeepTheirOrderOnDisk() throws IOException {
        start(TestCluster.SETTINGS.with(new Spill.Limits(2 << 20, 1 << 30, 0)));
        load("orders", 60_000, number -> number);
        Plan sorted = Plans.descending(scan("orders", 60_000), 1);
        try (Execution execution = cluster.start(
                "n3", new Plan.With(List.of(), List.of(sorted), new Plan.Shared(0, sorted.types()), List.of()))) {
            List<List<Object>> rows = TestCluster.rows(execution);
            assertThat(IntStream.range(0, 60_000)
                            .filter(at -> !rows.get(at).get(1).equals(59_999L - at))
                            .count())
                    .isZero();
            assertThat(execution.stats().bytesSpilled()).isPositive();
        }
    }
}
