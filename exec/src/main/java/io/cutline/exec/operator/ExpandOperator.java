package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Pairing;
import io.cutline.core.data.Type;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.expr.eval.Scratch;
import io.cutline.core.expr.eval.SetFunctions;
import io.cutline.core.expr.value.ValueBudget;
import io.cutline.core.memory.Reservation;
import io.cutline.plan.physical.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Repeats each row for the values of functions such as {@code unnest}. It holds one batch of them, however many a row gives. */
final class ExpandOperator extends Operator implements ValueBudget {
    private final List<Expr.Call> calls;
    private final Context context;
    private final Scratch scratch;
    private final Reservation reservation;
    private final List<Evaluator> args = new ArrayList<>();

    /** For each row that is yet to be handed on, its input row and its new columns. */
    private final int[] sources;

    private final VectorBuilder[] added;
    private int count;
    private long addedBytes;

    ExpandOperator(Step.Expand step, Context context, Sink next) {
        super(next);
        this.context = context;
        calls = step.calls();
        scratch = new Scratch(context.account());
        reservation = new Reservation(context.account());
        calls.forEach(call -> call.args().forEach(arg -> args.add(Evaluator.compile(arg))));
        sources = new int[Batch.targetRows(calls.size())];
        added = new VectorBuilder[calls.size() + 1];
        startBatch();
    }

    @Override
    public boolean accept(Batch rows) {
        int[] done = {0};
        try (reservation) {
            return Evaluator.project(args, rows, scratch, values -> {
                int from = done[0];
                done[0] += values.rows();
                return expand(rows.slice(from, done[0]), values);
            });
        }
    }

    private boolean expand(Batch rows, Batch values) {
        int most = Math.min(sources.length, Batch.targetRows(rows.columns().size() + added.length));
        for (int row = 0; row < rows.rows(); row++) {
            List<Iterator<?>> sets = setsOf(values.row(row));
            for (long number = 1; anyHasNext(sets); number++) {
                for (int call = 0; call < sets.size(); call++) {
                    Object value = sets.get(call).hasNext() ? sets.get(call).next() : null;
                    addedBytes += ObjectVector.widthOf(value);
                    added[call].add(value);
                }
                cover(0);
                added[sets.size()].addLong(number);
                sources[count++] = row;
                if ((count == most || addedBytes > Batch.TARGET_BYTES) && !flush(rows)) {
                    return false;
                }
            }
        }
        return flush(rows);
    }

    private List<Iterator<?>> setsOf(List<Object> values) {
        List<Iterator<?>> sets = new ArrayList<>(calls.size());
        List<Object> firsts = new ArrayList<>(calls.size());
        int from = 0;
        for (Expr.Call call : calls) {
            firsts.add(values.get(from));
            sets.add(SetFunctions.of(
                    call.op(), values.subList(from, from + call.args().size()), this));
            from += call.args().size();
        }
        if (sets.size() > 1) {
            Pairing.requireInStep(firsts);
        }
        return sets;
    }

    private static boolean anyHasNext(List<Iterator<?>> sets) {
        for (Iterator<?> set : sets) {
            if (set.hasNext()) {
                return true;
            }
        }
        return false;
    }

    private boolean flush(Batch rows) {
        context.checkpoint().run();
        Batch batch = Batches.beside(
                rows.gather(sources, count),
                new Batch(count, Stream.of(added).map(VectorBuilder::build).toList()));
        startBatch();
        return pass(batch);
    }

    private void startBatch() {
        Arrays.setAll(
                added, i -> new VectorBuilder(i < calls.size() ? calls.get(i).type() : Type.BIGINT, 8));
        count = 0;
        addedBytes = 0;
    }

    @Override
    public void cover(long bytes) {
        reservation.cover(addedBytes + bytes);
    }

    @Override
    public Object bound() {
        return null;
    }
}
