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
 * <p>Dropping such rows early never changes or adds another row. So a demand stops at a limit, and at the side of an
 * outer or anti join whose rows decide what becomes of the other side's.
 *
 * @param driver the estimate for the table
 */
record Demand(int column, int table, int key, Estimate driver) {
    private Demand on(int other) {
        return new Demand(other, table, key, driver);
    }

    /** @param inputColumn gives the input's column for one of the output, or -1 if it has none */
    private static List<Demand> moved(List<Demand> demands, IntUnaryOperator inputColumn) {
        List<Demand> moved = new ArrayList<>();
        for (Demand demand : demands) {
            int column = inputColumn.applyAsInt(demand.column);
            if (column >= 0) {
                moved.add(demand.on(column));
            }
        }
        return moved;
    }

    static List<Demand> through(Plan.Project project, List<Demand> demands) {
        return moved(
                demands,
                column -> Exprs.withoutWidening(project.columns().get(column)) instanceof Expr.Ref ref
                        ? ref.index()
                        : -1);
    }

    static List<Demand> through(Plan.Aggregate aggregate, List<Demand> demands) {
        List<Integer> groupBy = aggregate.groupBy();
        return moved(demands, column -> column < groupBy.size() ? groupBy.get(column) : -1);
    }

    static List<Demand> through(Plan.GroupLimit limit, List<Demand> demands) {
        return moved(demands, column -> limit.groupBy().contains(column) ? column : -1);
    }

    static List<Demand> toLeft(Plan.Join join, List<Demand> demands) {
        int width = join.left().types().size();
        return switch (join.kind()) {
            case INNER -> moved(demands, column -> column < width ? column : leftPartner(join, column - width));
            case LEFT, SEMI, ANTI -> moved(demands, column -> column < width ? column : -1);
            case FULL -> List.of();
        };
    }

    static List<Demand> toRight(Plan.Join join, List<Demand> demands) {
        int width = join.left().types().size();
        return switch (join.kind()) {
            case INNER, SEMI -> moved(demands, column -> column < width ? rightPartner(join, column) : column - width);
            case LEFT, ANTI, FULL -> List.of();
        };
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
