package io.cutline.harness.check.probe;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Span;
import io.cutline.tools.client.Cut;
import io.cutline.tools.client.RestClient;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.random.RandomGenerator;

/** Queries over {@code /_sql}, on a connection that it keeps alive. It asks for no newer cut, so it goes on sampling their ages while none is made. */
record HttpReader(Reads reads, int node, RestClient rest, Notebook notebook, RandomGenerator random)
        implements Runnable {
    @Override
    public void run() {
        while (!notebook.isOver()) {
            rest.withTimeout(Reads.TIMEOUT).onOneConnection(client -> {
                long connection = reads.newConnection();
                boolean open = true;
                while (open && !notebook.isOver()) {
                    open = read(client, connection, reads.next(Event.Mode.REFRESH, random));
                }
            });
        }
    }

    /** Gives whether the connection is still there. */
    private boolean read(RestClient client, long connection, Reads.Request request) {
        long sent = notebook.now();
        RestClient.Response response =
                client.attempt("POST", "/_sql", reads.json(request.selection().sql(), "refresh"));
        var span = new Span(node, sent, notebook.now());
        JsonNode answer;
        try {
            answer = response.require();
        } catch (UncheckedIOException | IllegalStateException e) {
            notebook.add(new Event.FailedRead(span, request.mode(), e.getMessage()));
            // An answer that fails after it began ends its connection.
            return response.arrived() && !response.ok();
        }
        List<List<String>> cells = answer.required("rows")
                .valueStream()
                .map(row -> row.valueStream().map(cell -> cell.asText(null)).toList())
                .toList();
        reads.answered(request, connection, new Reads.Reply(span, Cut.of(answer.required("cut")), cells));
        return true;
    }
}
