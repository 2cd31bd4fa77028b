package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.count;
import static io.cutline.exec.coordinator.Plans.join;
import static io.cutline.exec.coordinator.Plans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.cut.Cut;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.task.ScanRequest;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Joins by numbers at named cuts, whose rows have since been replaced. */
@Timeout(600)
class NamedCutJoinTest {
    private static final long SEED = Long.getLong("seed", 31);
    private static final int PLANS = Integer.getInteger("plans", 120);
    private static final Map<String, Integer> SIZES = new TreeMap<>(Map.of("big", 400, "middle", 130, "tiny", 9));
    private static final String BY_NUMBERS = "joined by a join index";

    @TempDir
    Path folder;

    /** One node has the rows in segments, and the others in memory. A second cut has other rows under the same ids. */
    @ParameterizedTest(name = "cap {0}, pages of {1} bytes, {2}% of replies lost, shares of {3} rows")
    @CsvSource({"65000, 8000000, 0, 1000", "8, 1000, 0, 20", "65, 3000, 5, 1000"})
    void everyPlanGivesTheRowsOfItsCut(int cap, long pageBytes, int lostPercent, long taskRows) throws IOException {
        RandomPlans random = new RandomPlans(new SplittableRandom(SEED + cap), List.copyOf(SIZES.keySet()), cap != 8);
        EngineSettings settings =
                TestCluster.settings(pageBytes).with(KeyNumbering.ON).withTaskRows(taskRows);
        try (TestCluster cluster = new TestCluster(folder, settings)) {
            Reference first = RandomPlansTest.load(cluster, random, cap, 2, SIZES);
            Cut firstCut = cluster.nameCut();
            cluster.commit("n0");
            Reference second = replaceAll(cluster, random);
            Cut secondCut = cluster.nameCut();
            replaceAll(cluster, random);
            cluster.commit("n0");
            Random faults = new Random(SEED);
            cluster.network.loseReplies((_, _) -> faults.nextInt(100) < lostPercent);
            int byNumbers = 0;
            for (int i = 0; i < PLANS; i++) {
                Plan plan = switch (i % 7) {
                    case 0 -> random.aroundShrunkJoins(1 + i % 3);
                    case 1 -> random.star();
                    case 2 -> random.firstOfJoins(1 + i % 3 / 2);
                    case 3 -> random.whole(1 + i % 3);
                    default -> random.narrowJoins(1 + i % 3);
                };
                String analysis = RandomPlansTest.check(
                        cluster.engine(random.any(TestCluster.NODES)),
                        cluster.query(plan, i % 2 == 0 ? firstCut : secondCut),
                        i % 2 == 0 ? first : second,
                        "-Dseed=" + SEED + ", plan " + i);
                byNumbers += analysis.contains(BY_NUMBERS) ? 1 : 0;
            }
            assertThat(byNumbers).isGreaterThan(PLANS / 40);
            cluster.awaitIdle();
        }
    }

    private static Reference replaceAll(TestCluster cluster, RandomPlans random) throws IOException {
        Map<String, List<List<Object>>> data = new TreeMap<>();
        for (var size : SIZES.entrySet()) {
            data.put(size.getKey(), random.rows(size.getValue()));
            cluster.load(size.getKey(), data.get(size.getKey()));
        }
        return new Reference(data);
    }

    /** Two suppliers have each key, and a third of the orders have key 7. Afterwards nothing joins. */
    private static Cut loadAndReplace(TestCluster cluster) throws IOException {
        cluster.create("suppliers", Plans.MAPPING, 3, 1000);
        cluster.create("orders", Plans.MAPPING, 3, 1000);
        load(cluster, "suppliers", 200, number -> number % 100);
        load(cluster, "orders", 900, number -> number < 300 ? 7 : number % 100);
        Cut cut = cluster.nameCut();
        load(cluster, "suppliers", 200, number -> 1000 + number);
        return cut;
    }

    private static void load(TestCluster cluster, String index, int rows, IntUnaryOperator key) throws IOException {
        cluster.load(
                index,
                IntStream.range(0, rows)
                        .mapToObj(i -> List.<Object>of("supplier-" + key.applyAsInt(i), i))
                        .toList());
    }

    private static String check(TestCluster cluster, Engine.Query query, long expected) {
        try (Execution execution = cluster.engine("n3").start(query)) {
            assertThat(TestCluster.rows(execution)).containsExactly(List.of(expected));
            return String.join("\n", execution.analysis());
        }
    }

    @Test
    void aStatementThatRunsAtANamedCutAndAtTheNewestInTurnGivesTheRowsOfEach() throws IOException {
        try (TestCluster cluster = new TestCluster(folder, TestCluster.SETTINGS.with(KeyNumbering.ON))) {
            Cut named = loadAndReplace(cluster);
            Plan pairs = count(join(Kind.INNER, scan("orders", 900), scan("suppliers", 200)));
            for (int run = 0; run < 6; run++) {
                check(cluster, cluster.query(pairs, named), 1800);
                check(cluster, cluster.query(pairs, cluster.cut()), 0);
                Engine.Query byKeys = cluster.query(pairs, named, Engine.DynamicFilterMode.EXACT);
                assertThat(check(cluster, byKeys, 1800)).doesNotContain(BY_NUMBERS);
            }
        }
    }

    @Test
    void keysGoAsTextIfNobodySpellsTheirNumbers() throws IOException {
        try (TestCluster cluster = new TestCluster(folder, TestCluster.SETTINGS.with(KeyNumbering.ON))) {
            Cut named = loadAndReplace(cluster);
            cluster.network.loseReplies((_, reply) -> reply instanceof KeyLookupService.Spelled);
            Plan pairs = count(join(Kind.INNER, scan("orders", 900), scan("suppliers", 200)));
            assertThat(check(cluster, cluster.query(pairs, named), 1800)).contains("went by its keys");
        }
    }

    /** The worker dies at a request that begins inside the rows of the hot key. */
    @ParameterizedTest
    @CsvSource({"INNER, 2", "SEMI, 1"})
    void anExportGivesEachRowOnceThoughAWorkerDiesHalfWay(Kind kind, int copies) throws IOException {
        try (TestCluster cluster =
                new TestCluster(folder, TestCluster.settings(100).with(KeyNumbering.ON))) {
            Cut named = loadAndReplace(cluster);
            AtomicBoolean died = new AtomicBoolean();
            cluster.network.watchRequests((node, request) -> {
                if (request instanceof ScanRequest scan
                        && scan.cursors().stream().anyMatch(cursor -> cursor.batch() > 0 && cursor.afterSeqNo() >= 0)
                        && !died.getAndSet(true)) {
                    cluster.network.kill(node);
                }
            });
            Plan keys = new Plan.Project(scan("suppliers", 200), List.of(new Expr.Ref(0, Type.TEXT)));
            Plan numbers =
                    new Plan.Project(join(kind, scan("orders", 900), keys), List.of(new Expr.Ref(1, Type.INTEGER)));
            // A run that a stalled node has sent by its keys has no such request.
            while (!died.get()) {
                try (Execution execution = cluster.engine("n3").start(cluster.query(numbers, named))) {
                    assertThat(TestCluster.rows(execution).stream()
                                    .map(row -> (Long) row.getFirst())
                                    .sorted())
                            .containsExactlyElementsOf(LongStream.range(0, 900L * copies)
                                    .mapToObj(n -> n / copies)
                                    .toList());
                }
            }
        }
    }
}
