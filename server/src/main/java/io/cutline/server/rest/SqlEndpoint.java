package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Type;
import io.cutline.core.expr.value.DigitCount;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.server.http.DetailedError;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.RequestSession;
import io.cutline.server.http.Router;
import io.cutline.sql.CopyResult;
import io.cutline.sql.CursorCommand;
import io.cutline.sql.CutReport;
import io.cutline.sql.EndsWithRequest;
import io.cutline.sql.Prepared;
import io.cutline.sql.Result;
import io.cutline.sql.Session;
import io.cutline.sql.Sessions;
import io.cutline.sql.parse.SqlException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;

/** {@code POST /_sql}. It takes one statement, or several queries that read one cut. */
public final class SqlEndpoint {
    private static final String[] KEYS = RequestSession.optionsAnd(
            "query", "params", "queries", "explain_cut", SqlSettings.TIME_ZONE, SqlSettings.OTHERS);

    private static final int MAX_QUERIES = 100;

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
        ObjectNode body = request.bareJson();
        Json.allowOnly(body, "a query", KEYS);
        for (String key : KEYS) {
            if (!key.equals("params")
                    && !key.equals("queries")
                    && !key.equals(SqlSettings.OTHERS)
                    && body.path(key).isContainerNode()) {
                throw ErrorCode.BAD_REQUEST.error('"', key, "\" takes a single value, not an object or an array");
            }
        }
        if (body.hasNonNull("explain_cut") && !body.get("explain_cut").asText().matches("true|false")) {
            throw ErrorCode.BAD_REQUEST.error("\"explain_cut\" must be true or false");
        }
        List<JsonNode> queries = body.has("queries") ? several(body) : List.of(body);
        queries.forEach(SqlEndpoint::check);
        // explain_cut gains each shard's sequence number, by which an answer can be checked. It is off because that
        // adds a number for every shard to each reply, a cost that was not measured. Ask for it to replay an answer.
        // See journal/benchmark.md.
        boolean withSeqNos = body.path("explain_cut").asBoolean();
        long parameterBytes = BYTES_PER_PARAMETER
                * queries.stream()
                        .mapToLong(query -> query.path("params").size())
                        .sum();
        return new Reply.Streamed(200, json -> {
            try (RequestSession own = new RequestSession(sessions, request)) {
                own.takeOverBody(COPIES_OF_A_BODY * request.body().length + parameterBytes);
                SqlSettings.apply(body, own);
                if (body.has("queries")) {
                    runTogether(own, queries, withSeqNos, json);
                } else {
                    runAlone(own, body, withSeqNos, json);
                }
                json.flush();
            }
        });
    }

    private static List<JsonNode> several(ObjectNode body) {
        JsonNode queries = body.get("queries");
        if (body.has("query") || body.has("params")) {
            throw ErrorCode.BAD_REQUEST.error("with \"queries\", each \"query\" and its \"params\" go inside that");
        } else if (!queries.isArray() || queries.isEmpty() || queries.size() > MAX_QUERIES) {
            throw ErrorCode.BAD_REQUEST.error("\"queries\" must be an array of 1 to ", MAX_QUERIES, " queries");
        }
        String name = "each of \"queries\"";
        queries.forEach(query -> Json.allowOnly(Json.asObject(query, name), name, "query", "params"));
        return queries.valueStream().toList();
    }

    private static void check(JsonNode query) {
        if (!query.path("query").isTextual()) {
            throw ErrorCode.BAD_REQUEST.error("the body needs a \"query\", which is a string of SQL");
        }
        if (query.hasNonNull("params") && !query.get("params").isArray()) {
            throw ErrorCode.BAD_REQUEST.error("\"params\" must be an array");
        }
        if (query.path("params")
                .valueStream()
                .anyMatch(param -> param.isObject() || param.valueStream().anyMatch(JsonNode::isContainerNode))) {
            throw ErrorCode.BAD_REQUEST.error(
                    "a parameter must be a string, a number, a boolean, null, or an array of those");
        }
    }

    private static void runAlone(RequestSession own, JsonNode query, boolean withSeqNos, JsonGenerator json)
            throws IOException {
        try {
            Session.Call call = prepare(own, query, new DigitCount());
            try (Result result = own.session().execute(call.statement(), call.values())) {
                if (result instanceof CopyResult) {
                    throw ErrorCode.UNSUPPORTED.error("COPY needs the PostgreSQL protocol; here, send the query alone");
                }
                if (result instanceof CursorCommand) {
                    throw ErrorCode.UNSUPPORTED.error(
                            "cursors need the PostgreSQL protocol; here, send the query alone");
                }
                ResultJson.write(json, result, own.session().timeZone(), withSeqNos);
            }
        } catch (SqlException e) {
            throw new DetailedError(e, detailsOf(e, query));
        }
    }

    private static void runTogether(RequestSession own, List<JsonNode> queries, boolean withSeqNos, JsonGenerator json)
            throws IOException {
        DigitCount digits = new DigitCount();
        List<Session.Call> calls = new ArrayList<>();
        for (int i = 0; i < queries.size(); i++) {
            try {
                calls.add(prepare(own, queries.get(i), digits));
                own.keep(i, calls.getLast().statement());
            } catch (CutlineException e) {
                throw blame(e, queries, i);
            }
        }
        Iterator<Result> results = own.session().executeTogether(calls);
        List<CutReport> cuts = new ArrayList<>();
        json.writeStartObject();
        json.writeArrayFieldStart("results");
        for (int i = 0; i < queries.size(); i++) {
            try (Result result = results.next()) {
                ResultJson.writeWithoutCut(json, result, own.session().timeZone());
                result.cut().ifPresent(cuts::add);
            } catch (CutlineException e) {
                throw blame(e, queries, i);
            }
        }
        json.writeEndArray();
        ResultJson.cut(json, cuts.stream().reduce(CutReport::with), withSeqNos);
        json.writeEndObject();
    }

    private static DetailedError blame(CutlineException failure, List<JsonNode> queries, int place) {
        return new DetailedError(failure, detailsOf(failure, queries.get(place)).put("query", place));
    }

    private static ObjectNode detailsOf(CutlineException failure, JsonNode query) {
        ObjectNode details = Json.object();
        if (failure instanceof SqlException located) {
            details.put("position", located.position(query.get("query").asText()));
            located.hint().ifPresent(hint -> details.put("hint", hint));
        }
        return details;
    }

    private static Session.Call prepare(RequestSession own, JsonNode query, DigitCount digits) {
        return Effort.under(own::checkpoint, () -> read(own, query, digits));
    }

    private static Session.Call read(RequestSession own, JsonNode query, DigitCount digits) {
        Session session = own.session();
        List<JsonNode> params = query.path("params").valueStream().toList();
        Prepared statement;
        try {
            statement = session.prepareUndescribed(
                    text(query.get("query")),
                    params.stream().map(SqlEndpoint::literalType).toList());
        } catch (EndsWithRequest refusal) {
            throw SqlSettings.withAdvice(refusal, session);
        }
        List<Type> types = statement.parameterTypes();
        if (types.size() != params.size()) {
            throw ErrorCode.BAD_REQUEST.error(
                    "the query takes ", types.size(), " parameters, but ", params.size(), " were given");
        }
        List<Object> values = new ArrayList<>();
        for (int i = 0; i < params.size(); i++) {
            Type type = types.get(i);
            String text = params.get(i).isNull() ? null : text(params.get(i));
            values.add(
                    text == null
                            ? null
                            : digits.read(
                                    type,
                                    text.length(),
                                    own::charge,
                                    () -> TextFormat.parse(type, text, session.timeZone())));
        }
        return new Session.Call(statement, values);
    }

    private static String text(JsonNode value) {
        if (value.isArray()) {
            return value.valueStream()
                    .map(item -> item.isNull()
                            ? "NULL"
                            : '"' + text(item).replace("\\", "\\\\").replace("\"", "\\\"") + '"')
                    .collect(Collectors.joining(",", "{", "}"));
        }
        return Json.text(value);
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
