package io.cutline.exec.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.expr.eval.Scratch;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.physical.Step;
import java.util.Optional;

/** A hash join. However many rows share a key, it holds only one batch of candidate pairs at a time. */
final class HashJoinOperator extends Operator {
    private final Step.Probe step;
    private final Context context;
    private final JoinTable table;
    private final Optional<Evaluator> residual;
    private final boolean tracksTable;
    private final boolean[] tableMatched;
    private final int[] inputRows;
    private final int[] tableRows;
    private final Scratch scratch;
    private boolean wanted = true;

    HashJoinOperator(Step.Probe step, JoinTable table, Context context, Sink next) {
        super(next);
        this.step = step;
        this.context = context;
        this.table = table;
        inputRows = new int
                [Batch.targetRows(step.types().size() + table.rows().columns().size())];
        tableRows = new int[inputRows.length];
        scratch = new Scratch(context.account());
        residual =
                Optional.of(step.residual()).filter(e -> !e.equals(Expr.TRUE)).map(Evaluator::compile);
        tracksTable = step.tracksTable();
        tableMatched = new boolean[tracksTable ? table.rows().rows() : 0];
    }

    @Override
    public boolean accept(Batch input) {
        return accept(input, firstMatches(input));
    }

    /** @param firstMatches for each row, the first row of the table that has its key, or -1 */
    boolean accept(Batch input, int[] firstMatches) {
        passAlone(input, match(input, firstMatches));
        return wanted;
    }

    /** Hands on the pairs, if they are output, and says which of the input's rows matched. */
    boolean[] match(Batch input) {
        return match(input, firstMatches(input));
    }

    private int[] firstMatches(Batch input) {
        return table.firstMatches(Batches.columns(input, step.keys()));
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
        boolean oneMatchSettlesRow = !step.pairs() && !step.tableIsLeft();
        int count = 0;
        for (int row = 0; row < firstMatches.length; row++) {
            for (int match = firstMatches[row]; match >= 0; match = table.nextMatch(match)) {
                inputRows[count] = row;
                tableRows[count++] = match;
                if (count == inputRows.length) {
                    settle(input, count, inputMatched);
                    count = 0;
                    if (!wanted) {
                        return;
                    }
                    if (oneMatchSettlesRow && inputMatched[row]) {
                        break;
                    }
                }
            }
        }
        settle(input, count, inputMatched);
    }

    /** Applies the residual to the candidate pairs, notes which rows matched, and hands on the pairs if they are output. */
    private void settle(Batch input, int candidates, boolean[] inputMatched) {
        context.checkpoint().run();
        Batch pairs = pair(input.gather(inputRows, candidates), table.rows().gather(tableRows, candidates));
        int[] passed = Batches.range(0, candidates);
        int count = residual.isPresent() ? residual.get().select(pairs, passed, scratch) : candidates;
        for (int i = 0; i < count; i++) {
            inputMatched[inputRows[passed[i]]] = true;
            if (tracksTable) {
                tableMatched[tableRows[passed[i]]] = true;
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
                tableMatched[match] = true;
            }
        }
    }

    @Override
    public void finish() {
        if (wanted && tracksTable) {
            context.emit(select(table.rows(), tableMatched), this::passTableRows);
        }
        next.finish();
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
        return Batches.nulls(Batches.types(table.rows()), count);
    }

    private Batch pair(Batch input, Batch fromTable) {
        return step.tableIsLeft() ? Batches.beside(fromTable, input) : Batches.beside(input, fromTable);
    }
}
