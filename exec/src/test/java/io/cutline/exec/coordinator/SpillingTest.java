package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.count;
import static io.cutline.exec.coordinator.Plans.descending;
import static io.cutline.exec.coordinator.Plans.join;
import static io.cutline.exec.coordinator.Plans.scan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.exec.Execution;
import io.cutline.exec.spill.Spill;
import io.cutline.plan.logical.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Queries whose rows are several times the memory that they may use. */
@Timeout(300)
class SpillingTest {
    private static final int ROWS = 120_000;
    private static final long MEMORY = 6 << 20;
    private static final Spill.Limits ROOMY = new Spill.Limits(MEMORY / 6, 1 << 30, 0);

    @TempDir
    Path folder;

    private TestCluster cluster;

    private void start(Spill.Limits limits, IntFunction<String> keyOfRow) throws IOException {
        cluster = new TestCluster(folder, new EngineSettings(MEMORY, 64 << 20, 2, 1 << 15).with(limits));
        cluster.create("rows", Plans.MAPPING, 3, 65_000);
        cluster.load(
                "rows",
                IntStream.range(0, ROWS)
                        .mapToObj(i -> List.<Object>of(keyOfRow.apply(i), i))
                        .toList());
    }

    private List<List<Object>> spilling(Plan plan) {
        try (Execution execution = cluster.start("n0", plan)) {
            List<List<Object>> rows = TestCluster.rows(execution);
            assertThat(execution.stats().bytesSpilled()).isPositive();
            return rows;
        }
    }

    private static Plan distinct(Plan input, int column) {
        return new Plan.Aggregate(input, List.of(column), List.of());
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
    void joinsOfEveryKindFinish() throws IOException {
        start(ROOMY, row -> "key" + row);
        Plan fewer = scan("rows", 70_000);
        Plan all = scan("rows", ROWS);
        for (Plan.Join.Kind kind : Plan.Join.Kind.values()) {
            long expected = switch (kind) {
                case INNER, SEMI -> 70_000;
                case LEFT, FULL -> ROWS;
                case ANTI -> ROWS - 70_000;
            };
            assertThat(spilling(count(join(kind, all, fewer)))).as("%s", kind).containsExactly(List.of(expected));
        }
    }

    @Test
    void aKeyWithMoreRowsThanFitIsJoinedInPieces() throws IOException {
        start(ROOMY, row -> row < 50_000 ? "hot" : "key" + row);
        Expr.Ref number = new Expr.Ref(1, Type.INTEGER);
        Expr isProbe = Exprs.or(List.of(
                Exprs.compare(Op.LT, number, new Expr.Literal(Type.INTEGER, 20L)),
                Exprs.compare(Op.GE, number, new Expr.Literal(Type.INTEGER, 60_000L))));
        Plan.Scan all = (Plan.Scan) scan("rows", ROWS);
        Plan probes = new Plan.Scan("rows", all.columns(), isProbe, all.output());
        // Each of the 20 hot rows on the left has one partner, in whichever piece that falls.
        Expr sameNumber = Exprs.compare(Op.EQ, number, new Expr.Ref(3, Type.INTEGER));
        for (Plan.Join.Kind kind : Plan.Join.Kind.values()) {
            long expected = switch (kind) {
                case INNER, SEMI -> 20;
                case LEFT -> 60_020;
                case FULL -> 110_000;
                case ANTI -> 60_000;
            };
            List<Plan.Join.Key> keys = List.of(new Plan.Join.Key(0, 0, false));
            assertThat(spilling(count(new Plan.Join(kind, probes, scan("rows", 50_000), keys, sameNumber))))
                    .as("%s", kind)
                    .containsExactly(List.of(expected));
        }
    }

    @Test
    void groupsAndDistinctValuesAreCountedOnce() throws IOException {
        start(ROOMY, row -> "key" + row % 100_000);
        Plan sizes = new Plan.Aggregate(scan("rows", ROWS), List.of(0), List.of(Plans.COUNT));
        assertThat(spilling(new Plan.Aggregate(sizes, List.of(1), List.of(Plans.COUNT))))
                .containsExactlyInAnyOrder(List.of(1L, 80_000L), List.of(2L, 20_000L));
        var keys = new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(0), true, -1);
        assertThat(spilling(new Plan.Aggregate(scan("rows", ROWS), List.of(), List.of(Plans.COUNT, keys))))
                .containsExactly(List.of((long) ROWS, 100_000L));
    }

    @Test
    void aSortMergesMoreRunsThanItCanReadAtOnce() throws IOException {
        start(new Spill.Limits(1 << 16, 1 << 30, 0), row -> "key" + row);
        Plan thrice = new Plan.UnionAll(Collections.nCopies(3, scan("rows", ROWS)));
        assertThat(spilling(descending(thrice, 1)).stream().map(List::getLast).toList())
                .isEqualTo(LongStream.range(0, 3 * ROWS)
                        .mapToObj(i -> ROWS - 1 - i / 3)
                        .toList());
    }

    @Test
    void cancellingDeletesTheFiles() throws IOException {
        start(ROOMY, row -> "key" + row);
        try (Execution execution = cluster.start("n0", descending(scan("rows", ROWS), 1))) {
            execution.next();
            assertThat(cluster.gauge("cutline.query.spill")).isPositive();
        }
    }

    @Test
    void aDiskThatIsFullOrBrokenFailsOnlyTheQueryThatSpills() throws IOException {
        start(new Spill.Limits(MEMORY / 6, 1 << 30, Long.MAX_VALUE), row -> "key" + row);
        Files.createFile(cluster.spillFolder("n1"));
        Map.of("n0", "cutline.spill_leaves_free", "n1", "temporary file").forEach((node, message) -> {
            try (Execution execution = cluster.start(node, count(distinct(scan("rows", ROWS), 0)))) {
                assertThatThrownBy(execution::next).hasMessageContaining(message);
            }
            try (Execution execution = cluster.start(node, count(distinct(scan("rows", 9), 0)))) {
                assertThat(TestCluster.rows(execution)).containsExactly(List.of(9L));
            }
        });
    }
}
