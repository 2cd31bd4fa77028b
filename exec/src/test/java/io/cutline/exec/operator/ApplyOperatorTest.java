package io.cutline.exec.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.memory.Memory;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.physical.Pipeline;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ApplyOperatorTest {
    private static final int ROWS = 1 << 16;

    private static final class FailsForTheLastRow implements ApplyOperator.Subquery {
        private int runs;

        @Override
        public void runForOne(List<Object> values, Sink out) {
            runs++;
            compute(values);
            out.finish();
        }

        @Override
        public void runForMany(Batch given, Sink out) {
            runs++;
            IntStream.range(0, given.rows()).forEach(row -> compute(given.row(row)));
            out.finish();
        }

        private static void compute(List<Object> values) {
            if (values.getFirst().equals(ROWS - 1L)) {
                throw ErrorCode.DIVISION_BY_ZERO.error("the last row");
            }
        }
    }

    @Test
    void theOneRowThatFailsIsFoundInTwoRunsForEachHalving() {
        var call = new Plan.Apply.Call(Plan.Apply.Use.VALUE, List.of(0), 0, Optional.of(1), List.of(Type.BIGINT));
        var subquery = new FailsForTheLastRow();
        var context = new Context(Memory.ofNode(Long.MAX_VALUE), () -> {}, _ -> null, Optional.empty());
        var operator = new ApplyOperator(new Pipeline.Apply(null, 0, call), subquery, context, _ -> true);
        var reached = new LongVector(
                Type.BOOLEAN, LongStream.generate(() -> 1).limit(ROWS).toArray(), null);
        var values = new LongVector(Type.BIGINT, LongStream.range(0, ROWS).toArray(), null);

        assertThatThrownBy(() -> operator.accept(new Batch(ROWS, List.of(reached, values))))
                .hasMessageContaining("the last row");
        assertThat(subquery.runs).isBetween(2, 1 + 2 * 16);
    }
}
