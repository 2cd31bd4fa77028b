package io.cutline.server.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import io.cutline.cluster.write.Documents;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.cut.CutService;
import io.cutline.ingest.ImportRounds;
import io.cutline.metadata.Admin;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.server.http.Harmless;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.RequestSession;
import io.cutline.server.http.Router;
import io.cutline.server.rest.Refresh;
import io.cutline.server.rest.TimeValue;
import io.cutline.sql.CutReport;
import io.cutline.sql.Sessions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** {@code _search}, {@code _msearch}, {@code _count} with a query, and {@code _delete_by_query}. */
public final class SearchEndpoints {
    private static final String MAY_BE_MISSING = "ignore_unavailable";
    private static final String MAY_BE_NONE = "allow_no_indices";
    private static final String WILDCARDS = "expand_wildcards";
    private static final String TOTAL_AS_NUMBER = "rest_total_hits_as_int";
    private static final int MAX_SEARCHES = 100;

    /** These say how OpenSearch should go about it, which changes no answer here. */
    private static final List<String> WITHOUT_EFFECT = List.of(
            "preference",
            "search_type",
            "request_cache",
            "allow_partial_search_results",
            "batched_reduce_size",
            "ccs_minimize_roundtrips",
            "max_concurrent_shard_requests",
            "max_concurrent_searches",
            "pre_filter_shard_size");

    /** The keys of a search that the query string may give too. */
    private static final List<String> OF_A_SEARCH = List.of("from", "size", "track_total_hits", "version");

    private final MetadataView catalog;
    private final Sessions sessions;
    private final Documents documents;
    private final Admin admin;
    private final CutService cuts;

    public SearchEndpoints(MetadataView catalog, Sessions sessions, Documents documents, Admin admin, CutService cuts) {
        this.admin = admin;
        this.catalog = catalog;
        this.sessions = sessions;
        this.documents = documents;
        this.cuts = cuts;
    }

    /** @param countNow counts all the documents of the present, which needs no cut */
    public void addTo(Router router, Router.Endpoint countNow) {
        Router users = router.forAnyUser();
        List<String> ofAnswers = List.of("typed_keys", TOTAL_AS_NUMBER);
        for (String indices : List.of("", "/{index}")) {
            users.add(
                    "GET POST",
                    indices + "/_search",
                    this::search,
                    params(List.of(ofAnswers, OF_A_SEARCH, SourceFilter.PARAMS, List.of("sort", "scroll"))));
            users.add("GET POST", indices + "/_msearch", this::searchMany, params(List.of(ofAnswers)));
            users.add("GET POST", indices + "/_count", request -> count(request, countNow), params(List.of()));
        }
        for (String path : List.of("/_search/scroll", "/_search/scroll/{scroll_id}")) {
            users.add("GET POST", path, this::scroll, "scroll", "scroll_id", TOTAL_AS_NUMBER);
            users.add("DELETE", path, this::clear, "scroll_id");
        }
        users.audited()
                .add(
                        "POST",
                        "/{index}/_delete_by_query",
                        this::delete,
                        params(List.of(DeleteByQuery.PARAMS, List.of("refresh"))));
    }

    private static String[] params(List<List<String>> own) {
        return RequestSession.optionsAnd(
                Stream.concat(own.stream(), Stream.of(WITHOUT_EFFECT, List.of(MAY_BE_MISSING, "explain_cut")))
                        .flatMap(List::stream)
                        .toArray(String[]::new));
    }

    private static String names(Request request) {
        return Objects.requireNonNullElse(request.segment("index"), "*");
    }

    private static Targets targets(Reading reading, Request request) {
        return reading.compute(() -> reading.targets(names(request), request.flag(MAY_BE_MISSING), mayBeNone(request)));
    }

    private static boolean mayBeNone(Request request) {
        return request.param(MAY_BE_NONE).isEmpty() || request.flag(MAY_BE_NONE);
    }

    private static ObjectNode bodyWith(List<String> params, Request request) {
        ObjectNode body = request.json();
        params.forEach(name ->
                request.param(name).ifPresent(value -> body.put(name, value.isEmpty() ? "true" : value)));
        return body;
    }

    /** The work runs as the reply is written, so that what it holds stays charged until that has gone. It must write nothing sooner. */
    private Reply answer(Request request, Function<Reading, Reply.Writer> work) {
        boolean withSeqNos = request.flag("explain_cut");
        return new Reply.Streamed(
                200,
                json -> Reading.of(catalog, cuts, sessions, request, reading -> {
                    Reply.Writer fields = work.apply(reading);
                    reading.beginAnswer();
                    json.writeStartObject();
                    fields.write(json);
                    json.writeFieldName("cut");
                    json.writeRawValue(
                            reading.cut().map(cut -> cut.toJson(withSeqNos)).orElse("null"));
                    json.writeEndObject();
                    json.flush();
                    return null;
                }));
    }

    private Reply search(Request request) {
        ObjectNode body = bodyWith(OF_A_SEARCH, request);
        request.param("sort").ifPresent(keys -> {
            ArrayNode sort = body.putArray("sort");
            for (String key : keys.split(",", -1)) {
                int colon = key.lastIndexOf(':');
                sort.addObject()
                        .put(colon < 0 ? key : key.substring(0, colon), colon < 0 ? "asc" : key.substring(colon + 1));
            }
        });
        if (request.param("scroll").isPresent()) {
            return firstPage(request, body);
        }
        return answer(request, reading -> {
            limitTime(reading, request, List.of(body));
            Search search = search(reading, targets(reading, request), body, request);
            reading.run(search);
            return json -> write(json, search, request);
        });
    }

    private Reply firstPage(Request request, ObjectNode body) {
        boolean isSorted = !Json.oneOrMany(body.path("sort")).isEmpty();
        Scroll.prepare(body);
        Instant now = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        return page(
                Scroll.newName(),
                request,
                body,
                now,
                search -> {
                    if (!isSorted && search.ranks()) {
                        throw Options.unsupported(
                                "a scroll by relevance", "hits have no scores. Give a [sort], such as [_doc]");
                    }
                },
                _ -> {});
    }

    private static ObjectNode withScrollId(Request request) {
        ObjectNode body = bodyWith(List.of("scroll_id", "scroll"), request);
        return body.has("scroll_id") ? body : body.put("scroll_id", request.segment("scroll_id"));
    }

    private Reply scroll(Request request) {
        Options given = Options.of(withScrollId(request), "a scroll", "scroll_id", "scroll");
        Scroll scroll = Scroll.of(given.required("scroll_id"), request);
        Map<String, String> anew = new HashMap<>();
        given.text("scroll").ifPresent(time -> anew.put("scroll", time));
        request.param(TOTAL_AS_NUMBER).ifPresent(flag -> anew.put(TOTAL_AS_NUMBER, flag));
        return page(
                scroll.name(),
                scroll.as(request, anew),
                scroll.body(),
                scroll.now(),
                search -> search.setTotal(scroll.total()),
                scroll::requireContinuedBy);
    }

    /** Only this node lets the cuts go. Others that have served a page keep them until their time is up. */
    private Reply clear(Request request) {
        for (JsonNode ids : Json.oneOrMany(withScrollId(request).path("scroll_id"))) {
            for (String id : ids.asText().split(",", -1)) {
                try {
                    Scroll scroll = Scroll.of(id, request);
                    Optional.ofNullable(Longs.tryParse(scroll.params().getOrDefault("cut", "")))
                            .ifPresent(cut -> cuts.keep(cut, scroll.name(), Duration.ZERO));
                } catch (CutlineException _) {
                    // Such as _all. Nothing is kept under it.
                }
            }
        }
        return Reply.of(200, Json.object().put("succeeded", true).put("num_freed", 0));
    }

    private Reply page(
            String name,
            Request request,
            ObjectNode body,
            Instant now,
            Consumer<Search> beforeRun,
            Consumer<Search> afterRun) {
        Duration time = TimeValue.parse("scroll", request.param("scroll").orElse("0"));
        return answer(request, reading -> {
            reading.setNow(now);
            limitTime(reading, request, List.of(body));
            Search search = search(reading, targets(reading, request), body, request);
            beforeRun.accept(search);
            reading.run(search);
            afterRun.accept(search);
            Duration needed = search.lastSortOfFullPage().isPresent() ? time : Duration.ZERO;
            reading.cut()
                    .map(CutReport::cut)
                    .filter(cut -> cut.name().isEmpty())
                    .ifPresent(cut -> cuts.keep(cut.id(), name, needed));
            return json -> {
                json.writeStringField("_scroll_id", Scroll.idAfter(name, search, request, body, reading));
                write(json, search, request);
            };
        });
    }

    private static Search search(Reading reading, Targets targets, ObjectNode body, Request request) {
        if (request.flag(TOTAL_AS_NUMBER)
                && !body.path("track_total_hits").asText().equals("false")) {
            body.put("track_total_hits", true);
        }
        return reading.compute(
                () -> new Search(reading, targets, body, SourceFilter.of(request, body.path("_source"))));
    }

    private static void write(JsonGenerator json, Search search, Request request) throws IOException {
        search.write(json, request.flag("typed_keys"), request.flag(TOTAL_AS_NUMBER));
    }

    /** A search that runs out of time fails, where OpenSearch's gives what it has. Those that run together get the longest of their times. */
    private static void limitTime(Reading reading, Request request, List<ObjectNode> bodies) {
        List<Duration> limits = bodies.stream()
                .flatMap(body -> request.param("timeout").or(() -> new Options(body).text("timeout")).stream())
                .filter(time -> !time.equals("-1"))
                .map(time -> TimeValue.parse("timeout", time))
                .toList();
        if (limits.size() == bodies.size()) {
            reading.set(
                    "statement_timeout", Long.toString(Collections.max(limits).toMillis()));
        }
    }

    private Reply count(Request request, Router.Endpoint countNow) {
        ObjectNode body = Options.of(request.json(), "a count", "query").json();
        boolean ofAll = body.isEmpty() || body.get("query").equals(Json.object().set("match_all", Json.object()));
        if (ofAll
                && Stream.of("cut", "explain_cut")
                        .allMatch(name -> request.param(name).isEmpty())) {
            // It waits for leaders, which may be silent for longer than the request has.
            return Reading.of(catalog, cuts, sessions, request, reading -> {
                var reply = CompletableFuture.supplyAsync(() -> countNow.answer(request), Thread::startVirtualThread);
                reading.await(reply, Duration.ofMillis(50));
                return reply.join();
            });
        }
        body.put("size", 0).put("track_total_hits", true);
        return answer(request, reading -> {
            if (ofAll) {
                preferThePresent(reading, request);
            }
            Search search = search(reading, targets(reading, request), body, request);
            reading.run(search);
            return json -> {
                json.writeNumberField("count", search.total());
                search.writeShards(json);
            };
        });
    }

    /** All read one cut, and each fails alone. */
    private Reply searchMany(Request request) {
        long startNanos = System.nanoTime();
        List<ObjectNode> lines = lines(request);
        List<ObjectNode> bodies = IntStream.range(0, lines.size() / 2)
                .mapToObj(i -> lines.get(2 * i + 1))
                .toList();
        return answer(request, reading -> {
            limitTime(reading, request, bodies);
            Reply.Writer[] answers = new Reply.Writer[bodies.size()];
            Map<Search, Integer> places = new LinkedHashMap<>();
            for (int i = 0; i < answers.length; i++) {
                try {
                    Targets targets = targets(reading, request, lines.get(2 * i));
                    ObjectNode body = bodies.get(i);
                    Search search = reading.makeOrRefund(() -> search(reading, targets, body, request));
                    places.put(search, i);
                    answers[i] = json -> {
                        json.writeStartObject();
                        write(json, search, request);
                        json.writeNumberField("status", 200);
                        json.writeEndObject();
                    };
                } catch (CutlineException e) {
                    answers[i] = Reply.error(e).body();
                }
            }
            reading.run(
                    List.copyOf(places.keySet()),
                    (search, failure) ->
                            answers[places.get(search)] = Reply.error(failure).body());
            return json -> {
                json.writeNumberField(
                        "took", Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
                json.writeArrayFieldStart("responses");
                for (Reply.Writer answer : answers) {
                    answer.write(json);
                }
                json.writeEndArray();
            };
        });
    }

    /** A header, which may be blank, and then a body, for each search. */
    private static List<ObjectNode> lines(Request request) {
        request.chargeTree();
        List<String> lines = new String(request.body(), StandardCharsets.ISO_8859_1)
                .stripTrailing()
                .lines()
                .limit(2 * MAX_SEARCHES + 2)
                .toList();
        int first = lines.size() % 2 == 1 && lines.getFirst().isBlank() ? 1 : 0;
        if (lines.isEmpty() || (lines.size() - first) % 2 == 1 || lines.size() - first > 2 * MAX_SEARCHES) {
            throw ErrorCode.BAD_REQUEST.error(
                    "an _msearch takes 1 to ",
                    MAX_SEARCHES,
                    " searches, each a line with a header and a line with a body");
        }
        return lines.stream()
                .skip(first)
                .map(line -> Json.parse(line.getBytes(StandardCharsets.ISO_8859_1), "each line"))
                .toList();
    }

    private static Targets targets(Reading reading, Request request, ObjectNode line) {
        ObjectNode given = line.deepCopy();
        if (given.path(WILDCARDS).isArray()) {
            given.put(WILDCARDS, String.join(",", Json.texts(given.get(WILDCARDS), WILDCARDS)));
        }
        Options header = new Options(given);
        Json.allowOnly(
                Harmless.OF_A_HEADER.strip(Harmless.OF_A_READ.strip(given)),
                "a search's header",
                "index",
                MAY_BE_MISSING,
                MAY_BE_NONE);
        List<String> names = Json.texts(header.get("index"), "index");
        return reading.compute(() -> reading.targets(
                names.isEmpty() ? names(request) : String.join(",", names),
                header.flag(MAY_BE_MISSING, request.flag(MAY_BE_MISSING)),
                header.flag(MAY_BE_NONE, mayBeNone(request))));
    }

    private static void preferThePresent(Reading reading, Request request) {
        if (request.param("freshness").isEmpty()) {
            reading.set("cutline.freshness", "latest");
        }
    }

    /** @param seen the indices that an earlier attempt has dealt with */
    private void outwaitImports(Reading reading, Targets targets, Set<UUID> seen) {
        ClusterState state = catalog.surelyLeased().join();
        for (IndexInfo target : targets.indices()) {
            IndexInfo index = state.index(target.name()).orElse(target);
            if (index.mapping().isBeingImported() && seen.add(index.uuid())) {
                reading.await(ImportRounds.end(admin, index), Duration.ofMillis(50));
                reading.set("cutline.freshness", "latest");
            }
        }
    }

    /** Or one of them could bring a document that matches, after the deletion has missed it. */
    private void settleFailedWrites(Reading reading, Targets targets) {
        for (IndexInfo index : targets.indices()) {
            // Its groups have no leaders to ask yet.
            if (index.restoring().isPresent()) {
                throw index.notOpen();
            }
        }
        CompletableFuture<?> all = CompletableFuture.allOf(
                targets.indices().stream().map(documents::settleFailedWrites).toArray(CompletableFuture<?>[]::new));
        reading.await(all, Duration.ofMillis(50));
    }

    private Reply delete(Request request) {
        boolean refresh = Refresh.isAskedFor(request);
        ObjectNode body = bodyWith(DeleteByQuery.PARAMS, request);
        Set<UUID> seen = new HashSet<>();
        return Reading.of(catalog, cuts, sessions, request, reading -> {
            preferThePresent(reading, request);
            Targets targets = targets(reading, request);
            DeleteByQuery deletion =
                    reading.compute(() -> new DeleteByQuery(reading, targets, body, documents, request.caller()));
            outwaitImports(reading, targets, seen);
            if (request.param("cut").isEmpty()
                    && request.param("freshness").orElse("latest").equals("latest")) {
                settleFailedWrites(reading, targets);
            }
            deletion.run();
            ObjectNode report = deletion.report();
            if (refresh && !Refresh.await(cuts, targets.indices()).isEmpty()) {
                report.put("refresh_timed_out", true);
            }
            return Reply.of(deletion.status(), report);
        });
    }
}
