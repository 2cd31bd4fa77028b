package io.cutline.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.memory.Memory;
import io.cutline.exec.coordinator.Reference;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.physical.BuildKey;
import io.cutline.plan.physical.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins on inequalities give the rows of nested loops, and do not try every pair. */
class RangeJoinTest {
    private static final List<Type> TYPES = List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.DOUBLE, Type.TEXT);
    private static final int WIDTH = TYPES.size();
    private static final List<Op> INEQUALITIES = List.of(Op.LT, Op.LE, Op.GT, Op.GE);
    private static final List<Long> EDGES =
            List.of(Long.MIN_VALUE, Long.MIN_VALUE + 1, Long.MAX_VALUE - 1, Long.MAX_VALUE);
    private static final List<String> TEXTS =
            List.of("", "a", "\u00ff", "\u0100", "\uFFFD", "\uD83D\uDE00", "12345678");
    private static final List<Double> DOUBLES = List.of(-0.0, 0.0, -1.5, 2.5, Double.NaN, Double.NEGATIVE_INFINITY);

    private final SplittableRandom random = new SplittableRandom(1);
    private final Memory memory = Memory.ofNode(1 << 30);

    /** One for each batch of pairs, and a few more. */
    private int checkpoints;

    @Test
    void everyKindOfJoinGivesTheRowsOfTheReference() {
        for (int round = 0; round < 300; round++) {
            List<Expr> conjuncts = Stream.generate(this::inequality)
                    .limit(random.nextInt(1, 4))
                    .toList();
            List<Plan.Join.Key> keys =
                    random.nextBoolean() ? List.of() : List.of(new Plan.Join.Key(0, 0, random.nextBoolean()));
            var join = new Plan.Join(
                    any(List.of(Plan.Join.Kind.values())),
                    values(random.nextInt(70)),
                    values(random.nextInt(70)),
                    keys,
                    Exprs.and(conjuncts));
            assertThat(run(join, random.nextBoolean()).stream()
                            .map(Object::toString)
                            .sorted())
                    .as("round %d", round)
                    .isEqualTo(new Reference(Map.of())
                            .run(join).stream().map(Object::toString).sorted().toList());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fewOfAHundredMillionPairsAreTried(boolean tableIsLeft) {
        Plan spans = spans(10_000, 2);
        Expr from = Exprs.compare(Op.GE, new Expr.Ref(1, Type.BIGINT), new Expr.Ref(WIDTH + 1, Type.BIGINT));
        Expr to = Exprs.compare(Op.LT, new Expr.Ref(1, Type.BIGINT), new Expr.Ref(WIDTH + 2, Type.BIGINT));

        assertThat(run(
                        new Plan.Join(Plan.Join.Kind.INNER, spans, spans, List.of(), Exprs.and(List.of(from, to))),
                        tableIsLeft))
                .hasSize(19_999);
        assertThat(run(new Plan.Join(Plan.Join.Kind.ANTI, spans, spans, List.of(), from), tableIsLeft))
                .isEmpty();
        assertThat(checkpoints).isLessThan(200);
    }

    /** The first conjunct keeps the join from ever computing the sum. */
    @Test
    void aBoundThatOverflowsButIsNotNeededRaisesNoError() {
        Expr end = new Expr.Ref(WIDTH + 2, Type.BIGINT);
        Expr guard = Exprs.compare(Op.EQ, new Expr.Ref(2, Type.BIGINT), new Expr.Ref(WIDTH + 1, Type.BIGINT));
        Expr bound = Exprs.compare(Op.LT, new Expr.Ref(1, Type.BIGINT), Exprs.call(Op.ADD, Type.BIGINT, end, end));
        var join = new Plan.Join(
                Plan.Join.Kind.INNER,
                spans(100, 1000),
                spans(100, Long.MAX_VALUE - 100),
                List.of(),
                Exprs.and(List.of(guard, bound)));

        assertThat(run(join, false)).isEmpty();
        assertThat(run(join, true)).isEmpty();
    }

    private List<List<Object>> run(Plan.Join join, boolean tableIsLeft) {
        List<BuildKey> keys = Lists.map(join.keys(), key -> new BuildKey(0, key.nullsMatch()));
        Context building = new Context(memory.part(), () -> {}, _ -> null, Optional.empty());
        JoinTable table = JoinTable.of(batch(tableIsLeft ? join.left() : join.right()), keys, building);
        Context context = new Context(memory.part(), () -> checkpoints++, _ -> table, Optional.empty());
        List<List<Object>> rows = new ArrayList<>();
        var probe =
                new Step.Probe(0, tableIsLeft, join.kind(), TYPES, Lists.map(keys, BuildKey::column), join.residual());
        Sink first = context.open(
                List.of(probe),
                batch -> rows.addAll(
                        IntStream.range(0, batch.rows()).mapToObj(batch::row).toList()));
        context.emit(batch(tableIsLeft ? join.right() : join.left()), first);
        first.finish();
        return rows;
    }

    private static Batch batch(Plan plan) {
        List<List<Expr>> rows = ((Plan.Values) plan).rows();
        return new Batch(
                rows.size(),
                IntStream.range(0, WIDTH)
                        .mapToObj(column -> Vector.of(
                                TYPES.get(column),
                                rows.stream()
                                        .map(row -> ((Expr.Literal) row.get(column)).value())
                                        .toList()))
                        .toList());
    }

    private Expr inequality() {
        int column = random.nextInt(1, WIDTH);
        Expr left = new Expr.Ref(column, TYPES.get(column));
        Expr right = new Expr.Ref(WIDTH + (column <= 2 ? random.nextInt(1, 3) : column), TYPES.get(column));
        return random.nextBoolean()
                ? Exprs.compare(any(INEQUALITIES), left, right)
                : Exprs.compare(any(INEQUALITIES), right, left);
    }

    private Plan values(int count) {
        return rows(
                count,
                _ -> Stream.<Object>of(random.nextLong(2), number(), number(), any(DOUBLES), any(TEXTS) + any(TEXTS))
                        .map(value -> random.nextInt(10) == 0 ? null : value)
                        .toList());
    }

    private long number() {
        return random.nextInt(8) == 0 ? any(EDGES) : random.nextLong(-20, 20);
    }

    private static Plan spans(int count, long length) {
        return rows(count, row -> List.of(0L, (long) row, row + length, 0.0, ""));
    }

    private static Plan rows(int count, IntFunction<List<Object>> values) {
        return new Plan.Values(
                TYPES,
                IntStream.range(0, count)
                        .mapToObj(values)
                        .map(row -> IntStream.range(0, WIDTH)
                                .<Expr>mapToObj(column -> new Expr.Literal(TYPES.get(column), row.get(column)))
                                .toList())
                        .toList());
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
