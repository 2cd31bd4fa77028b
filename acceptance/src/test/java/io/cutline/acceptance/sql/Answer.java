package io.cutline.acceptance.sql;

import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** What one system said to a query. */
sealed interface Answer {
    record Failure(String sqlState, String message) implements Answer {}

    /** Doubles are Double. Every other value is the server's own text, so a numeric's scale counts. */
    record Rows(List<String> columns, List<List<Object>> rows) implements Answer {
        /** The order of additions, and the C library's last digit, are not fixed even in PostgreSQL. */
        private static final double TOLERANCE = 1e-11;

        @Override
        public String toString() {
            return rows.size() + " rows of " + columns + ": " + rows.subList(0, Math.min(3, rows.size()));
        }

        Optional<String> differenceFrom(Rows expected, boolean ordered) {
            if (!columns.equals(expected.columns)) {
                return Optional.of("columns " + columns + ", expected " + expected.columns);
            }
            List<List<Object>> got = ordered ? rows : sorted();
            List<List<Object>> wanted = ordered ? expected.rows : expected.sorted();
            for (int i = 0; i < Math.max(got.size(), wanted.size()); i++) {
                if (i >= got.size() || i >= wanted.size() || !same(got.get(i), wanted.get(i))) {
                    return Optional.of("%d rows, expected %d; row %d is %s, expected %s"
                            .formatted(got.size(), wanted.size(), i, describe(got, i), describe(wanted, i)));
                }
            }
            return Optional.empty();
        }

        private static String describe(List<List<Object>> rows, int row) {
            return row < rows.size() ? rows.get(row).toString() : "missing";
        }

        private List<List<Object>> sorted() {
            return rows.stream()
                    .map(row -> Map.entry(sortKey(row), row))
                    .sorted(Map.Entry.comparingByKey())
                    .map(Map.Entry::getValue)
                    .toList();
        }

        /** Doubles come last, where a difference in their last digits can do least to the order. */
        private static String sortKey(List<Object> row) {
            StringBuilder exact = new StringBuilder();
            StringBuilder doubles = new StringBuilder();
            for (Object value : row) {
                if (value instanceof Double number) {
                    doubles.append((float) (number + 0.0)).append('\0');
                } else {
                    exact.append(value == null ? "\1" : value);
                }
                exact.append('\0');
            }
            return exact.append(doubles).toString();
        }

        private static boolean same(List<Object> got, List<Object> wanted) {
            return IntStream.range(0, got.size())
                    .allMatch(i -> Objects.equals(got.get(i), wanted.get(i))
                            || (got.get(i) instanceof Double a
                                    && wanted.get(i) instanceof Double b
                                    && Math.abs(a - b) <= TOLERANCE * Math.min(Math.abs(a), Math.abs(b))));
        }
    }

    static Answer read(ResultSet results) throws SQLException {
        ResultSetMetaData meta = results.getMetaData();

        List<String> columns = new ArrayList<>();
        for (int i = 1; i <= meta.getColumnCount(); i++) {
            // Cutline has no varchar apart from text.
            columns.add(meta.getColumnLabel(i) + " " + meta.getColumnTypeName(i).replace("varchar", "text"));
        }
        List<List<Object>> rows = new ArrayList<>();
        while (results.next()) {
            List<Object> row = new ArrayList<>();
            for (int i = 1; i <= columns.size(); i++) {
                row.add(meta.getColumnType(i) == Types.DOUBLE ? results.getObject(i) : results.getString(i));
            }
            rows.add(row);
        }
        return new Rows(columns, rows);
    }
}
