package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Compares a copy with its source while both may be written to, and changes neither. It names each difference that lasts, and each
 * document that it never saw the same on both sides.
 */
final class ImportComparison {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    /** For so many looks a write may be on one side only, if the source takes no other. */
    private static final int LOOKS_AT_REST = 5;

    private static final int LOOKS_BESIDE_WRITERS = 15;
    private static final int IDS_IN_A_QUERY = 100_000;

    private final OpenSearchIndex source;
    private final Supplier<Gateways> copy;
    private final int pageSize;
    private final int parallel;
    private final AtomicLong busy = new AtomicLong();

    ImportComparison(OpenSearchIndex source, Supplier<Gateways> copy, int pageSize, int parallel) {
        this.source = source;
        this.copy = copy;
        this.pageSize = pageSize;
        this.parallel = parallel;
    }

    /** How many documents it has named as busy: their values kept changing, so they were shown neither to differ nor to be the same. */
    long busy() {
        return busy.get();
    }

    /**
     * Names the source's documents that the copy lacks, or has otherwise, and gives their number.
     *
     * @param pages gives each page of the source to its argument, from any thread
     */
    long nameUnmatched(Consumer<Consumer<OpenSearchIndex.Page>> pages) {
        AtomicLong count = new AtomicLong();
        Set<String> suspects = new HashSet<>();
        pages.accept(page -> {
            Map<String, JsonNode> here =
                    lookUp(page.documents().stream().map(Row.Document::id).toList());
            List<Row.Document> unmatched = page.documents().stream()
                    .filter(document -> !isSame(document, here.get(document.id())))
                    .toList();
            synchronized (suspects) {
                unmatched.forEach(document -> suspects.add(document.id()));
                if (suspects.size() >= IDS_IN_A_QUERY) {
                    count.addAndGet(nameLasting(suspects));
                    suspects.clear();
                }
            }
        });
        return count.get() + nameLasting(suspects);
    }

    /** Names the documents that only the copy has, and gives their number. */
    long nameStrays(int shards) {
        long count = 0;
        Set<String> suspects = new HashSet<>();
        for (int shard = 0; shard < shards; shard++) {
            JsonNode rows;
            long after = -1;
            do {
                rows = idsAfter(shard, after);
                source.refresh();
                batches(rows.valueStream().map(row -> row.get(0).asText()).toList())
                        .gather(Gatherers.mapConcurrent(parallel, this::missingThere))
                        .flatMap(List::stream)
                        .forEach(suspects::add);
                if (suspects.size() >= IDS_IN_A_QUERY) {
                    count += nameLasting(suspects);
                    suspects.clear();
                }
                after = rows.path(rows.size() - 1).path(1).asLong();
            } while (rows.size() == IDS_IN_A_QUERY);
        }
        return count + nameLasting(suspects);
    }

    private JsonNode idsAfter(int shard, long seqNo) {
        return copy.get().throughAny(index -> {
            var table = new Table(index);
            return table.rows(
                    "SELECT _id, _seq_no FROM %s WHERE _shard = %d AND _seq_no > %d ORDER BY 2 LIMIT %d"
                            .formatted(table.name(), shard, seqNo, IDS_IN_A_QUERY),
                    List.of());
        });
    }

    private List<String> missingThere(List<String> ids) {
        Set<String> there = source.documents(ids, false).keySet();
        return ids.stream().filter(id -> !there.contains(id)).toList();
    }

    /** A write that is under way is on one side only. So each document is watched until it is the same on both, or a difference has lasted. Gives the number of those. */
    long nameLasting(Set<String> suspects) {
        Map<String, Difference> open = new TreeMap<>();
        suspects.forEach(id -> open.put(id, new Difference()));
        long count = 0;
        List<Long> position = List.of();
        int lastMove = 0;
        for (int look = 0; look <= 2 * LOOKS_BESIDE_WRITERS && !open.isEmpty(); look++) {
            if (look > 0) {
                LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
            }
            List<Long> earlier = position;
            position = source.position();
            lastMove = position.equals(earlier) ? lastMove : look;
            batches(List.copyOf(open.keySet())).forEach(ids -> dropEqual(ids, open));
            for (String id : List.copyOf(open.keySet())) {
                Difference difference = open.get(id);
                if (difference.age() >= LOOKS_BESIDE_WRITERS
                        || Math.min(look - lastMove, difference.looksAtRest()) >= LOOKS_AT_REST) {
                    System.err.println("differs: " + id + " " + open.remove(id));
                    count++;
                }
            }
        }
        open.keySet()
                .forEach(id -> System.err.println(
                        "busy: " + id + " is the same but for values that writers keep changing on both sides"));
        busy.addAndGet(open.size());
        return count;
    }

    private void dropEqual(List<String> ids, Map<String, Difference> open) {
        Map<String, Row.Document> originals = source.documents(ids, true);
        lookUp(ids).forEach((id, found) -> {
            JsonNode there = originals.containsKey(id)
                    ? OpenSearchIndex.tree(originals.get(id).source())
                    : MissingNode.getInstance();
            if (!open.get(id).remains(there, found)) {
                open.remove(id);
            }
        });
    }

    static boolean isSame(Row.Document there, JsonNode here) {
        return OpenSearchIndex.tree(there.source()).equals(here.get("_source"));
    }

    Map<String, JsonNode> lookUp(List<String> ids) {
        return copy.get().throughAny(index -> {
            RestClient.Response reply = index.rest()
                    .post("/" + RemoteIndex.escape(index.name()) + "/_mget", Json.write(Map.of("ids", ids)));
            reply.require();
            Map<String, JsonNode> found = new HashMap<>();
            for (JsonNode document : Json.parseExactly(reply.body()).required("docs")) {
                if (document.has("error")) {
                    // One shard cannot answer just now.
                    new RestClient.Response(HttpURLConnection.HTTP_UNAVAILABLE, document.toString()).require();
                }
                found.put(document.required("_id").asText(), document);
            }
            return found;
        });
    }

    <T> Stream<List<T>> batches(Collection<T> all) {
        return all.stream().gather(Gatherers.windowFixed(pageSize));
    }
}
