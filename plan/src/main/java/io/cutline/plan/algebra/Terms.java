package io.cutline.plan.algebra;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Questions about expressions over variables. */
public final class Terms {
    private Terms() {}

    /** Every variable that any of these reads. */
    public static BitSet variables(List<? extends Expr> exprs) {
        BitSet variables = new BitSet();
        exprs.forEach(expr -> variables.or(Exprs.columns(expr)));
        return variables;
    }

    public static boolean reads(Expr expr, BitSet variables) {
        return Exprs.anyMatch(expr, node -> node instanceof Ref ref && variables.get(ref.index()));
    }

    public static boolean isConstant(Expr expr) {
        return !Exprs.anyMatch(expr, Ref.class::isInstance);
    }

    /** Whether it is one of the four comparisons of order. */
    public static boolean isInequality(Expr expr) {
        return expr instanceof Expr.Call call
                && (call.op() == Op.LT || call.op() == Op.LE || call.op() == Op.GT || call.op() == Op.GE);
    }

    /** Whether a hash join can test it. */
    public static boolean isEquality(Expr expr) {
        return expr instanceof Expr.Call call && (call.op() == Op.EQ || call.op() == Op.NOT_DISTINCT);
    }

    /**
     * Whether everyday values make it fail, as zero does a division. We take care not to run such an expression on rows
     * that PostgreSQL would have skipped. For mere overflow that care would cost too many good plans.
     */
    public static boolean isFragile(Expr expr) {
        Effort.step();
        if (!(expr instanceof Expr.Call call) || call.op() == Op.FAILS) {
            return false;
        }
        for (Expr arg : call.args()) {
            if (isFragile(arg)) {
                return true;
            }
        }
        return isFragileStep(call);
    }

    public static boolean isFragileStep(Expr.Call call) {
        return switch (call.op()) {
<<<<<<< HEAD
            case DIVIDE, MODULO, DIV -> mayBeZero(call.arg(1));
            case ONLY_ROW, RAISE, FIT_NUMERIC, SQRT, LN, LOG, POWER, SUBSTR, MAKE_DATE -> true;
            case CAST, CAST_IN_ZONE ->
                call.arg(0).type() == Type.TEXT || narrows(call.arg(0).type(), call.type());
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
            case DIVIDE, MODULO, DIV -> !isConstant(call.arg(1));
            case ONLY_ROW, SQRT, LN, LOG, POWER, SUBSTR, MAKE_DATE -> true;
            case CAST, CAST_IN_ZONE -> call.arg(0).type() == Type.TEXT;
=======
            case DIVIDE, MODULO, DIV -> !isConstant(call.arg(1));
            case ONLY_ROW, SQRT, LN, LOG, POWER, SUBSTR, MAKE_DATE, PARSE_TIME, WIDTH_BUCKET, JSON_ARRAY_LENGTH -> true;
            case CAST, CAST_IN_ZONE -> call.arg(0).type() == Type.TEXT;
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
            case TIMEZONE -> !isConstant(call.arg(0));
            default -> false;
        };
    }

    private static boolean mayBeZero(Expr divisor) {
        return !(divisor instanceof Expr.Literal literal)
                || (literal.value() instanceof Number n && n.doubleValue() == 0);
    }

    private static boolean narrows(Type from, Type to) {
        return from.isNumber() && to.isInteger() && !Exprs.widens(from, to);
    }

    /** The columns, then whatever else it takes to tell their values apart: a subquery may give 0 and -0 different answers. */
    public static List<Expr> identity(List<Ref> columns) {
        List<Ref> spelt = Lists.filter(columns, column -> column.type().hasSpellings());
        return Lists.concat(columns, Lists.map(spelt, column -> Exprs.call(Op.CAST, Type.TEXT, column)));
    }

    /** Replaces each of some variables by the expression at the same position. */
    public static Expr replace(Expr expr, List<Ref> variables, List<? extends Expr> values) {
        return Exprs.rewrite(expr, node -> {
            int position = node instanceof Ref ? variables.indexOf(node) : -1;
            return position < 0 ? node : values.get(position);
        });
    }

    /** That two rows hold the same values, NULLs included. */
    public static List<Expr> same(List<? extends Expr> left, List<Ref> right) {
        return IntStream.range(0, left.size())
                .mapToObj(i -> Exprs.compare(Op.NOT_DISTINCT, left.get(i), right.get(i)))
                .toList();
    }

    /** NULL for the rows that fail the condition, on which the value is not evaluated. */
    public static Expr onlyIf(Expr condition, Expr value) {
        return Exprs.call(Op.CASE, value.type(), condition, value, new Expr.Literal(value.type(), null));
    }

    public static Expr isNull(Expr value) {
        return Exprs.call(Op.IS_NULL, Type.BOOLEAN, value);
    }
}
