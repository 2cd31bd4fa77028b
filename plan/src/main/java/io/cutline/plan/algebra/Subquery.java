package io.cutline.plan.algebra;

import io.cutline.core.expr.Expr;
import java.util.List;
import java.util.function.UnaryOperator;

/** A query inside an expression. */
public sealed interface Subquery {
    Node rows();

    /** The value in one column of the only row. */
    record Scalar(Node rows, int column) implements Subquery {}

    record Exists(Node rows) implements Subquery {}

    /**
     * Whether some row passes all the comparisons, each of an outer value with one of its columns.
     *
     * @param outerNull whether any of those outer values is NULL
     */
    record Any(Node rows, List<Expr> comparisons, Expr outerNull) implements Subquery {
        public Any map(UnaryOperator<Expr> change) {
            return new Any(rows, Lists.map(comparisons, change), change.apply(outerNull));
        }
    }
}
