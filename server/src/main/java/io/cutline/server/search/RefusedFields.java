package io.cutline.server.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.IndexInfo;
import io.cutline.server.http.Json;
import java.nio.charset.StandardCharsets;

/**
 * The fields that no search may use, as a mapping's {@code _meta} lists them. {@code cutline import} puts there those whose analyzer,
 * normalizer or copied values it had to leave out, since a search or a deletion would match other documents than in OpenSearch.
 */
public final class RefusedFields {
    /** In {@code _meta}. Its object has {@code fields}, and may have {@code all_text}. */
    private static final String KEY = "refuse_searches";

    private RefusedFields() {}

    /** Gives a new {@code _meta} the list of the one that it replaces, unless it has its own. Clients replace it for their own ends. */
    public static JsonNode carriedInto(ObjectNode meta, Mapping existing) {
        JsonNode refused = of(existing);
        if (!refused.isMissingNode()) {
            meta.putIfAbsent(KEY, refused);
        }
        return meta;
    }

    static void requireNotAmong(IndexInfo index, String name) {
        JsonNode refused = of(index.mapping());
        if (refused.path("fields")
                        .valueStream()
                        .anyMatch(field -> field.asText().equals(name))
                || (refused.path("all_text").asBoolean()
                        && index.mapping()
                                .field(name)
                                .filter(field -> field.type().isFullText())
                                .isPresent())) {
            throw Options.unsupported(
                    "a search of the field [" + name + "] in [" + index.name() + "]",
                    "it was imported without its analyzer or the like, and would match other documents than in OpenSearch."
                            + " Use SQL, or take it out of [_meta." + KEY + "] in the mapping");
        }
    }

    private static JsonNode of(Mapping mapping) {
        return mapping.meta().contains(KEY)
                ? Json.parse(mapping.meta().getBytes(StandardCharsets.UTF_8), "_meta")
                        .path(KEY)
                : MissingNode.getInstance();
    }
}
