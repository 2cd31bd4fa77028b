package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.CutlineException;
import io.cutline.cut.Cut;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.exchange.Branching;
import io.cutline.exec.spill.Spill;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.ProjectionMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Random plans must give the reference's rows, whatever the term cap, the page size, the memory and the replies that are lost. */
@Timeout(600)
public class RandomPlansTest {
    private static final long SEED = Long.getLong("seed", System.nanoTime());
    private static final int PLANS = Integer.getInteger("plans", 400);
    private static final int MOST_STARS = Math.max(PLANS, 3000);
    private static final Map<String, Integer> SIZES = new TreeMap<>(Map.of("big", 400, "middle", 130, "tiny", 9));

    @TempDir
    Path folder;

    @ParameterizedTest(
            name =
                    "cap {0}, pages of {1} bytes, {2}% of replies lost, spilling above {3} bytes, shares of {4} rows, fan-out {5}")
    @CsvSource({
        "65000, 8000000, 0, 100000000, 1000, 0",
        "65, 8000000, 0, 100000000, 1000, 0",
        "1, 8000000, 0, 100000000, 1000, 0",
        "65, 1000, 5, 100000000, 1000, 0",
        "1, 20000, 5, 100000000, 1000, 0",
        "65000, 1, 5, 100000000, 1000, 0",
        "65000, 8000000, 0, 2000, 1000, 0",
        "65, 1000, 5, 30000, 1000, 0",
        "65, 8000000, 5, 100000000, 20, 0",
        "65, 1, 5, 100000000, 20, 0",
        "65000, 1000, 0, 2000, 2, 0",
        "65000, 8000000, 0, 100000000, 1000, 2",
        "65, 1000, 5, 30000, 1000, 2",
        "1, 20000, 5, 100000000, 20, 3"
    })
    void everyPlanGivesTheRowsOfTheReference(
            int cap, long pageBytes, int lostPercent, long spillAbove, long taskRows, int fanOut) throws IOException {
        long seed = SEED + cap + pageBytes;
        RandomPlans random = new RandomPlans(new SplittableRandom(seed), List.copyOf(SIZES.keySet()));
        try (TestCluster cluster = new TestCluster(
                folder,
                TestCluster.settings(pageBytes)
                        .with(new Spill.Limits(spillAbove, 1 << 30, 0))
                        .withTaskRows(taskRows)
                        .with(fanOut == 0 ? Branching.FLAT : new Branching(1, fanOut)))) {
            Reference reference = load(cluster, random, cap, fanOut == 0 ? 1 : 5);
            Cut cut = cluster.cut();
            for (var size : SIZES.entrySet()) {
                // Every replica is now ahead of the cut, and has to rewind.
                cluster.load(size.getKey(), random.rows(size.getValue() / 2));
            }
            Random faults = new Random(seed);
            cluster.network.loseReplies((_, _) -> faults.nextInt(100) < lostPercent);
            for (int i = 0; i < PLANS; i++) {
                Plan plan = taskRows < 1000 ? random.aroundShrunkJoins(1 + i % 3) : random.whole(1 + i % 4);
                Engine engine = cluster.engine(random.any(TestCluster.NODES));
                var dynamicFilterMode = random.any(List.of(Engine.DynamicFilterMode.values()));
                check(engine, cluster.query(plan, cut, dynamicFilterMode), reference, "-Dseed=" + SEED + ", plan " + i);
            }
            cluster.awaitIdle();
        }
    }

    /** A projection serves no cut that is older than it is, so here the writes come after the stores have built theirs. */
    @Test
    void plansGiveTheSameRowsFromProjections() throws IOException {
        RandomPlans random = new RandomPlans(new SplittableRandom(SEED), List.copyOf(SIZES.keySet()));
        try (TestCluster cluster = new TestCluster(folder, TestCluster.SETTINGS)) {
            Reference reference = load(cluster, random, 65);
            Cut cut = cluster.cut();
            for (int round = 1; round <= 3; round++) {
                for (int i = 0; cluster.projectedScans() < 200L * round; i++) {
                    Engine engine = cluster.engine(random.any(TestCluster.NODES));
                    check(engine, cluster.query(random.plan(1 + i % 4), cut), reference, "-Dseed=" + SEED);
                }
                for (var size : SIZES.entrySet()) {
                    cluster.load(size.getKey(), random.rows(size.getValue() / 4));
                }
            }
        }
    }

    /** With a small cap the key batches are scanned side by side, and with small pages some of them overflow. */
    @ParameterizedTest(name = "projections {0}, cap {1}, pages of {2} bytes")
    @CsvSource({"ON, 65000, 8000000", "ON, 3, 8000000", "ON, 3, 3000", "RANDOM, 8, 6000", "OFF, 8, 6000"})
    void plansGiveTheSameRowsWhetherProjectionsAreForcedOrDropped(ProjectionMode mode, int cap, long pageBytes)
            throws IOException {
        RandomPlans random = new RandomPlans(new SplittableRandom(SEED + cap), List.copyOf(SIZES.keySet()));
        try (TestCluster cluster = new TestCluster(folder, TestCluster.settings(pageBytes), mode)) {
            Reference reference = load(cluster, random, cap, 2);
            Cut cut = cluster.cut();
            for (int i = 0; i < PLANS; i++) {
                if (i == PLANS / 2) {
                    cluster.load("big", random.rows(SIZES.get("big") / 4));
                }
                Engine engine = cluster.engine(random.any(TestCluster.NODES));
                check(engine, cluster.query(random.whole(1 + i % 4), cut), reference, "-Dseed=" + SEED + ", plan " + i);
            }
            assertThat(cluster.projectedScans() > PLANS / 8).isEqualTo(mode != ProjectionMode.OFF);
            cluster.awaitIdle();
        }
    }

    /** Half way, the shards gain keys that no worker has learnt. Lost replies include those that spell numbers. */
    @ParameterizedTest(
            name =
                    "numbers {0}, projections {1}, cap {2}, pages of {3} bytes, {4}% of replies lost, shares of {5} rows, fan-out {6}")
    @CsvSource({
        "ON, ON, 65000, 8000000, 0, 1000, 0",
        "ON, OFF, 2, 3000, 5, 20, 0",
        "ON, RANDOM, 8, 6000, 5, 1000, 2",
        "ON, RANDOM, 8, 6000, 5, 20, 2",
        "ON, RANDOM, 65000, 8000000, 0, 1000, 0",
        "OFF, ON, 8, 6000, 0, 1000, 0"
    })
    void plansGiveTheSameRowsWhetherKeysTravelAsNumbersOrAsText(
            KeyNumbering numbering,
            ProjectionMode projections,
            int cap,
            long pageBytes,
            int lostPercent,
            long taskRows,
            int fanOut)
            throws IOException {
        RandomPlans random = new RandomPlans(new SplittableRandom(SEED + cap), List.copyOf(SIZES.keySet()), true);
        EngineSettings settings = TestCluster.settings(pageBytes)
                .with(numbering)
                .withTaskRows(taskRows)
                .with(fanOut == 0 ? Branching.FLAT : new Branching(1, fanOut));
        try (TestCluster cluster = new TestCluster(folder, settings, projections)) {
            Reference reference = load(cluster, random, cap, fanOut == 0 ? 2 : 5);
            Cut cut = cluster.cut();
            Random faults = new Random(SEED);
            cluster.network.loseReplies((_, _) -> faults.nextInt(100) < lostPercent);
            for (int i = 0; i < PLANS; i++) {
                if (i == PLANS / 2) {
                    cluster.load("middle", random.rows(SIZES.get("middle") / 2));
                }
                Plan plan = i % 2 == 0 ? random.aroundShrunkJoins(1 + i % 3) : random.whole(1 + i / 2 % 4);
                Engine engine = cluster.engine(random.any(TestCluster.NODES));
                check(
                        engine,
                        cluster.query(i % 3 == 0 ? random.narrowJoins(1 + i % 2) : plan, cut),
                        reference,
                        "-Dseed=" + SEED + ", plan " + i);
            }
            assertThat(cluster.count("cutline.joins.by_numbers") > PLANS / 40)
                    .isEqualTo(numbering != KeyNumbering.OFF && projections != ProjectionMode.OFF);
            cluster.awaitIdle();
        }
    }

    /** The join indices here are plain loops, so a wrong row is the engine's. They decline at any page. */
    @ParameterizedTest(name = "numbers {0}, cap {1}, pages of {2} bytes, {3}% declined, fan-out {4}")
    @CsvSource({"ON, 65000, 8000000, 0, 0", "ON, 8, 1000, 3, 0", "RANDOM, 65, 3000, 5, 2"})
    void plansGiveTheSameRowsByNumbersWhereverANodeDeclines(
            ProjectionMode numbers, int cap, long pageBytes, int declinedPercent, int fanOut) throws IOException {
        RandomPlans random = new RandomPlans(new SplittableRandom(SEED + cap), List.copyOf(SIZES.keySet()), cap != 8);
        EngineSettings settings = TestCluster.settings(pageBytes)
                .with(KeyNumbering.ON)
                .withTaskRows(cap == 8 ? 20 : 1000)
                .with(fanOut == 0 ? Branching.FLAT : new Branching(1, fanOut));
        Random faults = new Random(SEED);
        try (TestCluster cluster = new TestCluster(
                folder,
                settings,
                numbers,
                (_, store) -> new PlainJoinIndices(store, () -> faults.nextInt(100) < declinedPercent))) {
            Reference reference = load(cluster, random, cap, fanOut == 0 ? 2 : 5);
            Cut cut = cluster.cut();
            int byNumbers = 0;
            for (int i = 0; i < PLANS; i++) {
                Plan plan = switch (i % 7) {
                    case 0 -> random.aroundShrunkJoins(1 + i % 3);
                    case 1 -> random.star();
                    case 2 -> random.firstOfJoins(1 + i % 3 / 2);
                    case 3 -> random.whole(1 + i % 3);
                    default -> random.narrowJoins(1 + i % 3);
                };
                Engine engine = cluster.engine(random.any(TestCluster.NODES));
                String analysis = check(engine, cluster.query(plan, cut), reference, "-Dseed=" + SEED + ", plan " + i);
                byNumbers += analysis.contains("by a join index") ? 1 : 0;
            }
            assertThat(byNumbers).isGreaterThan(PLANS / 20);
            cluster.awaitIdle();
        }
    }

    /** Where numbers are forced, so are concise tables. The dimensions have NULL and repeated keys. */
    @ParameterizedTest(
            name = "numbers {0}, projections {1}, cap {2}, pages of {3} bytes, {4}% of replies lost, fan-out {5}")
    @CsvSource({
        "ON, ON, 65000, 8000000, 0, 0",
        "ON, OFF, 8, 3000, 5, 2",
        "ON, RANDOM, 8, 6000, 5, 2",
        "OFF, ON, 8, 6000, 0, 0"
    })
    void starJoinsGiveTheRowsOfTheReference(
            KeyNumbering numbering, ProjectionMode projections, int cap, long pageBytes, int lostPercent, int fanOut)
            throws IOException {
        RandomPlans random = new RandomPlans(new SplittableRandom(SEED + cap), List.copyOf(SIZES.keySet()));
        EngineSettings settings = TestCluster.settings(pageBytes)
                .with(numbering)
                .withTaskRows(fanOut == 0 ? 1000 : 2)
                .with(fanOut == 0 ? Branching.FLAT : new Branching(1, fanOut));
        try (TestCluster cluster = new TestCluster(folder, settings, projections)) {
            Reference reference = load(cluster, random, cap, fanOut == 0 ? 2 : 5);
            Cut cut = cluster.cut();
            Random faults = new Random(SEED);
            cluster.network.loseReplies((_, _) -> faults.nextInt(100) < lostPercent);
            String form = projections == ProjectionMode.OFF ? "concise" : "joined by a join index";
            boolean joinedOnWorkers = false;
            boolean divided = false;
            boolean lacksAPath = true;
            // As few as one plan in fifty is divided, so the plans go on until each path was taken.
            for (int i = 0; i < (lacksAPath ? MOST_STARS : PLANS / 4); i++) {
                if (i == PLANS / 8) {
                    cluster.load("middle", random.rows(SIZES.get("middle") / 2));
                }
                Engine engine = cluster.engine(random.any(TestCluster.NODES));
                String name = "-Dseed=" + SEED + ", plan " + i;
                String analysis = check(engine, cluster.query(random.star(), cut), reference, name);
                joinedOnWorkers |= analysis.contains(form) && analysis.contains("On workers: inner join");
                divided |= analysis.contains("Task 2 of 2 of big");
                lacksAPath = (numbering != KeyNumbering.OFF && !joinedOnWorkers) || (fanOut > 0 && !divided);
            }
            assertThat(joinedOnWorkers).as("-Dseed=%d", SEED).isEqualTo(numbering != KeyNumbering.OFF);
            assertThat(divided).as("-Dseed=%d", SEED).isEqualTo(fanOut > 0);
            cluster.awaitIdle();
        }
    }

    /** Indices this small seldom repay a top-N pushdown, unless keys must travel as filters. */
    @Test
    void theFirstRowsOfJoinsAreTheSameWithTopNPushdown() throws IOException {
        RandomPlans random = new RandomPlans(new SplittableRandom(SEED), List.copyOf(SIZES.keySet()));
        try (TestCluster cluster = new TestCluster(folder, TestCluster.SETTINGS)) {
            Reference reference = load(cluster, random, 65);
            for (int i = 0; i < 4 * PLANS; i++) {
                var dynamicFilterMode = i % 4 == 0 ? Engine.DynamicFilterMode.AUTO : Engine.DynamicFilterMode.FILTER;
                Engine.Query query =
                        cluster.query(random.firstOfJoins(1 + i % 3 / 2), cluster.cut(), dynamicFilterMode);
                check(
                        cluster.engine(random.any(TestCluster.NODES)),
                        query,
                        reference,
                        "-Dseed=" + SEED + ", plan " + i);
            }
            cluster.awaitIdle();
        }
    }

    private static Reference load(TestCluster cluster, RandomPlans random, int cap) throws IOException {
        return load(cluster, random, cap, 1);
    }

    private static Reference load(TestCluster cluster, RandomPlans random, int cap, int leastGroups)
            throws IOException {
        return load(cluster, random, cap, leastGroups, SIZES);
    }

    static Reference load(TestCluster cluster, RandomPlans random, int cap, int leastGroups, Map<String, Integer> sizes)
            throws IOException {
        Map<String, List<List<Object>>> data = new HashMap<>();
        for (var size : sizes.entrySet()) {
            data.put(size.getKey(), random.rows(size.getValue()));
            cluster.create(size.getKey(), RandomPlans.MAPPING, leastGroups + data.size() % 3, cap);
            cluster.load(size.getKey(), data.get(size.getKey()));
        }
        return new Reference(data);
    }

    /** Gives the analysis of the run. */
    static String check(Engine engine, Engine.Query query, Reference reference, String name) {
        List<List<Object>> expected;
        try {
            expected = reference.run(query.plan());
        } catch (Reference.TooLarge _) {
            return "";
        }
        try (Execution execution = engine.start(query)) {
            List<List<Object>> actual = TestCluster.rows(execution);
            assertThat(comparable(actual, query.plan()))
                    .as("%s%n%s", name, String.join("\n", execution.analysis()))
                    .isEqualTo(comparable(expected, query.plan()));
            return String.join("\n", execution.analysis());
        } catch (CutlineException e) {
            throw new AssertionError(name + ": " + query.plan(), e);
        }
    }

    public static List<String> comparable(List<List<Object>> rows, Plan plan) {
        Stream<String> lines =
                rows.stream().map(row -> Reference.canonicalRow(row).toString());
        return (plan instanceof Plan.Sort ? lines : lines.sorted()).toList();
    }
}
