package io.cutline.acceptance.sql;

import io.cutline.acceptance.sql.Term.Kind;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Random windows, ordered aggregates and arrays for {@link RandomJoins}. None lets a tie show in the answer. */
record RandomAnalytics(Dice dice, RandomTerms terms) {
    /** A window function that is the same for rows that its order ties, or differs only by their own values. */
    Term byPeers(List<Term> scope) {
        Term key = dice.pick(scope);
        String window = partition(scope) + "ORDER BY " + key + direction();
        if (dice.percent(30)) {
            return dice.percent(70)
                    ? new Term(dice.pick("rank", "dense_rank") + "() OVER (" + window + ")", Kind.SMALL)
                    : new Term(
                            "floor(64 * " + dice.pick("percent_rank", "cume_dist") + "() OVER (" + window + "))",
                            Kind.REAL);
        }
        String frame = switch (dice.below(4)) {
            case 0 -> "";
            case 1 -> frame(" GROUPS", "");
            default ->
                key.kind() == Kind.TIME
                        ? frame(" RANGE", " * interval '1 day'")
                        : frame(key.kind().comparesWith(Kind.SMALL) ? " RANGE" : " GROUPS", "");
        };
        return summary(scope, " OVER (" + (dice.percent(15) ? partition(scope) : window + frame) + ")");
    }

    /** Rows that have the same place in the order of all the columns are alike. */
    Term byPlace(List<Term> columns) {
        String window = " OVER (" + partition(columns) + wholeOrder(columns);
        Term value = dice.pick(columns);
        return switch (dice.below(5)) {
            case 0 -> new Term(dice.pick("row_number()", "ntile(3)", "ntile(70)") + window + ")", Kind.SMALL);
            case 1 -> value.in(dice.pick("lag(#)", "lead(#, 2)", "lag(#, -1, #)") + window + ")", value.kind());
            case 2 ->
                value.in(
                        dice.pick("first_value(#)", "last_value(#)", "nth_value(#, 3)") + window + frame(" ROWS", "")
                                + ")",
                        value.kind());
            default -> summary(columns, window + frame(" ROWS", "") + ")");
        };
    }

    Term rank(List<Term> columns) {
        String call = dice.percent(50)
                ? "row_number() OVER (" + partition(columns) + wholeOrder(columns)
                : dice.pick("rank", "dense_rank") + "() OVER (" + partition(columns) + "ORDER BY " + dice.pick(columns)
                        + direction();
        return new Term(call + ")", Kind.SMALL);
    }

    Term aggregate(List<Term> scope) {
        Term arg = terms.value(scope);
        String filter = dice.percent(20) ? " FILTER (WHERE " + terms.test(scope) + ")" : "";
        boolean whole = arg.kind() == Kind.SMALL || arg.kind() == Kind.LARGE;
        return switch (dice.below(5)) {
            case 0 ->
                arg.in(
                        dice.pick("mode()", "percentile_disc(0.5)", "percentile_disc(0.9)")
                                + " WITHIN GROUP (ORDER BY #" + direction() + ")" + filter,
                        arg.kind());
            case 1 ->
                arg.in(
                        "(array_agg(# ORDER BY " + dice.pick(scope) + direction() + ", #)" + filter + ")[2]",
                        arg.kind());
            case 2 -> arg.in("cardinality(array_agg(" + dice.pick("", "DISTINCT ") + "#)" + filter + ")", Kind.SMALL);
            default -> {
                if (arg.kind() == Kind.SMALL && dice.percent(50)) {
                    yield arg.in("percentile_cont(0.25) WITHIN GROUP (ORDER BY #)" + filter, Kind.REAL);
                } else if (whole) {
                    yield arg.in(
                            "round(" + dice.pick("stddev", "stddev_pop", "variance", "var_pop") + "(#)" + filter + ")",
                            Kind.LARGE);
                }
                yield arg.kind() == Kind.TEXT
                        ? arg.in("string_agg(#, ',' ORDER BY #" + direction() + ")" + filter, Kind.TEXT)
                        : terms.aggregate(scope);
            }
        };
    }

    String test(List<Term> scope) {
        Term value = terms.value(scope);
        List<String> items = dice.several(
                5,
                () -> dice.percent(85)
                        ? terms.typedLiteral(value.kind())
                        : terms.valueLike(value.kind(), scope).sql());
        return value + dice.pick(" = ANY", " = ANY", " <> ALL", " < ANY", " >= ALL") + " (ARRAY["
                + String.join(", ", items) + "])";
    }

    /** A function in FROM whose values are of this one's kind. */
    String set(Term item, List<Term> scope) {
        return item.kind() == Kind.SMALL && dice.percent(50)
                ? "generate_series(1, " + item + " % 4)"
                : "unnest(ARRAY[" + item + ", "
                        + dice.pick(scope.stream()
                                .filter(other -> other.kind() == item.kind())
                                .toList()) + ", NULL])";
    }

    /** Defines {@code walk}, which follows a table's second column to its first. */
    String recursion(String table, List<Term> columns) {
        return "walk(node, depth) AS (SELECT %s, 0 FROM %s WHERE %s < 8 %s SELECT %s, depth + 1 FROM walk JOIN %s ON %s = node WHERE depth < 4 AND (%s OR depth = 0))"
                .formatted(
                        columns.get(1),
                        table,
                        columns.get(0),
                        dice.pick("UNION", "UNION ALL"),
                        columns.get(1),
                        table,
                        columns.get(0),
                        terms.test(columns));
    }

    private Term summary(List<Term> scope, String over) {
        Term arg = dice.pick(scope);
        String tail = "(#)" + (dice.percent(15) ? " FILTER (WHERE " + terms.test(scope) + ")" : "") + over;
        if (arg.kind().comparesWith(Kind.SMALL) && dice.percent(50)) {
            return arg.in("sum" + tail, arg.kind() == Kind.REAL ? Kind.REAL : Kind.LARGE);
        }
        return arg.kind() == Kind.BOOLEAN || dice.percent(40)
                ? arg.in("count" + tail, Kind.SMALL)
                : arg.in(dice.pick("min", "max") + tail, arg.kind());
    }

    private String frame(String unit, String scale) {
        List<String> bounds = List.of(
                "UNBOUNDED PRECEDING",
                distance() + scale + " PRECEDING",
                distance() + scale + " PRECEDING",
                "CURRENT ROW",
                distance() + scale + " FOLLOWING",
                distance() + scale + " FOLLOWING",
                "UNBOUNDED FOLLOWING");
        int start = dice.below(bounds.size() - 1);
        int end = Math.max(1, start + dice.below(bounds.size() - start));
        return unit + " BETWEEN " + bounds.get(start) + " AND " + bounds.get(end)
                + (dice.percent(30) ? dice.pick(" EXCLUDE CURRENT ROW", " EXCLUDE GROUP", " EXCLUDE TIES") : "");
    }

    private int distance() {
        return dice.below(dice.percent(70) ? 4 : 100);
    }

    private String partition(List<Term> scope) {
        return dice.percent(35) ? "" : "PARTITION BY " + dice.pick(scope) + " ";
    }

    private String wholeOrder(List<Term> columns) {
        return Stream.concat(Stream.of(dice.pick(columns)), columns.stream())
                .map(column -> column + direction())
                .collect(Collectors.joining(", ", "ORDER BY ", ""));
    }

    private String direction() {
        return dice.pick("", " DESC") + dice.pick("", "", " NULLS FIRST", " NULLS LAST");
    }
}
