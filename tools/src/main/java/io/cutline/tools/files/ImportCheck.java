package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.util.Threads;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Compares a copy with its source while both may be written to. It deletes or replaces only what the import itself wrote, and names any other
 * difference that lasts.
 */
final class ImportCheck {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    /** For so many looks a write may be on one side only, if the source takes no other. */
    private static final int LOOKS_AT_REST = 5;

    private static final int LOOKS_BESIDE_WRITERS = 15;
    private static final int CORRECTIONS = 3;
    private static final int IDS_IN_A_QUERY = 100_000;
    private static final int CONFLICT = 409;

    private final OpenSearchIndex source;
    private final Supplier<Gateways> copy;
    private final ImportRound round;
    private final int pageSize;
    private final int parallel;
    private final boolean versionsCompare;

    /** The versions of the tombstones that this has left since the check began, by id. */
    private final Map<String, Long> takenBack = new ConcurrentHashMap<>();

    ImportCheck(
            OpenSearchIndex source,
            Supplier<Gateways> copy,
            ImportRound round,
            int pageSize,
            int parallel,
            boolean versionsCompare) {
        this.round = round;
        this.source = source;
        this.copy = copy;
        this.pageSize = pageSize;
        this.parallel = parallel;
        this.versionsCompare = versionsCompare;
    }

    /** Deletes or replaces what the import has written, where the source has changed it since. */
    void settle(List<SentPages.Page> pages) {
        // Without rounds, a node may confirm an update and leave the sequence number as it was.
        if (round.number() == 0) {
            return;
        }
        source.refresh();
        takenBack.clear();
        List<SentPages.Sent> moved = pages.stream()
                .filter(page -> !page.sent().isEmpty())
                .gather(Gatherers.mapConcurrent(parallel, this::movedOrDeleted))
                .flatMap(List::stream)
                .toList();
        // What it writes may be outdated in its turn.
        for (int i = 0; i < CORRECTIONS; i++) {
            moved = batches(moved).flatMap(some -> correct(some).stream()).toList();
        }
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

    private List<SentPages.Sent> movedOrDeleted(SentPages.Page page) {
        Set<String> left = source.idsLeftIn(page.range(), page.size());
        return page.sent().stream().filter(sent -> !left.contains(sent.id())).toList();
    }

    /**
     * A deletion by query leaves no tombstone for a document that has yet to arrive. The copy is read before the source, so that
     * a document which was written again, there and then here, is either found there or has another sequence number.
     *
     * @return what it has written
     */
    private List<SentPages.Sent> correct(List<SentPages.Sent> sent) {
        Set<SentPages.Sent> own = Set.copyOf(sent);
        Map<String, JsonNode> here =
                lookUp(sent.stream().map(SentPages.Sent::id).distinct().toList());
        here.values()
                .removeIf(found -> !found.has("_source")
                        || !own.contains(SentPages.Sent.of(
                                found.path("_id").asText(),
                                found.path("_seq_no").asLong(),
                                found.get("_source"))));
        Set<String> gone = new HashSet<>(here.keySet());
        gone.removeAll(newest(here.keySet(), false).keySet());
        batchesOf(gone, parallel)
                .forEach(some -> Threads.runAll(some.stream()
                        .<Runnable>map(id -> () -> delete(here.get(id)))
                        .toList()));
        // Only now: a writer's create may have been refused here for the import's own document, until that was deleted.
        int readIn = round.number();
        return newest(here.keySet(), true).values().stream()
                .filter(there -> takenBack.containsKey(there.id()) || !isSame(there, here.get(there.id())))
                .gather(Gatherers.mapConcurrent(parallel, there -> replace(here.get(there.id()), there, readIn)))
                .flatMap(List::stream)
                .toList();
    }

    private Map<String, Row.Document> newest(Set<String> ids, boolean withSources) {
        if (ids.isEmpty()) {
            return Map.of();
        }
        source.refresh();
        return source.documents(List.copyOf(ids), withSources);
    }

    private void delete(JsonNode found) {
        String id = found.path("_id").asText();
        outcomeOf(write("DELETE", id, ifUnchanged(found), ""))
                .ifPresent(reply -> takenBack.put(id, reply.required("_version").asLong()));
    }

    /** Writes over the import's own document or tombstone, and over nothing that a writer has sent since. */
    private List<SentPages.Sent> replace(JsonNode found, Row.Document read, int readIn) {
        List<SentPages.Sent> written = new ArrayList<>();
        round.write(readIn, List.of(read), (unlessGone, binding) -> {
            for (Row.Document there : unlessGone) {
                RestClient.Response reply =
                        write("PUT", there.id(), binding.apply(ifOwn(found, there)), there.source());
                if (reply.status() == CONFLICT && ImportRound.hadEnded(reply.body())) {
                    return List.of(there.id());
                }
                outcomeOf(reply).ifPresent(outcome -> {
                    takenBack.remove(there.id());
                    written.add(
                            SentPages.Sent.of(there, outcome.required("_seq_no").asLong()));
                });
            }
            return List.of();
        });
        return written;
    }

    private String ifOwn(JsonNode found, Row.Document there) {
        Long tombstone = takenBack.get(there.id());
        if (!versionsCompare && tombstone == null) {
            return ifUnchanged(found);
        }
        // A tombstone meets no sequence number, but any write over it raises its version.
        return "?version_type=external&version="
                + (versionsCompare ? there.version().orElseThrow() : tombstone + 1);
    }

    private static String ifUnchanged(JsonNode found) {
        return "?if_seq_no=%s&if_primary_term=%s".formatted(found.required("_seq_no"), found.required("_primary_term"));
    }

    /** Empty if the condition was not met, or the document does not fit. */
    private static Optional<JsonNode> outcomeOf(RestClient.Response reply) {
        return Optional.of(reply).filter(RestClient.Response::ok).map(RestClient.Response::json);
    }

    private RestClient.Response write(String method, String id, String condition, String body) {
        return copy.get().throughAny(index -> {
            RestClient.Response reply =
                    index.rest().send(method, index.path() + "/_doc/" + RemoteIndex.escape(id) + condition, body);
            if (reply.status() != CONFLICT && !Importer.ROW_AT_FAULT.contains(reply.status())) {
                reply.require();
            }
            return reply;
        });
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

    /** A write that is under way is on one side only. So each document is watched until it is the same on both, or a difference has lasted. */
    private long nameLasting(Set<String> suspects) {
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

    private static boolean isSame(Row.Document there, JsonNode here) {
        return OpenSearchIndex.tree(there.source()).equals(here.get("_source"));
    }

    private Map<String, JsonNode> lookUp(List<String> ids) {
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

    private <T> Stream<List<T>> batches(Collection<T> all) {
        return batchesOf(all, pageSize);
    }

    private static <T> Stream<List<T>> batchesOf(Collection<T> all, int size) {
        return all.stream().gather(Gatherers.windowFixed(size));
    }
}
