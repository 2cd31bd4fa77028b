package io.cutline.plan.rewrite;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.AggregateCall.Kind;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Expr.Ref;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.value.Unit;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleBiFunction;

/**
 * Aggregates a pivot in two steps. Its calls each take the rows that meet a condition, such as being of one month. If those conditions
 * read only a few <i>selectors</i> of few values, the rows are first totalled by the selectors too, and the conditions are then tested
 * once for each such group. So a hundred columns cost a row what one does. See {@code journal/aggregates-in-two-steps.md}.
 */
public final class PivotTotals {
    /** Fewer calls cost a row less than a further column to group by does. */
    private static final int LEAST_SAVED_CALLS = 3;

    /** Of the selectors together. */
    private static final double MOST_COMBINATIONS = 4096;

    /** A guess at the years, or the starts of longer periods, in a table. */
    private static final double PERIODS = 64;

    private final Plan.Aggregate aggregate;
    private final Plan.Project input;
    private final ToDoubleBiFunction<Plan, Integer> valuesOf;

    /** The first step's input, over the projection's: the groups, the selectors, and then what its calls read. */
    private final List<Expr> columns = new ArrayList<>();

    private final List<AggregateCall> firstCalls = new ArrayList<>();
    private double combinations = 1;

    /**
     * What a call gives for each row.
     *
     * @param value empty for {@code count(*)}
     * @param otherwise for the rows that fail the condition
     */
    private record Cell(AggregateCall call, Expr condition, Optional<Expr> value, Expr.Literal otherwise) {}

    private PivotTotals(Plan.Aggregate aggregate, Plan.Project input, ToDoubleBiFunction<Plan, Integer> valuesOf) {
        this.aggregate = aggregate;
        this.input = input;
        this.valuesOf = valuesOf;
        aggregate.groupBy().forEach(column -> columns.add(input.columns().get(column)));
    }

    /**
     * A plan that gives the aggregate's rows. Empty unless it is such a pivot.
     *
     * @param valuesOf guesses how many distinct values a plan's column has
     */
    public static Optional<Plan> of(Plan.Aggregate aggregate, ToDoubleBiFunction<Plan, Integer> valuesOf) {
        // Rows that are groups already, as those of its own second step are, gain nothing.
        return aggregate.calls().size() > LEAST_SAVED_CALLS
                        && aggregate.input() instanceof Plan.Project input
                        && !(input.input() instanceof Plan.Aggregate)
                ? new PivotTotals(aggregate, input, valuesOf).plan()
                : Optional.empty();
    }

    private Optional<Plan> plan() {
        List<Cell> cells = aggregate.calls().stream()
                .flatMap(call -> cellOf(call).stream())
                .toList();
        long totals = cells.stream()
                .map(cell -> List.of(cell.call.kind(), cell.value))
                .distinct()
                .count();
        if (cells.size() < aggregate.calls().size() || cells.size() - totals < LEAST_SAVED_CALLS) {
            return Optional.empty();
        }
        List<Expr> conditions = Lists.map(cells, cell -> overSelectors(cell.condition));
        int keys = columns.size();
        int groups = aggregate.groupBy().size();
        if (combinations > MOST_COMBINATIONS || keys == groups) {
            return Optional.empty();
        }
        List<Expr> second = new ArrayList<>(ScanSite.refs(aggregate.types().subList(0, groups), 0));
        List<Expr> results = new ArrayList<>(second);
        List<AggregateCall> secondCalls = new ArrayList<>();
        for (int i = 0; i < cells.size(); i++) {
            Cell cell = cells.get(i);
            Type type = cell.call.type();
            boolean counts = cell.call.kind() == Kind.COUNT;
            second.add(Exprs.call(Op.CASE, type, conditions.get(i), firstTotal(cell, keys), otherwiseOf(cell)));
            secondCalls.add(
                    new AggregateCall(counts ? Kind.SUM : cell.call.kind(), type, List.of(groups + i), false, -1));
            Expr result = new Ref(groups + i, type);
            results.add(counts ? Exprs.call(Op.COALESCE, type, result, new Expr.Literal(type, 0L)) : result);
        }
        Plan first = new Plan.Aggregate(new Plan.Project(input.input(), columns), Trimmer.first(keys), firstCalls);
        return Optional.of(new Plan.Project(
                new Plan.Aggregate(new Plan.Project(first, second), Trimmer.first(groups), secondCalls), results));
    }

    /** Empty unless its results for parts of the rows give its result. The value will be computed for every row, and so must not fail. */
    private Optional<Cell> cellOf(AggregateCall call) {
        if (call.distinct()
                || call.merges()
                || !List.of(Kind.COUNT, Kind.SUM, Kind.MIN, Kind.MAX).contains(call.kind())) {
            return Optional.empty();
        }
        Optional<Expr> value = call.args().stream().findFirst().map(input.columns()::get);
        Expr.Literal none = new Expr.Literal(call.type(), null);
        Cell cell;
        if (call.filter() >= 0) {
            cell = new Cell(call, input.columns().get(call.filter()), value, none);
        } else if (value.orElse(null) instanceof Expr.Call(Op op, Type _, List<Expr> args)
                && op == Op.CASE
                && args.size() == 3
                && args.get(2) instanceof Expr.Literal otherwise
                && (otherwise.value() == null || (call.kind() == Kind.SUM && isZero(otherwise)))) {
            cell = new Cell(call, args.get(0), Optional.of(args.get(1)), otherwise);
        } else {
            return Optional.of(new Cell(call, Expr.TRUE, value, none));
        }
        return Optional.of(cell).filter(_ -> cell.value.stream().noneMatch(Exprs::canFail));
    }

    private static boolean isZero(Expr.Literal literal) {
        return literal.value() instanceof Number number && number.toString().matches("0(\\.0+)?");
    }

    private static Expr otherwiseOf(Cell cell) {
        Type type = cell.call.type();
        if (cell.otherwise.value() == null) {
            return new Expr.Literal(type, null);
        }
        return cell.otherwise.type() == type ? cell.otherwise : Exprs.call(Op.CAST, type, cell.otherwise);
    }

    /** The condition over the first step's groups, to which it adds its selectors. */
    private Expr overSelectors(Expr condition) {
        if (condition instanceof Ref ref) {
            return selector(
                    ref,
                    ref.type().hasSpellings() || ref.type().isArray()
                            ? Double.POSITIVE_INFINITY
                            : valuesOf.applyAsDouble(input.input(), ref.index()));
        }
        if (!(condition instanceof Expr.Call call) || Terms.isConstant(call)) {
            return condition;
        }
        if (periodsOf(call) == 0) {
            // Only a shard can test for words.
            combinations *= call.op() == Op.MATCH || call.op() == Op.ANY_ELEMENT ? Double.POSITIVE_INFINITY : 1;
            return new Expr.Call(call.op(), call.type(), Lists.map(call.args(), this::overSelectors));
        }
        return call.op() == Op.EXTRACT
                ? Exprs.call(Op.CAST, call.type(), selector(Exprs.call(Op.CAST, Type.INTEGER, call), periodsOf(call)))
                : selector(call, periodsOf(call));
    }

    /** Whether it gives a whole field or a long period of a time, as a selector does. That may be computed for any row. */
    public static boolean isPeriod(Expr value) {
        return value instanceof Expr.Call call
                && ((call.op() == Op.CAST && call.type() == Type.INTEGER)
                        ? call.arg(0) instanceof Expr.Call field && field.op() == Op.EXTRACT && periodsOf(field) > 0
                        : periodsOf(call) > 0);
    }

    /** About how many values it has, if it gives a whole field or the period of a time. Otherwise 0. */
    private static double periodsOf(Expr.Call call) {
        if ((call.op() != Op.EXTRACT && call.op() != Op.DATE_TRUNC)
                || !(call.arg(0) instanceof Expr.Literal name && name.value() instanceof String text)
                || !(call.arg(1) instanceof Ref time && time.type().isTimestamp())
                || Terms.isFragile(call)
                || !call.args().stream().skip(2).allMatch(Terms::isConstant)) {
            return 0;
        }
        boolean extracts = call.op() == Op.EXTRACT;
        return Unit.find(text)
                .map(unit -> switch (unit) {
                    case YEAR, QUARTER, MONTH, WEEK -> PERIODS;
                    case DAY, HOUR, DOW, ISODOW, ISOYEAR -> extracts ? PERIODS : 0;
                    default -> 0.0;
                })
                .orElse(0.0);
    }

    private Ref selector(Expr value, double values) {
        int groups = aggregate.groupBy().size();
        int known = columns.subList(groups, columns.size()).indexOf(value);
        if (known < 0) {
            combinations *= Math.max(1, values);
            columns.add(value);
        }
        return new Ref(known < 0 ? columns.size() - 1 : groups + known, value.type());
    }

    /** The first step's result for all the rows of a group, whatever the condition. */
    private Ref firstTotal(Cell cell, int keys) {
        cell.value.filter(value -> !columns.contains(value)).ifPresent(columns::add);
        List<Integer> args = cell.value.map(columns::indexOf).stream().toList();
        var call = new AggregateCall(cell.call.kind(), cell.call.type(), args, false, -1);
        if (!firstCalls.contains(call)) {
            firstCalls.add(call);
        }
        return new Ref(keys + firstCalls.indexOf(call), call.type());
    }
}
