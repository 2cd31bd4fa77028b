package io.cutline.core.expr.eval;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Op;
import java.util.List;

/** An expression, ready to run on any number of batches, from any number of threads. */
public final class Evaluator {
    private final Node root;
    private final List<Node> conjuncts;

    private Evaluator(Expr expr) {
        if (expr instanceof Expr.Call call && call.op() == Op.AND) {
            this.conjuncts = Compiler.compile(call.args());
            this.root = new Connective(false, conjuncts);
        } else {
            this.root = Compiler.compile(expr);
            this.conjuncts = List.of(root);
        }
    }

    /** The expression's parameters and {@code now()} must be bound already. */
    public static Evaluator compile(Expr expr) {
        return new Evaluator(expr);
    }

    public Vector evaluate(Batch batch) {
        return root.evaluate(Rows.all(batch));
    }

    /**
     * Writes the rows for which this condition is true to {@code selected}, in order, and returns their count. The
     * array needs room for every row of the batch.
     */
    public int select(Batch batch, int[] selected) {
        Rows rows = Rows.all(batch);
        for (Node conjunct : conjuncts) {
            long[] holds = ((LongVector) conjunct.evaluate(rows)).values();
            int[] picked = rows.picked();
            int count = 0;
            for (int i = 0; i < holds.length; i++) {
                // No branch on the outcome, which a processor could not predict. NULL is stored as 0.
                selected[count] = picked == null ? i : picked[i];
                count += (int) holds[i];
            }
            rows = count == rows.count() ? rows : new Rows(batch, selected, count);
        }
        return rows.count();
    }

    /** The rows for which this condition is true. */
    public Batch filter(Batch batch) {
        int[] selected = new int[batch.rows()];
        int count = select(batch, selected);
        return count == batch.rows() ? batch : batch.gather(selected, count);
    }
}
