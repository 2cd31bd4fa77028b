package io.cutline.core.expr.eval;

import io.cutline.core.data.Batch;
import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Op;
import io.cutline.core.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** An expression, ready to run on any number of batches, from any number of threads. */
public final class Evaluator {
    private final Type type;
    private final boolean computes;
    private final Node root;
    private final List<Node> conjuncts;

    private Evaluator(Expr expr) {
        type = expr.type();
        computes = expr instanceof Expr.Call;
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

    /** For a few values, which must fit a {@linkplain MemoryAccount#small small account}. */
    public Vector evaluate(Batch batch) {
        return evaluate(batch, MemoryAccount.small());
    }

    /** The values of all the rows at once. Those that it computes are charged to the account, and stay so. */
    public Vector evaluate(Batch batch, MemoryAccount account) {
        List<Batch> pieces = new ArrayList<>();
        project(List.of(this), batch, new Scratch(account), piece -> {
            account.add(computes ? piece.sizeInBytes() : 0);
            return pieces.add(piece);
        });
        return Batch.concat(List.of(type), pieces).column(0);
    }

    /** Gives {@code out} the columns' values, in as many batches as their size calls for, until it returns false. */
    public static boolean project(List<Evaluator> columns, Batch batch, Scratch scratch, Predicate<Batch> out) {
        return scratch.inPieces(batch, rows -> project(columns, rows), (_, piece) -> out.test(piece));
    }

    private static Batch project(List<Evaluator> columns, Rows rows) {
        rows.scratch().makeRoom((long) Long.BYTES * rows.count() * columns.size());
        List<Vector> values = new ArrayList<>(columns.size());
        for (Evaluator column : columns) {
            values.add(column.root.evaluate(rows));
        }
        return new Batch(rows.count(), values);
    }

    /** As {@link #select(Batch, int[], Scratch)}, with a {@linkplain MemoryAccount#small small account}. */
    public int select(Batch batch, int[] selected) {
        return select(batch, selected, new Scratch(MemoryAccount.small()));
    }

    /**
     * Writes the rows for which this condition is true to {@code selected}, in order, and returns their count. The
     * array needs room for every row of the batch.
     */
    public int select(Batch batch, int[] selected, Scratch scratch) {
        int[] count = {0};
        // Only the first piece may work in the caller's array.
        scratch.inPieces(
                batch, rows -> select(rows, count[0] == 0 ? selected : new int[rows.count()]), (from, passed) -> {
                    for (int i = 0; from > 0 && i < passed.count(); i++) {
                        selected[count[0] + i] = from + passed.picked()[i];
                    }
                    count[0] += passed.count();
                    return true;
                });
        return count[0];
    }

    private Rows select(Rows all, int[] selected) {
        Rows rows = all;
        for (Node conjunct : conjuncts) {
            long[] holds = ((LongVector) conjunct.evaluate(rows)).values();
            int[] picked = rows.picked();
            int count = 0;
            for (int i = 0; i < holds.length; i++) {
                // No branch on the outcome, which a processor could not predict. NULL is stored as 0.
                selected[count] = picked == null ? i : picked[i];
                count += (int) holds[i];
            }
            rows = count == rows.count() ? rows : new Rows(all.batch(), selected, count, all.scratch());
        }
        return new Rows(all.batch(), selected, rows.count(), all.scratch());
    }

    /** As {@link #filter(Batch, Scratch)}, with a {@linkplain MemoryAccount#small small account}. */
    public Batch filter(Batch batch) {
        return filter(batch, new Scratch(MemoryAccount.small()));
    }

    /** The rows for which this condition is true. */
    public Batch filter(Batch batch, Scratch scratch) {
        int[] selected = new int[batch.rows()];
        int count = select(batch, selected, scratch);
        return count == batch.rows() ? batch : batch.gather(selected, count);
    }
}
