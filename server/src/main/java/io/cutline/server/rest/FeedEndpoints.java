package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.cluster.write.Documents;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Right;
import io.cutline.cut.Cuts;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.server.feed.ChangeFeed;
import io.cutline.server.feed.FeedCursor;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import io.cutline.shard.feed.Change;
import io.cutline.shard.feed.KeptDeletes;
import java.io.IOException;
import java.util.Optional;

/** The feed of an index's changes. A named feed takes disk, so it needs the right to write as well as to read. */
public final class FeedEndpoints {
    private static final int USUAL_SIZE = 10_000;
    private static final int LARGEST_SIZE = 100_000;

    private final MetadataView catalog;
    private final Documents documents;
    private final ChangeFeed feed;

    public FeedEndpoints(MetadataView catalog, Documents documents, Cuts cuts) {
        this.catalog = catalog;
        this.documents = documents;
        this.feed = new ChangeFeed(documents.feedCalls(), cuts);
    }

    public void addTo(Router router) {
        router.needing(Right.READ).add("POST", "/{index}/_changes", request -> page(request, Optional.empty()));
        router.needing(Right.WRITE)
                .add("POST", "/{index}/_changes/{feed}", request -> page(request, Optional.of(nameIn(request))));
        router.needing(Right.WRITE).audited().add("DELETE", "/{index}/_changes/{feed}", this::release);
    }

    private static String nameIn(Request request) {
        return KeptDeletes.checkName(request.segment("feed"));
    }

    private IndexInfo indexFor(Request request, boolean isNamed) {
        String name = request.segment("index");
        IndexInfo index = DocumentEndpoints.readable(documents, request, name);
        if (isNamed) {
            request.caller().requireBehind(name, Right.WRITE, index.name());
        }
        return index;
    }

    private Reply release(Request request) {
        request.requireNoBody();
        feed.release(indexFor(request, true), nameIn(request));
        return Reply.acknowledged();
    }

    private Reply page(Request request, Optional<String> name) {
        ObjectNode body = request.json();
        Json.allowOnly(body, "a request for changes", "after", "size", "explain_cut");
        Optional<FeedCursor> after = Optional.ofNullable(body.get("after"))
                .filter(text -> !text.isNull())
                .map(text -> FeedCursor.decode(text.asText()));
        JsonNode explain = body.path("explain_cut");
        if (!explain.isMissingNode() && !explain.isBoolean()) {
            throw ErrorCode.BAD_REQUEST.error("[explain_cut] must be true or false");
        }
        var wanted = new ChangeFeed.Wanted(indexFor(request, name.isPresent()), after, name, sizeIn(body.path("size")));
        // They arrive in messages, and are copied out of those.
        ChangeFeed.Page page =
                feed.read(wanted, catalog, bytes -> request.memory().growAtMost(2 * bytes));
        return new Reply.Streamed(200, json -> write(json, page, explain.asBoolean()));
    }

    private static int sizeIn(JsonNode size) {
        if (size.isMissingNode()) {
            return USUAL_SIZE;
        }
        if (!size.isInt() || size.intValue() < 1 || size.intValue() > LARGEST_SIZE) {
            throw ErrorCode.BAD_REQUEST.error("[size] must be a number from 1 to ", LARGEST_SIZE);
        }
        return size.intValue();
    }

    private static void write(JsonGenerator json, ChangeFeed.Page page, boolean withSeqNos) throws IOException {
        json.writeStartObject();
        json.writeArrayFieldStart("changes");
        for (int shard = 0; shard < page.shards().size(); shard++) {
            for (Change change : page.shards().get(shard).changes()) {
                write(json, shard, change);
            }
        }
        json.writeEndArray();
        json.writeBooleanField("whole", page.isWhole());
        json.writeObjectFieldStart("cut");
        json.writeStringField("id", Long.toString(page.next().cutId()));
        if (withSeqNos) {
            json.writeFieldName("seq_no");
            json.writeArray(page.cutSeqNos(), 0, page.cutSeqNos().length);
        }
        json.writeEndObject();
        json.writeStringField("position", page.next().encode());
        json.writeEndObject();
    }

    private static void write(JsonGenerator json, int shard, Change change) throws IOException {
        json.writeStartObject();
        json.writeStringField("_id", change.id());
        json.writeNumberField("_shard", shard);
        json.writeNumberField("_seq_no", change.seqNo());
        json.writeNumberField("_version", change.version());
        if (change.source().isPresent()) {
            json.writeFieldName("_source");
            DocumentEndpoints.writeSource(json, change.source().get());
        } else {
            json.writeBooleanField("deleted", true);
        }
        json.writeEndObject();
    }
}
