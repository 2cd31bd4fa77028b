package io.cutline.plan.algebra;

import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Exprs;
import java.util.List;

/** Whether joining a statement's subqueries may make it fail on a value that it never asked for. */
public enum SubqueryRisk {
    /** It has none. */
    NONE,
    /** They cannot fail themselves. What copies the outer rows for them may, before any row is given. */
    EARLY,
    /** They may fail at any time. */
    ANY_TIME;

    static SubqueryRisk of(List<Node> subqueries) {
        if (subqueries.isEmpty()) {
            return NONE;
        }
        return Trees.nodesOf(subqueries).stream().anyMatch(SubqueryRisk::canFail) ? ANY_TIME : EARLY;
    }

    private static boolean canFail(Node node) {
        return switch (node) {
            case Node.Aggregate aggregate -> aggregate.calls().stream().anyMatch(SubqueryRisk::canOverflow);
            case Node.Values values ->
                values.rows().stream().flatMap(List::stream).anyMatch(Exprs::canFail);
            case Node.Window _, Node.Apply _, Node.Held _ -> true;
            default -> node.expressions().stream().anyMatch(Exprs::canFail);
        };
    }

    private static boolean canOverflow(AggregateCall call) {
        return switch (call.kind()) {
            case COUNT, DISTINCT_OFFSETS, MIN, MAX, BOOL_AND, BOOL_OR, ANY_VALUE -> false;
            default -> true;
        };
    }
}
