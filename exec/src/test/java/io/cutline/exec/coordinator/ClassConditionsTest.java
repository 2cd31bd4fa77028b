package io.cutline.exec.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.cut.Cut;
import io.cutline.exec.Execution;
import io.cutline.exec.task.ScanReply;
import io.cutline.plan.logical.Plan;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.ShardReader;
import io.cutline.shard.Write;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.JoinScanner;
import io.cutline.shard.join.NumberSource;
import io.cutline.shard.numbering.ClassCode;
import io.cutline.shard.numbering.NumberScanner;
import io.cutline.shard.numbering.Numberings;
import io.cutline.shard.numbering.PassingClasses;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The four conditions on which a join by classes is still a join by keys that are pushed down at a cut. */
@Timeout(120)
class ClassConditionsTest {
    private static final int SELLERS = 80;
    private static final int GROUPS = 3;
    private static final Mapping ORIGIN = new Mapping(List.of(
            new Mapping.Field("key", FieldType.KEYWORD),
            new Mapping.Field("land", FieldType.KEYWORD),
            new Mapping.Field("grade", FieldType.INTEGER)));
    private static final Mapping FACTS = new Mapping(
            List.of(new Mapping.Field("seller", FieldType.KEYWORD), new Mapping.Field("amount", FieldType.INTEGER)));
    private static final Expr LAND = new Expr.Ref(1, Type.TEXT);
    private static final Expr GRADE = new Expr.Ref(2, Type.INTEGER);

    /** All that a worker's join index is told of one join. */
    private record Told(ScanSpec spec, IndexJoin join) {}

    /** A cut, and the rows that it has. */
    private record State(Cut cut, Map<String, List<List<Object>>> rows) {}

    @TempDir
    Path folder;

    private final Random random = new Random(1);
    private final Map<String, Map<Integer, List<Object>>> rows = new HashMap<>();
    private final List<Told> told = new CopyOnWriteArrayList<>();

    /** Each shard on which the origin has evaluated a filter, and the sequence number at which it did. */
    private final Set<List<Long>> evaluated = ConcurrentHashMap.newKeySet();

    private volatile NumberSource source;
    private TestCluster cluster;

    private void start(ProjectionMode mode) throws IOException {
        cluster = new TestCluster(
                folder,
                TestCluster.SETTINGS.with(KeyNumbering.ON),
                mode,
                (_, store) -> new Watched(store.joinIndices()),
                this::watched);
        cluster.create("sellers", ORIGIN, GROUPS, 1000);
        cluster.create("facts", FACTS, GROUPS, 1000);
        change("sellers", IntStream.range(0, SELLERS));
        change("facts", IntStream.range(0, 500));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theOriginEvaluatesItsFilterAtTheCutOfEveryQuery() throws IOException {
        start(ProjectionMode.ON);
        Plan plan = totals(compare(Op.GE, GRADE, 3L));
        check(plan, now());
        State earlier = now();
        change("sellers", random.ints(30, 0, SELLERS));
        State later = now();
        assertThat(expected(plan, later)).isNotEqualTo(expected(plan, earlier));

        for (State state : List.of(earlier, earlier, later, later, earlier)) {
            check(plan, state);

            long[] seqNos = state.cut()
                    .indices()
                    .get(cluster.indices().get("sellers").uuid())
                    .seqNos();
            assertThat(evaluated)
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, seqNos.length)
                            .mapToObj(shard -> List.of((long) shard, seqNos[shard]))
                            .toList());
        }
    }

    @Test
    void whatItSendsCanBeExpandedToExactlyTheKeysThatPass() throws IOException {
        start(ProjectionMode.ON);
        for (int round = 0; round < 12; round++) {
            Expr filter = Exprs.call(
                    round % 2 == 0 ? Op.AND : Op.OR,
                    Type.BOOLEAN,
                    compare(Op.NE, LAND, "l" + random.nextInt(4)),
                    compare(Op.GE, GRADE, random.nextLong(2, 5)));
            State state = now();
            check(totals(filter), state);

            IndexJoin join = told.getLast().join();
            var members = new PlainClasses(source, join.origin(), join.classes().orElseThrow()).members();
            assertThat(members.orElseThrow().stream().map(PlainClasses.Member::key))
                    .containsExactlyInAnyOrderElementsOf(new Reference(state.rows())
                            .run(sellers(filter)).stream().map(List::getFirst).toList());
            change("sellers", random.ints(8, 0, SELLERS));
        }
    }

    @Test
    void workersCannotTellFiltersApartThatTheSameRowsPass() throws IOException {
        start(ProjectionMode.ON);
        Set<List<Object>> heard = new HashSet<>();
        for (Expr filter : List.of(
                compare(Op.GE, GRADE, 4L),
                compare(Op.GT, GRADE, 3L),
                Exprs.call(Op.AND, Type.BOOLEAN, compare(Op.GT, GRADE, 3L), compare(Op.LT, GRADE, 987_654L)))) {
            check(totals(filter), now());

            assertThat(told).isNotEmpty();
            told.forEach(each -> heard.add(List.of(
                    each.spec(), admitted(each.join().classes().orElseThrow().classes()))));
        }
        assertThat(heard).hasSize(1);
        assertThat(told.getFirst().spec().columns()).isSubsetOf(columnsOf(FACTS));
    }

    /** By column, the codes that its one box lists. */
    private static Map<Column, Set<ClassCode>> admitted(PassingClasses classes) {
        assertThat(classes.boxes()).hasSize(1);
        Map<Column, Set<ClassCode>> codes = new HashMap<>();
        for (PassingClasses.Side side : classes.boxes().getFirst().sides()) {
            PassingClasses.Axis axis = classes.axes().get(side.axis());
            codes.put(
                    axis.column(),
                    Set.copyOf(IntStream.of(side.codes())
                            .mapToObj(axis.codes()::get)
                            .toList()));
        }
        return codes;
    }

    @Test
    void noRowOfAWorkerLeavesItsShard() throws IOException {
        start(ProjectionMode.ON);
        List<Integer> replied = new CopyOnWriteArrayList<>();
        cluster.network.loseReplies((_, reply) -> {
            if (reply instanceof ScanReply.Page page) {
                replied.add(page.rows().unpack(ScanReply.Rows.class).batches().stream()
                        .mapToInt(Batch::rows)
                        .sum());
            }
            return false;
        });

        check(totals(compare(Op.GE, GRADE, 2L)), now());

        // Hundreds of rows match, and a reply has at most a total for each land and grade.
        assertThat(replied).anyMatch(count -> count > 4).allMatch(count -> count <= 4 * 5);
    }

    /** With {@code RANDOM} the index is dropped and rewritten under the queries, and with {@code OFF} there never is one. */
    @ParameterizedTest
    @EnumSource(names = {"RANDOM", "OFF"})
    void withoutItThePlainJoinByKeysGivesTheSameAnswer(ProjectionMode mode) throws IOException {
        start(mode);
        for (int round = 0; round < (mode == ProjectionMode.OFF ? 4 : 40); round++) {
            check(totals(compare(Op.GE, GRADE, random.nextLong(1, 6))), now());
            change(round % 2 == 0 ? "sellers" : "facts", random.ints(5, 0, SELLERS));
        }
        assertThat(cluster.count("cutline.joins.by_classes") > 0).isEqualTo(mode == ProjectionMode.RANDOM);
    }

    private void change(String index, IntStream ids) throws IOException {
        List<Write> writes = new ArrayList<>();
        ids.forEach(id -> {
            List<Object> row = index.equals("facts")
                    ? Arrays.asList("k" + random.nextInt(SELLERS + 10), random.nextLong(100))
                    : Arrays.asList(
                            "k" + (random.nextInt(8) == 0 ? random.nextInt(SELLERS) : id),
                            "l" + random.nextInt(4),
                            random.nextLong(1, 6));
            rows.computeIfAbsent(index, _ -> new HashMap<>()).put(id, row);
            writes.add(cluster.put(index, "d" + id, row));
        });
        cluster.write(index, writes);
    }

    private State now() {
        Map<String, List<List<Object>>> data = new HashMap<>();
        rows.forEach((index, byId) -> data.put(index, List.copyOf(byId.values())));
        return new State(cluster.cut(), data);
    }

    private static List<Column> columnsOf(Mapping mapping) {
        return mapping.fields().stream().map(Mapping.Field::column).toList();
    }

    private static Expr compare(Op op, Expr column, Object value) {
        return Exprs.compare(op, column, new Expr.Literal(column.type(), value));
    }

    private static Plan sellers(Expr filter) {
        return new Plan.Scan("sellers", columnsOf(ORIGIN), filter, List.of(0, 1, 2));
    }

    /** By the seller's land. */
    private static Plan totals(Expr filter) {
        Plan facts = new Plan.Scan("facts", columnsOf(FACTS), Expr.TRUE, List.of(0, 1));
        var sum = new AggregateCall(AggregateCall.Kind.SUM, Type.BIGINT, List.of(1), false, -1);
        return new Plan.Aggregate(
                Plans.join(Plan.Join.Kind.INNER, facts, sellers(filter)), List.of(3), List.of(sum, Plans.COUNT));
    }

    private static Object expected(Plan plan, State state) {
        return RandomPlansTest.comparable(new Reference(state.rows()).run(plan), plan);
    }

    /** It first forgets what earlier queries, and their hedges, were seen to do. The last node holds no shard. */
    private void check(Plan plan, State state) {
        cluster.awaitIdle();
        told.clear();
        evaluated.clear();
        try (Execution execution =
                cluster.engine(TestCluster.NODES.getLast()).start(cluster.query(plan, state.cut()))) {
            Object given = RandomPlansTest.comparable(TestCluster.rows(execution), plan);
            assertThat(given).as(String.join("\n", execution.analysis())).isEqualTo(expected(plan, state));
        }
    }

    private Numberings watched(Numberings numberings) {
        return Reflection.newProxy(Numberings.class, (_, method, args) -> {
            Object made = call(numberings, method, args);
            return made instanceof NumberScanner scanner ? watched(scanner) : made;
        });
    }

    private NumberScanner watched(NumberScanner scanner) {
        return Reflection.newProxy(NumberScanner.class, (_, method, args) -> {
            if (method.getName().startsWith("select")) {
                ((List<?>) args[0])
                        .stream()
                                .map(ShardReader.class::cast)
                                .forEach(reader -> evaluated.add(List.of((long) reader.shard(), reader.seqNo())));
            }
            return call(scanner, method, args);
        });
    }

    private static Object call(Object target, Method method, Object[] args) throws Throwable {
        try {
            return method.invoke(target, args);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    private final class Watched implements JoinIndices {
        private final JoinIndices real;

        Watched(JoinIndices real) {
            this.real = real;
        }

        @Override
        public JoinScanner scanner(UUID index, ScanSpec spec, List<IndexJoin> joins, MemoryAccount memory) {
            told.add(new Told(spec, joins.getFirst()));
            return real.scanner(index, spec, joins, memory);
        }

        @Override
        public boolean takesClasses() {
            return real.takesClasses();
        }

        @Override
        public void learnFrom(NumberSource numbers) {
            source = numbers;
            real.learnFrom(numbers);
        }
    }
}
