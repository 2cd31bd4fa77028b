package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Values;
import io.cutline.exec.Engine.DynamicFilterMode;
import io.cutline.exec.Execution;
import io.cutline.exec.exchange.Branching;
import io.cutline.exec.exchange.Relay;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanRequest;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import io.cutline.shard.BloomFilter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Joins with more keys than a shard takes in one list are exact, whichever way the keys travel. */
class KeyExplosionTest {
    private static final int SMALL_CAP = 16;
    private static final int REAL_CAP = 65_000;
    private static final int TEXT = 0;
    private static final int WIDE = 1;
    private static final int NUMBER = 4;
    private static final Mapping MAPPING = new Mapping(List.of(
            new Mapping.Field("text", FieldType.KEYWORD),
            new Mapping.Field("wide", FieldType.LONG),
            new Mapping.Field("first", FieldType.KEYWORD),
            new Mapping.Field("second", FieldType.LONG),
            new Mapping.Field("number", FieldType.INTEGER)));

    enum KeyType {
        STRING(TEXT),
        LONG(WIDE),
        COMPOSITE(2, 3);

        @SuppressWarnings("ImmutableEnumChecker")
        final List<Plan.Join.Key> keys;

        KeyType(int... columns) {
            keys = Arrays.stream(columns)
                    .mapToObj(column -> new Plan.Join.Key(column, column, false))
                    .toList();
        }
    }

    @TempDir
    Path folder;

    private TestCluster cluster;
    private Reference reference;

    private void start(int cap, long pageBytes, List<List<Object>> keys, List<List<Object>> facts) throws IOException {
        start(cap, TestCluster.settings(pageBytes), keys, facts);
    }

    private void start(int cap, EngineSettings settings, List<List<Object>> keys, List<List<Object>> facts)
            throws IOException {
        cluster = new TestCluster(folder, settings);
        cluster.create("keys", MAPPING, 2, cap);
        cluster.create("facts", MAPPING, 3, cap);
        cluster.load("keys", keys);
        cluster.load("facts", facts);
        reference = new Reference(Map.of("keys", keys, "facts", facts));
    }

    @AfterEach
    void stop() {
        try {
            cluster.awaitIdle();
        } finally {
            cluster.close();
        }
    }

    /** The longs of different rows are alike in their low 32 bits, and half are negative. */
    private static List<Object> row(int number) {
        return row(number, number);
    }

    /** Two different numbers give a composite key of which each half is another row's, and no other key. */
    private static List<Object> row(int number, int other) {
        boolean same = number == other;
        return Arrays.asList(
                same ? "k" + number : null, same ? wide(number) : null, "k" + number, wide(other), (long) number);
    }

    private static long wide(int number) {
        return Long.reverse(number) + 7;
    }

    private static List<Object> withoutKey(int number) {
        return Arrays.asList(null, null, null, wide(number), (long) number);
    }

    @ParameterizedTest
    @EnumSource(KeyType.class)
    void everyKindOfJoinIsExactOnBothSidesOfEachMultipleOfTheCap(KeyType type) throws IOException {
        List<List<Object>> keys = new ArrayList<>(List.of(withoutKey(0)));
        List<List<Object>> facts = new ArrayList<>(List.of(withoutKey(0), withoutKey(1)));
        for (int number = 0; number < 5 * SMALL_CAP; number++) {
            // Keys repeat on both sides, and some on each have no partner.
            keys.addAll(Collections.nCopies(number % 5 == 0 ? 3 : 1, row(number)));
            facts.addAll(Collections.nCopies(number % 7, row(number)));
            facts.add(row(number, number + 1));
        }
        facts.addAll(Collections.nCopies(600, row(SMALL_CAP - 1)));
        start(SMALL_CAP, 4000, keys, facts);

        for (int count : aroundMultiples(SMALL_CAP, 4)) {
            for (Kind kind : Kind.values()) {
                Plan keysFirst = join(kind, scan("keys", count), scan("facts", Integer.MAX_VALUE), type);
                Plan factsFirst = join(kind, scan("facts", Integer.MAX_VALUE), scan("keys", count), type);
                for (Plan plan : List.of(keysFirst, factsFirst, total(keysFirst), total(factsFirst))) {
                    List<List<Object>> expected = reference.run(plan);
                    assertRows(plan, DynamicFilterMode.EXACT, expected);
                    assertRows(plan, DynamicFilterMode.FILTER, expected);
                }
            }
            Plan inner = join(Kind.INNER, scan("keys", count), scan("facts", Integer.MAX_VALUE), type);
            assertThat(run(inner, DynamicFilterMode.EXACT).analysis())
                    .contains("keys=%d in exact batches=%d".formatted(count, Math.ceilDiv(count, SMALL_CAP)));
            assertThat(run(inner, DynamicFilterMode.FILTER).analysis())
                    .contains("keys=%d in a filter".formatted(count));
        }
    }

    @Test
    void atTheRealCapEachMatchIsFoundOnceAndLittleElseIsVisited() throws IOException {
        int keyCount = 2 * REAL_CAP + 1;
        // One fact in eight has a key, and they lie closely enough to fall in every batch.
        int[] factNumbers = IntStream.range(0, 160_000)
                .map(i -> i % 8 == 0 ? 7 * (i / 8) : keyCount + i)
                .toArray();
        start(
                REAL_CAP,
                8 << 20,
                IntStream.range(0, keyCount).mapToObj(KeyExplosionTest::row).toList(),
                Arrays.stream(factNumbers).mapToObj(KeyExplosionTest::row).toList());

        for (int count : aroundMultiples(REAL_CAP, 2)) {
            long matches =
                    Arrays.stream(factNumbers).filter(number -> number < count).count();
            long matchedSum = Arrays.stream(factNumbers)
                    .filter(number -> number < count)
                    .asLongStream()
                    .sum();
            for (DynamicFilterMode travel : DynamicFilterMode.values()) {
                KeyType type = count % 2 == 0 ? KeyType.STRING : KeyType.LONG;
                Plan keys = scan("keys", count);
                Plan facts = scan("facts", Integer.MAX_VALUE);
                Outcome inner = assertRows(
                        total(join(Kind.INNER, keys, facts, type)), travel, List.of(List.of(matches, matchedSum)));
                assertThat(inner.stats().keysPushed()).isEqualTo(count);
                assertThat(inner.stats().docsVisited().get("facts")).isBetween(matches, 2 * matches);
                assertRows(
                        total(join(Kind.ANTI, keys, facts, type)),
                        travel,
                        List.of(List.of(count - matches, count * (count - 1L) / 2 - matchedSum)));
            }
        }
    }

    @Test
    void thePlannerSendsTextAsAFilterOnlyForManyKeysThatMatchFewRows() throws IOException {
        int many = 12_000;
        // The first few keys are hot: they have nearly all the facts.
        start(
                REAL_CAP,
                TestCluster.SETTINGS.with(KeyNumbering.OFF),
                IntStream.range(0, many + 10).mapToObj(KeyExplosionTest::row).toList(),
                IntStream.range(0, 120_000)
                        .mapToObj(i -> row(i % 100 == 0 ? i : many + i % 10))
                        .toList());
        Plan facts = scan("facts", Integer.MAX_VALUE);
        Plan fewKeys = total(join(Kind.INNER, scan("keys", 100), facts, KeyType.STRING));
        Plan fewRows = total(join(Kind.INNER, scan("keys", many), facts, KeyType.STRING));
        Plan manyRows = join(Kind.INNER, scan("keys", many + 10), facts, KeyType.STRING);

        assertThat(run(fewKeys, DynamicFilterMode.AUTO).analysis()).contains("keys=100 in exact batches=1");
        assertThat(run(fewRows, DynamicFilterMode.AUTO).analysis()).contains("keys=12,000 in a filter");
        assertThat(run(total(manyRows), DynamicFilterMode.AUTO).analysis()).contains("keys=12,010 in exact batches=1");
        // These rows come back whichever way the keys go.
        assertThat(run(manyRows, DynamicFilterMode.AUTO).analysis()).contains("keys=12,010 in a filter");
        assertThat(String.join("\n", cluster.engine("n0").explain(cluster.query(fewRows, cluster.cut()))))
                .containsPattern("if over [\\d,]+ rows match, and otherwise in a filter");
    }

    @Test
    void aLargeKeySetReachesEachNodeOnceHoweverManyPagesFollow() throws IOException {
        List<List<Object>> rows = rowsWithLongKeys();
        start(SMALL_CAP * 10, 1_000, rows.subList(0, 1000), rows);
        List<String> receivers = new CopyOnWriteArrayList<>();
        cluster.network.watchRequests((node, request) -> {
            if (request instanceof ScanRequest scan
                    && scan.fragment().filter(Packed::isLarge).isPresent()) {
                receivers.add(node);
            }
        });
        Plan plan = join(Kind.INNER, scan("keys", 1000), scan("facts", Integer.MAX_VALUE), KeyType.STRING);
        Outcome outcome = run(plan, DynamicFilterMode.EXACT);

        assertThat(outcome.rows()).hasSize(1000);
        // A worker that loses a race with a hedge drops the keys, and may be sent them again.
        assertThat((long) receivers.size())
                .as("%s%n%s", receivers, outcome.analysis())
                .isBetween(1L, Set.copyOf(receivers).size() + outcome.stats().hedges());
    }

    private static List<List<Object>> rowsWithLongKeys() {
        return IntStream.range(0, 3000)
                .mapToObj(number -> Arrays.<Object>asList("k".repeat(600) + number, null, null, null, (long) number))
                .toList();
    }

    @Test
    void aLargeKeySetGoesDownEachEdgeOfATreeOnceHoweverManyPagesFollow() throws IOException {
        List<List<Object>> rows = rowsWithLongKeys();
        start(20, TestCluster.settings(100).with(new Branching(1, 2)), rows.subList(0, 1000), rows);
        List<ScanRequest> requests = new CopyOnWriteArrayList<>();
        cluster.network.watchRequests((_, request) -> {
            switch (request) {
                case ScanRequest scan -> requests.add(scan);
                case Relay.Request relayed -> requests.add(relayed.scan());
                default -> {}
            }
        });
        Plan plan = join(Kind.INNER, scan("keys", 1000), scan("facts", Integer.MAX_VALUE), KeyType.STRING);
        Outcome outcome = run(plan, DynamicFilterMode.EXACT);

        assertThat(outcome.rows()).hasSize(1000);
        assertThat(requests).hasSizeGreaterThan(50);
        // To the two replicas of one group, to two relays, and from each of those to the two other nodes.
        // A relay that loses a race with a hedge drops the keys, and so do its two workers.
        int edges = 2 + 2 + 2 * 2;
        assertThat(requests.stream()
                        .filter(scan -> scan.fragment().filter(Packed::isLarge).isPresent())
                        .count())
                .isBetween(1L, edges + 3 * outcome.stats().hedges());
    }

    @Test
    void falsePositivesThatPassTheFilterChangeNoAnswer() throws IOException {
        int count = 3 * SMALL_CAP;
        BloomFilter filter = new BloomFilter(count);
        filter.addAll(Vector.of(Type.BIGINT, LongStream.range(0, count).boxed().toList()));
        long[] passing = LongStream.iterate(count, value -> value + 1)
                .filter(value -> filter.mayContain(Values.mix(value)))
                .limit(count)
                .toArray();
        List<List<Object>> keys = new ArrayList<>();
        List<List<Object>> facts = new ArrayList<>();
        for (int number = 0; number < count; number++) {
            // "Aa" and "BB" have the same hash code, so no hash in the engine tells these keys apart.
            keys.add(Arrays.asList("Aa" + number, (long) number, null, null, (long) number));
            facts.add(Arrays.asList("BB" + number, passing[number], null, null, (long) number));
        }
        facts.addAll(keys.subList(0, 5));
        IntStream.range(1000, 1200).mapToObj(KeyExplosionTest::row).forEach(facts::add);
        start(SMALL_CAP, 8 << 20, keys, facts);

        for (KeyType type : List.of(KeyType.STRING, KeyType.LONG)) {
            for (Kind kind : Kind.values()) {
                Plan keysFirst = join(kind, scan("keys", count), scan("facts", Integer.MAX_VALUE), type);
                Plan factsFirst = join(kind, scan("facts", Integer.MAX_VALUE), scan("keys", count), type);
                assertRows(factsFirst, DynamicFilterMode.FILTER, reference.run(factsFirst));
                assertRows(total(keysFirst), DynamicFilterMode.EXACT, reference.run(total(keysFirst)));
                Outcome outcome = assertRows(keysFirst, DynamicFilterMode.FILTER, reference.run(keysFirst));
                if (kind == Kind.INNER || kind == Kind.LEFT) {
                    assertThat(outcome.analysis())
                            .as("every false positive passed")
                            .contains("rows returned=" + (count + 5));
                }
            }
        }
    }

    private static int[] aroundMultiples(int cap, int multiples) {
        return IntStream.rangeClosed(1, multiples)
                .flatMap(multiple -> IntStream.rangeClosed(multiple * cap - 1, multiple * cap + 1))
                .toArray();
    }

    /** The rows whose number is below a bound. */
    private static Plan scan(String index, long below) {
        Expr filter = Exprs.compare(Op.LT, new Expr.Ref(NUMBER, Type.INTEGER), new Expr.Literal(Type.INTEGER, below));
        List<Column> columns =
                MAPPING.fields().stream().map(Mapping.Field::column).toList();
        return new Plan.Scan(index, columns, below == Integer.MAX_VALUE ? Expr.TRUE : filter, List.of(0, 1, 2, 3, 4));
    }

    private static Plan join(Kind kind, Plan left, Plan right, KeyType type) {
        return new Plan.Join(kind, left, right, type.keys, Expr.TRUE);
    }

    /** With this above it, a join whose keys are exact runs on the workers. */
    private static Plan total(Plan join) {
        var count = new AggregateCall(AggregateCall.Kind.COUNT, Type.BIGINT, List.of(), false, -1);
        var sum = new AggregateCall(AggregateCall.Kind.SUM, Type.BIGINT, List.of(NUMBER), false, -1);
        return new Plan.Aggregate(join, List.of(), List.of(count, sum));
    }

    private record Outcome(List<List<Object>> rows, Execution.Stats stats, String analysis) {}

    private Outcome run(Plan plan, DynamicFilterMode travel) {
        try (Execution execution = cluster.engine("n0").start(cluster.query(plan, cluster.cut(), travel))) {
            return new Outcome(TestCluster.rows(execution), execution.stats(), String.join("\n", execution.analysis()));
        }
    }

    private Outcome assertRows(Plan plan, DynamicFilterMode travel, List<List<Object>> expected) {
        Outcome outcome = run(plan, travel);
        assertThat(sorted(outcome.rows())).as(outcome.analysis()).isEqualTo(sorted(expected));
        return outcome;
    }

    private static List<String> sorted(List<List<Object>> rows) {
        return rows.stream().map(List::toString).sorted().toList();
    }
}
