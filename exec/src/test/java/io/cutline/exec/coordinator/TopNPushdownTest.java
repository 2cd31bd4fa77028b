package io.cutline.exec.coordinator;

import static io.cutline.plan.logical.Plan.Join.Kind.INNER;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.plan.logical.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The ten highest orders of the 400 suppliers in 1,000 that are wanted, however the orders are spread. */
class TopNPushdownTest {
    private static final int SUPPLIERS = 1000;
    private static final int WANTED = 400;
    private static final int ORDERS = 3000;

    @TempDir
    Path folder;

    /** @param keysSent {@link #WANTED} or more if the whole join ran */
    private record Outcome(String analysis, long keysSent) {}

    @ParameterizedTest
    @EnumSource(names = {"AUTO", "FILTER"})
    void theBestOrdersDriveWhenManyOfThemMatch(Engine.DynamicFilterMode travel) throws IOException {
        Outcome outcome = run(travel, order -> order * 337 % SUPPLIERS, order -> order);

        assertThat(outcome.analysis()).contains("Top-N pushdown");
        assertThat(outcome.keysSent()).isLessThan(WANTED / 2);
    }

    @Test
    void theWholeJoinRunsWhenOnlyTheWorstOrdersMatch() throws IOException {
        Outcome outcome = run(Engine.DynamicFilterMode.AUTO, order -> order < WANTED ? order : WANTED, order -> order);

        assertThat(outcome.analysis()).contains("Top-N pushdown");
        assertThat(outcome.keysSent()).isGreaterThanOrEqualTo(WANTED);
    }

    @ParameterizedTest
    @EnumSource(names = {"AUTO", "FILTER"})
    void ordersThatTieWithTheLastCandidateAreNotLost(Engine.DynamicFilterMode travel) throws IOException {
        Outcome outcome = run(travel, order -> order * 337 % SUPPLIERS, order -> order < 5 ? 1 : 0);

        assertThat(outcome.keysSent()).isGreaterThanOrEqualTo(WANTED);
    }

    private Outcome run(Engine.DynamicFilterMode travel, IntUnaryOperator supplierOf, IntUnaryOperator numberOf)
            throws IOException {
        Map<String, List<List<Object>>> data = Map.of(
                "suppliers", rows(SUPPLIERS, row -> row, row -> row), "orders", rows(ORDERS, supplierOf, numberOf));
        Plan plan = new Plan.Sort(
                Plans.join(INNER, Plans.scan("orders", ORDERS), Plans.scan("suppliers", WANTED)),
                List.of(new SortKey(1, true, false), new SortKey(3, false, false)),
                new Expr.Literal(Type.BIGINT, 2L),
                new Expr.Literal(Type.BIGINT, 10L));
        try (TestCluster cluster = new TestCluster(folder, TestCluster.SETTINGS)) {
            for (var index : data.entrySet()) {
                cluster.create(index.getKey(), Plans.MAPPING, 2, 65_000);
                cluster.load(index.getKey(), index.getValue());
            }
            try (Execution execution = cluster.engine("n0").start(cluster.query(plan, cluster.cut(), travel))) {
                assertThat(TestCluster.rows(execution)).isEqualTo(expected(supplierOf, numberOf));
                return new Outcome(
                        String.join("\n", execution.analysis()),
                        execution.stats().keysPushed());
            }
        }
    }

    private static List<List<Object>> expected(IntUnaryOperator supplierOf, IntUnaryOperator numberOf) {
        Comparator<Integer> highestFirst = Comparator.comparingInt(order -> -numberOf.applyAsInt(order));
        return IntStream.range(0, ORDERS)
                .boxed()
                .filter(order -> supplierOf.applyAsInt(order) < WANTED)
                .sorted(highestFirst.thenComparingInt(supplierOf::applyAsInt))
                .skip(2)
                .limit(10)
                .map(order -> {
                    long supplier = supplierOf.applyAsInt(order);
                    return List.<Object>of("s" + supplier, (long) numberOf.applyAsInt(order), "s" + supplier, supplier);
                })
                .toList();
    }

    private static List<List<Object>> rows(int count, IntUnaryOperator supplier, IntUnaryOperator number) {
        return IntStream.range(0, count)
                .mapToObj(row -> List.<Object>of("s" + supplier.applyAsInt(row), (long) number.applyAsInt(row)))
                .toList();
    }
}
