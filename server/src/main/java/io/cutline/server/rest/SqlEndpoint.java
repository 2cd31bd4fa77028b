package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.DigitCount;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.server.http.DetailedError;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import io.cutline.sql.CopyResult;
import io.cutline.sql.CursorCommand;
import io.cutline.sql.Prepared;
import io.cutline.sql.Result;
import io.cutline.sql.Session;
import io.cutline.sql.Sessions;
import io.cutline.sql.parse.SqlException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** {@code POST /_sql}. Each request is a session of one statement, whose cut is no older than its connection's last. */
public final class SqlEndpoint {
    /** The keys of the body that are settings, and those settings' names. */
    private static final List<Map.Entry<String, String>> SETTINGS = List.of(
            Map.entry("min_cut", "cutline.min_cut"),
            Map.entry("freshness", "cutline.freshness"),
            Map.entry("max_staleness", "cutline.max_staleness"),
            Map.entry("max_queue_wait", "cutline.max_queue_wait"),
            Map.entry("cache", "cutline.cache"),
            Map.entry("time_zone", "TimeZone"),
            Map.entry("statement_timeout", "statement_timeout"));

    private static final String[] KEYS = Stream.concat(
                    Stream.of("query", "params", "explain_cut"),
                    SETTINGS.stream().map(Map.Entry::getKey))
            .toArray(String[]::new);

    /** As bytes, and as strings. */
    private static final long COPIES_OF_A_BODY = 3;

    private static final long BYTES_PER_PARAMETER = 96;

    private final Sessions sessions;

    public SqlEndpoint(Sessions sessions) {
        this.sessions = sessions;
    }

    public void addTo(Router router) {
        router.forAnyUser().add("POST", "/_sql", this::query);
    }

    private Reply query(Request request) {
        ObjectNode body = request.json();
        Json.allowOnly(body, "a query", KEYS);
        if (!body.path("query").isTextual()) {
            throw ErrorCode.BAD_REQUEST.error("the body needs a \"query\", which is a string of SQL");
        }
        if (body.hasNonNull("params") && !body.get("params").isArray()) {
            throw ErrorCode.BAD_REQUEST.error("\"params\" must be an array");
        }
        if (body.path("params")
                .valueStream()
                .anyMatch(param -> param.isObject() || param.valueStream().anyMatch(JsonNode::isContainerNode))) {
            throw ErrorCode.BAD_REQUEST.error(
                    "a parameter must be a string, a number, a boolean, null, or an array of those");
        }
        for (String key : KEYS) {
            if (!key.equals("params") && body.path(key).isContainerNode()) {
                throw ErrorCode.BAD_REQUEST.error('"', key, "\" takes a single value, not an object or an array");
            }
        }
        return new Reply.Streamed(200, json -> {
            try (Session session = sessions.open(Map.of("user", request.caller().name()), request.caller())) {
                request.client().whenGone(session::cancel);
                session.advanceTo(request.client().leastCut());
                try {
                    long bodyBytes = moveCharge(request, body, session);
                    run(session, body, bodyBytes, json);
                } finally {
                    // An error, too, can tell the client what a cut holds.
                    request.client().advanceTo(session.leastCut());
                }
            } catch (SqlException e) {
                ObjectNode details = Json.object()
                        .put("position", e.position(body.get("query").asText()));
                e.hint().ifPresent(hint -> details.put("hint", hint));
                throw new DetailedError(e, details);
            } finally {
                request.client().whenGone(() -> {});
            }
        });
    }

    /** A query runs for as long as its client likes, and must not keep writes out meanwhile by filling the memory for requests. */
    private static long moveCharge(Request request, ObjectNode body, Session session) {
        long bytes = COPIES_OF_A_BODY * request.body().length
                + BYTES_PER_PARAMETER * body.path("params").size();
        session.chargeParameters(bytes);
        request.memory().close();
        return bytes;
    }

    private static void run(Session session, ObjectNode body, long bodyBytes, JsonGenerator json) throws IOException {
        for (var setting : SETTINGS) {
            if (body.hasNonNull(setting.getKey())) {
                session.set(setting.getValue(), body.get(setting.getKey()).asText());
            }
        }
        List<JsonNode> params = body.path("params").valueStream().toList();
        Prepared statement = session.prepareUndescribed(
                text(body.get("query")),
                params.stream().map(SqlEndpoint::literalType).toList());
        List<Type> types = statement.parameterTypes();
        if (types.size() != params.size()) {
            throw ErrorCode.BAD_REQUEST.error(
                    "the query takes ", types.size(), " parameters, but ", params.size(), " were given");
        }
        session.chargeParameters(bodyBytes
                + IntStream.range(0, params.size())
                        .filter(i -> types.get(i).isArray())
                        .mapToLong(i -> DigitCount.bytesToRead(
                                types.get(i), text(params.get(i)).length()))
                        .sum());
        DigitCount digits = new DigitCount();
        List<Object> values = IntStream.range(0, params.size())
                .mapToObj(i -> params.get(i).isNull()
                        ? null
                        : TextFormat.parse(types.get(i), text(params.get(i)), session.timeZone()))
                .map(digits::add)
                .toList();
        try (Result result = session.execute(statement, values)) {
            if (result instanceof CopyResult) {
                throw ErrorCode.UNSUPPORTED.error("COPY needs the PostgreSQL protocol; here, send the query alone");
            }
            if (result instanceof CursorCommand) {
                throw ErrorCode.UNSUPPORTED.error("cursors need the PostgreSQL protocol; here, send the query alone");
            }
            // explain_cut gains each shard's sequence number, by which an answer can be checked. It is off because that
            // adds a number for every shard to each reply, a cost that was not measured. Ask for it to replay an
            // answer.
            // See journal/benchmark.md.
            ResultJson.write(
                    json, result, session.timeZone(), body.path("explain_cut").asBoolean());
        }
    }

    /** An escape can spell half a surrogate pair, which would reach other nodes as a question mark, and match one. */
    private static String text(JsonNode value) {
        if (value.isArray()) {
            return value.valueStream()
                    .map(item -> item.isNull()
                            ? "NULL"
                            : '"' + text(item).replace("\\", "\\\\").replace("\"", "\\\"") + '"')
                    .collect(Collectors.joining(",", "{", "}"));
        }
        String text = value.asText();
        if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
            throw ErrorCode.INVALID_ENCODING.error("a string holds half of a surrogate pair");
        }
        return text;
    }

    /** A parameter is typed as a literal would be, so a string, a null or an array takes its type from where it stands. */
    private static Type literalType(JsonNode param) {
        if (param.isIntegralNumber() && param.canConvertToLong()) {
            return param.canConvertToInt() ? Type.INTEGER : Type.BIGINT;
        }
        if (param.isNumber()) {
            return Type.NUMERIC;
        }
        return param.isBoolean() ? Type.BOOLEAN : null;
    }
}
