package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.exec.Engine.DynamicFilterMode;
import io.cutline.exec.Execution;
import io.cutline.plan.logical.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A filter may list more values than a shard takes, and the answer is exact all the same. */
class LongListsTest {
    private static final int ROWS = 600;
    private static final Mapping MAPPING = new Mapping(List.of(
            new Mapping.Field("number", FieldType.INTEGER),
            new Mapping.Field("key", FieldType.KEYWORD),
            new Mapping.Field("real", FieldType.DOUBLE),
            new Mapping.Field("words", FieldType.TEXT)));
    private static final List<Column> COLUMNS =
            MAPPING.fields().stream().map(Mapping.Field::column).toList();
    private static final Expr NUMBER = new Expr.Ref(0, Type.INTEGER);
    private static final Expr KEY = new Expr.Ref(1, Type.TEXT);
    private static final Expr REAL = new Expr.Ref(2, Type.DOUBLE);
    private static final Expr WORDS = new Expr.Ref(3, Type.TEXT);

    @TempDir
    Path folder;

    private TestCluster cluster;
    private Reference reference;

    private void start(int cap, long pageBytes) throws IOException {
        List<List<Object>> rows = IntStream.range(0, ROWS)
                .mapToObj(n -> Arrays.<Object>asList(
                        (long) n, n % 11 == 0 ? null : "k" + n % 50, (double) (n % 40), "k" + n % 7))
                .toList();
        cluster = new TestCluster(folder, TestCluster.settings(pageBytes));
        cluster.create("facts", MAPPING, 3, cap);
        cluster.create("keys", MAPPING, 1, cap);
        cluster.load("facts", rows);
        cluster.load("keys", rows.subList(0, 60));
        cluster.commit("n1");
        reference = new Reference(Map.of("facts", rows, "keys", rows.subList(0, 60)));
    }

    @AfterEach
    void stop() {
        try {
            cluster.awaitIdle();
        } finally {
            cluster.close();
        }
    }

    @ParameterizedTest(name = "cap {0}, pages of {1} bytes")
    @CsvSource({"1, 1000000", "3, 1000", "16, 1000000"})
    void everyUseOfALongListIsExact(int cap, long pageBytes) throws IOException {
        start(cap, pageBytes);
        for (Expr filter : filters()) {
            Plan facts = scan("facts", filter);
            assertExact(facts, DynamicFilterMode.AUTO);
            assertExact(count(new Plan.Scan("facts", COLUMNS, filter, List.of())), DynamicFilterMode.AUTO);
            assertExact(top(facts), DynamicFilterMode.AUTO);
            // The keys of the one fit the cap, and those of the other need batches of their own.
            for (long below : List.of(cap + 1L, 60L)) {
                Plan keys = scan("keys", Exprs.compare(Op.LT, NUMBER, new Expr.Literal(Type.INTEGER, below)));
                var on = List.of(new Plan.Join.Key(1, 1, false));
                Plan join = new Plan.Join(Plan.Join.Kind.INNER, keys, facts, on, Expr.TRUE);
                assertExact(count(join), DynamicFilterMode.EXACT);
                assertExact(join, DynamicFilterMode.FILTER);
            }
        }
    }

    private static List<Expr> filters() {
        Expr numbers =
                in(NUMBER, LongStream.range(0, 40).map(n -> n * 7 % 37 * 3).boxed());
        Expr keys = in(KEY, names(30));
        Expr withNull = in(KEY, Stream.concat(names(30), Stream.of((String) null)));
        Expr widened = in(
                Exprs.call(Op.CAST, Type.BIGINT, NUMBER),
                LongStream.range(0, 40)
                        .map(n -> n % 2 == 0 ? n : n + (1L << 32))
                        .boxed());
        Expr zeros =
                in(REAL, Stream.concat(Stream.of(-0.0), IntStream.range(0, 20).mapToObj(n -> (double) (19 - n))));
        Expr dividesByNumber = Exprs.compare(
                Op.GT,
                Exprs.call(Op.DIVIDE, Type.INTEGER, new Expr.Literal(Type.INTEGER, 500L), NUMBER),
                new Expr.Literal(Type.INTEGER, 1L));
        return List.of(
                numbers,
                keys,
                withNull,
                widened,
                zeros,
                in(WORDS, names(40).skip(3)),
                in(NUMBER, LongStream.range(0, 500).map(n -> 3 * n).boxed()),
                in(Exprs.call(Op.LOWER, Type.TEXT, KEY), names(30)),
                Exprs.not(keys),
                Exprs.not(withNull),
                Exprs.or(List.of(numbers, Exprs.not(keys))),
                Exprs.and(List.of(numbers, keys, zeros)),
                // The list keeps zero from the division.
                Exprs.and(List.of(Exprs.not(numbers), dividesByNumber)));
    }

    @Test
    void aListInBatchesOrInAFilterVisitsLittleButItsMatches() throws IOException {
        start(3, 1 << 20);
        for (int falsePositives : List.of(0, 100_000)) {
            Plan plan = count(scan(
                    "facts", in(NUMBER, LongStream.range(-falsePositives, 30).boxed())));
            try (Execution execution = cluster.start("n3", plan)) {
                assertThat(TestCluster.rows(execution)).containsExactly(List.of(30L));
                assertThat(execution.stats().docsVisited().get("facts")).isBetween(30L, ROWS / 4L);
            }
        }
    }

    @Test
    void aLongListOfIdsFindsEachOnce() throws IOException {
        start(3, 1 << 20);
        for (int count : List.of(20, 500)) {
            Expr ids =
                    in(new Expr.Ref(0, Type.TEXT), IntStream.range(0, 2 * count).mapToObj(n -> "" + n % count));
            try (Execution execution =
                    cluster.start("n0", count(new Plan.Scan("facts", List.of(Column.ID), ids, List.of())))) {
                assertThat(TestCluster.rows(execution)).containsExactly(List.of((long) count));
            }
        }
    }

    @Test
    void theConditionsBesideALongListHaveTheQuerysMemory() throws IOException {
        start(3, 1 << 20);
        cluster.write("facts", List.of(cluster.put("facts", "wide", List.of(-1L, "k", 0.0, "ab ".repeat(1_700_000)))));
        Expr begins = Exprs.call(Op.REGEX, Type.BOOLEAN, WORDS, new Expr.Literal(Type.TEXT, "^ab"));
        Expr filter =
                Exprs.and(List.of(Exprs.not(in(NUMBER, LongStream.range(0, 4).boxed())), begins));
        try (Execution execution = cluster.start("n0", count(scan("facts", filter)))) {
            assertThat(TestCluster.rows(execution)).containsExactly(List.of(1L));
        }
    }

    /** On a node that samples its own shards, and on one that has to ask. */
    private void assertExact(Plan plan, DynamicFilterMode travel) {
        List<String> expected = sorted(reference.run(plan));
        for (String node : List.of("n0", "n3")) {
            try (Execution execution = cluster.engine(node).start(cluster.query(plan, cluster.cut(), travel))) {
                assertThat(sorted(TestCluster.rows(execution)))
                        .as(() -> String.join("\n", execution.analysis()))
                        .isEqualTo(expected);
            }
        }
    }

    private static Stream<String> names(int count) {
        return IntStream.range(0, count).mapToObj(n -> "k" + n);
    }

    private static Expr in(Expr value, Stream<?> items) {
        List<Expr> args = new ArrayList<>(List.of(value));
        items.forEach(item -> args.add(new Expr.Literal(value.type(), item)));
        return new Expr.Call(Op.IN, Type.BOOLEAN, args);
    }

    private static Plan scan(String index, Expr filter) {
        return new Plan.Scan(index, COLUMNS, filter, List.of(0, 1));
    }

    private static Plan count(Plan rows) {
        var count = new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(), false, -1);
        return new Plan.Aggregate(rows, List.of(), List.of(count));
    }

    private static Plan top(Plan rows) {
        return new Plan.Sort(
                rows,
                List.of(new SortKey(0, true, false)),
                new Expr.Literal(Type.BIGINT, 0L),
                new Expr.Literal(Type.BIGINT, 5L));
    }

    private static List<String> sorted(List<List<Object>> rows) {
        return rows.stream().map(List::toString).sorted().toList();
    }
}
