package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.aggregate.Accumulator;
import io.cutline.plan.physical.Step.Aggregate.Phase;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A DISTINCT call has no partial state. But workers can group by its arguments too, which drops their repeats, and give
 * the states of the other calls for those finer groups.
 */
final class DistinctAggregate {
    private DistinctAggregate() {}

    /** Two steps that give what this one gives. The first has a partial form. */
    static List<Step> inTwoSteps(Step.Aggregate whole) {
        Set<Integer> finer = new LinkedHashSet<>(whole.groupBy());
        whole.calls().stream().filter(AggregateCall::distinct).forEach(call -> finer.addAll(call.columns()));
        List<Integer> keys = List.copyOf(finer);
        List<Type> types = new ArrayList<>(keys.stream().map(whole.types()::get).toList());
        List<AggregateCall> first = new ArrayList<>();
        List<AggregateCall> second = new ArrayList<>();
        for (AggregateCall call : whole.calls()) {
            if (call.distinct()) {
                second.add(call.moved(keys::indexOf));
            } else {
                int from = types.size();
                types.addAll(Accumulator.of(call, whole.types()).stateTypes());
                first.add(call);
                second.add(call.overStates(
                        IntStream.range(from, types.size()).boxed().toList()));
            }
        }
        List<Integer> groupBy = whole.groupBy().stream().map(keys::indexOf).toList();
        return List.of(
                new Step.Aggregate(Phase.PARTIAL, whole.types(), keys, first),
                new Step.Aggregate(Phase.WHOLE, types, groupBy, second));
    }
}
