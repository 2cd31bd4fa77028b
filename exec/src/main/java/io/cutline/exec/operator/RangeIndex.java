package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.expr.value.AbbreviatedKeys;
import io.cutline.core.memory.Memory;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.physical.Inequality;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Finds, among a table's rows of one key, those that may pass one or two inequalities. The rows are sorted by the first, so those
 * that pass it are a prefix. A tree of the second's greatest values then leads from each row that passes both to the next, as in
 * an interval tree. Values are {@linkplain AbbreviatedKeys abbreviated}, so the join must still test each pair. For one thread.
 */
final class RangeIndex implements PairIndex {
    private static final int BYTES_PER_ROW = 96;

    /** In the tree: there is no row here, or none that need be found. */
    private static final long ABSENT = Long.MIN_VALUE;

    private final List<Inequality> inequalities;
    private final Context context;

    /** The table's rows, by key and then by the first value. A row's place here is its position. */
    private final int[] rows;

    private final int[] positions;
    private final long[] sorted;

    /** By the first row of a key, where its positions start and end. */
    private final int[] starts;

    private final int[] ends;

    /** A heap in which each node has the greater of its children. The leaves are the second value at each position. */
    private final long[] tree;

    private final int leaves;

    private Limits input;

    /** A table's row passes if its {@code first} is at most the input row's, and its {@code second} at least. */
    private record Limits(long[] first, long[] second) {}

    /** Leaves the context's memory charged. */
    RangeIndex(JoinTable table, List<Inequality> all, Context context) {
        this.context = context;
        inequalities = mostUseful(all);
        int size = table.rows().rows();
        context.memory().set(sizeInBytes(table));
        Limits own = limits(table.rows(), Inequality::table, ABSENT);
        starts = new int[size];
        ends = new int[size];
        int[] firstOf = new int[size];
        Arrays.fill(firstOf, -1);
        int count = 0;
        for (int first : table.firstRows()) {
            starts[first] = count;
            ends[first] = count;
            for (int row = first; row >= 0; row = table.nextMatch(row)) {
                firstOf[row] = first;
                count++;
            }
        }
        int[] order = Batches.range(0, size);
        AbbreviatedKeys.sort(own.first, order, context.checkpoint());
        rows = new int[count];
        positions = new int[size];
        sorted = new long[count];
        leaves = Integer.highestOneBit(2 * count + 1);
        tree = new long[2 * leaves];
        Arrays.fill(tree, ABSENT);
        for (int i = 0; i < size; i++) {
            int row = order[i];
            if (firstOf[row] >= 0) {
                int position = ends[firstOf[row]]++;
                rows[position] = row;
                positions[row] = position;
                sorted[position] = own.first[i];
                tree[leaves + position] = own.second[row];
            }
        }
        for (int node = leaves - 1; node > 0; node--) {
            tree[node] = Math.max(tree[2 * node], tree[2 * node + 1]);
        }
    }

    static long sizeInBytes(JoinTable table) {
        return (long) BYTES_PER_ROW * table.rows().rows();
    }

    /** Two that enclose a value, or else two that point in opposite ways, or else one. */
    private static List<Inequality> mostUseful(List<Inequality> all) {
        List<Inequality> best = List.of(all.getFirst());
        for (Inequality one : all) {
            for (Inequality other : all) {
                if (one.enclosesWith(other)) {
                    return List.of(one, other);
                } else if (one.tableIsLower() != other.tableIsLower()) {
                    best = List.of(one, other);
                }
            }
        }
        return best;
    }

    /** @param ofNull the second value of a row that passes with no other, because it has a NULL */
    private Limits limits(Batch batch, Function<Inequality, Expr> side, long ofNull) {
        try (Memory held = context.memory().part()) {
            List<Vector> values = Lists.map(
                    inequalities, each -> Evaluator.compile(side.apply(each)).evaluate(batch, context.account(held)));
            long flip = inequalities.getFirst().tableIsLower() ? 0 : -1;
            long[] first = AbbreviatedKeys.of(values.getFirst());
            long[] second = values.size() == 1 ? new long[first.length] : AbbreviatedKeys.of(values.getLast());
            for (int row = 0; row < first.length; row++) {
                first[row] ^= flip;
                second[row] = values.getFirst().isNull(row) || values.getLast().isNull(row)
                        ? ofNull
                        : Math.clamp(second[row] ^ flip, ABSENT + 1, Long.MAX_VALUE - 1);
            }
            return new Limits(first, second);
        }
    }

    @Override
    public void lookFor(Batch batch) {
        input = limits(batch, Inequality::input, Long.MAX_VALUE);
    }

    @Override
    public int first(int inputRow, int firstOfKey) {
        int low = starts[firstOfKey];
        for (int high = ends[firstOfKey]; low < high; ) {
            int middle = (low + high) >>> 1;
            if (sorted[middle] <= input.first[inputRow]) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return before(low, starts[firstOfKey], input.second[inputRow]);
    }

    @Override
    public int next(int inputRow, int firstOfKey, int tableRow) {
        return before(positions[tableRow], starts[firstOfKey], input.second[inputRow]);
    }

    /** The row at the last position from {@code start} up to {@code end} whose second value is at least so much, or -1. */
    private int before(int end, int start, long least) {
        if (end == start) {
            return -1;
        }
        int node = leaves + end - 1;
        while (tree[node] < least) {
            node = (node >> Integer.numberOfTrailingZeros(node)) - 1;
            if (node == 0) {
                return -1;
            }
        }
        while (node < leaves) {
            node = tree[2 * node + 1] >= least ? 2 * node + 1 : 2 * node;
        }
        return node - leaves >= start ? rows[node - leaves] : -1;
    }

    @Override
    public void remove(int tableRow) {
        int node = leaves + positions[tableRow];
        tree[node] = ABSENT;
        for (node /= 2; node > 0; node /= 2) {
            tree[node] = Math.max(tree[2 * node], tree[2 * node + 1]);
        }
    }
}
