package io.cutline.plan.algebra;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * In {@code a.k = CASE WHEN b.k IN (query) ...} the subquery reads one table. Joined to the product of both, it would leave their
 * join without a key. So it is joined to its own table first, unless it is costly and an equality links the two anyway.
 */
final class SubqueryKeys {
    private final Workspace workspace;

    /** By the conditions on the product that have no subquery. */
    private final Links links;

    private final IdentityHashMap<Node, Unnester> extended = new IdentityHashMap<>();
    private final Expr condition;

    /** @param sides those whose product the condition is about */
    SubqueryKeys(Workspace workspace, List<Node> sides, Expr condition) {
        this.workspace = workspace;
        boolean nested = workspace.hasSubquery(condition);
        this.links = Links.among(nested ? sides : List.of(), workspace);
        this.condition = nested ? withKeys(Exprs.conjuncts(condition)) : condition;
    }

    /** The same condition, over the {@link #rows} of the sides. */
    Expr condition() {
        return condition;
    }

    /** A side, with the columns that the condition needs. */
    Node rows(Node side) {
        if (extended.containsKey(side)) {
            return extended.get(side).node();
        }
        return extended.isEmpty() || !Links.isProduct(side, workspace) ? side : side.withInputs(this::rows);
    }

    private Expr withKeys(List<Expr> conjuncts) {
        links.conditions().addAll(Lists.filter(conjuncts, conjunct -> !workspace.hasSubquery(conjunct)));
        List<Expr> result = new ArrayList<>();
        boolean first = true;
        for (Expr conjunct : conjuncts) {
            boolean nested = workspace.hasSubquery(conjunct);
            result.add(
                    nested
                                    && links.tables().size() > 1
                                    && (Terms.isEquality(conjunct) || Terms.isInequality(conjunct))
                                    && conjunct instanceof Expr.Call test
                            ? Exprs.call(
                                    test.op(),
                                    test.type(),
                                    key(test.arg(0), test.arg(1), first),
                                    key(test.arg(1), test.arg(0), first))
                            : conjunct);
            first &= !nested;
        }
        return Exprs.and(result);
    }

    /** @param first whether no earlier subquery may be there to guard this one */
    private Expr key(Expr operand, Expr other, boolean first) {
        BitSet theirs = workspace.reads(List.of(other));
        if (!workspace.hasSubquery(operand) || links.tablesOf(theirs).isEmpty()) {
            return operand;
        }
        BitSet read = workspace.reads(List.of(operand));
        List<Node> own = links.tablesOf(read);
        if (own.size() != 1) {
            // Its other parts may guard the one with the subquery.
            return operand instanceof Expr.Call call
                    ? new Expr.Call(call.op(), call.type(), Lists.map(call.args(), arg -> key(arg, other, false)))
                    : operand;
        }
        BitSet columns = Terms.variables(own.getFirst().columns());
        if (columns.intersects(theirs) || (links.linkedTo(read).intersects(theirs) && !onlyLooksUp(operand))) {
            return operand;
        }
        List<Expr> guards = Lists.filter(links.conditions(), each -> Terms.reads(each, columns));
        List<Expr> local = Lists.filter(
                guards,
                each -> !Exprs.canFail(each)
                        && links.tablesOf(Terms.variables(List.of(each))).size() == 1);
        if (workspace.hasFragileSubquery(operand) && !(first && local.size() == guards.size())) {
            return operand;
        }
        return extended.computeIfAbsent(own.getFirst(), table -> new Unnester(workspace, table))
                .valueWhere(local, operand);
    }

    /** Whether each subquery is an IN that reads no outer row, and so costs little for any number of rows. */
    private boolean onlyLooksUp(Expr operand) {
        return !Exprs.anyMatch(
                operand,
                node -> workspace
                        .subquery(node)
                        .filter(subquery -> !(subquery instanceof Subquery.Any any
                                && any.comparisons().size() == 1
                                && Terms.isEquality(any.comparisons().getFirst())
                                && !workspace.isCorrelated(any.rows())))
                        .isPresent());
    }
}
