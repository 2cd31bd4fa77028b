package io.cutline.exec.coordinator;

import io.cutline.core.memory.Memory;
import io.cutline.exec.operator.Branch;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.Filling;
import io.cutline.exec.operator.Sink;
import io.cutline.exec.operator.Table;
import io.cutline.exec.spill.Spill;
import io.cutline.plan.physical.Division;
import io.cutline.plan.physical.Flow;
import io.cutline.plan.physical.Shortlist;
import io.cutline.plan.physical.Step;
import io.cutline.plan.physical.Strategy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs the flows of one strategy, and fills each table when it is first needed. For the query's own thread. */
final class Flows {

    private final Strategy strategy;
    private final Scans scans;
    private final Shares shares;
    private final Context context;
    private final Map<Integer, Filling> filled = new HashMap<>();

    Flows(Strategy strategy, Scans scans, Shares shares, Memory memory, Spill spill, Runnable checkpoint) {
        this.strategy = strategy;
        this.scans = scans;
        this.shares = shares;
        context = new Context(memory, checkpoint, this::table, Optional.of(spill));
    }

    void run(Flow flow, Sink out) {
        shares.divide(strategy, flow).ifPresentOrElse(division -> runDivided(division, out), () -> runWhole(flow, out));
        for (Step step : flow.steps()) {
            if (step instanceof Step.Probe probe && filled.containsKey(probe.table())) {
                filled.remove(probe.table()).close();
            }
        }
    }

    /** Runs a flow with these rows as one of its tables. */
    void runWith(int table, Filling rows, Flow flow, Sink out) {
        filled.put(table, rows);
        run(flow, out);
        filled.remove(table);
    }

    private void runDivided(Division division, Sink out) {
        Sink merge = context.open(division.merge(), out);
        Branch results = new Branch(merge);
        shares.run(division, context, results, share -> flowsOf(share).run(share.answer(), results));
        merge.finish();
    }

    private Flows flowsOf(Strategy other) {
        return new Flows(other, scans, shares, context.memory(), context.spill().orElseThrow(), context.checkpoint());
    }

    private void runWhole(Flow flow, Sink out) {
        List<Step> steps = flow.steps();
        int barren = lastBarrenJoin(steps);
        if (barren >= 0) {
            context.open(steps.subList(barren, steps.size()), out).finish();
        } else if (flow.source() instanceof Flow.Scan scan) {
            scans.run(scan, List.of(), EarlyAggregate.rewrite(steps, strategy, this::table), context, out);
        } else {
            Sink sink = context.open(steps, out);
            feed(flow.source(), sink);
            sink.finish();
        }
    }

    /** The last join whose table has no keys and whose input therefore need not be read, or -1. */
    private int lastBarrenJoin(List<Step> steps) {
        for (int i = steps.size() - 1; i >= 0; i--) {
            if (steps.get(i) instanceof Step.Probe probe
                    && !table(probe.table()).mayMatch()
                    && !probe.keepsUnmatchedInput()) {
                return i;
            }
        }
        return -1;
    }

    private void feed(Flow.Source source, Sink sink) {
        switch (source) {
            case Flow.Values values -> context.emit(values.rows(), sink);
            case Flow.Replay replay -> table(replay.table()).replay(context, sink);
            case Flow.Union union -> {
                Branch branch = new Branch(sink);
                for (int i = 0; i < union.inputs().size() && branch.wanted(); i++) {
                    run(union.inputs().get(i), branch);
                }
            }
            case Shortlist shortlist -> {
                if (!new ShortlistRun(shortlist, strategy, this, scans, context).answer(sink)) {
                    run(shortlist.whole(), new Branch(sink));
                }
            }
            case Flow.Scan _ -> throw new IllegalArgumentException("a scan takes its steps with it");
        }
    }

    private Table table(int number) {
        if (!filled.containsKey(number)) {
            Strategy.Table table = strategy.tables().get(number);
            Filling filling = new Filling(table.types(), table.keys(), context);
            run(table.flow(), filling);
            filled.put(number, filling);
        }
        return filled.get(number).table();
    }
}
