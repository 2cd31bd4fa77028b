package io.cutline.plan.algebra;

import io.cutline.core.expr.Expr;
import java.util.BitSet;
import java.util.List;

/** Which tables of a product are tied together by the equalities among its conditions. */
public record Links(List<Node> tables, List<Expr> conditions) {
    /** Those that have any of these variables. */
    public List<Node> tablesOf(BitSet variables) {
        return Lists.filter(
                tables, table -> table.columns().stream().anyMatch(column -> variables.get(column.index())));
    }

    /** The columns of the tables that have these variables, and of all that equalities lead to from there. */
    public BitSet linkedTo(BitSet variables) {
        BitSet linked = new BitSet();
        List<Expr> unused = Lists.filter(conditions, Terms::isEquality);
        BitSet reached = variables;
        while (!reached.isEmpty()) {
            tablesOf(reached).forEach(table -> linked.or(Terms.variables(table.columns())));
            reached = Terms.variables(Lists.filter(unused, equality -> Terms.reads(equality, linked)));
            unused = Lists.filter(unused, equality -> !Terms.reads(equality, linked));
        }
        return linked;
    }
}
