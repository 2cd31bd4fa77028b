package io.cutline.exec.coordinator;

import io.cutline.core.data.Batch;
import io.cutline.core.memory.Memory;
import io.cutline.exec.operator.ApplyOperator;
import io.cutline.exec.operator.Branch;
import io.cutline.exec.operator.BuildSide;
import io.cutline.exec.operator.ConciseTable;
import io.cutline.exec.operator.Context;
import io.cutline.exec.operator.HashBuilder;
import io.cutline.exec.operator.NewRows;
import io.cutline.exec.operator.Sink;
import io.cutline.exec.spill.Spill;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.physical.JoinMethod;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.Pipeline;
import io.cutline.plan.physical.Replanner;
import io.cutline.plan.physical.Step;
import io.cutline.plan.physical.TopNPushdown;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Runs the pipelines of one physical plan, and fills each table when it is first needed. For the query's own thread. */
final class PipelineRunner {

    /** What the query keeps of each scan that it has run, for its statistics. */
    private static final long BYTES_PER_REPORT = 16 << 10;

    /** Hears of tables as they fill, and may throw to end the run. */
    interface Observer {
        Observer NONE = (_, _, _) -> {};

        void observe(int table, long rows, boolean complete);

        /** A join by numbers has been declined. */
        default void declined() {}
    }

    private final PhysicalPlan physicalPlan;
    private final Scans scans;
    private final JoinTasks tasks;
    private final Context context;
    private final Map<Integer, HashBuilder> filled = new HashMap<>();
    private Observer observer = Observer.NONE;
    private Optional<Routines.Frame> frame = Optional.empty();

    PipelineRunner(
            PhysicalPlan physicalPlan, Scans scans, JoinTasks tasks, Memory memory, Spill spill, Runnable checkpoint) {
        this.physicalPlan = physicalPlan;
        this.scans = scans;
        this.tasks = tasks;
        context = new Context(memory, checkpoint, this::table, Optional.of(spill));
    }

    /** For a plan that may call routines. */
    PipelineRunner within(Routines.Frame its) {
        frame = Optional.of(its);
        return this;
    }

    /** Runs a plan that is part of a larger query. It is planned again only if a recursion, which may be endless, outgrows its table. */
    static void runPart(Replanner planner, Function<PhysicalPlan, PipelineRunner> runners, Sink out) {
        boolean[] answering = {false};
        Sink watched = rows -> {
            answering[0] = true;
            return out.accept(rows);
        };
        if (planner.current().tables().stream().noneMatch(PipelineRunner::isOfRecursion)) {
            runners.apply(planner.current()).run(planner.current().answer(), out);
            return;
        }
        for (PipelineRunner runner = runners.apply(planner.current()); ; ) {
            runner.reportTo((table, rows, complete) -> {
                if (!answering[0] && !complete && planner.observe(table, rows, false)) {
                    throw new PlanChanged();
                }
            });
            try {
                runner.run(planner.current().answer(), watched);
                break;
            } catch (PlanChanged e) {
                if (runner.physicalPlan.equals(planner.current())) {
                    // It is the plan around this one that has changed.
                    throw e;
                }
                PipelineRunner last = runner;
                runner = runners.apply(planner.current());
                runner.adopt(last);
            }
        }
        out.finish();
    }

    private static boolean isOfRecursion(PhysicalPlan.Table table) {
        return table.pipeline().source() instanceof Pipeline.Recursion;
    }

    void reportTo(Observer other) {
        observer = other;
    }

    /**
     * Takes over the tables that another runner has filled, as far as the two plans agree from the start, and frees the rest. A table
     * depends only on those before it, so it comes with all that its rows were filtered by.
     */
    void adopt(PipelineRunner other) {
        List<PhysicalPlan.Table> ours = physicalPlan.tables();
        List<PhysicalPlan.Table> theirs = other.physicalPlan.tables();
        for (int i = 0; i < Math.min(ours.size(), theirs.size()) && ours.get(i).isFilledAs(theirs.get(i)); i++) {
            if (other.filled.containsKey(i)) {
                filled.put(i, other.filled.remove(i));
            }
        }
        other.filled.values().forEach(HashBuilder::close);
    }

    void run(Pipeline pipeline, Sink out) {
        run(pipeline, Scans.Reader.PLAIN, out);
    }

    void run(Pipeline pipeline, Scans.Reader reader, Sink out) {
        run(pipeline, reader, _ -> true, out);
    }

    /** Gives the sink all the pipeline's rows by the first of these methods that can, and finishes it. */
    void run(Pipeline pipeline, Scans.Reader reader, Predicate<JoinMethod> methods, Sink out) {
        List<Step> steps = pipeline.steps();
        // Tasks, top groups and a second thread would not wait to see whether their rows are wanted, and might fail on
        // them.
        int firstGate = 0;
        while (firstGate < steps.size() && !isGate(steps.get(firstGate))) {
            firstGate++;
        }
        Optional<List<Step>> shut = stepsFromEmptyJoin(steps.subList(firstGate, steps.size()));
        if (shut.isPresent()) {
            context.open(shut.get(), out).finish();
        } else {
            JoinOffers offers = new JoinOffers(this, pipeline, reader);
            new JoinDriver(scans)
                    .run(method -> methods.test(method) ? offers.of(method) : Optional.empty(), observer, context, out);
        }
        freeTablesOf(steps);
    }

    PhysicalPlan plan() {
        return physicalPlan;
    }

    Scans scans() {
        return scans;
    }

    JoinTasks tasks() {
        return tasks;
    }

    Context context() {
        return context;
    }

    Observer observer() {
        return observer;
    }

    /** A table that was not filled may have gone by numbers, or been tried so, and that fills those that it joins. */
    void freeTablesOf(List<Step> steps) {
        for (Step step : steps) {
            if (step instanceof Step.Probe probe) {
                if (filled.containsKey(probe.table())) {
                    filled.remove(probe.table()).close();
                } else {
                    freeTablesOf(
                            physicalPlan.tables().get(probe.table()).pipeline().steps());
                }
            }
        }
    }

    private static boolean isGate(Step step) {
        return step instanceof Step.Probe probe
                && probe.kind() == Plan.Join.Kind.SEMI
                && probe.keys().isEmpty();
    }

    /** Runs a pipeline with these rows as one of its tables. */
    void runWith(int table, HashBuilder rows, Pipeline pipeline, Sink out) {
        // What is filled meanwhile holds only for these rows, so no other plan may take it over.
        Observer paused = observer;
        observer = Observer.NONE;
        filled.put(table, rows);
        run(pipeline, out);
        observer = paused;
        filled.remove(table);
    }

    PipelineRunner pipelinesOf(PhysicalPlan other) {
        return new PipelineRunner(
                other, scans, tasks, context.memory(), context.spill().orElseThrow(), context.checkpoint());
    }

    /** The method that can run any pipeline. */
    void runByKeys(Pipeline pipeline, Scans.Reader reader, Sink out) {
        List<Step> steps = pipeline.steps();
        if (pipeline.source() instanceof Pipeline.Scan scan) {
            scans.run(
                    scan,
                    List.of(),
                    EarlyAggregate.rewrite(BoundBuckets.limitEarly(steps, context), physicalPlan, context, scans),
                    context,
                    reader,
                    out);
        } else {
            Sink sink = context.open(steps, mayBeEndless(pipeline), out);
            feed(pipeline.source(), sink);
            sink.finish();
        }
    }

    private static boolean mayBeEndless(Pipeline pipeline) {
        return switch (pipeline.source()) {
            case Pipeline.Recursion _ -> true;
            case Pipeline.Union union -> union.inputs().stream().anyMatch(PipelineRunner::mayBeEndless);
            case Pipeline.Apply apply -> mayBeEndless(apply.input());
            default -> false;
        };
    }

    /** A large table that is only looked up needs no other, so it is filled while the first join's is. */
    void fillSideBySide(List<Step> steps) {
        if (!Lists.any(steps, step -> step instanceof Step.Probe probe && probe.isLookup())) {
            return;
        }
        List<Step.Probe> probes = steps.stream()
                .flatMap(step -> step instanceof Step.Probe probe ? Stream.of(probe) : Stream.empty())
                .filter(probe -> !filled.containsKey(probe.table()))
                .toList();
        OptionalInt lookedUp = probes.stream()
                .skip(1)
                .filter(Step.Probe::isLookup)
                .mapToInt(Step.Probe::table)
                .filter(table -> physicalPlan.tables().get(table).pipeline().needsNoTable())
                .findFirst();
        lookedUp.ifPresent(number -> {
            Map<Integer, HashBuilder> aside = new ConcurrentHashMap<>();
            try {
                scans.sideBySide(
                        checkpoint -> {
                            var runner = new PipelineRunner(
                                    physicalPlan,
                                    scans,
                                    tasks,
                                    context.memory(),
                                    context.spill().orElseThrow(),
                                    checkpoint);
                            runner.table(number);
                            aside.putAll(runner.filled);
                        },
                        () -> table(probes.getFirst().table()));
            } finally {
                filled.putAll(aside);
            }
        });
    }

    /** The steps from the last join whose table has no keys, and whose input therefore need not be read. */
    Optional<List<Step>> stepsFromEmptyJoin(List<Step> steps) {
        for (int i = steps.size() - 1; i >= 0; i--) {
            if (steps.get(i) instanceof Step.Probe probe
                    && !table(probe.table()).mayMatch()
                    && !probe.keepsUnmatchedInput()) {
                return Optional.of(steps.subList(i, steps.size()));
            }
        }
        return Optional.empty();
    }

    private void feed(Pipeline.Source source, Sink sink) {
        switch (source) {
            case Pipeline.Values values -> context.emit(values.rows(), sink);
            case Pipeline.Replay replay -> table(replay.table()).replay(context, sink);
            case Pipeline.Union union -> {
                Branch branch = new Branch(sink);
                for (int i = 0; i < union.inputs().size() && branch.wanted(); i++) {
                    run(union.inputs().get(i), branch);
                }
            }
            case TopNPushdown candidates -> run(candidates.whole(), new Branch(sink));
            case Pipeline.Recursion recursion -> recurse(recursion, new Branch(sink));
            case Pipeline.Apply apply ->
                run(apply.input(), new ApplyOperator(apply, frame.orElseThrow().subquery(apply.call()), context, sink));
            case Pipeline.Held held -> frame.orElseThrow().rowsOf(held.rows()).replay(context, sink);
            case Pipeline.Given _ -> context.emit(frame.orElseThrow().given(), sink);
            case Pipeline.Scan _ -> throw new IllegalArgumentException("a scan takes its steps with it");
        }
    }

    /** Each round's rows go on at once, so a LIMIT can end a recursion that has no end of its own. */
    private void recurse(Pipeline.Recursion recursion, Branch out) {
        PhysicalPlan.Table seed = physicalPlan.tables().get(recursion.table());
        Set<Integer> earlier = Set.copyOf(filled.keySet());
        Sink onwards = observed(out);
        HashBuilder last = null;
        try (Memory memory = context.memory().part();
                NewRows unseen = new NewRows(seed.types(), context)) {
            Context rounds = new Context(memory, context.checkpoint(), context.tables(), context.spill());
            boolean[] anyRows = {true};
            while (anyRows[0] && out.wanted()) {
                context.checkpoint().run();
                anyRows[0] = false;
                HashBuilder round = new HashBuilder(seed.types(), List.of(), rounds);
                Sink both = given -> {
                    Batch rows = recursion.distinct() ? unseen.of(given) : given;
                    anyRows[0] |= rows.rows() > 0;
                    return rows.rows() == 0 || (round.accept(rows) && onwards.accept(rows));
                };
                int reports = scans.reports().size();
                if (last == null) {
                    run(seed.pipeline(), both);
                } else {
                    runWith(recursion.table(), last, recursion.step(), both);
                    last.close();
                }
                context.memory().add(BYTES_PER_REPORT * (scans.reports().size() - reports));
                round.finish();
                last = round;
            }
            last.close();
        } catch (RuntimeException e) {
            // They may hold for one round only, so no other plan may take them over.
            List.copyOf(filled.keySet()).stream()
                    .filter(table -> !earlier.contains(table))
                    .forEach(table -> filled.remove(table).close());
            throw e;
        }
    }

    /** The table that a recursion fills is watched during its rounds too. So an endless one becomes the other side of its join. */
    private Sink observed(Sink out) {
        Observer outside = observer;
        return rows -> {
            Observer inside = observer;
            observer = outside;
            try {
                return out.accept(rows);
            } finally {
                observer = inside;
            }
        };
    }

    private BuildSide table(int number) {
        if (!filled.containsKey(number)) {
            PhysicalPlan.Table table = physicalPlan.tables().get(number);
            HashBuilder hashBuilder = new HashBuilder(table.types(), table.keys(), context, table.concise());
            hashBuilder.reportTo(rows -> observer.observe(number, rows, false));
            try {
                run(table.pipeline(), new Scans.Reader(table.expectedRows(), Optional.empty()), hashBuilder);
            } catch (RuntimeException e) {
                hashBuilder.close();
                throw e;
            }
            filled.put(number, hashBuilder);
            if (hashBuilder.table() instanceof ConciseTable made) {
                scans.note(String.format(
                        Locale.ROOT,
                        "Stage %d: a concise array table of %,d keys in %,d bytes",
                        number + 1,
                        made.keyCount(),
                        made.sizeInBytes()));
            }
            observer.observe(number, hashBuilder.rowCount(), true);
        }
        return filled.get(number).table();
    }
}
