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
            case DIVIDE, MODULO, DIV -> mayBeZero(call.arg(1));
            case CAST, CAST_IN_ZONE -> isFragileCast(call.arg(0).type(), call.type());
            case ONLY_ROW, RAISE, FIT_NUMERIC, SQRT, LN, LOG, POWER, ASIN, ACOS, SUBSTR, CHR, MAKE_DATE -> true;
            case PARSE_TIME, WIDTH_BUCKET, JSON_ARRAY_LENGTH, PERCENTILE_CONT, PERCENTILE_DISC -> true;
            // A zone, a unit, a step or a pattern that the rows supply.
            case TIMEZONE, DATE_TRUNC, EXTRACT, DATE_BIN -> !isConstant(call.arg(0));
            case GENERATE_SERIES -> varies(call, 2);
            case REGEX, IREGEX, LIKE_ESCAPE, TO_CHAR, REGEXP_LIKE, REGEXP_COUNT, REGEXP_INSTR -> varies(call, 1);
            case REGEXP_SUBSTR, REGEXP_REPLACE, REGEXP_MATCH, REGEXP_MATCHES, REGEXP_SPLIT_TO_ARRAY -> varies(call, 1);
            case ANY -> !isConstant(call.arg(1)) && isRegexSymbol(call.arg(2));
            case AND, OR, NOT, EQ, NE, LT, LE, GT, GE, NOT_DISTINCT, IS_NULL, IS_NOT_NULL, IN, CASE, FAILS -> false;
            case COALESCE, NULLIF, GREATEST, LEAST, EXACT_NUMERIC, ADD, SUBTRACT, MULTIPLY, NEGATE, ABS -> false;
            case SIGN, CEIL, FLOOR, ROUND, TRUNC, CBRT, EXP, PI, DEGREES, RADIANS, SIN, COS, TAN, ATAN, ATAN2 -> false;
            case BIT_AND, BIT_OR, SHIFT_LEFT, SHIFT_RIGHT, MATCH, LIKE, ILIKE, APPEND, CONCAT, CONCAT_WS -> false;
            case LENGTH, OCTET_LENGTH, LOWER, UPPER, INITCAP, LEFT, RIGHT, STRPOS, STARTS_WITH, REPLACE -> false;
            case TRANSLATE, SPLIT_PART, BTRIM, LTRIM, RTRIM, LPAD, RPAD, REPEAT, REVERSE, ASCII, MD5 -> false;
            case NOW, EPOCH_MS, FIT_TIMESTAMP, TO_TIMESTAMP, AGE, JSON_PART, JSON_TEXT, TO_JSON, JSON_TYPEOF -> false;
            case ARRAY, SUBSCRIPT, SLICE, CARDINALITY, ARRAY_LENGTH, ARRAY_LOWER, ARRAY_CAT, ARRAY_REMOVE -> false;
            case ARRAY_POSITION, ARRAY_TO_STRING, STRING_TO_ARRAY, ARRAY_CONTAINS, ARRAY_OVERLAP -> false;
            case JSON_ELEMENTS, LEVENSHTEIN -> true;
            case TIME_OF_DAY, JSONB_CONTAINS, JSONB_HAS, RANDOM, UNACCENT, SIMILARITY -> false;
            case ARRAY_DISTINCT, STRING_AGG, MODE, UNNEST, ANY_ELEMENT, EACH, DECIMAL -> false;
        };
    }

    /** Whether any argument from this one on reads a column. */
    private static boolean varies(Expr.Call call, int from) {
        return !call.args().stream().skip(from).allMatch(Terms::isConstant);
    }

    private static boolean isRegexSymbol(Expr symbol) {
        return symbol instanceof Expr.Literal literal
                && literal.value() instanceof String text
                && text.contains("~")
                && !text.contains("~~");
    }

    private static boolean isFragileCast(Type from, Type to) {
        if (from.isArray() && to.isArray()) {
            return isFragileCast(from.scalar(), to.scalar());
        }
        return from == Type.TEXT || (from.isJson() && to != Type.TEXT) || to == Type.JSONB || narrows(from, to);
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

    /** {@code IS NOT TRUE} or {@code IS NOT FALSE}. */
    static Expr isNot(Expr condition, Expr truth) {
        return Exprs.not(Exprs.compare(Op.NOT_DISTINCT, condition, truth));
    }

    public static Expr isNull(Expr value) {
        return Exprs.call(Op.IS_NULL, Type.BOOLEAN, value);
    }
}
