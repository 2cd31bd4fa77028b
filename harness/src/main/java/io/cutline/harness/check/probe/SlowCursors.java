package io.cutline.harness.check.probe;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import io.cutline.tools.client.Node;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Reads some of Harborline's orders twice in one REPEATABLE READ transaction: at once, and through a cursor that is so slow that
 * writes and faults fall between its fetches. Both must give the same rows.
 */
record SlowCursors(Reads reads, int number, Node node, Notebook notebook, RandomGenerator random) implements Runnable {
    private static final List<String> QUERIES = List.of(
            "SELECT _id || ' ' || _seq_no || ' ' || status FROM orders",
            "SELECT _id || ' ' || _seq_no FROM orders WHERE status = 'shipped' ORDER BY amount_cents",
            """
            SELECT o._id || ' ' || o._seq_no || ' ' || s._seq_no || ' ' || s.domain
            FROM orders o JOIN suppliers s ON s.domain = o.domain WHERE s.verified""");
    private static final int FETCHES = 20;
    private static final int LONGEST_GAP_MILLIS = 3_000;
    private static final String DIVISION_BY_ZERO = "22012";
    private static final Duration BACK_OFF = Duration.ofMillis(500);

    @Override
    public void run() {
        while (!notebook.isOver()) {
            long began = notebook.now();
            try (Connection connection = reads.connect(node);
                    Statement statement = connection.createStatement()) {
                compare(statement, QUERIES.get(random.nextInt(QUERIES.size())), began);
            } catch (SQLException e) {
                // From its beginning, since a node that was away may have lost its hold on the cut.
                reads.failed(new Span(number, began, notebook.now()), Event.Mode.REPEAT, e);
                notebook.sleep(BACK_OFF);
            }
        }
    }

    private void compare(Statement statement, String query, long began) throws SQLException {
        boolean withHold = random.nextBoolean();
        List<String> atOnce = new ArrayList<>();
        List<String> fetched = new ArrayList<>();
        statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
        read(statement, query, atOnce);
        statement.execute("DECLARE c CURSOR %s FOR %s".formatted(withHold ? "WITH HOLD" : "", query));
        if (withHold) {
            statement.execute("COMMIT");
        }
        while (read(statement, "FETCH %d FROM c".formatted(1 + atOnce.size() / FETCHES), fetched)) {
            notebook.sleep(Duration.ofMillis(random.nextInt(LONGEST_GAP_MILLIS)));
            if (!withHold) {
                failAndRollBack(statement);
            }
        }
        Collections.sort(atOnce);
        Collections.sort(fetched);
        String wrong = "a cursor gave %,d rows for %,d, lacks %s, should not have %s (%s): %s"
                .formatted(
                        fetched.size(),
                        atOnce.size(),
                        someOnlyIn(atOnce, fetched),
                        someOnlyIn(fetched, atOnce),
                        new Span(number, began, notebook.now()),
                        query);
        notebook.add(
                new Event.Trial(Promise.EXACT, "slow cursors", 1, fetched.equals(atOnce) ? List.of() : List.of(wrong)));
    }

    /** Gives whether there were any rows. */
    private static boolean read(Statement statement, String sql, List<String> into) throws SQLException {
        int before = into.size();
        try (ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                into.add(String.valueOf(rows.getString(1)));
            }
        }
        return into.size() > before;
    }

    /** A cursor that is older than a savepoint must outlast a rollback to it. */
    private static void failAndRollBack(Statement statement) throws SQLException {
        statement.execute("SAVEPOINT s");
        try {
            statement.execute("SELECT 1 / 0");
        } catch (SQLException e) {
            if (!DIVISION_BY_ZERO.equals(e.getSQLState())) {
                throw e;
            }
        }
        statement.execute("ROLLBACK TO s; RELEASE s");
    }

    private static List<String> someOnlyIn(List<String> these, List<String> others) {
        Set<String> known = new HashSet<>(others);
        return these.stream().filter(row -> !known.contains(row)).limit(2).toList();
    }
}
