package io.cutline.sql.bind;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import java.util.Collections;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * Says which parts of an expression PostgreSQL has too. Only those may be taken for a key of grouping sets, which is NULL in some
 * groups: here {@code a NOT IN (1, 2)} holds {@code a IN (1, 2)}, and there it does not.
 */
final class WrittenCalls {
    private static final Set<Op> OPERATORS = EnumSet.of(
            Op.NOT_DISTINCT, Op.IN, Op.ANY, Op.NULLIF, Op.ADD, Op.SUBTRACT, Op.MULTIPLY, Op.DIVIDE, Op.EXTRACT);

    private final Set<Expr> written = Collections.newSetFromMap(new IdentityHashMap<>());

    /** Notes that this very object is what a term of the statement became. */
    Expr add(Expr value) {
        written.add(value);
        return value;
    }

    /** The same value, as an expression that no term becomes. */
    Expr disguised(Expr value) {
        return add(Exprs.call(Op.CAST, value.type(), value));
    }

    boolean isWritten(Expr value) {
        return written.contains(value);
    }

    boolean mayBeKey(Expr operand, Expr.Call parent) {
        return !(operand instanceof Expr.Call call) || written.contains(call) || isPostgresCast(call, parent.op());
    }

    /** It needs none for an operator between two integers, two floating-point numbers or two times, or to spell out a value. */
    private static boolean isPostgresCast(Expr.Call call, Op parent) {
        if ((call.op() != Op.CAST && call.op() != Op.CAST_IN_ZONE) || parent == Op.TO_JSON || parent == Op.CONCAT) {
            return false;
        }
        boolean ofOneKind = call.type().isInteger()
                || call.type().isTimestamp()
                || call.arg(0).type() == Type.REAL;
        return !ofOneKind || !(parent.isComparison() || OPERATORS.contains(parent));
    }
}
