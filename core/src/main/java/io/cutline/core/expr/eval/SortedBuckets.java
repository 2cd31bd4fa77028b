package io.cutline.core.expr.eval;

import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.value.AbbreviatedKeys;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** {@code width_bucket} of numbers or times among constant thresholds, without boxing. */
record SortedBuckets(Node value, long[] thresholds) implements Node {
    /** Empty unless the call is of that kind. */
    static Optional<Node> of(Expr.Call call, List<Node> args) {
        return args.size() == 2
                        && call.arg(0).type().storage() != Type.Storage.OBJECT
                        && call.arg(1) instanceof Expr.Literal literal
                        && literal.value() instanceof SqlArray array
                        && array.elements().type() == call.arg(0).type()
                        && array.stream().noneMatch(Objects::isNull)
                ? Optional.of(new SortedBuckets(args.getFirst(), AbbreviatedKeys.of(array.elements())))
                : Optional.empty();
    }

    @Override
    public Vector evaluate(Rows rows) {
        Vector values = value.evaluate(rows);
        long[] keys = AbbreviatedKeys.of(values);
        boolean[] nulls = values instanceof LongVector longs ? longs.nulls() : ((DoubleVector) values).nulls();
        for (int row = 0; row < keys.length; row++) {
            int low = 0;
            for (int high = nulls != null && nulls[row] ? 0 : thresholds.length; low < high; ) {
                int middle = (low + high) >>> 1;
                if (keys[row] < thresholds[middle]) {
                    high = middle;
                } else {
                    low = middle + 1;
                }
            }
            keys[row] = low;
        }
        return new LongVector(Type.INTEGER, keys, nulls);
    }
}
