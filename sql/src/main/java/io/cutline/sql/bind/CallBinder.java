package io.cutline.sql.bind;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.typing.Typing;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Terms;
import io.cutline.sql.parse.Term;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Binds calls: of aggregates, of functions about the server, and of all the others by way of {@link Typing}. */
final class CallBinder {
<<<<<<< HEAD
    private static final Set<String> GIVE_A_NAME = Set.of("""
            current_user current_role session_user user current_database current_catalog current_schema pg_get_userbyid
            pg_encoding_to_char""".split("\\s"));
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
=======
    /** Functions that go by one name in the parser and in a result's columns, and by another among the built-in ones. */
    private static final Map<String, String> SYNONYMS = Map.of(
            "position",
            "strpos",
            "information_schema._pg_expandarray.x",
            "unnest",
            "information_schema._pg_expandarray.n",
            "generate_subscripts");
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)

    private final Binder binder;
    private final Typing typing;
    private final Scope scope;

    CallBinder(Binder binder, Scope scope) {
        this.binder = binder;
        this.typing = binder.typing();
        this.scope = scope;
    }

<<<<<<< HEAD
    /** Anything but an aggregate. */
    Expr call(Term.Call call, List<Expr> args) {
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
    Expr call(Term.Call call, Function<Term, Expr> terms) {
        if (Typing.isAggregate(call.name())) {
            return aggregate(call, terms);
        }
        List<Expr> args = Lists.map(call.args(), terms);
=======
    Expr call(Term.Call call, Function<Term, Expr> terms) {
        if (Typing.isAggregate(call.name())) {
            return aggregate(call, terms);
        } else if (call.over() != null || WindowBinder.isWindowFunction(call.name())) {
            return new WindowBinder(binder, scope, terms).function(call);
        } else if (call.name().equals("grouping")) {
            return grouping(Lists.map(call.args(), terms));
        }
        Optional<Expr> json = new JsonBinder(typing, scope).bind(call, terms);
        if (json.isPresent()) {
            return json.get();
        }
        List<Expr> args = Lists.map(call.args(), terms);
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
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
                    case "current_setting/1" -> {
                        if (!(args.getFirst() instanceof Expr.Literal literal
                                && literal.value() instanceof String setting)) {
                            throw ErrorCode.UNSUPPORTED.error(
                                    "current_setting of anything but a string literal is not supported");
                        }
                        yield binder.setting(setting);
                    }
                    default -> null;
                });
    }

<<<<<<< HEAD
    /** The result still reads the value's columns, since they decide which query an aggregate around it belongs to. */
    Expr typeOf(Expr value, String type) {
        Expr oid = binder.catalog()
                .function("known_type", List.of(new Expr.Literal(Type.TEXT, type)), 0)
                .orElseThrow();
        return Terms.isConstant(value) ? oid : typing.caseWhen(List.of(typing.isNull(value)), List.of(oid), oid);
    }

    /** An aggregate belongs to the innermost query whose columns it names, which need not be the one that it is written in. */
    Expr aggregate(Term.Call call, Function<Term, Expr> terms) {
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
    /** An aggregate belongs to the innermost query whose columns it reads, which need not be the one that it is written in. */
    private Expr aggregate(Term.Call call, Function<Term, Expr> terms) {
=======
    private Expr grouping(List<Expr> keys) {
        if (scope.aggregates() == null) {
            throw ErrorCode.GROUPING_ERROR.error("grouping operations are not allowed in ", scope.clause());
        }
        return scope.aggregates().absentKeys(keys);
    }

    private Expr aggregate(Term.Call call, Function<Term, Expr> terms) {
>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
        boolean star = call.args().size() == 1
                && call.args().getFirst() instanceof Term.Star all
                && all.table().isEmpty();
        if (call.args().isEmpty() && call.name().equals("count")) {
            throw ErrorCode.WRONG_OBJECT_TYPE.error("count(*) must be used to call a parameterless aggregate function");
        } else if (star && call.distinct()) {
            throw ErrorCode.SYNTAX_ERROR.error("DISTINCT needs a column, not *");
        }
<<<<<<< HEAD
        int namedBefore = binder.namedSoFar();
        Typing.Aggregate function = star ? typing.aggregate(call.name(), List.of()) : function(call, terms);
||||||| parent of 2b570f38 (Keep the features and speed work that never landed)
        Typing.Aggregate function = star ? typing.aggregate(call.name(), List.of()) : function(call, terms);
=======

>>>>>>> 2b570f38 (Keep the features and speed work that never landed)
        Expr filter = call.filter() == null ? null : typing.condition(terms.apply(call.filter()), "FILTER");
        Function<Typing.Aggregate, Expr> result = function -> call.over() == null
                ? measure(function, call.distinct(), filter)
                : new WindowBinder(binder, scope, terms).aggregate(call, function, filter);
        return new OrderedAggregates(typing, terms, result)
                .bind(call)
                .orElseGet(() -> result.apply(star ? typing.aggregate(call.name(), List.of()) : function(call, terms)));
    }

    /** An aggregate belongs to the innermost query whose columns it reads, which need not be the one that it is written in. */
    private Expr measure(Typing.Aggregate function, boolean distinct, Expr filter) {
        List<Expr> inputs = Lists.concat(function.args(), filter == null ? List.of() : List.of(filter));
        // What a WITH query reads does not count, unless that query is written in the aggregate.
        BitSet named = Terms.variables(binder.namedSince(namedBefore));
        Scope owner = scope.outwards()
                .filter(level -> level.names().variables().intersects(named))
                .findFirst()
                .orElse(scope);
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
