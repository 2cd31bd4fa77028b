package io.cutline.exec.coordinator;

import static io.cutline.plan.logical.Plan.Join.Kind.INNER;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.exec.Execution;
import io.cutline.exec.exchange.Branching;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What reaches a coordinator through relays from many small workers, where keys cannot go as numbers. Keys are skewed, and on both sides
 * some repeat and some are NULL. {@code -Dthousand=true} gives it the sizes of {@code journal/many-small-workers.md}.
 */
class ManyWorkersTest {
    private static final boolean THOUSAND = Boolean.getBoolean("thousand");
    private static final int WORKERS = THOUSAND ? 240 : 80;
    private static final int ORDERS = THOUSAND ? 4_000_000 : 120_000;
    private static final int SUPPLIERS = THOUSAND ? 60_000 : 2_600;
    private static final int WANTED = THOUSAND ? 3_556 : 1_200;
    private static final int BUYERS = SUPPLIERS / 3;
    private static final int FEW_BUYERS = 100;
    private static final String COORDINATOR = "n" + WORKERS;

    // The columns of an order, of its supplier and of its buyer, side by side.
    private static final int ORDER = 1;
    private static final int TIME = 2;
    private static final int STATUS = 3;
    private static final int BUYER = 4;
    private static final int SUPPLIER = 6;
    private static final int LABEL = 7;
    private static final int REGION = 10;

    // The fields of a supplier that can be its label.
    private static final int CATEGORY = 2;
    private static final int LONG_NAME = 3;

    private static TestCluster cluster;
    private static List<List<Object>> orders;
    private static List<List<Object>> suppliers;
    private static List<List<Object>> buyers;

    private record Joined(Plan plan, List<List<Object>> rows) {}

    /** @param rows that reached the coordinator, beside the wanted suppliers' own */
    private record Received(long rows, long bytes, String analysis) {}

    @BeforeAll
    static void load(@TempDir Path folder) throws IOException {
        cluster = new TestCluster(
                folder,
                TestCluster.SETTINGS.with(new Branching(48, 8)),
                IntStream.rangeClosed(0, WORKERS).mapToObj(node -> "n" + node).toList());
        SplittableRandom random = new SplittableRandom(1);
        orders = index("orders", WORKERS, ORDERS, "knnnn", order -> {
            long rank = (long) Math.pow(1 + random.nextDouble() * (Math.pow(SUPPLIERS, 0.1) - 1), 10);
            return Arrays.asList(
                    order % 200 == 0 ? null : domain(rank * 7919 % SUPPLIERS),
                    order,
                    order / 3,
                    random.nextLong(3),
                    random.nextLong(BUYERS));
        });
        suppliers = index(
                "suppliers",
                WORKERS / 8,
                SUPPLIERS,
                "knkk",
                supplier -> Arrays.asList(
                        supplier % 200 == 7 ? null : domain(supplier % 50 == 1 ? supplier - 1 : supplier),
                        supplier,
                        "cat" + supplier % 50,
                        supplier + " and partners".repeat(20)));
        buyers = index(
                "buyers",
                4,
                BUYERS,
                "nnkk",
                buyer -> List.of(buyer, buyer, "region" + buyer % 8, "long".repeat(buyer < FEW_BUYERS ? 500 : 1)));
    }

    @AfterAll
    static void close() {
        cluster.close();
        cluster = null;
        orders = null;
    }

    @Test
    void theFirstRowsComeFromAFewCandidates() {
        Received received = first(TIME);

        assertThat(received.analysis()).contains("Top-N pushdown").doesNotContain("by numbers");
        assertThat(received.rows()).isLessThan(2_000);
    }

    @Test
    void workersKeepTheFirstRowsWhenAllCandidatesTie() {
        String analysis = first(STATUS).analysis();

        assertThat(analysis)
                .containsSubsequence(
                        "If none gives enough rows",
                        "in exact batches=1",
                        "On workers: inner join",
                        "On workers: top 100");
    }

    @Test
    void workersKeepTheFirstRowsInAnOrderOfTheOtherSide() {
        assertThat(first(SUPPLIER).rows()).isLessThan(2_000);
    }

    @Test
    void workersJoinANarrowTableAndAggregate() {
        assertThat(sums(withSuppliers(CATEGORY), LABEL, TIME).rows()).isLessThan(500);
    }

    @Test
    void workersAggregateTheTablesOwnValues() {
        assertThat(sums(withSuppliers(CATEGORY), STATUS, SUPPLIER).rows()).isLessThan(500);
    }

    @Test
    void aWideTableStaysAndWorkersAggregateByItsKey() {
        Received received = sums(withSuppliers(LONG_NAME), LABEL, TIME);

        assertThat(received.analysis()).contains("in a filter of", "On the coordinator: inner join");
        assertThat(received.rows()).isLessThan(8L * WANTED);
    }

    @Test
    void workersJoinTwoTablesAndAggregate() {
        Joined all = join(withSuppliers(CATEGORY), BUYER, "buyers", buyers, BUYERS / 3, 2);

        assertThat(sums(all, REGION, TIME).rows()).isLessThan(BUYERS / 3 + 500);
    }

    @Test
    void anAggregateThatGoesBeforeOneJoinIsNotMovedAgainForAnother() {
        Joined withBuyers = join(allOrders(), BUYER, "buyers", buyers, FEW_BUYERS, LONG_NAME);
        Joined all = join(withBuyers, 0, "suppliers", suppliers, WANTED, CATEGORY);

        assertThat(sums(all, withBuyers.plan().types().size(), TIME).analysis())
                .contains("On the coordinator: inner join");
    }

    private static Joined allOrders() {
        return new Joined(scan("orders", Expr.TRUE, 0, 1, 2, 3, 4), orders);
    }

    private static String domain(long number) {
        return "supplier-" + number + ".example.com";
    }

    /** @param fields a letter for each: k for a keyword, or n for a number */
    private static List<List<Object>> index(
            String name, int workers, int size, String fields, LongFunction<List<Object>> row) throws IOException {
        Mapping mapping = new Mapping(IntStream.range(0, fields.length())
                .mapToObj(at ->
                        new Mapping.Field("f" + at, fields.charAt(at) == 'k' ? FieldType.KEYWORD : FieldType.INTEGER))
                .toList());
        List<List<Object>> rows = LongStream.range(0, size).mapToObj(row).toList();
        cluster.create(name, mapping, workers, 65_000, group -> List.of("n" + group));
        cluster.load(name, rows);
        return rows;
    }

    private static Plan scan(String index, Expr filter, Integer... output) {
        var columns = Lists.map(cluster.indices().get(index).mapping().fields(), Mapping.Field::column);
        return new Plan.Scan(index, columns, filter, List.of(output));
    }

    private static Joined withSuppliers(int label) {
        return join(allOrders(), 0, "suppliers", suppliers, WANTED, label);
    }

    /** To the first so many rows of an index, of which it takes the key, the number and one more field. */
    private static Joined join(Joined left, int key, String index, List<List<Object>> all, int count, int field) {
        Map<Object, List<List<Object>>> byKey = all.stream()
                .limit(count)
                .filter(row -> row.getFirst() != null)
                .map(row -> List.of(row.get(0), row.get(1), row.get(field)))
                .collect(Collectors.groupingBy(List::getFirst));
        Expr filter = Exprs.compare(Op.LT, new Expr.Ref(1, Type.INTEGER), new Expr.Literal(Type.INTEGER, (long) count));
        return new Joined(
                new Plan.Join(
                        INNER,
                        left.plan(),
                        scan(index, filter, 0, 1, field),
                        List.of(new Plan.Join.Key(key, 0, false)),
                        Expr.TRUE),
                left.rows().stream()
                        .flatMap(row -> byKey.getOrDefault(row.get(key), List.of()).stream()
                                .map(match -> Lists.concat(row, match)))
                        .toList());
    }

    private static Received first(int highest) {
        Joined joined = withSuppliers(CATEGORY);
        List<SortKey> keys = List.of(
                new SortKey(highest, true, false), new SortKey(LABEL, false, false), new SortKey(ORDER, false, false));
        Comparator<List<Object>> order = Comparator.<List<Object>>comparingLong(row -> -(long) row.get(highest))
                .thenComparing(row -> (String) row.get(LABEL))
                .thenComparingLong(row -> (long) row.get(ORDER));
        return run(
                new Plan.Sort(
                        joined.plan(), keys, new Expr.Literal(Type.BIGINT, 5L), new Expr.Literal(Type.BIGINT, 95L)),
                joined.rows().stream().sorted(order).skip(5).limit(95).toList());
    }

    private static Received sums(Joined joined, int group, int summed) {
        var sum = new AggregateCall(AggregateCall.Kind.SUM, Type.BIGINT, List.of(summed), false, -1);
        var expected = joined.rows().stream()
                .collect(Collectors.groupingBy(
                        row -> row.get(group), Collectors.summarizingLong(row -> (long) row.get(summed))));
        return run(
                new Plan.Aggregate(joined.plan(), List.of(group), List.of(Plans.COUNT, sum)),
                expected.entrySet().stream()
                        .map(each -> List.of(
                                each.getKey(),
                                each.getValue().getCount(),
                                each.getValue().getSum()))
                        .toList());
    }

    private static synchronized Received run(Plan plan, List<List<Object>> expected) {
        // The first run also fetches the planner's samples.
        runOnce(plan, expected);
        Received received = runOnce(plan, expected);
        if (THOUSAND) {
            System.out.println(received);
        }
        return received;
    }

    private static Received runOnce(Plan plan, List<List<Object>> expected) {
        long before = cluster.network.bytesReceivedBy(COORDINATOR);
        try (Execution execution = cluster.start(COORDINATOR, plan)) {
            assertThat(RandomPlansTest.comparable(TestCluster.rows(execution), plan))
                    .isEqualTo(RandomPlansTest.comparable(expected, plan));
            String analysis = String.join("\n", execution.analysis());
            long rows = Pattern.compile("rows returned=([0-9,]+)")
                    .matcher(analysis)
                    .results()
                    .mapToLong(found -> Long.parseLong(found.group(1).replace(",", "")))
                    .sum();
            return new Received(rows - WANTED, cluster.network.bytesReceivedBy(COORDINATOR) - before, analysis);
        }
    }
}
