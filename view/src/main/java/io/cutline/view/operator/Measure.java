package io.cutline.view.operator;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.plan.logical.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * How one {@link RetractableAggregate} is fed.
 *
 * @param value what it takes from each row of the aggregate's input. NULL is passed over
 * @param seeds the aggregates of that value from which it starts
 * @param start takes their results, which are all null for a group that is new
 */
record Measure(Expr value, List<Seed> seeds, Function<List<Object>, RetractableAggregate> start) {
    record Seed(AggregateCall.Kind kind, Type type, boolean distinct) {
        Seed(AggregateCall.Kind kind, Type type) {
            this(kind, type, false);
        }
    }

    private static final Seed COUNT = new Seed(AggregateCall.Kind.COUNT, Type.BIGINT);

    /** One for each call, then one that counts the group's rows, and then those that only watch. */
    static List<Measure> of(Plan.Aggregate aggregate) {
        List<Type> types = aggregate.input().types();
        List<Measure> measures = new ArrayList<>();
        aggregate.calls().forEach(call -> measures.add(of(call, valueOf(call, types))));
        measures.add(count(Expr.TRUE));
        // Equal keys can print differently, as 1.0 and 1.00 do, and a group must not be named after a row that has
        // gone.
        for (Expr key : Rewrites.refs(types, aggregate.groupBy())) {
            if (key.type().hasSpellings()) {
                measures.add(spelling(key));
            }
        }
        for (AggregateCall call : aggregate.calls()) {
            Expr value = valueOf(call, types);
            if (isSum(call) && value.type() == Type.NUMERIC) {
                // A sum has the scale of its longest term, which it would keep after that term has gone.
                measures.add(spelling(Exprs.call(Op.SUBTRACT, Type.NUMERIC, value, value)));
            }
        }
        return measures;
    }

    /** A measure has one value, and the count of distinct rows needs several. A seed has no order, and no real is summed exactly. */
    static boolean supports(Plan.Aggregate aggregate) {
        return aggregate.calls().stream()
                .allMatch(call -> call.args().size() <= 1
                        && call.kind() != AggregateCall.Kind.ARRAY_AGG
                        && !(isSum(call) && call.type() == Type.REAL));
    }

    /** Whether its rows cannot depend on the order of its input. */
    static boolean isRepeatable(Plan.Aggregate aggregate) {
        List<Type> types = aggregate.input().types();
        return aggregate.groupBy().stream().map(types::get).noneMatch(Type::hasSpellings)
                && aggregate.calls().stream().allMatch(call -> switch (call.kind()) {
                    case COUNT, BOOL_AND, BOOL_OR -> true;
                    case MIN, MAX -> !call.type().hasSpellings();
                    case SUM, AVG ->
                        call.type() != Type.DOUBLE
                                && !(call.distinct()
                                        && valueOf(call, types).type().hasSpellings());
                    default -> false;
                });
    }

    private static boolean isSum(AggregateCall call) {
        return call.kind() == AggregateCall.Kind.SUM || call.kind() == AggregateCall.Kind.AVG;
    }

    private static Expr valueOf(AggregateCall call, List<Type> types) {
        Expr value = call.args().isEmpty()
                ? Expr.TRUE
                : Rewrites.refs(types, call.args()).getFirst();
        return call.filter() < 0
                ? value
                : Exprs.call(
                        Op.CASE,
                        value.type(),
                        new Expr.Ref(call.filter(), Type.BOOLEAN),
                        value,
                        new Expr.Literal(value.type(), null));
    }

    private static Measure of(AggregateCall call, Expr value) {
        return switch (call.kind()) {
            case MIN, BOOL_AND -> extreme(call, value, false);
            case MAX, BOOL_OR -> extreme(call, value, true);
            case COUNT -> call.distinct() ? opaque(call, value) : count(value);
            case SUM, AVG -> call.distinct() || value.type() == Type.INTERVAL ? opaque(call, value) : sum(call, value);
            default -> opaque(call, value);
        };
    }

    private static Measure count(Expr value) {
        return new Measure(value, List.of(COUNT), seeds -> new RetractableAggregate.Count(seeds.getFirst()));
    }

    private static Measure sum(AggregateCall call, Expr value) {
        Expr exact = value.type() == Type.DOUBLE ? Exprs.call(Op.EXACT_NUMERIC, Type.NUMERIC, value) : value;
        return new Measure(
                exact,
                List.of(COUNT, new Seed(AggregateCall.Kind.SUM, Type.NUMERIC)),
                seeds -> new RetractableAggregate.Sum(call, seeds.get(0), seeds.get(1)));
    }

    private static Measure extreme(AggregateCall call, Expr value, boolean greatest) {
        return new Measure(
                value,
                List.of(new Seed(call.kind(), call.type())),
                seeds -> new RetractableAggregate.Extreme(greatest, seeds.getFirst()));
    }

    private static Measure opaque(AggregateCall call, Expr value) {
        Object ofNothing = call.kind() == AggregateCall.Kind.COUNT ? 0L : null;
        return new Measure(
                value,
                List.of(new Seed(call.kind(), call.type(), call.distinct())),
                seeds -> new RetractableAggregate.Opaque(seeds.getFirst() == null ? ofNothing : seeds.getFirst()));
    }

    private static Measure spelling(Expr value) {
        return new Measure(
                Exprs.call(Op.CAST, Type.TEXT, value),
                List.of(new Seed(AggregateCall.Kind.MIN, Type.TEXT), new Seed(AggregateCall.Kind.MAX, Type.TEXT)),
                seeds -> new RetractableAggregate.Uniform(seeds.get(0), seeds.get(1)));
    }
}
