package io.cutline.core.expr;

import io.cutline.core.data.Type;
import io.cutline.core.wire.Tag;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * One aggregate of a query.
 *
 * @param args the input's columns; none for {@code count(*)}
 * @param filter the input's boolean column that admits a row, or -1 for every row
 * @param merges whether {@code args} are not values but the state of this same aggregate over some rows
 */
public record AggregateCall(Kind kind, Type type, List<Integer> args, boolean distinct, int filter, boolean merges) {
    public AggregateCall(Kind kind, Type type, List<Integer> args, boolean distinct, int filter) {
        this(kind, type, args, distinct, filter, false);
    }

    /** The columns that it reads. */
    public List<Integer> columns() {
        return filter < 0
                ? args
                : Stream.concat(args.stream(), Stream.of(filter)).toList();
    }

    public AggregateCall moved(IntUnaryOperator to) {
        return new AggregateCall(
                kind,
                type,
                args.stream().map(to::applyAsInt).toList(),
                distinct,
                filter < 0 ? -1 : to.applyAsInt(filter),
                merges);
    }

    /** The call that gives this one's result from its partial states, which are in these columns. */
    public AggregateCall overStates(List<Integer> state) {
        return new AggregateCall(kind, type, state, false, -1, true);
    }

    public enum Kind {
        @Tag(0)
        COUNT,
        @Tag(1)
        SUM,
        @Tag(2)
        MIN,
        @Tag(3)
        MAX,
        @Tag(4)
        AVG,
        @Tag(5)
        BOOL_AND,
        @Tag(6)
        BOOL_OR,
        /** Any one of the values, or NULL if there is none. */
        @Tag(7)
        ANY_VALUE
    }
}
