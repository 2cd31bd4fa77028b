package io.cutline.core.expr;

/** The operators and functions of a {@link Expr.Call}. Those without a comment are PostgreSQL's of the same name. */
public enum Op {
    // Any number of arguments. An argument raises no error on a row that an earlier one has decided.
    AND,
    OR,
    NOT,
    // Two arguments of one type.
    EQ,
    NE,
    LT,
    LE,
    GT,
    GE,
    NOT_DISTINCT,
    IS_NULL,
    IS_NOT_NULL,
    /** The value, then the list. */
    IN,
    /** Pairs of a condition and its result, then the ELSE result. A result is evaluated only for the rows that take it. */
    CASE,
    COALESCE,
    NULLIF,
    GREATEST,
    LEAST,
    /** To the type of the call. */
    CAST,
    /** A numeric, a precision and a scale: what a cast to {@code numeric(p, s)} adds. */
    FIT_NUMERIC,
    /** A double as a numeric, with every digit and not the fifteen that a cast keeps. SQL has no name for it. */
    EXACT_NUMERIC,
    /** The text, then the words. */
    MATCH,
    /** A scalar subquery's count of rows, then its value. Gives the value, or an error for a count above one. */
    ONLY_ROW,
    /** The name of an error code, then a message. Raises that error. */
    RAISE,

    // Numbers, and for the first six also times and intervals.
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    MODULO,
    NEGATE,
    ABS,
    SIGN,
    CEIL,
    FLOOR,
    ROUND,
    TRUNC,
    DIV,
    POWER,
    SQRT,
    CBRT,
    EXP,
    LN,
    LOG,
    PI,
    DEGREES,
    RADIANS,
    SIN,
    COS,
    TAN,
    ASIN,
    ACOS,
    ATAN,
    ATAN2,
    BIT_AND,
    BIT_OR,

    // Text.
    /** The text, then a pattern whose escape character is the backslash. */
    LIKE,
    ILIKE,
    /** The {@code ~} and {@code ~*} operators. */
    REGEX,
    IREGEX,
    /** A pattern and its escape character. Gives the same pattern escaped with backslashes. */
    LIKE_ESCAPE,
    /** The {@code ||} operator. */
    APPEND,
    CONCAT,
    CONCAT_WS,
    LENGTH,
    OCTET_LENGTH,
    LOWER,
    UPPER,
    INITCAP,
    SUBSTR,
    LEFT,
    RIGHT,
    STRPOS,
    STARTS_WITH,
    REPLACE,
    TRANSLATE,
    SPLIT_PART,
    BTRIM,
    LTRIM,
    RTRIM,
    LPAD,
    RPAD,
    REPEAT,
    REVERSE,
    ASCII,
    CHR,
    MD5,

    // Times.
    /** When the transaction began. {@link Exprs#bind} replaces it, so that every node sees one value. */
    NOW,
    /** A timestamp and its digits after the second: what a cast to {@code timestamp(p)} adds. */
    FIT_TIMESTAMP,
    DATE_TRUNC,
    /** The field's name, then the value. It is {@code date_part} when its type is double. */
    EXTRACT,
    TO_TIMESTAMP,
    MAKE_DATE;

    public boolean isComparison() {
        return this == EQ || this == NE || this == LT || this == LE || this == GT || this == GE;
    }

    /** The comparison that gives the same result with its arguments swapped. */
    public Op flipped() {
        return switch (this) {
            case LT -> GT;
            case LE -> GE;
            case GT -> LT;
            case GE -> LE;
            default -> this;
        };
    }

    /** Whether this comparison holds, given the sign of a comparator's result. */
    public boolean holds(int order) {
        return switch (this) {
            case EQ -> order == 0;
            case NE -> order != 0;
            case LT -> order < 0;
            case LE -> order <= 0;
            case GT -> order > 0;
            case GE -> order >= 0;
            default -> throw new IllegalStateException(this + " is no comparison");
        };
    }
}
