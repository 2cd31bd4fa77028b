package io.cutline.plan.rewrite;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Terms;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Rewrites of conditions that let more of them reach a scan or a hash join. */
final class Conditions {
    private static final int MAX_IMPLIED = 1_000;

    private Conditions() {}

    /** Turns {@code (a AND b) OR (a AND c)} into {@code a AND (b OR c)}. */
    static Expr factored(Expr condition) {
        return Exprs.and(Lists.map(
                Exprs.conjuncts(condition),
                conjunct ->
                        conjunct instanceof Expr.Call call && call.op() == Op.OR ? factored(call.args()) : conjunct));
    }

    /** {@code a = b OR (a IS NULL AND b IS NULL)} is true exactly where {@code a IS NOT DISTINCT FROM b} is, which is a key. */
    private static Optional<Expr> asNullSafe(Expr one, Expr other) {
        if (!(one instanceof Expr.Call(Op op, Type _, List<Expr> sides)) || op != Op.EQ || Terms.isFragile(one)) {
            return Optional.empty();
        }
        Set<Expr> bothNull = new HashSet<>(Lists.map(sides, side -> Terms.isNull(withoutCasts(side))));
        Set<Expr> given = new HashSet<>(Lists.map(
                Exprs.conjuncts(other),
                test -> test instanceof Expr.Call call && call.op() == Op.IS_NULL
                        ? Terms.isNull(withoutCasts(call.arg(0)))
                        : test));
        return given.equals(bothNull)
                ? Optional.of(new Expr.Call(Op.NOT_DISTINCT, Type.BOOLEAN, sides))
                : Optional.empty();
    }

    /** Those between numbers, which give NULL for NULL alone. */
    private static Expr withoutCasts(Expr value) {
        return value instanceof Expr.Call call
                        && call.op() == Op.CAST
                        && call.type().isNumber()
                        && call.arg(0).type().isNumber()
                ? withoutCasts(call.arg(0))
                : Exprs.withoutWidening(value);
    }

    private static Expr factored(List<Expr> alternatives) {
        Optional<Expr> nullSafe = alternatives.size() != 2
                ? Optional.empty()
                : asNullSafe(alternatives.getFirst(), alternatives.getLast())
                        .or(() -> asNullSafe(alternatives.getLast(), alternatives.getFirst()));
        if (nullSafe.isPresent()) {
            return nullSafe.get();
        }
        Set<Expr> common = new LinkedHashSet<>(Exprs.conjuncts(alternatives.getFirst()));
        common.removeIf(Terms::isFragile);
        for (int i = 1; i < alternatives.size() && !common.isEmpty(); i++) {
            common.retainAll(new HashSet<>(Exprs.conjuncts(alternatives.get(i))));
        }
        if (common.isEmpty()) {
            return Exprs.or(alternatives);
        }
        Expr rest = Exprs.or(Lists.map(
                alternatives, one -> Exprs.and(Lists.filter(Exprs.conjuncts(one), part -> !common.contains(part)))));
        return Exprs.and(Lists.concat(List.copyOf(common), List.of(rest)));
    }

    /** From {@code a = b AND a < 5} follows {@code b < 5}. Gives what follows and is not already there. */
    static List<Expr> implied(List<Expr> conjuncts, Copies copies) {
        Map<Expr, List<Expr>> equal = new HashMap<>();
        List<Expr.Call> bounds = new ArrayList<>();
        for (Expr conjunct : conjuncts) {
            if (conjunct instanceof Expr.Call call && isBound(call)) {
                bounds.add(call);
            } else if (conjunct instanceof Expr.Call call
                    && call.op() == Op.EQ
                    && isColumn(call.arg(0))
                    && isColumn(call.arg(1))) {
                equal.computeIfAbsent(call.arg(0), _ -> new ArrayList<>()).add(call.arg(1));
                equal.computeIfAbsent(call.arg(1), _ -> new ArrayList<>()).add(call.arg(0));
            }
        }
        int given = bounds.size();
        Set<Expr> known = new HashSet<>(bounds);
        for (int i = 0; i < bounds.size() && bounds.size() - given < MAX_IMPLIED; i++) {
            Expr.Call bound = bounds.get(i);
            for (Expr twin : equal.getOrDefault(bound.arg(0), List.of())) {
                Expr.Call moved = new Expr.Call(
                        bound.op(),
                        Type.BOOLEAN,
                        Lists.concat(
                                List.of(twin),
                                bound.args().subList(1, bound.args().size())));
                if (!known.contains(moved) && copies.allow(List.of(moved), 1)) {
                    known.add(moved);
                    bounds.add(moved);
                }
            }
        }
        return List.copyOf(bounds.subList(given, bounds.size()));
    }

    /** From {@code (a.x = 1 AND b.y = 2) OR (a.x = 3 AND b.y = 4)} follows {@code a.x = 1 OR a.x = 3}, which a scan can test. */
    static List<Expr> impliedFor(BitSet columns, List<Expr> conjuncts) {
        List<Expr> implied = new ArrayList<>();
        for (Expr conjunct : conjuncts) {
            if (conjunct instanceof Expr.Call call && call.op() == Op.OR && !readsOnly(call, columns)) {
                List<Expr> parts = Lists.map(
                        call.args(),
                        alternative -> Exprs.and(Lists.filter(
                                Exprs.conjuncts(alternative),
                                part -> readsOnly(part, columns) && !Terms.isFragile(part))));
                if (!parts.contains(Expr.TRUE)) {
                    implied.add(Exprs.or(parts));
                }
            }
        }
        return implied;
    }

    /** Whether some condition is sure not to hold for a row in which all these variables are NULL. False if in doubt. */
    static boolean rejectNulls(List<Expr> conditions, BitSet nulls) {
        return conditions.stream().anyMatch(condition -> rejectsNulls(condition, nulls));
    }

    private static boolean rejectsNulls(Expr condition, BitSet nulls) {
        return switch (condition) {
            case Expr.Call and when and.op() == Op.AND -> rejectNulls(and.args(), nulls);
            case Expr.Call or when or.op() == Op.OR -> or.args().stream().allMatch(arg -> rejectsNulls(arg, nulls));
            case Expr.Call test when test.op() == Op.IS_NOT_NULL -> isNull(test.arg(0), nulls);
            default -> isNull(condition, nulls);
        };
    }

    /**
     * A fragile step is not counted. It would make an outer join inner and sink into its side, where it would meet rows that
     * join nothing.
     */
    private static boolean isNull(Expr value, BitSet nulls) {
        return switch (value) {
            case Ref variable -> nulls.get(variable.index());
            case Expr.Call call ->
                !Terms.isFragileStep(call)
                        && (Exprs.isStrict(call.op()) || isInConstants(call))
                        && call.args().stream().anyMatch(arg -> isNull(arg, nulls));
            default -> false;
        };
    }

    /** Only a comparison will do: equal values may differ in other ways, as 0 and -0 do in print. */
    private static boolean isBound(Expr.Call call) {
        return ((call.op().isComparison() && Terms.isConstant(call.arg(1))) || isInConstants(call))
                && isColumn(call.arg(0));
    }

    private static boolean isColumn(Expr expr) {
        return Exprs.withoutWidening(expr) instanceof Ref;
    }

    private static boolean isInConstants(Expr.Call call) {
        return call.op() == Op.IN && call.args().stream().skip(1).allMatch(Terms::isConstant);
    }

    /** If it equates a value of the left columns with one of the right, the same equality with the left's first. */
    static Optional<Expr.Call> asKey(Expr condition, BitSet left, BitSet right) {
        if (Terms.isEquality(condition) && condition instanceof Expr.Call call) {
            if (readsOnly(call.arg(0), left) && readsOnly(call.arg(1), right)) {
                return Optional.of(call);
            } else if (readsOnly(call.arg(1), left) && readsOnly(call.arg(0), right)) {
                return Optional.of(
                        new Expr.Call(call.op(), call.type(), call.args().reversed()));
            }
        }
        return Optional.empty();
    }

    static boolean readsOnly(Expr expr, BitSet columns) {
        BitSet read = Exprs.columns(expr);
        return !read.isEmpty() && read.stream().allMatch(columns::get);
    }
}
