package io.cutline.exec.coordinator;

import static io.cutline.exec.Engine.DynamicFilterMode.AUTO;
import static io.cutline.exec.Engine.DynamicFilterMode.FILTER;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.CutlineException;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.knob.Tuning;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.exchange.Branching;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.ProjectionMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random plans on four nodes give the reference's rows, in its order, while a seed shrinks thresholds and forces declines, drains, pauses
 * and spills. {@code -Dknobs.seed} is the first seed, and {@code -Dknobs.seeds} their number.
 */
@Timeout(600)
class TunedPlansTest {
    private static final int PLANS = 24;

    /** Each run of a plan meets other chances. */
    private static final int RUNS = 8;

    private static final Map<String, Integer> SIZES = new TreeMap<>(Map.of("big", 1_500, "middle", 130, "tiny", 9));

    @TempDir
    Path folder;

    static LongStream seeds() {
        Long first = Long.getLong("knobs.seed");
        // Between them the usual ones decline within a task, spill shared rows, and try a top-N again.
        return first == null
                ? LongStream.of(9, 18, 55)
                : LongStream.range(first, first + Long.getLong("knobs.seeds", 1));
    }

    @ParameterizedTest(name = "-Dknobs.seed={0}")
    @MethodSource("seeds")
    void everyPlanGivesTheRowsOfTheReference(long seed) throws IOException {
        RandomPlans random = new RandomPlans(new SplittableRandom(seed), List.copyOf(SIZES.keySet()), seed % 2 == 0);
        EngineSettings settings = TestCluster.settings(random.any(List.of(300, 1_000, 8_000)))
                .with(KeyNumbering.ON)
                .withTaskRows(random.any(List.of(20, 20, 1_000)))
                .with(seed % 3 == 0 ? new Branching(1, 2) : Branching.FLAT);
        try (var _ = Tuning.apply(Tuning.seeded(seed));
                TestCluster cluster = new TestCluster(folder, settings, ProjectionMode.ON)) {
            Reference reference = RandomPlansTest.load(cluster, random, random.any(List.of(65, 65_000)), 2, SIZES);
            for (int i = 0; i < PLANS; i++) {
                Plan plan = switch (i % 12) {
                    case 0 -> random.aroundShrunkJoins(1 + i / 12 % 2);
                    case 1 -> random.star();
                    case 2 -> random.firstOfJoins(1);
                    case 3 -> random.whole(1 + i / 12 % 3);
                    case 4 -> random.narrowJoins(1 + i / 12 % 2);
                    case 5 -> random.sorted(random.export(Plan.Join.Kind.INNER, 30));
                    case 6, 7, 8 -> random.export(Plan.Join.Kind.LEFT, 80);
                    default -> random.export(Plan.Join.Kind.INNER, 8);
                };
                try {
                    List<List<Object>> expected = reference.run(plan);
                    for (int run = 0; run < RUNS; run++) {
                        check(cluster, random, plan, expected);
                    }
                } catch (Reference.TooLarge _) {
                    // There is nothing to compare it with.
                }
            }
            cluster.awaitIdle();
        }
    }

    /** The plan is also run as shared rows, and under a limit that it does not reach. Neither may change its rows. */
    private static void check(TestCluster cluster, RandomPlans random, Plan plan, List<List<Object>> expected) {
        Plan shared = new Plan.With(List.of(), List.of(plan), new Plan.Shared(0, plan.types()), List.of());
        Plan limited = new Plan.Sort(
                plan,
                List.of(),
                new Expr.Literal(Type.BIGINT, null),
                new Expr.Literal(Type.BIGINT, expected.size() + 9L));
        Plan asked = plan instanceof Plan.With
                ? plan
                : random.any(List.of(plan, plan instanceof Plan.Sort ? shared : limited));
        // Only the first lets a join go by numbers.
        var mode = random.any(List.of(AUTO, AUTO, AUTO, FILTER));
        Engine.Query query = cluster.query(asked, cluster.cut(), mode);
        try (Execution execution = cluster.engine(random.any(TestCluster.NODES)).start(query)) {
            assertThat(RandomPlansTest.comparable(TestCluster.rows(execution), plan))
                    .as("%s", String.join("\n", execution.analysis()))
                    .isEqualTo(RandomPlansTest.comparable(expected, plan));
        } catch (CutlineException e) {
            throw new AssertionError(asked.toString(), e);
        }
    }
}
