package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.WindowCall;
import io.cutline.core.expr.WindowCall.Bound.Side;
import io.cutline.core.expr.WindowCall.Frame;
import io.cutline.core.expr.WindowCall.Kind;
import io.cutline.core.expr.typing.Typing;
import io.cutline.core.expr.value.Casts;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Terms;
import io.cutline.plan.algebra.Workspace;
import io.cutline.sql.parse.Query;
import io.cutline.sql.parse.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds one call that has an OVER clause. */
final class WindowBinder {
    private static final Map<String, Kind> FUNCTIONS = Stream.of(Kind.values())
            .filter(kind -> kind != Kind.AGGREGATE)
            .collect(Collectors.toMap(kind -> kind.name().toLowerCase(Locale.ROOT), kind -> kind));
    private static final Query.Frame UP_TO_PEERS = new Query.Frame(
            Frame.Unit.RANGE,
            new Query.Bound(Side.UNBOUNDED_PRECEDING, null),
            new Query.Bound(Side.CURRENT_ROW, null),
            Frame.Exclusion.NONE);

    private final Typing typing;
    private final Workspace workspace;
    private final Scope scope;
    private final Function<Term, Expr> terms;
    private final List<Expr> inputs = new ArrayList<>();

    WindowBinder(Binder binder, Scope scope, Function<Term, Expr> terms) {
        this.typing = binder.typing();
        this.workspace = binder.workspace();
        this.scope = scope;
        this.terms = terms;
    }

    static boolean isWindowFunction(String name) {
        return FUNCTIONS.containsKey(name);
    }

    /** @param filter null for every row */
    Expr aggregate(Term.Call call, Typing.Aggregate function, Expr filter) {
        if (call.distinct()) {
            throw ErrorCode.UNSUPPORTED.error("DISTINCT is not implemented for window functions");
        }
        var aggregate = new AggregateCall(
                function.kind(),
                function.type(),
                Lists.map(function.args(), arg -> input(Grouping.admitted(workspace, arg, filter))),
                false,
                filter == null ? -1 : input(filter));
        return over(call, Kind.AGGREGATE, function.type(), List.of(), Optional.of(aggregate));
    }

    Expr function(Term.Call call) {
        Kind kind = FUNCTIONS.get(call.name());
        if (call.withinGroup()
                || call.filter() != null
                || call.distinct()
                || !call.order().isEmpty()) {
            throw ErrorCode.UNSUPPORTED.error(
                    "DISTINCT, FILTER or an order in a call of ", call.name(), " is not supported");
        } else if (kind == null) {
            // One that does not exist is refused by its name.
            typing.function(call.name(), Lists.map(call.args(), terms));
            throw ErrorCode.WRONG_OBJECT_TYPE.error(
                    "OVER specified, but ", call.name(), " is not a window function nor an aggregate function");
        } else if (call.over() == null) {
            throw ErrorCode.WRONG_OBJECT_TYPE.error("window function ", call.name(), " requires an OVER clause");
        }
        List<Expr> args = typed(kind, Lists.map(call.args(), terms));
        Type type = switch (kind) {
            case ROW_NUMBER, RANK, DENSE_RANK -> Type.BIGINT;
            case PERCENT_RANK, CUME_DIST -> Type.DOUBLE;
            default -> args.getFirst().type();
        };
        return over(call, kind, type, Lists.map(args, this::input), Optional.empty());
    }

    private List<Expr> typed(Kind kind, List<Expr> args) {
        boolean shifts = kind == Kind.LAG || kind == Kind.LEAD;
        int least = shifts || kind == Kind.NTILE || kind == Kind.FIRST_VALUE || kind == Kind.LAST_VALUE
                ? 1
                : kind == Kind.NTH_VALUE ? 2 : 0;
        require(kind, args.size() >= least && args.size() <= (shifts ? 3 : least));
        if (shifts) {
            Expr otherwise = args.size() > 2 ? args.get(2) : Typing.nullLiteral();
            Type type = typing.commonType(List.of(args.getFirst(), otherwise), kind.name());
            return List.of(
                    typing.coerce(args.getFirst(), type),
                    args.size() > 1 ? integer(kind, args.get(1)) : Typing.number("1"),
                    typing.coerce(otherwise, type));
        }
        return switch (kind) {
            case NTILE -> List.of(integer(kind, args.getFirst()));
            case NTH_VALUE -> List.of(typing.resolved(args.getFirst()), integer(kind, args.getLast()));
            default -> Lists.map(args, typing::resolved);
        };
    }

    private Expr integer(Kind kind, Expr value) {
        require(kind, Casts.isImplicit(value.type(), Type.INTEGER));
        return typing.coerce(value, Type.INTEGER);
    }

    private static void require(Kind kind, boolean fitting) {
        if (!fitting) {
            throw ErrorCode.UNDEFINED_FUNCTION.error(
                    "function ", kind.name().toLowerCase(Locale.ROOT), " does not take these arguments");
        }
    }

    private Expr over(Term.Call call, Kind kind, Type type, List<Integer> args, Optional<AggregateCall> aggregate) {
        if (scope.aggregates() == null) {
            throw ErrorCode.WINDOWING_ERROR.error("window functions are not allowed in ", scope.clause());
        }
        Windows windows = scope.aggregates().windows();
        Query.Window window = windows.resolve(call.over());
        List<Integer> partition;
        List<SortKey> order;
        Query.Frame written = window.frame() == null ? UP_TO_PEERS : window.frame();
        partition = Lists.map(window.partition(), term -> input(key(term)));
        order = Lists.map(
                window.order(), key -> new SortKey(input(key(key.term())), key.descending(), key.nullsFirst()));
        Lists.concat(partition, Lists.map(order, SortKey::column))
                .forEach(key -> Typing.requireComparable(inputs.get(key).type()));
        if (written.unit() == Frame.Unit.GROUPS && order.isEmpty()) {
            throw ErrorCode.WINDOWING_ERROR.error("GROUPS mode requires an ORDER BY clause");
        }
        Frame frame = new Frame(
                written.unit(),
                bound(written.unit(), written.start(), order),
                bound(written.unit(), written.end(), order),
                written.exclusion());
        scope.aggregates().requireRowValues(inputs, ErrorCode.WINDOWING_ERROR, "a window function");
        return windows.add(
                new Windows.Use(inputs, partition, order, new WindowCall(kind, type, args, aggregate, frame)));
    }

    private Expr key(Term term) {
        return scope.aggregates().randoms().windowKey(() -> typing.resolved(terms.apply(term)));
    }

    private WindowCall.Bound bound(Frame.Unit unit, Query.Bound bound, List<SortKey> order) {
        if (bound.offset() == null) {
            return new WindowCall.Bound(bound.side(), List.of());
        }
        Expr offset = terms.apply(bound.offset());
        if (!Terms.isConstant(offset)
                && !workspace.reads(List.of(offset)).intersects(scope.names().variables())
                && !scope.aggregates().readsAggregate(List.of(offset))) {
            throw ErrorCode.UNSUPPORTED.error("a subquery or an outer column in a frame's offset is not supported");
        } else if (!Terms.isConstant(offset)) {
            throw ErrorCode.INVALID_COLUMN_REFERENCE.error("argument of ", unit, " must not contain variables");
        } else if (unit != Frame.Unit.RANGE) {
            if (!offset.type().isNumber() && offset.type() != Type.UNKNOWN) {
                throw ErrorCode.DATATYPE_MISMATCH.error("argument of ", unit, " must be type bigint");
            }
            return new WindowCall.Bound(bound.side(), List.of(input(checked(typing.coerce(offset, Type.BIGINT)))));
        } else if (order.size() != 1) {
            throw ErrorCode.WINDOWING_ERROR.error("RANGE with an offset requires exactly one ORDER BY column");
        }
        Expr key = inputs.get(order.getFirst().column());
        Expr distance = checked(typing.coerce(offset, distanceType(key.type(), offset.type())));
        // Integers are moved in a wider type, where they cannot overflow.
        boolean anyBigint = key.type() == Type.BIGINT || distance.type() == Type.BIGINT;
        Expr wide = key.type().isInteger() ? typing.coerce(key, anyBigint ? Type.NUMERIC : Type.BIGINT) : key;
        Expr moved = typing.operator(
                (bound.side() == Side.PRECEDING) == order.getFirst().descending() ? "+" : "-", wide, distance);
        return new WindowCall.Bound(bound.side(), List.of(input(typing.coerce(key, moved.type())), input(moved)));
    }

    private static Type distanceType(Type key, Type offset) {
        Type wanted = switch (key) {
            case SMALLINT, INTEGER, OID, BIGINT -> offset.isInteger() ? offset : key;
            case NUMERIC -> key;
            case REAL, DOUBLE -> Type.DOUBLE;
            case DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> Type.INTERVAL;
            default -> null;
        };
        if (wanted == null || !Casts.isImplicit(offset, wanted)) {
            throw ErrorCode.UNSUPPORTED.error(
                    "RANGE with an offset of type ",
                    offset.sqlName(),
                    " is not supported for a key of type ",
                    key.sqlName());
        }
        return wanted;
    }

    private Expr checked(Expr offset) {
        Expr negative = typing.operator("<", offset, Typing.string("0"));
        Expr notANumber =
                offset.type() == Type.DOUBLE ? typing.operator("=", offset, Typing.string("NaN")) : Expr.FALSE;
        return typing.caseWhen(
                List.of(typing.isNull(offset), Exprs.or(List.of(negative, notANumber))),
                List.of(
                        Exprs.raising(
                                ErrorCode.NULL_NOT_ALLOWED.error("a frame's offset must not be null"), offset.type()),
                        Exprs.raising(
                                ErrorCode.INVALID_FRAME_SIZE.error("a frame's offset must not be negative"),
                                offset.type())),
                offset);
    }

    private int input(Expr value) {
        inputs.add(value);
        return inputs.size() - 1;
    }
}
