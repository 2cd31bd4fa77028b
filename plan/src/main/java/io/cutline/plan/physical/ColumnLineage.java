package io.cutline.plan.physical;

import io.cutline.core.expr.Expr;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The scan that a column of a plan is copied from, where each of the plan's rows stems from exactly one row of that scan. With
 * only some of the scan's rows, the plan then gives exactly the rows that stem from those.
 *
 * @param columns for each column of the plan, the scan's output that it copies, or -1
 * @param partners the other sides of the joins on the way
 * @param rebuild gives the plan with another input in the scan's place
 */
record ColumnLineage(Plan.Scan scan, List<Integer> columns, List<Partner> partners, UnaryOperator<Plan> rebuild) {
    /** @param required for some of the scan's outputs, the column of {@code plan} in which a row must find its value to survive */
    record Partner(Plan plan, Map<Integer, Integer> required) {}

    static Optional<ColumnLineage> of(Plan plan, int column) {
        return switch (plan) {
            case Plan.Scan scan ->
                Optional.of(new ColumnLineage(
                        scan, IntStream.range(0, scan.output().size()).boxed().toList(), List.of(), input -> input));
            case Plan.Filter filter ->
                of(filter.input(), column)
                        .map(below -> below.under(below.columns, input -> new Plan.Filter(input, filter.condition())));
            case Plan.Project project
            when project.columns().get(column) instanceof Expr.Ref ref ->
                of(project.input(), ref.index()).map(below -> below.under(project));
            case Plan.Join join
            when column < join.left().types().size() && join.kind() != Plan.Join.Kind.FULL ->
                of(join.left(), column).map(below -> below.under(join, true));
            case Plan.Join join
            when join.kind() == Plan.Join.Kind.INNER ->
                of(join.right(), column - join.left().types().size()).map(below -> below.under(join, false));
            default -> Optional.empty();
        };
    }

    private ColumnLineage under(Plan.Project project) {
        List<Integer> copied = project.columns().stream()
                .map(column -> column instanceof Expr.Ref ref ? columns.get(ref.index()) : -1)
                .toList();
        return under(copied, input -> new Plan.Project(input, project.columns()));
    }

    private ColumnLineage under(Plan.Join join, boolean onLeft) {
        List<Integer> copied = new ArrayList<>(columns);
        copied.addAll(
                onLeft ? columns.size() : 0, Collections.nCopies(join.types().size() - columns.size(), -1));
        List<Partner> more = new ArrayList<>(partners);
        more.add(new Partner(onLeft ? join.right() : join.left(), required(join, onLeft)));
        return new ColumnLineage(scan, columns, more, rebuild)
                .under(
                        copied,
                        input -> new Plan.Join(
                                join.kind(),
                                onLeft ? input : join.left(),
                                onLeft ? join.right() : input,
                                join.keys(),
                                join.residual()));
    }

    private Map<Integer, Integer> required(Plan.Join join, boolean onLeft) {
        Map<Integer, Integer> required = new TreeMap<>();
        boolean dropsUnmatched = join.kind() == Plan.Join.Kind.INNER || join.kind() == Plan.Join.Kind.SEMI;
        for (Plan.Join.Key key : join.keys()) {
            int output = columns.get(onLeft ? key.left() : key.right());
            if (dropsUnmatched
                    && output >= 0
                    && !key.nullsMatch()
                    && !join.left().types().get(key.left()).isArray()) {
                required.put(output, onLeft ? key.right() : key.left());
            }
        }
        return required;
    }

    private ColumnLineage under(List<Integer> copied, UnaryOperator<Plan> parent) {
        return new ColumnLineage(scan, copied, partners, input -> parent.apply(rebuild.apply(input)));
    }
}
