package io.cutline.harness.train;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A join of some kind, on some key, with some filters and some output. One side is always filtered down to a few rows in a hundred. */
final class RandomQuery {
    /** @param sql with {@code #} for its table, and one parameter or two */
    private record Filter(String sql, Function<RandomGenerator, List<Object>> values) {}

    private static final List<Filter> NARROW = List.of(
            new Filter("#.g = ?", random -> List.of("g" + random.nextInt(Tables.GROUPS))),
            new Filter("#.i = ?", random -> List.of(random.nextInt(Tables.GROUPS))),
            new Filter("#.n = ?", random -> List.of(random.nextLong(300))),
            new Filter("#.k IN (?, ?)", random -> List.of("r" + random.nextInt(300), "r" + random.nextInt(300))),
            new Filter("match(#.words, ?)", random -> List.of("w" + random.nextInt(Tables.WORDS))),
            new Filter("#.at >= ? AND #.at < ?", random -> {
                int from = random.nextInt(Tables.MINUTES);
                return List.of(minute(from), minute(from + 1000));
            }));

    private static final List<Filter> WIDE = List.of(
            new Filter("#.x >= ?", random -> List.of(random.nextDouble(90))),
            new Filter("#.at >= ?", random -> List.of(minute(random.nextInt(Tables.MINUTES)))),
            new Filter("#.b = ?", random -> List.of(random.nextBoolean())),
            new Filter("#.i < ?", random -> List.of(random.nextInt(Tables.GROUPS))),
            new Filter("#.g <> ?", random -> List.of("g" + random.nextInt(Tables.GROUPS))));

    private static final List<String> KEYS = List.of("a.k = b.name", "a.k = b._id", "a.n = b.num");
    private static final List<String> GROUPS = List.of("#.g", "#.i", "#.name", "#.b, #.g", "date_trunc('day', #.at)");
    private static final List<String> AGGREGATES =
            List.of("sum(#.num)", "sum(#.x)", "sum(#.i), max(#.at)", "avg(#.x), min(#.n)", "count(DISTINCT #.n)");

    private final List<Filter> filters = new ArrayList<>();
    private final String sql;

    RandomQuery(RandomGenerator random) {
        List<String> sides = random.nextInt(3) == 0 ? List.of("a", "b") : List.of("b", "a");
        String outer = sides.getFirst();
        String inner = sides.getLast();
        String key = any(KEYS, random);
        String other = table(inner);
        int kind = random.nextInt(8);
        String second = random.nextBoolean() ? " AND " + filter(WIDE, inner, random) : "";
        String from = table(outer)
                + switch (kind) {
                    case 0 -> " WHERE EXISTS (SELECT 1 FROM " + other + " WHERE " + key + second + ") AND ";
                    case 1 -> " WHERE NOT EXISTS (SELECT 1 FROM " + other + " WHERE " + key + second + ") AND ";
                    case 2 -> " LEFT JOIN " + other + " ON " + key + second + " WHERE ";
                    case 3 -> " JOIN " + other + " ON " + key + second + " JOIN t2 c ON c.num = b.n WHERE ";
                    default -> " JOIN " + other + " ON " + key + second + " WHERE ";
                }
                + filter(NARROW, outer, random)
                + (random.nextBoolean() ? " AND " + filter(WIDE, outer, random) : "");
        List<String> visible = kind < 2 ? List.of(outer) : kind == 3 ? List.of("a", "b", "c") : sides;
        String first = any(visible, random);
        String measured = kind < 2 ? outer : "a";
        String group = any(GROUPS, random).replace("#", first);
        String aggregates = any(AGGREGATES, random).replace("#", measured);
        String columns = "%s._id, %s.at, %s.num, %s.name, %s.x".formatted(measured, measured, measured, first, first);
        sql = switch (random.nextInt(6)) {
            case 0 -> "SELECT count(*), " + aggregates + " FROM " + from;
            case 1, 2 -> "SELECT " + group + ", count(*), " + aggregates + " FROM " + from + " GROUP BY " + group;
            case 3 ->
                "SELECT " + aggregates + ", " + group + " FROM " + from + " GROUP BY " + group
                        + " ORDER BY 1 DESC, 2 LIMIT 10";
            case 4 -> "SELECT " + columns + " FROM " + from + " ORDER BY 2 DESC, 3 LIMIT 40";
            default -> "SELECT " + columns + " FROM " + from + (random.nextBoolean() ? " ORDER BY 5, 1" : " LIMIT 300");
        };
    }

    /** Runs it with fresh parameters, and reads the rows. */
    void run(Connection connection, RandomGenerator random) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            int position = 1;
            for (Filter filter : filters) {
                for (Object value : filter.values().apply(random)) {
                    statement.setObject(position++, value);
                }
            }
            try (ResultSet rows = statement.executeQuery()) {
                while (rows.next()) {
                    // The rows are not wanted.
                }
            }
        }
    }

    /** Filters must be drawn in the order in which the statement has them. */
    private String filter(List<Filter> choices, String alias, RandomGenerator random) {
        filters.add(any(choices, random));
        return filters.getLast().sql().replace("#", alias);
    }

    private static String table(String alias) {
        return alias.equals("a") ? "t0 a" : "t1 b";
    }

    private static LocalDateTime minute(int minute) {
        return LocalDateTime.ofEpochSecond(60L * minute, 0, ZoneOffset.UTC);
    }

    private static <T> T any(List<T> choices, RandomGenerator random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
