package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.core.knob.Tuning;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.rpc.NoReply;
import io.cutline.exec.Execution;
import io.cutline.exec.exchange.Branching;
import io.cutline.exec.task.ScanRequest;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.net.health.Peer;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import io.cutline.shard.join.ClassSource;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.JoinScanner;
import io.cutline.shard.join.Morsels;
import io.cutline.shard.join.NumberSource;
import io.cutline.shard.join.Origin;
import io.cutline.shard.numbering.ClassPage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Joins whose keys travel as classes, while their origins change. Some rows there share a key, and some have none. */
@Timeout(120)
class ClassJoinTest {
    private static final int KEYS = 60;
    private static final Mapping ORIGIN = new Mapping(List.of(
            new Mapping.Field("key", FieldType.KEYWORD),
            new Mapping.Field("land", FieldType.KEYWORD),
            new Mapping.Field("grade", FieldType.INTEGER)));
    private static final Mapping FACTS = new Mapping(List.of(
            new Mapping.Field("seller", FieldType.KEYWORD),
            new Mapping.Field("buyer", FieldType.KEYWORD),
            new Mapping.Field("amount", FieldType.INTEGER)));
    private static final Plan ALL_FACTS = new Plan.Scan("facts", columnsOf(FACTS), Expr.TRUE, List.of(0, 1, 2));
    private static final Expr LAND = new Expr.Ref(1, Type.TEXT);
    private static final Expr GRADE = new Expr.Ref(2, Type.INTEGER);

    @TempDir
    Path folder;

    private final Random random = new Random(1);
    private final Map<String, Map<Integer, List<Object>>> rows = new HashMap<>();
    private final LongAdder windows = new LongAdder();
    private TestCluster cluster;

    private static List<Column> columnsOf(Mapping mapping) {
        return mapping.fields().stream().map(Mapping.Field::column).toList();
    }

    private void start(EngineSettings settings, BiFunction<String, ShardStore, JoinIndices> indices)
            throws IOException {
        cluster = new TestCluster(folder, settings, ProjectionMode.ON, indices);
        for (String index : List.of("sellers", "buyers", "facts")) {
            cluster.create(index, index.equals("facts") ? FACTS : ORIGIN, 3, 1000);
            rows.put(index, new HashMap<>());
            change(index, IntStream.range(0, index.equals("facts") ? 300 : KEYS + 20));
        }
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    private void change(String index, IntStream ids) throws IOException {
        List<Write> writes = new ArrayList<>();
        ids.forEach(id -> {
            List<Object> row = index.equals("facts")
                    ? Arrays.asList(skewedKey(), skewedKey(), random.nextLong(-5, 100))
                    : Arrays.asList(
                            orNull("k" + (random.nextInt(8) == 0 ? random.nextInt(KEYS) : id)),
                            orNull("l" + random.nextInt(6)),
                            orNull(random.nextLong(1, 6)));
            rows.get(index).put(id, row);
            writes.add(cluster.put(index, "d" + id, row));
        });
        cluster.write(index, writes);
    }

    private Object skewedKey() {
        return orNull("k" + ((int) Math.pow(KEYS + 30, random.nextDouble()) - 1));
    }

    private Object orNull(Object value) {
        return random.nextInt(25) == 0 ? null : value;
    }

    private static Expr compare(Op op, Expr column, Object value) {
        return Exprs.compare(op, column, new Expr.Literal(column.type(), value));
    }

    private Plan some(String index) {
        Expr land = compare(random.nextInt(4) == 0 ? Op.NE : Op.EQ, LAND, "l" + random.nextInt(7));
        Expr grade = compare(Op.GE, GRADE, random.nextLong(1, 6));
        Expr filter = List.of(
                        land,
                        grade,
                        Exprs.call(Op.AND, Type.BOOLEAN, land, grade),
                        Exprs.call(Op.OR, Type.BOOLEAN, land, grade))
                .get(random.nextInt(4));
        return new Plan.Scan(index, columnsOf(ORIGIN), filter, List.of(0, 1, 2));
    }

    private static Plan totals(Plan joined, Integer... groupBy) {
        var sum = new AggregateCall(AggregateCall.Kind.SUM, Type.BIGINT, List.of(2), false, -1);
        return new Plan.Aggregate(joined, List.of(groupBy), List.of(sum, Plans.COUNT));
    }

    private Plan withBuyers(Kind kind, Plan joined) {
        return new Plan.Join(kind, joined, some("buyers"), List.of(new Plan.Join.Key(1, 0, false)), Expr.TRUE);
    }

    private Plan ofShape(int shape) {
        Plan joined = Plans.join(shape == 0 ? Kind.SEMI : Kind.INNER, ALL_FACTS, some("sellers"));
        return switch (shape) {
            case 0, 1 -> totals(joined);
            case 2 -> totals(joined, 4);
            case 3 -> totals(joined, 5, 4);
            case 4 -> totals(withBuyers(Kind.INNER, joined), 7);
            case 5 -> totals(withBuyers(Kind.LEFT, joined), 4, 8);
            default ->
                new Plan.Sort(
                        totals(joined, 3),
                        List.of(new SortKey(1, true, false), new SortKey(0, true, false)),
                        new Expr.Literal(Type.BIGINT, 0L),
                        new Expr.Literal(Type.BIGINT, 2L));
        };
    }

    /** Gives its analysis. */
    private String check(Plan plan) {
        return check(TestCluster.NODES.get(random.nextInt(4)), plan);
    }

    private String check(String node, Plan plan) {
        Map<String, List<List<Object>>> data = new HashMap<>();
        rows.forEach((index, byId) -> data.put(index, List.copyOf(byId.values())));
        try (Execution execution = cluster.start(node, plan)) {
            List<List<Object>> given = TestCluster.rows(execution);
            String analysis = String.join("\n", execution.analysis());
            assertThat(RandomPlansTest.comparable(given, plan))
                    .as(analysis)
                    .isEqualTo(RandomPlansTest.comparable(new Reference(data).run(plan), plan));
            return analysis;
        }
    }

    @ParameterizedTest(name = "plain loops {0}, fan-out {1}")
    @CsvSource({"true, 0", "false, 0", "false, 2"})
    void everyShapeGivesTheReferencesRows(boolean plain, int fanOut) throws IOException {
        start(
                TestCluster.SETTINGS
                        .with(KeyNumbering.ON)
                        .with(fanOut == 0 ? Branching.FLAT : new Branching(1, fanOut)),
                (_, store) -> plain ? new PlainJoinIndices(store, () -> false) : store.joinIndices());
        // So that every node has numbers for the keys that a top's second round looks up.
        TestCluster.NODES.forEach(_ -> check(Plans.count(Plans.join(Kind.ANTI, some("sellers"), ALL_FACTS))));
        int[] byClasses = new int[7];
        for (int i = 0; i < 10 * byClasses.length; i++) {
            int shape = i % byClasses.length;
            long before = cluster.count("cutline.joins.by_classes");
            boolean proved = !check(ofShape(shape)).contains("did not rule out");
            byClasses[shape] += proved && cluster.count("cutline.joins.by_classes") > before ? 1 : 0;
            change(List.of("sellers", "buyers", "facts").get(i % 3), random.ints(i % 20 == 0 ? 60 : 5, 0, KEYS + 30));
        }
        assertThat(IntStream.of(byClasses)).doesNotContain(0);
        cluster.awaitIdle();
    }

    private static Tuning.Applied withSummaries() {
        return Tuning.apply(Tuning.of(Map.of("summary_client.least_sets", 1), _ -> false));
    }

    /** Fills with the holders' answers that have classes, and with the nodes that gave them. */
    private Queue<TestNetwork.Call> watchHolders() {
        Queue<TestNetwork.Call> calls = new ConcurrentLinkedQueue<>();
        cluster.network.watchCalls(call -> {
            if (call.reply() instanceof SummaryHolder.Answer answer
                    && answer.classes().isPresent()) {
                calls.add(call);
            }
        });
        return calls;
    }

    @ParameterizedTest(name = "fan-out {0}")
    @CsvSource({"0", "2"})
    void everyShapeGivesTheReferencesRowsFromSummaries(int fanOut) throws IOException {
        try (Tuning.Applied _ = withSummaries()) {
            start(
                    TestCluster.SETTINGS
                            .with(KeyNumbering.ON)
                            .with(fanOut == 0 ? Branching.FLAT : new Branching(1, fanOut)),
                    (_, store) -> store.joinIndices());
            Queue<TestNetwork.Call> answered = watchHolders();
            for (int i = 0; i < 35; i++) {
                for (int atThisCut = 0; atThisCut < 4; atThisCut++) {
                    check("n3", ofShape(i % 7));
                }
                change(i % 3 == 0 ? "buyers" : "sellers", random.ints(i % 20 == 0 ? 60 : 5, 0, KEYS + 30));
            }
            assertThat(answered).anyMatch(call -> ((SummaryHolder.Answer) call.reply()).shared());
            cluster.awaitIdle();
        }
    }

    /** Runs joins until a holder has served one from a summary that it had already, and gives that holder. */
    private String awaitSharedSummary() {
        Queue<TestNetwork.Call> answered = watchHolders();
        LongAdder scans = new LongAdder();
        cluster.network.watchRequests((_, request) -> scans.add(isScanOfSellers(request) ? 1 : 0));
        while (true) {
            answered.clear();
            scans.reset();
            String analysis = check("n3", fromSomeGrade());
            if (answered.size() == 1 && ((SummaryHolder.Answer) answered.peek().reply()).shared() && scans.sum() == 0) {
                assertThat(analysis).contains("as classes", "Requests: 1,");
                return answered.peek().to();
            }
        }
    }

    private Plan fromSomeGrade() {
        return totals(Plans.join(Kind.INNER, ALL_FACTS, sellersFromGrade(random.nextLong(1, 5))), 4);
    }

    private boolean isScanOfSellers(Object request) {
        long[] seqNos = cluster.cut().seqNos(cluster.indices().get("sellers"));
        return request instanceof ScanRequest scan
                && scan.cursors().stream().allMatch(cursor -> cursor.cutSeqNo() == seqNos[cursor.shard()]);
    }

    @Test
    void aSecondJoinAtOneCutAsksNoOriginAndTheNextCutHasItsNewValues() throws IOException {
        try (Tuning.Applied _ = withSummaries()) {
            start(TestCluster.SETTINGS.with(KeyNumbering.ON), (_, store) -> store.joinIndices());
            awaitSharedSummary();
            rows.get("sellers").put(0, List.of("k0", "new land", 77L));
            rows.get("sellers").remove(1);
            cluster.write(
                    "sellers",
                    List.of(
                            cluster.put("sellers", "d0", rows.get("sellers").get(0)),
                            new Write.Delete("d1", Optional.empty())));

            awaitSharedSummary();
            cluster.awaitIdle();
        }
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void anotherHolderStandsInForOneThatIsLost(boolean killed) throws IOException {
        try (Tuning.Applied _ = withSummaries()) {
            start(TestCluster.SETTINGS.with(KeyNumbering.ON), (_, store) -> store.joinIndices());
            String holder = awaitSharedSummary();
            change("sellers", random.ints(5, 0, KEYS));
            if (killed) {
                cluster.network.kill(holder);
            } else {
                cluster.network.silence(holder);
            }

            assertThat(awaitSharedSummary()).isNotEqualTo(holder);
        }
    }

    @Test
    void anotherHolderStandsInForOneOnASlowMachine() throws IOException {
        try (Tuning.Applied _ = withSummaries()) {
            start(TestCluster.SETTINGS.with(KeyNumbering.ON), (_, store) -> store.joinIndices());
            String holder = awaitSharedSummary();
            cluster.health("n3").peer(holder).paced(3);

            assertThat(awaitSharedSummary()).isNotEqualTo(holder);
        }
    }

    @Test
    void noHolderIsAskedWhileAGroupOfTheOriginIsLost() throws IOException {
        try (Tuning.Applied _ = withSummaries()) {
            start(TestCluster.SETTINGS.with(KeyNumbering.ON), (_, store) -> store.joinIndices());
            awaitSharedSummary();
            List<String> lost = cluster.indices().get("sellers").groups().stream()
                    .map(GroupInfo::readers)
                    .filter(nodes -> !nodes.contains("n3"))
                    .findFirst()
                    .orElseThrow();
            for (String node : lost) {
                cluster.network.kill(node);
                cluster.health("n3").peer(node).failed();
            }
            CompletableFuture<Object> first = new CompletableFuture<>();
            cluster.network.watchRequests((_, request) -> {
                if (request instanceof SummaryHolder.Request || request instanceof ScanRequest) {
                    first.complete(request);
                }
            });

            assertThatThrownBy(() -> check("n3", fromSomeGrade())).hasMessageContaining("no replica can serve");
            assertThat(first.join()).isInstanceOf(ScanRequest.class);
        }
    }

    @Test
    void aColdReplicaOfALargeOriginDeclinesUnlessAllHave() throws IOException {
        try (Tuning.Applied _ = Tuning.apply(Tuning.of(Map.of("local_numberings.many_rows", 1), _ -> false))) {
            start(TestCluster.SETTINGS.with(KeyNumbering.ON), (_, store) -> store.joinIndices());
            Plan keys = new Plan.Scan("sellers", columnsOf(ORIGIN), compare(Op.GE, GRADE, 2L), List.of(0));
            check(totals(Plans.join(Kind.SEMI, ALL_FACTS, keys)));
            IndexInfo sellers = cluster.indices().get("sellers");
            var origin = new Origin(
                    sellers.uuid(),
                    sellers.settings().shards(),
                    columnsOf(ORIGIN).getFirst());
            var byLand = new ClassSource.Subject(
                    origin, sellers.epoch(), List.of(columnsOf(ORIGIN).get(1)));
            var page = new ClassSource.PageWanted(0, cluster.cut().seqNos(sellers)[0], Optional.empty(), 0);
            List<String> replicas = sellers.groupOf(0).readers();
            BiFunction<String, Boolean, Optional<ClassPage>> ask = (node, insists) -> cluster.transport("n3")
                    .call(
                            node,
                            KeyLookupService.CLASS_PAGES,
                            new KeyLookupService.PagesQuestion(byLand, List.of(page), insists),
                            Duration.ofMinutes(1))
                    .join()
                    .answers()
                    .getFirst();

            assertThat(ask.apply(replicas.getFirst(), false)).isEmpty();
            assertThat(ask.apply(replicas.getFirst(), true)).isPresent();
            assertThat(ask.apply(replicas.getFirst(), false)).isPresent();
        }
    }

    /** As a node of an earlier build does. */
    @Test
    void holdersThatRefuseAreNotTakenForLost() throws IOException {
        try (Tuning.Applied _ = withSummaries()) {
            start(TestCluster.SETTINGS.with(KeyNumbering.ON), (_, store) -> store.joinIndices());
            LongAdder refused = new LongAdder();
            TestCluster.NODES.forEach(node -> cluster.transport(node).serve(SummaryHolder.SELECT, (_, _) -> {
                refused.increment();
                return CompletableFuture.failedFuture(new NoReply(node, "it is not ready"));
            }));
            for (int i = 0; i < 5; i++) {
                assertThat(check("n3", fromSomeGrade())).contains("as classes");
            }

            assertThat(refused.sum()).isPositive();
            assertThat(TestCluster.NODES)
                    .allMatch(node -> cluster.join("n3").health().peer(node).hasBeenWellFor(Peer.PROBATION));
        }
    }

    /** A small index gets running sums, bounds and several slabs only with its knobs turned so. */
    @Test
    void storedSumsAndBoundsGiveTheReferencesRowsWhileBothSidesChange() throws IOException {
        Map<String, Integer> knobs = Map.of(
                "wanted_sums.least_asks", 1,
                "slab_morsels.many_rows", 1,
                "slab_morsels.heaviest_keys", 1,
                "cells.least_rows_of_section", 1,
                "slab_counts.rows_per_small_slab", 16,
                "slabs.few_worn_slots", 8,
                "slabs.many_worn_slots", 0,
                "indexed_join.many_members", 1);
        try (Tuning.Applied _ = Tuning.apply(Tuning.of(knobs, _ -> false))) {
            start(TestCluster.SETTINGS.with(KeyNumbering.ON), (_, store) -> store.joinIndices());
            for (int i = 0; i < 90; i++) {
                Expr amounts = compare(i % 2 == 0 ? Op.GE : Op.LT, new Expr.Ref(2, Type.INTEGER), random.nextLong(100));
                Plan facts = new Plan.Scan("facts", columnsOf(FACTS), amounts, List.of(0, 1, 2));
                check(
                        switch (i % 5) {
                            case 0 -> Plans.count(Plans.join(Kind.ANTI, some("sellers"), facts));
                            case 1 -> ofShape(6);
                            case 2 -> ofShape(2);
                            default -> totals(Plans.join(Kind.INNER, facts, some("sellers")), 4);
                        });
                change(i % 3 == 0 ? "sellers" : "facts", random.ints(3, 0, KEYS + 30));
            }
            assertThat(cluster.count("cutline.joins.by_classes")).isPositive();
            cluster.awaitIdle();
        }
    }

    @Test
    void aWindowThatIsReadFromThePartsGivesTheReferencesRowsWhileBothSidesChange() throws IOException {
        Map<String, Integer> knobs =
                Map.of("window_join.many_rows", 1, "window_join.slab_rows_per_row", 0, "window_morsels.held_rows", 20);
        try (Tuning.Applied _ = Tuning.apply(Tuning.of(knobs, _ -> false))) {
            start(
                    TestCluster.SETTINGS.with(KeyNumbering.ON),
                    (_, store) -> new NotingWindows(store.joinIndices(), windows));
            for (int i = 0; i < 60; i++) {
                Expr amounts = compare(Op.GE, new Expr.Ref(2, Type.INTEGER), random.nextLong(80));
                Plan facts = new Plan.Scan("facts", columnsOf(FACTS), amounts, List.of(0, 1, 2));
                Plan sellers = i % 2 == 0 ? some("sellers") : sellersFromGrade(random.nextLong(1, 3));
                check(
                        i % 3 == 0
                                ? totals(Plans.join(Kind.SEMI, facts, sellers), 1)
                                : totals(Plans.join(Kind.INNER, facts, sellers), 5, 4));
                change(i % 4 == 0 ? "facts" : "sellers", random.ints(5, 0, KEYS + 30));
            }
            assertThat(windows.sum()).isPositive();
            cluster.awaitIdle();
        }
    }

    /** Counts the joins that are not read from slabs. */
    private record NotingWindows(JoinIndices real, LongAdder windows) implements JoinIndices {
        @Override
        public JoinScanner scanner(UUID index, ScanSpec spec, List<IndexJoin> joins, MemoryAccount memory) {
            JoinScanner scanner = real.scanner(index, spec, joins, memory);
            return (readers, from, to, reading) -> {
                Optional<Morsels> opened = scanner.open(readers, from, to, reading);
                opened.filter(morsels -> morsels.getClass().getSimpleName().equals("WindowMorsels"))
                        .ifPresent(_ -> windows.increment());
                return opened;
            };
        }

        @Override
        public boolean takesClasses() {
            return true;
        }

        @Override
        public void learnFrom(NumberSource source) {
            real.learnFrom(source);
        }
    }

    /** No row has grade 0 any more, but its class is still among those that pass. */
    @Test
    void aValueThatNoMemberHasCannotFailTheQuery() throws IOException {
        start(TestCluster.SETTINGS.with(KeyNumbering.ON), (_, store) -> new PlainJoinIndices(store, () -> false));
        rows.get("sellers").put(0, List.of("k0", "l0", 0L));
        cluster.write(
                "sellers",
                List.of(cluster.put("sellers", "d0", rows.get("sellers").get(0))));
        check(totals(
                Plans.join(
                        Kind.INNER,
                        ALL_FACTS,
                        new Plan.Scan("sellers", columnsOf(ORIGIN), compare(Op.EQ, LAND, "l1"), List.of(0, 1, 2))),
                5));
        change("sellers", IntStream.of(0));
        Expr share = Exprs.call(Op.DIVIDE, Type.INTEGER, new Expr.Literal(Type.INTEGER, 60L), GRADE);
        Plan sellers = new Plan.Project(
                new Plan.Scan("sellers", columnsOf(ORIGIN), compare(Op.NE, LAND, "l1"), List.of(0, 1, 2)),
                List.of(new Expr.Ref(0, Type.TEXT), share));

        assertThat(check(totals(Plans.join(Kind.INNER, ALL_FACTS, sellers), 4))).contains("by a join index");
    }

    @Test
    void aJoinWhoseClassesAreDeclinedGoesByNumbersAtTheSameCut() throws IOException {
        start(TestCluster.SETTINGS.with(KeyNumbering.ON), (_, store) -> new OnlyNumbers(store));

        assertThat(Stream.generate(() -> check(totals(Plans.join(Kind.INNER, ALL_FACTS, sellersFromGrade(2)), 4)))
                        .limit(3))
                .allSatisfy(analysis -> assertThat(analysis)
                        .contains("went by numbers and not by classes", "as numbers")
                        .doesNotContain("as classes", "went by its keys"));
        assertThat(cluster.count("cutline.joins.by_classes")).isZero();
        cluster.awaitIdle();
    }

    private static Plan sellersFromGrade(long least) {
        return new Plan.Scan("sellers", columnsOf(ORIGIN), compare(Op.GE, GRADE, least), List.of(0, 1, 2));
    }

    private static final class OnlyNumbers implements JoinIndices {
        private final JoinIndices plain;

        OnlyNumbers(ShardStore store) {
            plain = new PlainJoinIndices(store, () -> false);
        }

        @Override
        public JoinScanner scanner(UUID index, ScanSpec spec, List<IndexJoin> joins, MemoryAccount memory) {
            return joins.getFirst().classes().isPresent()
                    ? (_, _, _, _) -> Optional.empty()
                    : plain.scanner(index, spec, joins, memory);
        }

        @Override
        public boolean takesClasses() {
            return true;
        }

        @Override
        public void learnFrom(NumberSource source) {
            plain.learnFrom(source);
        }
    }
}
