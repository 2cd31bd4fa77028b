package io.cutline.server.rest;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Right;
import io.cutline.metadata.Adoption;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.Restoring;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import io.cutline.snapshot.Adoptions;
import io.cutline.snapshot.adopt.Adoptable;
import java.time.Instant;
import java.util.OptionalInt;

/**
 * Lists and adopts deleted and forgotten indices. No grant names those any more, and the new name may be one that others can read, so an
 * adoption is for admins of the cluster.
 */
public record AdoptEndpoints(Adoptions adoptions) {
    private static final String WAIT = "wait_for_completion";

    /** Off by default. The option of {@code cutline admin adopt} says why, and when to turn it on. */
    private static final String ACCEPT = "accept_data_loss";

    public void addTo(Router router) {
        router.needing(Right.MONITOR).add("GET", "/_adopt", _ -> list());
        router.add("POST", "/_adopt/{source}", this::adopt, "as", "from", "shards", ACCEPT, WAIT);
    }

    private Reply list() {
        Adoptable adoptable = adoptions.list();
        ObjectNode json = Json.object();
        ArrayNode indices = json.putArray("indices");
        for (Adoptable.Index index : adoptable.indices()) {
            ArrayNode replicas = indices.addObject()
                    .put("source", index.source())
                    .put("name", index.name())
                    .put("uuid", index.uuid().toString())
                    .put("set_aside", Instant.ofEpochMilli(index.millis()).toString())
                    .putArray("replicas");
            index.replicas().forEach(replica -> replicas.add(replica.toString()));
        }
        adoptable.silent().forEach(json.putArray("silent_nodes")::add);
        return Reply.of(200, json);
    }

    private Reply adopt(Request request) {
        request.requireNoBody();
        boolean waits = request.flag(WAIT);
        var asked = new Adoptions.Request(
                request.segment("source"),
                request.param("as").orElseThrow(() -> ErrorCode.BAD_REQUEST.error("[as] must name the new index")),
                request.param("from").orElse("*"),
                request.param("shards").map(AdoptEndpoints::count).orElse(OptionalInt.empty()),
                request.flag(ACCEPT));
        IndexInfo index = adoptions.begin(asked, request.client()::requirePresent);
        if (waits) {
            adoptions.await(index, request.client()::requirePresent);
        }
        ObjectNode json = Json.object()
                .put(waits ? "acknowledged" : "accepted", true)
                .put("index", index.name())
                .put("uuid", index.uuid().toString());
        Adoption adoption = index.restoring().flatMap(Restoring::adoption).orElseThrow();
        adoption.doubts().forEach(json.putArray("doubts")::add);
        return Reply.of(200, json);
    }

    private static OptionalInt count(String text) {
        Integer count = Ints.tryParse(text);
        if (count == null) {
            throw ErrorCode.BAD_REQUEST.error("[shards] must be a number");
        }
        return OptionalInt.of(count);
    }
}
