package io.cutline.server.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.cutline.core.ErrorCode;
import io.cutline.server.http.Json;
import io.cutline.server.http.Request;
import io.cutline.server.http.TreeSize;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The next page of a scrolling search: the same search at the same cut, after the last hit. Its id holds all of that, so any node
 * serves it, and a page can be asked for twice. It runs with the rights of whoever asks.
 *
 * @param name of the whole scroll, under which the nodes that serve it keep its cut
 * @param now that of the first page's date math
 * @param fingerprint the last page's {@link Search#fingerprintOfEnd}. Empty once no hit can follow
 */
record Scroll(
        String name,
        Map<String, String> params,
        ObjectNode body,
        Instant now,
        long total,
        Optional<String> fingerprint) {
    static String newName() {
        return Long.toHexString(ThreadLocalRandom.current().nextLong());
    }

    /** Makes the body of the first page give each hit a place of its own in the order. */
    static void prepare(ObjectNode body) {
        Options options = new Options(body);
        if (options.has("search_after")
                || options.whole("from", 0, 0, Integer.MAX_VALUE) > 0
                || body.path("size").asText().equals("0")) {
            throw ErrorCode.BAD_REQUEST.error("a scroll takes no [from], no [search_after] and no [size] of 0");
        }
        ArrayNode sort = Json.MAPPER.createArrayNode();
        Json.oneOrMany(body.path("sort")).forEach(sort::add);
        if (sort.valueStream().noneMatch(key -> key.has("_doc") || key.asText().equals("_doc"))) {
            sort.add("_doc");
        }
        body.put("track_total_hits", true).set("sort", sort);
    }

    /** The id of the page after this one. */
    static String idAfter(String name, Search page, Request request, ObjectNode body, Reading reading) {
        ObjectNode id = Json.object()
                .put("name", name)
                .put("now", reading.now().toEpochMilli())
                .put("total", page.total());
        ObjectNode params = id.putObject("params");
        request.params().forEach(params::put);
        reading.cut()
                .ifPresent(report -> params.putIfAbsent(
                        "cut", params.textNode(Long.toString(report.cut().id()))));
        ObjectNode next = (ObjectNode) keepingFloats(body);
        next.remove("aggs");
        next.remove("aggregations");
        page.lastSortOfFullPage()
                .ifPresentOrElse(
                        sort -> {
                            next.putPOJO("search_after", sort);
                            id.put("fingerprint", page.fingerprintOfEnd());
                        },
                        () -> next.put("size", 0));
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(id.set("body", next).toString().getBytes(StandardCharsets.UTF_8));
    }

    /** A copy that reads back equal. Jackson would write 1.2345678E7 as a whole number, which is another term of a keyword. */
    private static JsonNode keepingFloats(JsonNode json) {
        if (json instanceof ObjectNode object) {
            ObjectNode copy = object.objectNode();
            object.forEachEntry((name, value) -> copy.set(name, keepingFloats(value)));
            return copy;
        } else if (json instanceof ArrayNode array) {
            return array.arrayNode()
                    .addAll(array.valueStream().map(Scroll::keepingFloats).toList());
        }
        return json.isBigDecimal() && json.decimalValue().scale() == 0
                ? new POJONode(new RawValue(json.decimalValue() + "E0"))
                : json;
    }

    static Scroll of(String id, Request request) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(id);
            request.memory().grow(Math.max(16L * bytes.length, TreeSize.of(bytes)));
            JsonNode json = Json.parse(bytes, "a scroll's id");
            Map<String, String> params = new HashMap<>();
            json.required("params").forEachEntry((name, value) -> params.put(name, value.asText()));
            return new Scroll(
                    json.path("name").asText(newName()),
                    params,
                    Json.asObject(json.required("body"), "a scroll's id"),
                    Instant.ofEpochMilli(json.required("now").asLong()),
                    json.required("total").asLong(),
                    Optional.ofNullable(json.path("fingerprint").textValue()));
        } catch (IllegalArgumentException _) {
            throw ErrorCode.BAD_REQUEST.error("[scroll_id] is none that a search has given");
        }
    }

    /** Call it once the page has run. */
    void requireContinuedBy(Search page) {
        if (fingerprint.filter(last -> !last.equals(page.fingerprintOfStart())).isPresent()) {
            throw Search.changedMeaning();
        }
    }

    /** @param anew the parameters that this page gives in place of the earlier ones' */
    Request as(Request asking, Map<String, String> anew) {
        Map<String, String> all = new HashMap<>(params);
        all.putAll(anew);
        return new Request(
                all, asking.content(), asking.memory(), asking.client(), asking.caller(), asking.wantsPage());
    }
}
