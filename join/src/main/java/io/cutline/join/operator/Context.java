package io.cutline.join.operator;

import io.cutline.core.data.Batch;
import io.cutline.join.spill.Run;
import io.cutline.join.spill.Spill;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * What operators need of the thread that runs them.
 *
 * @param checkpoint run every few thousand rows. It throws if the work is cancelled, and lets other queries take a turn
 * @param tables the driving sides of joins, by number
 * @param spill absent on a worker, which sends a page when it holds too much
 */
public record Context(Memory memory, Runnable checkpoint, IntFunction<Table> tables, Optional<Spill> spill) {
    /** The same, with a {@link Memory#part} of this one's memory. */
    public Context part() {
        return new Context(memory.part(), checkpoint, tables, spill);
    }

    /** Whether this much is too little to be worth spilling. */
    boolean isTrifling(long bytes) {
        return bytes <= spill.orElseThrow().leastBytes();
    }

    /** Starts the steps, each feeding the next, and gives the first. */
    public Sink open(List<Step> steps, Sink last) {
        Sink sink = last;
        for (Step step : steps.reversed()) {
            sink = switch (step) {
                case Step.Filter filter -> new Filtering(filter, sink);
                case Step.Project project -> new Projecting(project, sink);
                case Step.Hash _ -> new Hashing(sink);
                case Step.Probe probe ->
                    switch (tables.apply(probe.table())) {
                        case JoinTable table -> new Joining(probe, table, this, sink);
                        case SpilledTable table -> new SpilledJoining(probe, table, this, sink);
                    };
                case Step.Aggregate aggregate -> new Aggregating(aggregate, this, sink);
                case Step.Sort sort when sort.keys().isEmpty() -> new Limiting(new Step.Limit(0, sort.keep()), sink);
                case Step.Sort sort -> new Sorting(sort, this, sink);
                case Step.Limit limit -> new Limiting(limit, sink);
                case Step.GroupLimit limit -> new GroupLimiting(limit, sink);
            };
        }
        return sink;
    }

    /** Hands on rows in batches of the usual size, and says whether more are wanted. */
    public boolean emit(Batch rows, Sink sink) {
        for (int from = 0; from < rows.rows(); from += Batch.TARGET_ROWS) {
            checkpoint.run();
            if (!sink.accept(Batches.slice(rows, from, Math.min(rows.rows(), from + Batch.TARGET_ROWS)))) {
                return false;
            }
        }
        return true;
    }

    boolean emit(Run run, Sink sink) {
        for (int block = 0; block < run.blocks(); block++) {
            if (!emit(run.read(block), sink)) {
                return false;
            }
        }
        return true;
    }
}
