package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Restores a backup's {@link Tombstones}, but for those that came after its cut, and those whose ids were written again. */
final class SavedTombstones {
    private static final int AT_ONCE = 10_000;

    private final Manifest.Index index;
    private final BackupFolder folder;
    private final JsonNode cut;

    /** Sorted. The ids themselves may not fit in memory. */
    private final int[] hashes;

    /** Has every document that shares its id with a tombstone, and a few more. */
    private final Set<String> documents = new HashSet<>();

    SavedTombstones(Manifest.Index index, BackupFolder folder, JsonNode cut) throws IOException {
        this.index = index;
        this.folder = folder;
        this.cut = cut;
        try (BufferedReader saved = open()) {
            hashes = entries(saved)
                    .mapToInt(entry -> entry.id().hashCode())
                    .sorted()
                    .toArray();
        }
    }

    void sawDocument(String id) {
        if (Arrays.binarySearch(hashes, id.hashCode()) >= 0) {
            documents.add(id);
        }
    }

    /** Call it once it has seen every document. */
    void sendThrough(Importer importer) throws IOException {
        try (BufferedReader saved = open()) {
            entries(saved)
                    .filter(entry -> !documents.contains(entry.id()))
                    .map(entry ->
                            new Row.Document(0, entry.id(), Row.Document.DELETED, OptionalLong.of(entry.version())))
                    .gather(Gatherers.windowFixed(AT_ONCE))
                    .forEach(importer::send);
        }
    }

    private BufferedReader open() throws IOException {
        return index.hasTombstones()
                ? folder.open(BackupFolder.tombstonesName(index.name()))
                : new BufferedReader(Reader.nullReader());
    }

    private Stream<Tombstones.Entry> entries(BufferedReader saved) {
        return saved.lines()
                .map(line -> Json.MAPPER.convertValue(Json.parse(line), Tombstones.Entry.class))
                .filter(entry -> entry.seqNo()
                        <= cut.required("seq_no")
                                .required(index.name())
                                .required(entry.shard())
                                .asLong());
    }
}
