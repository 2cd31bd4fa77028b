package io.cutline.core.expr;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Type;
import io.cutline.core.wire.Tags;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Builds, inspects and rewrites expressions, without evaluating them. */
public final class Exprs {
    private Exprs() {}

    public static Expr call(Op op, Type type, Expr... args) {
        return new Expr.Call(op, type, List.of(args));
    }

    /** A comparison of two arguments that already have one type. */
    public static Expr compare(Op op, Expr left, Expr right) {
        return call(op, Type.BOOLEAN, left, right);
    }

    public static Expr not(Expr condition) {
        return call(Op.NOT, Type.BOOLEAN, condition);
    }

    /** See {@link Op#DECIMAL}. */
    public static Expr decimal(Expr units, int scale) {
        return call(
                Op.DECIMAL,
                units.type().isArray() ? Type.NUMERIC_ARRAY : Type.NUMERIC,
                units,
                new Expr.Literal(Type.INTEGER, (long) scale));
    }

    /** Present for a call of {@link Op#DECIMAL} on a single number. */
    public static OptionalInt scaleOf(Expr expr) {
        return expr instanceof Expr.Call call && call.op() == Op.DECIMAL && call.type() == Type.NUMERIC
                ? OptionalInt.of(Math.toIntExact((Long) ((Expr.Literal) call.arg(1)).value()))
                : OptionalInt.empty();
    }

    /** An expression that fails in this way on any row that reaches it. */
    public static Expr raising(CutlineException failure, Type type) {
        return call(Op.RAISE, type, errorCode(failure.code()), new Expr.Literal(Type.TEXT, failure.getMessage()));
    }

    /** The first argument of {@link Op#RAISE}. */
    public static Expr errorCode(ErrorCode code) {
        return new Expr.Literal(Type.INTEGER, (long) Tags.of(code));
    }

    /** The flat conjunction. Of no conditions it is TRUE. */
    public static Expr and(List<Expr> conditions) {
        return connect(Op.AND, Expr.TRUE, conditions);
    }

    /** The flat disjunction. Of no conditions it is FALSE. */
    public static Expr or(List<Expr> conditions) {
        return connect(Op.OR, Expr.FALSE, conditions);
    }

    /** The conditions that must all hold. TRUE has none. */
    public static List<Expr> conjuncts(Expr condition) {
        return flatten(Op.AND, Expr.TRUE, List.of(condition), new ArrayList<>());
    }

    private static Expr connect(Op op, Expr neutral, List<Expr> conditions) {
        List<Expr> flat = flatten(op, neutral, conditions, new ArrayList<>());
        return switch (flat.size()) {
            case 0 -> neutral;
            case 1 -> flat.getFirst();
            default -> new Expr.Call(op, Type.BOOLEAN, flat);
        };
    }

    private static List<Expr> flatten(Op op, Expr neutral, List<Expr> conditions, List<Expr> into) {
        for (Expr condition : conditions) {
            Effort.step();
            if (condition instanceof Expr.Call call && call.op() == op) {
                flatten(op, neutral, call.args(), into);
            } else if (!condition.equals(neutral)) {
                into.add(condition);
            }
        }
        return into;
    }

    /** The positions of the columns that it reads. */
    public static BitSet columns(Expr expr) {
        BitSet columns = new BitSet();
        addColumns(expr, columns);
        return columns;
    }

    private static void addColumns(Expr expr, BitSet columns) {
        Effort.step();
        if (expr instanceof Expr.Ref ref) {
            columns.set(ref.index());
        } else if (expr instanceof Expr.Call call) {
            call.args().forEach(arg -> addColumns(arg, columns));
        }
    }

    public static boolean anyMatch(Expr expr, Predicate<Expr> test) {
        Effort.step();
        if (test.test(expr)) {
            return true;
        }
        if (expr instanceof Expr.Call call) {
            for (Expr arg : call.args()) {
                if (anyMatch(arg, test)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Applies the rule to every node, arguments first. What the rule returns is not visited again. */
    public static Expr rewrite(Expr expr, UnaryOperator<Expr> rule) {
        Effort.step();
        if (!(expr instanceof Expr.Call call)) {
            return rule.apply(expr);
        }
        List<Expr> args = new ArrayList<>(call.args().size());
        for (Expr arg : call.args()) {
            args.add(rewrite(arg, rule));
        }
        return rule.apply(new Expr.Call(call.op(), call.type(), args));
    }

    public static Expr remap(Expr expr, IntUnaryOperator newPosition) {
        return rewrite(
                expr,
                node -> node instanceof Expr.Ref(int index, Type type)
                        ? new Expr.Ref(newPosition.applyAsInt(index), type)
                        : node);
    }

    /** Replaces each column by the expression at its position, as when passing through a projection. */
    public static Expr substitute(Expr expr, List<? extends Expr> columns) {
        return rewrite(expr, node -> node instanceof Expr.Ref ref ? columns.get(ref.index()) : node);
    }

    /** Fills in what changes between executions of one plan. Each value has its parameter's type. */
    public static Expr bind(Expr expr, List<Expr.Literal> params, long nowMicros) {
        return rewrite(expr, node -> switch (node) {
            case Expr.Param param -> params.get(param.index());
            case Expr.Call call when call.op() == Op.NOW -> new Expr.Literal(call.type(), nowMicros);
            default -> node;
        });
    }

    /** Strips the casts that leave every stored value as it is, such as integer to bigint. */
    public static Expr withoutWidening(Expr expr) {
        return expr instanceof Expr.Call call
                        && call.op() == Op.CAST
                        && widens(call.arg(0).type(), call.type())
                ? withoutWidening(call.arg(0))
                : expr;
    }

    /** Whether every value of one type is a value of the other, stored as the same long. */
    public static boolean widens(Type from, Type to) {
        return (from.isInteger() && to.isInteger() && from.compareTo(to) <= 0)
                || (from.isTimestamp() && to.isTimestamp());
    }

    /** Whether a NULL in any argument makes the result NULL. */
    public static boolean isStrict(Op op) {
        return switch (op) {
            case AND,
                    OR,
                    NOT_DISTINCT,
                    IS_NULL,
                    IS_NOT_NULL,
                    IN,
                    CASE,
                    COALESCE,
                    NULLIF,
                    ONLY_ROW,
                    FAILS,
                    GREATEST,
                    LEAST,
                    CONCAT,
                    CONCAT_WS -> false;
            case ANY_ELEMENT, EACH, RANDOM -> false;
            case ARRAY, ANY, ARRAY_CAT, ARRAY_REMOVE, ARRAY_POSITION, ARRAY_TO_STRING, STRING_TO_ARRAY, STRING_AGG ->
                false;
            default -> true;
        };
    }

    /** False only if no row can make it raise an error, so that it may run on rows that the query would not reach. */
    public static boolean canFail(Expr expr) {
        return anyMatch(expr, node -> node instanceof Expr.Call call && !isTotal(call));
    }

    private static boolean isTotal(Expr.Call call) {
        return switch (call.op()) {
            case ONLY_ROW -> false;
            case ARRAY_POSITION -> call.args().size() == 2;
            case ANY -> call.arg(2) instanceof Expr.Literal symbol && !((String) symbol.value()).contains("~");
            case CAST -> isTotalCast(call.arg(0).type(), call.type());
            case CAST_IN_ZONE -> call.arg(0).type() == Type.TIMESTAMPTZ && call.type() != Type.TIMESTAMP;
            case LIKE, ILIKE ->
                call.arg(1) instanceof Expr.Literal pattern
                        && !(pattern.value() instanceof String text && text.endsWith("\\"));
            case NOT, MATCH, NOW, LENGTH, OCTET_LENGTH, LOWER, UPPER, LEFT, RIGHT, STRPOS, STARTS_WITH -> true;
            case TIME_OF_DAY, UNACCENT, SIMILARITY -> true;
            case DECIMAL, BTRIM, LTRIM, RTRIM, SIGN, CEIL, FLOOR, BIT_AND, BIT_OR -> true;
            default -> call.op().isComparison() || !isStrict(call.op());
        };
    }

    private static boolean isTotalCast(Type from, Type to) {
        return to == Type.TEXT
                || widens(from, to)
                || (from.isInteger() && (to == Type.NUMERIC || to == Type.DOUBLE))
                || (from.isTimestamp() && to == Type.DATE);
    }
}
