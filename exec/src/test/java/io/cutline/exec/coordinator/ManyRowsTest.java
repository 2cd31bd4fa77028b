package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.COUNT;
import static io.cutline.exec.coordinator.Plans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.exec.Execution;
import io.cutline.plan.logical.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What is done only for tens of thousands of rows. Each query must be right, and few rows may travel. */
class ManyRowsTest {
    private static final int ROWS = 60_000;
    private static final int SUPPLIERS = 5_000;
    private static final int BOUNDS = 40;
    private static final Expr BELOW_BOUND =
            Exprs.compare(Op.LT, new Expr.Ref(2, Type.INTEGER), new Expr.Ref(0, Type.INTEGER));
    private static final Plan ORDERS = scan("orders", ROWS);
    private static final Map<String, List<List<Object>>> DATA = Map.of(
            "orders",
            IntStream.range(0, ROWS)
                    .mapToObj(i -> Arrays.<Object>asList(i % 50 == 0 ? null : "s" + i % SUPPLIERS, i * 7919L % ROWS))
                    .toList());

    private static TestCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = new TestCluster(folder, TestCluster.SETTINGS);
        cluster.create("orders", Plans.MAPPING, 1, 65_000);
        cluster.load("orders", DATA.get("orders"));
    }

    @AfterAll
    static void stop() {
        cluster.awaitIdle();
        cluster.close();
    }

    @Test
    void aNodeMergesTheGroupsOfItsSlices() {
        assertThat(rowsSent(new Plan.Aggregate(ORDERS, List.of(0), List.of(COUNT))))
                .isLessThanOrEqualTo(SUPPLIERS);
    }

    @Test
    void eachDistinctArgumentIsGroupedByItself() {
        var positive = Exprs.compare(Op.GT, new Expr.Ref(1, Type.INTEGER), new Expr.Literal(Type.INTEGER, 100L));
        var rest =
                Exprs.call(Op.MODULO, Type.INTEGER, new Expr.Ref(1, Type.INTEGER), new Expr.Literal(Type.INTEGER, 7L));
        Plan input = new Plan.Project(ORDERS, List.of(new Expr.Ref(0, Type.TEXT), rest, positive));
        List<AggregateCall> calls = List.of(
                new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(0), true, -1),
                COUNT,
                new AggregateCall(AggregateCall.Kind.SUM, Type.BIGINT, List.of(1), true, 2));
        assertThat(rowsSent(new Plan.Aggregate(input, List.of(), calls))).isLessThan(2 * SUPPLIERS);
    }

    @ParameterizedTest
    @CsvSource({"0, false, false", "0, true, true", "0, false, true", "1, true, false"})
    void theRowsBeforeADeepOffsetAreOnlyCounted(int column, boolean descending, boolean nullsFirst) {
        List<SortKey> order =
                List.of(new SortKey(column, descending, nullsFirst), new SortKey(1 - column, false, false));
        for (long offset : List.of(40_000L, ROWS - 5L, ROWS + 5L)) {
            Plan page = new Plan.Sort(
                    ORDERS, order, new Expr.Literal(Type.BIGINT, offset), new Expr.Literal(Type.BIGINT, 10L));
            assertThat(rowsSent(page)).isLessThan(offset / 2);
        }
    }

    @Test
    void rowsBetweenTheSameBoundsAreAggregatedBeforeTheyMeetThem() {
        Plan joined = new Plan.Join(Plan.Join.Kind.LEFT, bounds(), ORDERS, List.of(), BELOW_BOUND);
        var greatest = new AggregateCall(AggregateCall.Kind.MAX, Type.INTEGER, List.of(2), false, -1);
        List<List<Object>> expected = IntStream.range(0, BOUNDS)
                .mapToObj(i -> Arrays.<Object>asList(1000L * i, i == 0 ? 1L : 1000L * i, i == 0 ? null : 1000L * i - 1))
                .toList();
        assertThat(rowsSent(new Plan.Aggregate(joined, List.of(0), List.of(COUNT, greatest)), expected))
                .isLessThan(10 * BOUNDS);
    }

    @Test
    void onlyTheNearestRowsMeetEachBound() {
        Plan joined = new Plan.Join(Plan.Join.Kind.INNER, bounds(), ORDERS, List.of(), BELOW_BOUND);
        Plan nearest = new Plan.GroupLimit(
                joined,
                List.of(0),
                List.of(new SortKey(2, true, true)),
                new Expr.Literal(Type.BIGINT, 0L),
                new Expr.Literal(Type.BIGINT, 1L));
        Plan numbers = new Plan.Project(nearest, List.of(new Expr.Ref(0, Type.INTEGER), new Expr.Ref(2, Type.INTEGER)));
        List<List<Object>> expected = IntStream.range(1, BOUNDS)
                .mapToObj(i -> List.<Object>of(1000L * i, 1000L * i - 1))
                .toList();
        assertThat(rowsSent(numbers, expected)).isLessThan(10 * BOUNDS);
        try (Execution execution = cluster.start("n0", numbers)) {
            TestCluster.rows(execution);
            assertThat(String.join("\n", execution.analysis())).containsPattern("On the coordinator: inner join");
        }
    }

    private static Plan bounds() {
        return new Plan.Values(
                List.of(Type.INTEGER),
                IntStream.range(0, BOUNDS)
                        .mapToObj(i -> List.<Expr>of(new Expr.Literal(Type.INTEGER, 1000L * i)))
                        .toList());
    }

    private static long rowsSent(Plan plan) {
        return rowsSent(plan, new Reference(DATA).run(plan));
    }

    /** By the scan that sent most. It checks the rows too. */
    private static long rowsSent(Plan plan, List<List<Object>> expected) {
        try (Execution execution = cluster.start("n0", plan)) {
            assertThat(RandomPlansTest.comparable(TestCluster.rows(execution), plan))
                    .isEqualTo(RandomPlansTest.comparable(expected, plan));
            return Pattern.compile("rows (?:returned|sent)=([\\d,]+)")
                    .matcher(String.join("\n", execution.analysis()))
                    .results()
                    .mapToLong(match -> Long.parseLong(match.group(1).replace(",", "")))
                    .max()
                    .orElseThrow();
        }
    }
}
