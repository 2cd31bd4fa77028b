package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.COUNT;
import static io.cutline.exec.coordinator.Plans.count;
import static io.cutline.exec.coordinator.Plans.join;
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
import io.cutline.plan.logical.Plan.Join.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries of which a plain plan would send every order to the coordinator. Each must be right, and send few. */
class ShrinkingTest {
    private static final int ORDERS = 1_500;
    private static final int SUPPLIERS = 30;
    private static final Plan ALL_ORDERS = scan("orders", ORDERS);
    private static final Expr NONE = new Expr.Literal(Type.BIGINT, null);
    private static final AggregateCall SUM =
            new AggregateCall(AggregateCall.Kind.SUM, Type.BIGINT, List.of(3), false, -1);
    private static final Map<String, List<List<Object>>> DATA = Map.of(
            "orders", rows(ORDERS, SUPPLIERS - 3), "suppliers", rows(SUPPLIERS, SUPPLIERS), "parts", rows(120, 3));

    private static TestCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = new TestCluster(folder, TestCluster.SETTINGS);
        for (var index : DATA.entrySet()) {
            cluster.create(index.getKey(), Plans.MAPPING, 1, 65_000);
            cluster.load(index.getKey(), index.getValue());
        }
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void ordersAreAggregatedBeforeAnOuterJoin() {
        Plan joined = join(Kind.LEFT, scan("suppliers", SUPPLIERS), ALL_ORDERS);
        assertFewRowsTravel(new Plan.Aggregate(joined, List.of(0), List.of(COUNT, SUM)));
    }

    @Test
    void ordersAreAggregatedBeforeAJoinThatMultipliesThem() {
        Plan joined = join(Kind.INNER, ALL_ORDERS, scan("parts", 120));
        assertThat(run(new Plan.Aggregate(joined, List.of(3), List.of(COUNT, SUM.moved(_ -> 1)))))
                .contains("On workers: partial aggregate count(*), sum(orders.number) by orders.supplier");
    }

    @Test
    void aDistinctCallDoesNotKeepTheOthersFromTheWorkers() {
        var distinct = new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(0), true, -1);
        assertFewRowsTravel(new Plan.Aggregate(ALL_ORDERS, List.of(), List.of(SUM.moved(_ -> 1), distinct, COUNT)));
    }

    @Test
    void eachInputOfAUnionIsAggregatedByItself() {
        assertFewRowsTravel(count(new Plan.UnionAll(List.of(ALL_ORDERS, scan("orders", 900)))));
    }

    @Test
    void workersKeepTheFirstRowsOfEachGroup() {
        Expr two = new Expr.Literal(Type.BIGINT, 2L);
        assertFewRowsTravel(
                new Plan.GroupLimit(ALL_ORDERS, List.of(0), List.of(new SortKey(1, true, false)), two, two));
    }

    @Test
    void workersDropWhatAnAntiJoinDrops() {
        assertFewRowsTravel(join(Kind.ANTI, ALL_ORDERS, scan("suppliers", SUPPLIERS - 4)));
    }

    @Test
    void theValueOfASubqueryFiltersTheScan() {
        var max = new AggregateCall(AggregateCall.Kind.MAX, Type.INTEGER, List.of(1), false, -1);
        Plan.Scan orders = (Plan.Scan) ALL_ORDERS;
        Expr filter = Exprs.compare(Op.LT, new Expr.Ref(1, Type.INTEGER), new Expr.Subresult(0, 0, Type.INTEGER));
        Plan plan = new Plan.With(
                List.of(new Plan.Aggregate(scan("suppliers", 8), List.of(), List.of(max))),
                List.of(),
                new Plan.Scan("orders", orders.columns(), filter, orders.output()));

        assertThat(run(plan, scan("orders", 7))).contains("Subquery 1", "Filter: orders.number < 7");
        assertThat(cluster.engine("n0").explain(cluster.query(plan, cluster.cut())))
                .contains("    Filter: orders.number < subquery1.column1");
    }

    /** As written, each part first meets the 40 parts of its supplier. By way of the suppliers' numbers it meets one. */
    @Test
    void aCycleIsJoinedByItsKeysFirst() {
        Plan pairs = join(Kind.INNER, scan("parts", 120), scan("parts", 120));
        Expr residual = Exprs.compare(Op.GT, new Expr.Ref(5, Type.INTEGER), new Expr.Literal(Type.INTEGER, 2L));
        List<Plan.Join.Key> keys = List.of(new Plan.Join.Key(1, 1, false), new Plan.Join.Key(3, 1, false));

        assertThat(run(new Plan.Join(Kind.INNER, pairs, scan("suppliers", SUPPLIERS), keys, residual)))
                .containsPattern("on parts.supplier = parts.supplier and .*(suppliers|parts).number");
    }

    @Test
    void aLimitWithoutAnOrderJoinsOnlyAFewOrders() {
        Plan joined = new Plan.Join(
                Kind.INNER, ALL_ORDERS, scan("orders", ORDERS - 1), List.of(new Plan.Join.Key(1, 1, false)), Expr.TRUE);
        Expr five = new Expr.Literal(Type.BIGINT, 5L);
        assertFewRowsTravel(count(new Plan.Sort(joined, List.of(), NONE, five)), count(scan("orders", 5)));
    }

    @Test
    void theRangesOfAJoinFilterTheScan() {
        Expr number = new Expr.Ref(3, Type.INTEGER);
        Expr start = Exprs.call(
                Op.MULTIPLY, Type.INTEGER, new Expr.Ref(1, Type.INTEGER), new Expr.Literal(Type.INTEGER, 50L));
        Expr end = Exprs.call(Op.ADD, Type.INTEGER, start, new Expr.Literal(Type.INTEGER, 3L));
        Expr within = Exprs.and(List.of(Exprs.compare(Op.GE, number, start), Exprs.compare(Op.LT, number, end)));
        assertFewRowsTravel(new Plan.Join(Kind.LEFT, scan("suppliers", 12), ALL_ORDERS, List.of(), within));
    }

    @Test
    void oneRowOfAJoinShowsThatItHasAny() {
        Plan joined = new Plan.Join(
                Kind.INNER, ALL_ORDERS, scan("orders", ORDERS - 1), List.of(new Plan.Join.Key(1, 1, false)), Expr.TRUE);
        assertFewRowsTravel(
                new Plan.Join(Kind.SEMI, scan("suppliers", 2), joined, List.of(), Expr.TRUE), scan("suppliers", 2));
    }

    private static void assertFewRowsTravel(Plan plan) {
        assertFewRowsTravel(plan, plan);
    }

    private static void assertFewRowsTravel(Plan plan, Plan sameRows) {
        assertThat(run(plan, sameRows)).doesNotContainPattern("rows returned=([2-9]\\d\\d|\\d+,\\d{3})");
    }

    private static String run(Plan plan) {
        return run(plan, plan);
    }

    /** Checks the rows, and gives the analysis. */
    private static String run(Plan plan, Plan sameRows) {
        try (Execution execution = cluster.start("n0", plan)) {
            assertThat(TestCluster.rows(execution))
                    .containsExactlyInAnyOrderElementsOf(new Reference(DATA).run(sameRows));
            return String.join("\n", execution.analysis());
        }
    }

    private static List<List<Object>> rows(int count, int suppliers) {
        return IntStream.range(0, count)
                .mapToObj(i -> List.<Object>of("s" + i % suppliers, (long) i))
                .toList();
    }
}
