package io.cutline.harness.rides;

import io.cutline.harness.rides.Rides.Index;
import io.cutline.tools.client.Node;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;

/**
 * At one cut, copies the tables into DuckDB by plain scans and asks both the same queries. That checks the joins, and not that
 * writes are kept.
 */
public final class Audit {
    private static final int OF_EACH_PANEL = 10;
    private static final Map<String, String> SQL_TYPES =
            Map.of("keyword", "text", "date", "timestamp", "long", "bigint");

    private Audit() {}

    /** Prints what it finds, and tells whether every answer was right. */
    public static boolean passes(Node node, Rides data, RandomGenerator random) throws SQLException, IOException {
        try (Connection cluster = node.connect();
                Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
            cluster.setAutoCommit(false);
            cluster.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            for (Index index : Index.values()) {
                copy(index, cluster, duck);
            }
            int wrong = 0;
            long rows = 0;
            for (Panel panel : Panel.values()) {
                for (int i = 0; i < OF_EACH_PANEL; i++) {
                    Panel.Query query = panel.query(data, random);
                    var expected = query.ask(duck);
                    rows += expected.rows();
                    if (!query.ask(cluster).equals(expected)) {
                        System.out.println("WRONG " + query);
                        wrong++;
                    }
                }
            }
            System.out.printf(
                    "Checked %d answers of %d rows against DuckDB: %d wrong%n",
                    OF_EACH_PANEL * Panel.values().length, rows, wrong);
            return wrong == 0;
        }
    }

    private static void copy(Index index, Connection from, Connection to) throws SQLException, IOException {
        List<String> columns = new ArrayList<>(List.of("_id text"));
        for (int i = 0; i < index.columns.size(); i += 2) {
            String type = index.columns.get(i + 1);
            columns.add(index.columns.get(i) + " " + SQL_TYPES.getOrDefault(type, type));
        }
        Path file = Files.createTempFile("rides", ".csv");
        try (Statement read = from.createStatement();
                Statement write = to.createStatement()) {
            read.setFetchSize(50_000);
            try (ResultSet rows = read.executeQuery("SELECT _id, * FROM " + index.table());
                    Writer csv = Files.newBufferedWriter(file)) {
                while (rows.next()) {
                    for (int i = 1; i <= columns.size(); i++) {
                        csv.append(Objects.toString(rows.getString(i), "")).append(i < columns.size() ? ',' : '\n');
                    }
                }
            }
            write.execute("CREATE TABLE %s (%s)".formatted(index.table(), String.join(", ", columns)));
            write.execute("COPY %s FROM '%s' (HEADER false)".formatted(index.table(), file));
        } finally {
            Files.delete(file);
        }
    }
}
