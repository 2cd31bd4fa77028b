package io.cutline.plan.physical;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * A join's word to one of its inputs: rows whose {@code column} is not among a table's keys do not matter.
 *
 * <p>Dropping such rows early never changes or adds another row. So a dynamic filter stops at a limit, and at the side of an
 * outer or anti join whose rows decide what becomes of the other side's.
 *
 * @param driver the estimate for the table
 * @param build gives the table's rows, with the key in {@code buildColumn}
 */
record DynamicFilter(int column, int table, int key, Estimate driver, Plan build, int buildColumn) {
    DynamicFilter on(int other) {
        return new DynamicFilter(other, table, key, driver, build, buildColumn);
    }

    /** @param inputColumn gives the input's column for one of the output, or -1 if it has none */
    private static List<DynamicFilter> moved(List<DynamicFilter> dynamicFilters, IntUnaryOperator inputColumn) {
        List<DynamicFilter> moved = new ArrayList<>();
        for (DynamicFilter dynamicFilter : dynamicFilters) {
            int column = inputColumn.applyAsInt(dynamicFilter.column);
            if (column >= 0) {
                moved.add(dynamicFilter.on(column));
            }
        }
        return moved;
    }

    static List<DynamicFilter> through(Plan.Project project, List<DynamicFilter> dynamicFilters) {
        return moved(
                dynamicFilters,
                column -> Exprs.withoutWidening(project.columns().get(column)) instanceof Expr.Ref ref
                        ? ref.index()
                        : -1);
    }

    static List<DynamicFilter> through(Plan.Aggregate aggregate, List<DynamicFilter> dynamicFilters) {
        List<Integer> groupBy = aggregate.groupBy();
        return moved(dynamicFilters, column -> column < groupBy.size() ? groupBy.get(column) : -1);
    }

    static List<DynamicFilter> through(Plan.GroupLimit limit, List<DynamicFilter> dynamicFilters) {
        return moved(dynamicFilters, column -> limit.groupBy().contains(column) ? column : -1);
    }

    static List<DynamicFilter> through(Plan.Window window, List<DynamicFilter> dynamicFilters) {
        return moved(dynamicFilters, column -> window.partition().contains(column) ? column : -1);
    }

    /** Through an operator that takes each row by itself, and adds columns to it. */
    static List<DynamicFilter> toFirstColumns(Plan input, List<DynamicFilter> dynamicFilters) {
        int width = input.types().size();
        return moved(dynamicFilters, column -> column < width ? column : -1);
    }

    static List<DynamicFilter> toLeft(Plan.Join join, List<DynamicFilter> dynamicFilters) {
        int width = leftWidth(join, dynamicFilters);
        return switch (join.kind()) {
            case INNER -> moved(dynamicFilters, column -> column < width ? column : leftPartner(join, column - width));
            case LEFT, SEMI, ANTI -> moved(dynamicFilters, column -> column < width ? column : -1);
            case FULL -> List.of();
        };
    }

    static List<DynamicFilter> toRight(Plan.Join join, List<DynamicFilter> dynamicFilters) {
        int width = leftWidth(join, dynamicFilters);
        return switch (join.kind()) {
            case INNER, SEMI ->
                moved(dynamicFilters, column -> column < width ? rightPartner(join, column) : column - width);
            case LEFT, ANTI, FULL -> List.of();
        };
    }

    /** Only a filter needs it, and to count it at every join of a long nest would take seconds. */
    private static int leftWidth(Plan.Join join, List<DynamicFilter> dynamicFilters) {
        return dynamicFilters.isEmpty() ? 0 : join.left().types().size();
    }

    private static int leftPartner(Plan.Join join, int right) {
        return join.keys().stream()
                .filter(key -> key.right() == right)
                .mapToInt(Plan.Join.Key::left)
                .findFirst()
                .orElse(-1);
    }

    private static int rightPartner(Plan.Join join, int left) {
        return join.keys().stream()
                .filter(key -> key.left() == left)
                .mapToInt(Plan.Join.Key::right)
                .findFirst()
                .orElse(-1);
    }
}
