package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.join;
import static io.cutline.exec.coordinator.Plans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.core.knob.Chance;
import io.cutline.core.knob.Tuning;
import io.cutline.exec.Execution;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import io.cutline.plan.physical.JoinMethod;
import io.cutline.shard.ProjectionMode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each way to join is forced, and is made to decline at each of its pages. It must give the rows of the plain join by keys. */
@Timeout(300)
class JoinMethodsTest {
    private static final int SUPPLIERS = 100;
    private static final int ORDERS = 1_500;
    private static final int PAGE_BYTES = 3_000;
    private static final int TASK_ROWS = 20;

    /** A few suppliers have most of the orders, and a few orders have no supplier. */
    private static final Map<String, List<List<Object>>> DATA = Map.of(
            "suppliers",
            IntStream.range(0, SUPPLIERS)
                    .mapToObj(n -> row(n % (SUPPLIERS - 5), n))
                    .toList(),
            "orders",
            IntStream.range(0, ORDERS)
                    .mapToObj(n -> row(n % 2 == 0 ? n % 14 : n % (SUPPLIERS + 1), n))
                    .toList());

    @TempDir
    Path folder;

    @ParameterizedTest
    @EnumSource
    void itGivesTheRowsOfTheJoinByKeysWhereverItDeclines(JoinMethod method) throws IOException {
        Plan plan = planFor(method);
        List<String> expected;
        try (TestCluster plain = start("plain", JoinMethod.BY_KEYS)) {
            expected = rowsOf(plain, plan);
        }
        assertThat(expected).isNotEmpty().isEqualTo(RandomPlansTest.comparable(new Reference(DATA).run(plan), plan));

        try (TestCluster cluster = start("forced", method)) {
            assertThat(rowsOf(cluster, plan)).isEqualTo(expected);
            assertThat(count(cluster, method, "done")).as("runs by %s", method).isPositive();

            // The first kind is tried again at once, and the second is not.
            int pages = declineAtEachPage(cluster, plan, expected, false)
                    + declineAtEachPage(cluster, plan, expected, true);
            if (method.premises().contains(JoinMethod.Premise.JOIN_INDEX)) {
                assertThat(pages).isGreaterThan(2);
                assertThat(count(cluster, method, "declined"))
                        .as("declines by %s", method)
                        .isPositive();
            }
            cluster.awaitIdle();
        }
    }

    /** Gives how many pages there were to decline at. */
    private static int declineAtEachPage(TestCluster cluster, Plan plan, List<String> expected, boolean lasting) {
        for (int page = 0; ; page++) {
            int declined = page;
            AtomicInteger asked = new AtomicInteger();
            Tuning tuning = Tuning.of(lasting ? Map.of() : Map.of("documents_per_paused_milli", 1), chance -> {
                int now = chance == Chance.DECLINE ? asked.getAndIncrement() : -1;
                return lasting ? now >= declined : now == declined;
            });
            try (var _ = Tuning.apply(tuning)) {
                assertThat(rowsOf(cluster, plan))
                        .as("declined at page %d", page)
                        .isEqualTo(expected);
            }
            if (asked.get() <= page) {
                return page;
            }
        }
    }

    /** A new method does not compile without a plan that it can run. */
    private static Plan planFor(JoinMethod method) {
        Plan all = join(Kind.INNER, scan("orders", ORDERS), scan("suppliers", SUPPLIERS - 10));
        return switch (method) {
            case BY_NUMBERS_IN_PARTS, BY_NUMBERS, DIVIDED, BY_KEYS -> all;
            case TOP_GROUPS_BY_NUMBERS, TOP_GROUPS_BY_KEYS -> {
                var sum = new AggregateCall(AggregateCall.Kind.SUM, Type.BIGINT, List.of(1), false, -1);
                Plan joined = join(Kind.INNER, scan("orders", ORDERS), scan("suppliers", SUPPLIERS - 5));
                yield first(new Plan.Aggregate(joined, List.of(0), List.of(sum)), 0, 3, 1, 0);
            }
            case NO_KEYS -> Plans.count(join(Kind.INNER, scan("orders", ORDERS), scan("suppliers", 0)));
            case TOP_ROWS -> first(all, 0, 5, 1, 3);
            case DEEP_OFFSET -> first(scan("orders", ORDERS), 900, 5, 1);
            case LOCATED -> join(Kind.LEFT, scan("orders", 9), scan("suppliers", SUPPLIERS));
        };
    }

    private static Plan first(Plan input, long offset, long rows, int... falling) {
        return new Plan.Sort(
                input,
                Arrays.stream(falling)
                        .mapToObj(column -> new SortKey(column, true, false))
                        .toList(),
                new Expr.Literal(Type.BIGINT, offset),
                new Expr.Literal(Type.BIGINT, rows));
    }

    private TestCluster start(String name, JoinMethod method) throws IOException {
        // Keys are located by a join index, which only a join by numbers builds.
        Stream<JoinMethod> builder = Stream.ofNullable(method == JoinMethod.LOCATED ? JoinMethod.BY_NUMBERS : null);
        List<JoinMethod> methods = Stream.concat(builder, Stream.of(method, JoinMethod.BY_KEYS))
                .distinct()
                .toList();
        EngineSettings settings = TestCluster.settings(PAGE_BYTES)
                .with(KeyNumbering.ON)
                .withTaskRows(TASK_ROWS)
                .withJoinMethods(methods);
        TestCluster cluster = new TestCluster(Files.createDirectory(folder.resolve(name)), settings, ProjectionMode.ON);
        for (var index : DATA.entrySet()) {
            cluster.create(index.getKey(), Plans.MAPPING, 3, 65_000);
            cluster.load(index.getKey(), index.getValue());
        }
        if (method == JoinMethod.LOCATED) {
            TestCluster.NODES.forEach(node -> {
                try (Execution execution = cluster.start(node, planFor(JoinMethod.BY_NUMBERS))) {
                    TestCluster.rows(execution);
                }
            });
        }
        return cluster;
    }

    private static List<String> rowsOf(TestCluster cluster, Plan plan) {
        try (Execution execution = cluster.start("n0", plan)) {
            return RandomPlansTest.comparable(TestCluster.rows(execution), plan);
        }
    }

    private static long count(TestCluster cluster, JoinMethod method, String outcome) {
        return cluster.count(
                "cutline.join.methods", "method", method.name().toLowerCase(Locale.ROOT), "outcome", outcome);
    }

    private static List<Object> row(int supplier, long number) {
        return List.of("s" + supplier, number);
    }
}
