package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.cutline.tools.client.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Keeps a second run of a file from merging an update's {@code doc} into the {@code upsert} that the first run stored. Nothing tells such
 * a document from one that was there before, so the user is asked.
 */
final class Upserts {
    private static final int IDS_AT_ONCE = 500;

    private final Gateways nodes;
    private final Optional<Boolean> isRerun;
    private final Predicate<String> isRepeated;
    private final Set<Long> done = new HashSet<>();

    /** By id, the outermost keys that the updates after its first action set. */
    private final SetMultimap<String, String> laterKeys = HashMultimap.create();

    /** @param isRepeated whether the file has several actions for an id */
    Upserts(Gateways nodes, Optional<Boolean> isRerun, Predicate<String> isRepeated) {
        this.nodes = nodes;
        this.isRerun = isRerun;
        this.isRepeated = isRepeated;
    }

    /** The lines whose upserts an earlier run has stored. It changes nothing. */
    Set<Long> findDone(DataFile file, Ids ids) throws IOException {
        if (isRerun.equals(Optional.of(false))) {
            return Set.of();
        }
        noteLaterKeys(file, ids);
        Set<String> begun = new HashSet<>();
        List<Row.Document> batch = new ArrayList<>();
        try (Rows rows = file.open(ids)) {
            for (var next = rows.next(); next.isPresent(); next = rows.next()) {
                if (next.get() instanceof Row.Document row
                        && (!isRepeated.test(row.id()) || begun.add(row.id()))
                        && row.differsIfRepeated()) {
                    batch.add(row);
                }
                if (batch.size() == IDS_AT_ONCE) {
                    look(batch);
                    batch.clear();
                }
            }
        }
        look(batch);
        return done;
    }

    private void noteLaterKeys(DataFile file, Ids ids) throws IOException {
        Set<String> begun = new HashSet<>();
        try (Rows rows = file.open(ids)) {
            for (var next = rows.next(); next.isPresent(); next = rows.next()) {
                if (next.get() instanceof Row.Document row && isRepeated.test(row.id()) && !begun.add(row.id())) {
                    row.action()
                            .flatMap(BulkAction::doc)
                            .ifPresent(doc -> Json.parseExactly(doc)
                                    .forEachEntry((key, _) -> laterKeys.put(row.id(), outermost(key))));
                }
            }
        }
    }

    private static String outermost(String key) {
        return key.contains(".") ? key.substring(0, key.indexOf('.')) : key;
    }

    /** Whether it equals the row's upsert, but for what the file's later updates may have changed. */
    private boolean mayBeUpsertOf(Row.Document row, JsonNode source) {
        return withoutLaterKeys(row.id(), source).equals(withoutLaterKeys(row.id(), Json.parseExactly(row.source())));
    }

    private Map<String, JsonNode> withoutLaterKeys(String id, JsonNode source) {
        return source.propertyStream()
                .filter(member -> !laterKeys.containsEntry(id, outermost(member.getKey())))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private void look(List<Row.Document> rows) throws Ambiguity {
        if (rows.isEmpty()) {
            return;
        }
        List<String> ids = rows.stream().map(Row.Document::id).toList();
        List<Optional<JsonNode>> found = nodes.throughAny(index -> index.sources(ids))
                .orElseThrow(
                        () -> new Ambiguity(
                                "this user may not look whether an earlier run has stored its upserts; give --no-rerun if none has"));
        for (int i = 0; i < rows.size(); i++) {
            Row.Document row = rows.get(i);
            // Any other document was there before, or will be replaced, and takes the doc once or twice alike.
            if (found.get(i).filter(source -> mayBeUpsertOf(row, source)).isEmpty()) {
                continue;
            } else if (isRerun.isEmpty()) {
                throw new Ambiguity(
                        "line %d has an upsert for the document %s, which an earlier run of this file may have stored; give --rerun if it did, or --no-rerun to merge the doc into it"
                                .formatted(row.line(), row.id()));
            }
            done.add(row.line());
        }
    }
}
