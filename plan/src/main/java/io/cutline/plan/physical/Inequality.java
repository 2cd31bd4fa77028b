package io.cutline.plan.physical;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.plan.algebra.Terms;
import java.util.ArrayList;
import java.util.List;

/**
 * A conjunct of a join's residual that compares a value of its table with one of its input. It is taken as not strict, so it
 * admits every pair that the conjunct does.
 *
 * @param table over the table's columns
 * @param input over the input's columns
 * @param tableIsLower whether the table's value must be at most the input's, or else at least
 */
public record Inequality(Expr table, Expr input, boolean tableIsLower) {
    /** Only those whose sides may be computed for rows that join nothing. */
    public static List<Inequality> of(Step.Probe probe, int tableWidth) {
        ProbeSides sides = new ProbeSides(probe, tableWidth);
        List<Inequality> found = new ArrayList<>();
        for (Expr conjunct : Exprs.conjuncts(probe.residual())) {
            if (Terms.isInequality(conjunct) && conjunct instanceof Expr.Call call && !Terms.isFragile(call)) {
                for (int side = 0; side < 2; side++) {
                    if (sides.isOfTable(call.arg(side)) && sides.isOfInput(call.arg(1 - side))) {
                        found.add(new Inequality(
                                sides.overTable(call.arg(side)),
                                sides.overInput(call.arg(1 - side)),
                                (side == 0) == (call.op() == Op.LT || call.op() == Op.LE)));
                    }
                }
            }
        }
        return found;
    }

    /** Whether the two bound one value from both sides, as BETWEEN does. */
    public boolean enclosesWith(Inequality other) {
        return tableIsLower != other.tableIsLower && (table.equals(other.table) || input.equals(other.input));
    }
}
