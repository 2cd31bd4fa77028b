package io.cutline.core.expr.eval;

import io.cutline.core.data.LongVector;
import io.cutline.core.data.Type;
import io.cutline.core.data.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * AND or OR in three-valued logic. Each term sees only the rows that are still undecided.
 *
 * @param decisive the value of a term that settles a row: true for OR, false for AND
 */
record Connective(boolean decisive, List<Node> terms) implements Node {
    @Override
    public Vector evaluate(Rows rows) {
        long settled = decisive ? 1 : 0;
        long[] result = new long[rows.count()];
        boolean[] nulls = new boolean[rows.count()];
        Arrays.fill(result, 1 - settled);
        int[] open = rows.places();
        int openCount = open.length;
        for (int term = 0; term < terms.size() && openCount > 0; term++) {
            LongVector values = (LongVector) terms.get(term).evaluate(rows.subset(open, openCount));
            openCount = 0;
            for (int i = 0; i < values.size(); i++) {
                int place = open[i];
                if (values.isNull(i)) {
                    result[place] = 0;
                    nulls[place] = true;
                } else if (values.values()[i] == settled) {
                    result[place] = settled;
                    nulls[place] = false;
                    continue;
                }
                open[openCount++] = place;
            }
        }
        return new LongVector(Type.BOOLEAN, result, nulls);
    }
}
