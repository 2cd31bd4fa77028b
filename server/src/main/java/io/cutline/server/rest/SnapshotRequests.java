package io.cutline.server.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.expr.value.Letters;
import io.cutline.core.expr.value.Regex;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.Repository;
import io.cutline.server.http.Json;
import io.cutline.server.http.Request;
import io.cutline.snapshot.IndexChoice;
import io.cutline.snapshot.Making;
import io.cutline.snapshot.Restore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Reads the bodies of requests about snapshots. */
final class SnapshotRequests {
    private static final String INDICES = "indices";
    private static final String LENIENT = "ignore_unavailable";
    private static final String GLOBAL = "include_global_state";
    private static final String ALIASES = "include_aliases";
    private static final String INDEX_SETTINGS = "index_settings";

    /** It allows less than the whole. A snapshot is whole all the same. */
    private static final String PARTIAL = "partial";

    private static final int MAX_NAMES = 1024;
    private static final int MAX_TEXT_LENGTH = 8 << 10;
    private static final int MAX_PATTERN_LENGTH = 255;
    private static final int MAX_PATTERN_BYTES = 1 << 20;

    private SnapshotRequests() {}

    static List<String> patterns(String names) {
        List<String> patterns = List.of((names.equals("_all") ? "*" : names).split(",", MAX_NAMES + 1));
        if (patterns.size() > MAX_NAMES) {
            throw ErrorCode.BAD_REQUEST.error("a request may list ", MAX_NAMES, " names");
        }
        return patterns.stream().map(String::strip).toList();
    }

    static Repository repository(String name, Request request) {
        if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,254}")) {
            throw ErrorCode.BAD_REQUEST.error(
                    "a repository's name is a letter or a digit, and then up to 254 of those or of [._-]");
        }
        ObjectNode body = withoutQuoting(request);
        Json.allowOnly(body, "a repository", "type", "settings");
        Map<String, String> settings = new HashMap<>();
        Json.asObject(body.path("settings"), "settings").forEachEntry((key, value) -> {
            if (!value.isValueNode() || value.asText().length() > MAX_TEXT_LENGTH) {
                throw ErrorCode.BAD_REQUEST.error(
                        "[", key, "] must be one value of at most ", MAX_TEXT_LENGTH, " characters");
            } else if (!value.isNull()) {
                settings.put(key, Json.text(value));
            }
        });
        return new Repository(name, body.path("type").asText(), settings);
    }

    /** A parser names the token that it stumbled on, which may be a key without its quotes. */
    private static ObjectNode withoutQuoting(Request request) {
        try {
            return request.json();
        } catch (CutlineException e) {
            throw e.code() == ErrorCode.MALFORMED_JSON ? e.code().error("malformed JSON") : e;
        }
    }

    static Making.Request making(ObjectNode body) {
        Json.allowOnly(body, "a snapshot", INDICES, LENIENT, GLOBAL, PARTIAL, "incremental", "metadata");
        String metadata = body.has("metadata")
                ? Json.asObject(body.get("metadata"), "metadata").toString()
                : "";
        if (metadata.length() > MAX_TEXT_LENGTH) {
            throw ErrorCode.BAD_REQUEST.error("[metadata] may have ", MAX_TEXT_LENGTH, " characters");
        }
        return new Making.Request(
                indices(body),
                flag(body, GLOBAL, true),
                flag(body, "incremental", true),
                Json.text(body.textNode(metadata)));
    }

    static Restore.Request restore(ObjectNode body) {
        Json.allowOnly(
                body,
                "a restore",
                INDICES,
                LENIENT,
                GLOBAL,
                PARTIAL,
                ALIASES,
                INDEX_SETTINGS,
                "rename_pattern",
                "rename_replacement",
                "rename_alias_pattern",
                "rename_alias_replacement");
        return new Restore.Request(
                indices(body),
                renaming(body, "rename_"),
                Optional.of(renaming(body, "rename_alias_")).filter(_ -> flag(body, ALIASES, true)),
                settings(body.path(INDEX_SETTINGS)),
                flag(body, GLOBAL, false),
                flag(body, PARTIAL, false));
    }

    private static IndexChoice indices(ObjectNode body) {
        String names = String.join(",", Json.texts(body.path(INDICES), INDICES));
        return new IndexChoice(patterns(names.isEmpty() ? "*" : names), flag(body, LENIENT, false));
    }

    private static UnaryOperator<IndexSettings> settings(JsonNode given) {
        ObjectNode changes = SettingsJson.flat(given);
        Json.allowOnly(
                changes,
                INDEX_SETTINGS,
                "number_of_replicas",
                "number_of_groups",
                "max_terms_count",
                "refresh_interval");
        return old -> SettingsJson.parse(Json.object()
                .put("number_of_shards", old.shards())
                .put("number_of_replicas", old.replicas())
                .put("max_terms_count", old.maxTermsCount())
                .put("number_of_groups", old.groups() == IndexSettings.AUTO ? "auto" : Integer.toString(old.groups()))
                .setAll(changes));
    }

    private static UnaryOperator<String> renaming(ObjectNode body, String prefix) {
        JsonNode pattern = body.path(prefix + "pattern");
        JsonNode replacement = body.path(prefix + "replacement");
        if (pattern.isMissingNode() && replacement.isMissingNode()) {
            return name -> name;
        }
        String both = "[" + prefix + "pattern] and [" + prefix + "replacement]";
        if (!Stream.of(pattern, replacement)
                .allMatch(each -> each.isTextual() && each.asText().length() <= MAX_PATTERN_LENGTH)) {
            throw ErrorCode.BAD_REQUEST.error(
                    both, " go together, and are strings of at most ", MAX_PATTERN_LENGTH, " characters");
        }
        Regex.compile(Json.text(pattern), Letters.ASCII, false, bytes -> {
            if (bytes > MAX_PATTERN_BYTES) {
                throw ErrorCode.BAD_REQUEST.error("[", prefix, "pattern] repeats too much");
            }
        });
        return name -> {
            try {
                return Pattern.compile(Json.text(pattern)).matcher(name).replaceAll(Json.text(replacement));
            } catch (PatternSyntaxException | IllegalArgumentException | IndexOutOfBoundsException e) {
                throw ErrorCode.BAD_REQUEST.error(both, " cannot be applied: ", e.getMessage());
            }
        };
    }

    private static boolean flag(ObjectNode body, String name, boolean otherwise) {
        return switch (body.path(name).asText(Boolean.toString(otherwise))) {
            case "true" -> true;
            case "false" -> false;
            default -> throw ErrorCode.BAD_REQUEST.error("[", name, "] must be true or false");
        };
    }
}
