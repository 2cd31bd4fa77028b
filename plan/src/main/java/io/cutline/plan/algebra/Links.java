package io.cutline.plan.algebra;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Which tables of a product are tied together by the equalities among its conditions. */
public record Links(List<Node> tables, List<Expr> conditions) {
    /** Of the product of these. More conditions may be added to it. */
    static Links among(List<Node> sides, Workspace workspace) {
        Links links = new Links(new ArrayList<>(), new ArrayList<>());
        sides.forEach(side -> links.collect(side, workspace));
        return links;
    }

    static boolean isProduct(Node node, Workspace workspace) {
        return node instanceof Node.Filter
                || (node instanceof Node.Join join
                        && join.kind() == Kind.INNER
                        && workspace.lateralOrder(join).isEmpty());
    }

    private void collect(Node node, Workspace workspace) {
        if (isProduct(node, workspace)) {
            node.inputs().forEach(input -> collect(input, workspace));
            node.expressions().forEach(each -> conditions.addAll(Exprs.conjuncts(each)));
        } else {
            tables.add(node);
        }
    }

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
