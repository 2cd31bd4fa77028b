package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.Memory;
import io.cutline.plan.physical.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Window functions. It holds rows until their partition has ended, and then works on all the whole partitions that it has at once. */
final class WindowOperator extends Operator {
    /** For the copy that makes one batch of many, which shares their texts. */
    private static final int COPIED_BYTES_PER_VALUE = 9;

    /** Up to so many rows, it looks for settled ones after each batch. Beyond that, each time that the rows have doubled. */
    private static final int FEW_ROWS = 256;

    private final Step.Window step;
    private final Context context;
    private final RowCollector held;

    /** Rows that nothing has sorted may be those of an endless recursion. So each is handed on once its values are settled. */
    private final boolean answersEarly;

    private boolean wanted = true;

    /** Of the rows that are held, those that have been handed on. */
    private int passedOn;

    private long nextLook;

    WindowOperator(Step.Window step, Context context, Sink next) {
        super(next);
        this.step = step;
        this.context = context.part();
        held = new RowCollector(this.context.memory());
        answersEarly = step.partition().isEmpty()
                && step.order().isEmpty()
                && step.calls().stream().allMatch(WindowFunction::mayAnswerEarly);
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
            flush(true);
        }
        held.accept(rows.slice(start, rows.rows()));
        if (answersEarly && held.rows() >= nextLook) {
            nextLook = held.rows() < FEW_ROWS ? 0 : 2L * held.rows();
            flush(false);
        }
        return wanted;
    }

    private void flush(boolean areWhole) {
        context.memory()
                .add((long) held.rows() * (COPIED_BYTES_PER_VALUE * step.types().size() + WindowRows.BYTES_PER_ROW));
        WindowRows rows = new WindowRows(held.drain(step.types()), step, context.checkpoint());
        List<WindowFunction> functions = step.calls().stream()
                .map(call -> new WindowFunction(call, rows, context))
                .toList();
        int size = areWhole
                ? rows.batch().rows()
                : passedOn
                        + (int) IntStream.range(passedOn, rows.batch().rows())
                                .takeWhile(row -> functions.stream().allMatch(function -> function.isSettled(row)))
                                .count();
        for (int from = passedOn, to; from < size && wanted; from = to) {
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
        if (!areWhole) {
            passedOn = size;
            held.accept(rows.batch());
        }
    }

    @Override
    public void finish() {
        if (wanted && held.rows() > passedOn) {
            flush(true);
        }
        context.memory().close();
        next.finish();
    }

    @Override
    public Object bound() {
        return null;
    }
}
