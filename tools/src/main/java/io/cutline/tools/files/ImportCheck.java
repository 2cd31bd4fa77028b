package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.files.ImportProgress.Range;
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
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Compares a copy with its source while both may be written to. It deletes or replaces only what the import itself wrote, and names any other
 * difference that lasts.
 */
final class ImportCheck {
    static final Duration WRITES_UNDER_WAY = Duration.ofSeconds(5);
    private static final int LOOKS = 3;
    private static final int IDS_IN_A_QUERY = 100_000;
    private static final int CONFLICT = 409;

    private final OpenSearchIndex source;
    private final Supplier<Gateways> copy;
    private final ImportRound round;
    private final int pageSize;
    private final int parallel;
    private final boolean versionsCompare;
    private final Predicate<Range> predatesImport;

    /** The versions of the tombstones that this has left since the check began, by id. */
    private final Map<String, Long> takenBack = new ConcurrentHashMap<>();

    /** When the source last wrote or deleted a document. */
    private enum Origin {
        OLDER_THAN_IMPORT,
        /** It may have been made anew, at a version below that of the copy's outdated one. */
        WRITTEN_SINCE
    }

    /** What both sides have under one id. A version is -1 where nothing is known of it, and a tombstone has one. */
    private record Difference(
            String id, long versionThere, long seqNoThere, long versionHere, long seqNoHere, boolean isHere) {
        @Override
        public String toString() {
            return id
                    + (versionThere < 0
                            ? " is only in the copy"
                            : isHere
                                    ? " has other values in the copy"
                                    : versionHere < 0 ? " is missing in the copy" : " is deleted in the copy");
        }
    }

    ImportCheck(
            OpenSearchIndex source,
            Supplier<Gateways> copy,
            ImportRound round,
            int pageSize,
            int parallel,
            boolean versionsCompare,
            Predicate<Range> predatesImport) {
        this.predatesImport = predatesImport;
        this.round = round;
        this.source = source;
        this.copy = copy;
        this.pageSize = pageSize;
        this.parallel = parallel;
        this.versionsCompare = versionsCompare;
    }

    /** The ids under which the copy has another document than these, or a tombstone. */
    List<String> doubted(List<Row.Document> documents) {
        Map<String, JsonNode> here =
                lookUp(documents.stream().map(Row.Document::id).toList());
        return documents.stream()
                .filter(document ->
                        here.get(document.id()).has("_version") && !isSame(document, here.get(document.id())))
                .map(Row.Document::id)
                .toList();
    }

    /** Gives the number of documents that differ. */
    long settle(List<SentPages.Page> pages) {
        source.refresh();
        takenBack.clear();
        List<SentPages.Sent> moved = pages.stream()
                .filter(page -> !page.sent().isEmpty())
                .gather(Gatherers.mapConcurrent(parallel, this::movedOrDeleted))
                .flatMap(List::stream)
                .toList();
        Set<String> unsure = ConcurrentHashMap.newKeySet();
        // Without rounds, a node may confirm an update and leave the sequence number as it was.
        if (round.number() > 0) {
            // What it writes may be outdated in its turn.
            for (int look = 0; look < LOOKS; look++) {
                moved = batches(moved)
                        .flatMap(some -> correct(some, unsure).stream())
                        .toList();
            }
        }
        moved.forEach(sent -> unsure.add(sent.id()));
        Map<String, Origin> suspects = new HashMap<>();
        pages.forEach(page -> page.doubted().forEach(id -> suspects.put(id, originOf(page.range()))));
        unsure.forEach(id -> suspects.put(id, Origin.WRITTEN_SINCE));
        return nameLasting(suspects);
    }

    private Origin originOf(Range page) {
        return predatesImport.test(page) ? Origin.OLDER_THAN_IMPORT : Origin.WRITTEN_SINCE;
    }

    /**
     * Names the source's documents that the copy lacks, or has otherwise, and gives their number.
     *
     * @param pages gives each page of the source to its argument, from any thread
     */
    long nameUnmatched(Consumer<Consumer<OpenSearchIndex.Page>> pages) {
        AtomicLong count = new AtomicLong();
        Map<String, Origin> suspects = new HashMap<>();
        pages.accept(page -> {
            Map<String, JsonNode> here =
                    lookUp(page.documents().stream().map(Row.Document::id).toList());
            List<Row.Document> unmatched = page.documents().stream()
                    .filter(document -> !isSame(document, here.get(document.id())))
                    .toList();
            synchronized (suspects) {
                unmatched.forEach(document -> suspects.put(document.id(), originOf(page.range())));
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
     * @param touched gets the ids that it tries to change
     * @return what it has written
     */
    private List<SentPages.Sent> correct(List<SentPages.Sent> sent, Set<String> touched) {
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
        touched.addAll(gone);
        batchesOf(gone, parallel)
                .forEach(some -> Threads.runAll(some.stream()
                        .<Runnable>map(id -> () -> delete(here.get(id)))
                        .toList()));
        // Only now: a writer's create may have been refused here for the import's own document, until that was deleted.
        int readIn = round.number();
        return newest(here.keySet(), true).values().stream()
                .filter(there -> takenBack.containsKey(there.id()) || !isSame(there, here.get(there.id())))
                .gather(Gatherers.mapConcurrent(parallel, there -> {
                    touched.add(there.id());
                    return replace(here.get(there.id()), there, readIn);
                }))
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
        Map<String, Origin> suspects = new HashMap<>();
        for (int shard = 0; shard < shards; shard++) {
            JsonNode rows;
            long after = -1;
            do {
                rows = idsAfter(shard, after);
                source.refresh();
                batches(rows.valueStream().map(row -> row.get(0).asText()).toList())
                        .gather(Gatherers.mapConcurrent(parallel, this::missingThere))
                        .flatMap(List::stream)
                        .forEach(id -> suspects.put(id, Origin.WRITTEN_SINCE));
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

    /** A write that is under way is on one side only. So a document counts only if it differs again later, and no write has reached the copy. */
    private long nameLasting(Map<String, Origin> suspects) {
        long count = 0;
        Map<String, Difference> before = differences(suspects.keySet());
        for (int look = 1; !before.isEmpty(); look++) {
            List<Long> position = source.position();
            LockSupport.parkNanos(WRITES_UNDER_WAY.toNanos());
            boolean atRest = source.position().equals(position);
            Map<String, Difference> open = new TreeMap<>();
            for (Difference now : differences(before.keySet()).values()) {
                Difference then = before.get(now.id());
                if (now.seqNoHere() != then.seqNoHere()) {
                    continue;
                }
                if (!atRest && suspects.get(now.id()) == Origin.OLDER_THAN_IMPORT && mayBeNewerHere(now)) {
                    System.err.println("kept: " + now + ", by a write that may have yet to reach OpenSearch");
                } else if (look < LOOKS && !(atRest && now.equals(then))) {
                    open.put(now.id(), now);
                } else {
                    System.err.println(
                            "differs: " + now + (now.versionHere() < 0 ? "" : ", at version " + now.versionHere()));
                    count++;
                }
            }
            before = open;
        }
        return count;
    }

    /** A writer may have come here first. Without external versions, the copy counts a document's versions from 1. */
    private boolean mayBeNewerHere(Difference difference) {
        return difference.versionThere() >= 0
                && difference.versionHere() >= difference.versionThere() + (versionsCompare ? 1 : 0);
    }

    private Map<String, Difference> differences(Collection<String> ids) {
        Map<String, Difference> differences = new TreeMap<>();
        batches(ids).forEach(some -> {
            Map<String, Row.Document> there = source.documents(some, true);
            lookUp(some).forEach((id, here) -> {
                Optional<Row.Document> original = Optional.ofNullable(there.get(id));
                if (!original.map(document -> isSame(document, here)).orElse(!here.has("_source"))) {
                    differences.put(
                            id,
                            new Difference(
                                    id,
                                    original.map(document -> document.version().orElseThrow())
                                            .orElse(-1L),
                                    original.map(Row.Document::line).orElse(-1L),
                                    here.path("_version").asLong(-1),
                                    here.path("_seq_no").asLong(-1),
                                    here.has("_source")));
                }
            });
        });
        return differences;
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
