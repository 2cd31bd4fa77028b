package io.cutline.core.expr.typing;

import static io.cutline.core.data.Type.BIGINT;
import static io.cutline.core.data.Type.BOOLEAN;
import static io.cutline.core.data.Type.DATE;
import static io.cutline.core.data.Type.DOUBLE;
import static io.cutline.core.data.Type.INTEGER;
import static io.cutline.core.data.Type.INTERVAL;
import static io.cutline.core.data.Type.NUMERIC;
import static io.cutline.core.data.Type.SMALLINT;
import static io.cutline.core.data.Type.TEXT;
import static io.cutline.core.data.Type.TIMESTAMP;
import static io.cutline.core.data.Type.TIMESTAMPTZ;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.AggregateCall.Kind;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Every operator, function and aggregate whose arguments have fixed types. */
final class Builtins {
    /** Builds a call from arguments that already have their signature's types. */
    interface Form {
        Expr build(Type result, List<Expr> args);
    }

    static final Overloads<Form> OPERATORS = new Overloads<>("operator");
    static final Overloads<Form> FUNCTIONS = new Overloads<>("function");
    static final Overloads<Kind> AGGREGATES = new Overloads<>("function");

    private static final List<Type> NUMBERS = List.of(SMALLINT, INTEGER, BIGINT, NUMERIC, Type.REAL, DOUBLE);

    static {
        comparisons();
        arithmetic();
        mathematics();
        text();
        regularExpressions();
        timeOperators();
        timeFunctions();
        timesOfDay();
        aggregates();
        ArrayBuiltins.add();
    }

    private Builtins() {}

    private static void comparisons() {
        for (Type type : Type.values()) {
            if (type != Type.UNKNOWN && !type.isJson()) {
                operator("=", Op.EQ, BOOLEAN, type, type);
                operator("<> !=", Op.NE, BOOLEAN, type, type);
                operator("<", Op.LT, BOOLEAN, type, type);
                operator("<=", Op.LE, BOOLEAN, type, type);
                operator(">", Op.GT, BOOLEAN, type, type);
                operator(">=", Op.GE, BOOLEAN, type, type);
            }
        }
    }

    private static void arithmetic() {
        for (Type type : NUMBERS) {
            operator("+", Op.ADD, type, type, type);
            operator("-", Op.SUBTRACT, type, type, type);
            operator("*", Op.MULTIPLY, type, type, type);
            operator("/", Op.DIVIDE, type, type, type);
            operator("-", Op.NEGATE, type, type);
            OPERATORS.add("+", (_, args) -> args.getFirst(), type, type);
            function(Op.ABS, type, type);
            if (type != DOUBLE && type != Type.REAL) {
                operator("%", Op.MODULO, type, type, type);
                FUNCTIONS.add("mod", plain(Op.MODULO), type, type, type);
            }
            if (type.isInteger()) {
                operator("&", Op.BIT_AND, type, type, type);
                operator("|", Op.BIT_OR, type, type, type);
                operator("<<", Op.SHIFT_LEFT, type, type, INTEGER);
                operator(">>", Op.SHIFT_RIGHT, type, type, INTEGER);
            }
        }
    }

    private static void mathematics() {
        for (Type type : List.of(NUMERIC, DOUBLE)) {
            for (Op op : List.of(Op.SIGN, Op.CEIL, Op.FLOOR, Op.ROUND, Op.TRUNC, Op.SQRT, Op.EXP, Op.LN, Op.LOG)) {
                function(op, type, type);
            }
            FUNCTIONS.add("ceiling", plain(Op.CEIL), type, type);
            FUNCTIONS.add("log10", plain(Op.LOG), type, type);
            FUNCTIONS.add("power pow", plain(Op.POWER), type, type, type);
            operator("^", Op.POWER, type, type, type);
            function(Op.WIDTH_BUCKET, INTEGER, type, type, type, INTEGER);
        }
        for (Op op : List.of(Op.CBRT, Op.DEGREES, Op.RADIANS, Op.SIN, Op.COS, Op.TAN, Op.ASIN, Op.ACOS, Op.ATAN)) {
            function(op, DOUBLE, DOUBLE);
        }
        function(Op.ATAN2, DOUBLE, DOUBLE, DOUBLE);
        function(Op.PI, DOUBLE);
        function(Op.ROUND, NUMERIC, NUMERIC, INTEGER);
        function(Op.TRUNC, NUMERIC, NUMERIC, INTEGER);
        function(Op.LOG, NUMERIC, NUMERIC, NUMERIC);
        function(Op.DIV, NUMERIC, NUMERIC, NUMERIC);
    }

    private static void text() {
        operator("||", Op.APPEND, TEXT, TEXT, TEXT);
        patternOperators("~~", Op.LIKE);
        patternOperators("~~*", Op.ILIKE);
        patternOperators("~", Op.REGEX);
        patternOperators("~*", Op.IREGEX);
        for (Op op : List.of(Op.LOWER, Op.UPPER, Op.INITCAP, Op.REVERSE, Op.MD5, Op.BTRIM, Op.LTRIM, Op.RTRIM)) {
            function(op, TEXT, TEXT);
        }
        List.of(Op.BTRIM, Op.LTRIM, Op.RTRIM, Op.LIKE_ESCAPE).forEach(op -> function(op, TEXT, TEXT, TEXT));
        List.of(Op.LEFT, Op.RIGHT, Op.REPEAT, Op.LPAD, Op.RPAD).forEach(op -> function(op, TEXT, TEXT, INTEGER));
        List.of(Op.LPAD, Op.RPAD).forEach(op -> function(op, TEXT, TEXT, INTEGER, TEXT));
        List.of(Op.REPLACE, Op.TRANSLATE).forEach(op -> function(op, TEXT, TEXT, TEXT, TEXT));
        List.of(Op.MATCH, Op.STARTS_WITH).forEach(op -> function(op, BOOLEAN, TEXT, TEXT));
        List.of(Op.OCTET_LENGTH, Op.ASCII).forEach(op -> function(op, INTEGER, TEXT));
        FUNCTIONS.add("length char_length character_length", plain(Op.LENGTH), INTEGER, TEXT);
        FUNCTIONS.add("substr substring", plain(Op.SUBSTR), TEXT, TEXT, INTEGER);
        FUNCTIONS.add("substr substring", plain(Op.SUBSTR), TEXT, TEXT, INTEGER, INTEGER);
        Expr one = new Expr.Literal(INTEGER, 1L);
        FUNCTIONS.add(
                "substring",
                (_, args) -> Exprs.call(
                        Op.REGEXP_SUBSTR, TEXT, args.get(0), args.get(1), one, one, new Expr.Literal(TEXT, ""), one),
                TEXT,
                TEXT,
                TEXT);
        FUNCTIONS.add("substring", refused("substring by SIMILAR"), TEXT, TEXT, TEXT, TEXT);
        function(Op.STRPOS, INTEGER, TEXT, TEXT);
        function(Op.SPLIT_PART, TEXT, TEXT, TEXT, INTEGER);
        function(Op.CHR, TEXT, INTEGER);
        function(Op.UNACCENT, TEXT, TEXT);
        function(Op.SIMILARITY, Type.REAL, TEXT, TEXT);
        function(Op.LEVENSHTEIN, INTEGER, TEXT, TEXT);
    }

    private static void patternOperators(String symbol, Op op) {
        operator(symbol, op, BOOLEAN, TEXT, TEXT);
        OPERATORS.add("!" + symbol, (result, args) -> Exprs.not(new Expr.Call(op, result, args)), BOOLEAN, TEXT, TEXT);
    }

    private static void timeOperators() {
        for (Type type : List.of(DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
            Type result = type == DATE ? TIMESTAMP : type;
            OPERATORS.add("+", dateAsTimestamp(Op.ADD), result, type, INTERVAL);
            OPERATORS.add("-", dateAsTimestamp(Op.SUBTRACT), result, type, INTERVAL);
            if (type != INTERVAL) {
                OPERATORS.add("+", swapped(dateAsTimestamp(Op.ADD)), result, INTERVAL, type);
                operator("-", Op.SUBTRACT, type == DATE ? INTEGER : INTERVAL, type, type);
            }
        }
        operator("+", Op.ADD, DATE, DATE, INTEGER);
        OPERATORS.add("+", swapped(plain(Op.ADD)), DATE, INTEGER, DATE);
        operator("-", Op.SUBTRACT, DATE, DATE, INTEGER);
        operator("*", Op.MULTIPLY, INTERVAL, INTERVAL, DOUBLE);
        OPERATORS.add("*", swapped(plain(Op.MULTIPLY)), INTERVAL, DOUBLE, INTERVAL);
        operator("/", Op.DIVIDE, INTERVAL, INTERVAL, DOUBLE);
        operator("-", Op.NEGATE, INTERVAL, INTERVAL);
    }

    private static void timeFunctions() {
        for (Type type : List.of(DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
            function(Op.EXTRACT, NUMERIC, TEXT, type);
            FUNCTIONS.add("date_part", dateAsTimestamp(Op.EXTRACT), DOUBLE, TEXT, type);
            if (type != DATE) {
                function(Op.DATE_TRUNC, type, TEXT, type);
            }
        }
        Form now = (result, _) -> Coercion.convert(Exprs.call(Op.NOW, TIMESTAMPTZ), result);
        FUNCTIONS.add("now current_timestamp transaction_timestamp", now, TIMESTAMPTZ);
        FUNCTIONS.add("localtimestamp", now, TIMESTAMP);
        FUNCTIONS.add("current_date", now, DATE);
        for (Type zone : List.of(TEXT, INTERVAL)) {
            function(Op.TIMEZONE, TIMESTAMPTZ, zone, TIMESTAMP);
            function(Op.TIMEZONE, TIMESTAMP, zone, TIMESTAMPTZ);
        }
        function(Op.DATE_TRUNC, TIMESTAMPTZ, TEXT, TIMESTAMPTZ, TEXT);
        function(Op.DATE_BIN, TIMESTAMPTZ, INTERVAL, TIMESTAMPTZ, TIMESTAMP, TEXT);
        function(Op.EPOCH_MS, BIGINT, TIMESTAMPTZ);
        function(Op.TO_TIMESTAMP, TIMESTAMPTZ, DOUBLE);
        function(Op.MAKE_DATE, DATE, INTEGER, INTEGER, INTEGER);
        FUNCTIONS.add("to_timestamp", plain(Op.PARSE_TIME), TIMESTAMPTZ, TEXT, TEXT);
        FUNCTIONS.add("to_date", plain(Op.PARSE_TIME), DATE, TEXT, TEXT);
        for (Type type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
            function(Op.DATE_BIN, type, INTERVAL, type, type);
            function(Op.AGE, INTERVAL, type, type);
        }
        for (Type type : List.of(TIMESTAMP, TIMESTAMPTZ, INTERVAL, INTEGER, BIGINT, NUMERIC, Type.REAL, DOUBLE)) {
            function(Op.TO_CHAR, TEXT, type, TEXT);
        }
    }

    /** Each is done on intervals. */
    private static void timesOfDay() {
        Type time = Type.TIME;
        OPERATORS.add("+", onIntervals(Op.ADD), time, time, INTERVAL);
        OPERATORS.add("+", onIntervals(Op.ADD), time, INTERVAL, time);
        OPERATORS.add("-", onIntervals(Op.SUBTRACT), time, time, INTERVAL);
        OPERATORS.add("-", onIntervals(Op.SUBTRACT), INTERVAL, time, time);
        Form onDate = (result, args) -> Exprs.call(
                Op.ADD,
                result,
                Coercion.convert(args.getFirst(), TIMESTAMP),
                Coercion.convert(args.getLast(), INTERVAL));
        OPERATORS.add("+", onDate, TIMESTAMP, DATE, time);
        OPERATORS.add("+", swapped(onDate), TIMESTAMP, time, DATE);
        FUNCTIONS.add(
                "to_char",
                (result, args) ->
                        Exprs.call(Op.TO_CHAR, result, Coercion.convert(args.getFirst(), INTERVAL), args.getLast()),
                TEXT,
                time,
                TEXT);
        FUNCTIONS.add("extract", Builtins::fieldOfTime, NUMERIC, TEXT, time);
        FUNCTIONS.add("date_part", Builtins::fieldOfTime, DOUBLE, TEXT, time);
    }

    private static Form onIntervals(Op op) {
        return (result, args) -> Coercion.convert(
                new Expr.Call(
                        op,
                        INTERVAL,
                        args.stream()
                                .map(arg -> Coercion.convert(arg, INTERVAL))
                                .toList()),
                result);
    }

    private static Expr fieldOfTime(Type result, List<Expr> args) {
        if (!(args.getFirst() instanceof Expr.Literal unit
                && unit.value() instanceof String name
                && name.matches("(?i)epoch|(hour|minute|(milli|micro)?second)s?"))) {
            throw ErrorCode.UNSUPPORTED.error("this unit is not supported for type time without time zone");
        }
        return Exprs.call(Op.EXTRACT, result, unit, Coercion.convert(args.getLast(), INTERVAL));
    }

    private static void regularExpressions() {
        withOptional(Op.REGEXP_LIKE, BOOLEAN, 2, TEXT, TEXT, TEXT);
        withOptional(Op.REGEXP_COUNT, INTEGER, 2, TEXT, TEXT, INTEGER, TEXT);
        withOptional(Op.REGEXP_INSTR, INTEGER, 2, TEXT, TEXT, INTEGER, INTEGER, INTEGER, TEXT, INTEGER);
        withOptional(Op.REGEXP_SUBSTR, TEXT, 2, TEXT, TEXT, INTEGER, INTEGER, TEXT, INTEGER);
        withOptional(Op.REGEXP_REPLACE, TEXT, 3, TEXT, TEXT, TEXT, INTEGER, INTEGER, TEXT);
        function(Op.REGEXP_REPLACE, TEXT, TEXT, TEXT, TEXT, TEXT);
        for (Op op : List.of(Op.REGEXP_MATCH, Op.REGEXP_MATCHES, Op.REGEXP_SPLIT_TO_ARRAY)) {
            withOptional(op, Type.TEXT_ARRAY, 2, TEXT, TEXT, TEXT);
        }
        FUNCTIONS.add("regexp_split_to_table", ArrayBuiltins.unnested(Op.REGEXP_SPLIT_TO_ARRAY), TEXT, TEXT, TEXT);
        FUNCTIONS.add(
                "regexp_split_to_table", ArrayBuiltins.unnested(Op.REGEXP_SPLIT_TO_ARRAY), TEXT, TEXT, TEXT, TEXT);
    }

    private static void withOptional(Op op, Type result, int required, Type... params) {
        for (int count = required; count <= params.length; count++) {
            function(op, result, Arrays.copyOf(params, count));
        }
    }

    private static void aggregates() {
        for (Type type : List.of(SMALLINT, INTEGER, BIGINT, NUMERIC, DOUBLE, INTERVAL)) {
            Type exact = type.isInteger() ? NUMERIC : type;
            AGGREGATES.add("sum", Kind.SUM, type == SMALLINT || type == INTEGER ? BIGINT : exact, type);
            AGGREGATES.add("avg", Kind.AVG, exact, type);
        }
        AGGREGATES.add("sum", Kind.SUM, Type.REAL, Type.REAL);
        statistics();
        AGGREGATES.add("count", Kind.COUNT, BIGINT);
        for (Type type : Type.values()) {
            if (type != Type.UNKNOWN) {
                AGGREGATES.add("count", Kind.COUNT, BIGINT, type);
            }
            if (type != Type.UNKNOWN && type != BOOLEAN && !type.isJson()) {
                AGGREGATES.add("min", Kind.MIN, type, type);
                AGGREGATES.add("max", Kind.MAX, type, type);
            }
        }
        AGGREGATES.add("bool_and every", Kind.BOOL_AND, BOOLEAN, BOOLEAN);
        AGGREGATES.add("bool_or", Kind.BOOL_OR, BOOLEAN, BOOLEAN);
    }

    private static void statistics() {
        for (Type type : List.of(SMALLINT, INTEGER, BIGINT, NUMERIC, DOUBLE)) {
            Type result = type == DOUBLE ? DOUBLE : NUMERIC;
            AGGREGATES.add("var_pop", Kind.VAR_POP, result, type);
            AGGREGATES.add("var_samp variance", Kind.VAR_SAMP, result, type);
            AGGREGATES.add("stddev_pop", Kind.STDDEV_POP, result, type);
            AGGREGATES.add("stddev_samp stddev", Kind.STDDEV_SAMP, result, type);
        }
        for (Kind kind : List.of(
                Kind.COVAR_POP, Kind.COVAR_SAMP, Kind.CORR, Kind.REGR_SLOPE, Kind.REGR_INTERCEPT, Kind.REGR_R2)) {
            AGGREGATES.add(kind.name().toLowerCase(Locale.ROOT), kind, DOUBLE, DOUBLE, DOUBLE);
        }
    }

    static void operator(String symbols, Op op, Type result, Type... params) {
        OPERATORS.add(symbols, plain(op), result, params);
    }

    static void function(Op op, Type result, Type... params) {
        FUNCTIONS.add(op.name().toLowerCase(Locale.ROOT), plain(op), result, params);
    }

    static Form plain(Op op) {
        return (result, args) -> new Expr.Call(op, result, args);
    }

    static Form swapped(Form form) {
        return (result, args) -> form.build(result, args.reversed());
    }

    private static Form dateAsTimestamp(Op op) {
        return (result, args) -> new Expr.Call(
                op,
                result,
                args.stream()
                        .map(arg -> arg.type() == DATE ? Coercion.convert(arg, TIMESTAMP) : arg)
                        .toList());
    }

    /** A form that PostgreSQL has. Listing it keeps a call from being taken for another form. */
    private static Form refused(String feature) {
        return (_, _) -> {
            throw ErrorCode.UNSUPPORTED.error(feature, " is not supported");
        };
    }
}
