package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.client.RestClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Refuses a backup that does not say which documents are from below wire level 8, if that would decide any of their dates. */
record UnfiledDates(Manifest.Index index, RemoteIndex remote) {
    private static final int CHARS_AT_ONCE = 1 << 20;

    void requireUnambiguous(Manifest backup, BackupFolder folder) throws IOException {
        if (index.mappings().findValuesAsText("type").stream().noneMatch(type -> type.startsWith("date"))) {
            return;
        }
        List<Row.Document> documents = new ArrayList<>();
        long chars = 0;
        for (Manifest.File file : backup.filesOf(index)) {
            try (Rows rows = folder.documents(index.name(), file, _ -> {})) {
                for (Optional<Row> row = rows.next(); row.isPresent(); row = rows.next()) {
                    documents.add((Row.Document) row.get());
                    chars += documents.getLast().source().length();
                    if (chars >= CHARS_AT_ONCE) {
                        compare(documents);
                        documents.clear();
                        chars = 0;
                    }
                }
            }
        }
        compare(documents);
    }

    private void compare(List<Row.Document> documents) {
        List<String> sources = documents.stream().map(Row.Document::source).toList();
        RestClient.Response response = remote.rest()
                .post(
                        remote.path() + "/_compare_dates",
                        Json.write(Map.of("mappings", index.mappings(), "sources", sources)));
        response.refusal().ifPresent(why -> {
            throw new IllegalStateException(
                    "cannot compare the dates of %s, which takes a node of this build or --written: %s"
                            .formatted(index.name(), why));
        });
        JsonNode answer = response.require();
        if (!answer.required("same").asBoolean()) {
            throw new IllegalStateException(
                    ("the date in %s of document %s of %s has another instant if it was written below wire level 8 than if it was written "
                                    + "since, and this backup does not say which, so nothing was restored. If that holds for all of the "
                                    + "index's documents, give --written before-level-8 or --written since-level-8. Otherwise take a new backup")
                            .formatted(
                                    answer.path("field").asText(),
                                    documents.get(answer.path("source").asInt()).id(),
                                    index.name()));
        }
    }
}
