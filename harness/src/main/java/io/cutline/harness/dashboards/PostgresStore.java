package io.cutline.harness.dashboards;

import io.cutline.harness.local.LocalPostgres;
import io.cutline.tools.util.Threads;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;

/** A PostgreSQL server. A bulk is one transaction and one round trip, with a statement for each table and kind of write in it. */
public final class PostgresStore extends Store {
    private static final int WRITERS = 32;

    private final LocalPostgres server;
    private final Queue<Connection> idle = new ConcurrentLinkedQueue<>();
    private final Semaphore free = new Semaphore(WRITERS, true);

    /** Its connections end with the server. */
    public PostgresStore(LocalPostgres server) throws SQLException {
        this.server = server;
        for (int i = 0; i < WRITERS; i++) {
            idle.add(server.connect());
        }
    }

    @Override
    void create(Table table) {
        require(table.createSql(), List.of());
    }

    @Override
    void insert(List<Write> rows) {
        require(insertSql(rows.getFirst().table()), List.of(json(rows)));
    }

    @Override
    void finishLoad(List<Table> tables) throws SQLException {
        Threads.runAll(
                tables.stream().<Runnable>map(table -> () -> index(table)).toList());
        try (Connection connection = server.connect();
                Statement statement = connection.createStatement()) {
            statement.execute("CHECKPOINT");
        }
    }

    private void index(Table table) {
        require(
                "ALTER TABLE %s ADD PRIMARY KEY (%s)"
                        .formatted(table.name, table.key().name()),
                List.of());
        table.postgresIndexes.forEach(index -> require("CREATE INDEX ON " + table.name + " " + index, List.of()));
        require("VACUUM ANALYZE " + table.name, List.of());
    }

    /** Only a row's last write is sent. Tables and rows go in one order, so that bulks do not deadlock over the busiest rows. */
    @Override
    Optional<String> write(List<Write> bulk) {
        Map<Table, Map<String, Write>> byTable = new TreeMap<>(Comparator.comparing(table -> table.name));
        bulk.forEach(write ->
                byTable.computeIfAbsent(write.table(), _ -> new TreeMap<>()).put(write.id(), write));
        List<String> statements = new ArrayList<>();
        List<String> parameters = new ArrayList<>();
        byTable.forEach((table, writes) -> writes.values().stream()
                .collect(Collectors.groupingBy(Write::deletes, TreeMap::new, Collectors.toList()))
                .forEach((deletes, rows) -> {
                    statements.add(deletes ? deleteSql(table) : upsertSql(table));
                    parameters.add(
                            deletes
                                    ? rows.stream().map(Write::id).collect(Collectors.joining(",", "{", "}"))
                                    : json(rows));
                }));
        return execute(String.join(";", statements), parameters);
    }

    private static String insertSql(Table table) {
        return "INSERT INTO " + table.name + " SELECT * FROM json_populate_recordset(NULL::" + table.name
                + ", ?::json)";
    }

    private static String upsertSql(Table table) {
        return insertSql(table) + " ON CONFLICT (" + table.key().name() + ") DO UPDATE SET "
                + table.columns.stream()
                        .skip(1)
                        .map(column -> column.name() + " = excluded." + column.name())
                        .collect(Collectors.joining(", "));
    }

    private static String deleteSql(Table table) {
        String type = table.key().type().equals("keyword") ? "text" : "bigint";
        return "DELETE FROM " + table.name + " WHERE " + table.key().name() + " = ANY(?::" + type + "[])";
    }

    private static String json(Collection<Write> rows) {
        var json = new StringBuilder();
        rows.forEach(row -> row.appendJson(json.append(json.isEmpty() ? '[' : ','), 0));
        return json.append(']').toString();
    }

    private void require(String sql, List<String> parameters) {
        execute(sql, parameters).ifPresent(error -> {
            throw new IllegalStateException(error);
        });
    }

    private Optional<String> execute(String sql, List<String> parameters) {
        free.acquireUninterruptibly();
        Connection connection = idle.remove();
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int i = 0; i < parameters.size(); i++) {
                statement.setString(i + 1, parameters.get(i));
            }
            statement.execute();
            return Optional.empty();
        } catch (SQLException e) {
            return Optional.of(e.getSQLState() + " " + e.getMessage());
        } finally {
            idle.add(connection);
            free.release();
        }
    }

    @Override
    Connection connect(int ignored) throws SQLException {
        return server.connect();
    }
}
