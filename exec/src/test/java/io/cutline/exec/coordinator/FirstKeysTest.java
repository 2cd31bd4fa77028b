package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.core.knob.Tuning;
import io.cutline.exec.Execution;
import io.cutline.exec.exchange.Branching;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first keys of a join by one total come from one scan where {@link WholeTotals} knows them, and are the reference's either way. */
class FirstKeysTest {
    private static final int KEYS = 60;
    private static final int ORDERS = 400;
    private static final String NAMED_BY_ALL = "every worker named the first keys";
    private static final AggregateCall SUM =
            new AggregateCall(AggregateCall.Kind.SUM, Type.BIGINT, List.of(1), false, -1);

    @TempDir
    Path folder;

    private final Random random = new Random(1);
    private final Map<String, Map<Integer, List<Object>>> rows = new HashMap<>();
    private TestCluster cluster;

    private void start(Branching branching, boolean plainLoops) throws IOException {
        cluster = new TestCluster(
                folder,
                TestCluster.SETTINGS.with(KeyNumbering.ON).with(branching),
                ProjectionMode.ON,
                (_, store) -> plainLoops ? new PlainJoinIndices(store, () -> false) : store.joinIndices());
        for (String index : List.of("suppliers", "orders")) {
            cluster.create(index, Plans.MAPPING, 3, 1000);
            rows.put(index, new HashMap<>());
        }
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest(name = "plain loops {0}, fan-out {1}")
    @CsvSource({"true, 0", "false, 0", "false, 2"})
    void theyAreExactWhileBothSidesChange(boolean plainLoops, int fanOut) throws IOException {
        Map<String, Integer> knobs = Map.of(
                "wanted_sums.least_asks", 1,
                "slab_morsels.heaviest_keys", 1,
                "slab_counts.rows_per_small_slab", 16);
        try (Tuning.Applied _ = Tuning.apply(Tuning.of(knobs, _ -> false))) {
            start(fanOut == 0 ? Branching.FLAT : new Branching(1, fanOut), plainLoops);
            write("suppliers", IntStream.range(0, KEYS), this::supplier);
            write("orders", IntStream.range(0, ORDERS), _ -> order());
            List<AggregateCall> calls = List.of(
                    Plans.COUNT, SUM, new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(1), false, -1));
            List<String> analyses = new ArrayList<>();
            for (int i = 0; i < 36; i++) {
                analyses.add(check(firstKeys(suppliers(random.nextInt(2, 7)), calls.get(i % 3), 1 + i % 4)));
                write("suppliers", random.ints(3, 0, KEYS), this::supplier);
                write("orders", random.ints(5, 0, ORDERS), _ -> order());
            }
            assertThat(analyses)
                    .filteredOn(analysis -> analysis.contains(NAMED_BY_ALL))
                    .isNotEmpty()
                    .noneMatch(analysis -> analysis.contains("Another scan of suppliers"));
            cluster.awaitIdle();
        }
    }

    /** Two keys have all the rows that join, so that a worker often has only sums below 0. */
    @Test
    void aWorkerThatNamesNoKeyMayStillLowerTheirTotals() throws IOException {
        start(Branching.FLAT, false);
        write("suppliers", IntStream.range(0, KEYS), id -> List.of("k" + id, id % 2L));
        write("orders", IntStream.range(0, ORDERS), _ -> List.of("none", 1L));
        List<String> analyses = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            write("orders", IntStream.range(0, 24), id -> List.of("k" + id % 2, random.nextLong(-90, 100)));
            analyses.add(check(firstKeys(suppliers(2), SUM, 1)));
        }
        assertThat(analyses).anyMatch(analysis -> analysis.contains(NAMED_BY_ALL));
        cluster.awaitIdle();
    }

    /** The filter is a step of the table and no part of its scan, so the bounds count suppliers that the table has dropped. */
    @Test
    void aTableThatDropsMembersIsStillJoined() throws IOException {
        start(Branching.FLAT, false);
        write("suppliers", IntStream.range(0, KEYS), id -> List.of("k" + id, id % 2L));
        write("orders", IntStream.range(0, ORDERS), _ -> order());
        Plan odd = new Plan.Filter(
                suppliers(2), Exprs.compare(Op.GT, new Expr.Ref(1, Type.INTEGER), new Expr.Literal(Type.INTEGER, 0L)));

        for (int limit = 1; limit <= 6; limit++) {
            assertThat(check(firstKeys(odd, Plans.COUNT, limit))).doesNotContain(NAMED_BY_ALL);
        }
        cluster.awaitIdle();
    }

    /** Some share a key with another, mostly a popular one. */
    private List<Object> supplier(int id) {
        return List.of("k" + (random.nextInt(8) == 0 ? random.nextInt(6) : id), random.nextLong(6));
    }

    private List<Object> order() {
        int key = (int) Math.pow(KEYS + 10, random.nextDouble()) - 1;
        return Arrays.asList(
                random.nextInt(25) == 0 ? null : "k" + key, random.nextInt(25) == 0 ? null : random.nextLong(-5, 100));
    }

    private void write(String index, IntStream ids, IntFunction<List<Object>> rowOf) throws IOException {
        List<Write> writes = new ArrayList<>();
        for (int id : ids.toArray()) {
            List<Object> row = rowOf.apply(id);
            rows.get(index).put(id, row);
            writes.add(cluster.put(index, "d" + id, row));
        }
        cluster.write(index, writes);
    }

    private static Plan suppliers(int below) {
        return Plans.scan("suppliers", below);
    }

    /** By the key of either side. */
    private Plan firstKeys(Plan suppliers, AggregateCall call, long limit) {
        Plan orders = new Plan.Scan(
                "orders", Lists.map(Plans.MAPPING.fields(), Mapping.Field::column), Expr.TRUE, List.of(0, 1));
        return new Plan.Sort(
                new Plan.Aggregate(
                        Plans.join(Plan.Join.Kind.INNER, orders, suppliers),
                        List.of(random.nextBoolean() ? 0 : 2),
                        List.of(call)),
                List.of(new SortKey(1, true, random.nextBoolean()), new SortKey(0, true, false)),
                new Expr.Literal(Type.BIGINT, limit / 3),
                new Expr.Literal(Type.BIGINT, limit));
    }

    /** Gives its analysis. */
    private String check(Plan plan) {
        Map<String, List<List<Object>>> data = new HashMap<>();
        rows.forEach((index, byId) -> data.put(index, List.copyOf(byId.values())));
        try (Execution execution = cluster.start(TestCluster.NODES.get(random.nextInt(4)), plan)) {
            List<List<Object>> given = TestCluster.rows(execution);
            String analysis = String.join("\n", execution.analysis());
            assertThat(RandomPlansTest.comparable(given, plan))
                    .as(analysis)
                    .isEqualTo(RandomPlansTest.comparable(new Reference(data).run(plan), plan));
            return analysis;
        }
    }
}
