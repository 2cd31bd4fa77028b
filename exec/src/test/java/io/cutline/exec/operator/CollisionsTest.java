package io.cutline.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.simulation.Collisions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Values with one hash code take no longer than others. */
@Timeout(value = Collisions.SECONDS_ALLOWED, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CollisionsTest {
    private final List<String> values = Collisions.strings();
    private final Batch rows = new Batch(values.size(), List.of(Vector.of(Type.TEXT, values)));

    @Test
    void asKeysOfAJoinOrOfGroups() {
        KeyIndex keys = new KeyIndex(List.of(Type.TEXT), 0);

        int[] numbers = keys.add(rows);

        assertThat(numbers).isEqualTo(Batches.range(0, values.size()));
        assertThat(keys.find(rows)).isEqualTo(numbers);
    }

    @Test
    void inAnInList() {
        List<Expr> args = new ArrayList<>(List.of(new Expr.Ref(0, Type.TEXT)));
        values.stream().skip(1).forEach(value -> args.add(new Expr.Literal(Type.TEXT, value)));
        Evaluator in = Evaluator.compile(new Expr.Call(Op.IN, Type.BOOLEAN, args));

        assertThat(in.select(rows, new int[values.size()])).isEqualTo(values.size() - 1);
    }
}
