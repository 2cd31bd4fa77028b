package io.cutline.sql.bind;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.eval.Folding;
import io.cutline.plan.algebra.Terms;
import java.util.List;
import java.util.Set;

/**
 * Refuses an expression that holds a key of grouping sets only before PostgreSQL has simplified it, or only after. That decides in which
 * groups it is NULL. See journal/keys-of-grouping-sets.md.
 *
 * @param derived the keys that can be computed from others. Only for those is there a second reading
 */
record SimplifiedKeys(Set<Expr> keys, List<Expr.Call> derived, WrittenCalls written) {
    void requireNoneIn(Expr value) {
        if (!(value instanceof Expr.Call call)) {
            return;
        }
        if (derived.stream().anyMatch(key -> !key.equals(call) && mayMerge(key, call))) {
            throw refusal();
        }
        if (!keys.contains(call)) {
            call.args().forEach(this::requireNoneIn);
        }
    }

    private boolean mayMerge(Expr.Call key, Expr.Call call) {
        if (!written.isWritten(call)) {
            return false;
        }
        boolean becomesKey = Folding.fold(call).equals(Folding.fold(key));
        boolean rewrites =
                key.type() == Type.BOOLEAN && !keys.contains(call) && (takesApart(call, key) || takesApart(key, call));
        return becomesKey || rewrites;
    }

    /** Whether the one is a negation, a connective or a comparison of truths that PostgreSQL may rewrite, with a column of the other inside. */
    private boolean takesApart(Expr.Call outer, Expr.Call other) {
        boolean mayBeRewritten = switch (outer.op()) {
            case NOT -> outer.arg(0) instanceof Expr.Call inner && written.isWritten(inner);
            case AND, OR -> other.op() == outer.op();
            case EQ, NE ->
                outer.arg(0).type() == Type.BOOLEAN && outer.args().stream().anyMatch(Terms::isConstant);
            default -> false;
        };
        return mayBeRewritten
                && other.type() == Type.BOOLEAN
                && Terms.variables(List.of(outer)).intersects(Terms.variables(List.of(other)));
    }

    static CutlineException refusal() {
        return ErrorCode.UNSUPPORTED.error(
                "an expression may or may not hold a key of the grouping sets, which can be computed from other keys too: ",
                "select that key by itself in a subquery, and use it from there");
    }
}
