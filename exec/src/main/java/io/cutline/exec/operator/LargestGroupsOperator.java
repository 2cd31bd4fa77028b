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
public final class LargestGroupsOperator extends Operator {
    private final Step.LargestGroups step;
    private final RowCollector states;
    private final Memory memory;

    /** The largest sums so far, with one more than is kept. */
    private final PriorityQueue<Double> largest = new PriorityQueue<>();

    private final BitSet seenRanges = new BitSet();
    private final SharedKeys shared;

    /** @param shared the places whose sums count several times */
    public LargestGroupsOperator(Step.LargestGroups step, SharedKeys shared, Context context, Sink next) {
        super(next);
        this.shared = step.byPlace() ? shared : SharedKeys.NONE;
        this.step = step;
        // A share whose sums were all negligible must be counted too.
        seenRanges.set(0, !step.byPlace());
        memory = context.memory().part();
        states = new RowCollector(memory);
    }

    static Sink open(Step.LargestGroups step, Context context, Sink next) {
        var largest = new LargestGroupsOperator(step, SharedKeys.NONE, context, next);
        return largest.openSums(context, largest);
    }

    /** Turns rows into states for this. The same step opened by a {@link Context} might give a group in pieces, which bound nothing. */
    public Sink openSums(Context context, Sink states) {
        return new AggregationOperator(step.sums(), context, states);
    }

    @Override
    public boolean accept(Batch rows) {
        double least = threshold();
        int[] kept = new int[rows.rows()];
        int count = 0;
        for (int row = 0; row < rows.rows(); row++) {
            double sum = sumOf(rows, row, least);
            if (sum > least) {
                kept[count++] = row;
                largest.add(sum);
                if (largest.size() > step.keep() + 1) {
                    largest.remove();
                }
                least = threshold();
            }
            seenRanges.set(rangeOf(rows, row));
        }
        return states.accept(Batches.keep(rows, kept, count));
    }

    private int rangeOf(Batch rows, int row) {
        return step.byPlace() ? (int) ((LongVector) rows.column(0)).values()[row] / step.placesInRange() : 0;
    }

    /** Of the key, with all its places. It may err low if it is at most {@code least}. */
    private double sumOf(Batch rows, int row, double least) {
        double sum = sumOf(rows, row);
        return shared.most() > 1 && sum * shared.most() > least
                ? sum * shared.placesWithKeyOf((int) ((LongVector) rows.column(0)).values()[row])
                : sum;
    }

    /** A place whose own sum is no more than this need not be given to it at all. */
    public double negligible() {
        return step.placesInRange() == Integer.MAX_VALUE ? threshold() / shared.most() : Double.NEGATIVE_INFINITY;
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

        for (Batch rows : states.batches()) {
            for (int row = 0; row < rows.rows(); row++) {
                double sum = sumOf(rows, row, threshold);
                if (sum > threshold) {
                    keys.addFrom(rows.column(0), row);
                    ranges.addLong(rangeOf(rows, row));
                    excess.addDouble(sum - threshold);
                }
            }
        }
        seenRanges.stream().forEach(range -> {
            keys.addNull();
            ranges.addLong(range);
            excess.addDouble(threshold);
        });
        memory.close();
        pass(new Batch(keys.size(), List.of(keys.build(), ranges.build(), excess.build())));
        next.finish();
    }
}
