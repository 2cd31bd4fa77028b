package io.cutline.core.expr.typing;

import static io.cutline.core.data.Type.BIGINT;
import static io.cutline.core.data.Type.BOOLEAN;
import static io.cutline.core.data.Type.DOUBLE;
import static io.cutline.core.data.Type.INTEGER;
import static io.cutline.core.data.Type.INTERVAL;
import static io.cutline.core.data.Type.JSON;
import static io.cutline.core.data.Type.NUMERIC;
import static io.cutline.core.data.Type.TEXT;
import static io.cutline.core.data.Type.TEXT_ARRAY;
import static io.cutline.core.expr.typing.Builtins.AGGREGATES;
import static io.cutline.core.expr.typing.Builtins.FUNCTIONS;
import static io.cutline.core.expr.typing.Builtins.OPERATORS;
import static io.cutline.core.expr.typing.Builtins.function;
import static io.cutline.core.expr.typing.Builtins.operator;
import static io.cutline.core.expr.typing.Builtins.plain;
import static io.cutline.core.expr.typing.Builtins.swapped;

import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.expr.typing.Builtins.Form;
import java.util.List;
import java.util.function.BinaryOperator;

/** The {@link Builtins} that take or give arrays, sets of rows and JSON. */
final class ArrayBuiltins {
    private static final Expr ONE = new Expr.Literal(INTEGER, 1L);

    private ArrayBuiltins() {}

    static void add() {
        Type.arrays().forEach(ArrayBuiltins::forAnyArray);
        for (List<Type> params : List.of(List.of(TEXT, TEXT), List.of(TEXT, TEXT, TEXT))) {
            function(Op.STRING_TO_ARRAY, TEXT_ARRAY, params.toArray(Type[]::new));
            FUNCTIONS.add("string_to_table", unnested(Op.STRING_TO_ARRAY), TEXT, params.toArray(Type[]::new));
        }
        series();
        function(Op.STRING_AGG, TEXT, TEXT_ARRAY, TEXT);
        function(Op.STRING_AGG, TEXT, TEXT_ARRAY, TEXT_ARRAY);
        for (Type type : List.of(DOUBLE, INTERVAL)) {
            function(Op.PERCENTILE_CONT, type, type.array(), DOUBLE);
            function(Op.PERCENTILE_CONT, type.array(), type.array(), DOUBLE.array());
        }
        json(JSON);
        json(Type.JSONB);
        operator("@>", Op.JSONB_CONTAINS, BOOLEAN, Type.JSONB, Type.JSONB);
        OPERATORS.add("<@", swapped(plain(Op.JSONB_CONTAINS)), BOOLEAN, Type.JSONB, Type.JSONB);
        operator("?", Op.JSONB_HAS, BOOLEAN, Type.JSONB, TEXT);
    }

    private static void forAnyArray(Type array) {
        Type element = array.scalar();
        function(Op.CARDINALITY, INTEGER, array);
        FUNCTIONS.add("array_length array_upper", plain(Op.ARRAY_LENGTH), INTEGER, array, INTEGER);
        function(Op.ARRAY_LOWER, INTEGER, array, INTEGER);
        FUNCTIONS.add(
                "array_ndims", (_, args) -> Exprs.call(Op.ARRAY_LOWER, INTEGER, args.getFirst(), ONE), INTEGER, array);
        Form concatenated = (_, args) -> new Expr.Call(
                Op.ARRAY_CAT,
                array,
                args.stream()
                        .map(arg -> arg.type() == array ? arg : Exprs.call(Op.ARRAY, array, arg))
                        .toList());
        FUNCTIONS.add("array_cat", concatenated, array, array, array);
        FUNCTIONS.add("array_append", concatenated, array, array, element);
        FUNCTIONS.add("array_prepend", concatenated, array, element, array);
        OPERATORS.add("||", concatenated, array, array, array);
        OPERATORS.add("||", concatenated, array, array, element);
        OPERATORS.add("||", concatenated, array, element, array);
        function(Op.ARRAY_REMOVE, array, array, element);
        function(Op.ARRAY_POSITION, INTEGER, array, element);
        function(Op.ARRAY_POSITION, INTEGER, array, element, INTEGER);
        function(Op.ARRAY_TO_STRING, TEXT, array, TEXT);
        function(Op.ARRAY_TO_STRING, TEXT, array, TEXT, TEXT);
        operator("@>", Op.ARRAY_CONTAINS, BOOLEAN, array, array);
        OPERATORS.add("<@", swapped(plain(Op.ARRAY_CONTAINS)), BOOLEAN, array, array);
        operator("&&", Op.ARRAY_OVERLAP, BOOLEAN, array, array);
        function(Op.WIDTH_BUCKET, INTEGER, element, array);
        function(Op.UNNEST, element, array);
        FUNCTIONS.add(
                "generate_subscripts",
                (_, args) -> Exprs.call(
                        Op.GENERATE_SERIES, INTEGER, ONE, new Expr.Call(Op.ARRAY_LENGTH, INTEGER, args), ONE),
                INTEGER,
                array,
                INTEGER);
        FUNCTIONS.add("generate_subscripts", ArrayBuiltins::subscriptsEitherWay, INTEGER, array, INTEGER, BOOLEAN);
        AGGREGATES.add("array_agg", AggregateCall.Kind.ARRAY_AGG, array, element);
        function(Op.PERCENTILE_DISC, element, array, DOUBLE);
        function(Op.PERCENTILE_DISC, array, array, DOUBLE.array());
        function(Op.MODE, element, array);
    }

    /** The third argument says whether they fall. */
    private static Expr subscriptsEitherWay(Type type, List<Expr> args) {
        Expr length = new Expr.Call(Op.ARRAY_LENGTH, type, args.subList(0, 2));
        BinaryOperator<Expr> either = (falling, rising) -> Exprs.call(
                Op.CASE,
                type,
                args.getLast(),
                falling,
                Exprs.not(args.getLast()),
                rising,
                new Expr.Literal(type, null));
        return Exprs.call(
                Op.GENERATE_SERIES,
                type,
                either.apply(length, ONE),
                either.apply(ONE, length),
                either.apply(new Expr.Literal(type, -1L), ONE));
    }

    private static void series() {
        for (Type type : List.of(INTEGER, BIGINT, NUMERIC)) {
            function(Op.GENERATE_SERIES, type, type, type, type);
            FUNCTIONS.add(
                    "generate_series",
                    (_, args) ->
                            Exprs.call(Op.GENERATE_SERIES, type, args.get(0), args.get(1), Coercion.convert(ONE, type)),
                    type,
                    type,
                    type);
        }
        for (Type type : List.of(Type.TIMESTAMP, Type.TIMESTAMPTZ)) {
            function(Op.GENERATE_SERIES, type, type, type, INTERVAL);
        }
    }

    private static void json(Type json) {
        Form asText = (_, args) -> Exprs.call(Op.JSON_TEXT, TEXT, new Expr.Call(Op.JSON_PART, json, args));
        for (Type step : List.of(TEXT, INTEGER, TEXT_ARRAY)) {
            operator(step.isArray() ? "#>" : "->", Op.JSON_PART, json, json, step);
            OPERATORS.add(step.isArray() ? "#>>" : "->>", asText, TEXT, json, step);
        }
        FUNCTIONS.add(json.sqlName() + "_typeof", plain(Op.JSON_TYPEOF), TEXT, json);
        FUNCTIONS.add(json.sqlName() + "_array_length", plain(Op.JSON_ARRAY_LENGTH), INTEGER, json);
        FUNCTIONS.add(json.sqlName() + "_array_elements", plain(Op.JSON_ELEMENTS), json, json);
        FUNCTIONS.add(
                json.sqlName() + "_array_elements_text",
                (_, args) -> Exprs.call(Op.JSON_ELEMENTS, TEXT, args.getFirst(), Expr.TRUE),
                TEXT,
                json);
    }

    /** The elements of the array of texts that this function gives. */
    static Form unnested(Op op) {
        return (_, args) -> Exprs.call(Op.UNNEST, TEXT, new Expr.Call(op, TEXT_ARRAY, args));
    }
}
