package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.value.AbbreviatedKeys;
import io.cutline.core.memory.Memory;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.Step;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;

/**
 * Stands before a sort of which only each group's first row is wanted, and drops the rows that another of their group is already
 * known to beat. It is only a short cut, and gives up when there are too many groups.
 */
final class GroupBestFilter extends Operator {
    private static final int MOST_BYTES = 4 * Batch.TARGET_BYTES;

    private final List<Integer> groupBy;
    private final SortKey order;
    private final Memory memory;

    /** Null once it has given up. */
    private GroupKeys groups;

    /** For each group, how far its first row's abbreviated key is below the greatest long, unsigned. */
    private long[] best = {};

    private GroupBestFilter(Step.Sort sort, int groupWidth, Context context, Sink next) {
        super(next);
        groupBy = Lists.map(sort.keys().subList(0, groupWidth), SortKey::column);
        order = sort.keys().get(groupWidth);
        memory = context.memory().part();
        groups = new GroupKeys(Batches.pick(sort.types(), groupBy));
    }

    /** What should feed a sort, given the step after it. */
    static Sink before(Sink sorting, Step.Sort sort, Step following, Context context) {
        int groupWidth = switch (following) {
            case Step.GroupLimit each
            when each.limit().end() == 1 -> each.groupBy().size();
            case Step.Rank rank when rank.most() == 1 -> rank.partition().size();
            case null, default -> 0;
        };
        return groupWidth == 0 || groupWidth == sort.keys().size()
                ? sorting
                : new GroupBestFilter(sort, groupWidth, context, sorting);
    }

    @Override
    public boolean accept(Batch rows) {
        if (groups == null) {
            return pass(rows);
        }
        int[] groupOf = groups.add(Batches.columns(rows, groupBy));
        best = ArrayUtil.grow(best, groups.size());
        long[] keys = AbbreviatedKeys.inOrder(rows.column(order.column()), order, 0);
        for (int row = 0; row < keys.length; row++) {
            keys[row] = Long.MAX_VALUE - keys[row];
            if (Long.compareUnsigned(keys[row], best[groupOf[row]]) > 0) {
                best[groupOf[row]] = keys[row];
            }
        }
        int count = 0;
        int[] kept = new int[keys.length];
        for (int row = 0; row < keys.length; row++) {
            kept[count] = row;
            count += keys[row] == best[groupOf[row]] ? 1 : 0;
        }
        long bytes = 2 * (groups.sizeInBytes() + (long) Long.BYTES * best.length);
        if (bytes > MOST_BYTES || !memory.trySet(bytes)) {
            giveUp();
        }
        return pass(Batches.keep(rows, kept, count));
    }

    private void giveUp() {
        groups = null;
        best = null;
        memory.close();
    }

    @Override
    public void finish() {
        giveUp();
        next.finish();
    }
}
