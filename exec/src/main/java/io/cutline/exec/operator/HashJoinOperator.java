package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.expr.eval.Scratch;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.physical.Step;
import java.util.Arrays;
import java.util.Optional;

/** A hash join. However many rows share a key, it holds only one batch of candidate pairs at a time. */
final class HashJoinOperator extends Operator {
    /** A row that needs only one match tries so many candidates, and more only if none of those passed. */
    private static final int[] GROWING_TRIES = {2, 64, Integer.MAX_VALUE};

    private final Step.Probe step;
    private final Context context;
    private final InMemoryTable table;
    private final Optional<Evaluator> residual;
    private final boolean tracksTable;
    private final boolean[] tableMatched;
    private final int mostPairs;

    /** The pairs to try next. Most joins have few, or need none listed, so these grow. */
    private int[] inputRows = {};

    private int[] tableRows = {};
    private final Scratch scratch;
    private final Candidates candidates;

    /** Whether only the table's rows are output, each once, so that one match settles each. */
    private final boolean filtersTable;

    private int tableMatches;
    private boolean wanted = true;

    HashJoinOperator(Step.Probe step, InMemoryTable table, Context context, Sink next) {
        super(next);
        this.step = step;
        this.context = context;
        this.table = table;
        mostPairs = Batch.targetRows(step.types().size() + table.width());
        scratch = new Scratch(context.account());
        residual =
                Optional.of(step.residual()).filter(e -> !e.equals(Expr.TRUE)).map(Evaluator::compile);
        tracksTable = step.tracksTable();
        filtersTable = tracksTable && !step.pairs();
        candidates = new Candidates(step, table, context);
        tableMatched = new boolean[tracksTable ? tracked().rows() : 0];
    }

    @Override
    public boolean accept(Batch input) {
        int[] firstMatches = firstMatches(input);
        if (step.pairs() && !tracksTable && residual.isEmpty() && eachHasOneMatch(firstMatches)) {
            wanted = pass(pair(input, table.rowsAt(firstMatches, Batches.columns(input, step.keys()))));
        } else {
            passAlone(input, match(input, firstMatches));
        }
        return wanted && !(filtersTable && tableMatches == tableMatched.length);
    }

    /** If so the input need not be copied. Its batch may be too long for the width of the pairs, though. */
    private boolean eachHasOneMatch(int[] firstMatches) {
        for (int match : firstMatches) {
            if (match < 0 || table.nextMatch(match) >= 0) {
                return false;
            }
        }
        return firstMatches.length <= mostPairs;
    }

    /** Hands on the pairs, if they are output, and says which of the input's rows matched. */
    boolean[] match(Batch input) {
        return match(input, firstMatches(input));
    }

    private int[] firstMatches(Batch input) {
        return step.byPlace()
                ? ((JoinTable) table)
                        .firstRowsAt((LongVector) input.column(step.keys().getFirst()))
                : table.firstMatches(Batches.columns(input, step.keys()));
    }

    private boolean[] match(Batch input, int[] firstMatches) {
        boolean[] inputMatched = new boolean[input.rows()];
        if (step.pairs() || residual.isPresent()) {
            tryPairs(input, firstMatches, inputMatched);
        } else {
            markMatches(firstMatches, inputMatched);
        }
        return inputMatched;
    }

    /** Hands on the input's rows that are output without a partner. */
    void passAlone(Batch input, boolean[] inputMatched) {
        if (wanted && (step.keepsUnmatchedInput() || !(step.pairs() || step.tableIsLeft()))) {
            Batch alone = select(input, inputMatched);
            wanted = pass(step.pairs() ? pair(alone, noTableRows(alone.rows())) : alone);
        }
    }

    private void tryPairs(Batch input, int[] firstMatches, boolean[] inputMatched) {
        candidates.lookFor(input, firstMatches);
        int[] rows = Batches.range(0, input.rows());
        if (step.pairs() || step.tableIsLeft()) {
            tryPairs(input, rows, Integer.MAX_VALUE, inputMatched);
            return;
        }
        for (int i = 0; i < GROWING_TRIES.length && rows.length > 0; i++) {
            rows = tryPairs(input, rows, GROWING_TRIES[i], inputMatched);
        }
    }

    /** Tries at most so many candidates for each of these rows, and gives the rows that have more and no match yet. */
    private int[] tryPairs(Batch input, int[] rows, int most, boolean[] inputMatched) {
        boolean oneMatchSettlesRow = !step.pairs() && !step.tableIsLeft();
        int count = 0;
        int unfinished = 0;
        for (int i = 0; i < rows.length && wanted; i++) {
            int row = rows[i];
            int match = candidates.first(row);
            for (int tried = 0; match >= 0 && tried < most; match = candidates.next(row, match), tried++) {
                if (count == inputRows.length) {
                    inputRows = Arrays.copyOf(inputRows, Math.min(mostPairs, 2 * (count + rows.length)));
                    tableRows = Arrays.copyOf(tableRows, inputRows.length);
                }
                inputRows[count] = row;
                tableRows[count++] = match;
                if (count == mostPairs) {
                    settle(input, count, inputMatched);
                    count = 0;
                    if (!wanted || (oneMatchSettlesRow && inputMatched[row])) {
                        break;
                    }
                }
            }
            if (match >= 0) {
                rows[unfinished++] = row;
            }
        }
        if (wanted) {
            settle(input, count, inputMatched);
        }
        return Arrays.stream(rows, 0, unfinished)
                .filter(row -> !inputMatched[row])
                .toArray();
    }

    /** Applies the residual to the candidate pairs, notes which rows matched, and hands on the pairs if they are output. */
    private void settle(Batch input, int tried, boolean[] inputMatched) {
        context.checkpoint().run();
        Batch paired = input.gather(inputRows, tried);
        Batch pairs = pair(paired, table.rowsAt(tableRows, Batches.columns(paired, step.keys())));
        int[] passed = Batches.range(0, tried);
        int count = residual.isPresent() ? residual.get().select(pairs, passed, scratch) : tried;
        for (int i = 0; i < count; i++) {
            inputMatched[inputRows[passed[i]]] = true;
            if (tracksTable) {
                markTableRow(tableRows[passed[i]]);
            }
        }
        if (step.pairs()) {
            wanted = pass(Batches.keep(pairs, passed, count));
        }
    }

    /** A semi or anti join on keys alone needs no pairs, and walks each chain once. */
    private void markMatches(int[] firstMatches, boolean[] inputMatched) {
        for (int row = 0; row < firstMatches.length; row++) {
            int match = firstMatches[row];
            inputMatched[row] = match >= 0;
            for (; tracksTable && match >= 0 && !tableMatched[match]; match = table.nextMatch(match)) {
                markTableRow(match);
            }
        }
    }

    private void markTableRow(int row) {
        tableMatches += tableMatched[row] ? 0 : 1;
        tableMatched[row] = true;
        if (filtersTable) {
            candidates.drop(row);
        }
    }

    @Override
    public void finish() {
        candidates.close();
        if (wanted && tracksTable) {
            context.emit(select(tracked(), tableMatched), this::passTableRows);
        }
        next.finish();
    }

    /** No other kind of table is made for a join that tracks it. */
    private Batch tracked() {
        return ((JoinTable) table).rows();
    }

    private boolean passTableRows(Batch alone) {
        return pass(step.pairs() ? pair(Batches.nulls(step.types(), alone.rows()), alone) : alone);
    }

    /** The rows that are output without a partner: those that matched for a semi join, and otherwise the rest. */
    private Batch select(Batch rows, boolean[] matched) {
        boolean keepMatched = step.kind() == Plan.Join.Kind.SEMI;
        int[] kept = new int[rows.rows()];
        int count = 0;
        for (int row = 0; row < kept.length; row++) {
            if (matched[row] == keepMatched) {
                kept[count++] = row;
            }
        }
        return Batches.keep(rows, kept, count);
    }

    private Batch noTableRows(int count) {
        return Batches.nulls(table.types(), count);
    }

    private Batch pair(Batch input, Batch fromTable) {
        return step.tableIsLeft() ? Batches.beside(fromTable, input) : Batches.beside(input, fromTable);
    }
}
