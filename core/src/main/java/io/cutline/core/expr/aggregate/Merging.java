package io.cutline.core.expr.aggregate;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import java.util.List;

/** An accumulator whose rows are the states of another. A state of NULLs, as an outer join makes it, stands for no rows. */
record Merging(Accumulator merged, List<Integer> stateColumns) implements Accumulator {
    @Override
    public void add(Batch input, int[] groups, int groupCount) {
        merged.merge(stateColumns.stream().map(input::column).toList(), groups, groupCount);
    }

    @Override
    public void merge(List<Vector> state, int[] groups, int groupCount) {
        merged.merge(state, groups, groupCount);
    }

    @Override
    public List<Type> stateTypes() {
        return merged.stateTypes();
    }

    @Override
    public List<Vector> state(int groupCount) {
        return merged.state(groupCount);
    }

    @Override
    public Vector result(int groupCount) {
        return merged.result(groupCount);
    }

    @Override
    public long sizeInBytes() {
        return merged.sizeInBytes();
    }
}
