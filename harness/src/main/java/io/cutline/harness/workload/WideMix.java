package io.cutline.harness.workload;

import java.time.Duration;
import java.time.LocalDateTime;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What BI tools send, spelled for any schema that joins facts ({@code o}) to two dimensions ({@code s} and {@code b}). Each statement
 * orders its rows fully. Averages and shares are rounded to whole numbers, so that two engines agree to the bit. They are not given to {@code round}, since engines differ on which way a double's half goes.
 *
 * @param filters each draws a condition that selects some of the first dimension
 */
public record WideMix(Facts facts, Dimension first, Dimension second, List<Function<RandomGenerator, Sql>> filters) {
    /**
     * @param state a column of few values, and no NULL
     * @param party a column of many
     * @param history how far back the rows go
     */
    public record Facts(
            String table, String id, String time, String amount, String state, String party, Duration history) {}

    /**
     * @param factKey the facts' column that joins its {@code key}
     * @param group a column of few values, and no NULL
     * @param region another
     * @param labels the columns by which a report names a row
     */
    public record Dimension(
            String table, String id, String key, String factKey, String group, String region, List<String> labels) {}

    /** The shapes that any such schema has. */
    public static final List<QueryKind> SHAPES = List.of(
            QueryKind.TREND,
            QueryKind.MATRIX,
            QueryKind.OVERVIEW,
            QueryKind.LEADERS,
            QueryKind.REACH,
            QueryKind.SPREAD,
            QueryKind.PIVOT,
            QueryKind.LARGEST,
            QueryKind.REGIONS,
            QueryKind.STRAYS);

    private static final int MONTHS = 12;
    private static final int MOST_DAYS_OF_OVERVIEW = 14;

    /** A report begins at least a hundredth of the history ago, and at most half of it. */
    private static final int SHORTEST_PART = 100;

    /** @param shape one of {@link #SHAPES} */
    public Sql draw(QueryKind shape, RandomGenerator random, LocalDateTime now) {
        long history = facts.history.toSeconds();
        long secondsBack = random.nextLong(history / SHORTEST_PART, history / 2);
        Sql since = Sql.of("o." + facts.time + " >= ?", now.minusSeconds(secondsBack));
        Sql until = Sql.of("AND o." + facts.time + " < ?", now.minusSeconds(random.nextLong(secondsBack / 2)));
        Sql some = filters.get(random.nextInt(filters.size())).apply(random);
        Sql ofSome = Sql.of(from("JOIN", first, "s") + " WHERE").then(some);
        Sql lately = ofSome.then("AND").then(since);
        String amount = "o." + facts.amount;
        String totals = "count(*), sum(" + amount + ")";
        String group = "s." + first.group;
        String state = "o." + facts.state;
        return switch (shape) {
            case TREND ->
                select(
                                "date_trunc('%s', o.%s), %s",
                                Terms.any(List.of("day", "week", "month"), random), facts.time, totals)
                        .then(lately)
                        .then(until)
                        .then(byFirst(1));
            case MATRIX ->
                select("%s, %s, %s", group, state, totals)
                        .then(lately)
                        .then(until)
                        .then("GROUP BY ROLLUP (" + group + ", " + state + ") ORDER BY 1, 2");
            case OVERVIEW ->
                select("s.%s, %s", first.region, totals)
                        .then(
                                from("LEFT JOIN", first, "s") + " WHERE o." + facts.time + " >= ?",
                                now.minusSeconds(random.nextLong(86_400, MOST_DAYS_OF_OVERVIEW * 86_400L)))
                        .then(byFirst(1));
            case LEADERS -> {
                String labels = first.labels.stream().map(label -> "s." + label).collect(Collectors.joining(", "));
                yield select("%s, %s AS total", labels, totals)
                        .then(ofSome)
                        .then("GROUP BY " + labels + " ORDER BY total DESC, " + labels + " LIMIT 5");
            }
            case REACH ->
                select("%s, count(DISTINCT o.%s), count(DISTINCT s.%s)", group, facts.party, first.key)
                        .then(lately)
                        .then(byFirst(1));
            case SPREAD ->
                select(
                                "%s, min(%2$s), max(%2$s), floor(avg(%2$s) + 0.5)::bigint, percentile_cont(0.5) WITHIN GROUP (ORDER BY %2$s)",
                                state, amount)
                        .then(lately)
                        .then(byFirst(1));
            case PIVOT ->
                select(
                                "%s, %s, floor(10000.0 * sum(%3$s) / sum(sum(%3$s)) OVER ())::bigint",
                                group, byMonth(amount), amount)
                        .then(lately)
                        .then(byFirst(1));
            case LARGEST ->
                select("o.%s, %s, s.%s", facts.id, amount, first.labels.getFirst())
                        .then(lately)
                        .then("ORDER BY 2 " + (random.nextBoolean() ? "DESC" : "ASC") + ", 1, s." + first.id
                                + " LIMIT 100");
            case REGIONS ->
                select("b.%s, b.%s, %s", second.region, second.group, totals)
                        .then(from("JOIN", second, "b") + " WHERE")
                        .then(since)
                        .then(byFirst(2));
            // One NULL among the keys would leave no row.
            case STRAYS ->
                select("%s, %s", state, totals)
                        .then("FROM " + facts.table + " o WHERE")
                        .then(since)
                        .then("AND o.%s NOT IN (SELECT s.%s FROM %s s WHERE s.%2$s IS NOT NULL AND"
                                .formatted(first.factKey, first.key, first.table))
                        .then(some)
                        .then(")")
                        .then(byFirst(1));
            default -> throw new IllegalArgumentException(shape + " is not a shape of every schema");
        };
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static Sql select(String columns, Object... names) {
        return Sql.of("SELECT " + columns.formatted(names));
    }

    private String from(String join, Dimension dimension, String alias) {
        return "FROM %s o %s %s %s ON o.%s = %4$s.%s"
                .formatted(facts.table, join, dimension.table, alias, dimension.factKey, dimension.key);
    }

    private static String byFirst(int columns) {
        String positions =
                IntStream.rangeClosed(1, columns).mapToObj(Integer::toString).collect(Collectors.joining(", "));
        return "GROUP BY " + positions + " ORDER BY " + positions;
    }

    private String byMonth(String amount) {
        return IntStream.rangeClosed(1, MONTHS)
                .mapToObj(month -> "sum(CASE WHEN extract(month FROM o.%s) = %d THEN %s ELSE 0 END)"
                        .formatted(facts.time, month, amount))
                .collect(Collectors.joining(", "));
    }
}
