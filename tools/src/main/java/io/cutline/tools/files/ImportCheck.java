package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.RestClient;
import io.cutline.tools.util.Threads;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Corrects a copy where its source has changed since a page was read. It deletes or replaces only what the import itself wrote. */
final class ImportCheck {
    private static final int CORRECTIONS = 3;
    private static final int CONFLICT = 409;

    private final OpenSearchIndex source;
    private final Supplier<Gateways> copy;
    private final ImportRound round;
    private final ImportComparison comparison;
    private final int parallel;
    private final boolean versionsCompare;

    /** The versions of the tombstones that this has left since the check began, by id. */
    private final Map<String, Long> takenBack = new ConcurrentHashMap<>();

    ImportCheck(
            OpenSearchIndex source,
            Supplier<Gateways> copy,
            ImportRound round,
            ImportComparison comparison,
            int parallel,
            boolean versionsCompare) {
        this.round = round;
        this.source = source;
        this.copy = copy;
        this.comparison = comparison;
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
            moved = comparison
                    .batches(moved)
                    .flatMap(some -> correct(some).stream())
                    .toList();
        }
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
        Map<String, JsonNode> here = comparison.lookUp(
                sent.stream().map(SentPages.Sent::id).distinct().toList());
        here.values()
                .removeIf(found -> !found.has("_source")
                        || !own.contains(SentPages.Sent.of(
                                found.path("_id").asText(),
                                found.path("_seq_no").asLong(),
                                found.get("_source"))));
        Set<String> gone = new HashSet<>(here.keySet());
        gone.removeAll(newest(here.keySet(), false).keySet());
        gone.stream()
                .gather(Gatherers.windowFixed(parallel))
                .forEach(some -> Threads.runAll(some.stream()
                        .<Runnable>map(id -> () -> delete(here.get(id)))
                        .toList()));
        // Only now: a writer's create may have been refused here for the import's own document, until that was deleted.
        int readIn = round.number();
        return newest(here.keySet(), true).values().stream()
                .filter(there ->
                        takenBack.containsKey(there.id()) || !ImportComparison.isSame(there, here.get(there.id())))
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
}
