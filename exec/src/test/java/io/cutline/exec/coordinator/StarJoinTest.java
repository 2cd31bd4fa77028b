package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.Expr;
import io.cutline.exec.Execution;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.ProjectionMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** With nothing forced, the facts of a join are aggregated where they lie. {@link RandomPlansTest} has the odd cases. */
class StarJoinTest {
    private static final List<Column> COLUMNS =
            Plans.MAPPING.fields().stream().map(Mapping.Field::column).toList();

    @TempDir
    Path folder;

    @Test
    void aSecondDimensionIsLookedUpThoughItHasMoreRowsThanTheFactsThatAreLeft() throws IOException {
        try (TestCluster cluster = new TestCluster(folder, TestCluster.SETTINGS)) {
            load(cluster, "facts", 90_000, n -> List.of("k" + n % 100, (long) n));
            load(cluster, "first", 100, n -> List.of("k" + n, (long) n));
            load(cluster, "second", 70_000, n -> List.of("region" + n % 2, (long) n));
            Plan two = Plans.join(Plan.Join.Kind.INNER, all("facts"), Plans.scan("first", 20));
            Plan three = new Plan.Join(
                    Plan.Join.Kind.INNER, two, all("second"), List.of(new Plan.Join.Key(1, 1, false)), Expr.TRUE);
            try (Execution execution =
                    cluster.start("n0", new Plan.Aggregate(three, List.of(4), List.of(Plans.COUNT)))) {
                assertThat(TestCluster.rows(execution))
                        .containsExactlyInAnyOrder(List.of("region0", 7000L), List.of("region1", 7000L));
                assertThat(String.join("\n", execution.analysis()))
                        .contains("a concise array table of 70,000 keys", "On workers: partial aggregate")
                        .doesNotContainPattern("On the coordinator: \\w+ join");
            }
        }
    }

    @Test
    void factsAreAggregatedByKeyBeforeTheyMeetATableThatIsTooLargeToSend() throws IOException {
        try (TestCluster cluster = new TestCluster(folder, new EngineSettings(2 << 20, 512 << 20, 2, 64 << 10))) {
            load(cluster, "facts", 10_000, n -> List.of("k" + n % 50, (long) n));
            load(cluster, "first", 7000, n -> List.of("k" + n, (long) n % 2));
            Plan joined = Plans.join(Plan.Join.Kind.INNER, all("facts"), all("first"));
            try (Execution execution =
                    cluster.start("n0", new Plan.Aggregate(joined, List.of(3), List.of(Plans.COUNT)))) {
                assertThat(TestCluster.rows(execution))
                        .containsExactlyInAnyOrder(List.of(0L, 5000L), List.of(1L, 5000L));
                assertThat(String.join("\n", execution.analysis()))
                        .contains("On workers: partial aggregate", "On the coordinator: inner join");
                assertThat(execution.stats().bytesSpilled()).isZero();
            }
        }
    }

    private static Plan all(String index) {
        return new Plan.Scan(index, COLUMNS, Expr.TRUE, List.of(0, 1));
    }

    private static void load(TestCluster cluster, String index, int rows, IntFunction<List<Object>> row)
            throws IOException {
        cluster.create(index, Plans.MAPPING, 1, 65_000);
        cluster.load(index, IntStream.range(0, rows).mapToObj(row).toList());
    }

    @ParameterizedTest
    @EnumSource(names = {"ON", "OFF"})
    void aFarLargerDimensionIsLookedUpOnlyWhereThereIsAJoinIndex(ProjectionMode indices) throws IOException {
        try (TestCluster cluster = new TestCluster(folder, TestCluster.SETTINGS, indices)) {
            load(cluster, "facts", 80_000, n -> List.of("k" + n % 100, (long) n));
            load(cluster, "first", 100, n -> List.of("k" + n, (long) n));
            load(cluster, "second", 70_000, n -> List.of("region" + n % 2, (long) n));
            Plan two = Plans.join(Plan.Join.Kind.INNER, Plans.scan("facts", 5000), Plans.scan("first", 20));
            Plan three = new Plan.Join(
                    Plan.Join.Kind.INNER, two, all("second"), List.of(new Plan.Join.Key(1, 1, false)), Expr.TRUE);
            try (Execution execution =
                    cluster.start("n0", new Plan.Aggregate(three, List.of(4), List.of(Plans.COUNT)))) {
                assertThat(TestCluster.rows(execution))
                        .containsExactlyInAnyOrder(List.of("region0", 500L), List.of("region1", 500L));
                assertThat(String.join("\n", execution.analysis())).doesNotContain("concise");
                assertThat(execution.stats().keysPushed() >= 70_000).isEqualTo(indices == ProjectionMode.ON);
            }
        }
    }
}
