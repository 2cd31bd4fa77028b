package io.cutline.plan.rewrite;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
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
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** Finds a join's keys among its conditions. What is no key is tested on each pair of rows that the keys match. */
final class JoinKeys {
    private JoinKeys() {}

    /** The condition is over the left's columns, and then the right's. */
    static Plan join(Kind kind, Plan left, Plan right, Expr condition) {
        return Alternatives.split(kind, left, right, condition, JoinKeys::hashJoin)
                .orElseGet(() -> hashJoin(kind, left, right, condition));
    }

    /** The plan's rows that meet a condition, which becomes part of the lowest inner join that has its columns. */
    static Plan narrowed(Plan plan, Expr condition) {
        BitSet read = Exprs.columns(condition);
        if (plan instanceof Plan.Project project
                && read.stream().allMatch(column -> isCopy(project.columns().get(column)))) {
            return new Plan.Project(
                    narrowed(project.input(), Exprs.substitute(condition, project.columns())), project.columns());
        } else if (plan instanceof Plan.Filter filter) {
            return new Plan.Filter(narrowed(filter.input(), condition), filter.condition());
        } else if (plan instanceof Plan.Join join && join.kind() != Kind.FULL) {
            int width = join.left().types().size();
            if (read.length() <= width) {
                return new Plan.Join(
                        join.kind(), narrowed(join.left(), condition), join.right(), join.keys(), join.residual());
            } else if (join.kind() == Kind.INNER && read.nextSetBit(0) >= width) {
                Plan right = narrowed(join.right(), Exprs.remap(condition, column -> column - width));
                return new Plan.Join(Kind.INNER, join.left(), right, join.keys(), join.residual());
            } else if (join.kind() == Kind.INNER) {
                return hashJoin(
                        Kind.INNER,
                        join.left(),
                        join.right(),
                        join.keys(),
                        Exprs.and(List.of(join.residual(), condition)));
            }
        }
        return new Plan.Filter(plan, condition);
    }

    /** A column, perhaps as a decimal. */
    private static boolean isCopy(Expr value) {
        return (Exprs.scaleOf(value).isPresent() ? ((Expr.Call) value).arg(0) : value) instanceof Ref;
    }

    private static Plan hashJoin(Kind kind, Plan left, Plan right, Expr condition) {
        return hashJoin(kind, left, right, List.of(), condition);
    }

    private static Plan hashJoin(Kind kind, Plan left, Plan right, List<Plan.Join.Key> known, Expr condition) {
        int leftWidth = left.types().size();
        Side leftSide = new Side(left, 0);
        Side rightSide = new Side(right, leftWidth);
        List<Plan.Join.Key> keys = new ArrayList<>(known);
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
        Optional<Plan> byElements = keys.isEmpty() ? byElements(kind, leftSide, rightSide, residual) : Optional.empty();
        if (byElements.isPresent()) {
            return byElements.get();
        }
        int added = leftSide.values.size() - leftWidth;
        IntUnaryOperator moved = column -> column < leftWidth ? column : column + added;
        Plan join = withExtreme(
                new Plan.Join(kind, leftSide.plan(), rightSide.plan(), keys, Exprs.remap(Exprs.and(residual), moved)));
        int width = kind == Kind.SEMI || kind == Kind.ANTI
                ? leftWidth
                : leftWidth + right.types().size();
        return Trimmer.pick(join, Lists.map(Trimmer.first(width), moved::applyAsInt));
    }

    /** Some right row has a value above a left row's exactly if the greatest has, so a semi or anti join needs only that one. */
    private static Plan withExtreme(Plan.Join join) {
        if ((join.kind() != Kind.SEMI && join.kind() != Kind.ANTI) || !Terms.isInequality(join.residual())) {
            return join;
        }
        int leftWidth = join.left().types().size();
        Side left = new Side(join.left(), 0);
        Side right = new Side(join.right(), leftWidth);
        Expr.Call written = (Expr.Call) join.residual();
        Op op = right.gives(written.arg(0)) ? written.op() : written.op().flipped();
        List<Expr> args =
                right.gives(written.arg(0)) ? written.args() : written.args().reversed();
        Type type = args.getFirst().type();
        if (!right.gives(args.getFirst())
                || !left.gives(args.getLast())
                || Terms.isFragile(written)
                || type.isArray()) {
            return join;
        } else if (!join.keys().isEmpty() && Exprs.canFail(args.getFirst())) {
            // It would be computed for rows that no key matches.
            return join;
        }
        var extreme = new AggregateCall(
                op == Op.GT || op == Op.GE ? AggregateCall.Kind.MAX : AggregateCall.Kind.MIN,
                type,
                List.of(right.key(args.getFirst(), List.of())),
                false,
                -1);
        List<Integer> groups =
                join.keys().stream().map(Plan.Join.Key::right).distinct().toList();
        return new Plan.Join(
                join.kind(),
                join.left(),
                new Plan.Aggregate(right.plan(), groups, List.of(extreme)),
                Lists.map(
                        join.keys(),
                        key -> new Plan.Join.Key(key.left(), groups.indexOf(key.right()), key.nullsMatch())),
                Exprs.compare(op, new Ref(leftWidth + groups.size(), type), args.getLast()));
    }

    /**
     * Makes a key of {@code value = ANY (array)}, by giving the array's side one row for each distinct element. A pair of rows still
     * matches at most once. But a side whose rows are given out even unmatched, or only once, must not be multiplied.
     */
    private static Optional<Plan> byElements(Kind kind, Side left, Side right, List<Expr> conjuncts) {
        for (Expr conjunct : conjuncts) {
            if (conjunct instanceof Expr.Call(Op op, Type _, List<Expr> args)
                    && op == Op.ANY
                    && args.get(2) instanceof Expr.Literal symbol
                    && symbol.value().equals("=")
                    && !Exprs.canFail(conjunct)) {
                List<Expr> others = Lists.filter(conjuncts, other -> !other.equals(conjunct));
                if (kind != Kind.FULL && left.gives(args.get(0)) && right.gives(args.get(1))) {
                    return Optional.of(joinElements(kind, left, right, right, args, others));
                } else if (kind == Kind.INNER && right.gives(args.get(0)) && left.gives(args.get(1))) {
                    return Optional.of(joinElements(kind, left, right, left, args, others));
                }
            }
        }
        return Optional.empty();
    }

    /** @param owner the side that has the array */
    private static Plan joinElements(
            Kind kind, Side left, Side right, Side owner, List<Expr> valueAndArray, List<Expr> others) {
        Expr array = Exprs.remap(valueAndArray.get(1), column -> column - owner.start);
        Type type = array.type().scalar();
        Plan expanded = new Plan.Expand(
                owner.input, List.of(Exprs.call(Op.UNNEST, type, Exprs.call(Op.ARRAY_DISTINCT, array.type(), array))));
        int element = owner.start + owner.input.types().size();
        int added = expanded.types().size() - owner.input.types().size();
        IntUnaryOperator moved = column -> column < element ? column : column + added;
        Expr key = Exprs.compare(Op.EQ, Exprs.remap(valueAndArray.getFirst(), moved), new Ref(element, type));
        Expr condition = Exprs.and(List.of(key, Exprs.remap(Exprs.and(others), moved)));
        Plan join = owner.equals(left)
                ? hashJoin(kind, expanded, right.input, condition)
                : hashJoin(kind, left.input, expanded, condition);
        return Trimmer.pick(
                join,
                Lists.map(
                        Trimmer.first(join.types().size() - (kind == Kind.SEMI || kind == Kind.ANTI ? 0 : added)),
                        moved::applyAsInt));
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

        /** Whether the expression reads this side, and nothing else. */
        boolean gives(Expr overJoin) {
            return Conditions.readsOnly(overJoin, span);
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
