package io.cutline.core.expr.aggregate;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Decimals;
import io.cutline.core.data.DoubleVector;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.data.VectorBuilder;
import io.cutline.core.expr.AggregateCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What all accumulators share: the filter, the skipping of NULLs, and a count of values for each group.
 *
 * <p>The count is the first column of the state. A subclass keeps the rest.
 */
abstract class CountingAccumulator implements Accumulator {
    final AggregateCall call;
    long[] counts = new long[0];

    CountingAccumulator(AggregateCall call) {
        this.call = call;
    }

    abstract void grow(int capacity);

    /** Takes the rows whose group is not -1, which are not yet counted. */
    abstract void addValues(Vector values, int[] groups);

    /** Takes the rows whose group is not -1. Each stands for at least one value. */
    abstract void mergeValues(List<Vector> values, int[] groups);

    /** As the other, for values of which none is NULL. */
    void addValues(Vector values, GroupRuns runs) {
        addValues(values, runs.ofEachRow());
    }

    /** Likewise. */
    void addValues(Vector values, FewGroups groups) {
        addValues(values, groups.ofEachRow());
    }

    abstract List<Vector> values(int groupCount);

    /** The boxed result of a group that has at least one value. */
    abstract Object resultOf(int group);

    @Override
    public final void add(Batch input, int[] groups, int groupCount) {
        makeRoom(groupCount);
        int[] admitted = call.filter() < 0 ? groups : withoutZeros(groups, input.column(call.filter()));
        if (!call.args().isEmpty()) {
            Vector values = input.column(call.args().getFirst());
            Decimals decimals = ObjectVector.decimalsOf(values);
            admitted = withoutNulls(admitted, decimals == null ? values : decimals.units());
            addValues(values, admitted);
        }
        for (int row = 0; row < input.rows(); row++) {
            if (admitted[row] >= 0) {
                counts[admitted[row]]++;
            }
        }
    }

    @Override
    public final void add(Batch input, GroupRuns runs, int groupCount) {
        Vector values = call.args().isEmpty() ? null : input.column(call.args().getFirst());
        if (call.filter() >= 0 || (values != null && mayHaveNulls(values))) {
            add(input, runs.ofEachRow(), groupCount);
            return;
        }
        makeRoom(groupCount);
        if (values != null) {
            addValues(values, runs);
        }
        for (int run = 0; run < runs.groups().length; run++) {
            counts[runs.groups()[run]] += runs.starts()[run + 1] - runs.starts()[run];
        }
    }

    @Override
    public final void add(Batch input, FewGroups groups) {
        Vector values = call.args().isEmpty() ? null : input.column(call.args().getFirst());
        long[] sizes = groups.sizes();
        if (call.filter() >= 0 || (values != null && mayHaveNulls(values))) {
            add(input, groups.ofEachRow(), sizes.length);
            return;
        }
        makeRoom(sizes.length);
        if (values != null) {
            addValues(values, groups);
        }
        for (int group = 0; group < sizes.length; group++) {
            counts[group] += sizes[group];
        }
    }

    @Override
    public final void merge(List<Vector> state, int[] groups, int groupCount) {
        makeRoom(groupCount);
        int[] admitted = withoutZeros(groups, state.getFirst());
        mergeValues(state.subList(1, state.size()), admitted);
        long[] added = ((LongVector) state.getFirst()).values();
        for (int row = 0; row < added.length; row++) {
            if (admitted[row] >= 0) {
                counts[admitted[row]] += added[row];
            }
        }
    }

    @Override
    public final List<Type> stateTypes() {
        return state(0).stream().map(Vector::type).toList();
    }

    @Override
    public final List<Vector> state(int groupCount) {
        makeRoom(groupCount);
        List<Vector> state = new ArrayList<>();
        state.add(bigints(counts, groupCount));
        state.addAll(values(groupCount));
        return state;
    }

    @Override
    public Vector result(int groupCount) {
        makeRoom(groupCount);
        VectorBuilder result = new VectorBuilder(call.type(), groupCount);
        for (int group = 0; group < groupCount; group++) {
            result.add(counts[group] == 0 ? null : resultOf(group));
        }
        return result.build();
    }

    @Override
    public long sizeInBytes() {
        return 24L * counts.length;
    }

    static Vector bigints(long[] values, int groupCount) {
        return new LongVector(Type.BIGINT, Arrays.copyOf(values, groupCount), null);
    }

    private void makeRoom(int groupCount) {
        if (groupCount > counts.length) {
            counts = Arrays.copyOf(counts, Math.max(groupCount, 2 * counts.length));
            grow(counts.length);
        }
    }

    /** FALSE, NULL and an empty count are all stored as zero. */
    private static int[] withoutZeros(int[] groups, Vector column) {
        long[] values = ((LongVector) column).values();
        int[] kept = new int[values.length];
        for (int row = 0; row < kept.length; row++) {
            kept[row] = values[row] == 0 ? -1 : groups[row];
        }
        return kept;
    }

    private static boolean mayHaveNulls(Vector given) {
        Decimals decimals = ObjectVector.decimalsOf(given);
        Vector values = decimals == null ? given : decimals.units();
        return !(values instanceof LongVector longs && longs.nulls() == null)
                && !(values instanceof DoubleVector doubles && doubles.nulls() == null);
    }

    private static int[] withoutNulls(int[] groups, Vector values) {
        if (!mayHaveNulls(values)) {
            return groups;
        }
        int[] kept = new int[values.size()];
        for (int row = 0; row < kept.length; row++) {
            kept[row] = values.isNull(row) ? -1 : groups[row];
        }
        return kept;
    }
}
