package io.cutline.harness.check.probe;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Position;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import io.cutline.tools.client.Cut;
import io.cutline.tools.client.Node;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Keeps REPEATABLE READ transactions open for longer than a fault lasts, and reads one index after another in them. */
record LongTransactions(Reads reads, int number, Node node, Notebook notebook, RandomGenerator random)
        implements Runnable {
    private static final int LONGEST_SECONDS = 90;
    private static final Duration GAP = Duration.ofMillis(500);

    @Override
    public void run() {
        while (!notebook.isOver()) {
            long began = notebook.now();
            try (Connection connection = reads.connect(node);
                    Statement statement = connection.createStatement()) {
                statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
                transact(statement);
            } catch (SQLException e) {
                // From its beginning, since a node that was away may have lost its hold on the cut.
                reads.failed(new Span(number, began, notebook.now()), Event.Mode.REPEAT, e);
                notebook.sleep(GAP);
            }
        }
    }

    private void transact(Statement statement) throws SQLException {
        long connection = reads.newConnection();
        long end = notebook.now() + TimeUnit.SECONDS.toNanos(random.nextInt(LONGEST_SECONDS));
        Reads.Request opening = reads.next(Event.Mode.REFRESH, random);
        Reads.Reply first = reads.ask(statement, opening.selection(), number);
        reads.answered(opening, connection, first);
        Map<Reads.Selection, Cut> held = new HashMap<>(Map.of(opening.selection(), first.cut()));
        try {
            while (notebook.now() < end && !notebook.isOver()) {
                notebook.sleep(GAP);
                Reads.Selection selection =
                        reads.next(Event.Mode.REPEAT, random).selection();
                Reads.Reply reply = reads.ask(statement, selection, number);
                Cut earlier = held.computeIfAbsent(selection, _ -> reply.cut());
                reads.answered(
                        new Reads.Request(selection, Event.Mode.REPEAT, Optional.of(earlier)), connection, reply);
            }
        } catch (SQLException e) {
            if (!Reads.NOT_COVERED.equals(e.getSQLState())) {
                throw e;
            }
            notebook.add(new Event.Uncovered(first.span(), first.cut().ageMillis(), e.getMessage()));
        } finally {
            noteAsOneCut(held.values());
        }
    }

    /** What different statements read of different indices must be as untorn as what one statement reads. */
    private void noteAsOneCut(Collection<Cut> cuts) {
        SortedMap<String, List<Long>> together = new TreeMap<>();
        cuts.forEach(cut -> together.putAll(Position.parse(cut.seqNos()).seqNos()));
        notebook.add(new Event.JoinCut(new Position(together)));
        List<String> ids = cuts.stream().map(Cut::id).distinct().toList();
        notebook.add(new Event.Trial(
                Promise.REPEATABLE_READ,
                "long transactions",
                1,
                ids.size() == 1 ? List.of() : List.of("one transaction on node " + number + " read cuts " + ids)));
    }
}
