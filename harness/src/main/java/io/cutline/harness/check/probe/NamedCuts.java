package io.cutline.harness.check.probe;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Position;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import io.cutline.tools.client.Cut;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Node;
import io.cutline.tools.client.RestClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Names cuts, reads them and deletes them, each time through a node drawn by lot. It keeps its first to the end of the run. */
final class NamedCuts implements Runnable {
    private static final int MOST_KEPT = 3;
    private static final int READS_BETWEEN_CHANGES = 6;
    private static final int NOT_FOUND = 404;
    private static final Duration GAP = Duration.ofMillis(300);

    /** Such a cut may be there, or be on its way, so it is deleted until that is acknowledged or this has passed. */
    private static final Duration DOUBT_LASTS = Duration.ofMinutes(2);

    /** @param sent when it was asked for */
    private record Name(String text, long sent) {}

    private final Probes probes;
    private final List<Node> nodes;
    private final Reads reads;
    private final Notebook notebook;
    private final RandomGenerator random;
    private final List<Name> kept = new ArrayList<>();
    private final List<Name> unwanted = new ArrayList<>();

    NamedCuts(Probes probes, List<Node> nodes, Reads reads, Notebook notebook, RandomGenerator random) {
        this.probes = probes;
        this.nodes = nodes;
        this.reads = reads;
        this.notebook = notebook;
        this.random = random;
    }

    @Override
    public void run() {
        while (!notebook.isOver()) {
            Name name = new Name("check_" + probes.uniqueNumber(), notebook.now());
            boolean made = send("PUT", "/_cuts/" + name.text(), Json.write(Map.of("indices", Reads.BOTH.indices())))
                    .ok();
            (made ? kept : unwanted).add(name);
            for (int i = 0; i < READS_BETWEEN_CHANGES && !kept.isEmpty() && !notebook.isOver(); i++) {
                read(i == 0 ? kept.getLast() : kept.get(random.nextInt(kept.size())));
                notebook.sleep(GAP);
            }
            if (kept.size() > MOST_KEPT) {
                unwanted.add(kept.remove(random.nextInt(1, kept.size())));
            }
            unwanted.removeIf(this::delete);
            notebook.sleep(GAP);
        }
    }

    private void read(Name name) {
        int node = random.nextInt(nodes.size());
        long sent = notebook.now();
        try (Connection connection = reads.connect(nodes.get(node));
                Statement statement = connection.createStatement()) {
            statement.execute("SET cutline.cut = '" + name.text() + "'");
            Reads.Reply reply = reads.ask(statement, Reads.BOTH, node);
            Cut cut = reply.cut();
            notebook.add(new Event.NamedRead(
                    Promise.NAMED_CUTS,
                    reply.span(),
                    name.text(),
                    name.sent(),
                    Position.parse(cut.seqNos()),
                    reads.versionsIn(reply, Reads.BOTH)));
        } catch (SQLException e) {
            reads.failed(new Span(node, sent, notebook.now()), Event.Mode.REPEAT, e);
        }
    }

    /** Gives whether it is gone. */
    private boolean delete(Name name) {
        RestClient.Response deletion = send("DELETE", "/_cuts/" + name.text(), "");
        if (deletion.ok()) {
            boolean answers = send("POST", "/_sql", Json.write(Map.of("query", Reads.BOTH.sql(), "cut", name.text())))
                    .ok();
            notebook.add(new Event.Trial(
                    Promise.NAMED_CUTS,
                    "deletions",
                    1,
                    answers ? List.of(name.text() + " was read after its deletion") : List.of()));
        }
        return deletion.ok()
                || (deletion.status() == NOT_FOUND && notebook.now() - name.sent() > DOUBT_LASTS.toNanos());
    }

    private RestClient.Response send(String method, String path, String body) {
        return nodes.get(random.nextInt(nodes.size()))
                .rest()
                .withTimeout(Reads.TIMEOUT)
                .attempt(method, path, body);
    }
}
