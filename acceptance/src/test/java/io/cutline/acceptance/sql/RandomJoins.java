package io.cutline.acceptance.sql;

import io.cutline.acceptance.sql.Term.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random queries over {@link RandomTables}. Each has exactly one right answer. */
final class RandomJoins {
    /** About the most rows that a join may give, which keeps correlated subqueries over it affordable. */
    private static final double MAX_ROWS = 4000;

    private final Dice dice;
    private final RandomTerms terms;
    private final RandomAnalytics analytics;
    private final boolean analytic;
    private final List<String> definitions = new ArrayList<>();
    private final List<Relation> named = new ArrayList<>();
    private int aliases;

    /** A FROM item or a whole query, with a guess at its size. */
    private record Relation(String sql, List<Term> columns, double rows) {
        Relation withSql(String text) {
            return new Relation(text, columns, rows);
        }
    }

    /** @param analytic whether it also writes windows, grouping sets, arrays and recursion */
    private RandomJoins(Dice dice, boolean analytic) {
        this.dice = dice;
        this.analytic = analytic;
        this.terms = new RandomTerms(dice);
        this.analytics = new RandomAnalytics(dice, terms);
    }

    static Query next(Dice dice, boolean analytic) {
        return Query.of(new RandomJoins(dice, analytic).statement());
    }

    private boolean analytic(int percent) {
        return analytic && dice.percent(percent);
    }

    private String statement() {
        while (dice.percent(12)) {
            Relation body = query(0, List.of());
            definitions.add("w" + named.size() + " AS (" + body.sql() + ")");
            named.add(body.withSql("w" + named.size()));
        }
        if (analytic(10)) {
            Relation from = aliased(table());
            definitions.add(analytics.recursion(from.sql(), from.columns()));
            named.add(new Relation("walk", List.of(new Term("node", Kind.SMALL), new Term("depth", Kind.SMALL)), 40));
        }
        return (named.isEmpty() ? "" : (analytic ? "WITH RECURSIVE " : "WITH ") + String.join(", ", definitions) + " ")
                + query(dice.percent(25) ? 2 : 1, List.of()).sql();
    }

    /** Its columns are named c0, c1 and so on. The depth is how far subqueries may still nest. */
    private Relation query(int depth, List<Term> outer) {
        Relation query = select(depth, outer);
        if (analytic(25)) {
            query = numbered(query);
        }
        if (dice.percent(10) || analytic(10)) {
            Relation other = from(0, 1);
            List<Term> outputs = query.columns().stream()
                    .map(column -> sameKind(column.kind(), other.columns()))
                    .toList();
            query = new Relation(
                    query.sql()
                            + (analytic(70)
                                    ? dice.pick(" INTERSECT ALL ", " EXCEPT ALL ")
                                    : dice.pick(" UNION ", " UNION ALL "))
                            + "SELECT " + list(outputs) + " FROM " + other.sql() + where(other.columns(), outer, 0),
                    query.columns(),
                    query.rows() + other.rows());
        }
        return dice.percent(35)
                ? query.withSql(query.sql() + orderBy(query.columns().size()) + limit())
                : query;
    }

    /** Adds a column that depends on the place of each row, and perhaps keeps the first of each partition. */
    private Relation numbered(Relation query) {
        boolean firstOnly = dice.percent(40);
        Term added = firstOnly ? analytics.rank(query.columns()) : analytics.byPlace(query.columns());
        List<Term> columns =
                concat(query.columns(), List.of(new Term("c" + query.columns().size(), added.kind())));
        String sql = "SELECT *, " + added + " AS " + columns.getLast() + " FROM (" + query.sql() + ") r" + aliases++;
        return new Relation(
                firstOnly
                        ? "SELECT * FROM (" + sql + ") r" + aliases++ + " WHERE " + columns.getLast()
                                + dice.pick(" <= ", " < ", " = ") + dice.below(5)
                        : sql,
                columns,
                query.rows());
    }

    private Term sameKind(Kind kind, List<Term> scope) {
        Term term = terms.valueLike(kind, scope);
        return term.kind() == kind ? term : terms.valueLike(kind, List.of());
    }

    private Relation select(int depth, List<Term> outer) {
        Relation from = outer.isEmpty() ? from(depth, 4) : small(outer);
        List<Term> scope = from.columns();
        String tail = " FROM " + from.sql() + where(scope, outer, depth);
        List<Term> outputs = new ArrayList<>();
        if (dice.percent(40)) {
            List<Term> keys = dice.percent(25) ? List.of() : dice.several(2, () -> dice.pick(scope));
            outputs.addAll(keys);
            outputs.addAll(dice.several(3, () -> analytic(40) ? analytics.aggregate(scope) : terms.aggregate(scope)));
            tail += keys.isEmpty()
                    ? ""
                    : " GROUP BY "
                            + (analytic(50)
                                    ? dice.pick("ROLLUP (", "CUBE (", "GROUPING SETS (") + list(keys) + ")"
                                    : list(keys));
            tail += dice.percent(25) ? " HAVING " + having(keys, outputs, depth) : "";
        } else {
            List<Term> visible = dice.percent(25) ? concat(scope, outer) : scope;
            outputs.addAll(dice.several(4, () -> output(visible, depth)));
        }
        List<Term> columns = new ArrayList<>();
        List<String> items = new ArrayList<>();
        for (Term output : outputs) {
            columns.add(new Term("c" + columns.size(), output.kind()));
            items.add(output + " AS " + columns.getLast());
        }
        return new Relation(
                "SELECT " + (dice.percent(12) ? "DISTINCT " : "") + list(items) + tail, columns, from.rows());
    }

    private String having(List<Term> keys, List<Term> outputs, int depth) {
        // To PostgreSQL _id is a function of the whole row, which a subquery may not read once rows are grouped.
        List<Term> columns =
                keys.stream().filter(key -> !key.sql().endsWith("_id")).toList();
        return depth > 0 && !columns.isEmpty() && dice.percent(30) ? subqueryTest(columns, 0) : terms.test(outputs);
    }

    private Term output(List<Term> scope, int depth) {
        if (analytic(20)) {
            return analytics.byPeers(scope);
        }
        if (depth > 0 && dice.percent(10)) {
            return dice.percent(60)
                    ? scalar(scope, depth - 1)
                    : new Term("(" + quantified(scope, depth - 1) + ")", Kind.BOOLEAN);
        }
        return terms.value(scope);
    }

    /** Orders by every column, so that tied rows are alike. */
    private String orderBy(int columns) {
        int first = dice.below(columns);
        return IntStream.range(0, columns)
                .mapToObj(i -> (1 + (first + i) % columns)
                        + dice.pick("", " DESC")
                        + dice.pick("", "", " NULLS FIRST", " NULLS LAST"))
                .collect(Collectors.joining(", ", " ORDER BY ", ""));
    }

    private String limit() {
        return (dice.percent(75) ? " LIMIT " + dice.below(30) : "")
                + (dice.percent(20) ? " OFFSET " + dice.below(8) : "");
    }

    private Relation from(int depth, int mostTables) {
        Relation joined = source(depth);
        for (int more = dice.below(mostTables); more > 0; more--) {
            joined = join(joined, dice.percent(10) ? nestedJoin() : source(depth), depth);
        }
        if (analytic(12) && joined.rows() < MAX_ROWS / 4) {
            Term item = dice.pick(joined.columns());
            Relation set = aliased(
                    new Relation(analytics.set(item, joined.columns()), List.of(new Term("e", item.kind())), 3));
            return new Relation(
                    joined.sql() + dice.pick(" JOIN ", " LEFT JOIN ") + set.sql() + "(e) ON "
                            + (dice.percent(50) ? "true" : terms.test(set.columns())),
                    concat(joined.columns(), set.columns()),
                    3 * joined.rows());
        }
        return joined;
    }

    private Relation nestedJoin() {
        Relation joined = join(source(0), source(0), 0);
        return joined.withSql("(" + joined.sql() + ")");
    }

    private Relation source(int depth) {
        Relation source;
        if (!named.isEmpty() && dice.percent(40)) {
            source = dice.pick(named);
        } else if (depth > 0 && dice.percent(15)) {
            Relation derived = query(depth - 1, List.of());
            source = derived.withSql("(" + derived.sql() + ")");
        } else {
            source = dice.percent(10) ? limited(table()) : table();
        }
        return aliased(source);
    }

    /** Most of a table, so that a join is tempted to push its keys below the limit. */
    private Relation limited(Relation table) {
        List<Term> columns = table.columns().stream()
                .filter(column -> !column.sql().equals("_id"))
                .toList();
        String sql = "(SELECT * FROM %s ORDER BY %s, id LIMIT %d OFFSET %d)"
                .formatted(table.sql(), dice.pick(columns), Math.round(table.rows() * 2 / 3), dice.below(3));
        return new Relation(sql, columns, table.rows());
    }

    private Relation aliased(Relation source) {
        String alias = "r" + aliases++;
        return new Relation(
                source.sql() + " " + alias,
                source.columns().stream()
                        .map(column -> column.in(alias + ".#", column.kind()))
                        .toList(),
                source.rows());
    }

    private Relation table() {
        int table = dice.percent(3) ? 4 : dice.pick(List.of(0, 0, 0, 1, 1, 1, 2, 2, 3));
        List<Term> columns = List.of(
                new Term("id", Kind.SMALL),
                new Term("j", Kind.SMALL),
                new Term("k", Kind.LARGE),
                new Term("x", Kind.REAL),
                new Term("s", Kind.TEXT),
                new Term("_id", Kind.TEXT),
                new Term("t", Kind.WORDS),
                new Term("f", Kind.BOOLEAN),
                new Term("ts", Kind.TIME));
        return new Relation(RandomTables.NAMES.get(table), columns, RandomTables.SIZES.get(table));
    }

    private Relation join(Relation left, Relation right, int depth) {
        List<Term> scope = concat(left.columns(), right.columns());
        String kind =
                dice.pick(" JOIN ", " JOIN ", " JOIN ", " LEFT JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN ");
        double pairs = left.rows() * right.rows();
        if (pairs < MAX_ROWS && dice.percent(8)) {
            return new Relation(left.sql() + " CROSS JOIN " + right.sql(), scope, pairs);
        }
        List<String> conditions = new ArrayList<>();
        double rows = pairs;
        // PostgreSQL runs a full join only on an equality.
        boolean needsKey = kind.equals(" FULL JOIN ") || dice.percent(88);
        for (int tries = 0; tries < 20 && (needsKey || rows > MAX_ROWS || dice.percent(12)); tries++) {
            Term key = terms.value(
                    dice.percent(85) ? right.columns() : List.of(right.columns().getFirst()));
            Term other = terms.valueLike(key.kind(), left.columns());
            if (left.columns().stream().anyMatch(column -> other.sql().contains(column.sql()))) {
                boolean nullsMatch = !kind.equals(" FULL JOIN ") && dice.percent(6);
                conditions.add(other + (nullsMatch ? " IS NOT DISTINCT FROM " : " = ") + key);
                rows /= key.kind() == Kind.BOOLEAN ? 2 : key.sql().contains(".j") ? 10 : 25;
                needsKey = false;
            }
        }
        if (needsKey || rows > MAX_ROWS) {
            return join(left, source(0), depth);
        }
        if (conditions.size() == 1 && !kind.equals(" FULL JOIN ") && pairs / 2 < MAX_ROWS && dice.percent(20)) {
            conditions.set(0, "(" + conditions.getFirst() + " OR " + equality(right.columns(), left.columns()) + ")");
            rows = pairs / 2;
        }
        while (conditions.isEmpty() || dice.percent(25)) {
            conditions.add(terms.condition(
                    () -> dice.percent(50) ? terms.test(scope) : link(right.columns(), left.columns())));
        }
        if (depth > 0 && rows < MAX_ROWS / 4 && dice.percent(6)) {
            conditions.add(subqueryTest(dice.pick(List.of(left.columns(), right.columns(), scope)), 0));
        }
        return new Relation(
                left.sql() + kind + right.sql() + " ON " + String.join(" AND ", conditions),
                scope,
                Math.max(rows, Math.max(left.rows(), right.rows())));
    }

    private String equality(List<Term> inner, List<Term> outer) {
        Term key = terms.value(inner);
        return key + " = " + terms.valueLike(key.kind(), outer);
    }

    private String link(List<Term> inner, List<Term> outer) {
        Term term = terms.value(inner);
        return terms.compare(term, terms.valueLike(term.kind(), outer).sql());
    }

    private String where(List<Term> scope, List<Term> outer, int depth) {
        List<String> conditions = new ArrayList<>();
        if (!outer.isEmpty() && dice.percent(80)) {
            String key = equality(scope, outer);
            conditions.add(dice.percent(15) ? "(" + key + " OR " + equality(scope, outer) + ")" : key);
        }
        if (!outer.isEmpty() && dice.percent(30)) {
            conditions.add(terms.condition(() -> dice.percent(80) ? link(scope, outer) : terms.test(outer)));
        }
        List<Term> visible = dice.percent(30) ? concat(scope, outer) : scope;
        while (conditions.size() < 3 && dice.percent(conditions.isEmpty() ? 70 : 25)) {
            conditions.add(terms.condition(() -> depth > 0 && dice.percent(35)
                    ? subqueryTest(visible, depth - 1)
                    : analytic(20) ? analytics.test(scope) : terms.test(scope)));
        }
        return conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions);
    }

    private String subqueryTest(List<Term> outer, int depth) {
        if (dice.percent(75)) {
            return quantified(outer, depth);
        }
        Term scalar = scalar(outer, depth);
        return terms.compare(terms.valueLike(scalar.kind(), outer), scalar.sql());
    }

    /** [NOT] IN or [NOT] EXISTS. */
    private String quantified(List<Term> outer, int depth) {
        Relation from = inner(outer);
        String not = dice.percent(45) ? "NOT " : "";
        if (dice.percent(50)) {
            return not + "EXISTS (SELECT 1 FROM " + from.sql() + where(from.columns(), outer, depth) + ")";
        }
        List<Term> values = dice.several(dice.percent(15) ? 2 : 1, () -> terms.value(outer));
        List<Term> items = values.stream()
                .map(value -> terms.valueLike(value.kind(), from.columns()))
                .toList();
        return "(" + list(values) + ") " + not + "IN (SELECT " + list(items) + " FROM " + from.sql()
                + where(from.columns(), dice.percent(35) ? outer : List.of(), depth)
                + (dice.percent(10) ? orderBy(items.size()) + limit() : "") + ")";
    }

    private Term scalar(List<Term> outer, int depth) {
        Relation from = inner(outer);
        String tail = " FROM " + from.sql() + where(from.columns(), dice.percent(70) ? outer : List.of(), depth);
        Term value = dice.percent(75) ? terms.aggregate(from.columns()) : null;
        if (value != null) {
            return value.in("(SELECT #" + tail + ")", value.kind());
        }
        Term first = terms.value(from.columns());
        return first.in("(SELECT #" + tail + orderBy(1) + " LIMIT 1)", first.kind());
    }

    /** What a subquery reads: sometimes a derived table that is itself correlated. */
    private Relation inner(List<Term> outer) {
        if (dice.percent(20)) {
            Relation derived = query(0, outer);
            return aliased(derived.withSql("(" + derived.sql() + ")"));
        }
        return small(outer);
    }

    /** Small enough for PostgreSQL to run once for each outer row. */
    private Relation small(List<Term> outer) {
        Relation from = from(0, dice.percent(25) ? 2 : 1);
        return from.rows() * outer.size() <= MAX_ROWS * 2 ? from : small(outer);
    }

    private static List<Term> concat(List<Term> first, List<Term> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static String list(List<?> items) {
        return items.stream().map(Object::toString).collect(Collectors.joining(", "));
    }
}
