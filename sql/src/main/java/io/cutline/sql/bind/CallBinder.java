package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.typing.Typing;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Terms;
import io.cutline.sql.bind.Names.Field;
import io.cutline.sql.catalog.Definitions;
import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Term;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds calls: of aggregates, of functions about the server, and of all the others by way of {@link Typing}. */
final class CallBinder {
    private static final Set<String> GIVE_A_NAME = Set.of("""
            current_user current_role session_user user current_database current_catalog current_schema pg_get_userbyid
            pg_encoding_to_char""".split("\\s"));

    /** Functions that go by one name in the parser and in a result's columns, and by another among the built-in ones. */
    private static final Map<String, String> SYNONYMS = Map.of(
            "position",
            "strpos",
            "information_schema._pg_expandarray.x",
            "unnest",
            "information_schema._pg_expandarray.n",
            "generate_subscripts");

    private static final Set<String> CHOOSE_AN_ARGUMENT = Set.of("coalesce", "greatest", "least");

    /** These give their first argument, as it is in some row. */
    private static final Set<String> CHOOSE_A_ROW = Set.of("lag", "lead", "first_value", "last_value", "nth_value");

    /** These move values into an array, out of one, or between two. */
    private static final Set<String> MOVE_ELEMENTS =
            Set.of("array_agg", "unnest", "array_append", "array_prepend", "array_cat", "array_remove");

    private static final Set<String> TELL_PLACES =
            Set.of("array_lower", "array_upper", "array_position", "generate_subscripts");

    /** These give a plain oid for an oid or an object. */
    private static final Set<String> KEEP_AN_OID = Set.of("min", "max", "nullif");

    /** The other functions that take an oid, beside the catalog's own and those of arrays. */
    private static final Set<String> TAKE_AN_OID = Set.of("count", "array_agg", "pg_typeof", "int4", "int8");

    /** The functions that spell out an argument of any type. */
    private static final Set<String> SPELL_OUT =
            Set.of("concat", "concat_ws", "text", "format", "quote_literal", "quote_nullable", "array_to_string");

    private final Binder binder;
    private final Typing typing;
    private final Scope scope;
    private final TermBinder operands;

    CallBinder(Binder binder, Scope scope, TermBinder operands) {
        this.binder = binder;
        this.typing = binder.typing();
        this.scope = scope;
        this.operands = operands;
    }

    /** For a function that gives a set, it is the variable that will hold each of its values. */
    Expr value(Term.Call call) {
        Expr value = valueOrSet(call);
        if (KEEP_AN_OID.contains(call.name())
                && value.type().isArray()
                && operands.objectAmong(call.args()).isObject()) {
            throw SqlException.unsupported(call.name() + " of an array of objects, such as a regtype[],", call.at());
        } else if (!(value instanceof Expr.Call function && function.op().returnsSet())) {
            return value;
        } else if (scope.aggregates() == null) {
            throw ErrorCode.UNSUPPORTED.error("set-returning functions are not allowed in ", scope.clause());
        }
        binder.effects().noteSet();
        return scope.aggregates().sets().add(operands.withNow(value));
    }

    Expr valueOrSet(Term.Call call) {
        ViewLevel level = binder.views().level();
        level.requireName(call.name());
        if (call.name().equals("current_setting") && call.args().size() > 1) {
            level.require(9, "a second argument of current_setting");
        }
        return level.checked(bound(call));
    }

    private Expr bound(Term.Call call) {
        if (Typing.isAggregate(call.name())) {
            Supplier<Expr> binding = () -> {
                Expr value = aggregate(call, operands::bind);
                if (!gathersJson(call)) {
                    requireOidsTaken(call);
                }
                return value;
            };
            return call.over() == null && scope.aggregates() != null
                    ? scope.aggregates().inAggregate(binding)
                    : binding.get();
        } else if (call.over() != null || WindowBinder.isWindowFunction(call.name())) {
            return new WindowBinder(binder, scope, operands::bind).function(call);
        } else if (call.name().equals("random") && call.args().isEmpty()) {
            return new RandomBinder(binder, scope).bind(call);
        } else if (call.name().equals("grouping")) {
            return grouping(call);
        }
        return new JsonBinder(binder, typing, scope).bind(call, this::spelled).orElseGet(() -> scalar(call));
    }

    /** The call must have been bound. */
    ObjectType objectOf(Term.Call call) {
        String name = call.name();
        if (CHOOSE_AN_ARGUMENT.contains(name)) {
            return operands.objectAmong(call.args());
        } else if (CHOOSE_A_ROW.contains(name)) {
            ObjectType chosen = operands.objectOf(call.args().getFirst());
            return call.args().size() < 3
                    ? chosen
                    : chosen.withPlacesOf(operands.objectAmong(
                            List.of(call.args().getFirst(), call.args().getLast())));
        } else if (call.withinGroup()) {
            return operands.objectOf(call.order().getFirst().term()).inArray();
        } else if (MOVE_ELEMENTS.contains(name)) {
            return name.equals("unnest")
                    ? operands.objectAmong(call.args()).inArray()
                    : operands.objectJoining(call.args());
        } else if (KEEP_AN_OID.contains(name)) {
            return (operands.objectAmong(call.args()).isOid() ? ObjectType.OID : ObjectType.NONE)
                    .withPlacesOf(operands.placesOf(call.args().getFirst()));
        } else if (name.equals("pg_typeof")) {
            return ObjectType.REGTYPE;
        }
        return name.startsWith("to_") ? ObjectType.named(name.substring("to_".length())) : ObjectType.NONE;
    }

    private Expr scalar(Term.Call call) {
        List<Expr> args = arguments(call.name(), call.args());
        Expr value = scalar(call, args);
        if (TELL_PLACES.contains(call.name())
                && operands.placesOf(call.args().getFirst()).countsFromZero()) {
            return fromZero(call.name(), args, value);
        }
        if (args.stream().noneMatch(arg -> arg.type().isArray())) {
            requireOidsTaken(call);
        }
        if (call.name().equals("int4")
                && operands.objectOf(call.args().getFirst()).isOid()) {
            return operands.cast(new Term.Cast(call.args().getFirst(), "int4", List.of(), call.at()));
        }
        return call.name().equals("pg_typeof")
                ? typeOf(args.getFirst(), operands.typeName(call.args().getFirst(), args.getFirst()))
                : value;
    }

    /** @param fromOne what the function gives for an array that counts from 1 */
    private Expr fromZero(String function, List<Expr> args, Expr fromOne) {
        if (args.size() > 2) {
            throw ErrorCode.UNSUPPORTED.error(
                    "a third argument of ", function, " is not supported for a vector, such as indkey");
        } else if (function.equals("generate_subscripts")) {
            Expr last = fromZero("array_upper", args, typing.function("array_upper", args));
            return typing.function("generate_series", List.of(Typing.number("0"), last));
        }
        return typing.operator("-", fromOne, Typing.number("1"));
    }

    private List<Expr> arguments(String function, List<Term> args) {
        if (function.equals("nullif") && args.size() == 2) {
            Field value = operands.field(args.getFirst());
            return operands.comparable(value.with(new Conversions(binder).kept(value)), operands.field(args.getLast()));
        } else if (CHOOSE_AN_ARGUMENT.contains(function)) {
            return operands.alike(args);
        } else if (SPELL_OUT.contains(function)) {
            // What is concatenated keeps its padding, and a separator does not.
            int cast = function.equals("concat") ? 0 : Math.min(1, args.size());
            List<Expr> values = Lists.concat(
                    Lists.map(args.subList(0, cast), operands::named),
                    Lists.map(args.subList(cast, args.size()), this::spelled));
            return function.equals("array_to_string")
                    ? values
                    : IntStream.range(0, args.size())
                            .mapToObj(i -> operands.whole(args.get(i), values.get(i)))
                            .toList();
        }
        return Lists.map(args, arg -> switch (function) {
            case "pg_typeof" -> operands.expr(arg);
            case "octet_length" -> operands.field(arg).value();
            default -> operands.converted(arg);
        });
    }

    private Expr spelled(Term term) {
        return operands.named(term, operands.field(term).value());
    }

    private void requireOidsTaken(Term.Call call) {
        if (Stream.of(CHOOSE_AN_ARGUMENT, SPELL_OUT, KEEP_AN_OID, TAKE_AN_OID)
                        .noneMatch(names -> names.contains(call.name()))
                && Definitions.function(call.name(), call.args().size()).isEmpty()) {
            operands.requireNoOid("function " + call.name(), call.args());
        }
    }

    private Expr scalar(Term.Call call, List<Expr> args) {
        Expr value = aboutServer(call.name(), args)
                .or(() -> binder.effects().bind(call, args, typing))
                .or(() -> binder.catalog().function(call.name(), args, call.at()))
                .orElseGet(() -> typing.function(SYNONYMS.getOrDefault(call.name(), call.name()), args));
        if (call.distinct() || call.filter() != null || !call.order().isEmpty()) {
            throw ErrorCode.WRONG_OBJECT_TYPE.error(
                    call.distinct() ? "DISTINCT" : call.filter() != null ? "FILTER" : "ORDER BY",
                    " specified, but ",
                    call.name(),
                    " is not an aggregate function");
        }
        return value;
    }

    private Optional<Expr> aboutServer(String name, List<Expr> args) {
        if (GIVE_A_NAME.contains(name)) {
            binder.noteOtherText();
        }
        return Optional.ofNullable(
                switch (name + "/" + args.size()) {
                    case "version/0" -> binder.setting("cutline.version");
                    case "current_user/0", "current_role/0", "session_user/0", "user/0" ->
                        binder.setting("session_authorization");
                    case "current_database/0", "current_catalog/0" -> new Expr.Literal(Type.TEXT, "cutline");
                    case "current_schema/0" -> new Expr.Literal(Type.TEXT, "public");
                    case "pg_typeof/1" ->
                        typeOf(args.getFirst(), args.getFirst().type().sqlName());
                    case "current_setting/1", "current_setting/2" -> {
                        if (!(args.getFirst() instanceof Expr.Literal literal
                                && literal.value() instanceof String setting)) {
                            throw ErrorCode.UNSUPPORTED.error(
                                    "current_setting of anything but a string literal is not supported");
                        }
                        if (args.size() > 1
                                && !args.getLast().equals(Expr.TRUE)
                                && !args.getLast().equals(Expr.FALSE)) {
                            throw ErrorCode.UNSUPPORTED.error(
                                    "current_setting with anything but true or false after the name is not supported");
                        }
                        yield binder.setting(args.getLast().equals(Expr.TRUE) ? Bound.OR_NULL + setting : setting);
                    }
                    default -> null;
                });
    }

    /** The result still reads the value's columns, since they decide which query an aggregate around it belongs to. */
    private Expr typeOf(Expr value, String type) {
        Expr oid = binder.catalog()
                .function("known_type", List.of(new Expr.Literal(Type.TEXT, type)), 0)
                .orElseThrow();
        return Terms.isConstant(value) ? oid : typing.caseWhen(List.of(typing.isNull(value)), List.of(oid), oid);
    }

    private Expr grouping(Term.Call call) {
        int namedBefore = binder.namedSoFar();
        List<Expr> keys = Lists.map(
                call.args(),
                arg -> scope.aggregates() == null
                        ? operands.bind(arg)
                        : scope.aggregates().randoms().key(() -> operands.bind(arg)));
        Scope owner = owner(namedBefore);
        if (owner.aggregates() == null) {
            throw ErrorCode.GROUPING_ERROR.error("grouping operations are not allowed in ", owner.clause());
        }
        return owner.aggregates().absentKeys(keys);
    }

    /**
     * An aggregate belongs to the innermost query whose columns it names, which need not be the one that it is written in. What a
     * WITH query reads does not count, unless that query is written in the aggregate.
     */
    private Scope owner(int namedBefore) {
        BitSet named = Terms.variables(binder.namedSince(namedBefore));
        return scope.outwards()
                .filter(level -> level.names().variables().intersects(named))
                .findFirst()
                .orElse(scope);
    }

    private Expr aggregate(Term.Call call, Function<Term, Expr> terms) {
        boolean star = call.args().size() == 1
                && call.args().getFirst() instanceof Term.Star all
                && all.table().isEmpty();
        if (call.args().isEmpty() && call.name().equals("count")) {
            throw ErrorCode.WRONG_OBJECT_TYPE.error("count(*) must be used to call a parameterless aggregate function");
        } else if (star && call.distinct()) {
            throw ErrorCode.SYNTAX_ERROR.error("DISTINCT needs a column, not *");
        }
        int namedBefore = binder.namedSoFar();
        Expr filter = call.filter() == null ? null : typing.condition(terms.apply(call.filter()), "FILTER");
        Function<Typing.Aggregate, Expr> result = function -> call.over() == null
                ? measure(function, call.distinct(), filter, namedBefore)
                : new WindowBinder(binder, scope, terms).aggregate(call, function, filter);
        Function<Term, Expr> perGroup = term -> scope.aggregates() == null
                ? terms.apply(term)
                : scope.aggregates().outsideAggregate(() -> terms.apply(term));
        var ordered = new OrderedAggregates(typing, terms, perGroup, result);
        if (gathersJson(call)
                && !call.withinGroup()
                && (call.over() == null || call.order().isEmpty())) {
            return new JsonBinder(binder, typing, scope)
                    .aggregate(
                            call,
                            term -> operands.named(term, terms.apply(term)),
                            value -> ordered.gather(call, value));
        }
        return ordered.bind(call)
                .orElseGet(() -> result.apply(star ? typing.aggregate(call.name(), List.of()) : function(call, terms)));
    }

    private static boolean gathersJson(Term.Call call) {
        return call.name().equals("json_agg") || call.name().equals("jsonb_agg");
    }

    private Expr measure(Typing.Aggregate function, boolean distinct, Expr filter, int namedBefore) {
        if (distinct) {
            function.args().forEach(arg -> Typing.requireComparable(arg.type()));
        }
        List<Expr> inputs = Lists.concat(function.args(), filter == null ? List.of() : List.of(filter));
        Scope owner = owner(namedBefore);
        BitSet read = binder.workspace().reads(inputs);
        if (scope.outwards()
                .takeWhile(level -> !level.equals(owner))
                .anyMatch(level -> level.names().variables().intersects(read))) {
            throw ErrorCode.UNSUPPORTED.error("an outer query's aggregate over an inner WITH query is not supported");
        }
        if (owner.aggregates() == null) {
            throw ErrorCode.GROUPING_ERROR.error("aggregate functions are not allowed in ", owner.clause());
        }
        if (Stream.of(scope, owner).map(Scope::aggregates).anyMatch(own -> own != null && own.readsAggregate(inputs))) {
            throw ErrorCode.GROUPING_ERROR.error("aggregate function calls cannot be nested");
        }
        if (scope.aggregates() != null) {
            scope.aggregates().requireRowValues(inputs, ErrorCode.GROUPING_ERROR, "an aggregate");
        }
        return owner.aggregates().measure(function, distinct, filter);
    }

    private Typing.Aggregate function(Term.Call call, Function<Term, Expr> terms) {
        if (call.name().equals("count") && call.args().size() == 1) {
            if (call.args().getFirst() instanceof Term.Row row) {
                // A row of NULLs is counted too, and only the first argument is tested for NULL.
                List<Expr> items = Lists.map(row.items(), item -> typing.resolved(terms.apply(item)));
                return new Typing.Aggregate(
                        AggregateCall.Kind.COUNT, Type.BIGINT, Lists.concat(List.of(Expr.TRUE), items));
            } else if (call.args().getFirst() instanceof Term.Star star && !call.distinct()) {
                return typing.aggregate("count", List.of(binder.name(scope.id(star))));
            }
        }
        return typing.aggregate(call.name(), Lists.map(call.args(), terms));
    }
}
