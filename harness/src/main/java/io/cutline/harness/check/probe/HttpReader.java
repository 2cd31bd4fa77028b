package io.cutline.harness.check.probe;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Span;
import io.cutline.tools.client.Cut;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Queries over {@code /_sql} and {@code _search}, on a connection that it keeps alive. It asks for no newer cut, so it goes on sampling their ages while none is made. */
record HttpReader(Reads reads, int node, RestClient rest, Notebook notebook, RandomGenerator random)
        implements Runnable {
    /** A hit's sort values are the columns of a {@link Reads.Selection}. */
    private static final List<String> COLUMNS = List.of("_id", "_shard", "_seq_no", "token");

    private static final int PAGE = 500;

    private enum Way {
        QUERY,
        QUERY_FOR_EACH_INDEX,
        SEARCH
    }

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
        Way way = Way.values()[random.nextInt(Way.values().length)];
        long sent = notebook.now();
        RestClient.Response response = send(way, client, request.selection());
        var span = new Span(node, sent, notebook.now());
        JsonNode answer;
        try {
            answer = response.require();
        } catch (UncheckedIOException | IllegalStateException e) {
            notebook.add(new Event.FailedRead(span, request.mode(), e.getMessage()));
            // An answer that fails after it began ends its connection.
            return response.arrived() && !response.ok();
        }
        List<List<String>> cells = cells(way, answer, request.selection().indices());
        reads.answered(request, connection, new Reads.Reply(span, Cut.of(answer.required("cut")), cells));
        return true;
    }

    private RestClient.Response send(Way way, RestClient client, Reads.Selection selection) {
        return switch (way) {
            case QUERY -> client.attempt("POST", "/_sql", reads.json(selection.sql(), "refresh"));
            case QUERY_FOR_EACH_INDEX ->
                client.attempt(
                        "POST",
                        "/_sql",
                        reads.json(selection.indices().stream()
                                .map(Reads.Selection::of)
                                .toList()));
            case SEARCH -> search(client, "/" + String.join(",", selection.indices()) + "/_search?explain_cut=true");
        };
    }

    /** Reads the later pages at the cut of the first, and gives them all as one answer, or else the first failure. */
    private static RestClient.Response search(RestClient client, String path) {
        Map<String, Object> body = new HashMap<>(Map.of("size", PAGE, "_source", false, "sort", COLUMNS));
        RestClient.Response page = client.attempt("POST", path, Json.write(body));
        if (!page.ok()) {
            return page;
        }
        JsonNode whole = page.json();
        ArrayNode hits = whole.withArray("/hits/hits");
        for (int pages = 1; hits.size() == pages * PAGE; pages++) {
            body.put("search_after", hits.get(hits.size() - 1).required("sort"));
            page = client.attempt(
                    "POST", path + "&cut=" + whole.requiredAt("/cut/id").asText(), Json.write(body));
            if (!page.ok()) {
                return page;
            }
            page.json().requiredAt("/hits/hits").forEach(hits::add);
        }
        return new RestClient.Response(page.status(), whole.toString());
    }

    private static List<List<String>> cells(Way way, JsonNode answer, List<String> indices) {
        return switch (way) {
            case QUERY ->
                answer.required("rows").valueStream().map(HttpReader::texts).toList();
            case QUERY_FOR_EACH_INDEX ->
                IntStream.range(0, indices.size())
                        .boxed()
                        .flatMap(place -> answer.requiredAt("/results/" + place + "/rows")
                                .valueStream()
                                .map(row -> alone(texts(row), place, indices)))
                        .toList();
            case SEARCH ->
                answer.requiredAt("/hits/hits")
                        .valueStream()
                        .map(hit -> alone(
                                texts(hit.required("sort")),
                                indices.indexOf(hit.required("_index").asText()),
                                indices))
                        .toList();
        };
    }

    static List<String> texts(JsonNode row) {
        return row.valueStream().map(cell -> cell.asText(null)).toList();
    }

    /** A row in which the other indices have NULLs. */
    private static List<String> alone(List<String> own, int place, List<String> indices) {
        List<String> row = new ArrayList<>(Collections.nCopies(own.size() * (indices.size() - 1), null));
        row.addAll(own.size() * place, own);
        return row;
    }
}
