package io.cutline.core.expr;

import io.cutline.core.data.Type;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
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
 * @param order of the values that {@link Kind#ARRAY_AGG} gathers. Its keys are positions in {@code args}
 */
public record AggregateCall(
        Kind kind,
        Type type,
        List<Integer> args,
        boolean distinct,
        int filter,
        boolean merges,
        @Added(tag = 1) List<SortKey> order) {
    public AggregateCall(Kind kind, Type type, List<Integer> args, boolean distinct, int filter) {
        this(kind, type, args, distinct, filter, false, List.of());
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
                merges,
                order);
    }

    /** The same call without DISTINCT. */
    public AggregateCall withRepeats() {
        return new AggregateCall(kind, type, args, false, filter, merges, order);
    }

    /** The call that gives this one's result from its partial states, which are in these columns. */
    public AggregateCall overStates(List<Integer> state) {
        return new AggregateCall(kind, type, state, false, -1, true, order);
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
        ANY_VALUE,
        /** Of the first argument, NULLs included. The others are there to order it. */
        @Tag(8)
        ARRAY_AGG,
        @Tag(9)
        VAR_POP,
        @Tag(10)
        VAR_SAMP,
        @Tag(11)
        STDDEV_POP,
        @Tag(12)
        STDDEV_SAMP,
        @Tag(13)
        COVAR_POP,
        @Tag(14)
        COVAR_SAMP,
        @Tag(15)
        CORR,
        @Tag(16)
        REGR_SLOPE,
        @Tag(17)
        REGR_INTERCEPT,
        @Tag(18)
        REGR_R2,
        /**
         * How many distinct values the lowest 16 bits of an integer have. That is a distinct count, if the other bits are grouped by. It
         * takes no filter, and its state begins with its result.
         */
        @Since(9)
        @Tag(19)
        DISTINCT_OFFSETS
    }

    /** Whether adding a row can raise an error, so that it must not be given rows that the query leaves out. */
    public boolean canOverflow() {
        return switch (kind) {
            case COUNT, DISTINCT_OFFSETS, MIN, MAX, BOOL_AND, BOOL_OR, ANY_VALUE, ARRAY_AGG -> false;
            case SUM, AVG, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP ->
                type == Type.DOUBLE || type == Type.REAL || type == Type.INTERVAL;
            case COVAR_POP, COVAR_SAMP, CORR, REGR_SLOPE, REGR_INTERCEPT, REGR_R2 -> true;
        };
    }

    /** Whether it gives the very same result in whatever order the rows arrive. */
    public boolean isRepeatable() {
        return switch (kind) {
            // Any value is asked for only where a second row is an error.
            case COUNT, DISTINCT_OFFSETS, BOOL_AND, BOOL_OR, ANY_VALUE -> true;
            case MIN, MAX -> !type.hasSpellings();
            case SUM, AVG, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP ->
                type != Type.DOUBLE && type != Type.REAL && !(distinct && type.hasSpellings());
            case ARRAY_AGG, COVAR_POP, COVAR_SAMP, CORR, REGR_SLOPE, REGR_INTERCEPT, REGR_R2 -> false;
        };
    }
}
