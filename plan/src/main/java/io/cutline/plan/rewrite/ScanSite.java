package io.cutline.plan.rewrite;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import io.cutline.plan.logical.Plan.Join.Kind;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A scan within a plan, each of whose rows stems from exactly one row of the scan. So a join with that plan, by the scan's columns
 * alone, may as well be made with the scan.
 *
 * @param values for each column of the plan, the scan's column that it copies, perhaps as a decimal, or null
 * @param rebuild as {@link #replacedBy}
 */
record ScanSite(Plan.Scan scan, List<Expr> values, boolean isBelowJoin, UnaryOperator<Plan> rebuild) {
    /** The scan whose {@code _id} this column is. It must give all its columns, in their order. */
    static Optional<ScanSite> ofId(Plan plan, int column) {
        return switch (plan) {
            case Plan.Scan scan
            when scan.columns().get(column).isId() ->
                Optional.of(new ScanSite(scan, refs(scan.types(), 0), false, input -> input));
            case Plan.Filter filter ->
                ofId(filter.input(), column)
                        .map(site ->
                                site.under(site.values, true, input -> new Plan.Filter(input, filter.condition())));
            case Plan.Project project
            when project.columns().get(column) instanceof Ref ref ->
                ofId(project.input(), ref.index()).map(site -> site.under(project));
            case Plan.Join join
            when join.kind() != Kind.FULL && column < join.left().types().size() ->
                ofId(join.left(), column).map(site -> site.leftOf(join));
            case Plan.Join join
            when join.kind() == Kind.INNER ->
                ofId(join.right(), column - join.left().types().size()).map(site -> site.rightOf(join));
            default -> Optional.empty();
        };
    }

    /** The plan with other rows in the scan's place. They may have more columns after the scan's, which the result has after its own. */
    Plan replacedBy(Plan rows) {
        return rebuild.apply(rows);
    }

    /** The columns of these types, from one on. */
    static List<Expr> refs(List<Type> types, int from) {
        return IntStream.range(from, types.size())
                .<Expr>mapToObj(column -> new Ref(column, types.get(column)))
                .toList();
    }

    private ScanSite under(Plan.Project project) {
        int width = project.input().types().size();
        List<Expr> copied = Lists.map(project.columns(), this::copiedBy);
        return under(copied, false, input -> {
            List<Expr> wider = Lists.concat(project.columns(), refs(input.types(), width));
            boolean onlyMoves = input instanceof Plan.Project inner
                    && inner.columns().subList(0, width).stream().allMatch(Ref.class::isInstance);
            return onlyMoves && input instanceof Plan.Project(Plan below, List<Expr> moved)
                    ? new Plan.Project(below, Lists.map(wider, value -> Exprs.substitute(value, moved)))
                    : new Plan.Project(input, wider);
        });
    }

    private Expr copiedBy(Expr value) {
        Expr stored = Exprs.scaleOf(value).isPresent() ? ((Expr.Call) value).arg(0) : value;
        return stored instanceof Ref ref && values.get(ref.index()) != null ? Exprs.substitute(value, values) : null;
    }

    private ScanSite leftOf(Plan.Join join) {
        int width = values.size();
        int all = join.types().size();
        return under(Lists.concat(values, Collections.nCopies(all - width, null)), true, input -> {
            int more = input.types().size() - width;
            Expr residual = Exprs.remap(join.residual(), column -> column < width ? column : column + more);
            return Trimmer.pick(
                    new Plan.Join(join.kind(), input, join.right(), join.keys(), residual),
                    Lists.map(
                            Trimmer.first(all + more),
                            column -> column < width ? column : column < all ? column + more : column - all + width));
        });
    }

    private ScanSite rightOf(Plan.Join join) {
        return under(
                Lists.concat(Collections.nCopies(join.left().types().size(), null), values),
                true,
                input -> new Plan.Join(join.kind(), join.left(), input, join.keys(), join.residual()));
    }

    private ScanSite under(List<Expr> copied, boolean drops, UnaryOperator<Plan> parent) {
        return new ScanSite(scan, copied, isBelowJoin || drops, input -> parent.apply(rebuild.apply(input)));
    }
}
