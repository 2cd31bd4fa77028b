package io.cutline.plan.physical;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** The steps after a scan, divided between the workers and the coordinator so that little travels. */
public record StageSplit(List<Step> onWorkers, List<Step> onCoordinator) {
    /**
     * Workers join only where that lets them send less: they can aggregate or limit afterwards, or the join drops rows that
     * its keys could not. Otherwise joining first would only add to what they send, and without bound where keys repeat.
     *
     * @param broadcastable whether a table is small enough to send to every worker
     * @param hasHotKey whether one row may meet very many of a table's, or a very wide one
     */
    public static StageSplit of(List<Step> steps, IntPredicate broadcastable, IntPredicate hasHotKey) {
        int rowByRow = countWhile(steps, step -> isLocal(step) || isSendable(step, broadcastable) || unnests(step));
        return before(steps, rowByRow).orElseGet(() -> {
            int end = countWhile(steps, StageSplit::isLocal);
            for (int at = end; at < rowByRow; at++) {
                boolean pays = dropsRows(steps, at) || narrowsJoin(steps, at) || (at == end && isLocal(steps.get(at)));
                if (pays && steps.subList(end, at + 1).stream().noneMatch(step -> multiplies(step, hasHotKey))) {
                    end = at + 1;
                }
            }
            return new StageSplit(steps.subList(0, end), steps.subList(end, steps.size()));
        });
    }

    private static boolean multiplies(Step step, IntPredicate hasHotKey) {
        return step instanceof Step.Expand
                || (step instanceof Step.Probe probe && probe.pairs() && hasHotKey.test(probe.table()));
    }

    /** An array has only so many elements, where a series can keep a worker busy without end. */
    private static boolean unnests(Step step) {
        return step instanceof Step.Expand expand && expand.calls().stream().allMatch(call -> call.op() == Op.UNNEST);
    }

    /** Whether a step drops rows that no filter by keys has dropped in the scan. */
    private static boolean dropsRows(List<Step> steps, int at) {
        return switch (steps.get(at)) {
            case Step.Filter _ -> true;
            case Step.Probe probe when probe.keepsUnmatchedInput() -> !probe.pairs();
            case Step.Probe probe ->
                probe.isLookup()
                        || !probe.residual().equals(Expr.TRUE)
                        || (at > 0
                                && steps.get(at - 1) instanceof Step.Project project
                                && computes(project, probe.keys()));
            default -> false;
        };
    }

    /** Whether a step leaves fewer columns than the join before it was given. */
    private static boolean narrowsJoin(List<Step> steps, int at) {
        return at > 0
                && steps.get(at) instanceof Step.Project project
                && steps.get(at - 1) instanceof Step.Probe probe
                && project.columns().stream().allMatch(column -> column.type().storage() != Type.Storage.OBJECT)
                && project.columns().size() < probe.types().size();
    }

    private static boolean computes(Step.Project project, List<Integer> columns) {
        return columns.stream()
                .anyMatch(column -> !(Exprs.withoutWidening(project.columns().get(column)) instanceof Expr.Ref));
    }

    /** Gives workers the steps before this one and its partial form, if it has one. */
    static Optional<StageSplit> before(List<Step> steps, int position) {
        if (position == steps.size()) {
            return Optional.empty();
        }
        Step next = steps.get(position);
        return partial(steps.subList(position, steps.size())).map(partial -> {
            List<Step> onWorkers = new ArrayList<>(steps.subList(0, position));
            onWorkers.addAll(partial);
            List<Step> onCoordinator = new ArrayList<>(steps.subList(position, steps.size()));
            if (next instanceof Step.Aggregate aggregate) {
                onCoordinator.set(0, aggregate.fromStates());
            }
            return new StageSplit(onWorkers, onCoordinator);
        });
    }

    /**
     * Leaves the first step that makes text, and all after it, to the coordinator. A worker ends a page only between two
     * batches of its scan, and cannot spill, so it has no room for a batch that a step has made many times as wide.
     *
     * @param steps those that were split
     */
    public StageSplit withTextMadeOnCoordinator(List<Step> steps) {
        int end = countWhile(onWorkers, step -> !makesText(step));
        return end == onWorkers.size() ? this : new StageSplit(steps.subList(0, end), steps.subList(end, steps.size()));
    }

    private static boolean makesText(Step step) {
        return step instanceof Step.Expand
                || (step instanceof Step.Project project
                        && project.columns().stream()
                                .anyMatch(column -> (column.type() == Type.TEXT
                                                || column.type().isJson()
                                                || column.type().isArray())
                                        && !(column instanceof Expr.Ref)));
    }

    /** The tables that the workers need. */
    public Set<Integer> joinedOnWorkers() {
        return tablesOf(onWorkers);
    }

    static Set<Integer> tablesOf(List<Step> steps) {
        Set<Integer> tables = new HashSet<>();
        for (Step step : steps) {
            if (step instanceof Step.Probe probe) {
                tables.add(probe.table());
            }
        }
        return tables;
    }

    private static int countWhile(List<Step> steps, Predicate<Step> test) {
        int count = 0;
        while (count < steps.size() && test.test(steps.get(count))) {
            count++;
        }
        return count;
    }

    static boolean isLocal(Step step) {
        return step instanceof Step.Filter
                || step instanceof Step.Project
                || step instanceof Step.Hash
                || step instanceof Step.LargestGroups
                || (step instanceof Step.DistinctPlaces places && places.asWords());
    }

    private static boolean isSendable(Step step, IntPredicate broadcastable) {
        return step instanceof Step.Probe probe && !probe.tracksTable() && broadcastable.test(probe.table());
    }

    /** What may be done to any share of the rows, before the first of these steps takes all the shares. */
    private static Optional<List<Step>> partial(List<Step> steps) {
        return switch (steps.getFirst()) {
            case Step.Aggregate aggregate
            when aggregate.calls().stream().noneMatch(AggregateCall::distinct) ->
                Optional.of(List.of(aggregate.in(Step.Aggregate.Phase.PARTIAL)));
            case Step.Sort sort when sort.keep() < Step.ALL -> Optional.of(List.of(sort));
            case Step.Sort sort
            when steps.size() > 1
                    && steps.get(1) instanceof Step.GroupLimit each
                    && each.limit().end() < Step.ALL ->
                Optional.of(List.of(
                        sort,
                        new Step.GroupLimit(
                                each.groupBy(), new Step.Limit(0, each.limit().end()))));
            // A row's rank in a share is at most its rank in the whole.
            case Step.Sort sort
            when steps.size() > 1 && steps.get(1) instanceof Step.Rank rank && rank.most() < Step.ALL ->
                Optional.of(List.of(
                        sort, new Step.Rank(rank.partition(), rank.order(), List.of(), rank.limited(), rank.most())));
            case Step.Limit limit when limit.end() < Step.ALL -> Optional.of(List.of(new Step.Limit(0, limit.end())));
            default -> Optional.empty();
        };
    }
}
