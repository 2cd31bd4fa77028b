package io.cutline.join;

import io.cutline.core.data.Batch;
import io.cutline.join.operator.Context;
import io.cutline.join.operator.Gathering;
import io.cutline.join.operator.JoinTable;
import io.cutline.join.operator.Memory;
import io.cutline.join.operator.Sink;
import io.cutline.join.operator.Step;
import io.cutline.join.strategy.Flow;
import io.cutline.join.strategy.Strategy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs the flows of one strategy, and fills each table when it is first needed. For the query's own thread. */
final class Flows {
    private record Filled(JoinTable table, Memory memory) {}

    private final Strategy strategy;
    private final Scans scans;
    private final Context context;
    private final Map<Integer, Filled> filled = new HashMap<>();

    Flows(Strategy strategy, Scans scans, Memory memory, Control control) {
        this.strategy = strategy;
        this.scans = scans;
        context = new Context(memory, control::checkpoint, this::table);
    }

    void run(Flow flow, Sink out) {
        List<Step> steps = flow.steps();
        int barren = lastBarrenJoin(steps);
        if (barren >= 0) {
            context.open(steps.subList(barren, steps.size()), out).finish();
        } else if (flow.source() instanceof Flow.Scan scan) {
            scans.run(scan, steps, context, out);
        } else {
            Sink sink = context.open(steps, out);
            feed(flow.source(), sink);
            sink.finish();
        }
        for (Step step : steps) {
            if (step instanceof Step.Probe probe && filled.containsKey(probe.table())) {
                filled.remove(probe.table()).memory().close();
            }
        }
    }

    /** The last join whose table has no keys and whose input therefore need not be read, or -1. */
    private int lastBarrenJoin(List<Step> steps) {
        for (int i = steps.size() - 1; i >= 0; i--) {
            if (steps.get(i) instanceof Step.Probe probe
                    && table(probe.table()).keyCount() == 0
                    && !probe.keepsUnmatchedInput()) {
                return i;
            }
        }
        return -1;
    }

    private void feed(Flow.Source source, Sink sink) {
        switch (source) {
            case Flow.Values values -> context.emit(values.rows(), sink);
            case Flow.Replay replay -> context.emit(table(replay.table()).rows(), sink);
            case Flow.Union union -> {
                Branch branch = new Branch(sink);
                for (int i = 0; i < union.inputs().size() && branch.wanted; i++) {
                    run(union.inputs().get(i), branch);
                }
            }
            case Flow.Scan _ -> throw new IllegalArgumentException("a scan takes its steps with it");
        }
    }

    private JoinTable table(int number) {
        if (!filled.containsKey(number)) {
            Strategy.Table table = strategy.tables().get(number);
            Memory memory = context.memory().part();
            Gathering rows = new Gathering(memory);
            run(table.flow(), rows);
            Context own = new Context(memory, context.checkpoint(), context.tables());
            filled.put(number, new Filled(JoinTable.of(rows.drain(table.types()), table.keys(), own), memory));
        }
        return filled.get(number).table();
    }

    /** One input of a union, whose end is not the end of the union. */
    private static final class Branch implements Sink {
        private final Sink union;
        private boolean wanted = true;

        Branch(Sink union) {
            this.union = union;
        }

        @Override
        public boolean accept(Batch rows) {
            wanted = union.accept(rows);
            return wanted;
        }
    }
}
