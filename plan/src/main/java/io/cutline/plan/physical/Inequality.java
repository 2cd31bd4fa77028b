package io.cutline.plan.physical;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.plan.algebra.Terms;
import java.util.ArrayList;
import java.util.BitSet;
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
        int tableStart = probe.tableIsLeft() ? 0 : probe.types().size();
        int inputStart = probe.tableIsLeft() ? tableWidth : 0;
        List<Inequality> found = new ArrayList<>();
        for (Expr conjunct : Exprs.conjuncts(probe.residual())) {
            if (Terms.isInequality(conjunct) && conjunct instanceof Expr.Call call && !Terms.isFragile(call)) {
                for (int side = 0; side < 2; side++) {
                    if (readsOnly(call.arg(side), tableStart, tableWidth)
                            && readsOnly(
                                    call.arg(1 - side),
                                    inputStart,
                                    probe.types().size())) {
                        found.add(new Inequality(
                                Exprs.remap(call.arg(side), column -> column - tableStart),
                                Exprs.remap(call.arg(1 - side), column -> column - inputStart),
                                (side == 0) == (call.op() == Op.LT || call.op() == Op.LE)));
                    }
                }
            }
        }
        return found;
    }

    private static boolean readsOnly(Expr value, int start, int width) {
        BitSet read = Exprs.columns(value);
        return read.nextSetBit(0) >= start && read.length() <= start + width;
    }

    /** Whether the two bound one value from both sides, as BETWEEN does. */
    public boolean enclosesWith(Inequality other) {
        return tableIsLower != other.tableIsLower && (table.equals(other.table) || input.equals(other.input));
    }
}
