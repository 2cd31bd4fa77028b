package io.cutline.view.operator;

import io.cutline.core.data.Column;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.eval.Evaluator;
import io.cutline.core.memory.Memory;
import io.cutline.plan.logical.Plan;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Builds the views of a plan. Those that keep nothing are here as well. */
record Views(Pass pass, Memory memory) {
    /** Whether the plan has a view. Only what no other view has to read again may differ from run to run. */
    static boolean supports(Plan plan) {
        return switch (plan) {
            case Plan.Filter filter -> supports(filter.input());
            case Plan.Project project -> supports(project.input());
            case Plan.Aggregate aggregate -> Measure.supports(aggregate) && isRepeatable(aggregate.input());
            default -> isRepeatable(plan);
        };
    }

    /** Whether it has a view, and every run at one cut gives the very rows that the view stands for. */
    private static boolean isRepeatable(Plan plan) {
        return switch (plan) {
            case Plan.Scan _, Plan.Values _ -> true;
            case Plan.Filter filter -> isRepeatable(filter.input());
            case Plan.Project project -> isRepeatable(project.input());
            case Plan.Join join -> isRepeatable(join.left()) && isRepeatable(join.right());
            case Plan.UnionAll union -> union.inputs().stream().allMatch(Views::isRepeatable);
            case Plan.Aggregate aggregate ->
                Measure.supports(aggregate) && Measure.isRepeatable(aggregate) && isRepeatable(aggregate.input());
            default -> false;
        };
    }

    View of(Plan plan) {
        return switch (plan) {
            case Plan.Scan scan -> scan(scan);
            case Plan.Values _ -> (_, _) -> List.of();
            case Plan.Filter filter -> filter(of(filter.input()), filter.condition());
            case Plan.Project project -> project(of(project.input()), project.columns());
            case Plan.Join join when join.kind() == Plan.Join.Kind.FULL -> of(Rewrites.withoutFull(join));
            case Plan.Join join -> new JoinView(join, this);
            case Plan.Aggregate aggregate -> new AggregateView(Rewrites.withoutDistinct(aggregate), this);
            case Plan.UnionAll union ->
                union(union.inputs().stream().map(this::of).toList());
            default -> throw new IllegalArgumentException("no view for " + plan);
        };
    }

    private static View scan(Plan.Scan scan) {
        List<Expr> output =
                Rewrites.refs(scan.columns().stream().map(Column::type).toList(), scan.output());
        Evaluator filter = Evaluator.compile(scan.filter());
        return (pass, interest) -> {
            Interest own = interest.below(output);
            Evaluator wanted = Evaluator.compile(own.condition());
            return pass.changes(scan.index(), scan.columns()).stream()
                    .map(changes -> own.bloomPredicate().map(changes::sift).orElse(changes))
                    .map(changes -> changes.filter(filter).filter(wanted).columns(scan.output()))
                    .toList();
        };
    }

    private static View filter(View input, Expr condition) {
        Evaluator test = Evaluator.compile(condition);
        return new RowByRow(input, (changes, _) -> changes.filter(test), interest -> interest);
    }

    private static View project(View input, List<Expr> columns) {
        List<Evaluator> compiled = columns.stream().map(Evaluator::compile).toList();
        return new RowByRow(
                input,
                (changes, pass) -> changes.project(compiled, pass.memory()),
                interest -> interest.below(columns));
    }

    private static View union(List<View> inputs) {
        return (pass, interest) -> inputs.stream()
                .flatMap(input -> input.advance(pass, interest).stream())
                .toList();
    }

    private record RowByRow(View input, BiFunction<Changes, Pass, Changes> step, UnaryOperator<Interest> onInput)
            implements View {
        @Override
        public List<Changes> advance(Pass pass, Interest interest) {
            return input.advance(pass, onInput.apply(interest)).stream()
                    .filter(changes -> changes.size() > 0)
                    .map(changes -> step.apply(changes, pass))
                    .toList();
        }

        @Override
        public Optional<Changes> held(Pass pass) {
            return input.held(pass).map(changes -> step.apply(changes, pass));
        }
    }
}
