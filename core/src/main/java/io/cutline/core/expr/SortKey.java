package io.cutline.core.expr;

import java.util.function.IntUnaryOperator;

/** One column of an ordering. */
public record SortKey(int column, boolean descending, boolean nullsFirst) {
    public SortKey moved(IntUnaryOperator to) {
        return new SortKey(to.applyAsInt(column), descending, nullsFirst);
    }
}
