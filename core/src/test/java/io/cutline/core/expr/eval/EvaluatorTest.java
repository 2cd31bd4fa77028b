package io.cutline.core.expr.eval;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.ExprPrinter;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.typing.Typing;
import io.cutline.core.expr.value.Zone;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What must hold whatever PostgreSQL says. The acceptance tests compare the values themselves with it. */
class EvaluatorTest {
    private static final Expr N = new Expr.Ref(0, Type.INTEGER);
    private static final Batch BATCH =
            new Batch(7, List.of(Vector.of(Type.INTEGER, Arrays.asList(2, 0, null, -3, 3, 0, 12))));

    private final Typing typing = new Typing(List.of(), Zone.UTC);
    private final Expr quotient = typing.operator("/", Typing.number("12"), N);
    private final Expr isZero = typing.operator("=", N, Typing.number("0"));

    @Test
    void aGuardKeepsAnErrorFromTheRowsThatItDecides() {
        Expr large = typing.operator(">", quotient, Typing.number("3"));

        assertThatThrownBy(() -> values(quotient)).hasMessage("division by zero");
        assertThat(values(typing.caseWhen(List.of(isZero), List.of(N), quotient)))
                .containsExactly(6L, 0L, null, -4L, 4L, 0L, 1L);
        assertThat(values(typing.function("coalesce", List.of(N, quotient))))
                .containsExactly(2L, 0L, null, -3L, 3L, 0L, 12L);
        assertThat(values(Exprs.or(List.of(isZero, large))))
                .containsExactly(true, true, null, false, true, true, false);
        assertThat(Evaluator.compile(Exprs.and(List.of(Exprs.not(isZero), large)))
                        .filter(BATCH)
                        .column(0))
                .extracting(column -> List.of(column.size(), column.get(0), column.get(1)))
                .isEqualTo(List.of(2, 2L, 3L));
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anInListComputesItsValueOnceAndOnlyForTheRowsThatReachIt() {
        Expr large = typing.operator(">", quotient, Typing.number("3"));
        Expr nested = large;
        for (int level = 0; level < 40; level++) {
            nested = Exprs.call(Op.IN, Type.BOOLEAN, nested, Exprs.not(isZero), Exprs.not(isZero));
        }
        assertThat(values(Exprs.or(List.of(isZero, nested)))).isEqualTo(values(Exprs.or(List.of(isZero, large))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"2.5", "-2.5", "3.0", "0.0", "3000000000", "1e30"})
    void movingACastToTheLiteralChangesNoAnswer(String bound) {
        for (Type type : List.of(Type.NUMERIC, Type.DOUBLE)) {
            for (Op op : List.of(Op.EQ, Op.NE, Op.LT, Op.LE, Op.GT, Op.GE)) {
                Expr plain = Exprs.compare(op, typing.coerce(Typing.number(bound), type), typing.coerce(N, type));
                assertThat(values(Folding.fold(plain))).as("%s", plain).isEqualTo(values(plain));
            }
        }
    }

    @Test
    void aTrialTellsWhichRowsAreAtFaultAndHidesNoOtherError() {
        Expr fails = Exprs.call(Op.FAILS, Type.BOOLEAN, quotient);
        Expr refusal = Exprs.raising(ErrorCode.OUT_OF_MEMORY.error("no room"), Type.INTEGER);

        assertThat(values(fails)).containsExactly(false, true, false, false, false, true, false);
        assertThat(values(Exprs.and(List.of(typing.operator("<", N, Typing.number("3")), fails))))
                .containsExactly(false, true, false, false, false, true, false);
        assertThatThrownBy(() -> values(Exprs.call(Op.FAILS, Type.BOOLEAN, refusal)))
                .hasMessage("no room");
    }

    @Test
    void aBoundParameterLeavesTheColumnUncast() {
        Typing withParam = new Typing(List.of(Type.NUMERIC), Zone.UTC);
        Expr condition = withParam.operator("<", withParam.param(0), N);
        Expr bound = Exprs.bind(condition, List.of(new Expr.Literal(Type.NUMERIC, new BigDecimal("2.5"))), 0);

        assertThat(ExprPrinter.print(Folding.fold(bound), _ -> "n")).isEqualTo("n > 2");
    }

    @Test
    void textThatWouldFillTheHeapIsRefused() {
        Expr times = typing.function("coalesce", List.of(typing.operator("*", N, Typing.number("50000000")), N));

        assertThatThrownBy(() -> values(typing.function("repeat", List.of(Typing.string("x"), times))))
                .hasMessage("requested length too large");
    }

    @Test
    void wideResultsComeAFewRowsAtATimeAndAreChargedFirst() {
        Expr wide = typing.function(
                "repeat", List.of(Typing.string("x"), typing.operator("*", N, Typing.number("500000"))));
        long[] charged = {0};
        List<Object> lengths = new ArrayList<>();
        Evaluator.project(List.of(Evaluator.compile(wide)), BATCH, new Scratch(bytes -> charged[0] += bytes), piece -> {
            assertThat(piece.rows() == 1 || piece.sizeInBytes() < 3 * Batch.TARGET_BYTES)
                    .isTrue();
            assertThat(charged[0]).isGreaterThan(piece.sizeInBytes() - Batch.TARGET_BYTES);
            for (int row = 0; row < piece.rows(); row++) {
                lengths.add(piece.column(0).get(row) instanceof String text ? text.length() : null);
            }
            return true;
        });
        assertThat(lengths).containsExactly(1_000_000, 0, null, 0, 1_500_000, 0, 6_000_000);
        assertThat(charged[0]).isZero();

        int[] selected = new int[BATCH.rows()];
        int count = Evaluator.compile(typing.operator("<>", wide, Typing.string("")))
                .select(BATCH, selected, new Scratch(_ -> {}));
        assertThat(Arrays.copyOf(selected, count)).containsExactly(0, 4, 6);
    }

    @Test
    void aConstantThatGrowsMuchIsNotFolded() {
        Expr large = typing.function("repeat", List.of(Typing.string("x"), Typing.number("100000")));

        assertThat(Folding.fold(large)).isInstanceOf(Expr.Call.class);
        assertThat(values(large)).hasSize(BATCH.rows()).containsOnly("x".repeat(100_000));
    }

    private static List<Object> values(Expr expr) {
        Vector result = Evaluator.compile(expr).evaluate(BATCH);
        return IntStream.range(0, result.size()).mapToObj(result::get).toList();
    }
}
