package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.aggregate.Accumulator;
import io.cutline.core.wire.WireLevel;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.Step.Aggregate.Phase;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A DISTINCT call has no partial state. But workers can group by its arguments too, which drops their repeats, and give
 * the states of the other calls for those finer groups. A second aggregation then gives the results.
 *
 * <p>Integers that are only counted are grouped by stretches of 65,536, each with a small set. Ids lie close together as a rule, so they
 * then make few groups. See {@code journal/few-groups.md}.
 */
final class DistinctAggregate {
    /** With more sets of arguments than this, all are grouped by at once. */
    private static final int MOST_READINGS = 4;

    private final Step.Aggregate whole;

    /** The second aggregation's input: the groups, the arguments of the DISTINCT calls, and the states of the others. */
    private final List<Type> types = new ArrayList<>();

    private final List<AggregateCall> results = new ArrayList<>();

    /** A first aggregation, and where its columns after the groups begin in the second's input. */
    private record Reading(List<Step> steps, int start, int end, Optional<List<Integer>> onlyDistinct) {}

    /** Plans the input, each time afresh. */
    interface Input {
        /**
         * @param several whether there are several readings
         * @param onlyDistinct present if this one needs no more than the distinct values of these columns together
         */
        Pipeline plan(boolean several, Optional<List<Integer>> onlyDistinct);
    }

    private DistinctAggregate(Step.Aggregate whole) {
        this.whole = whole;
        whole.groupBy().forEach(column -> types.add(whole.types().get(column)));
        results.addAll(whole.calls());
    }

    /**
     * Calls with different arguments would make nearly every row a group of its own. So if the input is cheap, it is read once for
     * each set of arguments, whose columns are NULL in the rows of the other readings.
     */
    static Pipeline plan(Step.Aggregate whole, Input input, boolean isCheap) {
        List<AggregateCall> distinct = Lists.filter(whole.calls(), AggregateCall::distinct);
        Map<List<Integer>, List<AggregateCall>> byArguments = distinct.stream()
                .collect(Collectors.groupingBy(AggregateCall::columns, LinkedHashMap::new, Collectors.toList()));
        boolean apart = isCheap
                && byArguments.size() <= MOST_READINGS
                && distinct.stream().noneMatch(DistinctAggregate::gathers);
        var planner = new DistinctAggregate(whole);
        List<Reading> readings = new ArrayList<>();
        for (List<AggregateCall> calls : apart ? byArguments.values() : List.of(distinct)) {
            readings.add(planner.reading(calls, readings.isEmpty()));
        }
        List<Pipeline> arms = Lists.map(
                readings,
                reading -> planner.padded(
                        planner.read(input.plan(readings.size() > 1, reading.onlyDistinct), reading), reading));
        List<Integer> groupBy =
                IntStream.range(0, whole.groupBy().size()).boxed().toList();
        List<Step> second = List.of(new Step.Aggregate(Phase.WHOLE, planner.types, groupBy, planner.results));
        return arms.size() == 1 ? arms.getFirst().then(second) : new Pipeline(new Pipeline.Union(arms), second);
    }

    /** Such a call keeps NULLs, and orders its values if they are distinct. */
    private static boolean gathers(AggregateCall call) {
        return call.kind() == AggregateCall.Kind.ARRAY_AGG;
    }

    private Reading reading(List<AggregateCall> distinct, boolean withOthers) {
        List<Integer> arguments = distinct.stream()
                .flatMap(call -> call.columns().stream())
                .distinct()
                .toList();
        int start = types.size();
        arguments.forEach(column -> types.add(whole.types().get(column)));
        List<AggregateCall> others = new ArrayList<>();
        boolean bySets = arguments.size() == 1 && WireLevel.allows(9) && Lists.all(distinct, this::countsIntegers);
        if (bySets) {
            others.add(new AggregateCall(AggregateCall.Kind.DISTINCT_OFFSETS, Type.BIGINT, arguments, false, -1));
            types.addAll(Accumulator.of(others.getFirst(), whole.types()).stateTypes());
        }
        for (int i = 0; i < results.size(); i++) {
            AggregateCall call = whole.calls().get(i);
            if (distinct.contains(call) && bySets) {
                results.set(i, call.overStates(List.of(start + 1)));
            } else if (distinct.contains(call)) {
                AggregateCall moved = call.moved(column -> start + arguments.indexOf(column));
                results.set(i, call.columns().containsAll(arguments) && !gathers(call) ? moved.withRepeats() : moved);
            } else if (withOthers && !call.distinct()) {
                int from = types.size();
                types.addAll(Accumulator.of(call, whole.types()).stateTypes());
                others.add(call);
                results.set(
                        i,
                        call.overStates(
                                IntStream.range(from, types.size()).boxed().toList()));
            }
        }
        List<Step> steps = bySets
                ? byStretches(arguments.getFirst(), others)
                : List.of(new Step.Aggregate(
                        Phase.PARTIAL, whole.types(), Lists.concat(whole.groupBy(), arguments), others));
        boolean ignoresRepeats = !withOthers || Lists.all(whole.calls(), AggregateCall::distinct);
        return new Reading(
                steps,
                start,
                types.size(),
                Optional.of(Lists.concat(whole.groupBy(), arguments)).filter(_ -> ignoresRepeats));
    }

    private boolean countsIntegers(AggregateCall call) {
        return call.kind() == AggregateCall.Kind.COUNT
                && call.filter() < 0
                && whole.types().get(call.args().getFirst()).isInteger();
    }

    /** Groups by all but the lowest 16 bits of an argument. */
    private List<Step> byStretches(int argument, List<AggregateCall> calls) {
        List<Expr> columns =
                new ArrayList<>(Step.Project.identity(whole.types()).columns());
        // The start of a negative smallint's stretch is no smallint.
        Expr value = columns.get(argument);
        Expr wide = value.type() == Type.BIGINT ? value : Exprs.call(Op.CAST, Type.BIGINT, value);
        columns.add(Exprs.call(Op.BIT_AND, Type.BIGINT, wide, new Expr.Literal(Type.BIGINT, -1L << Character.SIZE)));
        List<Integer> groupBy = Lists.concat(whole.groupBy(), List.of(columns.size() - 1));
        return List.of(
                new Step.Project(columns),
                new Step.Aggregate(Phase.PARTIAL, Lists.map(columns, Expr::type), groupBy, calls));
    }

    private Pipeline read(Pipeline input, Reading reading) {
        Pipeline rows = input;
        for (Step step : reading.steps) {
            rows = rows.then(step);
        }
        return rows;
    }

    private Pipeline padded(Pipeline rows, Reading reading) {
        int groups = whole.groupBy().size();
        if (reading.end - reading.start == types.size() - groups) {
            return rows;
        }
        return rows.then(new Step.Project(IntStream.range(0, types.size())
                .<Expr>mapToObj(column -> column < groups
                        ? new Expr.Ref(column, types.get(column))
                        : column >= reading.start && column < reading.end
                                ? new Expr.Ref(groups + column - reading.start, types.get(column))
                                : new Expr.Literal(types.get(column), null))
                .toList()));
    }
}
