package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.core.expr.Expr;
import io.cutline.core.memory.Memory;
import io.cutline.exec.Engine;
import io.cutline.exec.Execution;
import io.cutline.exec.operator.ApplyOperator;
import io.cutline.exec.operator.BuildSide;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.HashBuilder;
import io.cutline.exec.operator.Sink;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.physical.PhysicalPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Runs the subqueries of a query that takes them row by row. Each run is planned afresh, with its outer values as constants. */
final class Routines {

    private record Held(List<Object> values, HashBuilder rows) {}

    private final Engine.Query query;
    private final Scans scans;
    private final JoinTasks tasks;
    private final Context context;
    private final Map<Integer, Held> held = new HashMap<>();
    private volatile Execution.Stats stats = Execution.Stats.NONE;

    Routines(Engine.Query query, Scans scans, JoinTasks tasks, Context context) {
        this.query = query;
        this.scans = scans;
        this.tasks = tasks;
        this.context = context;
    }

    Frame outermost() {
        return new Frame(Map.of(), new Batch(0, List.of()));
    }

    /** Of the runs that have ended. For any thread. */
    Execution.Stats stats() {
        return stats;
    }

    /** What one run knows of the queries around it. */
    final class Frame {
        /** By variable. */
        private final Map<Integer, Object> outerRow;

        private final Batch given;

        private Frame(Map<Integer, Object> outerRow, Batch given) {
            this.outerRow = outerRow;
            this.given = given;
        }

        Batch given() {
            return given;
        }

        ApplyOperator.Subquery subquery(Plan.Apply.Call call) {
            return new ApplyOperator.Subquery() {

                @Override
                public void runForOne(List<Object> values, Sink out) {
                    Map<Integer, Object> row = new HashMap<>();
                    call.variables().forEach(variable -> row.put(variable, values.get(row.size())));
                    new Frame(row, given).run(call.forOne(), out);
                }

                @Override
                public void runForMany(Batch rows, Sink out) {
                    new Frame(Map.of(), rows).run(call.forMany().orElseThrow(), out);
                }
            };
        }

        BuildSide rowsOf(Plan.Held wanted) {
            List<Object> values = Lists.map(wanted.variables(), this::valueOf);
            Held known = held.get(wanted.routine());
            if (known != null && known.values().equals(values)) {
                return known.rows().table();
            } else if (known != null) {
                held.remove(wanted.routine()).rows().close();
            }
            HashBuilder rows = new HashBuilder(wanted.types(), List.of(), context);
            try {
                run(wanted.routine(), rows);
            } catch (RuntimeException e) {
                rows.close();
                throw e;
            }
            held.put(wanted.routine(), new Held(values, rows));
            return rows.table();
        }

        private Object valueOf(int variable) {
            if (!outerRow.containsKey(variable)) {
                throw new IllegalStateException("a variable is read where it is not produced");
            }
            return outerRow.get(variable);
        }

        /** It leaves nothing behind but its statistics, since there may be millions of runs. */
        private void run(int routine, Sink out) {
            context.checkpoint().run();
            Plan plan = ((Plan.With) query.plan()).routines().get(routine);
            Memory memory = context.memory().part();
            Scans own = scans.apart(memory);
            try (memory) {
                Function<PhysicalPlan, PipelineRunner> runners = each -> new PipelineRunner(
                                each, own, tasks, memory, context.spill().orElseThrow(), context.checkpoint())
                        .within(this);
                Subqueries constants = new Subqueries(query, plan, own, memory, runners);
                constants.setOuterRow(wanted -> new Expr.Literal(wanted.type(), valueOf(wanted.column())));
                constants.plan();
                PipelineRunner.runPart(constants.replanner().orElseThrow(), runners, out);
            } finally {
                stats = stats.plus(own.stats(0));
            }
        }
    }
}
