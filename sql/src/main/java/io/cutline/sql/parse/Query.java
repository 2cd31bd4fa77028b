package io.cutline.sql.parse;

import io.cutline.core.expr.WindowCall;
import java.util.List;

/** A query as it was written. A clause that was left out is empty, or null if it is a single term. */
public record Query(List<With> with, Body body, List<Order> orderBy, Term offset, Term limit, boolean withTies) {
    public boolean isOrderedOrCut() {
        return !orderBy.isEmpty() || offset != null || limit != null;
    }

    /** @param mentions how often a table of that name is read in the query that defines it, which is at least how often it is used */
    public record With(Alias name, Query query, boolean recursive, int mentions) {}

    /**
     * @param base the name of the window that it adds to, or null
     * @param frame null for the default
     * @param bare whether it is only that name, without parentheses
     */
    public record Window(String base, boolean bare, List<Term> partition, List<Order> order, Frame frame, int at) {}

    public record Frame(WindowCall.Frame.Unit unit, Bound start, Bound end, WindowCall.Frame.Exclusion exclusion) {}

    public record Bound(WindowCall.Bound.Side side, Term offset) {}

    public record NamedWindow(String name, Window window) {}

    public record Order(Term term, boolean descending, boolean nullsFirst) {}

    /** A name for a table, and for its first columns. */
    public record Alias(String table, List<String> columns, int at) {}

    public record Item(Term term, String alias) {}

    /** What ORDER BY and LIMIT apply to. */
    public sealed interface Body {}

    public record Select(
            boolean distinct,
            List<Term> distinctOn,
            List<Item> items,
            List<From> from,
            Term where,
            List<Term> groupBy,
            Term having,
            List<NamedWindow> windows)
            implements Body {}

    public record Values(List<Term.Row> rows) implements Body {}

    public record Nested(Query query) implements Body {}

    /** Set operations, applied from the left. A list, so that a thousand UNIONs make no deep tree. */
    public record Compound(Body first, List<Step> steps) implements Body {}

    public record Step(SetOperator operator, Body operand, int at) {}

    public enum SetOperator {
        UNION,
        UNION_ALL,
        INTERSECT,
        INTERSECT_ALL,
        EXCEPT,
        EXCEPT_ALL
    }

    /** An item of FROM. */
    public sealed interface From {}

    public record Table(List<String> name, int at) implements From {}

    public record Derived(Query query, boolean lateral) implements From {}

    public record TableFunction(Term.Call call, boolean ordinality) implements From {}

    public record Aliased(From from, Alias alias) implements From {}

    public record Join(JoinType type, From left, From right, JoinOn on, int at) implements From {}

    public enum JoinType {
        INNER,
        LEFT,
        RIGHT,
        FULL
    }

    /** Which rows of a join match. */
    public sealed interface JoinOn {}

    public record On(Term condition) implements JoinOn {}

    /** With no columns, a cross join. */
    public record Using(List<String> columns) implements JoinOn {}

    public record Natural() implements JoinOn {}
}
