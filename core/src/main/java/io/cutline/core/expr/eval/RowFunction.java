package io.cutline.core.expr.eval;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.value.Casts;
import io.cutline.core.expr.value.Strings;
import io.cutline.core.expr.value.Values;
import io.cutline.core.wire.Tags;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Calls a function once for each row. A strict one is not called for a row that has a NULL argument. */
record RowFunction(Type type, boolean strict, List<Node> args, Body body) implements Node {
    interface Body {
        Object apply(Args args);
    }

    static Node of(Expr.Call call, List<Node> args) {
        return new RowFunction(call.type(), Exprs.isStrict(call.op()), args, bodyOf(call));
    }

    private static Body bodyOf(Expr.Call call) {
        return switch (call.op()) {
            case CAST -> {
                Type from = call.arg(0).type();
                yield a -> Casts.cast(a.get(0), from, call.type());
            }
            case NOT_DISTINCT -> RowFunction::notDistinct;
            case NULLIF -> a -> notDistinct(a) ? null : a.get(0);
            case ONLY_ROW -> RowFunction::onlyRow;
            case RAISE ->
                a -> {
                    throw Tags.constant(ErrorCode.class, ((Long) a.values()[0]).intValue())
                            .error(a.text(1));
                };
            case GREATEST -> a -> extreme(a, 1);
            case LEAST -> a -> extreme(a, -1);
            default ->
                TextFunctions.find(call)
                        .or(() -> TimeFunctions.find(call))
                        .or(() -> NumberFunctions.find(call))
                        .orElseThrow(() -> new IllegalArgumentException("cannot evaluate " + call));
        };
    }

    private static boolean notDistinct(Args a) {
        return Objects.equals(Values.key(a.get(0)), Values.key(a.get(1)));
    }

    private static Object onlyRow(Args a) {
        if (a.get(0) != null && a.whole(0) > 1) {
            throw ErrorCode.TOO_MANY_ROWS.error("more than one row returned by a subquery used as an expression");
        }
        return a.get(1);
    }

    private static Object extreme(Args a, int direction) {
        Object best = null;
        for (Object value : a.values()) {
            if (value != null && (best == null || direction * Values.compare(value, best) > 0)) {
                best = value;
            }
        }
        return best;
    }

    @Override
    public Vector evaluate(Rows rows) {
        Vector[] columns = new Vector[args.size()];
        Arrays.setAll(columns, i -> args.get(i).evaluate(rows));
        Args current = new Args(new Object[columns.length]);
        VectorBuilder result = new VectorBuilder(type, rows.count());
        long growth = 0;
        for (int row = 0; row < rows.count(); row++) {
            boolean anyNull = false;
            for (int i = 0; i < columns.length; i++) {
                current.values()[i] = columns[i].get(row);
                anyNull |= current.get(i) == null;
                growth -= length(current.get(i));
            }
            Object value = strict && anyNull ? null : body.apply(current);
            growth += length(value);
            Strings.checkGrowth(growth);
            result.add(value);
        }
        return result.build();
    }

    private static int length(Object value) {
        return value instanceof String text ? text.length() : 0;
    }
}
