package io.cutline.join.strategy;

import io.cutline.core.expr.AggregateCall;
import io.cutline.join.operator.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The steps after a scan, divided between the workers and the coordinator so that little travels. */
public record Split(List<Step> onWorkers, List<Step> onCoordinator) {
    /**
     * Workers join only where they can aggregate or limit afterwards. Otherwise joining first would only add to what
     * they send, and without bound where keys repeat.
     *
     * @param broadcastable whether a table is small enough to send to every worker
     */
    public static Split of(List<Step> steps, IntPredicate broadcastable) {
        int rowByRow = countWhile(steps, step -> isLocal(step) || isSendable(step, broadcastable));
        int local = countWhile(steps, Split::isLocal);
        return before(steps, rowByRow)
                .orElseGet(() -> new Split(steps.subList(0, local), steps.subList(local, steps.size())));
    }

    /** Gives workers the steps before this one and its partial form, if it has one. */
    static Optional<Split> before(List<Step> steps, int position) {
        if (position == steps.size()) {
            return Optional.empty();
        }
        Step next = steps.get(position);
        return partial(next).map(partial -> {
            List<Step> onWorkers = new ArrayList<>(steps.subList(0, position));
            onWorkers.add(partial);
            List<Step> onCoordinator = new ArrayList<>(steps.subList(position, steps.size()));
            if (next instanceof Step.Aggregate aggregate) {
                onCoordinator.set(0, aggregate.fromStates());
            }
            return new Split(onWorkers, onCoordinator);
        });
    }

    /** The tables that the workers need. */
    public Set<Integer> joinedOnWorkers() {
        return tablesOf(onWorkers);
    }

    static Set<Integer> tablesOf(List<Step> steps) {
        return steps.stream()
                .flatMap(step -> step instanceof Step.Probe probe ? Stream.of(probe.table()) : Stream.empty())
                .collect(Collectors.toSet());
    }

    private static int countWhile(List<Step> steps, Predicate<Step> test) {
        return (int) steps.stream().takeWhile(test).count();
    }

    static boolean isLocal(Step step) {
        return step instanceof Step.Filter || step instanceof Step.Project || step instanceof Step.Hash;
    }

    private static boolean isSendable(Step step, IntPredicate broadcastable) {
        return step instanceof Step.Probe probe && !probe.tracksTable() && broadcastable.test(probe.table());
    }

    /** What may be done to any share of the rows, before the step itself takes all the shares. */
    private static Optional<Step> partial(Step step) {
        return switch (step) {
            case Step.Aggregate aggregate
            when aggregate.calls().stream().noneMatch(AggregateCall::distinct) ->
                Optional.of(aggregate.in(Step.Aggregate.Phase.PARTIAL));
            case Step.Sort sort when sort.keep() < Step.ALL -> Optional.of(sort);
            case Step.Limit limit when limit.end() < Step.ALL -> Optional.of(new Step.Limit(0, limit.end()));
            default -> Optional.empty();
        };
    }
}
