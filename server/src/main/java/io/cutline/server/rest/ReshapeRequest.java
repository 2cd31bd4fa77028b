package io.cutline.server.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.Reshape;
import io.cutline.plan.algebra.Lists;
import io.cutline.server.http.Json;
import io.cutline.shard.document.DocumentParser;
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
        return new ReshapeRequest(
                settings(body.path("settings"), index.settings()),
                mapping(Json.asObject(body.path("mappings"), "mappings"), index.mapping()),
                new Reshape.Terms(index.uuid(), keep.toMillis(), pause.toMillis()),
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

    /** A field keeps its place, so {@code *} keeps its order. */
    private static Mapping mapping(ObjectNode given, Mapping old) {
        Json.allowOnly(given, "the mappings of a reshape", "properties");
        Mapping asked = MappingJson.parse(
                given, new Mapping(Lists.filter(old.fields(), field -> field.type() == FieldType.NESTED)));
        if (!old.dynamic().entrySet().containsAll(asked.dynamic().entrySet())) {
            throw ErrorCode.BAD_REQUEST.error("a reshape changes only fields. Change an object with PUT of _mapping");
        }
        for (Mapping.Field field : asked.fields()) {
            Optional<Mapping.Field> known = old.field(field.name());
            if (known.isEmpty() && !field.has(FieldOption.SUB_FIELD)) {
                throw ErrorCode.BAD_REQUEST.error(
                        "the index has no field [", field.name(), "]. Add it with PUT of _mapping");
            } else if (known.filter(was -> (was.type() == FieldType.NESTED) != (field.type() == FieldType.NESTED))
                    .isPresent()) {
                throw ErrorCode.UNSUPPORTED.error("field [", field.name(), "] cannot become nested, or cease to be");
            } else if (known.filter(
                            was -> !was.equals(field) && was.asFirstMapped().equals(field))
                    .isPresent()) {
                // The hidden index gains whatever its holder has gained.
                throw ErrorCode.UNSUPPORTED.error(
                        "field [", field.name(), "] was given ignore_malformed later, and cannot lose only that");
            }
        }
        List<Mapping.Field> fields =
                Lists.map(old.fields(), field -> asked.field(field.name()).orElse(field));
        Mapping changed = new Mapping(
                fields,
                old.dynamic(),
                old.meta(),
                old.keepDeletesMillis(),
                old.revision(),
                old.alwaysDynamic(),
                old.templates(),
                old.firstImportRound());
        return new DocumentParser(changed.with(asked.fields())).mapping();
    }
}
