package io.cutline.harness.compare;

import io.cutline.harness.report.Spread;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Runs each query on each engine, and prints a line for it. A time is the median of the runs after the first. */
public final class Comparison {
    private static final int TIMEOUT_SECONDS = 30;
    private static final int POSTGRES_REPEATS = 2;
    private static final Pattern ORDERED = Pattern.compile("ORDER BY[^)]*$", Pattern.CASE_INSENSITIVE);

    /** A cliff is a time of more than so many times PostgreSQL's, plus so many milliseconds. */
    private static final double CLIFF_RATIO = 3;

    private static final double CLIFF_MILLIS = 5;

    /** @param rows empty if the query failed, and then it has an {@code error} and infinite times */
    private record Timed(Optional<Rows> rows, double first, double warm, String error) {}

    private final Connection cutline;
    private final Optional<Connection> postgres;
    private final Connection duck;
    private final int repeats;

    public Comparison(Connection cutline, Optional<Connection> postgres, Connection duck, int repeats) {
        this.cutline = cutline;
        this.postgres = postgres;
        this.duck = duck;
        this.repeats = repeats;
    }

    /** Runs all the queries on Cutline, for its compiler's sake. */
    public void warmUp(Map<String, String> queries) {
        queries.values().forEach(sql -> time(cutline, sql, 0));
    }

    /** Tells whether Cutline answered every query, and as each peer did that answered it. */
    public boolean run(Map<String, String> queries) {
        System.out.printf(
                "%-30s %7s %9s %9s %10s %7s %9s %7s%n",
                "ms", "rows", "first", "Cutline", "PostgreSQL", "ratio", "DuckDB", "ratio");
        List<Double> toPostgres = new ArrayList<>();
        List<Double> toDuck = new ArrayList<>();
        List<String> cliffs = new ArrayList<>();
        List<String> wrong = new ArrayList<>();
        queries.forEach((name, sql) -> {
            Timed ours = time(cutline, sql, repeats);
            Timed pg = postgres.map(peer -> time(peer, sql, Math.min(repeats, POSTGRES_REPEATS)))
                    .orElse(new Timed(Optional.empty(), Double.NaN, Double.NaN, ""));
            Timed ducks = time(duck, sql, repeats);
            String remark = ours.error + remark("PostgreSQL", sql, ours, pg) + remark("DuckDB", sql, ours, ducks);
            if (ours.rows.isEmpty() || remark.contains("WRONG")) {
                wrong.add(name);
            }
            if (ours.warm > CLIFF_RATIO * pg.warm + CLIFF_MILLIS) {
                cliffs.add(name);
            }
            pg.rows.ifPresent(_ -> toPostgres.add(ours.warm / pg.warm));
            ducks.rows.ifPresent(_ -> toDuck.add(ours.warm / ducks.warm));
            System.out.printf(
                    "%-30s %7d %9.1f %9.1f %10.1f %7.2f %9.1f %7.2f %s%n",
                    name,
                    ours.rows.map(rows -> rows.rows().size()).orElse(0),
                    ours.first,
                    ours.warm,
                    pg.warm,
                    ours.warm / pg.warm,
                    ducks.warm,
                    ours.warm / ducks.warm,
                    remark);
        });
        System.out.printf(
                "Over 3 times PostgreSQL's time and 5 ms: %s%nWrong or failed: %s%n"
                        + "RESULT geometric_mean_to_postgres=%.3f geometric_mean_to_duckdb=%.3f%n",
                cliffs, wrong, geometricMean(toPostgres), geometricMean(toDuck));
        return wrong.isEmpty();
    }

    private static String remark(String peer, String sql, Timed ours, Timed theirs) {
        if (ours.rows.isEmpty() || theirs.rows.isEmpty()) {
            return theirs.error.isEmpty() ? "" : " " + peer + ": " + theirs.error;
        }
        Rows rows = ours.rows.get();
        Rows expected = theirs.rows.get();
        if (rows.matches(expected)) {
            return "";
        }
        if (!rows.sorted().matches(expected.sorted())) {
            return " WRONG by " + peer;
        }
        return ORDERED.matcher(sql).find() ? " in another order than " + peer + "'s (ties?)" : "";
    }

    private static Timed time(Connection engine, String sql, int repeats) {
        double[] millis = new double[1 + repeats];
        Rows rows = null;
        for (int run = 0; run < millis.length; run++) {
            try (Statement statement = engine.createStatement()) {
                statement.setQueryTimeout(TIMEOUT_SECONDS);
                long start = System.nanoTime();
                try (ResultSet result = statement.executeQuery(sql)) {
                    rows = Rows.of(result);
                }
                millis[run] = (System.nanoTime() - start) / 1e6;
            } catch (SQLException e) {
                String error = e.getMessage().lines().findFirst().orElse("failed");
                return new Timed(Optional.empty(), Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY, error);
            }
        }
        return new Timed(
                Optional.of(rows),
                millis[0],
                Spread.of(Arrays.stream(millis).skip(1)).p50(),
                "");
    }

    private static double geometricMean(List<Double> ratios) {
        return Math.exp(ratios.stream().mapToDouble(Math::log).average().orElse(Double.NaN));
    }
}
