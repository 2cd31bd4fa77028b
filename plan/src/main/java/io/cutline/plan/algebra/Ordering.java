package io.cutline.plan.algebra;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.WindowCall;
import io.cutline.core.expr.WindowCall.Bound;
import io.cutline.core.expr.WindowCall.Frame;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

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
        return new OrderFinder(workspace, false).find(rows);
    }

    /** The order of all these rows, if they have one and read no outer row. Here that of a recursion's rounds counts as whole. */
    static Optional<Ordering> withRounds(Workspace workspace, Node rows) {
        return Optional.of(rows)
                .filter(_ -> !workspace.isCorrelated(rows))
                .map(new OrderFinder(workspace, true)::find)
                .filter(order -> order.whole && !order.keys.isEmpty());
    }

    /** For rows over which these values are to be computed first, which takes a join if they read anything else. */
    public static Ordering under(Workspace workspace, Node rows, List<Expr> values) {
        Ordering order = of(workspace, rows);
        BitSet foreign = Terms.variables(values);
        foreign.andNot(Terms.variables(rows.columns()));
        return new Ordering(order.rows, order.keys, order.whole, order.kept && foreign.isEmpty());
    }

    /** A call of {@code row_number} or {@code rank}. */
    public static WindowCall ranking(WindowCall.Kind kind) {
        Bound current = new Bound(Bound.Side.CURRENT_ROW, List.of());
        Frame frame = new Frame(Frame.Unit.ROWS, current, current, Frame.Exclusion.NONE);
        return new WindowCall(kind, Type.BIGINT, List.of(), Optional.empty(), frame);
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

    /** Whether an array can hold it. */
    public static boolean isScalar(Type type) {
        return !type.isArray() && !type.isJson();
    }

    /** The same order, by keys that an array can hold. */
    public Ordering byScalars(Workspace workspace) {
        return keys.stream().map(key -> column(key).type()).anyMatch(type -> !isScalar(type))
                ? OrderFinder.numbered(rows, WindowCall.Kind.RANK, keys, workspace.fresh(Type.BIGINT), whole, kept)
                : this;
    }
}
