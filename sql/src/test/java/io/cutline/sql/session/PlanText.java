package io.cutline.sql.session;

import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.ExprPrinter;
import io.cutline.core.expr.SortKey;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A plan as indented text, with columns named after where they came from. */
final class PlanText {
    private final StringBuilder text = new StringBuilder();
    private final List<List<String>> sharedColumns = new ArrayList<>();

    static String of(Plan plan) {
        PlanText printer = new PlanText();
        printer.print(plan, "");
        return printer.text.toString();
    }

    /** Returns the names of its columns. */
    private List<String> print(Plan plan, String indent) {
        int start = text.length();
        Function<Plan, List<String>> input = child -> print(child, indent + "  ");
        Line line = switch (plan) {
            case Plan.Scan scan -> {
                List<String> read =
                        Lists.map(scan.columns(), column -> scan.index().charAt(0) + "." + column.name());
                List<String> output = Lists.map(scan.output(), read::get);
                yield new Line(
                        "Scan " + scan.index() + " " + output + condition(" where ", scan.filter(), read), output);
            }
            case Plan.Values values ->
                new Line(
                        "Values " + Lists.map(values.rows(), row -> exprs(row, List.of())),
                        Lists.map(values.types(), Type::sqlName));
            case Plan.Filter filter ->
                keeping(input.apply(filter.input()), in -> condition("Filter ", filter.condition(), in));
            case Plan.Project project -> {
                List<String> values = exprs(project.columns(), input.apply(project.input()));
                yield new Line("Project " + values, values);
            }
            case Plan.Join join -> join(join, input.apply(join.left()), input.apply(join.right()));
            case Plan.Aggregate aggregate -> aggregate(aggregate, input.apply(aggregate.input()));
            case Plan.Sort sort ->
                keeping(input.apply(sort.input()), in -> "Sort " + order(sort.keys(), sort.offset(), sort.limit(), in));
            case Plan.GroupLimit limit ->
                keeping(
                        input.apply(limit.input()),
                        in -> "GroupLimit " + Lists.map(limit.groupBy(), in::get) + " by "
                                + order(limit.keys(), limit.offset(), limit.limit(), in));
            case Plan.Expand expand -> {
                List<String> in = input.apply(expand.input());
                List<String> calls = exprs(expand.calls(), in);
                yield new Line("Expand " + calls, Lists.concat(in, Lists.concat(calls, List.of("ordinality"))));
            }
            case Plan.Window window -> {
                List<String> in = input.apply(window.input());
                List<String> calls =
                        Lists.map(window.calls(), call -> call.kind().name());
                yield new Line(
                        "Window " + calls + " by " + Lists.map(window.partition(), in::get)
                                + window.cutoff()
                                        .map(cutoff -> condition(" up to ", cutoff.most(), in))
                                        .orElse(""),
                        Lists.concat(in, calls));
            }
            case Plan.Recursive recursive -> {
                print(recursive.seed(), indent + "  ");
                yield new Line("Recursive", input.apply(recursive.step()));
            }
            case Plan.Apply _, Plan.Held _, Plan.Given _ ->
                throw new AssertionError("a first plan joins its subqueries");
            case Plan.WorkTable rows -> new Line("WorkTable", Lists.map(rows.types(), Type::sqlName));
            case Plan.With with -> {
                with.subqueries().forEach(each -> print(each, indent + "  "));
                with.shared().forEach(each -> sharedColumns.add(input.apply(each)));
                yield new Line(
                        "With " + with.subqueries().size() + " subqueries, "
                                + with.shared().size() + " shared",
                        input.apply(with.body()));
            }
            case Plan.Shared shared -> new Line("Shared " + shared.id(), sharedColumns.get(shared.id()));
            case Plan.UnionAll union ->
                new Line("UnionAll", Lists.map(union.inputs(), input).getFirst());
        };
        text.insert(start, indent + line.text() + "\n");
        return line.columns();
    }

    private record Line(String text, List<String> columns) {}

    private static Line keeping(List<String> columns, Function<List<String>, String> text) {
        return new Line(text.apply(columns), columns);
    }

    private static Line join(Plan.Join join, List<String> left, List<String> right) {
        List<String> both = Lists.concat(left, right);
        List<String> keys = Lists.map(
                join.keys(),
                key -> left.get(key.left()) + (key.nullsMatch() ? " is " : " = ") + right.get(key.right()));
        return new Line(
                "Join " + join.kind() + " " + keys + condition(" and ", join.residual(), both),
                both.subList(0, join.types().size()));
    }

    private static Line aggregate(Plan.Aggregate aggregate, List<String> input) {
        List<String> groups = Lists.map(aggregate.groupBy(), input::get);
        List<String> calls = Lists.map(
                aggregate.calls(),
                call -> call.kind()
                        + (call.distinct() ? "(distinct " : "(")
                        + String.join(", ", Lists.map(call.args(), input::get))
                        + (call.filter() < 0 ? ")" : " if " + input.get(call.filter()) + ")"));
        return new Line("Aggregate " + calls + " by " + groups, Lists.concat(groups, calls));
    }

    private static String order(List<SortKey> keys, Expr offset, Expr limit, List<String> input) {
        return Lists.map(
                        keys,
                        key -> input.get(key.column())
                                + (key.descending() ? " desc" : "")
                                + (key.nullsFirst() ? " nulls first" : ""))
                + " offset, limit " + exprs(List.of(offset, limit), input);
    }

    private static String condition(String lead, Expr condition, List<String> input) {
        return condition.equals(Expr.TRUE) ? "" : lead + ExprPrinter.print(condition, input::get);
    }

    private static List<String> exprs(List<Expr> exprs, List<String> input) {
        return Lists.map(exprs, expr -> ExprPrinter.print(expr, input::get));
    }
}
