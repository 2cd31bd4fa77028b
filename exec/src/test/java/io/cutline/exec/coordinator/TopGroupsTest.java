package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.core.knob.Tuning;
import io.cutline.exec.Execution;
import io.cutline.exec.exchange.Branching;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.ProjectionMode;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The first groups by a sum or a count are the reference's, whether or not the bounds rule out the rest. */
class TopGroupsTest {
    private static final long SEED = Long.getLong("seed", System.nanoTime());
    private static final int SUPPLIERS = 100;
    private static final int ORDERS = 1600;

    @TempDir
    Path folder;

    enum Amounts {
        /** A few suppliers have most of the orders. */
        SKEWED,
        /** Some popular suppliers' orders cancel out, though not on any one node. */
        SIGNED,
        /** A few suppliers have no amounts at all, and others lack some. */
        WITH_NULLS,
        /** Many sums are equal. */
        TIED
    }

    @ParameterizedTest(name = "{0}, cap {1}, pages of {2} bytes, fan-out {3}, join indices {4}")
    @CsvSource({
        "SKEWED, 65000, 8000000, 0, OFF",
        "SKEWED, 40, 2000, 2, AUTO",
        "SIGNED, 40, 8000000, 0, OFF",
        "WITH_NULLS, 60, 8000000, 2, OFF",
        "TIED, 40, 8000000, 0, OFF",
        "SKEWED, 40, 2000, 2, RANDOM",
        "SIGNED, 40, 8000000, 0, ON",
        "WITH_NULLS, 60, 8000000, 2, ON",
        "TIED, 40, 8000000, 0, ON"
    })
    void theFirstGroupsAreExact(Amounts amounts, int cap, long pageBytes, int fanOut, ProjectionMode indices)
            throws IOException {
        Random random = new Random(SEED);
        // The suppliers beyond the first SUPPLIERS repeat a key, so that its orders count twice.
        List<List<Object>> suppliers = IntStream.range(0, SUPPLIERS + 20)
                .mapToObj(row -> List.<Object>of("s" + (row < SUPPLIERS ? row : random.nextInt(30)), (long) row))
                .toList();
        List<List<Object>> orders = IntStream.range(0, ORDERS)
                .mapToObj(row -> order(amounts, row, random))
                .toList();
        Map<String, List<List<Object>>> data = Map.of("suppliers", suppliers, "orders", orders);
        Reference reference = new Reference(data);
        EngineSettings settings = TestCluster.settings(pageBytes)
                .with(KeyNumbering.ON)
                .with(fanOut == 0 ? Branching.FLAT : new Branching(1, fanOut));
        int proved = 0;
        int unproved = 0;
        try (TestCluster cluster = new TestCluster(folder, settings, indices)) {
            for (var index : data.entrySet()) {
                cluster.create(index.getKey(), Plans.MAPPING, 3, cap);
                cluster.load(index.getKey(), index.getValue());
            }
            for (int i = 0; i < 60; i++) {
                Plan plan = plan(random);
                try (Execution execution = cluster.start(TestCluster.NODES.get(i % 4), plan)) {
                    List<List<Object>> rows = TestCluster.rows(execution);
                    String analysis = String.join("\n", execution.analysis());
                    assertThat(RandomPlansTest.comparable(rows, plan))
                            .as("-Dseed=%d, plan %d%n%s", SEED, i, analysis)
                            .isEqualTo(RandomPlansTest.comparable(reference.run(plan), plan));
                    proved += analysis.contains("the bounds ruled out") ? 1 : 0;
                    unproved += analysis.contains("did not rule out") ? 1 : 0;
                }
            }
            cluster.awaitIdle();
        }
        assertThat(proved + unproved).isEqualTo(60);
        assertThat(amounts == Amounts.TIED ? unproved : proved)
                .as("-Dseed=%d", SEED)
                .isPositive();
    }

    @ParameterizedTest
    @EnumSource
    void theFirstGroupsByALabelAreExact(Amounts amounts) throws IOException {
        checkFirstGroupsByALabel(amounts, SEED, 0);
    }

    /** Bounds may prove nothing if a popular key is repeated. So these rows are always the same, and repeat only rare keys. */
    @ParameterizedTest
    @EnumSource
    void boundsRuleOutOtherLabels(Amounts amounts) throws IOException {
        assertThat(checkFirstGroupsByALabel(amounts, 1, 60)).contains("the bounds ruled out");
    }

    /** Some labels belong to one supplier, some to a few, and one to many whose orders are few each but most together. */
    private String checkFirstGroupsByALabel(Amounts amounts, long seed, int firstRepeated) throws IOException {
        Random random = new Random(seed);
        List<List<Object>> suppliers = IntStream.range(0, SUPPLIERS + 20)
                .mapToObj(row -> List.<Object>of(
                        "s" + (row < SUPPLIERS ? row : firstRepeated + random.nextInt(30)),
                        row >= 40 && row < SUPPLIERS ? 1000L : row % 35))
                .toList();
        List<List<Object>> orders = IntStream.range(0, ORDERS)
                .mapToObj(row -> order(amounts, row, random))
                .toList();
        Map<String, List<List<Object>>> data = Map.of("suppliers", suppliers, "orders", orders);
        Plan joined = ordersOfSuppliers(2000);
        AggregateCall sum = new AggregateCall(AggregateCall.Kind.SUM, Type.BIGINT, List.of(1), false, -1);
        StringBuilder analyses = new StringBuilder();
        // With few tags the members would come as classes, which have no places.
        try (var _ = Tuning.apply(Tuning.of(Map.of("passing_classes.most_tags", 4), _ -> false));
                TestCluster cluster =
                        new TestCluster(folder, TestCluster.SETTINGS.with(KeyNumbering.ON), ProjectionMode.ON)) {
            for (var index : data.entrySet()) {
                cluster.create(index.getKey(), Plans.MAPPING, 3, 65_000);
                cluster.load(index.getKey(), index.getValue());
            }
            for (int i = 0; i < 24; i++) {
                Plan plan = new Plan.Sort(
                        new Plan.Aggregate(joined, List.of(3), List.of(sum, Plans.COUNT)),
                        List.of(new SortKey(1 + i % 2, true, random.nextBoolean()), new SortKey(0, true, false)),
                        new Expr.Literal(Type.BIGINT, 0L),
                        new Expr.Literal(Type.BIGINT, 1L + i / 2));
                try (Execution execution = cluster.start(TestCluster.NODES.get(i % 4), plan)) {
                    assertThat(RandomPlansTest.comparable(TestCluster.rows(execution), plan))
                            .as("-Dseed=%d, plan %d", seed, i)
                            .isEqualTo(RandomPlansTest.comparable(new Reference(data).run(plan), plan));
                    String analysis = execution.analysis().toString();
                    if (analysis.contains("the bounds ruled out")) {
                        assertThat(analysis).as("labels are read once").doesNotContain("Another scan of suppliers");
                    }
                    analyses.append(analysis);
                }
            }
            cluster.awaitIdle();
        }
        return analyses.toString();
    }

    /** Totals pass 2^63 in both directions, and the largest differ by less than a double can tell. */
    @Test
    void sumsBeyondABigintAreRankedExactly() throws IOException {
        Mapping mapping = new Mapping(
                List.of(new Mapping.Field("key", FieldType.LONG), new Mapping.Field("amount", FieldType.LONG)));
        List<Column> columns =
                mapping.fields().stream().map(Mapping.Field::column).toList();
        Random random = new Random(SEED);
        List<List<Object>> orders = new ArrayList<>();
        Map<Long, BigDecimal> totals = new HashMap<>();
        for (long key = 0; key < SUPPLIERS; key++) {
            for (int i = 0; i < 12; i++) {
                long amount = key < 8
                        ? Long.MAX_VALUE - random.nextInt(3)
                        : key < 16 ? Long.MIN_VALUE + random.nextInt(3) : random.nextLong() / 4;
                orders.add(List.of(key, amount));
                totals.merge(key, BigDecimal.valueOf(amount), BigDecimal::add);
            }
        }
        List<List<Object>> expected = totals.entrySet().stream()
                .sorted(Map.Entry.<Long, BigDecimal>comparingByValue()
                        .thenComparing(Map.Entry.comparingByKey())
                        .reversed())
                .map(total -> List.<Object>of(total.getKey(), total.getValue()))
                .toList();
        Plan sums = new Plan.Aggregate(
                Plans.join(
                        Plan.Join.Kind.INNER,
                        new Plan.Scan("orders", columns, Expr.TRUE, List.of(0, 1)),
                        new Plan.Scan("suppliers", columns, Expr.TRUE, List.of(0))),
                List.of(0),
                List.of(new AggregateCall(AggregateCall.Kind.SUM, Type.NUMERIC, List.of(1), false, -1)));
        List<SortKey> order = List.of(new SortKey(1, true, true), new SortKey(0, true, true));
        StringBuilder analyses = new StringBuilder();
        try (TestCluster cluster = new TestCluster(folder, TestCluster.SETTINGS.with(KeyNumbering.ON))) {
            cluster.create("orders", mapping, 3, 40);
            cluster.load("orders", orders);
            cluster.create("suppliers", mapping, 3, 40);
            cluster.load(
                    "suppliers",
                    totals.keySet().stream()
                            .map(key -> List.<Object>of(key, 0L))
                            .toList());
            for (long limit : new long[] {1, 2, 3, 7, 8, 9, 20, SUPPLIERS - 4}) {
                Plan plan = new Plan.Sort(
                        sums, order, new Expr.Literal(Type.BIGINT, 0L), new Expr.Literal(Type.BIGINT, limit));
                try (Execution execution = cluster.start(TestCluster.NODES.getFirst(), plan)) {
                    assertThat(TestCluster.rows(execution))
                            .as("-Dseed=%d, limit %d", SEED, limit)
                            .isEqualTo(expected.subList(0, (int) limit));
                    analyses.append(execution.analysis());
                }
            }
            cluster.awaitIdle();
        }
        assertThat(analyses).contains("the bounds ruled out", "did not rule out");
    }

    private static List<Object> order(Amounts amounts, int row, Random random) {
        int supplier =
                amounts == Amounts.TIED ? row % SUPPLIERS : (int) Math.pow(SUPPLIERS + 20, random.nextDouble()) - 1;
        Long amount = switch (amounts) {
            case SKEWED -> random.nextLong(1, 100);
            case SIGNED -> supplier % 3 == 0 ? random.nextLong(-1000, 1000) : random.nextLong(-20, 100);
            case WITH_NULLS ->
                supplier % 50 == 37 || (supplier < 4 && random.nextInt(10) == 0)
                        ? null
                        : Long.valueOf(random.nextLong(100));
            case TIED -> 5L;
        };
        return Arrays.asList(row % 97 == 0 ? null : "s" + supplier, amount);
    }

    private static Plan ordersOfSuppliers(int bound) {
        return Plans.join(
                Plan.Join.Kind.INNER,
                new Plan.Scan(
                        "orders",
                        Plans.MAPPING.fields().stream()
                                .map(Mapping.Field::column)
                                .toList(),
                        Expr.TRUE,
                        List.of(0, 1)),
                Plans.scan("suppliers", bound));
    }

    private static Plan plan(Random random) {
        Plan joined = ordersOfSuppliers(SUPPLIERS + List.of(-30, 0, 2, 20).get(random.nextInt(4)));
        List<Integer> groupBy = List.of(List.of(0), List.of(2), List.of(2, 3)).get(random.nextInt(3));
        AggregateCall sum = new AggregateCall(AggregateCall.Kind.SUM, Type.BIGINT, List.of(1), false, -1);
        List<SortKey> order =
                new ArrayList<>(List.of(new SortKey(groupBy.size() + random.nextInt(2), true, random.nextBoolean())));
        IntStream.range(0, groupBy.size()).forEach(column -> order.add(new SortKey(column, true, false)));
        return new Plan.Sort(
                new Plan.Aggregate(joined, groupBy, List.of(sum, Plans.COUNT)),
                order,
                new Expr.Literal(Type.BIGINT, random.nextLong(2)),
                new Expr.Literal(Type.BIGINT, random.nextLong(1, 9)));
    }
}
