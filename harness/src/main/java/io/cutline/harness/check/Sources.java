package io.cutline.harness.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Notebook;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.workload.Dataset;
import io.cutline.harness.workload.Table;
import io.cutline.harness.workload.Write;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.util.Threads;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Gets loaded orders, which lie in files. Only an order's status is ever changed, so the rest must be as it was loaded. */
record Sources(Dataset data, Notebook notebook) {
    private static final int CLIENTS = 20;
    private static final int GETS_PER_CLIENT = 50;

    void getSome(RestClient rest) {
        Threads.runAll(Collections.nCopies(
                CLIENTS,
                () -> ThreadLocalRandom.current()
                        .longs(GETS_PER_CLIENT, 0, data.profile().documents(Table.ORDERS))
                        .forEach(id -> get(data.document(Table.ORDERS, id), rest))));
    }

    private void get(Write loaded, RestClient rest) {
        RestClient.Response response = rest.get(loaded.path());
        if (response.ok()) {
            List<String> wrong = isAsLoaded(response, loaded)
                    ? List.of()
                    : List.of("%s was loaded as %s".formatted(response.body(), loaded.source()));
            notebook.add(new Event.Trial(Promise.DURABLE, "sources of loaded orders", 1, wrong));
        }
    }

    private static boolean isAsLoaded(RestClient.Response response, Write loaded) {
        try {
            JsonNode source = response.json().path("_source");
            return source.equals(Json.parse(
                    loaded.with("status", source.path("status").asText()).source()));
        } catch (UncheckedIOException notJson) {
            return false;
        }
    }
}
