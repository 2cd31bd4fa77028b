package io.cutline.harness.compare;

import java.math.BigInteger;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** An answer, in a form that does not depend on the driver or on the engine's types for numbers. */
public record Rows(List<List<Object>> rows) {
    /** Sums of doubles depend on the order of their terms. */
    private static final double TOLERANCE = 1e-9;

    public static Rows of(ResultSet result) throws SQLException {
        List<List<Object>> rows = new ArrayList<>();
        int columns = result.getMetaData().getColumnCount();
        while (result.next()) {
            List<Object> row = new ArrayList<>(columns);
            for (int i = 1; i <= columns; i++) {
                row.add(
                        switch (result.getObject(i)) {
                            case null -> null;
                            case Timestamp time -> time.toLocalDateTime();
                            case java.sql.Date day -> day.toLocalDate().atStartOfDay();
                            case LocalDate day -> day.atStartOfDay();
                            case Object other -> other;
                        });
            }
            rows.add(row);
        }
        return new Rows(rows);
    }

    /** Whether the two have the same rows in the same order. */
    public boolean matches(Rows other) {
        return rows.size() == other.rows.size()
                && IntStream.range(0, rows.size()).allMatch(i -> matches(rows.get(i), other.rows.get(i)));
    }

    private static boolean matches(List<Object> row, List<Object> other) {
        return row.size() == other.size()
                && IntStream.range(0, row.size()).allMatch(i -> compare(row.get(i), other.get(i), TOLERANCE) == 0);
    }

    public Rows sorted() {
        Comparator<List<Object>> byColumns = (row, other) -> IntStream.range(0, row.size())
                .map(i -> compare(row.get(i), other.get(i), 0))
                .filter(order -> order != 0)
                .findFirst()
                .orElse(0);
        return new Rows(rows.stream().sorted(byColumns).toList());
    }

    private static int compare(Object left, Object right, double tolerance) {
        if (left == null || right == null) {
            return Boolean.compare(left == null, right == null);
        }
        if (!(left instanceof Number a && right instanceof Number b)) {
            return left.toString().compareTo(right.toString());
        }
        if (isWhole(a) || isWhole(b)) {
            int order = Double.compare(a.doubleValue(), b.doubleValue());
            return order != 0 ? order : Long.compare(a.longValue(), b.longValue());
        }
        double gap = a.doubleValue() - b.doubleValue();
        return Math.abs(gap) <= tolerance * Math.abs(a.doubleValue()) ? 0 : gap < 0 ? -1 : 1;
    }

    private static boolean isWhole(Number number) {
        return number instanceof Long || number instanceof Integer || number instanceof BigInteger;
    }
}
