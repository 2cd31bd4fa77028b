package io.cutline.plan.rewrite;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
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
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A join on {@code a = b OR c = d} has no key, and would try every pair of rows. But each alternative has one. */
final class Alternatives {
    private static final int MOST = 8;

    /** Makes a join of two plans, by a condition over the columns of both. */
    interface Joiner {
        Plan join(Kind kind, Plan left, Plan right, Expr condition);
    }

    private Alternatives() {}

    /** The same rows by a hash join for each alternative, if that can be done and the join has no key as it is. */
    static Optional<Plan> split(Kind kind, Plan left, Plan right, Expr condition, Joiner joiner) {
        BitSet leftColumns = new BitSet();
        leftColumns.set(0, left.types().size());
        BitSet rightColumns = new BitSet();
        rightColumns.set(
                leftColumns.length(), leftColumns.length() + right.types().size());
        Predicate<Expr> hasKey = each -> Exprs.conjuncts(each).stream()
                .anyMatch(conjunct ->
                        Conditions.asKey(conjunct, leftColumns, rightColumns).isPresent());
        if (hasKey.test(condition) || Terms.isFragile(condition) || !mayBeCopied(left) || !mayBeCopied(right)) {
            return Optional.empty();
        }
        List<Expr> conjuncts = Exprs.conjuncts(condition);
        for (Expr conjunct : conjuncts) {
            if (asAlternatives(conjunct) instanceof Expr.Call or
                    && or.op() == Op.OR
                    && or.args().size() <= MOST
                    && or.args().stream().allMatch(hasKey)) {
                Expr others = Exprs.and(Lists.filter(conjuncts, other -> !other.equals(conjunct)));
                return Optional.of(
                        kind == Kind.SEMI || kind == Kind.ANTI
                                ? leftRows(kind, left, right, or.args(), others, joiner)
                                : pairs(kind, left, right, or.args(), others, joiner));
            }
        }
        return Optional.empty();
    }

    /** {@code a IN (b, c)} is {@code a = b OR a = c}. */
    private static Expr asAlternatives(Expr condition) {
        return condition instanceof Expr.Call(Op op, Type _, List<Expr> args) && op == Op.IN && args.size() <= MOST + 1
                ? Exprs.or(
                        Lists.map(args.subList(1, args.size()), value -> Exprs.compare(Op.EQ, args.getFirst(), value)))
                : condition;
    }

    /** A pair belongs to the first alternative that it meets. An outer join adds the rows that meet none. */
    private static Plan pairs(Kind kind, Plan left, Plan right, List<Expr> alternatives, Expr others, Joiner joiner) {
        List<Plan> arms = new ArrayList<>();
        List<Expr> conditions = new ArrayList<>(List.of(others));
        for (Expr alternative : alternatives) {
            arms.add(joiner.join(Kind.INNER, left, right, Exprs.and(Lists.concat(List.of(alternative), conditions))));
            conditions.add(Exprs.not(Exprs.call(Op.COALESCE, Type.BOOLEAN, alternative, Expr.FALSE)));
        }
        if (kind != Kind.INNER) {
            Plan alone = leftRows(Kind.ANTI, left, right, alternatives, others, joiner);
            arms.add(new Plan.Project(alone, Lists.concat(columns(left), nulls(right))));
        }
        if (kind == Kind.FULL) {
            int leftWidth = left.types().size();
            int rightWidth = right.types().size();
            UnaryOperator<Expr> swapped =
                    expr -> Exprs.remap(expr, column -> column < leftWidth ? column + rightWidth : column - leftWidth);
            Plan alone =
                    leftRows(Kind.ANTI, right, left, Lists.map(alternatives, swapped), swapped.apply(others), joiner);
            arms.add(new Plan.Project(alone, Lists.concat(nulls(left), columns(right))));
        }
        return new Plan.UnionAll(arms);
    }

    private static List<Expr> columns(Plan plan) {
        List<Type> types = plan.types();
        return Lists.map(Trimmer.first(types.size()), column -> new Expr.Ref(column, types.get(column)));
    }

    private static List<Expr> nulls(Plan plan) {
        return Lists.map(plan.types(), type -> new Expr.Literal(type, null));
    }

    /** Each alternative takes its rows from those that the earlier ones left. */
    private static Plan leftRows(
            Kind kind, Plan left, Plan right, List<Expr> alternatives, Expr others, Joiner joiner) {
        List<Plan> matched = new ArrayList<>();
        Plan unmatched = left;
        for (Expr alternative : alternatives) {
            Expr condition = Exprs.and(List.of(alternative, others));
            matched.add(joiner.join(Kind.SEMI, unmatched, right, condition));
            unmatched = joiner.join(Kind.ANTI, unmatched, right, condition);
        }
        return kind == Kind.SEMI ? new Plan.UnionAll(matched) : unmatched;
    }

    /** Copies must give the same rows, and must not hold copies in turn, or they would multiply. */
    private static boolean mayBeCopied(Plan plan) {
        return switch (plan) {
            case Plan.Scan _, Plan.Values _, Plan.Shared _ -> true;
            case Plan.Filter filter -> mayBeCopied(filter.input());
            case Plan.Project project -> mayBeCopied(project.input());
            // Of equal values that are spelled differently, each copy might keep another.
            case Plan.Aggregate aggregate ->
                aggregate.calls().stream().allMatch(AggregateCall::isRepeatable)
                        && aggregate.types().stream().noneMatch(Type::hasSpellings)
                        && mayBeCopied(aggregate.input());
            case Plan.Join join -> join.kind() != Kind.ANTI && mayBeCopied(join.left()) && mayBeCopied(join.right());
            default -> false;
        };
    }
}
