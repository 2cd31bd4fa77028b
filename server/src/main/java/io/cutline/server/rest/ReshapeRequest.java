package io.cutline.server.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.Reshape;
import io.cutline.server.http.Json;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The body of a request to reshape an index, laid over that index. */
record ReshapeRequest(IndexSettings settings, Mapping mapping, Reshape.Terms terms, boolean switches) {
    private static final String SHARDS = "number_of_shards";
    private static final String GROUPS = "number_of_groups";
    private static final Duration LEAST_PAUSE = Duration.ofMillis(100);

    /** Well within the time for which a write waits at a seal. */
    private static final Duration MOST_PAUSE = Duration.ofSeconds(10);

    static ReshapeRequest of(ObjectNode body, IndexInfo index) {
        Json.allowOnly(body, "a reshape", "settings", "mappings", "switch", "keep_old", "max_pause");
        String mode = body.path("switch").asText("auto");
        if (!List.of("auto", "manual").contains(mode)) {
            throw ErrorCode.BAD_REQUEST.error("[switch] must be auto or manual");
        }
        Duration keep = TimeValue.parse("keep_old", body.path("keep_old").asText("1h"));
        Duration pause = TimeValue.parse("max_pause", body.path("max_pause").asText("750ms"));
        if (pause.compareTo(LEAST_PAUSE) < 0 || pause.compareTo(MOST_PAUSE) > 0) {
            throw ErrorCode.BAD_REQUEST.error(
                    "[max_pause] must be from ", TimeValue.format(LEAST_PAUSE), " to ", TimeValue.format(MOST_PAUSE));
        }
        if (body.path("settings").isEmpty() && body.path("mappings").isEmpty()) {
            throw ErrorCode.BAD_REQUEST.error("a reshape needs [settings] or [mappings]");
        }
        IndexSettings settings = settings(body.path("settings"), index.settings());
        ReshapedMapping fields = ReshapedMapping.of(Json.asObject(body.path("mappings"), "mappings"), index.mapping());
        return new ReshapeRequest(
                settings,
                fields.mapping(),
                new Reshape.Terms(index.uuid(), keep.toMillis(), pause.toMillis(), Optional.of(fields.changed())),
                mode.equals("auto"));
    }

    private static IndexSettings settings(JsonNode given, IndexSettings old) {
        ObjectNode flat = SettingsJson.dotted(given);
        Json.allowOnly(flat, "the settings of a reshape", SHARDS, GROUPS);
        if (!flat.has(SHARDS)) {
            flat.put(SHARDS, old.shards());
        }
        IndexSettings asked = SettingsJson.parse(flat);
        int groups = flat.has(GROUPS) ? asked.groups() : Math.min(old.groups(), asked.shards());
        return new IndexSettings(asked.shards(), old.replicas(), old.maxTermsCount(), groups);
    }
}
