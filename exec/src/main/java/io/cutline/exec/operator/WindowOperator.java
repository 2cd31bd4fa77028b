package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.Memory;
import io.cutline.plan.physical.Step;
import java.util.ArrayList;
import java.util.List;

/** Window functions. It holds rows until their partition has ended, and then works on all the whole partitions that it has at once. */
final class WindowOperator extends Operator {
    /** For the copy that makes one batch of many, which shares their texts. */
    private static final int COPIED_BYTES_PER_VALUE = 9;

    private final Step.Window step;
    private final Context context;
    private final RowCollector held;
    private boolean wanted = true;

    WindowOperator(Step.Window step, Context context, Sink next) {
        super(next);
        this.step = step;
        this.context = context.part();
        held = new RowCollector(this.context.memory());
    }

    @Override
    public boolean accept(Batch rows) {
        if (rows.rows() == 0) {
            return true;
        }
        int last = rows.rows() - 1;
        int start = last;
        while (start > 0 && Batches.same(step.partition(), rows, start - 1, rows, last)) {
            start--;
        }
        if (start > 0) {
            held.accept(rows.slice(0, start));
        }
        if (held.rows() > 0
                && !Batches.same(
                        step.partition(),
                        held.batches().getLast(),
                        held.batches().getLast().rows() - 1,
                        rows,
                        last)) {
            flush();
        }
        held.accept(rows.slice(start, rows.rows()));
        return wanted;
    }

    private void flush() {
        context.memory()
                .add((long) held.rows() * (COPIED_BYTES_PER_VALUE * step.types().size() + WindowRows.BYTES_PER_ROW));
        WindowRows rows = new WindowRows(held.drain(step.types()), step, context.checkpoint());
        List<WindowFunction> functions = step.calls().stream()
                .map(call -> new WindowFunction(call, rows, context))
                .toList();
        int size = rows.batch().rows();
        for (int from = 0, to; from < size && wanted; from = to) {
            context.checkpoint().run();
            to = Math.min(size, from + Batch.targetRows(step.types().size() + functions.size()));
            for (WindowFunction function : functions) {
                to = function.endOfBatch(from, to);
            }
            List<Vector> columns = new ArrayList<>(rows.batch().slice(from, to).columns());
            try (Memory results = context.memory().part()) {
                for (WindowFunction function : functions) {
                    columns.add(function.values(from, to, results));
                }
                wanted = next.accept(new Batch(to - from, columns));
            }
        }
        context.memory().set(0);
    }

    @Override
    public void finish() {
        if (wanted && held.rows() > 0) {
            flush();
        }
        context.memory().close();
        next.finish();
    }

    @Override
    public Object bound() {
        return null;
    }
}
