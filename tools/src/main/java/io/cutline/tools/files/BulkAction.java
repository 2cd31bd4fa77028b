package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * An action of a file in the form of a bulk.
 *
 * @param metadata what its line says, such as {@code _id} and {@code version}
 * @param source the document that it stores: an update's is its {@code upsert}, and it may have none
 * @param doc what an update merges into a document that exists
 * @param flags the other members of an update, as JSON
 * @param isHit whether it stands for a search's hit
 */
record BulkAction(
        String verb,
        ObjectNode metadata,
        Optional<String> source,
        Optional<String> doc,
        Map<String, String> flags,
        boolean isHit) {
    private static final Pattern BEGINNING = Pattern.compile("\\s*\\{\\s*\"(index|create|update|delete)\"\\s*:\\s*\\{");

    private static final Set<String> METADATA = Set.of(
            "_index",
            "_id",
            "_type",
            "routing",
            "_routing",
            "pipeline",
            "version",
            "version_type",
            "if_seq_no",
            "if_primary_term",
            "retry_on_conflict",
            "require_alias");

    private static final Set<String> OF_A_HIT = Set.of(
            "_index",
            "_type",
            "_id",
            "_score",
            "_source",
            "_routing",
            "_version",
            "_seq_no",
            "_primary_term",
            "_ignored",
            "sort");

    private BulkAction(String verb, ObjectNode metadata) {
        this(verb, metadata, Optional.empty(), Optional.empty(), Map.of(), false);
    }

    /** The action that a line of JSON is, still without its body. */
    static Optional<BulkAction> of(String line) throws IOException {
        if (!BEGINNING.matcher(line).lookingAt()) {
            return Optional.empty();
        }
        JsonNode json = Json.parseExactly(line);
        String verb = json.fieldNames().next();
        if (json.size() != 1
                || !(json.get(verb) instanceof ObjectNode metadata)
                || (!metadata.isEmpty() && METADATA.stream().noneMatch(metadata::has))) {
            return Optional.empty();
        } else if (metadata.path("_id").isNumber()) {
            metadata.put(
                    "_id", JsonRows.members(JsonRows.members(line).get(verb)).get("_id"));
        }
        return Optional.of(new BulkAction(verb, metadata));
    }

    /** The action that stores a search's hit, if the line is one, as elasticdump writes it. */
    static Optional<BulkAction> ofHit(String line, Set<String> nulls) throws IOException {
        if (!line.contains("\"_source\"")
                || !(Json.parseExactly(line) instanceof ObjectNode hit)
                || !hit.path("_source").isObject()
                || !hit.has("_id")
                || !hit.propertyStream().allMatch(member -> OF_A_HIT.contains(member.getKey()))) {
            return Optional.empty();
        }
        Map<String, String> members = JsonRows.members(line);
        if (hit.get("_id").isNumber()) {
            hit.put("_id", members.get("_id"));
        }
        return Optional.of(new BulkAction(
                "index",
                hit.retain("_index", "_type", "_id", "_routing"),
                Optional.of(JsonRows.withNulls(members.get("_source"), nulls)),
                Optional.empty(),
                Map.of(),
                true));
    }

    /** @param nulls values that stand for none in a document. They mean nothing elsewhere */
    BulkAction withBody(String line, Set<String> nulls) throws IOException {
        if (!verb.equals("update")) {
            return with(verb, Optional.of(JsonRows.withNulls(line, nulls)), Optional.empty(), Map.of());
        }
        Map<String, String> members = JsonRows.members(line);
        Optional<String> upsert = takeDocument(members, "upsert", nulls);
        return with(verb, upsert, takeDocument(members, "doc", nulls), members);
    }

    /** What is no object stays among the members, for the node to refuse. */
    private static Optional<String> takeDocument(Map<String, String> members, String key, Set<String> nulls)
            throws IOException {
        return members.getOrDefault(key, "").startsWith("{")
                ? Optional.of(JsonRows.withNulls(members.remove(key), nulls))
                : Optional.empty();
    }

    private BulkAction with(String as, Optional<String> stored, Optional<String> merged, Map<String, String> others) {
        return new BulkAction(as, metadata, stored, merged, others, isHit);
    }

    /** What it says beside its index, its id, and the type that old files name. */
    ObjectNode conditions() {
        return metadata.deepCopy().without(Set.of("_index", "_id", "_type"));
    }

    /** Each object whose values it may write. */
    List<String> documents() {
        return Stream.concat(source.stream(), doc.stream()).toList();
    }

    /**
     * What the rows of one id must share if they are to mean one document, as far as this one says. Each type of an old index had ids of
     * its own, and a search finds a document once.
     */
    Optional<String> identity() {
        Optional<String> type = Optional.ofNullable(metadata.path("_type").textValue());
        return isHit ? Optional.of(type.orElse("") + source.orElseThrow()) : type;
    }

    /** Whether it could store its upsert, and then change that if it were sent again. */
    boolean differsIfRepeated() {
        if (source.isEmpty()
                || doc.isEmpty()
                || !flags.getOrDefault("doc_as_upsert", "false").equals("false")
                || !Set.of("doc_as_upsert", "detect_noop", "_source").containsAll(flags.keySet())
                || metadata.has("if_seq_no")) {
            return false;
        }
        JsonNode upsert = Json.parseExactly(source.get());
        return !Json.parseExactly(doc.get())
                .propertyStream()
                .allMatch(member -> member.getValue().equals(upsert.get(member.getKey())));
    }

    /** Of such an update: one that changes nothing, and fails if the document is missing. */
    BulkAction asProbe() {
        return with(verb, Optional.empty(), Optional.of("{}"), Map.of());
    }

    /** What such an update does to a document that exists. */
    BulkAction asMerge() {
        return with(verb, Optional.empty(), doc, flags);
    }

    /** What such an update does if its document is missing. */
    BulkAction asCreation() {
        ObjectNode own = metadata.deepCopy().without("retry_on_conflict");
        return new BulkAction("create", own, source, doc, flags, false);
    }

    /** The update that this stands for, if it came from {@link #asCreation}, as it treats a document that exists. */
    Optional<BulkAction> otherwiseMerge() {
        return doc.filter(_ -> verb.equals("create")).map(_ -> with("update", Optional.empty(), doc, flags));
    }

    /** As lines of a request. */
    String lines(String index, String id) {
        String action =
                Json.write(Map.of(verb, conditions().put("_index", index).put("_id", id)));
        if (!verb.equals("update")) {
            return action + "\n" + source.map(body -> body + "\n").orElse("");
        }
        var body = new StringJoiner(",", "{", "}");
        doc.ifPresent(json -> body.add("\"doc\":" + json));
        source.ifPresent(json -> body.add("\"upsert\":" + json));
        flags.forEach((key, json) -> body.add(Json.write(key) + ":" + json));
        return action + "\n" + body + "\n";
    }
}
