package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.memory.Reservation;
import io.cutline.exec.spill.Spill;
import io.cutline.exec.spill.SpillRun;
import io.cutline.plan.physical.Step;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * What operators need of the thread that runs them.
 *
 * @param checkpoint run every few thousand rows. It throws if the work is cancelled, and lets other queries take a turn
 * @param tables the build sides of joins, by number
 * @param spill absent on a worker, which sends a page when it holds too much
 */
public record Context(Memory memory, Runnable checkpoint, IntFunction<BuildSide> tables, Optional<Spill> spill) {
    /** The same, with a {@link Memory#part} of this one's memory. */
    public Context part() {
        return new Context(memory.part(), checkpoint, tables, spill);
    }

    /** The same, with these in the place of some tables. */
    public Context withTables(Map<Integer, ? extends BuildSide> others) {
        IntFunction<BuildSide> both = number -> others.containsKey(number) ? others.get(number) : tables.apply(number);
        return new Context(memory, checkpoint, both, spill);
    }

    /** For work on wide values, which takes so long that each of its charges is a checkpoint too. */
    public MemoryAccount account(Memory charged) {
        return bytes -> {
            if (bytes > 0) {
                checkpoint.run();
            }
            charged.add(bytes);
        };
    }

    MemoryAccount account() {
        return account(memory);
    }

    /** Whether this much is too little to be worth spilling. */
    boolean isTrifling(long bytes) {
        return bytes <= spill.orElseThrow().leastBytes();
    }

    /** Starts the steps, each feeding the next, and gives the first. */
    public Sink open(List<Step> steps, Sink last) {
        return open(steps, false, last);
    }

    /** The same, for an input that may be open: one that ends only when no more of it is wanted. */
    public Sink open(List<Step> steps, boolean openInput, Sink last) {
        Sink sink = last;
        for (int at = steps.size() - 1; at >= 0; at--) {
            Step step = steps.get(at);
            boolean isLast = at == steps.size() - 1;
            Step following = isLast ? null : steps.get(at + 1);
            sink = switch (step) {
                case Step.Filter filter -> new FilterOperator(filter, this, sink);
                case Step.Project project -> new ProjectOperator(project, this, sink);
                case Step.Hash _ -> new HashOperator(sink);
                case Step.KeyAtPlace key -> new KeyAtPlaceOperator(key, (JoinTable) tables.apply(key.table()), sink);
                case Step.DistinctPlaces places -> new DistinctPlacesOperator(places, this, sink);
                case Step.LargestGroups groups -> LargestGroupsOperator.open(groups, this, sink);
                case Step.Probe probe ->
                    switch (tables.apply(probe.table())) {
                        case InMemoryTable table -> new HashJoinOperator(probe, table, this, sink);
                        case SpilledTable table -> new SpilledJoinOperator(probe, table, openInput, this, sink);
                    };
                case Step.Aggregate aggregate
                when spill.isEmpty() && isLast && aggregate.phase() == Step.Aggregate.Phase.PARTIAL ->
                    new AggregationOperator(aggregate, this, sink).repeatingGroups();
                case Step.Aggregate aggregate -> new AggregationOperator(aggregate, this, sink);
                case Step.Sort sort
                when sort.keys().isEmpty() -> new LimitOperator(new Step.Limit(0, sort.keep()), sink);
                case Step.Sort sort ->
                    GroupBestFilter.before(new SortOperator(sort, this, sink), sort, following, this);
                case Step.Limit limit -> new LimitOperator(limit, sink);
                case Step.GroupLimit limit -> new GroupLimitOperator(limit, sink);
                case Step.Expand expand -> new ExpandOperator(expand, this, sink);
                case Step.Window window -> new WindowOperator(window, this, sink);
                case Step.Rank rank -> new RankOperator(rank, sink);
            };
        }
        return sink;
    }

    /** Hands on rows in batches of the usual size, and says whether more are wanted. */
    public boolean emit(Batch rows, Sink sink) {
        int step = Batch.targetRows(rows.columns().size());
        for (int from = 0; from < rows.rows(); from += step) {
            checkpoint.run();
            if (!sink.accept(rows.slice(from, Math.min(rows.rows(), from + step)))) {
                return false;
            }
        }
        return true;
    }

    boolean emit(SpillRun run, Sink sink) {
        try (Reservation block = new Reservation(memory)) {
            block.cover(2 * run.largestBlockBytes());
            for (int i = 0; i < run.blocks(); i++) {
                if (!emit(run.read(i), sink)) {
                    return false;
                }
            }
            return true;
        }
    }
}
