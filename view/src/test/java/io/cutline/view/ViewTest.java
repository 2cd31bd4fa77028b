package io.cutline.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.core.settings.NodeSettings;
import io.cutline.cut.Cut;
import io.cutline.exec.Execution;
import io.cutline.exec.Execution.Reuse;
import io.cutline.exec.coordinator.Plans;
import io.cutline.exec.coordinator.TestCluster;
import io.cutline.exec.task.Fragment;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a repeat costs, and the cases in which patching naively would be wrong. Each answer is compared with an ordinary run's. */
@Timeout(120)
class ViewTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final String ASKER = "n3";
    private static final Plan JOINED =
            Plans.join(Plan.Join.Kind.INNER, Plans.scan("orders", 1_000_000), Plans.scan("suppliers", 50));
    private static final Plan COUNT = Plans.count(JOINED);

    @TempDir
    Path folder;

    private ViewCluster cluster;

    /** Each of 100 suppliers has 20 orders. */
    private void start(ViewSettings settings) throws IOException {
        cluster = new ViewCluster(folder, TestCluster.SETTINGS, settings);
        create("suppliers", 100);
        create("orders", 2000);
    }

    private void start() throws IOException {
        start(new ViewSettings(1 << 30, 4, true));
    }

    private void create(String index, int rows) throws IOException {
        cluster.create(index, Plans.MAPPING, 3, 65_000);
        cluster.load(
                index,
                IntStream.range(0, rows)
                        .mapToObj(id -> List.<Object>of("s" + id % 100, id))
                        .toList());
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void viewsGiveWayToQueriesAndComeBackAfterwards() throws IOException {
        var settings =
                new NodeSettings(Map.of("cutline.memory", "70%", "cutline.node_query_memory", "100%"), 1 << 30, 1);
        cluster = new ViewCluster(folder, TestCluster.SETTINGS, () -> MemoryPool.of(settings), 4, true);
        create("suppliers", 100);
        create("orders", 2000);
        ask(COUNT);
        assertThat(ask(COUNT).reuse()).isEqualTo(Reuse.BUILT);
        put("orders", 7, "s80", 7);
        assertThat(ask(COUNT).reuse()).isEqualTo(Reuse.PATCHED);

        List<ChildPool> queries = cluster.pools.stream()
                .map(pool -> pool.child(MemoryUse.QUERIES))
                .toList();
        queries.forEach(all -> await().until(() -> all.tryCharge(all.limitBytes())));
        assertThat(cluster.viewBytes()).isZero();
        assertThat(ask(COUNT).reuse()).isEqualTo(Reuse.NONE);

        queries.forEach(all -> all.release(all.usedBytes()));
        assertThat(ask(COUNT).reuse()).isEqualTo(Reuse.BUILT);
    }

    @Test
    void aQueryWithALongConstantIsChargedForItAndKeptOnlyIfThereIsRoom() throws IOException {
        start(new ViewSettings(4 << 20, 4, true));
        Plan fits = countBelow("x".repeat(100_000));
        ask(fits);
        assertThat(ask(fits).reuse()).isEqualTo(Reuse.BUILT);
        assertThat(cluster.viewBytes()).isGreaterThan(200_000);

        Plan tooLong = countBelow("x".repeat(3 << 20));
        ask(tooLong);
        assertThat(ask(tooLong).reuse()).isEqualTo(Reuse.NONE);
    }

    @Test
    void aLongQueryIsNotSentToItsOwnerWithoutRoomForItsCopies() throws IOException {
        start(new ViewSettings(4 << 20, 4, true));
        Plan plan = countBelow("x".repeat(100_000));
        ask(plan);
        assertThat(ask(plan).reuse()).isEqualTo(Reuse.BUILT);
        double kept = cluster.viewBytes();

        ChildPool views = cluster.pools.get(TestCluster.NODES.indexOf(ASKER)).child(MemoryUse.VIEWS);
        views.record(views.limitBytes());
        assertThat(ask(plan).reuse()).isEqualTo(Reuse.NONE);
        views.release(views.limitBytes());
        assertThat(ask(plan).reuse()).isEqualTo(Reuse.UNCHANGED);
        await().atMost(PATIENCE).until(() -> cluster.viewBytes() < kept + 500_000);
    }

    private static Plan countBelow(String text) {
        Expr below = Exprs.compare(Op.LT, new Expr.Ref(0, Type.TEXT), new Expr.Literal(Type.TEXT, text));
        return Plans.count(new Plan.Filter(Plans.scan("suppliers", 50), below));
    }

    @Test
    void anAnswerThatLiesIdleIsChargedUntilItHasGoneToDisk() throws IOException {
        start();
        Plan notes = createNotes(10_000);
        ask(notes);
        assertThat(ask(notes).reuse()).isEqualTo(Reuse.BUILT);
        try (Execution cursor = cluster.repeat(ASKER, notes, List.of(), cluster.cut())) {
            int first = cursor.next().orElseThrow().rows();
            assertThat(cursor.stats().reuse()).isEqualTo(Reuse.UNCHANGED);
            ChildPool queries = cluster.engine(ASKER).pool().child(MemoryUse.QUERIES);
            await().atMost(PATIENCE)
                    .untilAsserted(() -> assertThat(queries.usedBytes())
                            .isEqualTo(cursor.heldBytes())
                            .isBetween(1L, 128L << 10));
            assertThat(TestCluster.rows(cursor)).hasSize(300 - first);
        }
    }

    /** Only the buffer's rows are charged, and can go to disk. On the one owner, they are the view's own. */
    @Test
    void anIdleCursorDoesNotKeepTheOwnersReply() throws IOException {
        start(new ViewSettings(1 << 30, 1, true));
        Plan notes = createNotes(10_000);
        List<Execution> cursors = new ArrayList<>();
        List<WeakReference<Object>> read = new ArrayList<>();
        for (String node : TestCluster.NODES) {
            try (Execution sighting = cluster.repeat(node, notes, List.of(), cluster.cut())) {
                assertThat(TestCluster.rows(sighting)).hasSize(300);
            }
            Execution cursor = cluster.repeat(node, notes, List.of(), cluster.cut());
            cursors.add(cursor);
            read.add(new WeakReference<>(cursor.next().orElseThrow().column(0).get(0)));
            assertThat(cursor.next()).isPresent();
            assertThat(cursor.stats().reuse()).isNotEqualTo(Reuse.NONE);
        }
        await().atMost(PATIENCE).until(() -> {
            System.gc();
            return read.stream().filter(value -> !value.refersTo(null)).count() <= 1;
        });
        cursors.forEach(Execution::close);
    }

    @Test
    void anAnswerThatHasGrownTooLargeIsRunInFull() throws IOException {
        start();
        Plan notes = createNotes(10);
        ask(notes);
        assertThat(ask(notes).reuse()).isEqualTo(Reuse.BUILT);
        loadNotes(30_000);
        assertThat(ask(notes).reuse()).isEqualTo(Reuse.NONE);
    }

    private Plan createNotes(int length) throws IOException {
        cluster.create("notes", Plans.MAPPING, 3, 65_000);
        loadNotes(length);
        return Plans.scan("notes", 300);
    }

    private void loadNotes(int length) throws IOException {
        cluster.write(
                "notes",
                IntStream.range(0, 300)
                        .mapToObj(id -> cluster.put("notes", "" + id, List.of(id + "x".repeat(length), id)))
                        .toList());
    }

    @Test
    void aRepeatReadsOnlyTheChangesAndShipsOnlyTheKeysThatChanged() throws IOException {
        start();
        assertThat(ask(COUNT).keysPushed()).isEqualTo(50);
        assertThat(ask(COUNT).reuse()).isEqualTo(Reuse.BUILT);
        assertThat(ask(COUNT).reuse()).isEqualTo(Reuse.UNCHANGED);

        put("orders", 7, "s80", 7);
        put("suppliers", 90, "s90", 1);
        put("suppliers", 91, "s91", 99);
        Execution.Stats stats = ask(COUNT);
        assertThat(stats.reuse()).isEqualTo(Reuse.PATCHED);
        assertThat(stats.keysPushed()).isEqualTo(1);
        assertThat(stats.docsVisited().get("suppliers")).isEqualTo(4);
    }

    @Test
    void answersShareTheChangesThatOneOfThemFetched() throws IOException {
        start(new ViewSettings(1 << 30, 1, true));
        Plan few = Plans.count(Plans.scan("orders", 10));
        Plan fewer = Plans.count(Plans.scan("orders", 9));
        Plan more = Plans.count(Plans.scan("orders", 20));
        keep(few);
        keep(more);
        keep(fewer);
        put("orders", 15, "s1", 5);
        Cut between = cluster.cut();
        put("orders", 16, "s1", 6);
        assertThat(ask(few).docsVisited()).containsEntry("orders", 4L);
        assertThat(ask(more).docsVisited()).containsEntry("orders", 0L);
        Ran earlier = run(cluster.repeat(ASKER, fewer, List.of(), between));
        assertThat(earlier.rows()).containsExactly(List.of(10L));
        assertThat(earlier.stats().reuse()).isEqualTo(Reuse.PATCHED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLimitIsFilledAgainWhenItsSpareRowsHaveGone(boolean bestFirst) throws IOException {
        start();
        Plan best = new Plan.Sort(JOINED, List.of(new SortKey(1, true, true)), literal(null), literal(3L));
        keep(best);
        for (int i = 0; i < 50; i++) {
            int id = bestFirst ? 1949 - i : 1900 + i;
            cluster.write("orders", List.of(new Write.Delete("" + id, Optional.empty())));
            assertThat(ask(best).reuse()).isEqualTo(Reuse.PATCHED);
        }
    }

    @Test
    void aHugeTermLeavesNoTraceInASumOfDoubles() throws IOException {
        start();
        Expr cube = Exprs.call(
                Op.POWER,
                Type.DOUBLE,
                Exprs.call(Op.CAST, Type.DOUBLE, new Expr.Ref(1, Type.INTEGER)),
                new Expr.Literal(Type.DOUBLE, 3.0));
        Plan sum = sum(cube);
        put("orders", 0, "s0", -2_000_000_000);
        for (int i = 0; i < 2; i++) {
            run(cluster.repeat(ASKER, sum, List.of(), cluster.cut()));
        }
        put("orders", 0, "s0", 0);
        assertThat(ask(sum).reuse()).isEqualTo(Reuse.PATCHED);
    }

    @Test
    void aNumericLosesTheScaleOfARowThatHasGone() throws IOException {
        start();
        Expr isLong = Exprs.compare(Op.EQ, new Expr.Ref(0, Type.TEXT), new Expr.Literal(Type.TEXT, "long"));
        Expr one = Exprs.call(
                Op.CASE,
                Type.NUMERIC,
                isLong,
                new Expr.Literal(Type.NUMERIC, new BigDecimal("1.00")),
                new Expr.Literal(Type.NUMERIC, BigDecimal.ONE));
        Plan groups =
                new Plan.Aggregate(new Plan.Project(Plans.scan("orders", 0), List.of(one)), List.of(0), List.of());
        put("orders", 0, "long", -1);
        keep(sum(one));
        keep(groups);
        put("orders", 0, "short", -1);
        assertThat(ask(sum(one)).reuse()).isEqualTo(Reuse.PATCHED);
        assertThat(ask(groups).reuse()).isEqualTo(Reuse.PATCHED);
    }

    @Test
    void otherParametersAndAnotherIndexOfTheSameNameAreOtherQueries() throws IOException {
        start();
        Plan first = new Plan.Sort(
                Plans.scan("orders", 9),
                List.of(new SortKey(1, false, false)),
                literal(null),
                new Expr.Param(0, Type.BIGINT));
        for (long limit : new long[] {2, 2, 2, 3}) {
            assertThat(run(cluster.repeat(ASKER, first, List.of(literal(limit)), cluster.cut()))
                            .rows())
                    .hasSize((int) limit);
        }
        keep(COUNT);
        create("orders", 3000);
        assertThat(ask(COUNT).reuse()).isEqualTo(Reuse.NONE);
    }

    @Test
    void anAnswerIsPatchedBackToAnOlderCut() throws IOException {
        start();
        Cut old = cluster.cut();
        put("suppliers", 90, "s90", 1);
        keep(COUNT);
        Ran ran = run(cluster.repeat(ASKER, COUNT, List.of(), old));
        assertThat(ran.rows()).containsExactly(List.of(1000L));
        assertThat(ran.stats().reuse()).isEqualTo(Reuse.PATCHED);
        assertThat(ask(COUNT).reuse()).isEqualTo(Reuse.PATCHED);
    }

    @Test
    void losingTheOwnersReplyCostsOnlyTime() throws IOException {
        start();
        keep(COUNT);
        put("suppliers", 90, "s90", 1);
        cluster.network.loseReplies((_, reply) -> reply instanceof ViewRequest.Reply);
        assertThat(ask(COUNT).reuse()).isEqualTo(Reuse.NONE);
    }

    @Test
    void aScanOfChangesGoesOnElsewhereFromTheMiddleOfAShard() throws IOException {
        cluster = new ViewCluster(folder, TestCluster.settings(1), new ViewSettings(1 << 30, 1, true));
        cluster.create("orders", Plans.MAPPING, 1, 65_000);
        cluster.load("orders", Collections.nCopies(20_000, List.of("s1", 1)));
        Plan sum = sum(new Expr.Ref(1, Type.INTEGER), Type.BIGINT);
        keep(sum);
        cluster.load("orders", Collections.nCopies(20_000, List.of("s1", 3)));
        AtomicInteger pages = new AtomicInteger();
        cluster.network.loseReplies((_, reply) -> reply instanceof ScanReply.Page && pages.incrementAndGet() % 4 == 0);
        assertThat(ask(sum).reuse()).isEqualTo(Reuse.PATCHED);
    }

    @Test
    void twoRowsThatAppearTogetherAreJoined() throws IOException {
        start();
        keep(COUNT);
        put("suppliers", 100, "new", 1);
        put("orders", 2000, "new", 1);
        assertThat(ask(COUNT).reuse()).isEqualTo(Reuse.PATCHED);
    }

    @Test
    void nothingIsKeptThatDoesNotFit() throws IOException {
        start(new ViewSettings(10_000, 4, true));
        for (int i = 0; i < 3; i++) {
            assertThat(ask(JOINED).reuse()).isEqualTo(Reuse.NONE);
        }
        assertThat(cluster.viewBytes()).isZero();
    }

    @Test
    void nothingIsKeptOfAQueryThatIsCheaperThanTheWritesBetweenItsRepeats() throws IOException {
        start(new ViewSettings(1 << 30, 4, false));
        for (int i = 0; i < 3; i++) {
            cluster.load("orders", Collections.nCopies(5000, List.of("s1", 1)));
            assertThat(ask(Plans.count(Plans.scan("orders", 0))).reuse()).isEqualTo(Reuse.NONE);
        }
        assertThat(cluster.viewBytes()).isZero();
    }

    @Test
    void aLightQueryOverChangingRowsDoesNotEvenAskForAView() throws IOException {
        start(new ViewSettings(1 << 30, 4, false));
        ask(COUNT);
        AtomicInteger id = new AtomicInteger(2000);
        // Several in a row, since a query that has a view is also run without it now and then, to time it.
        await().atMost(PATIENCE)
                .until(() -> IntStream.range(0, 5).noneMatch(_ -> asksAfterAWrite(id.getAndIncrement())));
    }

    private boolean asksAfterAWrite(int id) {
        try {
            put("orders", id, "s1", 1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        try (Execution again = cluster.repeat(ASKER, COUNT, List.of(), cluster.cut())) {
            TestCluster.rows(again);
            return again.analysis().stream().anyMatch(line -> line.matches("(Reuse|No reuse) on .*"));
        }
    }

    /** The query needs only the last few orders, and its kept answer a count of ten billion pairs. */
    @Test
    void aBuildThatTakesFarLongerThanItsQueryHoldsUpNoAskerAndIsGivenUp() throws IOException {
        cluster = new ViewCluster(folder, TestCluster.SETTINGS, new ViewSettings(1 << 30, 4, false));
        create("orders", 100_000);
        Plan orders = Plans.scan("orders", 1_000_000);
        Expr less = Exprs.compare(Op.LT, new Expr.Ref(1, Type.INTEGER), new Expr.Ref(3, Type.INTEGER));
        Plan highest = new Plan.Aggregate(
                new Plan.Join(Plan.Join.Kind.INNER, orders, orders, List.of(), less),
                List.of(),
                List.of(new AggregateCall(AggregateCall.Kind.MAX, Type.INTEGER, List.of(3), false, -1)));
        await().atMost(PATIENCE).until(() -> ask(highest).reuse() == Reuse.NONE && cluster.viewBytes() > 0);
        await().atMost(PATIENCE).until(() -> cluster.viewBytes() == 0);
        await().atMost(PATIENCE).until(() -> {
            try (Execution again = cluster.repeat(ASKER, highest, List.of(), cluster.cut())) {
                assertThat(TestCluster.rows(again)).containsExactly(List.of(99_999L));
                return again.analysis().getLast().endsWith("has lately failed, or has not paid");
            }
        });
        assertThat(cluster.viewBytes()).isZero();
    }

    @Test
    void aViewIsBuiltForLaterAskersAndNoneWaitsForAPatchThatStalls() throws IOException {
        start(new ViewSettings(1 << 30, 1, false));
        await().atMost(PATIENCE).until(() -> {
            Reuse reuse = ask(COUNT).reuse();
            assertThat(reuse).isNotEqualTo(Reuse.BUILT);
            return reuse == Reuse.UNCHANGED;
        });

        put("suppliers", 90, "s90", 1);
        AtomicInteger swallowed = new AtomicInteger();
        cluster.network.swallowRequests(request -> request instanceof ScanRequest scan
                && scan.fragment()
                        .flatMap(packed -> packed.unpack(Fragment.class).scan().since())
                        .isPresent()
                && swallowed.incrementAndGet() > 0);
        await().atMost(PATIENCE).until(() -> ask(COUNT).reuse() == Reuse.NONE && swallowed.get() > 0);
        assertThat(ask(COUNT).reuse()).isEqualTo(Reuse.NONE);
    }

    private record Ran(List<List<Object>> rows, Execution.Stats stats) {}

    private static Ran run(Execution execution) {
        try (execution) {
            return new Ran(TestCluster.rows(execution), execution.stats());
        }
    }

    private Execution.Stats ask(Plan plan) {
        Ran ran = run(cluster.repeat(ASKER, plan, List.of(), cluster.cut()));
        assertThat(ran.rows())
                .containsExactlyInAnyOrderElementsOf(
                        run(cluster.start(ASKER, plan)).rows());
        return ran.stats();
    }

    private void keep(Plan plan) {
        ask(plan);
        assertThat(ask(plan).reuse()).isEqualTo(Reuse.BUILT);
    }

    private void put(String index, int id, String supplier, int number) throws IOException {
        cluster.write(index, List.of(cluster.put(index, "" + id, List.of(supplier, number))));
    }

    private static Plan sum(Expr term) {
        return sum(term, term.type());
    }

    private static Plan sum(Expr term, Type type) {
        var call = new AggregateCall(AggregateCall.Kind.SUM, type, List.of(0), false, -1);
        return new Plan.Aggregate(new Plan.Project(Plans.scan("orders", 100), List.of(term)), List.of(), List.of(call));
    }

    private static Expr.Literal literal(Long value) {
        return new Expr.Literal(Type.BIGINT, value);
    }
}
