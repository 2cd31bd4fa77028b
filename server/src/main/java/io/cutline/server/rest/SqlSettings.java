package io.cutline.server.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMap;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.server.http.DetailedError;
import io.cutline.server.http.Json;
import io.cutline.server.http.RequestSession;
import io.cutline.sql.EndsWithRequest;
import io.cutline.sql.Session;
import java.util.Map;
import java.util.Optional;

/** The fields of {@code POST /_sql} that stand for a session's settings, since nothing that a statement sets outlasts its request. */
final class SqlSettings {
    static final String TIME_ZONE = "time_zone";

    /** The field for every setting that has none of its own. */
    static final String OTHERS = "settings";

    private static final ImmutableMap<String, String> SETTING_BY_FIELD = ImmutableMap.<String, String>builder()
            .putAll(RequestSession.SETTINGS)
            .put(TIME_ZONE, "TimeZone")
            .buildOrThrow();

    private SqlSettings() {}

    static void apply(ObjectNode body, RequestSession own) {
        own.configure(key ->
                Optional.of(body.path(key)).filter(_ -> body.hasNonNull(key)).map(JsonNode::asText));
        if (body.hasNonNull(TIME_ZONE)) {
            own.session().set("TimeZone", body.get(TIME_ZONE).asText());
        }
        if (body.hasNonNull(OTHERS)) {
            Json.asObject(body.get(OTHERS), OTHERS).forEachEntry((name, value) -> applyOther(name, value, own));
        }
    }

    private static void applyOther(String name, JsonNode value, RequestSession own) {
        fieldOf(name).ifPresent(field -> {
            throw ErrorCode.BAD_REQUEST.error("give ", name, " as \"", field, "\", beside \"", OTHERS, '"');
        });
        if (value.isContainerNode()) {
            throw ErrorCode.BAD_REQUEST.error("the setting ", name, " takes a single value");
        }
        own.session().set(name, value.isNull() ? null : Json.text(value));
    }

    /**
     * The refusal, with what to send instead. For SET and RESET, its {@code use} has that as fields to merge into later requests.
     * A value that the setting does not take gets its own error.
     */
    static CutlineException withAdvice(EndsWithRequest refusal, Session session) {
        ObjectNode details = Json.object();
        String advice = switch (refusal.subject()) {
            case EndsWithRequest.OneSetting(String name, Optional<String> value) -> {
                session.set(name, value.orElse(null));
                ObjectNode use = details.putObject("use");
                // To SET, an empty cut means the newest, which a request says by leaving the field out.
                fieldOf(name)
                        .ifPresentOrElse(
                                field -> use.put(
                                        field,
                                        value.filter(text -> !text.isEmpty()).orElse(null)),
                                () -> use.putObject(OTHERS).put(name, value.orElse(null)));
                yield (value.isPresent() ? "send " : "leave out ") + placeOf(name) + " in each request";
            }
            case EndsWithRequest.AllSettings _ -> {
                ObjectNode use = details.putObject("use").putNull(OTHERS);
                SETTING_BY_FIELD.keySet().forEach(use::putNull);
                yield "each request begins with the default settings";
            }
            case EndsWithRequest.ComputedSetting(String name) -> "send " + placeOf(name) + " in each request";
            case EndsWithRequest.Transaction _ ->
                "each request is a transaction. To read one cut, send \"queries\" together, or an answer's cut as \"cut\"";
            case EndsWithRequest.Connection _ -> "it needs the PostgreSQL protocol";
        };
        return new DetailedError(refusal.code().error(refusal.getMessage(), ": ", advice), details);
    }

    private static String placeOf(String setting) {
        return fieldOf(setting)
                .map(field -> "the field \"" + field + '"')
                .orElse(setting + " within the field \"" + OTHERS + '"');
    }

    private static Optional<String> fieldOf(String setting) {
        return SETTING_BY_FIELD.entrySet().stream()
                .filter(entry -> entry.getValue().equalsIgnoreCase(setting))
                .map(Map.Entry::getKey)
                .findAny();
    }
}
