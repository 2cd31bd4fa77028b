package io.cutline.sql.bind;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.typing.Typing;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Subquery;
import io.cutline.plan.algebra.Workspace;
import io.cutline.sql.parse.Query;
import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Term;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Binds the expressions of one scope. */
final class TermBinder {
    /** Writing out a number such as 1e100000 takes milliseconds. */
    private static final int STEPS_OF_HUGE_NUMBER = 10_000;

    private static final Map<String, String> OPPOSITES =
            Map.of("=", "<>", "<>", "=", "<", ">=", ">=", "<", ">", "<=", "<=", ">");

    /** The functions that would spell out an argument of any type. */
    private static final Set<String> TAKE_TEXT =
            Set.of("concat", "concat_ws", "format", "quote_literal", "quote_nullable", "to_json", "json_build_object");

    private final Binder binder;
    private final Typing typing;
    private final Scope scope;
    private final IdentityHashMap<Query, Output> subqueries = new IdentityHashMap<>();

    TermBinder(Binder binder, Scope scope) {
        this.binder = binder;
        this.typing = binder.typing();
        this.scope = scope;
    }

    Expr bind(Term term) {
        return finished(expr(term));
    }

    /** The call of a function in FROM, which may give a set. */
    Expr tableFunction(Term.Call call) {
        return finished(Binder.at(call.at(), () -> new CallBinder(binder, scope).call(call, this::bind)));
    }

    private Expr finished(Expr expr) {
        return Exprs.rewrite(expr, node -> {
            // Typing may use one operand twice, and every later walk would pay for each use.
            binder.step();
            return node instanceof Expr.Call call && call.op() == Op.NOW
                    ? typing.coerce(binder.now(), call.type())
                    : node;
        });
    }

    /** A term as a client sees it: an object's name, where expressions have its oid. */
    Expr shown(Term term) {
        if (term instanceof Term.Cast cast && namesObjectsInArray(cast)) {
            return unsupported(new Term.Unsupported(
                    "showing a " + cast.type().substring(1) + "[] is not supported", List.of(term), cast.at()));
        }
        Expr value = bind(term);
        return term instanceof Term.Cast cast && CatalogBinder.namesObjects(cast.type())
                ? binder.catalog().nameOf(cast, value)
                : value;
    }

    /** A term that is about to become text. */
    private Expr named(Term term) {
        return term instanceof Term.Cast cast && (CatalogBinder.namesObjects(cast.type()) || namesObjectsInArray(cast))
                ? shown(term)
                : expr(term);
    }

    /** TRUE for an absent one. */
    Expr condition(Term term, String construct) {
        return term == null ? Expr.TRUE : Binder.at(term.at(), () -> typing.condition(bind(term), construct));
    }

    /** The name that PostgreSQL gives a column that has no alias. The term must have been bound. */
    String label(Term term) {
        return ownName(term)
                .orElse(
                        switch (term) {
                            case Term.Cast cast -> cast.type().replaceFirst("^_", "");
                            case Term.Case _ -> "case";
                            default -> "?column?";
                        });
    }

    private Optional<String> ownName(Term term) {
        return switch (term) {
            case Term.Name name -> Optional.of(scope.column(name).name());
            case Term.Call call -> Optional.of(call.name().substring(call.name().lastIndexOf('.') + 1));
            case Term.Cast cast -> ownName(cast.operand());
            case Term.Case choice -> ownName(choice.otherwise());
            case Term.Array _, Term.ArrayOfRows _ -> Optional.of("array");
            case Term.Subscript subscript -> ownName(subscript.array());
            case Term.Exists _ -> Optional.of("exists");
            case Term.Scalar scalar ->
                Optional.of(subquery(scalar.query()).names().getFirst());
            case null, default -> Optional.empty();
        };
    }

    private Expr expr(Term term) {
        binder.step();
        return Binder.at(term.at(), () -> switch (term) {
            case Term.Name name -> scope.column(name).value();
            case Term.Numeral numeral -> number(numeral.text());
            case Term.Text text -> Typing.string(text.value());
            case Term.Truth truth -> truth.value() ? Expr.TRUE : Expr.FALSE;
            case Term.Null _ -> Typing.nullLiteral();
            case Term.Parameter parameter -> typing.param(parameter.index());
            case Term.Logic logic -> logic(logic);
            case Term.Infix infix -> infix(infix.symbol(), infix.left(), infix.right());
            case Term.Prefix prefix -> typing.prefix(prefix.symbol(), expr(prefix.operand()));
            case Term.IsNull test -> Exprs.and(Lists.map(items(test.operand()), item -> isNull(item, test.negated())));
            case Term.IsTruth test ->
                Exprs.compare(
                        Op.NOT_DISTINCT,
                        typing.condition(expr(test.operand()), "IS TRUE"),
                        new Expr.Literal(Type.BOOLEAN, test.value()));
            case Term.NotDistinct test ->
                Exprs.and(pairwise(items(test.left()), items(test.right()), typing::notDistinct));
            case Term.In in ->
                in.value() instanceof Term.Row
                        ? Exprs.or(Lists.map(in.list(), row -> infix("=", in.value(), row)))
                        : typing.in(expr(in.value()), Lists.map(in.list(), this::expr));
            case Term.Like like ->
                typing.like(expr(like.value()), expr(like.pattern()), exprOrNull(like.escape()), like.ignoreCase());
            case Term.Case choice -> choice(choice);
            case Term.Cast cast -> cast(cast);
            case Term.Call call -> call(call);
            case Term.Array array -> typing.array(Lists.map(array.items(), this::expr));
            case Term.ArrayOfRows array -> arrayOf(subquery(array.query()));
            case Term.Subscript subscript ->
                typing.subscript(expr(subscript.array()), Lists.map(subscript.places(), this::expr));
            case Term.Elementwise test -> elementwise(test);
            case Term.Scalar scalar -> scalar(scalar);
            case Term.Exists exists ->
                standIn(new Subquery.Exists(subquery(exists.query()).rows()));
            case Term.Quantified quantified -> quantified(quantified);
            case Term.Unsupported missing -> unsupported(missing);
            case Term.GroupingSets _ -> throw new IllegalStateException("grouping sets stand only in GROUP BY");
            case Term.Star _, Term.Row _ -> throw SqlException.unsupported("a whole row as a value", term.at());
        });
    }

    private Expr call(Term.Call call) {
        boolean standsApart = Typing.isAggregate(call.name())
                || call.over() != null
                || call.name().equals("grouping");
        Expr value = new CallBinder(binder, scope)
                .call(call, standsApart ? this::bind : TAKE_TEXT.contains(call.name()) ? this::named : this::expr);
        if (!(value instanceof Expr.Call function && function.op().returnsSet())) {
            return value;
        }
        if (scope.aggregates() == null) {
            throw ErrorCode.UNSUPPORTED.error("set-returning functions are not allowed in ", scope.clause());
        }
        return scope.aggregates().sets().add(finished(value));
    }

    /** The query's order becomes the aggregate's own, since a correlated subquery is not run in order. */
    private Expr arrayOf(Output output) {
        if (output.names().size() != 1) {
            throw ErrorCode.SYNTAX_ERROR.error("subquery must return only one column");
        }
        Workspace workspace = binder.workspace();
        Node.Project selected = (Node.Project) output.rows();
        List<SortKey> keys =
                selected.input() instanceof Node.Sort sort && sort.partition().isEmpty() ? sort.keys() : List.of();
        List<Expr> args = new ArrayList<>(selected.values());
        List<SortKey> order = Lists.map(
                keys,
                key -> key.moved(variable -> {
                    args.add(Lists.filter(selected.input().columns(), column -> column.index() == variable)
                            .getFirst());
                    return args.size() - 1;
                }));
        Grouping all = new Grouping(workspace, Names.NONE);
        Expr array = all.measure(OrderedAggregates.gathering(args, order), false, null);
        Expr gathered =
                standIn(new Subquery.Scalar(workspace.project(all.aggregate(selected.input()), List.of(array))));
        return Exprs.call(Op.COALESCE, array.type(), gathered, typing.array(List.of(), array.type()));
    }

    private Expr elementwise(Term.Elementwise test) {
        String symbol = test.symbol();
        if (!OPPOSITES.containsKey(symbol) && !symbol.matches("!?~~?\\*?")) {
            throw SqlException.unsupported(symbol + " with ANY or ALL", test.at());
        }
        String opposite = OPPOSITES.getOrDefault(symbol, symbol.startsWith("!") ? symbol.substring(1) : "!" + symbol);
        Expr any = typing.any(test.all() ? opposite : symbol, expr(test.left()), expr(test.array()));
        return test.all() ? Exprs.not(any) : any;
    }

    private Expr cast(Term.Cast cast) {
        if (cast.type().endsWith("bpchar")
                && cast.modifiers().isEmpty()
                && binder.catalog().isRead()) {
            // The catalog's codes of one letter are text.
            return cast(new Term.Cast(cast.operand(), cast.type().replace("bpchar", "varchar"), List.of(1), cast.at()));
        } else if (namesObjectsInArray(cast)) {
            return oidsOf(cast);
        } else if (cast.operand() instanceof Term.Array array && cast.type().startsWith("_")) {
            String element = cast.type().substring(1);
            return typing.array(
                    Lists.map(array.items(), item -> cast(new Term.Cast(item, element, cast.modifiers(), cast.at()))),
                    Typing.type(cast.type()));
        } else if (CatalogBinder.namesObjects(cast.type())) {
            return binder.catalog().oidOf(cast, expr(cast.operand()));
        } else if (cast.type().equals("regproc")) {
            return binder.catalog()
                    .function("regprocin", List.of(expr(cast.operand())), cast.at())
                    .orElseThrow();
        }
        boolean toName = Typing.type(cast.type()).scalar() == Type.TEXT;
        return typing.cast(toName ? named(cast.operand()) : expr(cast.operand()), cast.type(), cast.modifiers());
    }

    private static boolean namesObjectsInArray(Term.Cast cast) {
        return cast.type().startsWith("_")
                && CatalogBinder.namesObjects(cast.type().substring(1));
    }

    /** An array such as {@code regtype[]} must be spelled out, since each name in it is a subquery. */
    private Expr oidsOf(Term.Cast cast) {
        List<Term> names = switch (cast.operand()) {
            case Term.Array array -> array.items();
            case Term.Text(String text, int at) ->
                ((SqlArray) TextFormat.parse(Type.TEXT_ARRAY, text))
                        .stream()
                                .<Term>map(name -> name == null ? new Term.Null(at) : new Term.Text((String) name, at))
                                .toList();
            default -> null;
        };
        String element = cast.type().substring(1);
        return names == null
                ? unsupported(new Term.Unsupported(
                        "a cast of a column to " + element + "[] is not supported", List.of(cast.operand()), cast.at()))
                : typing.array(
                        Lists.map(names, name -> cast(new Term.Cast(name, element, List.of(), cast.at()))),
                        Type.OID_ARRAY);
    }

    /** Clients ask the catalog about things that Cutline never has, so there it fails only if a row reaches it. */
    private Expr unsupported(Term.Unsupported term) {
        CutlineException refusal = ErrorCode.UNSUPPORTED.error(term.message());
        if (!binder.catalog().isRead()) {
            throw refusal;
        }
        // One may be an aggregate, which changes how many rows there are.
        term.operands().forEach(this::bind);
        return Exprs.raising(refusal, Type.UNKNOWN);
    }

    private Expr exprOrNull(Term term) {
        return term == null ? null : expr(term);
    }

    private Expr logic(Term.Logic logic) {
        List<Expr> args = Lists.map(
                logic.args(), arg -> typing.condition(expr(arg), logic.op().name()));
        return switch (logic.op()) {
            case AND -> Exprs.and(args);
            case OR -> Exprs.or(args);
            default -> Exprs.not(args.getFirst());
        };
    }

    private Expr isNull(Expr value, boolean negated) {
        Expr test = typing.isNull(value);
        if (!negated) {
            return test;
        }
        return test instanceof Expr.Call call
                ? new Expr.Call(Op.IS_NOT_NULL, Type.BOOLEAN, call.args())
                : Exprs.not(test);
    }

    private Expr infix(String symbol, Term left, Term right) {
        boolean rows = left instanceof Term.Row && (right instanceof Term.Row || right instanceof Term.Scalar);
        if (symbol.equals("||")) {
            return typing.operator(symbol, named(left), named(right));
        } else if (!rows || !OPPOSITES.containsKey(symbol)) {
            return typing.operator(symbol, expr(left), expr(right));
        }
        List<Expr> lefts = items(left);
        List<Expr> rights = right instanceof Term.Scalar scalar ? onlyRow(scalar) : items(right);
        List<Expr> compared = compare(symbol, lefts, rights);
        if (symbol.equals("=") || symbol.equals("<>")) {
            return symbol.equals("=") ? Exprs.and(compared) : Exprs.or(compared);
        }
        // Rows are ordered by their first pair that is not equal.
        List<Expr> equal = compare("=", lefts, rights);
        List<Expr> strict = compare(symbol.substring(0, 1), lefts, rights);
        Expr order = compared.getLast();
        for (int i = compared.size() - 2; i >= 0; i--) {
            order = Exprs.or(List.of(strict.get(i), Exprs.and(List.of(equal.get(i), order))));
        }
        return order;
    }

    /** The values of a row, or the one value of anything else. */
    private List<Expr> items(Term term) {
        return term instanceof Term.Row row ? Lists.map(row.items(), this::bind) : List.of(bind(term));
    }

    private List<Expr> compare(String symbol, List<Expr> left, List<? extends Expr> right) {
        return pairwise(left, right, (a, b) -> typing.operator(symbol, a, b));
    }

    private static List<Expr> pairwise(
            List<Expr> left, List<? extends Expr> right, BiFunction<Expr, Expr, Expr> operator) {
        if (left.size() != right.size()) {
            throw ErrorCode.SYNTAX_ERROR.error("cannot compare ", left.size(), " columns with ", right.size());
        }
        return IntStream.range(0, left.size())
                .mapToObj(i -> operator.apply(left.get(i), right.get(i)))
                .toList();
    }

    private Expr choice(Term.Case choice) {
        Expr operand = choice.operand() == null ? null : typing.resolved(expr(choice.operand()));
        List<Expr> conditions = Lists.map(
                choice.whens(),
                when -> operand == null
                        ? typing.condition(expr(when), "CASE/WHEN")
                        : typing.operator("=", operand, expr(when)));
        return typing.caseWhen(conditions, Lists.map(choice.thens(), this::expr), exprOrNull(choice.otherwise()));
    }

    private Expr scalar(Term.Scalar scalar) {
        Output output = subquery(scalar.query());
        if (output.names().size() != 1) {
            throw ErrorCode.SYNTAX_ERROR.error("subquery must return only one column");
        }

        return standIn(new Subquery.Scalar(output.rows()));
    }

    private List<Expr> onlyRow(Term.Scalar scalar) {
        Node rows = subquery(scalar.query()).rows();
        return Lists.map(
                rows.columns(),
                column -> standIn(new Subquery.Scalar(binder.workspace().project(rows, List.of(column)))));
    }

    /** A comparison holds for ALL rows unless its opposite holds for ANY. */
    private Expr quantified(Term.Quantified term) {
        String symbol = term.all() ? OPPOSITES.get(term.symbol()) : term.symbol();
        if (!OPPOSITES.containsKey(term.symbol()) || (term.left() instanceof Term.Row && !symbol.equals("="))) {
            throw SqlException.unsupported("this use of " + term.symbol() + (term.all() ? " ALL" : " ANY"), term.at());
        }
        Node rows = subquery(term.query()).rows();
        List<Expr> operands = items(term.left());
        List<Expr> comparisons = compare(symbol, operands, rows.columns());
        Expr any = standIn(new Subquery.Any(rows, comparisons, Exprs.or(Lists.map(operands, typing::isNull))));
        return term.all() ? Exprs.not(any) : any;
    }

    private Output subquery(Query query) {
        return subqueries.computeIfAbsent(query, _ -> {
            Output output = new QueryBinder(binder).query(query, scope);
            return new Output(binder.finish(output), output.names());
        });
    }

    private Expr standIn(Subquery subquery) {
        return binder.workspace().standIn(subquery);
    }

    private Expr number(String text) {
        Expr number = Typing.number(text);
        binder.step(number instanceof Expr.Literal ? 0 : STEPS_OF_HUGE_NUMBER);
        return number;
    }
}
