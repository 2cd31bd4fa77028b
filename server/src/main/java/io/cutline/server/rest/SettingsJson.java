package io.cutline.server.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.ErrorCode;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.server.http.Harmless;
import io.cutline.server.http.Json;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.OptionalLong;

/** An index's settings as JSON. Keys may be nested or dotted, with or without {@code index}, and numbers may be strings. */
final class SettingsJson {
    private static final String SHARDS = "number_of_shards";
    private static final String REPLICAS = "number_of_replicas";
    private static final String GROUPS = "number_of_groups";
    private static final String AUTO = "auto";
    private static final String REFRESH = "refresh_interval";
    private static final String NEVER = "-1";
    private static final String MAX_TERMS = "max_terms_count";
    private static final String GC_DELETES = "gc_deletes";

    /** No setting's is as long. A key is copied into each key below it. */
    private static final int MAX_KEY_LENGTH = 96;

    private SettingsJson() {}

    static ObjectNode dotted(JsonNode settings) {
        ObjectNode dotted = Json.object();
        flatten("", Json.asObject(settings, "settings"), dotted);
        return dotted;
    }

    /** With dotted keys, and without those that have no effect. */
    static ObjectNode flat(JsonNode settings) {
        ObjectNode given = dotted(settings);
        ObjectNode flat = Harmless.SETTINGS.strip(given);
        requireNoFewerReplicas(given);
        Json.allowOnly(flat, "settings", SHARDS, REPLICAS, GROUPS, REFRESH, MAX_TERMS, GC_DELETES);
        // Clients send this, but every write is readable as soon as it is applied. It is checked, and not kept.
        if (flat.hasNonNull(REFRESH) && !flat.get(REFRESH).asText().equals(NEVER)) {
            TimeValue.parse(REFRESH, flat.get(REFRESH).asText());
        }
        return flat;
    }

    /** In OpenSearch {@code auto_expand_replicas} overrules the number. To ignore it must not leave an index less safe. */
    private static void requireNoFewerReplicas(ObjectNode given) {
        String range = given.path("auto_expand_replicas").asText("false");
        int usual = IndexSettings.DEFAULT.replicas();
        int wanted = range.equals("false") || range.endsWith("-0") ? 0 : range.endsWith("-1") ? 1 : usual;
        if (wanted > 0 && integer(given, REPLICAS, usual) < wanted) {
            throw ErrorCode.BAD_REQUEST.error(
                    "[auto_expand_replicas] is not supported: raise ", REPLICAS, ", or leave it out");
        }
    }

    /** The number of replicas that a change asks for. The settings that are fixed may only be given as they are. */
    static OptionalInt changedReplicas(ObjectNode body, IndexInfo index) {
        ObjectNode flat = flat(body.size() == 1 && body.has("settings") ? body.get("settings") : body);
        IndexSettings now = index.settings();
        if (flat.hasNonNull(GROUPS)
                && groups(flat) != now.groups()
                && groups(flat) != index.groups().size()) {
            throw ErrorCode.UNSUPPORTED.error(
                    GROUPS, " cannot be changed, since groups do not split or merge. Use POST of the index's _reshape");
        }
        requireUnchanged(flat, SHARDS, now.shards(), IndexSettings.DEFAULT.shards());
        requireUnchanged(flat, MAX_TERMS, now.maxTermsCount(), IndexSettings.DEFAULT.maxTermsCount());
        return flat.has(REPLICAS)
                ? OptionalInt.of(integer(flat, REPLICAS, IndexSettings.DEFAULT.replicas()))
                : OptionalInt.empty();
    }

    /** Empty if the settings do not name {@code gc_deletes}, and 0 if they unset it. */
    static OptionalLong keepDeletesMillis(JsonNode body) {
        ObjectNode flat = flat(body.size() == 1 && body.has("settings") ? body.get("settings") : body);
        if (!flat.has(GC_DELETES)) {
            return OptionalLong.empty();
        }
        JsonNode time = flat.get(GC_DELETES);
        return OptionalLong.of(
                time.isNull() ? 0 : TimeValue.parse(GC_DELETES, time.asText()).toMillis());
    }

    /** @param usual what a null asks for */
    private static void requireUnchanged(ObjectNode flat, String name, int value, int usual) {
        if (flat.has(name) && integer(flat, name, usual) != value) {
            throw ErrorCode.BAD_REQUEST.error(
                    name,
                    " is fixed when an index is created",
                    name.equals(SHARDS) ? ". Use POST of its _reshape" : "");
        }
    }

    static IndexSettings parse(JsonNode settings) {
        ObjectNode flat = flat(settings);
        IndexSettings defaults = IndexSettings.DEFAULT;
        return new IndexSettings(
                integer(flat, SHARDS, defaults.shards()),
                integer(flat, REPLICAS, defaults.replicas()),
                integer(flat, MAX_TERMS, defaults.maxTermsCount()),
                groups(flat));
    }

    private static int groups(ObjectNode flat) {
        if (!flat.hasNonNull(GROUPS) || flat.get(GROUPS).asText().equals(AUTO)) {
            return IndexSettings.AUTO;
        }
        if (!flat.get(GROUPS).asText().matches("[1-9][0-9]{0,8}")) {
            throw ErrorCode.BAD_REQUEST.error(
                    GROUPS, " must be auto, or from 1 to ", SHARDS, ", but is ", flat.get(GROUPS));
        }
        return Integer.parseInt(flat.get(GROUPS).asText());
    }

    static ObjectNode render(IndexInfo index) {
        IndexSettings settings = index.settings();
        ObjectNode json = Json.object();
        json.putObject("index")
                .put(SHARDS, Integer.toString(settings.shards()))
                .put(REPLICAS, Integer.toString(settings.replicas()))
                .put(GROUPS, settings.groups() == IndexSettings.AUTO ? AUTO : Integer.toString(settings.groups()))
                .put("current_groups", Integer.toString(index.groups().size()))
                .put(MAX_TERMS, Integer.toString(settings.maxTermsCount()))
                .put("uuid", index.uuid().toString());
        long keepDeletes = index.mapping().keepDeletesMillis();
        if (keepDeletes > 0) {
            json.withObjectProperty("index").put(GC_DELETES, TimeValue.format(Duration.ofMillis(keepDeletes)));
        }
        return json;
    }

    private static void flatten(String prefix, JsonNode object, ObjectNode flat) {
        for (var property : object.properties()) {
            String key = prefix + property.getKey();
            if (key.length() > MAX_KEY_LENGTH) {
                throw ErrorCode.BAD_REQUEST.error("[", key, "] is not supported in settings");
            } else if (property.getValue().isObject()) {
                flatten(key + ".", property.getValue(), flat);
            } else if (flat.replace(key.replaceFirst("^index\\.", ""), property.getValue()) != null) {
                throw ErrorCode.BAD_REQUEST.error("setting [", key, "] is given twice");
            }
        }
    }

    private static int integer(ObjectNode flat, String name, int otherwise) {
        try {
            return flat.hasNonNull(name) ? Integer.parseInt(flat.get(name).asText()) : otherwise;
        } catch (NumberFormatException _) {
            throw ErrorCode.BAD_REQUEST.error(name, " must be an integer, but is ", flat.get(name));
        }
    }
}
