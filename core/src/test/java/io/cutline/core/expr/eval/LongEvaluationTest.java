package io.cutline.core.expr.eval;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.memory.MemoryAccount;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each of these would take many minutes. They allocate nothing meanwhile, and must still be stopped. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LongEvaluationTest {
    private static final Expr COLUMN = new Expr.Ref(0, Type.TEXT);
    private static final String TEXT = "x".repeat(10_000_000);
    private static final String SLOW_LIKE = "%" + "x_".repeat(50_000) + "_".repeat(10) + "x";

    private static final class Cancelled implements MemoryAccount {
        private int checkpoints;

        @Override
        public void add(long bytes) {}

        @Override
        public void checkpoint() {
            if (++checkpoints > 20) {
                throw new CancellationException();
            }
        }
    }

    @Test
    void likeCanBeCancelled() {
        assertCancelled(test(Op.LIKE, COLUMN, SLOW_LIKE), List.of(TEXT + "y"));
    }

    @Test
    void aRegularExpressionCanBeCancelled() {
        assertCancelled(test(Op.REGEX, COLUMN, ".{1000}.{1000}.{1000}y"), List.of(TEXT));
    }

    @Test
    void manyRowsThatShareOneTextCanBeCancelled() {
        assertCancelled(test(Op.REGEX, COLUMN, "(x|z)*y"), Collections.nCopies(4000, TEXT.substring(0, 900_000)));
    }

    @Test
    void planningLeavesASlowConstantToTheQuery() {
        Expr slow = test(Op.LIKE, new Expr.Literal(Type.TEXT, TEXT.substring(0, 900_000) + "y"), SLOW_LIKE);
        assertThat(Folding.fold(slow) instanceof Expr.Call).isTrue();
    }

    @Test
    void aRegularExpressionIsJudgedByWhatItCompilesTo() {
        assertThatThrownBy(() -> matches("x", "(x{1000}){60}")).hasMessageContaining("too large");
        assertThatThrownBy(() -> matches("x", "([)]x{200}\\)){200}")).hasMessageContaining("too large");
        assertThat(matches("a".repeat(600), "^a{200}a{200}a{200}$")).isTrue();
    }

    private static boolean matches(String text, String pattern) {
        return (Boolean) Evaluator.compile(test(Op.REGEX, COLUMN, pattern))
                .evaluate(batch(List.of(text)))
                .get(0);
    }

    private static Expr test(Op op, Expr text, String pattern) {
        return Exprs.call(op, Type.BOOLEAN, text, new Expr.Literal(Type.TEXT, pattern));
    }

    private static Batch batch(List<String> texts) {
        return new Batch(texts.size(), List.of(Vector.of(Type.TEXT, texts)));
    }

    private static void assertCancelled(Expr expr, List<String> texts) {
        assertThatThrownBy(() -> Evaluator.compile(expr).evaluate(batch(texts), new Cancelled()))
                .isInstanceOf(CancellationException.class);
    }
}
