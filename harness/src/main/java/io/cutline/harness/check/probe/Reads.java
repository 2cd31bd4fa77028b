package io.cutline.harness.check.probe;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Key;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Position;
import io.cutline.harness.check.seen.Span;
import io.cutline.harness.check.seen.Version;
import io.cutline.tools.client.Cut;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Node;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** What the readers share: their queries, and the cut that any of them saw last. Thread-safe. */
final class Reads {
    static final Duration TIMEOUT = Duration.ofSeconds(40);
    static final String NOT_COVERED = "40001";

    private static final int COLUMNS = 4;
    private static final Duration RECENT = Duration.ofSeconds(10);
    private static final int LONGEST_GAP_MILLIS = 200;

    static final Selection BOTH = new Selection(
            List.of(Probes.LEFT, Probes.RIGHT),
            "SELECT l._id, l._shard, l._seq_no, l.token, r._id, r._shard, r._seq_no, r.token FROM %s l FULL JOIN %s r ON l._id = r._id"
                    .formatted(Probes.LEFT, Probes.RIGHT));
    private static final List<Selection> SELECTIONS =
            List.of(BOTH, BOTH, BOTH, Selection.of(Probes.LEFT), Selection.of(Probes.RIGHT), Selection.of(Probes.IDLE));

    private final Notebook notebook;
    private final boolean cache;
    private final AtomicLong connections = new AtomicLong();
    private final AtomicReference<Cut> lastCut = new AtomicReference<>();
    private final AtomicReference<Recent> recent = new AtomicReference<>();

    /** A row comes back in many answers, and is kept once. */
    private final Map<Version, Version> rows = new ConcurrentHashMap<>();

    /** A query that gives every document of some indices once, with {@link #COLUMNS} columns for each index. */
    record Selection(List<String> indices, String sql) {
        static Selection of(String index) {
            return new Selection(List.of(index), "SELECT _id, _shard, _seq_no, token FROM " + index);
        }
    }

    /** @param reference as in {@link Event.Read} */
    record Request(Selection selection, Event.Mode mode, Optional<Cut> reference) {}

    /** @param cells the rows as text, with null for NULL */
    record Reply(Span span, Cut cut, List<List<String>> cells) {}

    private record Recent(Request again, long sent) {}

    Reads(Notebook notebook, boolean cache) {
        this.cache = cache;
        this.notebook = notebook;
    }

    /** Waits a little, and draws a request. */
    Request next(Event.Mode mode, RandomGenerator random) {
        notebook.sleep(Duration.ofMillis(random.nextInt(LONGEST_GAP_MILLIS)));
        Selection selection = SELECTIONS.get(random.nextInt(SELECTIONS.size()));
        if (mode != Event.Mode.MIN_CUT) {
            return new Request(selection, mode, Optional.empty());
        }
        Optional<Cut> last = Optional.ofNullable(lastCut.get());
        return new Request(selection, last.isPresent() ? mode : Event.Mode.REFRESH, last);
    }

    /** A request for what some node has just answered, at that same cut. */
    Optional<Request> again() {
        return Optional.ofNullable(recent.get())
                .filter(last -> notebook.now() - last.sent() < RECENT.toNanos())
                .map(Recent::again)
                .filter(request -> SELECTIONS.contains(request.selection()));
    }

    long newConnection() {
        return connections.incrementAndGet();
    }

    Connection connect(Node node) throws SQLException {
        return node.connect(
                Map.of("socketTimeout", String.valueOf(TIMEOUT.toSeconds()), "options", "-c cutline.cache=" + cache));
    }

    /** The body of a request to {@code /_sql}. */
    String json(String query, String freshness) {
        return Json.write(Map.of("query", query, "freshness", freshness, "cache", cache, "explain_cut", true));
    }

    /** Likewise, for several queries at one cut. */
    String json(List<Selection> selections) {
        var queries =
                selections.stream().map(each -> Map.of("query", each.sql())).toList();
        return Json.write(Map.of("queries", queries, "cache", cache, "explain_cut", true));
    }

    Reply ask(Statement statement, Selection selection, int node) throws SQLException {
        long sent = notebook.now();
        List<List<String>> cells = new ArrayList<>();
        try (ResultSet rows = statement.executeQuery(selection.sql())) {
            while (rows.next()) {
                List<String> row = new ArrayList<>();
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    row.add(rows.getString(column));
                }
                cells.add(row);
            }
        }
        var span = new Span(node, sent, notebook.now());
        return new Reply(span, Cut.last(statement.getConnection()), cells);
    }

    void failed(Span span, Event.Mode mode, SQLException error) {
        notebook.add(new Event.FailedRead(span, mode, error.getSQLState() + " " + error.getMessage()));
    }

    List<Version> versionsIn(Reply reply, Selection selection) {
        List<Version> versions = new ArrayList<>();
        List<String> indices = selection.indices();
        for (List<String> row : reply.cells()) {
            for (int i = 0; i < indices.size(); i++) {
                List<String> side = row.subList(i * COLUMNS, (i + 1) * COLUMNS);
                if (side.getFirst() != null) {
                    versions.add(version(indices.get(i), side));
                }
            }
        }
        return List.copyOf(versions);
    }

    void answered(Request request, long connection, Reply reply) {
        Cut cut = reply.cut();
        Optional<Position> reference = request.reference().map(Cut::seqNos).map(Position::parse);
        notebook.add(new Event.Read(
                reply.span(),
                connection,
                request.mode(),
                Position.parse(cut.seqNos()),
                cut.ageMillis(),
                reference,
                versionsIn(reply, request.selection())));
        lastCut.set(cut);
        if (request.mode() != Event.Mode.REPEAT && cut.ageMillis() < RECENT.toMillis()) {
            recent.set(new Recent(
                    new Request(request.selection(), Event.Mode.REPEAT, Optional.of(cut)),
                    reply.span().sent()));
        }
    }

    private Version version(String index, List<String> cells) {
        var version = new Version(
                new Key(index, cells.get(0)),
                Integer.parseInt(cells.get(1)),
                Long.parseLong(cells.get(2)),
                Long.parseLong(cells.get(3)));
        return rows.computeIfAbsent(version, Function.identity());
    }
}
