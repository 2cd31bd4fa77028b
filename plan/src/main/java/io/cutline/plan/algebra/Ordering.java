package io.cutline.plan.algebra;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.SortKey;
import java.util.BitSet;
import java.util.List;

/**
 * The order in which PostgreSQL gives some rows, though nothing above them asks for it: that of a sorted subquery, of an array's
 * elements, of VALUES. Queries count on it, as in {@code (SELECT e FROM unnest(a) e LIMIT 1)}. The joins that subqueries become
 * lose it, so an operator that depends on it takes these keys as its own.
 *
 * @param rows the same rows, with any columns that the keys need
 * @param keys name their columns by variable
 * @param whole whether all the rows are in this order, and not only those that stem from one row. One row is so without keys
 * @param kept whether the engine gives the rows so unasked
 */
public record Ordering(Node rows, List<SortKey> keys, boolean whole, boolean kept) {
    public static Ordering of(Workspace workspace, Node rows) {
        return new OrderFinder(workspace).find(rows);
    }

    /** For rows over which these values are to be computed first, which takes a join if they read anything else. */
    public static Ordering under(Workspace workspace, Node rows, List<Expr> values) {
        Ordering order = of(workspace, rows);
        BitSet foreign = Terms.variables(values);
        foreign.andNot(Terms.variables(rows.columns()));
        return new Ordering(order.rows, order.keys, order.whole, order.kept && foreign.isEmpty());
    }

    public boolean isLost() {
        return !keys.isEmpty() && !kept;
    }

    Ref column(SortKey key) {
        return Lists.filter(rows.columns(), column -> column.index() == key.column())
                .getFirst();
    }

    /** The keys by their positions among these values, to which any that are missing are added. */
    public List<SortKey> keysAmong(List<Expr> values) {
        return Lists.map(keys, key -> {
            Ref column = column(key);
            if (!values.contains(column)) {
                values.add(column);
            }
            return key.moved(_ -> values.indexOf(column));
        });
    }

    /** The same order, by keys that an array can hold. */
    public Ordering byScalars(Workspace workspace) {
        return keys.stream().map(key -> column(key).type()).anyMatch(type -> type.isArray() || type == Type.JSON)
                ? OrderFinder.numbered(rows, keys, workspace.fresh(Type.BIGINT), whole, kept)
                : this;
    }
}
