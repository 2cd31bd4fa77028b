package io.cutline.view.operator;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import java.util.List;
import java.util.Optional;

/**
 * The rows whose changes matter to the view above. Changes to other rows may be wrong or missing.
 *
 * @param bloomPredicate if present, only rows that pass it too
 */
record Interest(Expr condition, Optional<BloomPredicate> bloomPredicate) {
    static final Interest ALL = new Interest(Expr.TRUE);

    record BloomPredicate(int column, KeyBits keys) {}

    Interest(Expr condition) {
        this(condition, Optional.empty());
    }

    /** At least the same, in the input of a projection. */
    Interest below(List<Expr> columns) {
        Expr substituted = Exprs.substitute(condition, columns);
        return new Interest(
                Exprs.canFail(substituted) ? Expr.TRUE : substituted,
                bloomPredicate.flatMap(
                        above -> Exprs.withoutWidening(columns.get(above.column())) instanceof Expr.Ref ref
                                ? Optional.of(new BloomPredicate(ref.index(), above.keys()))
                                : Optional.empty()));
    }
}
