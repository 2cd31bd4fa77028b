package io.cutline.plan.physical;

import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Terms;
import java.util.Comparator;
import java.util.List;

/**
 * One of the ways in which a pair of rows can pass a join's residual: a value of the table is one of the input.
 *
 * @param table over the table's columns
 * @param input over the input's columns. If only one of the two is an array, it stands for each of its elements
 */
public record Equality(Expr table, Expr input) {
    /** Every pair that passes the residual meets one of these. Empty if there are no such. */
    public static List<Equality> alternativesOf(Step.Probe probe, int tableWidth) {
        List<Equality> found = implied(probe.residual(), new ProbeSides(probe, tableWidth));
        return relateTheSides(found) ? found : List.of();
    }

    private static boolean relateTheSides(List<Equality> alternatives) {
        return alternatives.stream().anyMatch(each -> !Terms.isConstant(each.table) && !Terms.isConstant(each.input));
    }

    private static List<Equality> implied(Expr condition, ProbeSides sides) {
        // An alternative such as IS NULL, which reads one side only, holds where it equals TRUE.
        if (sides.isOfTable(condition) || sides.isOfInput(condition) || !(condition instanceof Expr.Call call)) {
            return between(condition, Expr.TRUE, sides);
        }
        List<Expr> args = call.args();
        return switch (call.op()) {
            case EQ -> between(call.arg(0), call.arg(1), sides);
            case ANY ->
                call.arg(2) instanceof Expr.Literal symbol && symbol.value().equals("=")
                        ? between(call.arg(0), call.arg(1), sides)
                        : List.of();
            case IN -> anyOf(Lists.map(args.subList(1, args.size()), item -> between(call.arg(0), item, sides)));
            case OR -> anyOf(Lists.map(args, each -> implied(each, sides)));
            case AND ->
                args.stream()
                        .map(each -> implied(each, sides))
                        .filter(found -> !found.isEmpty())
                        .max(Comparator.comparing(Equality::relateTheSides))
                        .orElse(List.of());
            // NOT IN asks whether an equality IS NOT FALSE.
            case NOT ->
                call.arg(0) instanceof Expr.Call is
                                && is.op() == Op.NOT_DISTINCT
                                && is.arg(1).equals(Expr.FALSE)
                                && is.arg(0) instanceof Expr.Call equal
                                && equal.op() == Op.EQ
                        ? implied(Exprs.or(Lists.concat(List.of(equal), Lists.map(equal.args(), Terms::isNull))), sides)
                        : List.of();
            default -> List.of();
        };
    }

    private static List<Equality> anyOf(List<List<Equality>> each) {
        return each.stream().anyMatch(List::isEmpty)
                ? List.of()
                : each.stream().flatMap(List::stream).toList();
    }

    /** Both are computed for every row, whatever guards them. */
    private static List<Equality> between(Expr one, Expr other, ProbeSides sides) {
        if (Terms.isFragile(one) || Terms.isFragile(other)) {
            return List.of();
        }
        for (List<Expr> pair : List.of(List.of(one, other), List.of(other, one))) {
            if ((sides.isOfTable(pair.getFirst()) || Terms.isConstant(pair.getFirst()))
                    && (sides.isOfInput(pair.getLast()) || Terms.isConstant(pair.getLast()))) {
                return List.of(new Equality(sides.overTable(pair.getFirst()), sides.overInput(pair.getLast())));
            }
        }
        return List.of();
    }
}
