package io.cutline.exec.operator;

import io.cutline.core.CutlineException;
import io.cutline.core.data.Batch;
import io.cutline.plan.physical.Inequality;
import io.cutline.plan.physical.Step;
import java.util.List;

/**
 * The rows of a table that each row of a join's input may match. At first those are all that have its key. If that turns out to
 * be many, and the residual has inequalities, a {@link RangeIndex} narrows them down. For one thread.
 */
final class Candidates {
    /** Indexing a row, or looking one up, costs about as much as trying this many pairs. */
    private static final int PAIRS_PER_ROW = 4;

    private final InMemoryTable table;
    private final Context context;

    /** Empty once an index is out of the question. */
    private List<Inequality> inequalities;

    /** How many more pairs may be tried before an index would have paid. */
    private long credit;

    private RangeIndex index;
    private int[] firstOfKey;

    Candidates(Step.Probe step, InMemoryTable table, Context context) {
        this.table = table;
        this.context = context.part();
        inequalities = table instanceof JoinTable ? Inequality.of(step, table.width()) : List.of();
        credit = table instanceof JoinTable chained
                ? (long) PAIRS_PER_ROW * chained.rows().rows()
                : 0;
    }

    /** @param firstMatches for each of the input's rows, the table's first with its key, or -1 */
    void lookFor(Batch input, int[] firstMatches) {
        firstOfKey = firstMatches;
        if (inequalities.isEmpty() || (index == null && hasFewPairs())) {
            return;
        }
        try {
            if (index == null
                    && table instanceof JoinTable chained
                    && context.memory().tryKeep(RangeIndex.sizeInBytes(chained))) {
                index = new RangeIndex(chained, inequalities, context);
            }
            if (index != null) {
                index.lookFor(input);
            }
        } catch (CutlineException e) {
            if (!e.code().isAboutValues()) {
                throw e;
            }
            // A bound overflows. The join fails only if it comes to need that one.
            close();
        }
    }

    private boolean hasFewPairs() {
        credit += (long) PAIRS_PER_ROW * firstOfKey.length;
        for (int first : firstOfKey) {
            for (int row = first; row >= 0 && credit >= 0; row = table.nextMatch(row)) {
                credit--;
            }
        }
        return credit >= 0;
    }

    /** -1 if there is none. */
    int first(int inputRow) {
        int first = firstOfKey[inputRow];
        return index == null || first < 0 ? first : index.first(inputRow, first);
    }

    int next(int inputRow, int tableRow) {
        return index == null ? table.nextMatch(tableRow) : index.next(inputRow, firstOfKey[inputRow], tableRow);
    }

    /** The row need not be given again. */
    void drop(int tableRow) {
        if (index != null) {
            index.remove(tableRow);
        }
    }

    void close() {
        inequalities = List.of();
        index = null;
        context.memory().close();
    }
}
