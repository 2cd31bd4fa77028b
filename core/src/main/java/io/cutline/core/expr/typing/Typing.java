package io.cutline.core.expr.typing;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.SortKey;
import io.cutline.core.expr.eval.Folding;
import io.cutline.core.expr.value.Casts;
import io.cutline.core.expr.value.DigitCount;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.core.expr.value.Zone;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Builds one statement's typed expressions, adding the casts that PostgreSQL would.
 *
 * <p>A string literal, a NULL and an undeclared parameter start as {@link Type#UNKNOWN}, and take a type from their
 * first use. Whatever has no use that gives it one must pass through {@link #resolved}.
 */
public final class Typing {
    /** An aggregate, with its arguments cast to the types that it takes, and an order as in {@link AggregateCall}. */
    public record Aggregate(AggregateCall.Kind kind, Type type, List<Expr> args, List<SortKey> order) {
        public Aggregate(AggregateCall.Kind kind, Type type, List<Expr> args) {
            this(kind, type, args, List.of());
        }
    }

    private static final int LONGEST_READ_EARLY = 4096;
    private static final Set<String> JSON_OPERATORS = Set.of("->", "->>", "#>", "#>>");

    /** These are functions of the array that {@code array_agg} gathers. */
    private static final Set<String> GATHERING =
            Set.of("string_agg", "percentile_cont", "percentile_disc", "mode", "json_agg", "jsonb_agg");

    private final List<Type> params;
    private final SessionZone zone;
    private final Collations collations = new Collations();

    /**
     * @param declaredParams the types that the client gave, with UNKNOWN for those to infer
     * @param zone the session's
     */
    public Typing(List<Type> declaredParams, Zone zone) {
        this.params = new ArrayList<>(declaredParams);
        this.zone = new SessionZone(zone);
    }

    public static Expr string(String text) {
        return new Expr.Literal(Type.UNKNOWN, text);
    }

    /** Whether a string is an array or a jsonb so long that it is left for the query to read, whose memory is charged. */
    public static boolean isReadLate(Type type, String text) {
        return DigitCount.bytesToRead(type, text.length()) > 0 && text.length() > LONGEST_READ_EARLY;
    }

    public static Expr nullLiteral() {
        return new Expr.Literal(Type.UNKNOWN, null);
    }

    /** An integer, a bigint or a numeric: the first that holds it. The text may have a sign. */
    public static Expr number(String text) {
        BigDecimal value = (BigDecimal) TextFormat.parse(Type.NUMERIC, text);
        int bits = value.unscaledValue().bitLength();
        if (bits >= Long.SIZE || text.chars().anyMatch(c -> c == '.' || c == 'e' || c == 'E')) {
            return Folding.ofText(text, Type.NUMERIC, value);
        }
        return new Expr.Literal(bits < Integer.SIZE ? Type.INTEGER : Type.BIGINT, value.longValue());
    }

    public static Type type(String name) {
        return Coercion.named(name);
    }

    public static boolean isAggregate(String name) {
        return Builtins.AGGREGATES.has(name) || GATHERING.contains(name);
    }

    /** The parameter at this position, counted from 0. */
    public Expr param(int index) {
        while (params.size() <= index) {
            params.add(Type.UNKNOWN);
        }
        return new Expr.Param(index, params.get(index));
    }

    /** The parameters' types, once the whole statement is bound. */
    public List<Type> parameterTypes() {
        int untyped = params.indexOf(Type.UNKNOWN);
        if (untyped >= 0) {
            throw ErrorCode.INDETERMINATE_TYPE.error("could not determine data type of parameter $", untyped + 1);
        }
        return List.copyOf(params);
    }

    /** Whether the statement's expressions hold only in the session's time zone, once it is bound. */
    public boolean usesZone() {
        return zone.isUsed();
    }

    /** For a view, whose literals mean the instants that they did to its author. All else goes by the session's zone. */
    public <T> T readingLiteralsIn(Zone written, Supplier<T> work) {
        return zone.readingLiteralsIn(written, work);
    }

    /** An explicit cast. The modifiers are those of {@code numeric(p, s)} or {@code varchar(n)}. */
    public Expr cast(Expr expr, String typeName, List<Integer> modifiers) {
        Expr value = Coercion.constrain(coerce(expr, type(typeName)), typeName, modifiers);
        return switch (typeName) {
            case "name" ->
                refusedIf(
                        operator(">", function("octet_length", List.of(value)), number("63")),
                        value,
                        "a name of more than 63 bytes is not supported: cast to text");
            case "oid" ->
                refusedIf(
                        Exprs.or(
                                List.of(operator("<", value, number("0")), operator(">", value, number("4294967295")))),
                        value,
                        "an oid below 0 or above 4294967295 is not supported: cast to bigint");
            default -> value;
        };
    }

    /** For a type that stands for a narrower one of PostgreSQL's, which would shorten or wrap what does not fit. */
    private Expr refusedIf(Expr tooLarge, Expr value, String message) {
        Expr refusal = Exprs.raising(ErrorCode.UNSUPPORTED.error(message), value.type());
        return caseWhen(List.of(tooLarge), List.of(refusal), value);
    }

    /** Converts to a type that the context has chosen. */
    public Expr coerce(Expr expr, Type type) {
        if (expr instanceof Expr.Param param && param.type() == Type.UNKNOWN) {
            if (params.get(param.index()) == Type.UNKNOWN) {
                params.set(param.index(), type);
            }
            return zone.convert(param(param.index()), type);
        }
        return zone.convert(expr, type);
    }

    /** For whatever sorts, groups or compares values. */
    public static void requireComparable(Type type) {
        if (type == Type.JSONB) {
            throw ErrorCode.UNSUPPORTED.error("comparing, sorting or grouping jsonb is not supported: use ->> or @>");
        }
    }

    /** Takes what still has no type for text. */
    public Expr resolved(Expr expr) {
        return expr.type() == Type.UNKNOWN ? coerce(expr, Type.TEXT) : expr;
    }

    /** Requires a boolean. The context names the clause or operator in the error. */
    public Expr condition(Expr expr, String context) {
        if (!Casts.isImplicit(expr.type(), Type.BOOLEAN)) {
            throw ErrorCode.DATATYPE_MISMATCH.error(
                    "argument of ",
                    context,
                    " must be type boolean, not type ",
                    expr.type().sqlName());
        }
        return coerce(expr, Type.BOOLEAN);
    }

    /** The type for the branches of a CASE, a UNION or the like. */
    public Type commonType(List<Expr> exprs, String context) {
        return findCommonType(exprs)
                .orElseThrow(() -> ErrorCode.DATATYPE_MISMATCH.error(
                        context,
                        " types ",
                        types(exprs).stream().distinct().map(Type::sqlName).collect(Collectors.joining(" and ")),
                        " cannot be matched"));
    }

    private static Optional<Type> findCommonType(List<Expr> exprs) {
        Optional<Type> common = Optional.of(Type.UNKNOWN);
        for (Expr expr : exprs) {
            common = common.flatMap(known -> Coercion.wider(known, expr.type()));
        }
        return common.map(type -> type == Type.UNKNOWN ? Type.TEXT : type);
    }

    public Expr prefix(String symbol, Expr operand) {
        return build(Builtins.OPERATORS.choose(symbol, List.of(operand.type())), List.of(operand));
    }

    public Expr operator(String symbol, Expr left, Expr right) {
        if (left.type() == Type.TEXT && JSON_OPERATORS.contains(symbol)) {
            // So that they take _source as it is.
            return operator(symbol, coerce(left, Type.JSON), right);
        } else if (symbol.equals("||")
                && (left.type() == Type.JSONB || right.type() == Type.JSONB)
                && left.type() != Type.TEXT
                && right.type() != Type.TEXT) {
            throw ErrorCode.UNSUPPORTED.error("the operator || is not supported for jsonb");
        } else if (symbol.equals("||")
                && (isText(left) || isText(right))
                && !left.type().isArray()
                && !right.type().isArray()) {
            return Exprs.call(Op.APPEND, Type.TEXT, coerce(left, Type.TEXT), coerce(right, Type.TEXT));
        }
        Expr call = build(chooseOperator(symbol, left, right), List.of(left, right));
        return call instanceof Expr.Call built && built.op().isComparison() ? foldIfConstant(built) : call;
    }

    /** What reads a column must stay as it was written, until GROUP BY has found its keys and each aggregate its query. */
    private static Expr foldIfConstant(Expr.Call call) {
        return call.args().stream().allMatch(Expr.Literal.class::isInstance) ? Folding.foldRoot(call) : call;
    }

    private static boolean isText(Expr expr) {
        return Casts.isImplicit(expr.type(), Type.TEXT);
    }

    /** An operand with no type is first taken to have the other's. */
    private static Signature<Builtins.Form> chooseOperator(String symbol, Expr left, Expr right) {
        Type leftType = left.type() == Type.UNKNOWN ? right.type() : left.type();
        Type rightType = right.type() == Type.UNKNOWN ? left.type() : right.type();
        if (leftType != rightType
                && leftType.isNumber()
                && rightType.isNumber()
                && (leftType == Type.REAL || rightType == Type.REAL)) {
            // PostgreSQL has operators between a real and a double, and prefers those.
            return Builtins.OPERATORS.choose(symbol, List.of(Type.DOUBLE, Type.DOUBLE));
        }
        return Builtins.OPERATORS
                .exact(symbol, List.of(leftType, rightType))
                .orElseGet(() -> Builtins.OPERATORS.choose(symbol, List.of(left.type(), right.type())));
    }

    /** @param name in lower case; for {@code extract} the first argument is the field, as a string */
    public Expr function(String name, List<Expr> args) {
        return switch (name) {
            case "coalesce", "greatest", "least" -> {
                requireArgs(name, !args.isEmpty());
                Op op = Op.valueOf(name.toUpperCase(Locale.ROOT));
                Type type = commonType(args, op.name());
                if (op != Op.COALESCE) {
                    requireComparable(type);
                }
                yield new Expr.Call(op, type, coerceAll(args, type));
            }
            case "nullif" -> {
                requireArgs(name, args.size() == 2);
                yield nullIf(args.get(0), args.get(1));
            }
            case "concat", "concat_ws" -> {
                requireArgs(name, name.equals("concat") ? !args.isEmpty() : args.size() > 1 && isText(args.get(0)));
                yield new Expr.Call(
                        Op.valueOf(name.toUpperCase(Locale.ROOT)),
                        Type.TEXT,
                        args.stream()
                                .map(arg -> arg.type().scalar() == Type.TIMESTAMPTZ
                                        ? coerce(arg, Type.TEXT)
                                        : resolved(arg))
                                .toList());
            }
            case "date", "text", "bool", "int2", "int4", "int8", "float4", "float8" -> {
                requireArgs(name, args.size() == 1);
                // Only a literal is read as the result's type. A parameter gets the type that the function prefers.
                Expr arg = args.getFirst();
                boolean open = name.equals("date") && arg instanceof Expr.Param && arg.type() == Type.UNKNOWN;
                yield coerce(open ? coerce(arg, Type.TIMESTAMPTZ) : arg, type(name));
            }
            case "localtime" -> coerce(function("now", args), Type.TIME);
            case "age" -> {
                List<Expr> both =
                        args.size() == 1 ? List.of(function("current_date", List.of()), args.getFirst()) : args;
                yield build(Builtins.FUNCTIONS.choose(name, types(both)), both);
            }
            default -> build(Builtins.FUNCTIONS.choose(name, types(args)), args);
        };
    }

    private static void requireArgs(String name, boolean fitting) {
        if (!fitting) {
            throw ErrorCode.UNDEFINED_FUNCTION.error("function ", name, " does not take these arguments");
        }
    }

    /** PostgreSQL compares integers of two sizes, and times of two types, uncast, so there the first keeps its type. */
    private Expr nullIf(Expr value, Expr other) {
        Type compared = chooseOperator("=", value, other).params().getFirst();
        if (compared == Type.TIMESTAMPTZ && value.type() != compared && value.type() != Type.UNKNOWN) {
            // A cast there and back would change a time that the zone's clocks skipped.
            return caseWhen(List.of(operator("=", value, other)), List.of(nullLiteral()), value);
        }
        Expr call = new Expr.Call(Op.NULLIF, compared, coerceAll(List.of(value, other), compared));
        boolean uncast = value.type() != Type.UNKNOWN
                && (compared.isInteger() || compared.isTimestamp() || value.type() == Type.REAL);
        return uncast ? coerce(call, value.type()) : call;
    }

    /** No arguments mean {@code count(*)}. */
    public Aggregate aggregate(String name, List<Expr> args) {
        if (name.equals("array_agg") && args.size() == 1 && args.getFirst().type() != Type.UNKNOWN) {
            return new Aggregate(
                    AggregateCall.Kind.ARRAY_AGG, args.getFirst().type().array(), args);
        }
        Signature<AggregateCall.Kind> form = Builtins.AGGREGATES.choose(name, types(args));
        return new Aggregate(form.meaning(), form.result(), coerceEach(args, form.params()));
    }

    /** Items that read no column share one type with the value if they can. The others are compared one by one. */
    public Expr in(Expr value, List<Expr> list) {
        return in(value, list, item -> !readsColumn(list.get(item)));
    }

    /** @param sharesType says which items, by their places, get one type with the value if they can */
    public Expr in(Expr value, List<Expr> list, IntPredicate sharesType) {
        List<Expr> alike = new ArrayList<>(List.of(value));
        List<Expr> others = new ArrayList<>();
        for (int i = 0; i < list.size(); i++) {
            (sharesType.test(i) ? alike : others).add(list.get(i));
        }
        Optional<Type> type = alike.size() > 2 ? findCommonType(alike) : Optional.empty();
        List<Expr> tests = new ArrayList<>();
        type.ifPresent(common -> tests.addAll(among(comparable(alike, common))));
        (type.isPresent() ? others : list).forEach(item -> tests.add(operator("=", value, item)));
        return Exprs.or(tests);
    }

    /** Only the items become the list's type. The value is then compared with them as by {@code =}, which rounds nothing to a real. */
    private List<Expr> comparable(List<Expr> valueAndItems, Type ofList) {
        requireComparable(ofList);
        List<Expr> alike = new ArrayList<>(valueAndItems.subList(0, 1));
        alike.addAll(coerceAll(valueAndItems.subList(1, valueAndItems.size()), ofList));
        Type ofValue = alike.getFirst().type();
        return coerceAll(alike, ofList == Type.REAL && ofValue != ofList && ofValue.isNumber() ? Type.DOUBLE : ofList);
    }

    /** Tests for the first of these being one of the rest, which have its type. */
    private List<Expr> among(List<Expr> alike) {
        List<Expr> constants = new ArrayList<>(alike.subList(0, 1));
        List<Expr> tests = new ArrayList<>();
        for (Expr item : alike.subList(1, alike.size())) {
            if (readsColumn(item)) {
                tests.add(operator("=", alike.getFirst(), item));
            } else {
                constants.add(item);
            }
        }
        if (constants.size() > 2) {
            tests.addFirst(foldIfConstant(new Expr.Call(Op.IN, Type.BOOLEAN, constants)));
        } else if (constants.size() == 2) {
            tests.addFirst(operator("=", constants.getFirst(), constants.getLast()));
        }
        return tests;
    }

    private static boolean readsColumn(Expr item) {
        return Exprs.anyMatch(item, Expr.Ref.class::isInstance);
    }

    /** {@code ARRAY[...]}. */
    public Expr array(List<Expr> items) {
        if (items.isEmpty()) {
            throw ErrorCode.INDETERMINATE_TYPE.error("cannot determine type of empty array");
        }
        return array(items, commonType(items, "ARRAY").array());
    }

    /** {@code ARRAY[...]} directly under a cast, which then applies to each item. */
    public Expr array(List<Expr> items, Type type) {
        items.stream().map(Expr::type).filter(Type::isArray).forEach(Type::array);
        return Folding.foldRoot(new Expr.Call(Op.ARRAY, type, coerceAll(items, type.scalar())));
    }

    /** One element, or with two places a slice. */
    public Expr subscript(Expr array, List<Expr> places) {
        if (!array.type().isArray()) {
            throw ErrorCode.DATATYPE_MISMATCH.error(
                    "cannot subscript type ", array.type().sqlName(), " because it does not support subscripting");
        }
        if (!places.stream().allMatch(place -> place.type().isNumber() || place.type() == Type.UNKNOWN)) {
            throw ErrorCode.DATATYPE_MISMATCH.error("array subscript must have type integer");
        }
        List<Expr> args = new ArrayList<>(List.of(array));
        args.addAll(coerceAll(places, Type.INTEGER));
        return places.size() == 1
                ? new Expr.Call(Op.SUBSCRIPT, array.type().scalar(), args)
                : new Expr.Call(Op.SLICE, array.type(), args);
    }

    /** @param symbol a comparison, or an operator of LIKE or of regular expressions */
    public Expr any(String symbol, Expr value, Expr array) {
        if (!array.type().isArray() && array.type() != Type.UNKNOWN) {
            throw ErrorCode.WRONG_OBJECT_TYPE.error("op ANY/ALL (array) requires array on right side");
        }
        Type type = chooseOperator(symbol, value, new Expr.Literal(array.type().scalar(), null))
                .params()
                .getFirst();
        Expr test = Exprs.call(
                Op.ANY,
                Type.BOOLEAN,
                coerce(value, type),
                coerce(array, type.array()),
                new Expr.Literal(Type.TEXT, symbol));
        return collations.applyTo(test, List.of(value, array));
    }

    /** Text under {@code COLLATE "C"}. */
    public Expr inAscii(Expr text) {
        return collations.inAscii(text);
    }

    /** @param escape null when there is no ESCAPE clause */
    public Expr like(Expr value, Expr pattern, Expr escape, boolean ignoreCase) {
        Expr escaped = escape == null ? pattern : function("like_escape", List.of(pattern, escape));
        return operator(ignoreCase ? "~~*" : "~~", value, escaped);
    }

    public Expr notDistinct(Expr left, Expr right) {
        List<Type> types = chooseOperator("=", left, right).params();
        return new Expr.Call(Op.NOT_DISTINCT, Type.BOOLEAN, coerceEach(List.of(left, right), types));
    }

    /** It gives a parameter no type, since in {@code $1 IS NULL OR x = $1} the later use must do that. */
    public Expr isNull(Expr expr) {
        return Exprs.call(Op.IS_NULL, Type.BOOLEAN, expr instanceof Expr.Param ? expr : resolved(expr));
    }

    /** @param otherwise null when there is no ELSE */
    public Expr caseWhen(List<Expr> conditions, List<Expr> results, Expr otherwise) {
        List<Expr> outcomes = new ArrayList<>(results);
        outcomes.add(otherwise == null ? nullLiteral() : otherwise);
        Type type = commonType(outcomes, "CASE");
        List<Expr> args = new ArrayList<>();
        for (int i = 0; i < conditions.size(); i++) {
            args.add(condition(conditions.get(i), "CASE/WHEN"));
            args.add(coerce(results.get(i), type));
        }
        args.add(coerce(outcomes.getLast(), type));
        return new Expr.Call(Op.CASE, type, args);
    }

    private Expr build(Signature<Builtins.Form> form, List<Expr> args) {
        // AT TIME ZONE 'UTC' folds to a cast, which must not be taken for one in the session's zone.
        Expr call = collations.applyTo(
                zone.applyTo(form.meaning().build(form.result(), coerceEach(args, form.params()))), args);
        if (!(call instanceof Expr.Call built) || built.op() != Op.TIMEZONE) {
            return call;
        }
        return Folding.foldRoot(built) instanceof Expr.Call folded ? folded : foldIfConstant(built);
    }

    private List<Expr> coerceAll(List<Expr> exprs, Type type) {
        return coerceEach(exprs, Collections.nCopies(exprs.size(), type));
    }

    private List<Expr> coerceEach(List<Expr> exprs, List<Type> types) {
        return IntStream.range(0, exprs.size())
                .mapToObj(i -> coerce(exprs.get(i), types.get(i)))
                .toList();
    }

    private static List<Type> types(List<Expr> exprs) {
        return exprs.stream().map(Expr::type).toList();
    }
}
