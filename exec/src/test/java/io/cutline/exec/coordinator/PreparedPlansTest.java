package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.count;
import static io.cutline.exec.coordinator.Plans.join;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.knob.Tuning;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.exchange.Branching;
import io.cutline.exec.task.ScanRequest;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import io.cutline.shard.ProjectionMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A statement that is run again and again, with other constants each time. */
@Timeout(300)
class PreparedPlansTest {
    private static final Map<String, Integer> SIZES = new TreeMap<>(Map.of("big", 900, "middle", 130, "tiny", 9));
    private static final int PLANS = 30;
    private static final int RUNS = 14;

    /** Enough for a statement to be prepared, and to be taken for a brief one. */
    private static final int USUAL_RUNS = 12;

    @TempDir
    Path folder;

    private TestCluster cluster;

    @AfterEach
    void stop() {
        try {
            cluster.awaitIdle();
        } finally {
            cluster.close();
        }
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("prepared.seeds", 3));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void everyRunGivesTheRowsOfItsOwnConstants(long seed) throws IOException {
        RandomPlans random = new RandomPlans(new SplittableRandom(seed), List.copyOf(SIZES.keySet()), seed % 2 == 0);
        EngineSettings settings = TestCluster.settings(seed % 3 == 1 ? 8_000 : 8 << 20)
                .with(KeyNumbering.ON)
                .withTaskRows(seed % 3 == 1 ? 20 : 1_000)
                .with(seed % 3 == 2 ? new Branching(1, 2) : Branching.FLAT);
        Random dice = new Random(seed);
        Tuning tuning = Tuning.of(
                Map.of("run_history.brief_runs", 2, "waiting_rows.most_bytes", 4_000),
                _ -> seed % 3 == 1 && dice.nextInt(20) == 0);
        try (var _ = Tuning.apply(tuning)) {
            cluster = new TestCluster(folder, settings, ProjectionMode.ON);
            Reference reference = RandomPlansTest.load(cluster, random, 65, 2, SIZES);
            for (int i = 0; i < PLANS; i++) {
                Plan plan = switch (i % 6) {
                    case 0 -> random.aroundShrunkJoins(1 + i / 6 % 2);
                    case 1 -> random.star();
                    case 2 -> random.firstOfJoins(1);
                    case 3 -> random.whole(1 + i / 6 % 3);
                    case 4 -> random.narrowJoins(1 + i / 6 % 2);
                    default -> random.export(Kind.INNER, 30);
                };
                runWithManyConstants(plan, random, reference);
            }
        }
        assertThat(cluster.count("cutline.programs", "plan", "reused")).isGreaterThan(PLANS * RUNS / 4);
    }

    private void runWithManyConstants(Plan written, RandomPlans random, Reference reference) {
        List<Expr.Literal> params = new ArrayList<>();
        Plan open = rewrite(written, node -> lift(node, params));
        Engine engine = cluster.engine(random.any(TestCluster.NODES));
        for (int run = 0; run < RUNS; run++) {
            if (!params.isEmpty()) {
                int at = run % params.size();
                Type type = params.get(at).type();
                params.set(at, new Expr.Literal(type, run == RUNS - 1 ? null : random.value(type)));
            }
            Plan bound = rewrite(open, node -> node instanceof Expr.Param param ? params.get(param.index()) : node);
            List<List<Object>> expected;
            try {
                expected = reference.run(bound);
            } catch (Reference.TooLarge _) {
                continue;
            }
            try (Execution execution = engine.start(query(open, List.copyOf(params)))) {
                assertThat(RandomPlansTest.comparable(TestCluster.rows(execution), bound))
                        .as("%s", String.join("\n", execution.analysis()))
                        .isEqualTo(RandomPlansTest.comparable(expected, bound));
            }
        }
    }

    /** Makes a parameter of what a column is compared with. */
    private static Expr lift(Expr node, List<Expr.Literal> params) {
        if (node instanceof Expr.Call call
                && call.op().isComparison()
                && call.arg(0) instanceof Expr.Ref
                && call.arg(1) instanceof Expr.Literal literal) {
            params.add(literal);
            return Exprs.compare(call.op(), call.arg(0), new Expr.Param(params.size() - 1, literal.type()));
        }
        return node;
    }

    private static Plan rewrite(Plan plan, UnaryOperator<Expr> rule) {
        UnaryOperator<Plan> input = other -> rewrite(other, rule);
        UnaryOperator<Expr> expr = other -> Exprs.rewrite(other, rule);
        return switch (plan) {
            case Plan.Scan scan ->
                new Plan.Scan(scan.index(), scan.columns(), expr.apply(scan.filter()), scan.output());
            case Plan.Filter filter -> new Plan.Filter(input.apply(filter.input()), expr.apply(filter.condition()));
            case Plan.Project project ->
                new Plan.Project(input.apply(project.input()), Lists.map(project.columns(), expr));
            case Plan.Join join ->
                new Plan.Join(
                        join.kind(),
                        input.apply(join.left()),
                        input.apply(join.right()),
                        join.keys(),
                        expr.apply(join.residual()));
            case Plan.Aggregate groups ->
                new Plan.Aggregate(input.apply(groups.input()), groups.groupBy(), groups.calls());
            case Plan.Sort sort -> new Plan.Sort(input.apply(sort.input()), sort.keys(), sort.offset(), sort.limit());
            case Plan.UnionAll union -> new Plan.UnionAll(Lists.map(union.inputs(), input));
            case Plan.With with -> new Plan.With(List.of(), Lists.map(with.shared(), input), input.apply(with.body()));
            default -> plan;
        };
    }

    @Test
    void constantsThatCallForAnotherPlanGetOne() throws IOException {
        start(20_000, 20_000);
        Plan plan = count(join(Kind.INNER, below("left", 0), below("right", 1)));
        for (int run = 0; run < USUAL_RUNS; run++) {
            assertThat(keysPushed(plan, 10, 20_000)).isEqualTo(10);
        }
        long reused = cluster.count("cutline.programs", "plan", "reused");
        assertThat(reused).isPositive();

        for (int run = 0; run < USUAL_RUNS; run++) {
            assertThat(keysPushed(plan, 20_000, 10)).isEqualTo(10);
            assertThat(keysPushed(plan, 10, 20_000)).isEqualTo(10);
        }
        assertThat(cluster.count("cutline.programs", "plan", "reused")).isGreaterThan(reused + USUAL_RUNS);
    }

    @Test
    void aPlanDoesNotOutliveTheSizesThatItWasMadeFor() throws IOException {
        start(40, 2_000);
        Plan plan = count(join(Kind.INNER, Plans.scan("left", 1_000_000), Plans.scan("right", 1_000_000)));
        for (int run = 0; run < USUAL_RUNS; run++) {
            assertThat(keysPushed(plan)).isEqualTo(40);
        }

        fill("left", 9_000);

        assertThat(keysPushed(plan)).isEqualTo(2_000);
    }

    @Test
    void anArrayWithMoreTermsThanAShardTakesIsPlannedForItself() throws IOException {
        cluster = new TestCluster(folder, TestCluster.SETTINGS.with(KeyNumbering.ON), ProjectionMode.ON);
        for (String index : List.of("left", "right")) {
            cluster.create(index, Plans.MAPPING, 3, 8);
            fill(index, index.equals("left") ? 500 : 2_000);
        }
        Expr among = Exprs.call(
                Op.ANY,
                Type.BOOLEAN,
                new Expr.Ref(1, Type.INTEGER),
                new Expr.Param(0, Type.INTEGER.array()),
                new Expr.Literal(Type.TEXT, "="));
        Plan plan = count(join(Kind.INNER, filtered("left", among), Plans.scan("right", 2_000)));
        for (int run = 0; run < 2 * USUAL_RUNS; run++) {
            long size = run < USUAL_RUNS ? 7 : 9 + run % 3;
            var array = new Expr.Literal(
                    Type.INTEGER.array(),
                    SqlArray.of(
                            Type.INTEGER,
                            LongStream.range(0, size).<Object>mapToObj(n -> n).toList()));
            try (Execution execution = cluster.engine("n0").start(query(plan, List.of(array)))) {
                assertThat(TestCluster.rows(execution)).containsExactly(List.of(size));
            }
        }
    }

    @Test
    void aBriefStatementRunsOnItsReadersThreadUntilARunHasManyRows() throws IOException {
        start(10, 60_000);
        Plan plan = below("right", 0);
        Set<Thread> senders = ConcurrentHashMap.newKeySet();
        cluster.network.watchRequests((_, request) -> {
            if (request instanceof ScanRequest) {
                senders.add(Thread.currentThread());
            }
        });
        try (var _ = Tuning.apply(Tuning.of(
                Map.of(
                        "run_history.brief_runs",
                        0,
                        "waiting_rows.most_bytes",
                        1 << 20,
                        "waiting_rows.most_repeated_millis",
                        Integer.MAX_VALUE),
                _ -> false))) {
            for (long rows : List.of(5L, 5_000L, 60_000L)) {
                senders.clear();
                try (Execution execution = cluster.engine("n3").start(query(plan, rows))) {
                    List<List<Object>> given = TestCluster.rows(execution);
                    assertThat(given).hasSize((int) rows);
                    assertThat(Set.copyOf(given)).hasSize((int) rows);
                }
                assertThat(senders).contains(Thread.currentThread());
            }
            assertThat(senders).anyMatch(Thread::isVirtual);
        }
    }

    @Test
    void aBriefJoinThatIsExpectedToHaveManyRowsThisTimeRunsOnlyOnce() throws IOException {
        start(60_000, 10);
        Plan plan = Plans.join(Plan.Join.Kind.LEFT, below("left", 0), Plans.scan("right", 10));
        try (var _ = Tuning.apply(Tuning.of(
                        Map.of(
                                "run_history.brief_runs",
                                0,
                                "waiting_rows.most_bytes",
                                100_000,
                                "waiting_rows.most_repeated_millis",
                                Integer.MAX_VALUE),
                        _ -> false));
                Execution execution = cluster.engine("n0").start(query(plan, 60_000L))) {
            assertThat(TestCluster.rows(execution)).hasSizeGreaterThanOrEqualTo(60_000);
            assertThat(execution.stats().docsVisited()).containsEntry("left", 60_000L);
        }
    }

    @Test
    void aRunOnItsReadersThreadCanBeCancelled() throws IOException {
        start(10, 100);
        try (var _ = Tuning.apply(Tuning.of(Map.of("run_history.brief_runs", 0), _ -> false));
                Execution execution = cluster.engine("n3").start(query(below("right", 0), 50))) {
            cluster.network.swallowRequests(request -> {
                execution.cancel(ErrorCode.CANCELLED.error("enough"));
                return true;
            });

            assertThatThrownBy(execution::next).hasMessage("enough");
        }
    }

    private void start(int leftRows, int rightRows) throws IOException {
        cluster = new TestCluster(folder, TestCluster.SETTINGS.with(KeyNumbering.OFF));
        cluster.create("left", Plans.MAPPING, 3, 65_000);
        cluster.create("right", Plans.MAPPING, 3, 65_000);
        fill("left", leftRows);
        fill("right", rightRows);
    }

    private void fill(String index, int rows) throws IOException {
        cluster.load(
                index,
                LongStream.range(0, rows)
                        .mapToObj(n -> List.<Object>of("k" + n, n))
                        .toList());
    }

    private static Plan below(String index, int param) {
        return filtered(
                index, Exprs.compare(Op.LT, new Expr.Ref(1, Type.INTEGER), new Expr.Param(param, Type.INTEGER)));
    }

    private static Plan filtered(String index, Expr filter) {
        return new Plan.Scan(index, Lists.map(Plans.MAPPING.fields(), Mapping.Field::column), filter, List.of(0, 1));
    }

    private long keysPushed(Plan plan, long... params) {
        try (Execution execution = cluster.engine("n0").start(query(plan, params))) {
            assertThat(TestCluster.rows(execution)).hasSize(1);
            assertThat(execution.analysis()).noneMatch(line -> line.contains("Planned again") || line.contains("$"));
            return execution.stats().keysPushed();
        }
    }

    private Engine.Query query(Plan plan, long... params) {
        return query(
                plan,
                Arrays.stream(params)
                        .mapToObj(value -> new Expr.Literal(Type.INTEGER, value))
                        .toList());
    }

    private Engine.Query query(Plan plan, List<Expr.Literal> params) {
        return new Engine.Query(plan, params, cluster.indices(), cluster.cut(), Engine.DynamicFilterMode.AUTO);
    }
}
