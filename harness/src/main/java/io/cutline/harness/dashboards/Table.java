package io.cutline.harness.dashboards;

import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** An index in Cutline, or a table in PostgreSQL. Its rows are numbered from 0, and its first column is their id. */
final class Table {
    private static final Map<String, String> SQL_TYPES =
            Map.of("keyword", "text", "date", "timestamp", "long", "bigint", "double", "double precision");

    /**
     * What a row's values are made from, column by column.
     *
     * @param time when the row was or will be inserted, if the table is in order of time
     * @param stage how many of the table's {@link #rewrites} are due by now
     * @param fixed gives the same draws at each write of the row
     * @param fresh gives new ones
     */
    record Row(int number, LocalDateTime time, int stage, RandomGenerator fixed, RandomGenerator fresh) {}

    /** @param type as in a mapping */
    record Column(String name, String type, Function<Row, Object> value) {}

    final String name;
    final int size;
    final int shards;
    final List<Column> columns = new ArrayList<>();
    final List<String> postgresIndexes = new ArrayList<>();
    final List<Duration> rewrites = new ArrayList<>();

    /** Null unless the table is in order of time. */
    String timeColumn;

    Table(String name, int size, int shards) {
        this.name = name;
        this.size = size;
        this.shards = shards;
    }

    /** No text may need escaping in JSON or CSV. */
    Table column(String name, String type, Function<Row, Object> value) {
        columns.add(new Column(name, type, value));
        return this;
    }

    /**
     * Puts the table in order of time, with this column for it. As the clock advances, new rows are inserted and the oldest are
     * deleted. In between, each row is written again at each of these ages, as when an order is paid and then shipped.
     */
    Table timeOrdered(String column, Duration... ages) {
        timeColumn = column;
        rewrites.addAll(List.of(ages));
        return column(column, "date", Row::time);
    }

    /** Each is what follows {@code CREATE INDEX ON table}. The primary key needs none. */
    Table indexedInPostgres(String... indexes) {
        postgresIndexes.addAll(List.of(indexes));
        return this;
    }

    Column key() {
        return columns.getFirst();
    }

    String columnNames() {
        return columns.stream().map(Column::name).collect(Collectors.joining(", "));
    }

    String createSql() {
        return columns.stream()
                .map(column -> column.name + " " + SQL_TYPES.getOrDefault(column.type, column.type))
                .collect(Collectors.joining(", ", "CREATE TABLE " + name + " (", ")"));
    }
}
