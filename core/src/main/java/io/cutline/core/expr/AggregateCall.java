package io.cutline.core.expr;

import io.cutline.core.data.Type;
import java.util.List;

/**
 * One aggregate of a query.
 *
 * @param args the input's columns; none for {@code count(*)}
 * @param filter the input's boolean column that admits a row, or -1 for every row
 */
public record AggregateCall(Kind kind, Type type, List<Integer> args, boolean distinct, int filter) {
    public enum Kind {
        COUNT,
        SUM,
        MIN,
        MAX,
        AVG,
        BOOL_AND,
        BOOL_OR,
        /** Any one of the values, or NULL if there is none. */
        ANY_VALUE
    }
}
