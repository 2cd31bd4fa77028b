package io.cutline.core.expr.eval;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import java.util.ArrayList;
import java.util.List;

/** Picks the node for each part of an expression. */
final class Compiler {
    private Compiler() {}

    static List<Node> compile(List<Expr> exprs) {
        return compile(exprs, true);
    }

    private static List<Node> compile(List<Expr> exprs, boolean byCode) {
        List<Node> nodes = new ArrayList<>(exprs.size());
        for (Expr expr : exprs) {
            nodes.add(compile(expr, byCode));
        }
        return nodes;
    }

    static Node compile(Expr expr) {
        return compile(expr, true);
    }

    /** @param byCode false within a condition that is already evaluated {@link ByCode} */
    private static Node compile(Expr expr, boolean byCode) {
        Effort.step();
        return switch (expr) {
            case Expr.Ref ref -> rows -> rows.column(ref.index());
            case Expr.Literal literal -> new Constant(literal.single());
            case Expr.Param _, Expr.Subresult _ -> throw new IllegalArgumentException("unbound " + expr);
            case Expr.Call call when call.op() == Op.ANY_ELEMENT -> new AnyElement(call);
            case Expr.Call call
            when byCode && testsOneText(call) ->
                new ByCode(Exprs.columns(call).nextSetBit(0), compile(Exprs.remap(call, _ -> 0), false));
            case Expr.Call call ->
                FixedPoint.orElse(
                        call, dropsObjects(call) ? releasing(compileCall(call, byCode)) : compileCall(call, byCode));
        };
    }

    private static boolean testsOneText(Expr.Call call) {
        return call.type() == Type.BOOLEAN
                && call.op() != Op.IS_NULL
                && call.op() != Op.IS_NOT_NULL
                && !Exprs.anyMatch(call, node -> node instanceof Expr.Ref ref && ref.type() != Type.TEXT)
                && Exprs.columns(call).cardinality() == 1;
    }

    /** Whether it computes text or numerics only to give a number or a truth value. */
    private static boolean dropsObjects(Expr.Call call) {
        return call.type().storage() != Type.Storage.OBJECT
                && call.args().stream()
                        .anyMatch(arg -> arg instanceof Expr.Call && arg.type().storage() == Type.Storage.OBJECT);
    }

    private static Node releasing(Node node) {
        return rows -> {
            long before = rows.scratch().heldBytes();
            Vector result = node.evaluate(rows);
            rows.scratch().release(rows.scratch().heldBytes() - before);
            return result;
        };
    }

    private static Node compileCall(Expr.Call call, boolean byCode) {
        List<Node> args = compile(call.args(), byCode);
        return ByPeriod.around(call, args, inner -> nodeOf(call, inner)).orElseGet(() -> nodeOf(call, args));
    }

    private static Node nodeOf(Expr.Call call, List<Node> args) {
        return switch (call.op()) {
            case AND, OR -> new Connective(call.op() == Op.OR, args);
            case NOT -> new Comparison(Op.EQ, args.getFirst(), compile(Expr.FALSE));
            case EQ, NE, LT, LE, GT, GE -> new Comparison(call.op(), args.get(0), args.get(1));
            case IS_NULL, IS_NOT_NULL -> rows -> testNull(args.getFirst().evaluate(rows), call.op() == Op.IS_NULL);
            case IN -> InList.of(args.getFirst(), args.subList(1, args.size()));
            case CASE -> Choice.caseOf(call.type(), args);
            case COALESCE -> Choice.coalesce(call.type(), args);
            case FAILS -> new Trial(args.getFirst());
            case CAST -> cast(call, args);
            case DATE_TRUNC, EXTRACT, CAST_IN_ZONE -> ByPeriod.orRowByRow(call, args);
            case DATE_BIN, EPOCH_MS -> OfTime.orRowByRow(call, args);
            case WIDTH_BUCKET -> SortedBuckets.of(call, args).orElseGet(() -> RowFunction.of(call, args));
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, BIT_AND ->
                Arithmetic.handles(call)
                        ? new Arithmetic(call.op(), args.get(0), args.get(1))
                        : RowFunction.of(call, args);
            default -> RowFunction.of(call, args);
        };
    }

    private static Vector testNull(Vector values, boolean wanted) {
        long[] result = new long[values.size()];
        for (int row = 0; row < result.length; row++) {
            result[row] = values.isNull(row) == wanted ? 1 : 0;
        }
        return new LongVector(Type.BOOLEAN, result, null);
    }

    private static Node cast(Expr.Call call, List<Node> args) {
        Type from = call.arg(0).type();
        if (Exprs.widens(from, call.type())) {
            return rows -> relabel((LongVector) args.getFirst().evaluate(rows), call.type());
        }
        if (from.isInteger() && call.type() == Type.DOUBLE) {
            return rows -> toDoubles((LongVector) args.getFirst().evaluate(rows));
        }
        return ByPeriod.orRowByRow(call, args);
    }

    private static Vector relabel(LongVector longs, Type type) {
        return new LongVector(type, longs.values(), longs.nulls());
    }

    private static Vector toDoubles(LongVector longs) {
        double[] doubles = new double[longs.size()];
        for (int row = 0; row < doubles.length; row++) {
            doubles[row] = (double) longs.values()[row];
        }
        return new DoubleVector(doubles, longs.nulls());
    }
}
