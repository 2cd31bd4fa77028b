package io.cutline.tools.files;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.Login;
import io.cutline.tools.files.ImportProgress.Range;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * An index of a running OpenSearch, read shard by shard in the order of sequence numbers. A place in that order needs no scroll
 * to be kept open, so it is as good after a crash as before. Thread-safe.
 */
final class OpenSearchIndex {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final HttpClient http;
    private final String url;
    private final Optional<String> authorization;
    private final JsonNode description;

    /** @param login {@code user:password}, or null. The authority may be null too */
    OpenSearchIndex(URI server, String name, String login, Path authority) {
        if (server.getHost() == null || !List.of("http", "https").contains(String.valueOf(server.getScheme()))) {
            throw new IllegalStateException("the URL must be like http://HOST:9200");
        }
        HttpClient.Builder client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(Duration.ofSeconds(5));
        http = (authority == null ? client : client.sslContext(new Login(authority, "", "").tls())).build();
        authorization = Optional.ofNullable(server.getUserInfo())
                .or(() -> Optional.ofNullable(login))
                .map(both -> (both.contains(":") ? both : both + ":").split(":", 2))
                .map(both -> new Login(null, both[0], both[1]).authorization());
        String root = server.getScheme() + "://" + server.getRawAuthority().replaceFirst(".*@", "")
                + server.getRawPath().replaceFirst("/*$", "/");
        JsonNode found = Json.parse(send(root + RemoteIndex.escape(name), null, Duration.ZERO));
        if (found.size() != 1 || !found.elements().next().has("mappings")) {
            throw new IllegalStateException("%s must name one index at %s".formatted(name, root));
        }
        url = root + RemoteIndex.escape(found.fieldNames().next());
        description = found.elements().next();
        JsonNode alias = description.path("aliases").path(name);
        if (alias.has("filter") || alias.has("search_routing")) {
            throw new IllegalStateException(
                    "%s is an alias that shows only a part of %s; import that index, and filter it in SQL"
                            .formatted(name, found.fieldNames().next()));
        } else if (!found.has(name) && alias.isMissingNode()) {
            throw new IllegalStateException(name + " must be the whole name of an index or an alias");
        } else if (mappings().at("/_routing/required").asBoolean()) {
            throw routed(name);
        }
        JsonNode source = mappings().path("_source");
        if (!source.path("enabled").asBoolean(true) || source.has("includes") || source.has("excludes")) {
            throw new IllegalStateException(
                    name + " does not keep its documents whole in _source, so they cannot be copied");
        }
    }

    private static IllegalStateException routed(String what) {
        return new IllegalStateException(
                what
                        + " has custom routing, under which an id may stand for several documents; reindex with ids that are unique and no routing");
    }

    JsonNode mappings() {
        return description.path("mappings");
    }

    JsonNode settings() {
        return description.at("/settings/index");
    }

    int shards() {
        return settings().path("number_of_shards").asInt(1);
    }

    /** Makes every write so far readable. */
    void refresh() {
        if (Json.parse(send(url + "/_refresh", "", PATIENCE))
                        .at("/_shards/failed")
                        .asInt()
                > 0) {
            throw new IllegalStateException("some shards of " + url + " could not be refreshed");
        }
    }

    long count() {
        return Json.parse(send(url + "/_count", null, PATIENCE)).path("count").asLong();
    }

    /** Differs from one call to the next if the index was written to in between. */
    List<Long> position() {
        refresh();
        return LongStream.concat(
                        LongStream.of(count()), IntStream.range(0, shards()).mapToLong(this::lastSeqNo))
                .boxed()
                .toList();
    }

    /** The highest sequence number among a shard's documents, or -1. */
    long lastSeqNo(int shard) {
        String last = search(
                shard, "{\"size\":1,\"_source\":false,\"seq_no_primary_term\":true,\"sort\":{\"_seq_no\":\"desc\"}}");
        return Json.parse(last).at("/hits/hits/0/_seq_no").asLong(-1);
    }

    /** All the documents of a range. Each has its sequence number for its line, which several share after a shrink. */
    record Page(Range range, List<Row.Document> documents) {}

    /**
     * Divides a range into pages, and gives them in order while they are wanted. Only a search that had room to spare is
     * believed: a full one may end among documents of one number, and OpenSearch's sorts can leave a hit out of it.
     */
    void read(Range range, int size, Predicate<Page> wantsMore) {
        long width = Math.max(1, size - 1);
        int room = size;
        for (long after = range.after(); after < range.through(); ) {
            var part =
                    new Range(range.shard(), after, after < range.through() - width ? after + width : range.through());
            List<Row.Document> found = first(part, room, true);
            if (found.size() >= room) {
                room = width == 1 ? 2 * room : room;
                width = Math.max(1, found.getLast().line() - after - 1);
            } else if (wantsMore.test(new Page(part, found))) {
                after = part.through();
                width = found.isEmpty() ? Long.MAX_VALUE : (long) (width * (3 * found.size() < room ? 2.0 : 1));
            } else {
                return;
            }
        }
    }

    /** The ids that are still in a page that had so many. The last page of a shard may have grown, and is then given in part. */
    Set<String> idsLeftIn(Range page, int size) {
        return first(page, size + 1, false).stream().map(Row.Document::id).collect(Collectors.toSet());
    }

    /** Those that it had at the last refresh, by id. */
    Map<String, Row.Document> documents(List<String> ids, boolean withSources) {
        String body = Json.write(Map.of(
                "size",
                ids.size(),
                "version",
                true,
                "seq_no_primary_term",
                true,
                "_source",
                withSources,
                "query",
                Map.of("ids", Map.of("values", ids))));
        return hits(search(hasLaggingReplicas() ? "&preference=_primary" : "", body), withSources).stream()
                .collect(Collectors.toMap(Row.Document::id, document -> document));
    }

    private List<Row.Document> first(Range range, int size, boolean withSources) {
        String body = """
                {"size":%d,"_source":%b,"version":true,"seq_no_primary_term":true,"track_total_hits":false,"sort":"_seq_no",
                 "query":{"range":{"_seq_no":{"gt":%d,"lte":%d}}}}""".formatted(size, withSources, range.after(), range.through());
        return hits(search(range.shard(), body), withSources);
    }

    static JsonNode tree(String source) {
        return Json.parse(Json.WITH_COMMENTS, source);
    }

    private List<Row.Document> hits(String reply, boolean withSources) {
        List<Row.Document> page = new ArrayList<>();
        try (JsonParser json = Json.WITH_COMMENTS.createParser(reply)) {
            while (json.nextToken() != null) {
                if (json.hasToken(JsonToken.FIELD_NAME)
                        && json.currentName().equals("timed_out")
                        && json.nextBooleanValue()) {
                    throw new IllegalStateException("a search of " + url + " timed out");
                }
                if (json.hasToken(JsonToken.START_ARRAY) && "hits".equals(json.currentName())) {
                    while (json.nextToken() == JsonToken.START_OBJECT) {
                        page.add(hit(json, reply, withSources));
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read a page of " + url + ": " + e.getMessage(), e);
        }
        return page;
    }

    /** The source is cut out of the reply, so that it stays as it was written. */
    private static Row.Document hit(JsonParser json, String reply, boolean withSource) throws IOException {
        String id = null;
        String source = withSource ? null : "{}";
        long seqNo = -1;
        long version = -1;
        for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
            json.nextToken();
            int start = (int) json.currentTokenLocation().getCharOffset();
            json.skipChildren();
            switch (key) {
                case "_id" -> id = json.getText();
                case "_routing" -> throw routed("the document " + id);
                case "_seq_no" -> seqNo = json.getLongValue();
                case "_version" -> version = json.getLongValue();
                case "_source" ->
                    source = reply.substring(start, (int) json.currentLocation().getCharOffset());
                default -> {}
            }
        }
        if (id == null || source == null || seqNo < 0 || version < 0) {
            throw new IOException("a hit lacks its id, source, sequence number or version");
        }
        return new Row.Document(seqNo, id, source, OptionalLong.of(version));
    }

    /** A replica that copies segments may lag behind a refresh. Any other is as good as the primary. */
    private boolean hasLaggingReplicas() {
        return settings().at("/replication/type").asText().equalsIgnoreCase("segment");
    }

    private String search(int shard, String body) {
        return search("&preference=_shards:" + shard + (hasLaggingReplicas() ? "%7C_primary" : ""), body);
    }

    private String search(String options, String body) {
        return send(url + "/_search?allow_partial_search_results=false" + options, body, PATIENCE);
    }

    /** @param body null for a GET */
    private String send(String target, String body, Duration patience) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(target));
        if (body != null) {
            request.header("Content-Type", "application/json").POST(HttpRequest.BodyPublishers.ofString(body));
        }
        authorization.ifPresent(value -> request.header("Authorization", value));
        long deadline = System.nanoTime() + patience.toNanos();
        while (true) {
            String trouble;
            boolean passing = true;
            var pending = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
            try {
                HttpResponse<String> response = pending.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
                if (response.statusCode() == 200) {
                    return response.body();
                }
                passing = response.statusCode() == 429 || response.statusCode() >= 500;
                trouble = "HTTP " + response.statusCode() + " " + response.body();
            } catch (ExecutionException | TimeoutException e) {
                pending.cancel(true);
                trouble = "no answer: " + e.getMessage();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IllegalStateException("interrupted", e);
            }
            if (!passing || System.nanoTime() - deadline >= 0) {
                throw new IllegalStateException(target + " gave " + trouble);
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }
}
