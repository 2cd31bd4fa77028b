package io.cutline.plan.rewrite;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Finds a join's keys among its conditions. What is no key is tested on each pair of rows that the keys match. */
final class JoinKeys {
    private JoinKeys() {}

    /** The condition is over the left's columns, and then the right's. */
    static Plan join(Kind kind, Plan left, Plan right, Expr condition) {
        return Alternatives.split(kind, left, right, condition, JoinKeys::hashJoin)
                .orElseGet(() -> hashJoin(kind, left, right, condition));
    }

    private static Plan hashJoin(Kind kind, Plan left, Plan right, Expr condition) {
        int leftWidth = left.types().size();
        Side leftSide = new Side(left, 0);
        Side rightSide = new Side(right, leftWidth);
        List<Plan.Join.Key> keys = new ArrayList<>();
        List<Expr> residual = new ArrayList<>();
        for (Expr conjunct : Exprs.conjuncts(condition)) {
            Conditions.asKey(conjunct, leftSide.span, rightSide.span)
                    .ifPresentOrElse(
                            key -> keys.add(new Plan.Join.Key(
                                    leftSide.key(key.arg(0), residual),
                                    rightSide.key(key.arg(1), residual),
                                    key.op() == Op.NOT_DISTINCT)),
                            () -> residual.add(conjunct));
        }
        int added = leftSide.values.size() - leftWidth;
        IntUnaryOperator moved = column -> column < leftWidth ? column : column + added;
        Plan join =
                new Plan.Join(kind, leftSide.plan(), rightSide.plan(), keys, Exprs.remap(Exprs.and(residual), moved));
        int width = kind == Kind.SEMI || kind == Kind.ANTI
                ? leftWidth
                : leftWidth + right.types().size();
        return Trimmer.pick(join, Lists.map(Trimmer.first(width), moved::applyAsInt));
    }

    /** An input of a join, with a column added for each key that must be computed. */
    private static final class Side {
        private final Plan input;
        private final int start;
        private final BitSet span = new BitSet();
        private final List<Expr> values = new ArrayList<>();

        Side(Plan input, int start) {
            this.input = input;
            this.start = start;
            input.types().forEach(type -> values.add(new Ref(values.size(), type)));
            span.set(start, start + values.size());
        }

        /** A key is computed for every row, so one that is fragile takes along the earlier conditions on its side alone. */
        int key(Expr overJoin, List<Expr> earlier) {
            List<Expr> guards = Lists.filter(earlier, condition -> Conditions.readsOnly(condition, span));
            Expr guarded = guards.isEmpty() || !Terms.isFragile(overJoin)
                    ? overJoin
                    : Terms.onlyIf(Exprs.and(guards), overJoin);
            Expr value = Exprs.remap(guarded, column -> column - start);
            if (!values.contains(value)) {
                values.add(value);
            }
            return values.indexOf(value);
        }

        Plan plan() {
            return values.size() == span.cardinality() ? input : new Plan.Project(input, values);
        }
    }
}
