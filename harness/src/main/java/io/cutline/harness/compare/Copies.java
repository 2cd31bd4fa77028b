package io.cutline.harness.compare;

import io.cutline.harness.load.Indices;
import io.cutline.tools.util.Threads;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;

/** Copies PostgreSQL's tables to the other two engines. */
public record Copies(Connection postgres) {
    private static final int BULK = 4_000;
    private static final int BULKS_IN_FLIGHT = 8;
    private static final Map<String, String> MAPPING_TYPES = Map.of(
            "text",
            "keyword",
            "int8",
            "long",
            "int4",
            "integer",
            "float8",
            "double",
            "bool",
            "boolean",
            "timestamp",
            "date");

    /** Each table's number of shards. */
    public Map<String, String> tables() throws SQLException {
        return pairs("SELECT relname, coalesce(obj_description(oid), '1') FROM pg_class"
                + " WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace ORDER BY oid");
    }

    public void toDuckDb(String table, Connection duck) throws SQLException, IOException {
        String columns = columns(table).entrySet().stream()
                .map(column -> '"' + column.getKey() + "\" " + column.getValue())
                .collect(Collectors.joining(", "));
        Path file = Files.createTempFile(table, ".csv");
        try (Statement statement = duck.createStatement()) {
            try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
                postgres.unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyOut("COPY " + table + " TO STDOUT (FORMAT csv)", out);
            }
            statement.execute("CREATE TABLE %s (%s)".formatted(table, columns));
            statement.execute("COPY %s FROM '%s' (HEADER false, AUTO_DETECT false, ALLOW_QUOTED_NULLS false)"
                    .formatted(table, file));
        } finally {
            Files.delete(file);
        }
    }

    /** A row's id is its column {@code _id}, or else its number. */
    public void toCutline(String table, int shards, int replicas, Indices indices) throws SQLException {
        Map<String, String> types = columns(table);
        String id = types.remove("_id") == null ? "(row_number() OVER ())::text" : "_id";
        types.replaceAll((_, type) -> MAPPING_TYPES.get(type));
        indices.create(table, shards, replicas, types);
        String fields = types.keySet().stream().map(name -> '"' + name + '"').collect(Collectors.joining(", "));
        String query =
                "SELECT to_json(%s), (SELECT to_json(d) FROM (SELECT %s) d) FROM %s".formatted(id, fields, table);
        Queue<CompletableFuture<Void>> sent = new ArrayDeque<>();
        long documents = 0;
        postgres.setAutoCommit(false);
        try (Statement statement = postgres.createStatement()) {
            statement.setFetchSize(BULK);
            ResultSet rows = statement.executeQuery(query);
            for (boolean more = rows.next(); more; ) {
                var bulk = new StringBuilder();
                int size = 0;
                for (; more && size < BULK; more = rows.next(), size++) {
                    bulk.append("{\"index\":{\"_index\":\"" + table + "\",\"_id\":" + rows.getString(1) + "}}\n");
                    bulk.append(rows.getString(2)).append('\n');
                }
                int writes = size;
                documents += writes;
                sent.add(Threads.start(() -> indices.load(bulk.toString(), writes)));
                if (sent.size() > BULKS_IN_FLIGHT) {
                    sent.remove().join();
                }
            }
        } finally {
            postgres.setAutoCommit(true);
        }
        sent.forEach(CompletableFuture::join);
        indices.requireCount(table, documents);
    }

    private Map<String, String> columns(String table) throws SQLException {
        return pairs("SELECT column_name, udt_name FROM information_schema.columns"
                + " WHERE table_schema = 'public' AND table_name = '" + table + "' ORDER BY ordinal_position");
    }

    private Map<String, String> pairs(String query) throws SQLException {
        Map<String, String> pairs = new LinkedHashMap<>();
        try (Statement statement = postgres.createStatement();
                ResultSet rows = statement.executeQuery(query)) {
            while (rows.next()) {
                pairs.put(rows.getString(1), rows.getString(2));
            }
        }
        return pairs;
    }
}
