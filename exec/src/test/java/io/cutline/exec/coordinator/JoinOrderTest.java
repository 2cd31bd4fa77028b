package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.count;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.exec.Execution;
import io.cutline.exec.task.ScanRequest;
import io.cutline.plan.logical.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The order of joins comes from the data. Each index has three numbers, and was written in the order of the first. */
@Timeout(120)
class JoinOrderTest {
    private static final Mapping MAPPING = new Mapping(List.of(
            new Mapping.Field("a", FieldType.LONG),
            new Mapping.Field("b", FieldType.LONG),
            new Mapping.Field("c", FieldType.LONG)));
    private static final int A = 0;
    private static final int B = 1;
    private static final int C = 2;
    private static final int LINKS = 60_000;
    private static final int NODES = 20_000;
    private static final Map<String, List<List<Object>>> DATA = new HashMap<>();

    private static TestCluster cluster;

    /** A column of one input equals a column of another. */
    private record Edge(int input, int column, int other, int otherColumn) {}

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = new TestCluster(folder, TestCluster.SETTINGS);
        Random random = new Random(1);
        // Every node has three links, and low numbers are linked to most.
        load("links", LINKS, i -> List.of(i / 3L, (long) (NODES * Math.pow(random.nextDouble(), 4)), i % 25L));
        load("nodes", NODES, i -> List.of((long) i, (long) i, (long) random.nextInt(NODES)));
        load("hubs", 300, i -> List.of((long) i, 299L - i, i * 7L % 300));
        load("lumps", LINKS, i -> List.of(i / 200L, i < LINKS / 2 ? 0L : i, (long) i));
    }

    private static void load(String index, int rows, IntFunction<List<Object>> row) throws IOException {
        DATA.put(index, IntStream.range(0, rows).mapToObj(row).toList());
        cluster.create(index, MAPPING, 1, 65_000);
        cluster.load(index, DATA.get(index));
    }

    @AfterAll
    static void stop() {
        cluster.awaitIdle();
        cluster.close();
    }

    @Test
    void aChainOfTenFetchesFewRowsInWhicheverOrderItIsWritten() {
        List<Plan> inputs = new ArrayList<>(Collections.nCopies(10, "links").stream()
                .map(JoinOrderTest::all)
                .toList());
        inputs.set(0, where("nodes", B, Op.EQ, 15_000));
        List<Edge> edges =
                IntStream.range(0, 9).mapToObj(i -> new Edge(i, B, i + 1, A)).toList();
        Map<Object, Long> paths = Map.of(15_000L, 1L);
        for (int hop = 0; hop < 9; hop++) {
            Map<Object, Long> longer = new HashMap<>();
            for (List<Object> link : DATA.get("links")) {
                longer.merge(link.get(B), paths.getOrDefault(link.get(A), 0L), Long::sum);
            }
            paths = longer;
        }
        long expected = paths.values().stream().mapToLong(Long::longValue).sum();

        Random random = new Random(2);
        List<Integer> order = new ArrayList<>(IntStream.range(0, 10).boxed().toList());
        for (int i = 0; i < 6; i++) {
            Collections.shuffle(order, random);
            String analysis = run(TestCluster.NODES.get(i % 4), count(joined(inputs, edges, order)), expected);
            assertThat(rowsFetched(analysis)).as(analysis).isLessThan(10_000);
        }
    }

    /** No tree can give one row's keys to three indices before it has multiplied that row by two of them. */
    @Test
    void branchesThatMultiplyAreReducedBeforeAnyIsJoined() {
        List<Plan> inputs = List.of(all("lumps"), all("lumps"), all("lumps"), where("hubs", A, Op.EQ, 7));
        List<Edge> edges = List.of(new Edge(3, A, 0, A), new Edge(3, B, 1, A), new Edge(3, C, 2, A));

        String analysis = run("n0", count(joined(inputs, edges, List.of(0, 3, 1, 2))), 200 * 200 * 200);

        assertThat(analysis).contains("distinct hubs.");
        assertThat(rowsFetched(analysis)).as(analysis).isLessThan(1_000);
    }

    /** Nothing says that this one node has half of the lumps. */
    @Test
    void aStageThatMeetsAHotKeyIsPlannedAgain() {
        List<Plan> inputs = List.of(where("nodes", A, Op.EQ, 0), all("lumps"), where("nodes", B, Op.LT, 150));
        List<Edge> edges = List.of(new Edge(0, B, 1, B), new Edge(1, C, 2, A));
        Plan plan = count(joined(inputs, edges, List.of(0, 1, 2)));

        String analysis = run("n0", plan, 150);

        assertThat(analysis).contains("Planned again").containsPattern("Answer:\n  Scan lumps");
    }

    @Test
    void aSkewedManyToManyJoinIsNotTakenForOneOnAKey() {
        Map<Object, Long> linksTo = new HashMap<>();
        DATA.get("links").forEach(link -> linksTo.merge(link.get(B), 1L, Long::sum));
        double pairs =
                linksTo.values().stream().mapToDouble(count -> count * count).sum();

        assertThat(estimate("n0", selfJoin("links", B))).isBetween(0.7 * pairs, 1.4 * pairs);
    }

    /** Repeats lie side by side in the first column, and come round every 25 rows in the last. */
    @Test
    void keysComputedFromOneColumnAreNotTakenForIndependent() {
        Plan shifted = new Plan.Project(
                all("nodes"),
                LongStream.range(0, 3)
                        .<Expr>mapToObj(by -> Exprs.call(
                                Op.ADD, Type.BIGINT, new Expr.Ref(A, Type.BIGINT), new Expr.Literal(Type.BIGINT, by)))
                        .toList());
        List<Edge> triangle = List.of(new Edge(0, 0, 1, 0), new Edge(1, 1, 2, 1), new Edge(0, 2, 2, 2));

        assertThat(estimate("n0", joined(List.of(shifted, shifted, shifted), triangle, List.of(0, 1, 2))))
                .isBetween(NODES / 2.0, NODES * 2.0);
    }

    @Test
    void statisticsAreNotFooledByTheOrderOfWriting() {
        assertThat(estimate("n0", selfJoin("links", A))).isBetween(2.5 * LINKS, 3.5 * LINKS);
        assertThat(estimate("n0", selfJoin("links", C)) / LINKS).isBetween(0.9 * LINKS / 25, 1.1 * LINKS / 25);
    }

    @Test
    void aNarrowRangeOfWhatWasWrittenInOrderIsCountedWell() {
        for (int rows : List.of(300, 1_000, 2_500)) {
            assertThat(estimate("n0", where("lumps", C, Op.LT, rows))).isBetween(rows / 2.0, rows * 2.0);
            assertThat(estimate("n0", where("lumps", C, Op.GE, LINKS - rows))).isBetween(rows / 2.0, rows * 2.0);
        }
    }

    @Test
    void aNodeWithNoReplicaKeepsItsStatistics() {
        Plan plan = selfJoin("lumps", A);
        // It fetches its sample of rows when that is wanted for the second time.
        estimate("n3", plan);
        estimate("n3", plan);
        AtomicInteger requests = new AtomicInteger();
        cluster.network.watchRequests((_, request) -> requests.addAndGet(request instanceof ScanRequest ? 1 : 0));

        assertThat(estimate("n3", plan)).isBetween(150.0 * LINKS, 250.0 * LINKS);
        assertThat(requests).hasValue(0);
    }

    @Test
    void aChainOfAHundredIsAnswered() {
        run("n0", count(chain(100)), 300);
    }

    @Test
    void theSearchCanBeStopped() {
        List<Edge> edges =
                IntStream.range(1, 12).mapToObj(i -> new Edge(0, A, i, A)).toList();
        Plan plan = joined(
                Stream.generate(() -> all("lumps")).limit(12).toList(),
                edges,
                IntStream.range(0, 12).boxed().toList());
        Runnable stopSearching = () -> {
            if (StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getMethodName().equals("search")))) {
                throw ErrorCode.CANCELLED.error("enough");
            }
        };

        assertThatThrownBy(() -> Effort.under(
                        stopSearching, () -> cluster.engine("n0").explain(cluster.query(plan, cluster.cut()))))
                .hasMessage("enough");
    }

    private static Plan chain(int length) {
        return joined(
                Stream.generate(() -> all("hubs")).limit(length).toList(),
                IntStream.range(1, length)
                        .mapToObj(i -> new Edge(i - 1, B, i, A))
                        .toList(),
                IntStream.range(0, length).boxed().toList());
    }

    private static Plan selfJoin(String index, int column) {
        return joined(List.of(all(index), all(index)), List.of(new Edge(0, column, 1, column)), List.of(0, 1));
    }

    private static Plan all(String index) {
        return scan(index, Expr.TRUE);
    }

    private static Plan where(String index, int column, Op op, long value) {
        return scan(index, Exprs.compare(op, new Expr.Ref(column, Type.BIGINT), new Expr.Literal(Type.BIGINT, value)));
    }

    private static Plan scan(String index, Expr filter) {
        return new Plan.Scan(
                index, MAPPING.fields().stream().map(Mapping.Field::column).toList(), filter, List.of(A, B, C));
    }

    /** Each input is joined to all those before it in the order, even if no key connects them yet. */
    private static Plan joined(List<Plan> inputs, List<Edge> edges, List<Integer> order) {
        Plan plan = inputs.get(order.getFirst());
        for (int at = 1; at < order.size(); at++) {
            List<Plan.Join.Key> keys = new ArrayList<>();
            for (Edge edge : edges) {
                int one = order.indexOf(edge.input());
                int other = order.indexOf(edge.other());
                if (one < at && other == at) {
                    keys.add(new Plan.Join.Key(3 * one + edge.column(), edge.otherColumn(), false));
                } else if (other < at && one == at) {
                    keys.add(new Plan.Join.Key(3 * other + edge.otherColumn(), edge.column(), false));
                }
            }
            plan = new Plan.Join(Plan.Join.Kind.INNER, plan, inputs.get(order.get(at)), keys, Expr.TRUE);
        }
        return plan;
    }

    private static double estimate(String node, Plan plan) {
        return cluster.engine(node).estimateRows(cluster.query(plan, cluster.cut()));
    }

    /** Checks the count, and gives the analysis. */
    private static String run(String node, Plan plan, long count) {
        try (Execution execution = cluster.start(node, plan)) {
            assertThat(TestCluster.rows(execution)).containsExactly(List.of(count));
            return String.join("\n", execution.analysis());
        }
    }

    private static long rowsFetched(String analysis) {
        return Pattern.compile("rows returned=([\\d,]+),")
                .matcher(analysis)
                .results()
                .mapToLong(found -> Long.parseLong(found.group(1).replace(",", "")))
                .sum();
    }
}
