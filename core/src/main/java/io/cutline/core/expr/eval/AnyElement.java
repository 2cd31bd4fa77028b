package io.cutline.core.expr.eval;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Op;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** {@link Op#ANY_ELEMENT}. The condition is evaluated on a batch for each row, which has a row for each element. */
final class AnyElement implements Node {
    private final Node places;
    private final Node condition;

    /** The columns of that batch: an array's elements, or a column of the row. */
    private final List<Expr> inputs = new ArrayList<>();

    private final List<Node> sources;

    AnyElement(Expr.Call call) {
        places = Compiler.compile(call.arg(0));
        condition = Compiler.compile(overInputs(call.arg(1)));
        sources = Compiler.compile(inputs.stream()
                .map(input -> input instanceof Expr.Call each ? each.arg(0) : input)
                .toList());
    }

    private Expr overInputs(Expr expr) {
        if (expr instanceof Expr.Call call && call.op() != Op.EACH) {
            return new Expr.Call(
                    call.op(),
                    call.type(),
                    call.args().stream().map(this::overInputs).toList());
        } else if (expr instanceof Expr.Literal) {
            return expr;
        } else if (!inputs.contains(expr)) {
            inputs.add(expr);
        }
        return new Expr.Ref(inputs.indexOf(expr), expr.type());
    }

    @Override
    public Vector evaluate(Rows rows) {
        Vector arrays = places.evaluate(rows);
        List<Vector> columns =
                sources.stream().map(source -> source.evaluate(rows)).toList();
        long[] result = new long[rows.count()];
        for (int row = 0; row < result.length; row++) {
            if (arrays.get(row) instanceof SqlArray array && array.size() > 0) {
                result[row] = holdsForAny(elementsOf(columns, row, array.size()), rows.scratch()) ? 1 : 0;
            }
        }
        return new LongVector(Type.BOOLEAN, result, null);
    }

    private Batch elementsOf(List<Vector> columns, int row, int count) {
        int[] repeated = new int[count];
        Arrays.fill(repeated, row);
        List<Vector> elements = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            Vector column = columns.get(i);
            elements.add(
                    inputs.get(i) instanceof Expr.Call
                            ? ((SqlArray) column.get(row)).elements()
                            : column.gather(repeated, count));
        }
        return new Batch(count, elements);
    }

    private boolean holdsForAny(Batch elements, Scratch scratch) {
        long before = scratch.heldBytes();
        Vector verdicts = condition.evaluate(new Rows(elements, null, elements.rows(), scratch));
        scratch.release(scratch.heldBytes() - before);
        return IntStream.range(0, verdicts.size())
                .anyMatch(place -> verdicts.get(place) instanceof Boolean holds && holds);
    }
}
