package io.cutline.server.rest;

import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Router;
import java.util.function.BooleanSupplier;

/** Probes for a load balancer or an orchestrator. They need no login, send no message, and tell nothing but yes or no. */
public record ReadyEndpoints(BooleanSupplier forQueries, BooleanSupplier forDocuments) {
    public void addTo(Router router) {
        router.forStrangers().add("GET", "/_ready", _ -> reply(forQueries.getAsBoolean()));
        router.forStrangers().add("GET", "/_ready/documents", _ -> reply(forDocuments.getAsBoolean()));
    }

    private static Reply reply(boolean ready) {
        return Reply.of(ready ? 200 : 503, Json.object().put("ready", ready));
    }
}
