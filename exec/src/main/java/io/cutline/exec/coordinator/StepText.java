package io.cutline.exec.coordinator;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.ExprPrinter;
import io.cutline.core.expr.aggregate.Accumulator;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.BuildKey;
import io.cutline.plan.physical.PhysicalPlan;
import io.cutline.plan.physical.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Puts the steps of one pipeline into words, following the names of the columns from each step to the next. */
final class StepText {
    private static final int LONGEST_NAME = 60;

    private final IntFunction<List<String>> tableColumns;
    private final PhysicalPlan physicalPlan;
    private List<String> columns;

    StepText(PhysicalPlan physicalPlan, IntFunction<List<String>> tableColumns, List<String> columns) {
        this.physicalPlan = physicalPlan;
        this.tableColumns = tableColumns;
        this.columns = columns;
    }

    List<String> columns() {
        return columns;
    }

    /** What the step does. From then on {@link #columns} are those of its output. */
    String take(Step step) {
        return switch (step) {
            case Step.Filter filter -> "filter " + ExprPrinter.print(filter.condition(), columns::get);
            case Step.Project project -> {
                columns = project.columns().stream().map(this::name).toList();
                yield "project " + (columns.isEmpty() ? "no column" : String.join(", ", columns));
            }
            case Step.Hash _ -> "hash " + columns.getFirst();
            case Step.KeyAtPlace key -> "look up " + columns.get(key.column());
            case Step.DistinctPlaces places -> "distinct " + columns.get(places.column());
            case Step.LargestGroups groups -> "the largest " + groups.keep() + " sums";
            case Step.Probe probe -> join(probe);
            case Step.Aggregate aggregate -> aggregate(aggregate);
            case Step.Sort sort when sort.keys().isEmpty() -> "any " + sort.keep();
            case Step.Sort sort ->
                (sort.keep() == Step.ALL ? "sort by " : "top " + sort.keep() + " by ")
                        + sort.keys().stream()
                                .map(key -> columns.get(key.column()) + (key.descending() ? " desc" : ""))
                                .collect(Collectors.joining(", "));
            case Step.Limit limit -> limit(limit);
            case Step.Expand expand -> {
                List<String> calls = Lists.map(expand.calls(), this::name);
                columns = Lists.concat(columns, Lists.concat(calls, List.of("ordinality")));
                yield "a row for each of " + String.join(", ", calls);
            }
            case Step.Window window ->
                window(
                        window.partition(),
                        Lists.map(
                                window.calls(),
                                call -> call.aggregate()
                                        .map(aggregate -> lower(aggregate.kind()))
                                        .orElse(lower(call.kind()))),
                        "");
            case Step.Rank rank ->
                window(
                        rank.partition(),
                        Lists.map(rank.ranks(), StepText::lower),
                        rank.most() == Step.ALL ? "" : " up to " + lower(rank.limited()) + " " + rank.most());
            case Step.GroupLimit limit -> limit(limit.limit()) + " for each " + names(limit.groupBy());
        };
    }

    /** Names are built from names, so they would double at each level of a query if nothing cut them short. */
    private String name(Expr expr) {
        String text = ExprPrinter.print(expr, columns::get);
        return text.length() <= LONGEST_NAME ? text : text.substring(0, LONGEST_NAME) + "...";
    }

    private String window(List<Integer> partition, List<String> calls, String cutoff) {
        columns = Lists.concat(columns, calls);
        return "window" + (calls.isEmpty() ? "" : " " + String.join(", ", calls)) + cutoff
                + (partition.isEmpty() ? "" : " for each " + names(partition));
    }

    private String join(Step.Probe probe) {
        List<String> theirs = tableColumns.apply(probe.table());
        List<BuildKey> keys = physicalPlan.tables().get(probe.table()).keys();
        List<String> conditions = new ArrayList<>();
        boolean narrowed = probe.keys().size() < keys.size();
        if (narrowed) {
            conditions.add("the number of " + columns.get(probe.keys().getFirst()));
        }
        for (int i = 0; i < keys.size() && !narrowed; i++) {
            String equals = keys.get(i).nullsMatch() ? " is not distinct from " : " = ";
            conditions.add(columns.get(probe.keys().get(i))
                    + equals
                    + theirs.get(keys.get(i).column()));
        }
        List<String> left = probe.tableIsLeft() ? theirs : columns;
        List<String> both = Stream.concat(left.stream(), (probe.tableIsLeft() ? columns : theirs).stream())
                .toList();
        if (conditions.isEmpty() || !probe.residual().equals(Expr.TRUE)) {
            conditions.add(ExprPrinter.print(probe.residual(), both::get));
        }
        columns = probe.pairs() ? both : left;
        return "%s join, built from stage %d (the %s side), on %s"
                .formatted(
                        lower(probe.kind()),
                        probe.table() + 1,
                        probe.tableIsLeft() ? "left" : "right",
                        String.join(" and ", conditions));
    }

    private String aggregate(Step.Aggregate aggregate) {
        if (aggregate.phase().takesStates()) {
            if (!aggregate.phase().givesStates()) {
                columns = results(aggregate);
            }
            return "merge the partial results";
        }
        List<String> calls = aggregate.calls().stream()
                .map(call -> call.merges()
                        ? columns.get(call.args().getFirst())
                        : "%s(%s%s)"
                                .formatted(
                                        lower(call.kind()),
                                        call.distinct() ? "distinct " : "",
                                        call.args().isEmpty() ? "*" : names(call.args())))
                .toList();
        String groups = names(aggregate.groupBy());
        columns = new ArrayList<>(aggregate.groupBy().stream().map(columns::get).toList());
        for (int call = 0; call < calls.size(); call++) {
            int width = aggregate.phase().givesStates() ? stateWidth(aggregate, call) : 1;
            columns.addAll(Collections.nCopies(width, calls.get(call)));
        }
        return (aggregate.phase() == Step.Aggregate.Phase.PARTIAL ? "partial " : "")
                + (calls.isEmpty()
                        ? "distinct " + groups
                        : "aggregate " + String.join(", ", calls) + (groups.isEmpty() ? "" : " by " + groups));
    }

    /** Each column of a call's state has the call's name. */
    private List<String> results(Step.Aggregate aggregate) {
        List<String> results =
                new ArrayList<>(columns.subList(0, aggregate.groupBy().size()));
        for (int call = 0, column = results.size(); call < aggregate.calls().size(); call++) {
            results.add(columns.get(column));
            column += stateWidth(aggregate, call);
        }
        return results;
    }

    private static int stateWidth(Step.Aggregate aggregate, int call) {
        return Accumulator.of(aggregate.calls().get(call), aggregate.types())
                .stateTypes()
                .size();
    }

    private static String limit(Step.Limit limit) {
        return "limit " + (limit.count() == Step.ALL ? "all" : String.valueOf(limit.count()))
                + (limit.offset() == 0 ? "" : " offset " + limit.offset());
    }

    private String names(List<Integer> positions) {
        return positions.stream().map(columns::get).collect(Collectors.joining(", "));
    }

    private static String lower(Enum<?> word) {
        return word.name().toLowerCase(Locale.ROOT);
    }
}
