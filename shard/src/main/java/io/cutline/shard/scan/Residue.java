package io.cutline.shard.scan;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.expr.eval.Scratch;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.RowValues;
import io.cutline.shard.column.SharedField;
import java.util.List;
import java.util.function.IntFunction;

/** The conjuncts that need the general evaluator. They can fail, so they see only visible rows. For one thread. */
public final class Residue {
    private final Evaluator evaluator;
    private final BatchBuilder inputs;
    private final Scratch scratch;

    public Residue(List<Expr> conjuncts, IntFunction<SharedField> fields, MemoryAccount memory) {
        Expr condition = Exprs.and(conjuncts);
        List<Integer> used = Exprs.columns(condition).stream().boxed().toList();
        evaluator = Evaluator.compile(Exprs.remap(condition, used::indexOf));
        inputs = new BatchBuilder(used.stream().map(fields::apply).toList(), memory);
        scratch = new Scratch(memory);
    }

    /** Keeps, in place, the rows that pass, and counts them. */
    public int keep(RowValues slice, int[] rows, int count) {
        int[] passed = new int[count];
        int kept = 0;
        for (int from = 0; from < count; ) {
            int taken = inputs.add(slice, rows, from, count);
            int passing = evaluator.select(inputs.build(), passed, scratch);
            for (int i = 0; i < passing; i++) {
                rows[kept++] = rows[from + passed[i]];
            }
            from += taken;
        }
        inputs.release();
        return kept;
    }
}
