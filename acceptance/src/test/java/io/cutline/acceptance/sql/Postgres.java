package io.cutline.acceptance.sql;

import io.zonky.test.db.postgres.embedded.EmbeddedPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** The oracle: PostgreSQL 15 with the order of C, the letters of C.UTF-8, and pg_trgm. */
final class Postgres implements AutoCloseable {
    /** Agrees with Lucene's standard analyzer on the plain words that the tests search. */
    private static final String MATCH = """
            CREATE FUNCTION match(text, text) RETURNS boolean IMMUTABLE STRICT LANGUAGE sql AS $$
              SELECT array_remove(regexp_split_to_array(lower($1), '[^a-z0-9]+'), '')
                  && regexp_split_to_array(lower($2), '[^a-z0-9]+') $$
            """;

    private final EmbeddedPostgres server;

    Postgres() throws IOException, SQLException {
        server = EmbeddedPostgres.builder()
                .setLocaleConfig("locale", "C")
                .setLocaleConfig("lc-ctype", "C.UTF-8")
                .setServerConfig("jit", "off")
                .setServerConfig("work_mem", "64MB")
                .setServerConfig("max_parallel_workers_per_gather", "0")
                .setPGStartupWait(Duration.ofMinutes(2))
                .start();
        execute(MATCH);
        execute("CREATE EXTENSION pg_trgm");
    }

    Connection connect() throws SQLException {
        return DriverManager.getConnection(server.getJdbcUrl("postgres", "postgres"));
    }

    void load(Table table) throws SQLException {
        List<String> columns = new ArrayList<>();
        table.fields().forEach((name, type) -> columns.add('"' + name + "\" " + sqlType(type)));
        execute("CREATE TABLE " + table.name() + " (" + String.join(", ", columns) + ")");
        String marks = String.join(", ", Collections.nCopies(columns.size(), "?"));
        try (Connection connection = connect();
                PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO " + table.name() + " VALUES (" + marks + ")")) {
            try (Statement set = connection.createStatement()) {
                // As in a document, a time without an offset is in UTC.
                set.execute("SET TIME ZONE 'UTC'");
            }
            for (List<Object> row : table.rows()) {
                for (int i = 0; i < row.size(); i++) {
                    insert.setObject(i + 1, Objects.toString(row.get(i), null), Types.OTHER);
                }
                insert.addBatch();
            }
            insert.executeBatch();
        }
        execute("ANALYZE " + table.name());
        if (table.fields().containsKey("id")) {
            // PostgreSQL reads t._id as _id(t), which gives a column that * leaves out. Here id is the row's position.
            execute("CREATE FUNCTION _id(" + table.name() + ") RETURNS text IMMUTABLE RETURN ($1).id::text");
        }
    }

    void drop(Table table) throws SQLException {
        execute("DROP TABLE " + table.name() + " CASCADE");
    }

    void execute(String sql) throws SQLException {
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static String sqlType(String mappingType) {
        return switch (mappingType) {
            case "keyword" -> "text";
            case "long" -> "bigint";
            case "double" -> "float8";
            case "date" -> "timestamptz";
            default -> mappingType;
        };
    }

    @Override
    public void close() throws IOException {
        server.close();
    }
}
