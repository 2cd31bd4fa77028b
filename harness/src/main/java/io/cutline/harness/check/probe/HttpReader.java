package io.cutline.harness.check.probe;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Span;
import io.cutline.harness.client.Cut;
import io.cutline.harness.client.RestClient;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.random.RandomGenerator;

/** Queries over {@code /_sql}. It never waits for a cut, so it goes on sampling their ages while none is made. */
final class HttpReader implements Runnable {
    private final Reads reads;
    private final int node;
    private final RestClient rest;
    private final Notebook notebook;
    private final RandomGenerator random;

    HttpReader(Reads reads, int node, RestClient rest, Notebook notebook, RandomGenerator random) {
        this.reads = reads;
        this.node = node;
        this.rest = rest.withTimeout(Reads.TIMEOUT);
        this.notebook = notebook;
        this.random = random;
    }

    @Override
    public void run() {
        while (!notebook.isOver()) {
            read(reads.next(Event.Mode.REFRESH, random));
        }
    }

    private void read(Reads.Request request) {
        long sent = notebook.now();
        JsonNode answer;
        try {
            answer = rest.post("/_sql", reads.json(request.selection().sql(), "refresh"))
                    .require();
        } catch (UncheckedIOException | IllegalStateException e) {
            notebook.add(new Event.FailedRead(new Span(node, sent, notebook.now()), request.mode(), e.getMessage()));
            return;
        }
        var span = new Span(node, sent, notebook.now());
        List<List<String>> cells = answer.required("rows")
                .valueStream()
                .map(row -> row.valueStream().map(cell -> cell.asText(null)).toList())
                .toList();
        reads.answered(request, reads.newConnection(), new Reads.Reply(span, Cut.of(answer.required("cut")), cells));
    }
}
