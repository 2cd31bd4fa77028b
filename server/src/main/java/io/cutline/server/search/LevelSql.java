package io.cutline.server.search;

import io.cutline.core.ErrorCode;
import io.cutline.plan.algebra.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The statements of one level of aggregations.
 *
 * @param conditions the search's, for each of the targets
 * @param shownKeys for each level above, the keys of the buckets that are shown, or empty if all are
 */
record LevelSql(Level level, Targets targets, List<Sql> conditions, List<Optional<Sql>> shownKeys) {
    /** A row for each bucket, in order: its keys from the top down, its count, and its metrics' figures. */
    Sql buckets() {
        int depth = level.path().size();
        List<Sql> columns = new ArrayList<>(keys(depth));
        columns.add(Sql.of("count(*) AS n"));
        for (Metric metric : level.metrics()) {
            metric.figures()
                    .forEach(figure ->
                            columns.add(Sql.of("? AS ?", aggregate(metric, figure), Sql.name("f" + columns.size()))));
        }
        if (depth == 0) {
            return Sql.of("SELECT ? FROM ?", Sql.list(columns), rows());
        }
        Bucketing own = level.path().getLast();

        Sql order = Sql.list(Lists.concat(Lists.map(own.order(), this::sortKey), List.of(key(depth - 1))));
        Sql most = Sql.number(Math.min(own.size().orElse(Long.MAX_VALUE), Aggregations.MAX_BUCKETS + 1));
        return depth == 1
                ? Sql.of("SELECT ? FROM ? ORDER BY ? LIMIT ?", Sql.list(columns), grouped(), order, most)
                : Sql.of(
                        "SELECT * FROM (SELECT ?, row_number() OVER (PARTITION BY ? ORDER BY ?) AS place FROM ?) g WHERE place <= ? ORDER BY place",
                        Sql.list(columns),
                        Sql.list(keys(depth - 1)),
                        order,
                        grouped(),
                        most);
    }

    /** A row for each bucket of the level above: its keys, and what the counts of all the buckets below it add up to. */
    Sql totals() {
        List<Sql> above = keys(level.path().size() - 1);
        boolean allCount = level.path().getLast().leastCount() <= 1;
        Sql total = allCount
                ? Sql.of("count(*) FROM ?", rows())
                : Sql.of(
                        "CAST(coalesce(sum(n), 0) AS bigint) FROM (SELECT ?, count(*) AS n FROM ?) g",
                        Sql.list(keys(level.path().size())),
                        grouped());
        return above.isEmpty()
                ? Sql.of("SELECT ?", total)
                : Sql.of("SELECT ?, ? GROUP BY ?", Sql.list(above), total, Sql.list(above));
    }

    private Sql grouped() {
        long least = level.path().getLast().leastCount();
        return Sql.of(
                "? GROUP BY ??",
                rows(),
                Sql.list(keys(level.path().size())),
                least > 1 ? Sql.of(" HAVING count(*) >= ?", Sql.number(least)) : Sql.NOTHING);
    }

    private static Sql key(int depth) {
        return Sql.name("k" + depth);
    }

    private static List<Sql> keys(int count) {
        return IntStream.range(0, count).mapToObj(LevelSql::key).toList();
    }

    private Sql valueOf(Metric metric) {
        return Sql.name("v" + level.metrics().indexOf(metric));
    }

    private Sql aggregate(Metric metric, String figure) {
        return metric.aggregate(figure, valueOf(metric));
    }

    private Sql sortKey(Bucketing.Order order) {
        return switch (order.by()) {
            case "_key" -> sorted(key(level.path().size() - 1), order, false);
            case "_count" -> sorted(Sql.of("count(*)"), order, false);
            default ->
                level.metrics().stream()
                        .flatMap(metric -> metric.figures().stream()
                                .filter(figure -> List.of(order.by(), order.by() + ".value")
                                        .contains(metric.name() + "." + figure))
                                .map(figure -> sorted(
                                        aggregate(metric, figure),
                                        order,
                                        metric.putsEmptyFirst(figure, order.descending()))))
                        .findFirst()
                        .orElseThrow(() -> ErrorCode.BAD_REQUEST.error(
                                "[", level.name(), "] has no metric [", order.by(), "] to order by"));
        };
    }

    private static Sql sorted(Sql value, Bucketing.Order order, boolean nullsFirst) {
        return Sql.of(
                nullsFirst ? "? NULLS FIRST" : "? NULLS LAST", Sql.of(order.descending() ? "? DESC" : "?", value));
    }

    /** For a FROM clause, with its WHERE. */
    private Sql rows() {
        List<Sql> inBuckets = new ArrayList<>();
        for (Sql key : keys(level.path().size())) {
            Optional<Sql> shown =
                    inBuckets.size() < shownKeys.size() ? shownKeys.get(inBuckets.size()) : Optional.empty();
            inBuckets.add(shown.map(keys -> Sql.of("? = ANY (?)", key, keys)).orElse(Sql.TRUE));
        }
        return Sql.of("(?) r WHERE ?", targets.union(this::rowsOf), Sql.all(inBuckets));
    }

    /** A document with an array is in the bucket of each element, but only once in each. */
    private Sql rowsOf(Scope scope) {
        List<Sql> columns = new ArrayList<>();
        List<Sql> from = new ArrayList<>(List.of(scope.from()));
        List<Sql> where = new ArrayList<>(List.of(conditions.get(scope.place())));
        for (Bucketing bucketing : level.path()) {
            Sql key = key(columns.size());
            Sql value = bucketing.input().in(scope);
            if (bucketing.input().isArrayIn(scope)) {
                from.add(Sql.of(
                        "LATERAL (SELECT DISTINCT ? AS v FROM unnest(?) e(v) WHERE e.v IS NOT NULL) ?",
                        bucketing.keyOf(Sql.of("e.v")),
                        value,
                        key));
                columns.add(Sql.of("?.v AS ?", key, key));
            } else {
                where.add(Sql.of("? IS NOT NULL", value));
                columns.add(Sql.of("? AS ?", bucketing.keyOf(value), key));
            }
        }
        level.metrics()
                .forEach(metric -> columns.add(Sql.of("? AS ?", metric.input().in(scope), valueOf(metric))));
        return Sql.of("SELECT ? FROM ? WHERE ?", Sql.list(columns), Sql.list(from), Sql.all(where));
    }
}
