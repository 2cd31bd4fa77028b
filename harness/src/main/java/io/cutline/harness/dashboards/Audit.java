package io.cutline.harness.dashboards;

import io.cutline.harness.compare.Rows;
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
import java.util.Objects;
import java.util.random.RandomGenerator;

/**
 * At one cut, copies the tables into DuckDB by plain scans and asks both the same queries. That checks the joins, and not that
 * writes are kept.
 */
public final class Audit {
    private static final int OF_EACH_PANEL = 10;

    private Audit() {}

    /** Prints what it finds, and tells whether every answer was right. */
    public static boolean passes(Store store, Company company, Feed feed, RandomGenerator random)
            throws SQLException, IOException {
        try (Connection cluster = store.connect(store.serverFor(0));
                Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
            cluster.setAutoCommit(false);
            cluster.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            for (Table table : company.tables) {
                copy(table, cluster, duck);
            }
            int wrong = 0;
            List<String> empty = new ArrayList<>();
            long rows = 0;
            for (Panel panel : company.panels) {
                long rowsBefore = rows;
                for (int i = 0; i < OF_EACH_PANEL; i++) {
                    Panel.Query query = panel.query(random, feed.now());
                    Rows expected = query.ask(duck);
                    rows += expected.rows().size();
                    Rows answered = query.ask(cluster);
                    if (!answered.matches(expected)) {
                        System.out.printf(
                                "WRONG %s %s%n%s%ngot %s%nexpected %s%n",
                                panel.name(), query.parameters(), query.sql(), answered, expected);
                        wrong++;
                    }
                }
                if (rows == rowsBefore) {
                    empty.add(panel.name());
                }
            }
            System.out.printf(
                    "Checked %d answers of %d rows against DuckDB: %d wrong%s%n",
                    OF_EACH_PANEL * company.panels.size(),
                    rows,
                    wrong,
                    empty.isEmpty() ? "" : "; no rows from " + empty);
            return wrong == 0;
        }
    }

    private static void copy(Table table, Connection from, Connection to) throws SQLException, IOException {
        int columns = table.columns.size();
        Path file = Files.createTempFile(table.name, ".csv");
        try (Statement read = from.createStatement();
                Statement write = to.createStatement()) {
            read.setFetchSize(50_000);
            try (ResultSet rows = read.executeQuery("SELECT " + table.columnNames() + " FROM " + table.name);
                    Writer csv = Files.newBufferedWriter(file)) {
                while (rows.next()) {
                    for (int i = 1; i <= columns; i++) {
                        csv.append(Objects.toString(rows.getString(i), "")).append(i < columns ? ',' : '\n');
                    }
                }
            }
            write.execute(table.createSql());
            write.execute("COPY %s FROM '%s' (HEADER false, AUTO_DETECT false)".formatted(table.name, file));
        } finally {
            Files.delete(file);
        }
    }
}
