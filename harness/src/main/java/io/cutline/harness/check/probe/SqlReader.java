package io.cutline.harness.check.probe;

import io.cutline.harness.check.seen.Event.Mode;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Span;
import io.cutline.tools.client.Cut;
import io.cutline.tools.client.Node;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Mixes every kind of freshness, and transactions, on one SQL connection. After a failure it takes a new one. */
final class SqlReader implements Runnable {
    private static final List<Mode> MODES =
            List.of(Mode.REFRESH, Mode.REFRESH, Mode.REFRESH, Mode.LATEST, Mode.MIN_CUT, Mode.MIN_CUT, Mode.REPEAT);
    private static final int LONGEST_TRANSACTION_MILLIS = 2_000;
    private static final Duration BACK_OFF = Duration.ofMillis(200);

    private final Reads reads;
    private final int number;
    private final Node node;
    private final Notebook notebook;
    private final RandomGenerator random;
    private final List<Mode> deck = new ArrayList<>();
    private long connectionNumber;
    private long sent;
    private Mode mode = Mode.REFRESH;

    SqlReader(Reads reads, int number, Node node, Notebook notebook, RandomGenerator random) {
        this.reads = reads;
        this.number = number;
        this.node = node;
        this.notebook = notebook;
        this.random = random;
    }

    @Override
    public void run() {
        while (!notebook.isOver()) {
            sent = notebook.now();
            connectionNumber = reads.newConnection();
            try (Connection connection = reads.connect(node);
                    Statement statement = connection.createStatement()) {
                while (!notebook.isOver()) {
                    step(statement);
                }
            } catch (SQLException e) {
                reads.failed(new Span(number, sent, notebook.now()), mode, e);
                notebook.sleep(BACK_OFF);
            }
        }
    }

    private void step(Statement statement) throws SQLException {
        Reads.Request request = reads.next(nextMode(), random);
        mode = request.mode();
        switch (mode) {
            case REFRESH -> read(statement, request);
            case LATEST -> readWith("cutline.freshness", "latest", statement, request);
            case MIN_CUT ->
                readWith("cutline.min_cut", request.reference().orElseThrow().id(), statement, request);
            case REPEAT -> {
                repeat(statement, request.selection());
                recall(statement);
            }
        }
    }

    /** Deals from a shuffled deck, so that even a short run has every mode. */
    private Mode nextMode() {
        if (deck.isEmpty()) {
            deck.addAll(MODES);
            Collections.shuffle(deck, random);
        }
        return deck.removeLast();
    }

    /** It may go backwards, so it counts as another connection's. The pause lets other nodes answer. */
    private void recall(Statement statement) throws SQLException {
        notebook.sleep(BACK_OFF);
        Optional<Reads.Request> again = reads.again();
        if (again.isPresent()) {
            long own = connectionNumber;
            connectionNumber = reads.newConnection();
            readWith("cutline.cut", again.get().reference().orElseThrow().id(), statement, again.get());
            connectionNumber = own;
        }
    }

    private void readWith(String setting, String value, Statement statement, Reads.Request request)
            throws SQLException {
        statement.execute("SET %s = '%s'".formatted(setting, value));
        read(statement, request);
        statement.execute("RESET " + setting);
    }

    private void repeat(Statement statement, Reads.Selection selection) throws SQLException {
        statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
        Cut first = read(statement, new Reads.Request(selection, Mode.REFRESH, Optional.empty()));
        notebook.sleep(Duration.ofMillis(random.nextInt(LONGEST_TRANSACTION_MILLIS)));
        read(statement, new Reads.Request(selection, Mode.REPEAT, Optional.of(first)));
        statement.execute("COMMIT");
    }

    private Cut read(Statement statement, Reads.Request request) throws SQLException {
        sent = notebook.now();
        Reads.Reply reply = reads.ask(statement, request.selection(), number);
        reads.answered(request, connectionNumber, reply);
        return reply.cut();
    }
}
