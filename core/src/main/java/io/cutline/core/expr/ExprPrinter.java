package io.cutline.core.expr;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.TextFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** Writes an expression much as SQL would, for people to read. Long lists, constants and expressions are cut short. */
public final class ExprPrinter {
    private static final int MAX_LIST_ITEMS = 8;
    private static final int MAX_CONSTANT_LENGTH = 200;

    /** Of one expression's names and constants together. */
    private static final int MAX_LENGTH = 64 << 10;

    private final IntFunction<String> names;
    private int length;

    private ExprPrinter(IntFunction<String> names) {
        this.names = names;
    }

    /** @param names the name of the column at each position */
    public static String print(Expr expr, IntFunction<String> names) {
        return new ExprPrinter(names).text(expr);
    }

    private String text(Expr expr) {
        Effort.step();
        if (length > MAX_LENGTH) {
            return "...";
        }
        String text = switch (expr) {
            case Expr.Ref ref -> names.apply(ref.index());
            case Expr.Param param -> "$" + (param.index() + 1);
            case Expr.Subresult result -> "subquery" + (result.subquery() + 1) + ".column" + (result.column() + 1);
            case Expr.Literal literal -> literal(literal.type(), literal.value());
            case Expr.Call call -> call(call);
        };
        length += expr instanceof Expr.Call ? 0 : text.length();
        return text;
    }

    private static String literal(Type type, Object value) {
        if (value == null || type == Type.BOOLEAN) {
            return String.valueOf(value).toUpperCase(Locale.ROOT);
        }
        if (value instanceof SqlArray array && array.size() > MAX_LIST_ITEMS) {
            return "an array of " + array.size();
        }
        String text = shortened(TextFormat.format(type, value));
        return type.isNumber() ? text : "'" + text.replace("'", "''") + "'";
    }

    private static String shortened(String text) {
        return text.length() <= 2 * MAX_CONSTANT_LENGTH
                ? text
                : text.substring(0, text.offsetByCodePoints(0, MAX_CONSTANT_LENGTH)) + "...";
    }

    private String call(Expr.Call call) {
        List<Expr> args = LetterMark.writtenArgs(call);
        return switch (call.op()) {
            case NOT -> "NOT " + operand(call.arg(0), call);
            case NEGATE -> "-" + operand(call.arg(0), call);
            case IS_NULL -> operand(call.arg(0), call) + " IS NULL";
            case IS_NOT_NULL -> operand(call.arg(0), call) + " IS NOT NULL";
            case IN -> operand(call.arg(0), call) + " IN " + list(args.subList(1, args.size()));
            case CAST -> "CAST(" + text(call.arg(0)) + " AS " + call.type().sqlName() + ")";
            case CAST_IN_ZONE ->
                "CAST(" + text(call.arg(0)) + " AS " + call.type().sqlName() + " IN ZONE " + text(call.arg(1)) + ")";
            case ADD, SUBTRACT ->
                operand(call.arg(0), call)
                        + (call.op() == Op.ADD ? " + " : " - ")
                        + operand(call.arg(1), call)
                        + (args.size() > 2 ? " IN ZONE " + text(call.arg(2)) : "");
            case CASE -> branches(args);
            case ANY ->
                operand(call.arg(0), call) + " " + ((Expr.Literal) call.arg(2)).value() + " ANY (" + text(call.arg(1))
                        + ")";
            default ->
                symbol(call.op())
                        .map(symbol -> args.stream()
                                .map(arg -> operand(arg, call))
                                .collect(Collectors.joining(" " + symbol + " ")))
                        .orElseGet(() -> call.op().name().toLowerCase(Locale.ROOT) + list(args));
        };
    }

    private String operand(Expr expr, Expr.Call parent) {
        boolean compound = expr instanceof Expr.Call call
                && (isConnective(parent)
                        ? isConnective(call)
                        : symbol(call.op()).isPresent() || call.type() == Type.BOOLEAN);
        return compound ? "(" + text(expr) + ")" : text(expr);
    }

    private static boolean isConnective(Expr.Call call) {
        return call.op() == Op.AND || call.op() == Op.OR;
    }

    private String list(List<Expr> items) {
        String end = items.size() > MAX_LIST_ITEMS ? ", and " + (items.size() - MAX_LIST_ITEMS) + " more)" : ")";
        return items.stream().limit(MAX_LIST_ITEMS).map(this::text).collect(Collectors.joining(", ", "(", end));
    }

    private String branches(List<Expr> args) {
        StringBuilder text = new StringBuilder("CASE");
        for (int i = 0; i + 1 < args.size(); i += 2) {
            text.append(" WHEN ").append(text(args.get(i))).append(" THEN ").append(text(args.get(i + 1)));
        }
        return text + " ELSE " + text(args.getLast()) + " END";
    }

    private static Optional<String> symbol(Op op) {
        return Optional.ofNullable(
                switch (op) {
                    case AND, OR, LIKE, ILIKE -> op.name();
                    case EQ -> "=";
                    case NE -> "<>";
                    case LT -> "<";
                    case LE -> "<=";
                    case GT -> ">";
                    case GE -> ">=";
                    case NOT_DISTINCT -> "IS NOT DISTINCT FROM";
                    case ADD -> "+";
                    case SUBTRACT -> "-";
                    case MULTIPLY -> "*";
                    case DIVIDE -> "/";
                    case MODULO -> "%";
                    case BIT_AND -> "&";
                    case BIT_OR -> "|";
                    case SHIFT_LEFT -> "<<";
                    case SHIFT_RIGHT -> ">>";
                    case APPEND -> "||";
                    default -> null;
                });
    }
}
