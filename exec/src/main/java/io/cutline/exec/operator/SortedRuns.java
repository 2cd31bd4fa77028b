package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.RowOrder;
import io.cutline.core.knob.Knob;
import io.cutline.core.memory.Memory;
import io.cutline.exec.spill.Spill;
import io.cutline.exec.spill.SpillFile;
import io.cutline.exec.spill.SpillRun;
import io.cutline.plan.physical.Step;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;

/** Sorted runs on disk, and their merge. */
final class SortedRuns implements AutoCloseable {
    private static final Knob MOST_MERGED = new Knob("sorted_runs.most_merged", 64, 2);
    private static final long MOST_MERGED_BYTES = 16L * Batch.TARGET_BYTES;

    private final Step.Sort step;
    private final Context context;
    private final RowOrder order;
    private final long blockBytes;
    private final SpillFile file;
    private final Deque<SpillRun> runs = new ArrayDeque<>();

    SortedRuns(Step.Sort step, Context context) {
        this.step = step;
        this.context = context;
        order = new RowOrder(step.keys());
        Spill spill = context.spill().orElseThrow();
        blockBytes = spill.blockBytes();
        file = spill.newFile();
    }

    /** Takes the rows of one more run, which must come in order. */
    Sink newRun() {
        SpillRun run = file.newRun();
        runs.add(run);
        return rows -> {
            run.add(rows);
            return true;
        };
    }

    /** Hands on the rows that the sort keeps, in order. */
    void mergeInto(Sink sink) {
        long widest = runs.stream().mapToLong(SpillRun::largestBlockBytes).max().orElse(0);
        int atOnce = Math.clamp(MOST_MERGED_BYTES / Math.max(1, widest), 2, MOST_MERGED.value());
        int columns = step.types().size();
        int batchRows = Batch.targetRows(columns);
        while (runs.size() > atOnce) {
            // Each block costs three calls to the system in each pass, so these do not go by the size of operators'
            // batches.
            merge(atOnce, Math.clamp(blockBytes / Long.BYTES / columns, batchRows, Batch.TARGET_ROWS), newRun());
        }
        merge(runs.size(), batchRows, sink);
    }

    private void merge(int count, int batchRows, Sink sink) {
        PriorityQueue<Head> heads = new PriorityQueue<>((a, b) -> order.compare(a.rows, a.row, b.rows, b.row));
        try (Memory memory = context.memory().part()) {
            memory.set(runs.stream()
                    .limit(count)
                    .mapToLong(run -> Math.max(blockBytes, run.largestBlockBytes()))
                    .sum());
            Stream.generate(runs::removeFirst)
                    .limit(count)
                    .map(Head::new)
                    .filter(Head::advance)
                    .forEach(heads::add);
            long left = step.keep();
            boolean wanted = true;
            while (wanted && left > 0 && !heads.isEmpty()) {
                context.checkpoint().run();
                Batch rows = take(heads, (int) Math.min(left, batchRows));
                left -= rows.rows();
                wanted = sink.accept(rows);
            }
        }
    }

    private Batch take(PriorityQueue<Head> heads, int most) {
        List<VectorBuilder> columns =
                step.types().stream().map(type -> new VectorBuilder(type, most)).toList();
        int count = 0;
        for (long bytes = 0; count < most && bytes < Batch.TARGET_BYTES && !heads.isEmpty(); count++) {
            Head head = heads.remove();
            for (int i = 0; i < columns.size(); i++) {
                columns.get(i).addFrom(head.rows.column(i), head.row);
                if (head.rows.column(i) instanceof ObjectVector objects) {
                    bytes += ObjectVector.widthOf(objects.get(head.row));
                }
            }
            if (head.advance()) {
                heads.add(head);
            }
        }
        return new Batch(count, columns.stream().map(VectorBuilder::build).toList());
    }

    @Override
    public void close() {
        file.close();
    }

    /** A place in a run. It starts before the first row. */
    private static final class Head {
        private final SpillRun run;
        private int nextBlock;
        private Batch rows = new Batch(0, List.of());
        private int row = -1;

        Head(SpillRun run) {
            this.run = run;
        }

        /** False at the end. */
        boolean advance() {
            if (++row == rows.rows() && nextBlock < run.blocks()) {
                rows = run.read(nextBlock++);
                row = 0;
            }
            return row < rows.rows();
        }
    }
}
