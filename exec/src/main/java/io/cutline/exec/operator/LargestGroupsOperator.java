package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.memory.Memory;
import io.cutline.plan.physical.Step;
import java.util.BitSet;
import java.util.List;
import java.util.PriorityQueue;

/** Takes the partial states of a {@link Step.LargestGroups}, each group once. */
final class LargestGroupsOperator extends Operator {
    private final Step.LargestGroups step;
    private final RowCollector states;
    private final Memory memory;

    /** The largest sums so far, with one more than is kept. */
    private final PriorityQueue<Double> largest = new PriorityQueue<>();

    private LargestGroupsOperator(Step.LargestGroups step, Context context, Sink next) {
        super(next);
        this.step = step;
        memory = context.memory().part();
        states = new RowCollector(memory);
    }

    static Sink open(Step.LargestGroups step, Context context, Sink next) {
        return new AggregationOperator(step.sums(), context, new LargestGroupsOperator(step, context, next));
    }

    @Override
    public boolean accept(Batch rows) {
        double least = threshold();
        for (int row = 0; row < rows.rows(); row++) {
            double sum = sumOf(rows, row);
            if (sum > least) {
                largest.add(sum);
                if (largest.size() > step.keep() + 1) {
                    largest.remove();
                }
                least = threshold();
            }
        }
        return states.accept(rows);
    }

    /** No group that is left out has more. */
    private double threshold() {
        return largest.size() > step.keep() ? largest.element() : 0;
    }

    /** A state is a count and, for a sum, its low word and how often that has wrapped. */
    private double sumOf(Batch rows, int row) {
        if (rows.column(0).isNull(row)) {
            return 0;
        }
        long count = ((LongVector) rows.column(1)).values()[row];
        if (step.sums().calls().getFirst().kind() == AggregateCall.Kind.COUNT) {
            return (double) count;
        }
        if (count == 0) {
            return step.nullsFirst() ? Double.POSITIVE_INFINITY : 0;
        }
        long wraps = ((LongVector) rows.column(3)).values()[row];
        return (double) ((LongVector) rows.column(2)).values()[row] + Math.scalb((double) wraps, Long.SIZE);
    }

    @Override
    public void finish() {
        double threshold = threshold();
        VectorBuilder keys = new VectorBuilder(step.sums().types().getFirst(), step.keep());
        VectorBuilder ranges = new VectorBuilder(Type.INTEGER, step.keep());
        VectorBuilder excess = new VectorBuilder(Type.DOUBLE, step.keep());
        BitSet seen = new BitSet();
        for (Batch rows : states.batches()) {
            for (int row = 0; row < rows.rows(); row++) {
                int range =
                        step.byPlace() ? (int) ((LongVector) rows.column(0)).values()[row] / step.placesInRange() : 0;
                double sum = sumOf(rows, row);
                seen.set(range);
                if (sum > threshold) {
                    keys.addFrom(rows.column(0), row);
                    ranges.addLong(range);
                    excess.addDouble(sum - threshold);
                }
            }
        }
        seen.stream().forEach(range -> {
            keys.addNull();
            ranges.addLong(range);
            excess.addDouble(threshold);
        });
        memory.close();
        pass(new Batch(keys.size(), List.of(keys.build(), ranges.build(), excess.build())));
        next.finish();
    }
}
