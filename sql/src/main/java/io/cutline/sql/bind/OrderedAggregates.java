package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.typing.Typing;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Terms;
import io.cutline.sql.parse.Query;
import io.cutline.sql.parse.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Binds the aggregates that depend on an order. Each is {@code array_agg}, or a function of what that gathers. */
final class OrderedAggregates {
    private static final Set<String> NEED_WITHIN_GROUP = Set.of("percentile_cont", "percentile_disc", "mode");

    private final Typing typing;
    private final Function<Term, Expr> terms;
    private final Function<Term, Expr> perGroup;
    private final Function<Typing.Aggregate, Expr> result;

    /**
     * @param perGroup binds what is computed once for a group, and not for each of its rows
     * @param result gives the value of an aggregate, over the call's group or frame
     */
    OrderedAggregates(
            Typing typing,
            Function<Term, Expr> terms,
            Function<Term, Expr> perGroup,
            Function<Typing.Aggregate, Expr> result) {
        this.typing = typing;
        this.terms = terms;
        this.perGroup = perGroup;
        this.result = result;
    }

    /** Gathers the first of these values. The others are the order's keys. */
    static Typing.Aggregate gathering(List<Expr> args, List<SortKey> order) {
        return new Typing.Aggregate(
                AggregateCall.Kind.ARRAY_AGG, args.getFirst().type().array(), args, order);
    }

    /** Empty for any other aggregate. */
    Optional<Expr> bind(Term.Call call) {
        if (call.withinGroup() != NEED_WITHIN_GROUP.contains(call.name())) {
            throw ErrorCode.WRONG_OBJECT_TYPE.error(
                    call.name(), call.withinGroup() ? " cannot have" : " needs", " WITHIN GROUP");
        } else if (call.over() != null && !call.order().isEmpty()) {
            throw ErrorCode.UNSUPPORTED.error("an ordered aggregate is not supported as a window function");
        } else if (call.withinGroup()) {
            return Optional.of(ofOrderedSet(call));
        } else if (call.name().equals("array_agg")) {
            return Optional.of(gather(
                    call,
                    typing.aggregate(call.name(), Lists.map(call.args(), terms))
                            .args()
                            .getFirst()));
        } else if (call.name().equals("string_agg")) {
            return Optional.of(joined(call));
        }
        // Their order changes nothing, but must make sense.
        call.order().forEach(key -> typing.resolved(terms.apply(key.term())));
        return Optional.empty();
    }

    private Expr joined(Term.Call call) {
        List<Expr> args = Lists.map(call.args(), arg -> typing.resolved(terms.apply(arg)));
        if (!Lists.map(args, Expr::type).equals(List.of(Type.TEXT, Type.TEXT))) {
            throw ErrorCode.UNDEFINED_FUNCTION.error("function string_agg takes two texts");
        }
        Expr delimiter = args.getLast();
        if (!Terms.isConstant(delimiter) && call.distinct()) {
            throw ErrorCode.UNSUPPORTED.error("string_agg with DISTINCT and a delimiter that varies is not supported");
        }
        return typing.function(
                call.name(),
                List.of(
                        gather(call, args.getFirst()),
                        Terms.isConstant(delimiter) ? delimiter : gather(call, delimiter)));
    }

    Expr gather(Term.Call call, Expr value) {
        List<Expr> args = new ArrayList<>(List.of(value));
        List<SortKey> order = new ArrayList<>();
        for (Query.Order written : call.order()) {
            Expr key = typing.resolved(terms.apply(written.term()));
            Typing.requireComparable(key.type());
            if (!args.contains(key)) {
                args.add(key);
            }
            order.add(new SortKey(args.indexOf(key), written.descending(), written.nullsFirst()));
        }
        if (call.distinct() && args.size() > 1) {
            throw ErrorCode.INVALID_COLUMN_REFERENCE.error(
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
        }
        // PostgreSQL finds the distinct values by sorting, and queries count on that.
        return result.apply(
                gathering(args, call.distinct() && order.isEmpty() ? List.of(new SortKey(0, false, false)) : order));
    }

    /** The fraction is computed once for a group, and so may read only its keys. */
    private Expr ofOrderedSet(Term.Call call) {
        if (call.order().size() != 1 || call.distinct()) {
            throw ErrorCode.UNDEFINED_FUNCTION.error(
                    "function ", call.name(), " takes one ORDER BY key, and no DISTINCT");
        }
        Query.Order key = call.order().getFirst();
        Expr value = typing.resolved(terms.apply(key.term()));
        if (call.name().equals("percentile_cont") && value.type().isNumber()) {
            value = typing.coerce(value, Type.DOUBLE);
        }
        List<Expr> args = new ArrayList<>(List.of(
                result.apply(gathering(List.of(value), List.of(new SortKey(0, key.descending(), false))))));
        for (Expr fraction : Lists.map(call.args(), perGroup)) {
            args.add(fraction.type() == Type.UNKNOWN ? typing.coerce(fraction, Type.DOUBLE) : fraction);
        }
        return typing.function(call.name(), args);
    }
}
