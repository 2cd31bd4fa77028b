package io.cutline.core.expr;

/** The operators and functions of a {@link Expr.Call}. */
public enum Op {
    // Any number of arguments.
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
    /** To the type of the call. */
    CAST,
    /** The text, then the words. */
    MATCH,
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    MODULO,
    NEGATE
}
