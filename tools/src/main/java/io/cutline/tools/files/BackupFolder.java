package io.cutline.tools.files;

import com.fasterxml.jackson.databind.JsonNode;
import io.cutline.tools.client.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;

/**
 * A finished backup: {@code manifest.json}, a gzipped {@code _bulk} body for each index and width, each index's {@link Tombstones}, and the checksums of
 * them all, as {@code sha256sum} writes them. A source that has line breaks is written as a JSON string.
 */
record BackupFolder(Path dir) {
    static final String MANIFEST = "manifest.json";
    static final String CHECKSUMS = "SHA256SUMS";

    private static final int LONGEST_FILE_NAME = 255;

    static String fileName(String index, int width, boolean ofEarlier) {
        return fileName(index, "." + width + (ofEarlier ? ".earlier" : "") + ".ndjson.gz");
    }

    static String tombstonesName(String index) {
        return fileName(index, ".tombstones.gz");
    }

    /** A name that is too long gives way to its hash, after an underscore, with which no index's name begins. */
    private static String fileName(String index, String ending) {
        byte[] name = index.getBytes(StandardCharsets.UTF_8);
        return name.length + ending.length() <= LONGEST_FILE_NAME
                ? index + ending
                : "_" + HexFormat.of().formatHex(Sha256.start().digest(name)) + ending;
    }

    String checksumLine(String name) throws IOException {
        return Sha256.of(dir.resolve(name)) + "  " + name;
    }

    /** Reads every file, and throws unless all are as they were written. */
    Manifest verify() throws IOException {
        if (!Files.exists(dir.resolve(CHECKSUMS))) {
            throw new IOException(dir + " is not a finished backup: it has no " + CHECKSUMS);
        }
        Set<String> checksums = Set.copyOf(Files.readAllLines(dir.resolve(CHECKSUMS)));
        requireIntact(MANIFEST, checksums);
        String text = Files.readString(dir.resolve(MANIFEST));
        JsonNode json = Json.parse(text);
        int format = json.path("format").asInt();
        if (format < 1 || format > Manifest.FORMAT) {
            throw new IOException("the backup has format %s, and this version reads formats 1 to %d"
                    .formatted(json.path("format"), Manifest.FORMAT));
        }
        Manifest manifest = Json.EXACT.readValue(text, Manifest.class);
        for (Manifest.Index index : manifest.indices()) {
            for (Manifest.File file : manifest.filesOf(index)) {
                requireIntact(file.name(), checksums);
            }
            if (index.hasTombstones()) {
                requireIntact(tombstonesName(index.name()), checksums);
            }
        }
        return manifest;
    }

    private void requireIntact(String name, Set<String> checksums) throws IOException {
        if (!checksums.contains(checksumLine(name))) {
            throw new IOException(dir.resolve(name) + " is damaged: its checksum differs");
        }
    }

    /** Rows are numbered by document. The sink sees each as it is read. */
    Rows documents(String index, Manifest.File file, Consumer<CutReader.Document> sink) throws IOException {
        return new Documents(open(file.name()), index, file.width(), sink);
    }

    BufferedReader open(String name) throws IOException {
        InputStream in = new GZIPInputStream(Files.newInputStream(dir.resolve(name)));
        return new BufferedReader(new InputStreamReader(in, StandardCharsets.UTF_8));
    }

    private static final class Documents implements Rows {
        private final BufferedReader reader;
        private final String index;
        private final int width;
        private final Consumer<CutReader.Document> sink;
        private long count;

        Documents(BufferedReader reader, String index, int width, Consumer<CutReader.Document> sink) {
            this.reader = reader;
            this.index = index;
            this.width = width;
            this.sink = sink;
        }

        @Override
        public Optional<Row> next() throws IOException {
            String action = reader.readLine();
            if (action == null) {
                return Optional.empty();
            }
            JsonNode create = Json.parse(action).required("create");
            String id = create.required("_id").asText();
            OptionalLong version = create.has("version")
                    ? OptionalLong.of(create.get("version").asLong())
                    : OptionalLong.empty();
            String line = reader.readLine();
            String source = line.startsWith("\"") ? Json.parse(line).asText() : line;
            sink.accept(new CutReader.Document(index, width, id, source, version));
            return Optional.of(new Row.Document(++count, id, source, version));
        }

        @Override
        public void close() throws IOException {
            reader.close();
        }
    }
}
