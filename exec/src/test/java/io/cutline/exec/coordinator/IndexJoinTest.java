package io.cutline.exec.coordinator;

import static io.cutline.exec.coordinator.Plans.count;
import static io.cutline.exec.coordinator.Plans.join;
import static io.cutline.exec.coordinator.Plans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Batch;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.exec.Execution;
import io.cutline.exec.task.ScanRequest;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.ShardReader;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.JoinScanner;
import io.cutline.shard.join.NumberSource;
import io.cutline.shard.join.Origin;
import io.cutline.shard.join.Readiness;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.NumberScanner;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.Numberings;
import io.cutline.shard.numbering.Selection;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins by numbers, in real join indices. Some suppliers share a key, one key has very many orders, and the coordinator has no shard. */
@Timeout(120)
class IndexJoinTest {
    private static final int KEYS = 2_900;
    private static final int SUPPLIERS = 4_000;
    private static final int WANTED = 3_000;
    private static final int ORDERS = 9_000;
    private static final int HOT_ORDERS = 2_000;
    private static final Plan WANTED_KEYS =
            new Plan.Project(scan("suppliers", WANTED), List.of(new Expr.Ref(0, Type.TEXT)));
    private static final Plan ALL_ORDERS = scan("orders", ORDERS);

    @TempDir
    Path folder;

    private TestCluster cluster;
    private volatile boolean declining;
    private volatile boolean comesSoon;
    private volatile CompletableFuture<Void> held = CompletableFuture.completedFuture(null);
    private final CompletableFuture<Void> isHeld = new CompletableFuture<>();
    private volatile List<NumberSet> lastSets = List.of();

    enum Mishap {
        WORKER_DIES,
        EVERY_WORKER_DECLINES
    }

    private void start(EngineSettings settings) throws IOException {
        cluster = new TestCluster(
                folder,
                settings.with(KeyNumbering.AUTO),
                ProjectionMode.ON,
                (_, store) -> new Declining(store.joinIndices()));
        load("suppliers", SUPPLIERS, IndexJoinTest::keyOfSupplier);
        load("orders", ORDERS, IndexJoinTest::keyOfOrder);
    }

    private void load(String index, int rows, IntUnaryOperator key) throws IOException {
        cluster.create(index, Plans.MAPPING, 3, 1000);
        cluster.load(
                index,
                IntStream.range(0, rows)
                        .mapToObj(i -> List.<Object>of("supplier-" + key.applyAsInt(i) + ".example", i))
                        .toList());
    }

    private static int keyOfSupplier(int number) {
        return number < WANTED ? number % KEYS : number;
    }

    private static int keyOfOrder(int number) {
        return number < HOT_ORDERS ? 7 : number % SUPPLIERS;
    }

    /** The number of each order, once for each of its wanted suppliers or at most once. */
    private static List<Long> joinedOrders(Kind kind) {
        return IntStream.range(0, ORDERS)
                .filter(order -> keyOfOrder(order) < KEYS)
                .boxed()
                .flatMap(order ->
                        Collections.nCopies(
                                kind == Kind.INNER && keyOfOrder(order) < WANTED - KEYS ? 2 : 1, (long) order)
                                .stream())
                .toList();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    /** Gives the bytes that were sent and received. */
    private long run(Plan plan, long expected) {
        try (Execution execution = cluster.start("n3", count(plan))) {
            assertThat(TestCluster.rows(execution)).containsExactly(List.of(expected));
            assertThat(String.join("\n", execution.analysis())).contains("joined by a join index");
            assertThat(execution.stats().keysPushed()).isEqualTo(WANTED);
            return execution.stats().bytesShipped();
        }
    }

    /** Workers can total by nothing, and not by a column of the orders. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aKeyThatIsHotOnBothSidesGoesByNumbersOnlyWhereItsRowsAreTotalledOnce(boolean totals) throws IOException {
        int sharing = 600;
        cluster = new TestCluster(
                folder,
                TestCluster.SETTINGS.with(KeyNumbering.AUTO),
                ProjectionMode.ON,
                (_, store) -> new Declining(store.joinIndices()));
        load("suppliers", SUPPLIERS, number -> number < sharing ? 7 : number);
        load("orders", ORDERS, number -> number < HOT_ORDERS ? 7 : sharing + number % (SUPPLIERS - sharing));
        long pairs = (long) sharing * HOT_ORDERS
                + IntStream.range(HOT_ORDERS, ORDERS)
                        .filter(number -> sharing + number % (SUPPLIERS - sharing) < WANTED)
                        .count();
        Plan counts = new Plan.Aggregate(
                join(Kind.INNER, ALL_ORDERS, WANTED_KEYS), totals ? List.of() : List.of(1), List.of(Plans.COUNT));

        try (Execution execution = cluster.start("n3", counts)) {
            assertThat(TestCluster.rows(execution).stream()
                            .mapToLong(row -> (Long) row.getLast())
                            .sum())
                    .isEqualTo(pairs);
            assertThat(String.join("\n", execution.analysis()).contains("joined by a join index"))
                    .isEqualTo(totals);
        }
    }

    @Test
    void aKeyThatIsHotOnBothSidesGoesByKeysOnceItsTotalsOverflow() throws IOException {
        int sharing = 2_000;
        long amount = 1L << 50;
        cluster = new TestCluster(
                folder,
                TestCluster.SETTINGS.with(KeyNumbering.AUTO),
                ProjectionMode.ON,
                (_, store) -> new Declining(store.joinIndices()));
        load("suppliers", SUPPLIERS, number -> number < sharing ? 7 : number);
        var mapping =
                new Mapping(List.of(Plans.MAPPING.fields().getFirst(), new Mapping.Field("amount", FieldType.LONG)));
        cluster.create("orders", mapping, 1, 1000);
        cluster.load(
                "orders",
                IntStream.range(0, ORDERS)
                        .mapToObj(i ->
                                List.<Object>of("supplier-" + (i % 2 == 0 ? 7 : SUPPLIERS + i) + ".example", amount))
                        .toList());
        Plan orders =
                new Plan.Scan("orders", Lists.map(mapping.fields(), Mapping.Field::column), Expr.TRUE, List.of(0, 1));
        var sum = new AggregateCall(AggregateCall.Kind.SUM, Type.NUMERIC, List.of(1), false, -1);
        Plan totals = new Plan.Aggregate(join(Kind.INNER, orders, WANTED_KEYS), List.of(), List.of(Plans.COUNT, sum));

        try (Execution execution = cluster.start("n3", totals)) {
            assertThat(TestCluster.rows(execution))
                    .containsExactly(List.of(
                            (long) sharing * ORDERS / 2,
                            BigDecimal.valueOf(amount).multiply(BigDecimal.valueOf((long) sharing * ORDERS / 2))));
            assertThat(String.join("\n", execution.analysis())).contains("went by its keys");
        }
    }

    @Test
    void aKeyTakesLessThanAByteEachWayThoughThereAreMoreThanTheCap() throws IOException {
        start(TestCluster.SETTINGS);
        // Once from its shard, and once to each of three workers.
        long most = WANTED * (1L + 3);
        int pairs = joinedOrders(Kind.INNER).size();
        Plan orderKeys = new Plan.Scan("orders", ((Plan.Scan) ALL_ORDERS).columns(), Expr.TRUE, List.of(0));
        assertThat(run(join(Kind.INNER, ALL_ORDERS, WANTED_KEYS), pairs)).isLessThan(most);
        assertThat(run(
                        join(Kind.SEMI, ALL_ORDERS, WANTED_KEYS),
                        joinedOrders(Kind.SEMI).size()))
                .isLessThan(most);
        assertThat(run(join(Kind.SEMI, WANTED_KEYS, orderKeys), WANTED)).isLessThan(most);
        assertThat(run(join(Kind.ANTI, WANTED_KEYS, orderKeys), 0)).isLessThan(most);
        // Each worker names each key in its reply.
        assertThat(run(join(Kind.LEFT, WANTED_KEYS, ALL_ORDERS), pairs)).isLessThan(4 * most);
        cluster.awaitIdle();
    }

    @Test
    void keysGoAsTextIfNobodySpellsTheirNumbers() throws IOException {
        start(TestCluster.SETTINGS);
        cluster.network.loseReplies((_, reply) -> reply instanceof KeyLookupService.Spelled);
        try (Execution execution = cluster.start("n3", count(join(Kind.INNER, ALL_ORDERS, WANTED_KEYS)))) {
            assertThat(TestCluster.rows(execution))
                    .containsExactly(List.of((long) joinedOrders(Kind.INNER).size()));
            assertThat(String.join("\n", execution.analysis()))
                    .contains("went by its keys")
                    .doesNotContain("as numbers");
        }
    }

    @Test
    void aNodeThatDiesOnceItsNumbersHaveArrivedIsNotNeededToSpellThem() throws IOException {
        start(TestCluster.SETTINGS);
        AtomicBoolean died = new AtomicBoolean();
        cluster.network.watchRequests((node, request) -> {
            if (request.getClass().getEnclosingClass() == KeyLookupService.class && !died.getAndSet(true)) {
                cluster.network.kill(node);
            }
        });
        try (Execution execution = cluster.start("n3", count(join(Kind.INNER, ALL_ORDERS, WANTED_KEYS)))) {
            assertThat(TestCluster.rows(execution))
                    .containsExactly(List.of((long) joinedOrders(Kind.INNER).size()));
            assertThat(died).isTrue();
        }
    }

    @Test
    void aNewSuppliersKeyComesWithItsNumber() throws IOException {
        start(TestCluster.SETTINGS);
        cluster.network.kill("n0");
        Plan join = count(join(Kind.INNER, ALL_ORDERS, WANTED_KEYS));
        long pairs = joinedOrders(Kind.INNER).size();
        assertJoinsByNumbers(join, pairs);

        cluster.network.loseReplies((_, reply) -> reply instanceof KeyLookupService.Spelled);
        cluster.write("suppliers", List.of(cluster.put("suppliers", "new", List.of("supplier-7.example", 1))));
        assertJoinsByNumbers(
                join,
                pairs
                        + IntStream.range(0, ORDERS)
                                .filter(order -> keyOfOrder(order) == 7)
                                .count());
    }

    @Test
    void aJoinOnTwoColumnsGoesByTheNumbersOfOne() throws IOException {
        start(TestCluster.SETTINGS);
        var keys = List.of(new Plan.Join.Key(0, 0, false), new Plan.Join.Key(1, 1, false));
        Plan wanted = scan("suppliers", WANTED);
        long pairs = IntStream.range(0, WANTED)
                .filter(number -> keyOfSupplier(number) == keyOfOrder(number))
                .count();
        assertJoinsByNumbers(count(new Plan.Join(Kind.INNER, ALL_ORDERS, wanted, keys, Expr.TRUE)), pairs);
        assertJoinsByNumbers(count(new Plan.Join(Kind.ANTI, wanted, ALL_ORDERS, keys, Expr.TRUE)), WANTED - pairs);
    }

    private void assertJoinsByNumbers(Plan count, long expected) {
        try (Execution execution = cluster.start("n3", count)) {
            assertThat(TestCluster.rows(execution)).containsExactly(List.of(expected));
            assertThat(String.join("\n", execution.analysis())).contains("joined by a join index");
        }
    }

    /** It happens at a request that begins inside the rows of the hot key. */
    @ParameterizedTest
    @CsvSource({"INNER, WORKER_DIES", "SEMI, WORKER_DIES", "INNER, EVERY_WORKER_DECLINES", "SEMI, EVERY_WORKER_DECLINES"
    })
    void anExportGivesEachRowOnceWhateverHappensHalfWay(Kind kind, Mishap mishap) throws IOException {
        start(TestCluster.settings(200));
        AtomicBoolean happened = new AtomicBoolean();
        cluster.network.watchRequests((node, request) -> {
            if (request instanceof ScanRequest scan
                    && scan.cursors().stream().anyMatch(cursor -> cursor.batch() > 0 && cursor.afterSeqNo() >= 0)
                    && !happened.getAndSet(true)) {
                switch (mishap) {
                    case WORKER_DIES -> cluster.network.kill(node);
                    case EVERY_WORKER_DECLINES -> declining = true;
                }
            }
        });
        Plan numbers = new Plan.Project(join(kind, ALL_ORDERS, WANTED_KEYS), List.of(new Expr.Ref(1, Type.INTEGER)));
        try (Execution execution = cluster.start("n3", numbers)) {
            assertThat(TestCluster.rows(execution).stream()
                            .map(row -> (Long) row.getFirst())
                            .sorted()
                            .toList())
                    .isEqualTo(joinedOrders(kind));
            assertThat(happened).isTrue();
            String analysis = String.join("\n", execution.analysis());
            assertThat(analysis).contains("joined by a join index");
            assertThat(analysis.contains("Some of orders was joined by its keys"))
                    .isEqualTo(declining);
        }
    }

    @Test
    void aFewOrdersFindSuppliersThatTheJoinIndexHasNotHeardOf() throws IOException {
        cluster = new TestCluster(folder, TestCluster.SETTINGS.with(KeyNumbering.ON), ProjectionMode.ON);
        load("suppliers", SUPPLIERS, IndexJoinTest::keyOfSupplier);
        load("orders", ORDERS, IndexJoinTest::keyOfOrder);
        joinOnEveryNode();
        cluster.write("suppliers", List.of(cluster.put("suppliers", "new", List.of("supplier-7.example", 1))));
        for (String node : List.of("n0", "n3")) {
            try (Execution execution =
                    cluster.start(node, count(join(Kind.LEFT, scan("orders", 10), scan("suppliers", SUPPLIERS))))) {
                assertThat(TestCluster.rows(execution)).containsExactly(List.of(30L));
                assertThat(String.join("\n", execution.analysis())).contains("found by a join index");
            }
        }
    }

    @Test
    void theTasksOfADividedJoinFindTheirSuppliersByNumbersToo() throws IOException {
        cluster = new TestCluster(
                folder, TestCluster.SETTINGS.with(KeyNumbering.ON).withTaskRows(500), ProjectionMode.ON);
        load("suppliers", SUPPLIERS, IndexJoinTest::keyOfSupplier);
        load("orders", ORDERS, IndexJoinTest::keyOfOrder);
        joinOnEveryNode();

        Plan join = join(Kind.LEFT, scan("orders", 1500), scan("suppliers", SUPPLIERS));
        try (Execution execution = cluster.start("n3", count(join))) {
            assertThat(TestCluster.rows(execution)).containsExactly(List.of(3000L));
            assertThat(String.join("\n", execution.analysis())).contains("Task 1 of", "found by a join index");
        }
    }

    @Test
    void aJoinIsDividedFarSoonerOnceItsKeysCanBeLocated() throws IOException {
        cluster = new TestCluster(
                folder, TestCluster.SETTINGS.with(KeyNumbering.ON).withTaskRows(16_000), ProjectionMode.ON);
        load("suppliers", SUPPLIERS, IndexJoinTest::keyOfSupplier);
        load("orders", ORDERS, IndexJoinTest::keyOfOrder);
        Plan join = count(join(Kind.LEFT, scan("orders", 1800), scan("suppliers", SUPPLIERS)));
        for (boolean located : List.of(false, true)) {
            try (Execution execution = cluster.start("n0", join)) {
                assertThat(TestCluster.rows(execution)).containsExactly(List.of(3600L));
                assertThat(String.join("\n", execution.analysis()).contains("Task 1 of"))
                        .isEqualTo(located);
            }
            joinOnEveryNode();
        }
    }

    @Test
    void anExportReadsOnlyTheSuppliersThatHaveOrders() throws IOException {
        cluster = new TestCluster(folder, TestCluster.SETTINGS.with(KeyNumbering.ON), ProjectionMode.ON);
        load("suppliers", SUPPLIERS, IndexJoinTest::keyOfSupplier);
        load("orders", ORDERS, order -> order < 10 ? order : SUPPLIERS + order);
        try (Execution execution = cluster.start("n3", join(Kind.INNER, ALL_ORDERS, scan("suppliers", WANTED)))) {
            assertThat(TestCluster.rows(execution))
                    .hasSize(20)
                    .doesNotHaveDuplicates()
                    .allMatch(row -> row.get(0).equals(row.get(2)) && row.get(1).equals((long) row.get(3) % KEYS));
            assertThat(execution.stats().bytesShipped()).isLessThan(5L * WANTED);
        }
    }

    private void joinOnEveryNode() {
        for (String node : TestCluster.NODES) {
            try (Execution join = cluster.start(node, count(join(Kind.INNER, ALL_ORDERS, WANTED_KEYS)))) {
                assertThat(TestCluster.rows(join)).hasSize(1);
            }
        }
    }

    /** The join index has learnt other keys for the numbers that a shard lost, and that it has begun to give again. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void numbersThatWereLearntBeforeALossHideNoSupplier(int lostNumbers) throws IOException {
        cluster = new TestCluster(
                folder,
                TestCluster.SETTINGS.with(KeyNumbering.ON),
                ProjectionMode.ON,
                (_, store) -> new Declining(store.joinIndices()) {
                    @Override
                    public Optional<List<NumberSet>> locate(Origin origin, Vector keys) {
                        return Optional.of(Lists.map(lastSets, set -> noneAmong(lostNumbers, set.extent())));
                    }
                });
        load("suppliers", SUPPLIERS, number -> SUPPLIERS + number);
        load("orders", ORDERS, IndexJoinTest::keyOfOrder);
        run(join(Kind.INNER, ALL_ORDERS, WANTED_KEYS), 0);
        cluster.write(
                "suppliers",
                IntStream.range(0, 100)
                        .mapToObj(i -> cluster.put("suppliers", "new" + i, List.of("supplier-7.example", i)))
                        .toList());

        try (Execution execution =
                cluster.start("n0", count(join(Kind.LEFT, scan("orders", 10), scan("suppliers", SUPPLIERS))))) {
            assertThat(TestCluster.rows(execution)).containsExactly(List.of(1000L));
            assertThat(String.join("\n", execution.analysis()))
                    .contains("6 shards of suppliers found the keys' numbers themselves")
                    .doesNotContain("went by its keys");
        }
    }

    @Test
    void aJoinThatEveryReplicaDeclinesWaitsForAnIndexThatIsWorthIt() throws IOException {
        start(TestCluster.SETTINGS);
        declining = true;
        comesSoon = true;
        try (Execution execution = cluster.start("n0", count(join(Kind.INNER, ALL_ORDERS, WANTED_KEYS)))) {
            assertThat(TestCluster.rows(execution))
                    .containsExactly(List.of((long) joinedOrders(Kind.INNER).size()));
            assertThat(String.join("\n", execution.analysis())).doesNotContain("went by its keys");
        }
        assertThat(declining).isFalse();
    }

    @Test
    void aJoinWaitsForFirstNumbersThatAreWorthIt() throws IOException {
        AtomicInteger looksLeft = new AtomicInteger(40);
        cluster = new TestCluster(
                folder,
                TestCluster.SETTINGS.with(KeyNumbering.AUTO),
                ProjectionMode.ON,
                (_, store) -> store.joinIndices(),
                real -> Reflection.newProxy(Numberings.class, (_, method, args) -> switch (method.getName()) {
                    case "isWorthAwaiting" -> {
                        looksLeft.decrementAndGet();
                        yield true;
                    }
                    case "scanner" -> late((NumberScanner) method.invoke(real, args), looksLeft);
                    default -> method.invoke(real, args);
                }));
        load("suppliers", SUPPLIERS, IndexJoinTest::keyOfSupplier);
        load("orders", ORDERS, IndexJoinTest::keyOfOrder);
        assertJoinsByNumbers(
                count(join(Kind.INNER, ALL_ORDERS, WANTED_KEYS)),
                joinedOrders(Kind.INNER).size());
        assertThat(looksLeft.get()).isNotPositive();
    }

    private static NumberScanner late(NumberScanner real, AtomicInteger looksLeft) {
        return Reflection.newProxy(NumberScanner.class, (_, method, args) -> {
            if (looksLeft.get() > 0 && args[0] instanceof List<?> readers) {
                List<Integer> shards = Lists.map(readers, reader -> ((ShardReader) reader).shard());
                return method.getReturnType() == Optional.class
                        ? Optional.empty()
                        : new Selection(new Batch(0, List.of()), List.of(), shards);
            }
            return method.invoke(real, args);
        });
    }

    @Test
    void whileOneQueryTriesDeclinedNumbersAgainAnotherGoesStraightToTheKeys() throws IOException {
        start(TestCluster.SETTINGS);
        Plan join = count(join(Kind.INNER, ALL_ORDERS, WANTED_KEYS));
        declining = true;
        assertThat(analysisOf(join)).contains("went by its keys");

        declining = false;
        held = new CompletableFuture<>();
        var trying = CompletableFuture.supplyAsync(() -> analysisOf(join), Thread::startVirtualThread);
        isHeld.join();
        assertThat(analysisOf(join)).contains("Numbers were not tried").doesNotContain("as numbers");
        held.complete(null);

        assertThat(trying.join()).contains("joined by a join index");
    }

    private String analysisOf(Plan countOfPairs) {
        try (Execution execution = cluster.start("n3", countOfPairs)) {
            assertThat(TestCluster.rows(execution))
                    .containsExactly(List.of((long) joinedOrders(Kind.INNER).size()));
            return String.join("\n", execution.analysis());
        }
    }

    private static NumberSet noneAmong(int lostNumbers, Extent known) {
        Extent stale = new Extent(known.name(), known.count() + lostNumbers, ~known.digest(), known.next());
        return NumberSet.of(stale, new int[0], new int[0]);
    }

    private class Declining implements JoinIndices {
        private final JoinIndices real;

        Declining(JoinIndices real) {
            this.real = real;
        }

        @Override
        public JoinScanner scanner(UUID index, ScanSpec spec, List<IndexJoin> joins, MemoryAccount memory) {
            lastSets = joins.getFirst().sets();
            JoinScanner scanner = real.scanner(index, spec, joins, memory);
            return (readers, from, to, account) -> {
                if (!held.isDone()) {
                    isHeld.complete(null);
                    CpuScheduler.await(held);
                }
                return declining ? Optional.empty() : scanner.open(readers, from, to, account);
            };
        }

        @Override
        public Readiness readiness() {
            return new Readiness() {
                @Override
                public boolean isWorthAwaiting(UUID index) {
                    if (comesSoon) {
                        declining = false;
                    }
                    return comesSoon;
                }
            };
        }

        @Override
        public void learnFrom(NumberSource source) {
            real.learnFrom(source);
        }
    }
}
