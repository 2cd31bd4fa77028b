package io.cutline.tools.files;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import io.cutline.tools.files.ImportProgress.Range;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * The writes that the copy has confirmed to an import, and that it has not yet checked, in a file that outlasts it. If that is lost, a document
 * that should have been taken back is named instead. Thread-safe.
 */
final class SentPages {
    /** Any later write has another sequence number. After an accepted loss it may not, so the source counts too. */
    record Sent(String id, long seqNo, long hash) {
        static Sent of(Row.Document document, long seqNo) {
            return of(document.id(), seqNo, OpenSearchIndex.tree(document.source()));
        }

        static Sent of(String id, long seqNo, JsonNode source) {
            return new Sent(id, seqNo, Sha256.brief(source.toString()));
        }
    }

    /** @param size how many documents the range had */
    record Page(Range range, int size, List<Sent> sent) {}

    private final Path file;

    SentPages(Path file) {
        this.file = file;
    }

    synchronized void add(Page page) {
        try {
            // The last line may have been cut short.
            Files.writeString(file, "\n" + Json.write(page), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file + "; name another with --progress-file", e);
        }
    }

    long bytes() {
        return file.toFile().length();
    }

    synchronized List<Page> read() throws IOException {
        List<Page> pages = new ArrayList<>();
        String text = Files.exists(file) ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8) : "";
        for (String line : text.lines().toList()) {
            try {
                pages.add(Json.MAPPER.readValue(line, Page.class));
            } catch (JsonProcessingException _) {
                // The import ended while it wrote this line, so it reads that page again.
            }
        }
        return pages;
    }

    synchronized void clear() throws IOException {
        Files.deleteIfExists(file);
    }
}
