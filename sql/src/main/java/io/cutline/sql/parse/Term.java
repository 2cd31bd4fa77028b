package io.cutline.sql.parse;

import io.cutline.core.expr.Op;
import java.util.List;

/** An expression as it was written. A part that was left out is null. */
public sealed interface Term {
    /** The offset that an error about it points to. */
    int at();

    record Name(List<String> parts, int at) implements Term {}

    /** {@code *} or {@code table.*}. */
    record Star(List<String> table, int at) implements Term {}

    record Numeral(String text, int at) implements Term {}

    record Text(String value, int at) implements Term {}

    record Truth(boolean value, int at) implements Term {}

    record Null(int at) implements Term {}

    /** Counted from 0. */
    record Parameter(int index, Declared declared, int at) implements Term {}

    /** AND, OR or NOT. */
    record Logic(Op op, List<Term> args, int at) implements Term {}

    /** A test such as NOT IN or IS NOT TRUE. Its operand is not written by itself. */
    record Negated(Term test, int at) implements Term {}

    record Infix(String symbol, Term left, Term right, int at) implements Term {}

    record Prefix(String symbol, Term operand, int at) implements Term {}

    record IsNull(Term operand, boolean negated, int at) implements Term {}

    /** IS TRUE, IS FALSE, or with a null value IS UNKNOWN. */
    record IsTruth(Term operand, Boolean value, int at) implements Term {}

    record NotDistinct(Term left, Term right, int at) implements Term {}

    record In(Term value, List<Term> list, int at) implements Term {}

    record Like(Term value, Term pattern, Term escape, boolean ignoreCase, int at) implements Term {}

    record Case(Term operand, List<Term> whens, List<Term> thens, Term otherwise, int at) implements Term {}

    /** The type has PostgreSQL's internal name, such as {@code int4}, or {@code _int4} for an array of those. */
    record Cast(Term operand, String type, List<Integer> modifiers, int at) implements Term {}

    /** All collations that are taken sort alike. But ORDER BY and GROUP BY must not take the operand for a column of the result. */
    record Collated(Term operand, boolean isAscii, int at) implements Term {}

    /**
     * A function or an aggregate. The one argument of {@code count(*)} is a {@link Star}.
     *
     * @param order that among the arguments, or else that of WITHIN GROUP
     */
    record Call(
            String name,
            List<Term> args,
            boolean distinct,
            List<Query.Order> order,
            boolean withinGroup,
            Term filter,
            Query.Window over,
            int at)
            implements Term {
        public Call(String name, List<Term> args, int at) {
            this(name, args, false, List.of(), false, null, null, at);
        }
    }

    /** {@code ARRAY[...]}. */
    record Array(List<Term> items, int at) implements Term {}

    /** {@code ARRAY(query)}. */
    record ArrayOfRows(Query query, int at) implements Term {}

    /** With one place an element, and with two a slice. */
    record Subscript(Term array, List<Term> places, int at) implements Term {}

    /** An operator with ANY or ALL of an array's elements. */
    record Elementwise(Term left, String symbol, boolean all, Term array, int at) implements Term {}

    /** An item of GROUP BY that stands for several sets of keys. */
    record GroupingSets(Form form, List<Term> items, int at) implements Term {
        public enum Form {
            ROLLUP,
            CUBE,
            LISTED
        }
    }

    /**
     * Something that Cutline lacks, but whose end the parser could find. The binder decides when to refuse it.
     *
     * @param operands what it reads of this query
     */
    record Unsupported(String message, List<Term> operands, int at) implements Term {}

    record Row(List<Term> items, int at) implements Term {}

    record Scalar(Query query, int at) implements Term {}

    record Exists(Query query, int at) implements Term {}

    /** A comparison with ANY or ALL of a query's rows. IN is {@code = ANY}. */
    record Quantified(Term left, String symbol, boolean all, Query query, int at) implements Term {}
}
