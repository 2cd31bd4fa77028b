package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.aggregate.Accumulator;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.Step.Aggregate.Phase;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A DISTINCT call has no partial state. But workers can group by its arguments too, which drops their repeats, and give
 * the states of the other calls for those finer groups. A second aggregation then gives the results.
 */
final class DistinctAggregate {
    /** With more sets of arguments than this, all are grouped by at once. */
    private static final int MOST_READINGS = 4;

    private final Step.Aggregate whole;

    /** The second aggregation's input: the groups, the arguments of the DISTINCT calls, and the states of the others. */
    private final List<Type> types = new ArrayList<>();

    private final List<AggregateCall> results = new ArrayList<>();

    /** A first aggregation, and where its columns after the groups begin in the second's input. */
    private record Reading(Step.Aggregate step, int start, int end) {}

    private DistinctAggregate(Step.Aggregate whole) {
        this.whole = whole;
        whole.groupBy().forEach(column -> types.add(whole.types().get(column)));
        results.addAll(whole.calls());
    }

    /**
     * Calls with different arguments would make nearly every row a group of its own. So if the input is cheap, it is read once for
     * each set of arguments, whose columns are NULL in the rows of the other readings.
     *
     * @param input plans the input, each time afresh. It is told whether there are several readings
     */
    static Pipeline plan(Step.Aggregate whole, Function<Boolean, Pipeline> input, boolean isCheap) {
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
                reading -> planner.padded(input.apply(readings.size() > 1).then(reading.step), reading));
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
        for (int i = 0; i < results.size(); i++) {
            AggregateCall call = whole.calls().get(i);
            if (distinct.contains(call)) {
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
        var step = new Step.Aggregate(Phase.PARTIAL, whole.types(), Lists.concat(whole.groupBy(), arguments), others);
        return new Reading(step, start, types.size());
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
