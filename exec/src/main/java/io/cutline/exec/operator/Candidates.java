package io.cutline.exec.operator;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Batch;
import io.cutline.plan.physical.Equality;
import io.cutline.plan.physical.Inequality;
import io.cutline.plan.physical.Step;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The rows of a table that each row of a join's input may match. At first those are all that have its key. If that turns out to
 * be many, and the residual has inequalities or alternatives, a {@link PairIndex} narrows them down. For one thread.
 */
final class Candidates {
    /** Indexing a row, or looking one up, costs about as much as trying this many pairs. */
    private static final int PAIRS_PER_ROW = 4;

    /** With fewer rows in the table, it is cheaper to try every pair than to look up alternatives. */
    private static final int LEAST_ROWS_FOR_ALTERNATIVES = 64;

    private static final Set<ErrorCode> OF_THE_INDEX_ALONE =
            Set.of(ErrorCode.UNSUPPORTED, ErrorCode.TOO_LARGE, ErrorCode.OUT_OF_MEMORY);

    private final InMemoryTable table;
    private final Context context;

    /** Empty once an index is out of the question. */
    private List<Inequality> inequalities;

    /** Likewise. */
    private List<Equality> alternatives;

    /** How many more pairs may be tried before an index would have paid. */
    private long credit;

    private PairIndex index;
    private int[] firstOfKey;

    Candidates(Step.Probe step, InMemoryTable table, Context context) {
        this.table = table;
        this.context = context.part();
        inequalities = table instanceof JoinTable ? Inequality.of(step, table.width()) : List.of();
        alternatives = step.keys().isEmpty()
                        && table instanceof JoinTable all
                        && all.rows().rows() >= LEAST_ROWS_FOR_ALTERNATIVES
                ? Equality.alternativesOf(step, table.width())
                : List.of();
        credit = table instanceof JoinTable chained
                ? (long) PAIRS_PER_ROW * chained.rows().rows()
                : 0;
    }

    /** @param firstMatches for each of the input's rows, the table's first with its key, or -1 */
    void lookFor(Batch input, int[] firstMatches) {
        firstOfKey = firstMatches;
        if ((inequalities.isEmpty() && alternatives.isEmpty()) || (index == null && hasFewPairs())) {
            return;
        }
        try {
            if (index == null) {
                index = newIndex((JoinTable) table).orElse(null);
            }
            if (index != null) {
                index.lookFor(input);
            }
        } catch (CutlineException e) {
            if (!e.code().isAboutValues() && !OF_THE_INDEX_ALONE.contains(e.code())) {
                throw e;
            }
            // A value cannot be computed. The join fails only if it comes to need that one.
            close();
        }
    }

    private Optional<PairIndex> newIndex(JoinTable chained) {
        if (!alternatives.isEmpty()) {
            Context own = context.part();
            Optional<PairIndex> made = EqualityIndex.of(chained.rows(), alternatives, own);
            if (made.isPresent()) {
                return made;
            }
            own.memory().close();
            alternatives = List.of();
        }
        return !inequalities.isEmpty() && context.memory().tryKeep(RangeIndex.sizeInBytes(chained))
                ? Optional.of(new RangeIndex(chained, inequalities, context))
                : Optional.empty();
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
        alternatives = List.of();
        index = null;
        context.memory().close();
    }
}
