package io.cutline.shard.scan;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.shard.column.RowValues;
import io.cutline.shard.column.SharedField;
import java.util.List;
import java.util.function.IntFunction;

/** The conjuncts that need the general evaluator. They can fail, so they see only visible rows. For one thread. */
final class Residue {
    private final Evaluator evaluator;
    private final BatchBuilder inputs;

    Residue(List<Expr> conjuncts, IntFunction<SharedField> fields) {
        Expr condition = Exprs.and(conjuncts);
        List<Integer> used = Exprs.columns(condition).stream().boxed().toList();
        evaluator = Evaluator.compile(Exprs.remap(condition, used::indexOf));
        inputs = new BatchBuilder(used.stream().map(fields::apply).toList());
    }

    /** Keeps, in place, the rows that pass, and counts them. */
    int keep(RowValues slice, int[] rows, int count) {
        inputs.add(slice, rows, count);
        int[] passed = new int[count];
        int kept = evaluator.select(inputs.build(), passed);
        for (int i = 0; i < kept; i++) {
            rows[i] = rows[passed[i]];
        }
        return kept;
    }
}
