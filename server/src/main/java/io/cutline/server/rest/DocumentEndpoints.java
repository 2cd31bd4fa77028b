package io.cutline.server.rest;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import io.cutline.cluster.write.Documents;
import io.cutline.cluster.write.ReadWindow;
import io.cutline.cluster.write.SharedTurns;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.Glob;
import io.cutline.core.access.Right;
import io.cutline.core.cpu.Effort;
import io.cutline.cut.CutService;
import io.cutline.ingest.IndexNames;
import io.cutline.ingest.Ingest;
import io.cutline.ingest.NamedWrite;
import io.cutline.ingest.RestoreClaim;
import io.cutline.ingest.WriteOutcome;
import io.cutline.ingest.WriteRequest;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.server.http.Harmless;
import io.cutline.server.http.Json;
import io.cutline.server.http.Reply;
import io.cutline.server.http.Request;
import io.cutline.server.http.Router;
import io.cutline.server.search.SourceFilter;
import io.cutline.server.search.Targets;
import io.cutline.shard.DeletedId;
import io.cutline.shard.Lookup;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One document at a time, and counting and refreshing. */
public final class DocumentEndpoints {
    private static final int PIECE_BYTES = 16 << 10;

    private static final String REFRESH = "refresh";
    private static final String[] READ_PARAMS = Stream.concat(
                    Stream.of(REFRESH, "realtime", "preference"), SourceFilter.PARAMS.stream())
            .toArray(String[]::new);

    private static final int MAX_GETS = 10_000;
    private static final int TOMBSTONES_IN_A_PAGE = 2_000;

    /** An id of 512 bytes, whose characters may take two each, and its objects. */
    private static final long MOST_BYTES_OF_A_TOMBSTONE = 1_150;

    /** Each may hold a document that nothing has been charged for yet. */
    private static final int GETS_AT_ONCE = 16;

    private final MetadataView catalog;
    private final Documents documents;
    private final Ingest ingest;
    private final CutService cuts;

    public DocumentEndpoints(MetadataView catalog, Documents documents, Ingest ingest, CutService cuts) {
        this.ingest = ingest;
        this.catalog = catalog;
        this.documents = documents;
        this.cuts = cuts;
    }

    public void addTo(Router router) {
        Router writers = router.needing(Right.WRITE).shedding();
        writers.add("PUT POST", "/{index}/_doc/{id}", this::index, writeParams("op_type"));
        writers.add("POST", "/{index}/_doc", this::index, writeParams("op_type"));
        writers.add("PUT POST", "/{index}/_create/{id}", request -> write(Action.CREATE, request), writeParams());
        writers.add(
                "POST",
                "/{index}/_update/{id}",
                request -> write(Action.UPDATE, request),
                writeParams("retry_on_conflict"));
        writers.add("DELETE", "/{index}/_doc/{id}", request -> write(Action.DELETE, request), writeParams());
        router.needing(Right.READ).add("GET", "/{index}/_doc/{id}", this::get, READ_PARAMS);
        router.needing(Right.READ).add("GET", "/{index}/_tombstones/{shard}", this::tombstones, "from_seq_no");
        router.forAnyUser().add("GET POST", "/_mget", this::getMany, READ_PARAMS);
        router.forAnyUser().add("GET POST", "/{index}/_mget", this::getMany, READ_PARAMS);

        router.forAnyUser().add("GET POST", "/{index}/_refresh", request -> refresh(named(request)));
        router.forAnyUser().add("GET POST", "/_refresh", request -> refresh(named(request)));
    }

    private static String[] writeParams(String... more) {
        List<String> params = new ArrayList<>(List.of(more));
        params.addAll(List.of(
                REFRESH,
                WriteRequests.RESTORE_KEY,
                RestoreClaim.EARLIER_ZONES,
                WriteRequests.IMPORT_ROUND,
                Conditions.IF_SEQ_NO,
                Conditions.IF_TERM,
                Conditions.VERSION,
                Conditions.VERSION_TYPE));
        return params.toArray(String[]::new);
    }

    private Reply index(Request request) {
        String opType = request.param("op_type").orElse("index");
        return switch (opType) {
            case "index" -> write(Action.INDEX, request);
            case "create" -> write(Action.CREATE, request);
            default -> throw ErrorCode.BAD_REQUEST.error("op_type must be index or create, but is [", opType, "]");
        };
    }

    private Reply write(Action action, Request request) {
        boolean refresh = Refresh.isAskedFor(request);
        WriteRequest writer = WriteRequests.of(request);
        Write write = action.toWrite(
                Optional.ofNullable(request.segment("id")), request.body(), Conditions.of(action, request::param));
        WriteOutcome.InIndex outcome = ingest.write(writer, new NamedWrite(request.segment("index"), write));
        IndexInfo index = outcome.index();
        WriteResult result = outcome.result();
        if (result instanceof WriteResult.Failed(ErrorCode code, String reason)) {
            throw code.error(reason);
        }
        boolean unseen = refresh && !Refresh.await(cuts, List.of(index)).isEmpty();
        return new Reply.Streamed(WriteJson.status(result), json -> {
            json.writeStartObject();
            WriteJson.fields(json, index, write.id(), result);
            Refresh.report(json, unseen);
            json.writeEndObject();
        });
    }

    private Reply get(Request request) {
        String id = Action.checkedId(request.segment("id"));
        IndexInfo index = readable(documents, request, request.segment("index"));
        SourceFilter filter = SourceFilter.of(request, MissingNode.getInstance());
        Seen seen = lookUp(request, documents.shareTurns(), index, id, filter).join();
        return new Reply.Streamed(
                seen.lookup() instanceof Lookup.Found ? 200 : 404,
                json -> write(json, request, seen.index(), id, seen.lookup(), filter));
    }

    private Reply tombstones(Request request) {
        IndexInfo index = readable(documents, request, request.segment("index"));
        long shard = Conditions.count("the shard", request.segment("shard"));
        if (shard >= index.settings().shards()) {
            throw ErrorCode.BAD_REQUEST.error("[", index.name(), "] has no shard ", shard);
        }
        long from = Conditions.count("from_seq_no", request.param("from_seq_no").orElse("0"));
        request.memory().growAtMost(TOMBSTONES_IN_A_PAGE * MOST_BYTES_OF_A_TOMBSTONE);
        Documents.TombstonePage page = documents
                .rerouting()
                // It waits at a seal, but goes to no other index, whose shards would be others.
                .read(index, _ -> documents.tombstones(index, (int) shard, from, TOMBSTONES_IN_A_PAGE))
                .join();
        return new Reply.Streamed(200, json -> {
            json.writeStartObject();
            json.writeStringField("uuid", index.uuid().toString());
            // It changes whenever the name or the numbers may have meant other writes meanwhile.
            json.writeStringField("tenure", index.epoch() + "-" + index.namedIn());
            json.writeBooleanField("more", page.deleted().size() == TOMBSTONES_IN_A_PAGE);
            if (page.shippedZonesFrom().isPresent()) {
                json.writeNumberField(
                        "shipped_zones_from", page.shippedZonesFrom().get());
            }
            json.writeArrayFieldStart("tombstones");
            for (DeletedId deleted : page.deleted()) {
                json.writeStartObject();
                json.writeStringField("_id", deleted.id());
                WriteJson.version(json, deleted.version());
                json.writeEndObject();
            }
            json.writeEndArray();
            json.writeEndObject();
        });
    }

    static IndexInfo readable(Documents documents, Request request, String name) {
        request.caller().require(Right.READ, name);
        IndexInfo index = documents.resolve(IndexNames.requireOne(name)).join();
        request.caller().requireBehind(name, Right.READ, index.name());
        return index;
    }

    /** @param index the one that answered, which a reshape may have put in the place of the one that was asked */
    private record Seen(IndexInfo index, Lookup lookup) {}

    private CompletableFuture<Seen> lookUp(
            Request request, SharedTurns turns, IndexInfo index, String id, SourceFilter filter) {
        // It arrives in a message, and is copied out of that. A filter makes text of it, and then more text.
        IntConsumer makeRoom = bytes -> {
            synchronized (request.memory()) {
                request.memory().growAtMost((filter.keepsAll() ? 2L : 8L) * bytes);
            }
        };
        return documents
                .rerouting()
                .read(index, holder -> turns.get(holder, id, makeRoom).thenApply(lookup -> new Seen(holder, lookup)));
    }

    private record Wanted(String index, String id, SourceFilter filter) {}

    /** Each document is read as by a GET of its own, and so at its own moment. One that cannot be read fails alone. */
    private Reply getMany(Request request) {
        List<Wanted> wanted = wanted(request);
        return new Reply.Streamed(200, json -> {
            try (ReadWindow.Reads reads = documents.admitReads(wanted.getFirst().index(), wanted.size())) {
                json.writeStartObject();
                json.writeArrayFieldStart("docs");
                writeInRounds(json, request, wanted, reads);
                json.writeEndArray();
                json.writeEndObject();
            }
        });
    }

    private void writeInRounds(JsonGenerator json, Request request, List<Wanted> wanted, ReadWindow.Reads reads)
            throws IOException {
        SharedTurns turns = documents.shareTurns();
        Map<String, CompletableFuture<IndexInfo>> indices = new LinkedHashMap<>();
        for (int from = 0; from < wanted.size(); from += GETS_AT_ONCE) {
            request.client().requirePresent();
            List<Wanted> some = wanted.subList(from, Math.min(wanted.size(), from + GETS_AT_ONCE));
            reads.beginRound();
            List<CompletableFuture<Reply.Writer>> answers = some.stream()
                    .map(each -> indices.computeIfAbsent(
                                    each.index(),
                                    name -> CompletableFuture.supplyAsync(
                                            () -> readable(documents, request, name), Runnable::run))
                            .thenCompose(index -> lookUp(request, turns, index, each.id(), each.filter())
                                    .<Reply.Writer>thenApply(seen -> out ->
                                            write(out, request, seen.index(), each.id(), seen.lookup(), each.filter())))
                            .exceptionally(failure -> out -> write(out, each, CutlineException.of(failure))))
                    .toList();
            // None may still be charging the request's memory if the client turns out to have gone.
            answers.forEach(CompletableFuture::join);
            reads.endRound(some.size());
            for (CompletableFuture<Reply.Writer> answer : answers) {
                answer.join().write(json);
            }
        }
    }

    private static List<Wanted> wanted(Request request) {
        ObjectNode body = request.json();
        Json.allowOnly(body, "an _mget", "docs", "ids");
        int count = body.path("docs").size() + body.path("ids").size();
        if (count == 0 || count > MAX_GETS) {
            throw ErrorCode.BAD_REQUEST.error("an _mget must list from 1 to ", MAX_GETS, " docs or ids");
        }
        Function<JsonNode, SourceFilter> filters = SourceFilter.forEachBody(request);
        List<Wanted> wanted = new ArrayList<>();
        for (JsonNode doc : body.path("docs")) {
            Json.allowOnly(
                    Harmless.OF_A_GET.strip(Json.asObject(doc, "each of docs")),
                    "each of docs",
                    "_index",
                    "_id",
                    "_source");
            wanted.add(wanted(
                    doc.path("_index").asText(request.segment("index")),
                    doc.path("_id"),
                    filters.apply(doc.path("_source"))));
        }
        body.path("ids")
                .forEach(id ->
                        wanted.add(wanted(request.segment("index"), id, filters.apply(MissingNode.getInstance()))));
        return wanted;
    }

    private static Wanted wanted(String index, JsonNode id, SourceFilter filter) {
        if (index == null || !(id.isTextual() || id.isNumber())) {
            throw ErrorCode.BAD_REQUEST.error("each document of an _mget needs an index and an id");
        }
        return new Wanted(index, Action.checkedId(id.asText()), filter);
    }

    private static void write(JsonGenerator json, Wanted wanted, CutlineException failure) throws IOException {
        json.writeStartObject();
        json.writeStringField("_index", wanted.index());
        json.writeStringField("_id", wanted.id());
        WriteJson.error(json, new WriteResult.Failed(failure.code(), failure.getMessage()));
        json.writeEndObject();
    }

    private static void write(
            JsonGenerator json, Request request, IndexInfo index, String id, Lookup lookup, SourceFilter filter)
            throws IOException {
        json.writeStartObject();
        WriteJson.identity(json, index, id);
        json.writeBooleanField("found", lookup instanceof Lookup.Found);
        switch (lookup) {
            case Lookup.Found(Version version, byte[] source) -> {
                WriteJson.version(json, version);
                if (filter.wanted()) {
                    json.writeFieldName("_source");
                    writeSource(
                            json,
                            filter.keepsAll()
                                    ? source
                                    : Effort.under(
                                                    request.client()::checkpoint,
                                                    () -> filter.apply(new String(source, StandardCharsets.UTF_8)))
                                            .getBytes(StandardCharsets.UTF_8));
                }
            }
            case Lookup.Deleted(Version version) -> WriteJson.version(json, version);
            case Lookup.Missing _ -> {}
        }
        json.writeEndObject();
    }

    /** In pieces, since the whole as a string would take up to twice its size again. */
    static void writeSource(JsonGenerator json, byte[] source) throws IOException {
        int from = 0;
        int end = source.length;
        while (source[from] != '{') {
            from++;
        }
        while (source[end - 1] != '}') {
            end--;
        }
        json.writeRawValue("");
        while (from < end) {
            int to = Math.min(from + PIECE_BYTES, end);
            // Not in the middle of a character.
            while (to < end && (source[to] & 0xC0) == 0x80) {
                to++;
            }
            json.writeRaw(new String(source, from, to - from, StandardCharsets.UTF_8));
            from = to;
        }
    }

    /** All the documents of the present. */
    public Reply count(Request request) {
        List<IndexInfo> indices = named(request);
        HiddenNames.requireNoneMatched(IndexNames.split(givenNames(request)), indices, catalog.state());
        long count = indices.stream()
                .mapToLong(index ->
                        documents.rerouting().read(index, documents::count).join())
                .sum();
        return new Reply.Streamed(200, json -> {
            json.writeStartObject();
            json.writeNumberField("count", count);
            WriteJson.shards(json, shards(indices), shards(indices), 0);
            json.writeEndObject();
        });
    }

    private Reply refresh(List<IndexInfo> indices) {
        int late = shards(Refresh.await(cuts, indices));
        return new Reply.Streamed(200, json -> {
            json.writeStartObject();
            WriteJson.shards(json, shards(indices), shards(indices) - late, late);
            json.writeEndObject();
        });
    }

    private static String givenNames(Request request) {
        return Objects.requireNonNullElse(request.segment("index"), "_all");
    }

    /** As a search's names, but of the present and of any number of indices. An index's own name needs only the write lease. */
    private List<IndexInfo> named(Request request) {
        String given = givenNames(request);
        List<String> names = IndexNames.split(given);
        boolean mustMatch = request.param("allow_no_indices").equals(Optional.of("false"));
        Supplier<ClusterState> present = Suppliers.memoize(() -> catalog.sync().join());
        Map<String, IndexInfo> indices = new LinkedHashMap<>();
        for (String name : names) {
            boolean takesAway = Glob.takesAway(name, names);
            List<IndexInfo> found = takesAway || name.contains("*")
                    ? Targets.matching(name.substring(takesAway ? 1 : 0), present.get(), request.caller())
                    : named(request, name);
            if (mustMatch && found.isEmpty() && name.contains("*")) {
                throw ErrorCode.INDEX_NOT_FOUND.error("no such index [", name, "]");
            }
            found.forEach(index -> indices.compute(index.name(), (_, _) -> takesAway ? null : index));
        }
        if (mustMatch && indices.isEmpty()) {
            throw ErrorCode.INDEX_NOT_FOUND.error("no such index [", given, "]");
        }
        return List.copyOf(indices.values());
    }

    private List<IndexInfo> named(Request request, String name) {
        request.caller().require(Right.READ, name);
        List<String> members = membersOf(name);
        members.forEach(member -> request.caller().requireBehind(name, Right.READ, member));
        List<IndexInfo> found = new ArrayList<>();
        for (String member : members) {
            try {
                found.add(readable(documents, request, member));
            } catch (CompletionException e) {
                if (CutlineException.of(e).code() != ErrorCode.INDEX_NOT_FOUND || !request.flag("ignore_unavailable")) {
                    throw e;
                }
            }
        }
        return found;
    }

    /** The indices of an alias, or else the name itself. */
    private List<String> membersOf(String name) {
        List<IndexInfo> named = catalog.state().index(name).isPresent()
                ? List.of()
                : catalog.surelyLeased().join().named(name);
        if (!named.stream().allMatch(IndexInfo::open)) {
            // A new index has no documents until it opens, and a lease does not tell whether it has.
            named = catalog.sync().join().named(name).stream()
                    .filter(IndexInfo::mayHoldDocuments)
                    .toList();
        }
        return named.isEmpty()
                ? List.of(name)
                : named.stream().map(IndexInfo::name).toList();
    }

    private static int shards(List<IndexInfo> indices) {
        return indices.stream().mapToInt(index -> index.settings().shards()).sum();
    }
}
