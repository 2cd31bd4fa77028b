package io.cutline.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.expr.Expr;
import io.cutline.exec.Engine;
import io.cutline.plan.physical.Binding;
import io.cutline.plan.physical.ColumnStatistics;
import io.cutline.plan.physical.Estimate;
import io.cutline.plan.physical.NumberedJoin;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.PhysicalPlanner;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.Replanner;
import io.cutline.plan.physical.TopNPushdown;
import io.cutline.shard.ScanSpec;
import io.cutline.sql.Session;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Plans for 4 billion orders on 16 sets of nodes, where a join by text takes a hundred times as long as one by numbers. Each
 * coordinator has samples of its own, so no chance in those may lead to one.
 */
class RealSizePlansTest {
    private static final String JOIN = " FROM orders o JOIN suppliers s ON o.domain = s.domain ";
    private static final String CHOSEN = " s.country = 'DE' AND s.rating >= 4 ";
    private static final String RECENT = " o.created_at >= '2024-06-01' ";

    /** So few may be fetched, to find their buyers by key. */
    private static final int FEW_ORDERS = 20_000;

    private static final Map<String, Estimate> INDICES = Map.of(
            "orders", new Estimate(4e9, 4e9, 480),
            "suppliers", new Estimate(6e7, 6e7, 64),
            "buyers", new Estimate(2e7, 2e7, 8));

    /** One node's samples. */
    private static final class Coordinator implements PhysicalPlanner.Counts {
        private static final int SAMPLED = 16_384;

        final Map<String, Double> passing = new HashMap<>(Map.of("buyers", 1 / 3.0));
        private final Map<List<String>, ColumnStatistics> statistics = new HashMap<>();
        private final SplittableRandom random;

        /** By index, the share of its rows whose domain is a placeholder. */
        final Map<String, Double> unknown = new HashMap<>();

        double scale = 1;
        int sets = 16;

        Coordinator(long seed) {
            random = new SplittableRandom(seed);
        }

        PhysicalPlan plan(Engine.Query query) {
            return new Replanner(query.plan(), new Binding(query.params(), 0), this, false).current();
        }

        double joinedOrders() {
            return INDICES.get("orders").rows() * passing.get("orders") * passing.get("suppliers");
        }

        double between(double least, double most) {
            return least * Math.pow(most / least, random.nextDouble());
        }

        @Override
        public Estimate estimate(String index, ScanSpec scan) {
            Estimate all = INDICES.get(index);
            double share = scan.filter().equals(Expr.TRUE) ? 1 : passing.get(index);
            return new Estimate(scale * share * all.rows(), scale * all.documents(), all.shards());
        }

        @Override
        public ColumnStatistics statistics(String index, Column column, double documents) {
            boolean domain = column.name().equals("domain");
            double keys = column.name().equals("buyer_id") ? 2e7 : domain ? 6e7 : 50;
            double power = !index.equals("orders") ? 1 : domain ? 0.1 : 0.3;
            return statistics.computeIfAbsent(List.of(index, column.name()), _ -> {
                LongStream values = random.doubles().mapToLong(u ->
                        (long) Math.pow(1 + u * (Math.pow(keys, power) - 1), 1 / power));
                long[] sample = (keys == documents ? values.distinct() : values)
                        .limit(SAMPLED)
                        .toArray();
                Arrays.fill(sample, 0, domain ? (int) (SAMPLED * unknown.getOrDefault(index, 0.0)) : 0, -1);
                return ColumnStatistics.ofSample(sample, 0, documents);
            });
        }

        @Override
        public int workers(String index) {
            return index.equals("buyers") ? 8 : sets;
        }

        @Override
        public boolean mayNumber() {
            return true;
        }
    }

    private static Engine.Query compile(String sql) {
        FakeNode node = new FakeNode();
        try (Session session = node.service().open(Map.of())) {
            session.run(sql).next();
        }
        return node.queries.getLast();
    }

    /** For any share of the suppliers up to an eighth, and for shares of the orders between these. */
    private static void assertEveryPlan(
            String sql, double leastOrders, double mostOrders, BiPredicate<PhysicalPlan, Coordinator> isGood) {
        Engine.Query query = compile(sql);
        List<Map<String, Double>> bad = new ArrayList<>();
        for (int seed = 0; seed < 48; seed++) {
            Coordinator counts = new Coordinator(seed);
            for (int run = 0; run < 20; run++) {
                counts.passing.put("suppliers", counts.between(1e-4, 0.125));
                counts.passing.put("orders", counts.between(leastOrders, mostOrders));
                if (!isGood.test(counts.plan(query), counts)) {
                    bad.add(Map.copyOf(counts.passing));
                }
            }
        }
        assertThat(bad).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT s.category, sum(o.amount_cents)" + JOIN + "WHERE" + CHOSEN + "AND" + RECENT + "GROUP BY 1",
                "SELECT s.domain, sum(o.amount_cents)" + JOIN
                        + "WHERE s.verified AND o.status = 'open' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
                "SELECT count(*)" + JOIN + "WHERE match(s.name, 'word') AND o.status <> 'cancelled'",
                "SELECT b.region, sum(o.amount_cents)" + JOIN
                        + "JOIN buyers b ON o.buyer_id = b.buyer_id WHERE b.tier = 'gold' AND" + CHOSEN + "AND" + RECENT
                        + "GROUP BY 1",
                "SELECT count(*) FROM suppliers s WHERE s.country = 'DE' AND NOT EXISTS (SELECT FROM orders o WHERE o.domain = s.domain AND"
                        + RECENT + ")"
            })
    void theSuppliersDriveAndEveryTableGoesAsNumbers(String sql) {
        assertEveryPlan(
                sql,
                0.005,
                1,
                (plan, counts) -> NumberedJoin.of(plan, plan.answer(), counts)
                                .filter(join ->
                                        join.sides().size() == plan.tables().size()
                                                && join.sides()
                                                        .getFirst()
                                                        .origin()
                                                        .index()
                                                        .equals("suppliers"))
                                .isPresent()
                        || (plan.tables().size() > 1 && counts.joinedOrders() < FEW_ORDERS));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT s.country, count(*), sum(o.amount_cents), max(s.rating) FROM orders o LEFT JOIN suppliers s ON o.domain = s.domain WHERE"
                        + RECENT + "GROUP BY 1",
                "SELECT o.status, avg(o.amount_cents) FROM orders o WHERE" + RECENT
                        + "AND NOT EXISTS (SELECT FROM suppliers s WHERE s.domain = o.domain AND" + CHOSEN
                        + ") GROUP BY 1",
                "SELECT count(*) FROM orders o LEFT JOIN suppliers s ON o.domain = s.domain WHERE s._id IS NULL AND"
                        + RECENT
            })
    void totalsOverAnOuterJoinAreMadeOfAScanAndJoinsByNumbers(String sql) {
        assertEveryPlan(
                sql,
                0.05,
                1,
                (plan, counts) -> plan.answer().source() instanceof Pipeline.Union union
                        && union.inputs().stream()
                                        .filter(term -> NumberedJoin.of(plan, term, counts)
                                                .isPresent())
                                        .count()
                                == plan.tables().size());
    }

    @ParameterizedTest
    @CsvSource({"0, true", "0.01, false"})
    void aDomainThatManySuppliersShareCountsByItsPairs(double shareOfOrders, boolean byNumbers) {
        Coordinator counts = new Coordinator(0);
        counts.unknown.putAll(Map.of("suppliers", 0.003, "orders", shareOfOrders));
        counts.passing.put("suppliers", 0.02);
        PhysicalPlan plan =
                counts.plan(compile("SELECT s.category, max(o.amount_cents)" + JOIN + "WHERE" + CHOSEN + "GROUP BY 1"));

        assertThat(NumberedJoin.of(plan, plan.answer(), counts).isPresent()).isEqualTo(byNumbers);
        assertThat(NumberedJoin.ofTotals(plan, plan.answer(), counts)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "0 | SELECT * FROM (SELECT s.name" + JOIN + "ORDER BY 1 LIMIT 10) t WHERE 0 = 1",
                "0 | SELECT count(*) FROM orders WHERE domain IS NULL AND domain IS NOT NULL",
                "1 | SELECT o.status FROM orders o LEFT JOIN suppliers s ON o.domain = s._id",
                "2 | SELECT o.status FROM orders o LEFT JOIN suppliers s ON o.domain = s.domain"
            })
    void whatCannotMatterIsNotRead(int scans, String sql) {
        Coordinator counts = new Coordinator(0);
        counts.passing.put("orders", 1e-9);
        PhysicalPlan plan = counts.plan(compile(sql));

        assertThat(plan.tables().size() + (plan.answer().source() instanceof Pipeline.Scan ? 1 : 0))
                .isEqualTo(scans);
    }

    @Test
    void theOrdersOfOneBuyerDrive() {
        assertEveryPlan(
                "SELECT o._id, s.name FROM orders o LEFT JOIN suppliers s ON o.domain = s.domain WHERE o.buyer_id = 1",
                1e-8,
                1.5e-3,
                (plan, _) -> plan.answer().source() instanceof Pipeline.Scan scan
                        && scan.index().equals("suppliers")
                        && !scan.keys().isEmpty());
    }

    /** One thread joins the candidates, so many would be slow however little CPU they took in all. */
    @Test
    void theNewestOrdersComeFromFewCandidatesAndNeverFromTheWholeJoin() {
        assertEveryPlan(
                "SELECT o._id, s.name" + JOIN + "WHERE" + CHOSEN + "ORDER BY o.created_at DESC, o._id, s._id LIMIT 100",
                1,
                1,
                (plan, counts) -> plan.answer().source() instanceof TopNPushdown top
                        ? top.tries().getFirst().rows() < 25_000
                                && (top.tries().size() > 1
                                        || top.tries().getFirst().bloomFiltered())
                        : counts.passing.get("suppliers") < 5e-4);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 85})
    void aThousandthOfTheDataGoesByNumbersOnlyAmongFewWorkers(int sets) {
        Coordinator counts = new Coordinator(0);
        counts.scale = 1e-3;
        counts.sets = sets;
        counts.passing.put("suppliers", 0.03);
        PhysicalPlan plan = counts.plan(compile("SELECT count(*)" + JOIN + "WHERE" + CHOSEN));
        assertThat(NumberedJoin.of(plan, plan.answer(), counts).isPresent()).isEqualTo(sets == 2);
    }

    @ParameterizedTest
    @CsvSource({"16, 1, 0.001, true", "85, 0.001, 0.02, false", "240, 0.001, 0.02, false", "240, 0.001, 0.06, false"})
    void candidatesAreSiftedByNumbersOnlyWhereJoinsGoByThem(int sets, double scale, double share, boolean byNumbers) {
        Coordinator counts = new Coordinator(0);
        counts.scale = scale;
        counts.sets = sets;
        counts.passing.put("suppliers", share);
        PhysicalPlan plan = counts.plan(compile("SELECT o._id, s.name" + JOIN + "WHERE" + CHOSEN
                + "ORDER BY o.created_at DESC, o._id, s._id LIMIT 100"));

        assertThat(plan.answer().source()).isInstanceOfSatisfying(TopNPushdown.class, top -> {
            var sorted =
                    (Pipeline.Scan) plan.tables().get(top.table()).pipeline().source();
            assertThat(top.tries().getFirst().bloomFiltered()).isTrue();
            assertThat(top.tries().getFirst().rows()).isLessThan(1000);
            assertThat(NumberedJoin.sifting(sorted, top.sketches(), List.of(), counts)
                            .isPresent())
                    .isEqualTo(byNumbers);
        });
    }
}
