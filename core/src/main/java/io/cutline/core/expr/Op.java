package io.cutline.core.expr;

import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;

/** The operators and functions of a {@link Expr.Call}. Those without a comment are PostgreSQL's of the same name. */
public enum Op {
    // Any number of arguments. An argument raises no error on a row that an earlier one has decided.
    @Tag(0)
    AND,
    @Tag(1)
    OR,
    @Tag(2)
    NOT,
    // Two arguments of one type.
    @Tag(3)
    EQ,
    @Tag(4)
    NE,
    @Tag(5)
    LT,
    @Tag(6)
    LE,
    @Tag(7)
    GT,
    @Tag(8)
    GE,
    @Tag(9)
    NOT_DISTINCT,
    @Tag(10)
    IS_NULL,
    @Tag(11)
    IS_NOT_NULL,
    /** The value, then the list. */
    @Tag(12)
    IN,
    /** Pairs of a condition and its result, then the ELSE result. A result is evaluated only for the rows that take it. */
    @Tag(13)
    CASE,
    @Tag(14)
    COALESCE,
    @Tag(15)
    NULLIF,
    @Tag(16)
    GREATEST,
    @Tag(17)
    LEAST,
    /** To the type of the call. */
    @Tag(18)
    CAST,
    /** A numeric, a precision and a scale: what a cast to {@code numeric(p, s)} adds. */
    @Tag(19)
    FIT_NUMERIC,
    /** A double as a numeric, with every digit and not the fifteen that a cast keeps. SQL has no name for it. */
    @Tag(20)
    EXACT_NUMERIC,
    /** The text, then the words. */
    @Tag(21)
    MATCH,
    /** A scalar subquery's count of rows, then its value. Gives the value, or an error for a count above one. */
    @Tag(22)
    ONLY_ROW,
    /** The tag of an error code, then a message. Raises that error. */
    @Tag(23)
    RAISE,
    /** Whether the row's values make its argument raise an error. SQL has no name for it. */
    @Tag(94)
    FAILS,

    // Numbers, and for the first six also times and intervals.
    @Tag(24)
    ADD,
    @Tag(25)
    SUBTRACT,
    @Tag(26)
    MULTIPLY,
    @Tag(27)
    DIVIDE,
    @Tag(28)
    MODULO,
    @Tag(29)
    NEGATE,
    @Tag(30)
    ABS,
    @Tag(31)
    SIGN,
    @Tag(32)
    CEIL,
    @Tag(33)
    FLOOR,
    @Tag(34)
    ROUND,
    @Tag(35)
    TRUNC,
    @Tag(36)
    DIV,
    @Tag(37)
    POWER,
    @Tag(38)
    SQRT,
    @Tag(39)
    CBRT,
    @Tag(40)
    EXP,
    @Tag(41)
    LN,
    @Tag(42)
    LOG,
    @Tag(43)
    PI,
    @Tag(44)
    DEGREES,
    @Tag(45)
    RADIANS,
    @Tag(46)
    SIN,
    @Tag(47)
    COS,
    @Tag(48)
    TAN,
    @Tag(49)
    ASIN,
    @Tag(50)
    ACOS,
    @Tag(51)
    ATAN,
    @Tag(52)
    ATAN2,
    @Tag(53)
    BIT_AND,
    @Tag(54)
    BIT_OR,
    @Tag(400)
    SHIFT_LEFT,
    @Tag(401)
    SHIFT_RIGHT,

    // Text.
    /** The text, then a pattern whose escape character is the backslash. */
    @Tag(55)
    LIKE,
    @Tag(56)
    ILIKE,
    /** The {@code ~} and {@code ~*} operators. */
    @Tag(57)
    REGEX,
    @Tag(58)
    IREGEX,
    /** A pattern and its escape character. Gives the same pattern escaped with backslashes. */
    @Tag(59)
    LIKE_ESCAPE,
    /** The {@code ||} operator. */
    @Tag(60)
    APPEND,
    @Tag(61)
    CONCAT,
    @Tag(62)
    CONCAT_WS,
    @Tag(63)
    LENGTH,
    @Tag(64)
    OCTET_LENGTH,
    @Tag(65)
    LOWER,
    @Tag(66)
    UPPER,
    @Tag(67)
    INITCAP,
    @Tag(68)
    SUBSTR,
    @Tag(69)
    LEFT,
    @Tag(70)
    RIGHT,
    @Tag(71)
    STRPOS,
    @Tag(72)
    STARTS_WITH,
    @Tag(73)
    REPLACE,
    @Tag(74)
    TRANSLATE,
    @Tag(75)
    SPLIT_PART,
    @Tag(76)
    BTRIM,
    @Tag(77)
    LTRIM,
    @Tag(78)
    RTRIM,
    @Tag(79)
    LPAD,
    @Tag(80)
    RPAD,
    @Tag(81)
    REPEAT,
    @Tag(82)
    REVERSE,
    @Tag(83)
    ASCII,
    @Tag(84)
    CHR,
    @Tag(85)
    MD5,

    // Times. On a timestamptz, ADD, SUBTRACT, DATE_TRUNC and EXTRACT work in UTC, or in a zone that is their third
    // argument.
    /** When the transaction began. {@link Exprs#bind} replaces it, so that every node sees one value. */
    @Tag(86)
    NOW,
    /** A timestamp and its digits after the second: what a cast to {@code timestamp(p)} adds. */
    @Tag(87)
    FIT_TIMESTAMP,
    @Tag(88)
    DATE_TRUNC,
    /** The field's name, then the value. It is {@code date_part} when its type is double. */
    @Tag(89)
    EXTRACT,
    @Tag(90)
    TO_TIMESTAMP,
    @Tag(91)
    MAKE_DATE,
    /** A zone, as text or an interval, then a timestamp with or without one: {@code AT TIME ZONE}. */
    @Tag(92)
    TIMEZONE,
    /** A value, then a zone: a cast to or from {@code timestamptz} in that zone, where {@link #CAST} works in UTC. */
    @Tag(93)
    CAST_IN_ZONE,

    // Arrays.
    /** {@code ARRAY[...]}. */
    @Tag(100)
    ARRAY,
    @Tag(101)
    SUBSCRIPT,
    /** An array, and the numbers of the first and the last element to keep. */
    @Tag(102)
    SLICE,
    /** A value, an array, and the symbol of a comparison or of a pattern's operator. Whether that holds for any element. */
    @Tag(103)
    ANY,
    @Tag(104)
    CARDINALITY,
    @Tag(105)
    ARRAY_LENGTH,
    @Tag(106)
    ARRAY_LOWER,
    @Tag(107)
    ARRAY_CAT,
    @Tag(108)
    ARRAY_REMOVE,
    @Tag(109)
    ARRAY_POSITION,
    @Tag(110)
    ARRAY_TO_STRING,
    @Tag(111)
    STRING_TO_ARRAY,
    /** The {@code @>} and {@code &&} operators. */
    @Tag(112)
    ARRAY_CONTAINS,
    @Tag(113)
    ARRAY_OVERLAP,
    /** Each element that is not NULL, once. Only the planner calls it. */
    @Tag(500)
    ARRAY_DISTINCT,
    /**
     * Whether a condition is true at some place of an array, and never NULL. Within the condition, {@link #EACH} stands for the value at
     * that place of an array that is as long. Only the planner calls them.
     */
    @Tag(510)
    ANY_ELEMENT,
    @Tag(511)
    EACH,
    /** The numeric of which a whole number, or each in an array, counts the units. The second argument is a literal: its scale. */
    @Tag(512)
    DECIMAL,

    // What these aggregates make of a group's values, which array_agg has gathered in order. Any NULLs come last.
    /** The values, then either one delimiter or an array of them. */
    @Tag(114)
    STRING_AGG,
    @Tag(115)
    PERCENTILE_CONT,
    @Tag(116)
    PERCENTILE_DISC,
    @Tag(117)
    MODE,

    // These give any number of rows. They are never part of another expression, and only SetFunctions evaluates them.
    @Tag(118)
    UNNEST,
    @Tag(119)
    GENERATE_SERIES,
    @Tag(120)
    REGEXP_MATCHES,

    // JSON.
    /** The {@code ->} and {@code #>} operators. */
    @Tag(121)
    JSON_PART,
    /** What {@code ->>} and {@code #>>} add to those. */
    @Tag(122)
    JSON_TEXT,
    /** A text, or an array of texts, and the name of the {@code JsonOutput.Form} in which to write it. With a third argument an array is written as by {@code json_agg}, and that follows the comma before each value. */
    @Tag(402)
    TO_JSON,
    @Tag(123)
    JSON_TYPEOF,
    @Tag(124)
    JSON_ARRAY_LENGTH,

    // More functions of text, times and numbers. For a timestamptz, TO_CHAR and AGE take a zone as ADD does.
    @Tag(125)
    REGEXP_LIKE,
    @Tag(126)
    REGEXP_COUNT,
    @Tag(127)
    REGEXP_INSTR,
    @Tag(128)
    REGEXP_SUBSTR,
    @Tag(129)
    REGEXP_REPLACE,
    @Tag(130)
    REGEXP_MATCH,
    @Tag(131)
    REGEXP_SPLIT_TO_ARRAY,
    @Tag(132)
    TO_CHAR,
    /** A text, a template and perhaps a zone: {@code to_date} or {@code to_timestamp}, by its type. */
    @Tag(133)
    PARSE_TIME,
    /** A stride, a time and an origin. With a zone after those, it bins local times, of which the origin is one. */
    @Tag(134)
    DATE_BIN,
    /** Whole milliseconds since 1970. */
    @Tag(137)
    EPOCH_MS,
    @Tag(135)
    AGE,
    @Tag(136)
    WIDTH_BUCKET,
    /** The cast of a timestamp to a time. */
    @Since(9)
    @Tag(600)
    TIME_OF_DAY,
    /** A set: the elements of a JSON array, as texts if a second argument follows. */
    @Since(9)
    @Tag(601)
    JSON_ELEMENTS,
    /** The {@code @>} and {@code ?} operators. */
    @Since(9)
    @Tag(602)
    JSONB_CONTAINS,
    @Since(9)
    @Tag(603)
    JSONB_HAS,
    /** A number from 0 up to 1 that depends on nothing but its arguments, of which any may be NULL. */
    @Since(9)
    @Tag(604)
    RANDOM,
    @Since(9)
    @Tag(605)
    UNACCENT,
    @Since(9)
    @Tag(606)
    SIMILARITY,
    @Since(9)
    @Tag(607)
    LEVENSHTEIN;

    public boolean returnsSet() {
        return this == UNNEST || this == GENERATE_SERIES || this == REGEXP_MATCHES || this == JSON_ELEMENTS;
    }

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
