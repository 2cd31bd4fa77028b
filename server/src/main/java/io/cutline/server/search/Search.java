package io.cutline.server.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Type;
import io.cutline.plan.algebra.Lists;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One search: its page of hits, their total and its aggregations. The answer is kept until it is whole. */
final class Search implements Job {
    /** OpenSearch's {@code max_result_window}, and how far it counts unless it is told otherwise. */
    private static final int WINDOW = 10_000;

    private static final int BYTES_PER_HIT = 256;

    private record Hit(int place, String id, Object version, List<Object> sort) {}

    private final Reading reading;
    private final Targets targets;
    private final List<QueryDsl.Condition> conditions;
    private final List<QueryDsl.Condition> postFilters;
    private final Sorting sorting;
    private final SourceFilter source;
    private final Aggregations aggregations;
    private final long from;
    private final long size;
    private final boolean withVersions;
    private final boolean continues;

    /** A sort reads every column of each row that it considers, and sources take ten times as long as the rest. */
    private final boolean sortsSources;

    /** Whether OpenSearch would choose the page by relevance. It can then be given only if it has every match. */
    private final boolean needsRanking;

    /** -1 if no total is wanted. */
    private final long countUpTo;

    private final long startNanos = System.nanoTime();
    private final List<Hit> hits = new ArrayList<>();

    /** By the index's place, and then by id. */
    private final Map<Integer, Map<String, String>> sources = new HashMap<>();

    private long total;
    private boolean knowsTotal;
    private int rounds;

    Search(Reading reading, Targets targets, JsonNode request, SourceFilter source) {
        Options body = Options.of(
                request,
                "a search",
                "query",
                "post_filter",
                "from",
                "size",
                "sort",
                "search_after",
                "_source",
                "aggs",
                "aggregations",
                "track_total_hits",
                "version",
                "timeout",
                "explain",
                "profile",
                "track_scores",
                "seq_no_primary_term");
        Stream.of("explain", "profile", "track_scores", "seq_no_primary_term").forEach(key -> body.oneOf(key, "false"));
        this.reading = reading;
        this.targets = targets;
        this.source = source;
        from = body.whole("from", 0, 0, Integer.MAX_VALUE);
        size = body.whole("size", 10, 0, Integer.MAX_VALUE);
        continues = body.has("search_after");
        if (from + size > WINDOW) {
            throw ErrorCode.BAD_REQUEST.error(
                    "Result window is too large: from + size may be at most ", WINDOW, ". Page with [search_after]");
        } else if (from > 0 && continues) {
            throw ErrorCode.BAD_REQUEST.error("[from] must be 0 with [search_after]");
        }
        withVersions = body.flag("version", false);
        countUpTo = switch (body.text("track_total_hits").orElse("")) {
            case "true" -> Long.MAX_VALUE;
            case "false" -> -1;
            default -> body.whole("track_total_hits", WINDOW, -1, Integer.MAX_VALUE);
        };
        conditions = QueryDsl.compile(body.get("query"), targets, reading);
        postFilters = QueryDsl.compile(body.get("post_filter"), targets, reading);
        sorting = new Sorting(body.get("sort"), body.get("search_after"), targets, reading.now());
        sortsSources = source.wanted() && from == 0 && sorting.narrowsEarly();
        needsRanking = !sorting.isGiven() && ranks();
        aggregations = new Aggregations(reading, targets, Lists.map(conditions, QueryDsl.Condition::sql), body.json());
    }

    @Override
    public List<Step> nextRound() {
        if (targets.indices().isEmpty() || rounds > 0) {
            // Not sooner, since until a statement has had its cut this node's mappings may be older than the last
            // page's.
            requireSameMeaning();
        }
        if (targets.indices().isEmpty()) {
            return List.of();
        }
        List<Step> steps = new ArrayList<>();
        if (rounds == 0 && size > 0) {
            steps.add(new Step(page(), this::addHit));
        } else if (rounds == (size > 0 ? 1 : 0) && countUpTo >= 0 && !knowsTotal) {
            // A page that ends early tells the total, which saves a look-up its second statement.
            total = from + hits.size();
            if (continues || (hits.size() == size && !(needsRanking && size > 0)) || (hits.isEmpty() && from > 0)) {
                steps.add(new Step(count(), row -> total = (Long) row.getFirst()));
            }
        }
        if (rounds == 1 && source.wanted() && !sortsSources && !hits.isEmpty()) {
            steps.add(new Step(
                    fetch(),
                    row -> addSource(((Long) row.get(0)).intValue(), (String) row.get(1), (String) row.get(2))));
        }
        rounds++;
        return Lists.concat(steps, aggregations.nextRound());
    }

    /** Without a cut, each page is of the present, and of whatever its names mean then. */
    private void requireSameMeaning() {
        if (reading.wasGivenACut() && sorting.continuesAnother()) {
            throw changedMeaning();
        }
    }

    static CutlineException changedMeaning() {
        return ErrorCode.CUT_DOES_NOT_COVER.error(
                "the cut, the indices or the fields of this search are no longer those of its first page. Begin again");
    }

    /** Of what the search has been taken to mean at its {@code search_after}, and of the cut that it has read. */
    String fingerprintOfStart() {
        return withCut(sorting.fingerprintOfStart());
    }

    /** What that must be on the next page. */
    String fingerprintOfEnd() {
        return withCut(sorting.fingerprint(hits.getLast().sort()));
    }

    private String withCut(String fingerprint) {
        return fingerprint
                + reading.cut().map(report -> "@" + report.cut().id()).orElse("");
    }

    private Sql matches(Scope scope) {
        return Sql.all(List.of(
                conditions.get(scope.place()).sql(),
                postFilters.get(scope.place()).sql()));
    }

    private Sql count() {
        Sql rows = targets.union(scope -> Sql.of("SELECT 1 FROM ? WHERE ?", scope.from(), matches(scope)));
        return countUpTo >= Integer.MAX_VALUE
                ? Sql.of("SELECT count(*) FROM (?) r", rows)
                : Sql.of("SELECT count(*) FROM (SELECT 1 FROM (?) r LIMIT ?) r", rows, Sql.number(countUpTo + 1));
    }

    private Sql page() {
        long skipped = needsRanking ? 0 : from;
        long wanted = needsRanking ? size + 1 : size;
        if (targets.indices().size() == 1) {
            return firstRows(targets.scopes().findFirst().orElseThrow(), wanted, skipped);
        }
        return Sql.of(
                "SELECT * FROM (?) r ORDER BY ? LIMIT ? OFFSET ?",
                targets.union(scope -> firstRows(scope, skipped + wanted, 0)),
                sorting.order(true),
                Sql.number(wanted),
                Sql.number(skipped));
    }

    private Sql firstRows(Scope scope, long wanted, long skipped) {
        return Sql.of(
                "SELECT ?, d._id?? FROM ? WHERE ? ORDER BY ? LIMIT ? OFFSET ?",
                Sql.list(sorting.columns(scope)),
                withVersions ? Sql.of(", d.?", Sql.name(Column.VERSION.name())) : Sql.NOTHING,
                sortsSources ? Sql.of(", d._source") : Sql.NOTHING,
                scope.from(),
                Sql.all(List.of(matches(scope), sorting.isOnPage(scope))),
                sorting.order(false),
                Sql.number(wanted),
                Sql.number(skipped));
    }

    private Sql fetch() {
        Map<Integer, List<String>> ids = hits.stream()
                .collect(Collectors.groupingBy(Hit::place, Collectors.mapping(Hit::id, Collectors.toList())));
        return Sql.join(
                " UNION ALL ",
                targets.scopes()
                        .filter(scope -> ids.containsKey(scope.place()))
                        .map(scope -> Sql.of(
                                "SELECT ?, d._id, d._source FROM ? WHERE d._id = ANY (?)",
                                Sql.number(scope.place()),
                                scope.from(),
                                Sql.array(Type.TEXT, ids.get(scope.place())))));
    }

    private void addSource(int place, String id, String whole) {
        String kept = source.apply(whole);
        reading.charge(ObjectVector.widthOf(kept));
        sources.computeIfAbsent(place, _ -> new HashMap<>()).put(id, kept);
    }

    private void addHit(List<Object> row) {
        if (needsRanking && (from > 0 || hits.size() == size)) {
            throw Options.unsupported(
                    "choosing a page of the matches by relevance",
                    "hits have no scores. Give a [sort], put the query in a [filter], or raise [size] to hold them all");
        }
        Optional<String> whole = sortsSources ? Optional.of((String) row.removeLast()) : Optional.empty();
        Object version = withVersions ? row.removeLast() : null;
        reading.charge(
                BYTES_PER_HIT + row.stream().mapToLong(ObjectVector::widthOf).sum());
        hits.add(new Hit(Sorting.placeOf(row), (String) row.getLast(), version, sorting.shown(row)));
        whole.ifPresent(text -> addSource(hits.getLast().place(), hits.getLast().id(), text));
    }

    /** For a later page of a scroll, which need not count again. */
    void setTotal(long known) {
        total = known;
        knowsTotal = true;
    }

    boolean ranks() {
        return conditions.stream().anyMatch(QueryDsl.Condition::ranks);
    }

    /** Empty if no hit can follow. */
    Optional<List<Object>> lastSortOfFullPage() {
        return hits.isEmpty() || hits.size() < size
                ? Optional.empty()
                : Optional.of(hits.getLast().sort());
    }

    long total() {
        return total;
    }

    void writeShards(JsonGenerator json) throws IOException {
        json.writePOJOField(
                "_shards",
                ImmutableMap.of("total", targets.shards(), "successful", targets.shards(), "skipped", 0, "failed", 0));
    }

    /** The fields of its answer. */
    void write(JsonGenerator json, boolean typedKeys, boolean totalAsNumber) throws IOException {
        json.writeNumberField(
                "took", Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
        json.writeBooleanField("timed_out", false);
        writeShards(json);
        json.writeObjectFieldStart("hits");
        if (totalAsNumber) {
            json.writeNumberField("total", Math.min(total, countUpTo));
        } else if (countUpTo >= 0) {
            boolean isExact = total <= countUpTo || countUpTo == Integer.MAX_VALUE;
            json.writePOJOField(
                    "total", ImmutableMap.of("value", isExact ? total : countUpTo, "relation", isExact ? "eq" : "gte"));
        }
        json.writeNullField("max_score");
        json.writeArrayFieldStart("hits");
        for (Hit hit : hits) {
            write(json, hit);
        }
        json.writeEndArray();
        json.writeEndObject();
        aggregations.write(json, typedKeys);
    }

    private void write(JsonGenerator json, Hit hit) throws IOException {
        json.writeStartObject();
        json.writeStringField("_index", targets.indices().get(hit.place()).name());
        json.writeStringField("_id", hit.id());
        if (withVersions) {
            json.writeNumberField("_version", (Long) hit.version());
        }
        json.writeNullField("_score");
        if (source.wanted()) {
            json.writeFieldName("_source");
            json.writeRawValue(sources.get(hit.place()).get(hit.id()));
        }
        if (sorting.isGiven()) {
            json.writePOJOField("sort", hit.sort());
        }
        json.writeEndObject();
    }
}
