package io.cutline.sql.bind;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.typing.Typing;
import io.cutline.core.expr.value.Casts;
import io.cutline.core.wire.WireLevel;
import io.cutline.plan.algebra.Lists;
import io.cutline.plan.algebra.Node;
import io.cutline.plan.algebra.Subquery;
import io.cutline.plan.algebra.Terms;
import io.cutline.sql.bind.Names.Field;
import io.cutline.sql.parse.Declared;
import io.cutline.sql.parse.Query;
import io.cutline.sql.parse.SqlException;
import io.cutline.sql.parse.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds the expressions of one scope. */
final class TermBinder {
    /** Writing out a number such as 1e100000 takes milliseconds. */
    private static final int STEPS_OF_HUGE_NUMBER = 10_000;

    static final Map<String, String> OPPOSITES =
            Map.of("=", "<>", "<>", "=", "<", ">=", ">=", "<", ">", "<=", "<=", ">");

    private final Binder binder;
    private final Conversions conversions;
    private final Typing typing;
    private final Scope scope;
    private final CallBinder calls;
    private final ArrayBinder arrays;
    private final IdentityHashMap<Query, BoundSubquery> subqueries = new IdentityHashMap<>();

    TermBinder(Binder binder, Scope scope) {
        this.binder = binder;
        this.conversions = new Conversions(binder);
        this.typing = binder.typing();
        this.scope = scope;
        this.calls = new CallBinder(binder, scope, this);
        this.arrays = new ArrayBinder(binder, this);
    }

    Expr bind(Term term) {
        return withNow(expr(term));
    }

    /** A column of the statement's result. */
    Expr forClient(Term term) {
        return withNow(field(term).value());
    }

    /** The call of a function in FROM, which may give a set. */
    Expr tableFunction(Term.Call call) {
        return withNow(Binder.at(call.at(), () -> calls.valueOrSet(call)));
    }

    /** What does not read the time stays the same object, for {@link WrittenCalls}. */
    @SuppressWarnings("ReferenceEquality")
    Expr withNow(Expr value) {
        // Typing may use one operand twice, and every later walk would pay for each use.
        binder.step();
        if (!(value instanceof Expr.Call call)) {
            return value;
        } else if (call.op() == Op.NOW) {
            return typing.coerce(binder.now(), call.type());
        }
        List<Expr> args = new ArrayList<>(call.args().size());
        boolean changed = false;
        for (Expr arg : call.args()) {
            args.add(withNow(arg));
            changed |= args.getLast() != arg;
        }
        return changed ? new Expr.Call(call.op(), call.type(), args) : call;
    }

    /** The term must have been bound. */
    ObjectType objectOf(Term term) {
        return switch (term) {
            case Term.Cast cast
            when cast.type().startsWith("_") ->
                ObjectType.named(cast.type())
                        .withPlacesOf(placesOf(cast.operand()).asArray());
            case Term.Cast cast -> ObjectType.named(cast.type());
            case Term.Infix joined
            when joined.symbol().equals("||") ->
                ObjectType.common(Stream.of(joined.left(), joined.right()).map(this::placesOf))
                        .orFromOne();
            case Term.Name name -> scope.column(name).object();
            case Term.Parameter parameter when parameter.declared() == Declared.OID -> ObjectType.OID;
            case Term.Scalar scalar -> subquery(scalar.query()).objects().getFirst();
            case Term.Case choice -> objectAmong(outcomes(choice));
            case Term.Call call -> calls.objectOf(call);
            case Term.Array array -> objectAmong(array.items()).inArray();
            case Term.ArrayOfRows array ->
                subquery(array.query()).objects().getFirst().inArray();
            case Term.Subscript subscript -> objectOf(subscript.array()).inArray();
            default -> ObjectType.NONE;
        };
    }

    /** Says only where its places begin. */
    ObjectType placesOf(Term array) {
        return binder.catalog().hasGivenVector() ? ObjectType.NONE.withPlacesOf(objectOf(array)) : ObjectType.NONE;
    }

    /** Of an array that is put together from these arrays and elements. */
    ObjectType objectJoining(List<Term> parts) {
        ObjectType common = objectAmong(parts);
        return common.inArray().withPlacesOf(common).orFromOne();
    }

    ObjectType objectAmong(List<Term> choices) {
        ObjectType common = ObjectType.common(
                choices.stream().filter(term -> !isUntyped(term)).map(this::objectOf));
        return choices.stream().anyMatch(term -> isUntyped(term) && !(term instanceof Term.Null))
                ? common.orFromOne()
                : common;
    }

    private static boolean isUntyped(Term term) {
        return term instanceof Term.Null
                || term instanceof Term.Text
                || (term instanceof Term.Parameter parameter && parameter.declared() != Declared.OID);
    }

    /** Terms that must have one type. */
    List<Expr> alike(List<Term> terms) {
        List<Field> fields = Lists.map(terms, this::field);
        return alike(terms, fields, fields);
    }

    /** @param inOrder the fields as PostgreSQL goes through them for their type */
    private List<Expr> alike(List<Term> terms, List<Field> fields, List<Field> inOrder) {
        ObjectType object =
                fields.stream().anyMatch(field -> field.value().type().isArray())
                        ? ObjectType.NONE
                        : objectAmong(terms);
        return Lists.map(
                fields,
                field -> binder.catalog()
                        .among(
                                object,
                                field.with(conversions.among(field, inOrder)),
                                terms.getFirst().at()));
    }

    private List<Field> fields(List<Term> terms, List<Expr> values) {
        return IntStream.range(0, terms.size())
                .mapToObj(i -> new Field("", values.get(i), objectOf(terms.get(i))))
                .toList();
    }

    /** Its value must pass through {@link Conversions}. */
    Field field(Term term) {
        if (term instanceof Term.Parameter parameter) {
            return new Field("", typing.param(parameter.index()), objectOf(term), false, parameter.declared());
        }
        return new Field("", expr(term), objectOf(term));
    }

    Expr converted(Term term) {
        return term == null ? null : conversions.converted(field(term));
    }

    /** The terms must have been bound. */
    void requireNoOid(String operation, List<Term> operands) {
        if (operands.stream().anyMatch(term -> objectOf(term).isOid())) {
            throw ErrorCode.UNDEFINED_FUNCTION.error(operation, " does not exist for an oid");
        }
    }

    /** A term that is about to become text. */
    Expr named(Term term) {
        return named(term, converted(term));
    }

    Expr named(Term term, Expr value) {
        if (term instanceof Term.Call call && call.name().equals("pg_typeof")) {
            // GROUP BY would not find its key in the subquery that looks up a name.
            Term asked = call.args().getFirst();
            return Terms.onlyIf(
                    Exprs.not(Terms.isNull(value)), new Expr.Literal(Type.TEXT, typeName(asked, expr(asked))));
        }
        ObjectType object = objectOf(term);
        return object.isObject() ? binder.catalog().shown(object, withNow(value), term.at()) : value;
    }

    /** A value that is about to become one text. PostgreSQL writes a vector with spaces, and an array with its bounds unless they begin at 1. */
    Expr whole(Term term, Expr value) {
        return switch (placesOf(term).firstPlace()) {
            case ONE -> value;
            case ZERO_OF_A_VECTOR -> typing.function("array_to_string", List.of(value, Typing.string(" ")));
            case ZERO, EITHER ->
                unsupported(new Term.Unsupported(
                        "the text of an array that is made of a vector, such as indkey, is not supported",
                        List.of(),
                        term.at()));
        };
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
                            case Term.Collated collated -> label(collated.operand());
                            case Term.Case _ -> "case";
                            default -> "?column?";
                        });
    }

    private Optional<String> ownName(Term term) {
        return switch (term) {
            case Term.Name name -> Optional.of(scope.column(name).name());
            case Term.Call call -> Optional.of(call.name().substring(call.name().lastIndexOf('.') + 1));
            case Term.Array _, Term.ArrayOfRows _ -> Optional.of("array");
            case Term.Subscript subscript -> ownName(subscript.array());
            case Term.Cast cast -> ownName(cast.operand());
            case Term.Collated collated -> ownName(collated.operand());
            case Term.Case choice -> ownName(choice.otherwise());
            case Term.Exists _ -> Optional.of("exists");
            case Term.Scalar scalar ->
                Optional.of(subquery(scalar.query()).names().getFirst());
            case null, default -> Optional.empty();
        };
    }

    Expr expr(Term term) {
        Grouping groups = scope.aggregates();
        Expr value = binder.views().level().checked(built(term));
        return groups != null && groups.hasSets() ? groups.written().add(withNow(value)) : value;
    }

    private Expr built(Term term) {
        binder.step();
        return Binder.at(term.at(), () -> switch (term) {
            case Term.Name name -> column(name);
            case Term.Numeral numeral -> number(numeral.text());
            case Term.Text text -> Typing.string(text.value());
            case Term.Truth truth -> truth.value() ? Expr.TRUE : Expr.FALSE;
            case Term.Null _ -> Typing.nullLiteral();
            case Term.Parameter parameter -> conversions.kept(field(parameter));
            case Term.Logic logic -> logic(logic);
            // PostgreSQL, too, makes NOT IN of IN where it has a subquery.
            case Term.Negated(Term test, int _) ->
                Exprs.not(test instanceof Term.Quantified ? expr(test) : built(test));
            case Term.Infix infix -> infix(infix.symbol(), infix.left(), infix.right());
            case Term.Prefix prefix -> prefix(prefix);
            case Term.IsNull test ->
                Exprs.and(Lists.map(items(test.operand()), item -> isNull(item.value(), test.negated())));
            case Term.IsTruth test ->
                Exprs.compare(
                        Op.NOT_DISTINCT,
                        typing.condition(expr(test.operand()), "IS TRUE"),
                        new Expr.Literal(Type.BOOLEAN, test.value()));
            case Term.NotDistinct test ->
                Exprs.and(pairwise(items(test.left()), items(test.right()), typing::notDistinct));
            case Term.In in -> in(in);
            case Term.Like like ->
                typing.like(
                        field(like.value()).value(),
                        converted(like.pattern()),
                        converted(like.escape()),
                        like.ignoreCase());
            case Term.Case choice -> choice(choice);
            case Term.Cast cast -> cast(cast);
            case Term.Collated collated -> collated(expr(collated.operand()), collated.isAscii());
            case Term.Call call -> calls.value(call);
            case Term.Array array -> arrays.of(array.items());
            case Term.ArrayOfRows array -> arrays.of(subquery(array.query()));
            case Term.Subscript subscript ->
                typing.subscript(
                        expr(subscript.array()),
                        Lists.map(subscript.places(), place -> placeIn(subscript.array(), expr(place))));
            case Term.Elementwise test -> arrays.elementwise(test);
            case Term.GroupingSets _ -> throw new IllegalStateException("grouping sets stand only in GROUP BY");
            case Term.Scalar scalar -> scalar(scalar);
            case Term.Exists exists -> {
                Node rows = subquery(exists.query()).rows();
                binder.workspace().noteExists(rows);
                yield standIn(new Subquery.Exists(rows));
            }
            case Term.Quantified quantified -> quantified(quantified);
            case Term.Unsupported missing -> unsupported(missing);
            case Term.Star _, Term.Row _ -> throw SqlException.unsupported("a whole row as a value", term.at());
        });
    }

    private Expr prefix(Term.Prefix prefix) {
        Expr value = typing.prefix(prefix.symbol(), expr(prefix.operand()));
        requireNoOid("operator " + prefix.symbol(), List.of(prefix.operand()));
        return value;
    }

    private Expr in(Term.In in) {
        if (in.value() instanceof Term.Row) {
            return Exprs.or(Lists.map(in.list(), row -> infix("=", in.value(), row)));
        }
        List<Term> terms = Lists.concat(List.of(in.value()), in.list());
        List<Field> fields = new ArrayList<>();
        List<List<Expr>> named = new ArrayList<>();
        for (Term term : terms) {
            int namedBefore = binder.namedSoFar();
            fields.add(field(term));
            named.add(binder.namedSince(namedBefore));
        }
        // Items that read a column have no say in the list's type.
        List<Field> typed = fields.subList(0, 1);
        // A list of one is a plain comparison, which is of oids.
        List<Expr> values = in.list().size() > 1
                ? alike(terms, Lists.map(fields, TermBinder::listed), typed)
                : comparable(fields.getFirst(), fields.getLast());
        // To PostgreSQL an outer query's column is as a constant here, and so is a subquery that names none of this
        // query's.
        BitSet own = scope.names().variables();
        return typing.in(
                values.getFirst(),
                values.subList(1, values.size()),
                item -> !Terms.variables(named.get(item + 1)).intersects(own));
    }

    /** An item of a list after IN. A {@code varchar} there goes no further than the test. */
    private static Field listed(Field item) {
        return item.declared() == Declared.VARCHAR ? new Field("", item.value(), item.object()) : item;
    }

    String typeName(Term term, Expr value) {
        ObjectType object = objectOf(term);
        if (value.type() == Type.TEXT && binder.hasOtherText()) {
            throw ErrorCode.UNSUPPORTED.error("pg_typeof of text that may be a varchar or a name is not supported");
        }
        return object.isOid() ? object.sqlName() : value.type().sqlName();
    }

    Expr cast(Term.Cast cast) {
        if (cast.type().endsWith("bpchar")
                && cast.modifiers().isEmpty()
                && binder.catalog().isRead()) {
            // The catalog's codes of one letter are text.
            return cast(new Term.Cast(cast.operand(), cast.type().replace("bpchar", "varchar"), List.of(1), cast.at()));
        } else if (cast.type().startsWith("_")) {
            return arrays.cast(cast);
        } else if (objectOf(cast).isObject()) {
            return castToObject(cast);
        } else if (Typing.type(cast.type()) == Type.TEXT) {
            if (!cast.type().equals("text")) {
                binder.noteOtherText();
            }
            return typing.cast(whole(cast.operand(), named(cast.operand())), cast.type(), cast.modifiers());
        }
        Field operand = field(cast.operand());
        return operand.object().isOid() || objectOf(cast).isOid()
                ? binder.catalog().cast(operand, cast)
                : typing.cast(conversions.converted(operand), cast.type(), cast.modifiers());
    }

    private Expr castToObject(Term.Cast cast) {
        binder.views().level().requireName(cast.type());
        Expr value = bind(cast.operand());
        ObjectType from = objectOf(cast.operand());
        if (scope.aggregates() != null
                && from.kind() != objectOf(cast).kind()
                && value.type().isInteger()) {
            value = scope.aggregates().castTo(objectOf(cast), value);
        }
        return binder.catalog().cast(new Field("", value, from), cast);
    }

    private Expr collated(Expr text, boolean isAscii) {
        if (text.type() != Type.TEXT && text.type() != Type.UNKNOWN) {
            throw ErrorCode.DATATYPE_MISMATCH.error(
                    "collations are not supported by type ", text.type().sqlName());
        }
        return isAscii ? typing.inAscii(text) : text;
    }

    /** Clients ask the catalog about things that Cutline never has, so there it fails only if a row reaches it. */
    Expr unsupported(Term.Unsupported term) {
        CutlineException refusal = ErrorCode.UNSUPPORTED.error(term.message());
        if (!binder.catalog().isRead()) {
            throw refusal;
        }
        // One may be an aggregate, which changes how many rows there are.
        term.operands().forEach(this::bind);
        return Exprs.raising(refusal, Type.UNKNOWN);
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
            return append(left, right);
        } else if (!OPPOSITES.containsKey(symbol)) {
            Field first = field(left);
            Field second = field(right);
            List<Type> types = List.of(first.value().type(), second.value().type());
            if ((symbol.equals("+") && types.containsAll(List.of(Type.TIME, Type.UNKNOWN)))
                    || ((symbol.equals("%") || symbol.equals("<->"))
                            && types.stream().allMatch(Type.UNKNOWN::equals))) {
                binder.views().level().require(10, "the operator " + symbol + " on this untyped literal");
            }
            if ((symbol.equals("%") || symbol.equals("<->"))
                    && (first.value().type() == Type.TEXT
                            || second.value().type() == Type.TEXT
                            || (first.value().type() == Type.UNKNOWN
                                    && second.value().type() == Type.UNKNOWN))) {
                return bySimilarity(symbol, conversions.converted(first), conversions.converted(second));
            }
            // A pattern is matched against the padding too.
            Expr value = typing.operator(
                    symbol,
                    symbol.contains("~") ? first.value() : conversions.converted(first),
                    conversions.converted(second));
            if (!first.value().type().isArray() && !second.value().type().isArray()) {
                requireNoOid("operator " + symbol, List.of(left, right));
            }
            return value;
        } else if (!rows) {
            return compare(symbol, List.of(field(left)), List.of(field(right))).getFirst();
        }
        List<Field> lefts = items(left);
        List<Field> rights = right instanceof Term.Scalar scalar ? onlyRow(scalar) : items(right);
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

    /** As the engine counts. The greatest integer stands for the end of a slice. */
    private Expr placeIn(Term array, Expr place) {
        boolean isEnd = place instanceof Expr.Literal literal
                && Long.valueOf(Integer.MAX_VALUE).equals(literal.value());
        return placesOf(array).countsFromZero() && !isEnd ? typing.operator("+", place, Typing.number("1")) : place;
    }

    private Expr column(Term.Name name) {
        Field field = scope.column(name);
        if (!WireLevel.allows(10) && scope.isWholeRow(name)) {
            binder.views().level().require(10, "a function's whole row");
        }
        return binder.name(field.value());
    }

    /** A value by which rows are ordered or grouped. */
    Expr key(Term term) {
        Supplier<Expr> binding = () -> typing.resolved(bind(term));
        return scope.aggregates() == null
                ? binding.get()
                : scope.aggregates().randoms().key(binding);
    }

    /** The operators of {@code pg_trgm}. */
    private Expr bySimilarity(String symbol, Expr left, Expr right) {
        Expr similarity = typing.function("similarity", List.of(left, right));
        return symbol.equals("%")
                ? typing.operator(
                        ">=", similarity, typing.coerce(binder.setting("pg_trgm.similarity_threshold"), Type.DOUBLE))
                : typing.operator("-", typing.coerce(Typing.number("1"), Type.REAL), similarity);
    }

    /** One side must be text before any object is named. */
    private Expr append(Term left, Term right) {
        List<Term> terms = List.of(left, right);
        List<Field> sides = fields(terms, Lists.map(terms, this::named));
        if (sides.stream()
                .allMatch(side ->
                        side.object().isOid() || !Casts.isImplicit(side.value().type(), Type.TEXT))) {
            if (sides.stream()
                    .anyMatch(side ->
                            side.value().type().isArray() && side.object().isOid())) {
                throw SqlException.unsupported("|| of an array of objects, such as a regtype[],", left.at());
            }
            requireNoOid("operator ||", terms);
        }
        return typing.operator("||", sides.getFirst().value(), sides.getLast().value());
    }

    /** The values of a row, or the one value of anything else. */
    private List<Field> items(Term term) {
        List<Term> terms = term instanceof Term.Row row ? row.items() : List.of(term);
        return Lists.map(Lists.map(terms, this::field), item -> item.with(withNow(item.value())));
    }

    List<Expr> comparable(Field left, Field right) {
        return List.of(
                binder.catalog().beside(right.object(), left.with(conversions.compared(left, right))),
                binder.catalog().beside(left.object(), right.with(conversions.compared(right, left))));
    }

    private List<Expr> compare(String symbol, List<Field> left, List<Field> right) {
        return pairwise(left, right, (a, b) -> typing.operator(symbol, a, b));
    }

    private List<Expr> pairwise(List<Field> left, List<Field> right, BiFunction<Expr, Expr, Expr> operator) {
        if (left.size() != right.size()) {
            throw ErrorCode.SYNTAX_ERROR.error("cannot compare ", left.size(), " columns with ", right.size());
        }
        return IntStream.range(0, left.size())
                .mapToObj(i -> comparable(left.get(i), right.get(i)))
                .map(pair -> operator.apply(pair.getFirst(), pair.getLast()))
                .toList();
    }

    private Expr choice(Term.Case choice) {
        Field given = choice.operand() == null ? null : field(choice.operand());
        Field operand = given == null ? null : given.with(typing.resolved(given.value()));
        List<Expr> conditions = Lists.map(
                choice.whens(),
                when -> operand == null
                        ? typing.condition(expr(when), "CASE/WHEN")
                        : compare("=", List.of(operand), List.of(field(when))).getFirst());
        List<Field> fields = Lists.map(outcomes(choice), this::field);
        List<Expr> outcomes = alike(outcomes(choice), fields, fields.reversed());
        return typing.caseWhen(conditions, outcomes.subList(0, conditions.size()), outcomes.getLast());
    }

    /** What each WHEN gives, and then the ELSE. */
    private static List<Term> outcomes(Term.Case choice) {
        return Lists.concat(
                choice.thens(), List.of(choice.otherwise() == null ? new Term.Null(choice.at()) : choice.otherwise()));
    }

    private Expr scalar(Term.Scalar scalar) {
        Output output = subquery(scalar.query());
        if (output.names().size() != 1) {
            throw ErrorCode.SYNTAX_ERROR.error("subquery must return only one column");
        }

        return standIn(new Subquery.Scalar(output.rows(), 0));
    }

    private List<Field> onlyRow(Term.Scalar scalar) {
        Output output = subquery(scalar.query());
        return IntStream.range(0, output.names().size())
                .mapToObj(column -> new Field(
                        "",
                        standIn(new Subquery.Scalar(output.rows(), column)),
                        output.objects().get(column)))
                .toList();
    }

    /** A comparison holds for ALL rows unless its opposite holds for ANY. */
    private Expr quantified(Term.Quantified term) {
        String symbol = term.all() ? OPPOSITES.get(term.symbol()) : term.symbol();
        if (!OPPOSITES.containsKey(term.symbol()) || (term.left() instanceof Term.Row && !symbol.equals("="))) {
            throw SqlException.unsupported("this use of " + term.symbol() + (term.all() ? " ALL" : " ANY"), term.at());
        }
        Output output = subquery(term.query());
        List<Field> operands = items(term.left());
        List<Expr> comparisons = compare(symbol, operands, QueryBinder.fields(output));
        Expr outerNull = Exprs.or(Lists.map(operands, operand -> typing.isNull(operand.value())));
        Expr any = standIn(new Subquery.Any(output.rows(), comparisons, outerNull));
        return term.all() ? Exprs.not(any) : any;
    }

    private record BoundSubquery(Output output, List<Expr> named) {}

    /** It is bound once, but names its columns wherever it is written. */
    Output subquery(Query query) {
        BoundSubquery bound = subqueries.get(query);
        if (bound != null) {
            bound.named().forEach(binder::name);
            return bound.output();
        }
        int namedBefore = binder.namedSoFar();
        Output output = binder.finish(new QueryBinder(binder).query(query, scope));
        subqueries.put(query, new BoundSubquery(output, binder.namedSince(namedBefore)));
        return output;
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
