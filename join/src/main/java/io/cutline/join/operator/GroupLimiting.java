package io.cutline.join.operator;

import io.cutline.core.data.Batch;
import java.util.Arrays;

final class GroupLimiting extends Operator {
    private final Step.GroupLimit step;
    private final Memory memory;
    private final KeyIndex groups;
    private long[] seen = new long[0];

    GroupLimiting(Step.GroupLimit step, Context context, Sink next) {
        super(next);
        this.step = step;
        memory = context.memory().part();
        groups = new KeyIndex(Batches.pick(step.types(), step.groupBy()), 0);
    }

    @Override
    public boolean accept(Batch rows) {
        int[] groupOf = groups.add(Batches.columns(rows, step.groupBy()));
        if (seen.length < groups.size()) {
            seen = Arrays.copyOf(seen, 2 * groups.size());
        }
        memory.set(groups.sizeInBytes() + 8L * seen.length);
        int[] kept = new int[rows.rows()];
        int count = 0;
        for (int row = 0; row < rows.rows(); row++) {
            long place = seen[groupOf[row]]++ - step.limit().offset();
            if (place >= 0 && place < step.limit().count()) {
                kept[count++] = row;
            }
        }
        return pass(Batches.keep(rows, kept, count));
    }

    @Override
    public void finish() {
        memory.close();
        next.finish();
    }
}
