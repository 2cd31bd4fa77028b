package io.cutline.core.expr.aggregate;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.AggregateCall;
import java.util.List;

/**
 * One aggregate's running state for groups numbered from 0. For one thread.
 *
 * <p>However rows are divided between accumulators, merging their states gives the result of one that saw them all,
 * except that sums of doubles round by their order. The caller numbers the groups, and applies DISTINCT.
 */
public interface Accumulator {
    /** @param inputTypes the types of the columns that the call's positions refer to */
    static Accumulator of(AggregateCall call, List<Type> inputTypes) {
        // A state is a count, and then what is kept of the values, which is stored as they are.
        Type type =
                call.args().isEmpty() ? Type.BIGINT : inputTypes.get(call.args().getLast());
        Accumulator plain = switch (call.kind()) {
            case COUNT -> new Count(call);
            case SUM, AVG ->
                switch (type.storage()) {
                    case LONG -> new IntegerSum(call);
                    case DOUBLE -> new DoubleSum(call);
                    case OBJECT -> new ObjectSum(call);
                };
            case MIN, MAX, BOOL_AND, BOOL_OR ->
                type.storage() == Type.Storage.LONG ? new LongExtreme(call) : new BoxedExtreme(call);
            case DISTINCT_OFFSETS -> new DistinctOffsets(call);
            case ANY_VALUE -> new AnyValue(call);
            case ARRAY_AGG ->
                new ArrayAgg(
                        call,
                        call.args().stream()
                                .map(column -> inputTypes.get(column).scalar())
                                .toList());
            case VAR_POP,
                    VAR_SAMP,
                    STDDEV_POP,
                    STDDEV_SAMP,
                    COVAR_POP,
                    COVAR_SAMP,
                    CORR,
                    REGR_SLOPE,
                    REGR_INTERCEPT,
                    REGR_R2 -> call.type() == Type.NUMERIC ? new ExactVariance(call) : new Moments(call);
        };
        return call.merges() ? new Merging(plain, call.args()) : plain;
    }

    /** Adds each row that the call's filter admits to the group {@code groups[row]}. A group of -1 skips its row. The array may be longer. */
    void add(Batch input, int[] groups, int groupCount);

    /** As {@link #add}, for rows whose groups come in long runs. */
    default void add(Batch input, GroupRuns runs, int groupCount) {
        add(input, runs.ofEachRow(), groupCount);
    }

    /** As {@link #add}, for rows that are many more than their groups. */
    default void add(Batch input, FewGroups groups) {
        add(input, groups.ofEachRow(), groups.sizes().length);
    }

    /** Adds each row of another accumulator's state to the group {@code groups[row]}, or to none for -1. */
    void merge(List<Vector> state, int[] groups, int groupCount);

    List<Type> stateTypes();

    /** A copy of the state, one row a group. */
    List<Vector> state(int groupCount);

    /** One row a group. A group that was given no row has the aggregate of none. */
    Vector result(int groupCount);

    long sizeInBytes();
}
