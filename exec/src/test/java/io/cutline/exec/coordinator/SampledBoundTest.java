package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.exec.Execution;
import io.cutline.exec.task.ScanRequest;
import io.cutline.metadata.IndexInfo;
import io.cutline.plan.logical.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first rows of a join whose candidates lie on several nodes, which are told by a sample how far to look. */
class SampledBoundTest {
    private static final int SUPPLIERS = 10_000;
    private static final int WANTED = 6000;
    private static final int ORDERS = 20_000;
    private static final int LIMIT = 100;

    @TempDir
    Path folder;

    private interface Numbers {
        /** @param sampled whether it lies in a shard of the sample */
        Long of(int order, boolean sampled);
    }

    @Test
    void eachNodeGivesOnlyItsPartOfTheCandidates() throws IOException {
        String analysis = run(true, false, (order, _) -> (long) order);
        long candidates = number(analysis, "trying ([0-9,]+) rows");
        assertThat(number(analysis, "(?s)Scan orders.*?rows returned=([0-9,]+)"))
                .isBetween(candidates / 2, candidates * 3 / 2);
    }

    /** The very best orders lie in the sample alone, so the bound admits few others, and too few that match. */
    @ParameterizedTest
    @CsvSource({"true, 1", "false, -1"})
    void aSampleThatMisleadsCostsOnlyTime(boolean descending, long sign) throws IOException {
        run(descending, false, (order, sampled) -> sign * (sampled ? ORDERS + order : order));
    }

    @ParameterizedTest
    @CsvSource({"true, true, 50", "false, true, 3", "true, false, 3", "false, false, 50"})
    void nullsAndTiesAreNotLost(boolean descending, boolean nullsFirst, int nullEvery) throws IOException {
        run(descending, nullsFirst, (order, _) -> order % nullEvery == 0 ? null : (Long) (order / 300L));
    }

    /** One scan reads the candidates, and one their suppliers. */
    @Test
    void amongSixteenSetsTheSampleTakesNoRoundTrip() throws IOException {
        List<String> nodes = IntStream.range(0, 16).mapToObj(node -> "n" + node).toList();
        Map<String, List<List<Object>>> data =
                Map.of("orders", rows(ORDERS, SampledBoundTest::supplierOf), "suppliers", rows(SUPPLIERS, row -> row));
        // So many that the shards of one set have enough of them for a sample.
        int limit = 4 * LIMIT;
        Plan plan = plan(true, false, limit);
        List<List<Object>> expected = IntStream.iterate(ORDERS - 1, order -> order - 1)
                .filter(order -> supplierOf(order) < WANTED)
                .limit(limit)
                .mapToObj(order -> List.<Object>of(
                        "s" + supplierOf(order), (long) order, "s" + supplierOf(order), (long) supplierOf(order)))
                .toList();
        try (TestCluster cluster = new TestCluster(folder, TestCluster.SETTINGS, nodes)) {
            for (var index : data.entrySet()) {
                cluster.create(index.getKey(), Plans.MAPPING, 32, 65_000, group -> List.of(nodes.get(group % 16)));
                cluster.load(index.getKey(), index.getValue());
            }
            Set<UUID> rounds = ConcurrentHashMap.newKeySet();
            cluster.network.watchRequests((_, request) -> {
                if (request instanceof ScanRequest scan) {
                    rounds.add(scan.scan());
                }
            });
            for (String coordinator : nodes.subList(0, 4)) {
                String analysis = "";
                // The first run also fetches the planner's samples.
                for (int run = 0; run < 2; run++) {
                    rounds.clear();
                    try (Execution execution = cluster.start(coordinator, plan)) {
                        assertThat(TestCluster.rows(execution)).isEqualTo(expected);
                        analysis = String.join("\n", execution.analysis());
                    }
                }
                assertThat(analysis).contains("Another scan of orders:");
                assertThat(rounds).as(analysis).hasSize(2);
            }
        }
    }

    private static List<List<Object>> rows(int count, IntUnaryOperator supplier) {
        return IntStream.range(0, count)
                .mapToObj(row -> List.<Object>of("s" + supplier.applyAsInt(row), row))
                .toList();
    }

    private static int supplierOf(int order) {
        return order * 337 % SUPPLIERS;
    }

    private static Plan plan(boolean descending, boolean nullsFirst, long limit) {
        Plan.Scan all = (Plan.Scan) Plans.scan("orders", 0);
        return new Plan.Sort(
                Plans.join(
                        Plan.Join.Kind.INNER,
                        new Plan.Scan("orders", all.columns(), Expr.TRUE, all.output()),
                        Plans.scan("suppliers", WANTED)),
                List.of(new SortKey(1, descending, nullsFirst), new SortKey(3, false, false)),
                new Expr.Literal(Type.BIGINT, 0L),
                new Expr.Literal(Type.BIGINT, limit));
    }

    private String run(boolean descending, boolean nullsFirst, Numbers numbers) throws IOException {
        Plan plan = plan(descending, nullsFirst, LIMIT);
        try (TestCluster cluster = new TestCluster(Files.createTempDirectory(folder, "run"), TestCluster.SETTINGS)) {
            cluster.create("suppliers", Plans.MAPPING, 2, 65_000);
            cluster.create("orders", Plans.MAPPING, 6, 65_000);
            IndexInfo index = cluster.indices().get("orders");
            int sample = Math.min(index.shardOf("n3"), index.settings().shards() - 2);
            List<List<Object>> orders = IntStream.range(0, ORDERS)
                    .mapToObj(order -> Arrays.<Object>asList(
                            "s" + supplierOf(order), numbers.of(order, index.shardOf("" + order) == sample)))
                    .toList();
            cluster.load("orders", orders);
            cluster.load("suppliers", rows(SUPPLIERS, row -> row));

            Comparator<Long> values = descending ? Comparator.reverseOrder() : Comparator.naturalOrder();
            Comparator<List<Object>> order = Comparator.comparing(
                    row -> (Long) row.get(1),
                    nullsFirst ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
            List<List<Object>> expected = IntStream.range(0, ORDERS)
                    .filter(n -> supplierOf(n) < WANTED)
                    .mapToObj(n -> Arrays.asList(
                            orders.get(n).get(0),
                            orders.get(n).get(1),
                            orders.get(n).get(0),
                            (Object) (long) supplierOf(n)))
                    .sorted(order.thenComparing(row -> (Long) row.get(3)))
                    .limit(LIMIT)
                    .toList();
            try (Execution execution = cluster.start("n3", plan)) {
                assertThat(TestCluster.rows(execution)).isEqualTo(expected);
                String analysis = String.join("\n", execution.analysis());
                assertThat(analysis).contains("Top-N pushdown");
                return analysis;
            }
        }
    }

    private static long number(String analysis, String pattern) {
        Matcher found = Pattern.compile(pattern).matcher(analysis);
        assertThat(found.find()).as(analysis).isTrue();
        return Long.parseLong(found.group(1).replace(",", ""));
    }
}
