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
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import io.cutline.shard.ProjectionMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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
