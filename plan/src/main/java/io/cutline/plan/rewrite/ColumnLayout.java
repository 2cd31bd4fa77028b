package io.cutline.plan.rewrite;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.SortKey;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;

/** Which variable is at which position of a row. */
final class ColumnLayout {
    private final List<Ref> columns;
    private final Map<Integer, Integer> positions = new HashMap<>();

    ColumnLayout(List<Ref> columns) {
        this.columns = columns;
        for (int position = 0; position < columns.size(); position++) {
            positions.put(columns.get(position).index(), position);
        }
    }

    List<Ref> columns() {
        return columns;
    }

    int position(int variable) {
        return Objects.requireNonNull(positions.get(variable), "a variable is read where it is not produced");
    }

    /** The expression over positions. A variable that the row lacks is that of a query for which this one is run row by row. */
    Expr resolve(Expr overVariables) {
        return Exprs.rewrite(overVariables, node -> switch (node) {
            case Ref ref when positions.containsKey(ref.index()) -> new Ref(position(ref.index()), ref.type());
            case Ref ref -> new Expr.Subresult(Plan.Apply.OUTER_ROW, ref.index(), ref.type());
            default -> node;
        });
    }

    List<Integer> positions(List<Ref> variables) {
        return Lists.map(variables, variable -> position(variable.index()));
    }

    static List<SortKey> move(List<SortKey> keys, IntUnaryOperator to) {
        return Lists.map(keys, key -> new SortKey(to.applyAsInt(key.column()), key.descending(), key.nullsFirst()));
    }
}
