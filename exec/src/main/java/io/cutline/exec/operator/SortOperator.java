package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.expr.RowOrder;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.value.AbbreviatedKeys;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.Memory;
import io.cutline.plan.physical.Step;
import java.util.Arrays;
import org.apache.lucene.util.IntroSelector;
import org.apache.lucene.util.IntroSorter;

/**
 * ORDER BY. Under a limit it trims its buffer to the best rows whenever that has grown by a quarter, and lets in only
 * rows that beat the worst of them. A buffer that outgrows memory becomes a sorted run on disk.
 */
final class SortOperator extends Operator {
    private static final int COMPARISONS_PER_CHECKPOINT = 1 << 14;
    private static final Knob RADIX_SORTED_ROWS = new Knob("sort_operator.radix_sorted_rows", 256, 2);

    private final Step.Sort step;
    private final Context context;
    private final RowOrder order;
    private final Memory memory;
    private final RowCollector buffer;
    /** Room for the copy that sorting makes of the buffer. */
    private final Memory copy;
    /** Null while the rows fit. */
    private SortedRuns spilled;
    /** The last row that is wanted, or null until there are enough. */
    private Batch worst;

    private int comparisons;

    SortOperator(Step.Sort step, Context context, Sink next) {
        super(next);
        this.step = step;
        this.context = context;
        order = new RowOrder(step.keys());
        memory = context.memory().part();
        buffer = new RowCollector(memory);
        copy = context.memory().part();
    }

    @Override
    public boolean accept(Batch rows) {
        Batch promising = worst == null ? rows : beforeWorst(rows);
        if (promising.rows() > 0) {
            promising.spelled().split(2L * Batch.TARGET_BYTES).forEach(this::add);
        }
        return true;
    }

    private void add(Batch rows) {
        buffer.accept(rows);
        if (buffer.rows() - step.keep() >= (worst == null ? 0 : step.keep() / 4)) {
            trim();
        }
        if (context.spill().isPresent() && !copy.trySet(memory.used())) {
            spill();
        }
    }

    @Override
    public Object bound() {
        return worst == null
                ? null
                : worst.column(step.keys().getFirst().column()).get(0);
    }

    private Batch beforeWorst(Batch rows) {
        int[] kept = new int[rows.rows()];
        int count = 0;
        for (int row = 0; row < kept.length; row++) {
            if (order.compare(rows, row, worst, 0) < 0) {
                kept[count++] = row;
            }
        }
        return Batches.keep(rows, kept, count);
    }

    private void trim() {
        int keep = Math.toIntExact(step.keep());
        Ranking ranking = new Ranking(buffer.drain(step.types()));
        ranking.select(0, ranking.positions.length, keep - 1);
        Batch best = ranking.rows.gather(ranking.positions, keep);
        worst = best.slice(keep - 1, keep);
        memory.set(0);
        buffer.accept(best);
    }

    private void spill() {
        if (spilled == null) {
            spilled = new SortedRuns(step, context);
        }
        emitBuffer(spilled.newRun());
    }

    @Override
    public void finish() {
        if (spilled == null) {
            emitBuffer(next);
        } else {
            spill();
            spilled.mergeInto(next);
            spilled.close();
        }
        next.finish();
    }

    private void emitBuffer(Sink sink) {
        Ranking ranking = new Ranking(buffer.drain(step.types()));
        ranking.sort();
        int count = (int) Math.min(step.keep(), ranking.positions.length);
        boolean wanted = true;
        int most = Batch.targetRows(step.types().size());
        for (int from = 0; from < count && wanted; from += most) {
            context.checkpoint().run();
            int[] picked = Arrays.copyOfRange(ranking.positions, from, Math.min(count, from + most));
            wanted = sink.accept(ranking.rows.gather(picked, picked.length));
        }
        memory.set(0);
        copy.set(0);
    }

    /** Orders the positions of rows, and leaves the rows where they are. */
    private final class Ranking extends IntroSelector {
        private final Batch rows;
        private final int[] positions;

        /** Of the first sort key, beside each position. */
        private final long[] keys;

        private int pivot;
        private long pivotKey;

        Ranking(Batch rows) {
            this.rows = rows;
            positions = Batches.range(0, rows.rows());
            SortKey first = step.keys().getFirst();
            keys = AbbreviatedKeys.inOrder(rows.column(first.column()), first);
        }

        @Override
        protected void setPivot(int i) {
            pivot = positions[i];
            pivotKey = keys[i];
        }

        @Override
        protected int comparePivot(int j) {
            if (++comparisons % COMPARISONS_PER_CHECKPOINT == 0) {
                context.checkpoint().run();
            }
            return pivotKey != keys[j]
                    ? Long.compare(pivotKey, keys[j])
                    : order.compare(rows, pivot, rows, positions[j]);
        }

        @Override
        protected void swap(int i, int j) {
            int held = positions[i];
            positions[i] = positions[j];
            positions[j] = held;
            long key = keys[i];
            keys[i] = keys[j];
            keys[j] = key;
        }

        void sort() {
            var sorter = new IntroSorter() {
                @Override
                protected void setPivot(int i) {
                    Ranking.this.setPivot(i);
                }

                @Override
                protected int comparePivot(int j) {
                    return Ranking.this.comparePivot(j);
                }

                @Override
                protected void swap(int i, int j) {
                    Ranking.this.swap(i, j);
                }
            };
            if (keys.length < RADIX_SORTED_ROWS.value()) {
                sorter.sort(0, keys.length);
                return;
            }
            AbbreviatedKeys.sort(keys, positions, context.checkpoint());
            for (int from = 0, to = 1; from < Math.min(keys.length, step.keep()); to++) {
                if (to == keys.length || keys[to] != keys[from]) {
                    sorter.sort(from, to);
                    from = to;
                }
            }
        }
    }
}
