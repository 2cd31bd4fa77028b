package io.cutline.core.expr.eval;

import io.cutline.core.data.Interval;
import java.math.BigDecimal;

/** One row's arguments to a function, boxed. */
record Args(Object[] values) {
    int count() {
        return values.length;
    }

    Object get(int index) {
        return values[index];
    }

    long whole(int index) {
        return (Long) values[index];
    }

    double real(int index) {
        return (Double) values[index];
    }

    BigDecimal numeric(int index) {
        return (BigDecimal) values[index];
    }

    Interval interval(int index) {
        return (Interval) values[index];
    }

    String text(int index) {
        return (String) values[index];
    }

    /** An optional argument, which is a space when it is left out. */
    String textOrSpace(int index) {
        return index < values.length ? text(index) : " ";
    }
}
