package io.cutline.core.expr.eval;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Values;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each piece of work is long, within one batch or even one value, and so must pass many checkpoints on its way. */
class StoppingTest {
    private static final int CHECKPOINTS = 10;
    private static final Batch ONE_ROW = new Batch(1, List.of());
    private static final Batch MANY_ROWS =
            new Batch(1000, List.of(Vector.of(Type.BIGINT, Collections.nCopies(1000, 1L))));
    private static final Expr LONG_TEXT = text("x".repeat(1_500_000));
    private static final Expr MANY_NUMBERS =
            new Expr.Literal(Type.BIGINT_ARRAY, SqlArray.of(Type.BIGINT, Collections.nCopies(20_000, 1L)));
    private static final BigDecimal HUGE = new BigDecimal("1e20000").setScale(0);

    @SuppressWarnings("ReturnValueIgnored") // Only the work counts.
    static Stream<Named<Runnable>> longWork() {
        Expr negative = Exprs.compare(Op.LT, new Expr.Ref(0, Type.BIGINT), new Expr.Literal(Type.BIGINT, 0L));
        Expr power = Exprs.call(Op.POWER, Type.NUMERIC, numeric("1.5e-900"), numeric("0.5"));
        Vector hugeNumbers = Vector.of(Type.NUMERIC, Collections.nCopies(100, HUGE));
        Evaluator alternatives = Evaluator.compile(Exprs.or(Collections.nCopies(1000, negative)));
        return Stream.of(
                inOneValue(Op.LIKE, Type.BOOLEAN, LONG_TEXT, text("%" + "x_".repeat(100) + "y%xx")),
                inOneValue(Op.ILIKE, Type.BOOLEAN, LONG_TEXT, text("%xxxy%")),
                inOneValue(Op.REGEX, Type.BOOLEAN, LONG_TEXT, text("(x?){5}y")),
                inOneValue(Op.MATCH, Type.BOOLEAN, text("x ".repeat(100_000)), text("y")),
                inOneValue(Op.STRPOS, Type.INTEGER, LONG_TEXT, text("xxxy")),
                inOneValue(Op.STRPOS, Type.INTEGER, LONG_TEXT, text("x".repeat(100) + "y")),
                inOneValue(Op.TRANSLATE, Type.TEXT, text("x".repeat(10_000)), text("y".repeat(1000)), text("")),
                inOneValue(Op.REGEX, Type.BOOLEAN, LONG_TEXT, text(".{1000}.{1000}.{1000}y")),
                inOneValue(Op.REGEXP_COUNT, Type.INTEGER, LONG_TEXT, text("x*y|x")),
                inOneValue(Op.REGEXP_REPLACE, Type.TEXT, text("x".repeat(100_000)), text("x"), text("y"), text("g")),
                inOneValue(Op.STRING_TO_ARRAY, Type.TEXT_ARRAY, text("x,".repeat(20_000)), text(",")),
                inOneValue(Op.CAST, Type.INTEGER_ARRAY, text("{" + "1,".repeat(20_000) + "1}")),
                inOneValue(Op.CAST, Type.TEXT, MANY_NUMBERS),
                inOneValue(Op.CAST, Type.TEXT_ARRAY, MANY_NUMBERS),
                inOneValue(Op.ARRAY_DISTINCT, Type.BIGINT_ARRAY, MANY_NUMBERS),
                inOneValue(Op.ARRAY_CONTAINS, Type.BOOLEAN, MANY_NUMBERS, MANY_NUMBERS),
                inOneValue(Op.ARRAY_TO_STRING, Type.TEXT, MANY_NUMBERS, text(",")),
                inOneValue(Op.TO_CHAR, Type.TEXT, new Expr.Literal(Type.TIMESTAMP, 0L), text("x".repeat(20_000))),
                inOneValue(Op.LN, Type.NUMERIC, numeric("3e-1000")),
                inOneValue(Op.POWER, Type.NUMERIC, numeric("1.0001"), numeric("400000000")),
                inOneValue(Op.EXP, Type.NUMERIC, numeric("5000")),
                Named.of("folding", () -> Folding.foldRoot(power)),
                Named.of("many terms", () -> alternatives.evaluate(MANY_ROWS)),
                Named.of(
                        "comparing long texts",
                        () -> Evaluator.compile(Exprs.compare(Op.LT, LONG_TEXT, LONG_TEXT))
                                .evaluate(MANY_ROWS)),
                Named.of("hashing huge numerics", () -> Values.hashInto(hugeNumbers, new long[hugeNumbers.size()])),
                Named.of("comparing shared arguments", () -> List.of(doubled()).contains(doubled())),
                Named.of("hashing shared arguments", () -> doubled().hashCode()),
                Named.of("rewriting shared arguments", () -> Exprs.remap(doubled(), column -> column)));
    }

    @ParameterizedTest
    @MethodSource
    void longWork(Runnable work) {
        AtomicInteger passed = new AtomicInteger();
        Runnable checkpoint = () -> {
            if (passed.incrementAndGet() > CHECKPOINTS) {
                throw ErrorCode.CANCELLED.error("stopped");
            }
        };
        assertThatThrownBy(() -> Effort.under(checkpoint, work)).hasMessage("stopped");
    }

    private static Named<Runnable> inOneValue(Op op, Type type, Expr... args) {
        return Named.of(
                op.name(), () -> Evaluator.compile(Exprs.call(op, type, args)).evaluate(ONE_ROW));
    }

    private static Expr doubled() {
        Expr sum = new Expr.Ref(0, Type.BIGINT);
        for (int level = 0; level < 18; level++) {
            sum = Exprs.call(Op.ADD, Type.BIGINT, sum, sum);
        }
        return sum;
    }

    private static Expr text(String value) {
        return new Expr.Literal(Type.TEXT, value);
    }

    private static Expr numeric(String value) {
        return new Expr.Literal(Type.NUMERIC, new BigDecimal(value));
    }
}
