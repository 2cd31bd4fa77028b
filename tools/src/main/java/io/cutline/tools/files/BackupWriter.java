package io.cutline.tools.files;

import io.cutline.tools.client.Json;
import io.cutline.tools.util.Folders;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;

/** Writes a {@link BackupFolder} under another name, and renames it once all of it is on the disk. */
final class BackupWriter implements Closeable {
    private static final int BUFFER_BYTES = 1 << 15;

    private final Path target;
    private final Path unfinished;
    private final Map<String, Writer> files = new TreeMap<>();
    private final Map<String, SortedSet<Integer>> widths = new HashMap<>();

    BackupWriter(Path dir) throws IOException {
        if (Files.exists(dir)) {
            throw new IOException(dir + " exists; a backup goes to a new folder");
        }
        target = dir.toAbsolutePath().normalize();
        Files.createDirectories(target.getParent());
        // Only its owner can read such a folder.
        unfinished = Files.createTempDirectory(target.getParent(), target.getFileName() + ".unfinished-");
    }

    void add(CutReader.Document document, boolean isEarlier) throws IOException {
        widths.computeIfAbsent(document.index(), _ -> new TreeSet<>()).add(document.width());
        String source = document.source();
        file(BackupFolder.fileName(document.index(), document.width(), isEarlier))
                .write("{\"create\":{\"_id\":" + Json.write(document.id())
                        + ",\"version_type\":\"external\",\"version\":"
                        + document.version().orElseThrow() + "}}\n"
                        + (Importer.hasLineBreak(source) ? Json.write(source) : source) + "\n");
    }

    void add(String index, Tombstones.Entry tombstone) throws IOException {
        file(BackupFolder.tombstonesName(index)).write(Json.write(tombstone) + "\n");
    }

    private Writer file(String name) throws IOException {
        if (!files.containsKey(name)) {
            var gzip = new GZIPOutputStream(Files.newOutputStream(unfinished.resolve(name)), BUFFER_BYTES);
            files.put(name, new BufferedWriter(new OutputStreamWriter(gzip, StandardCharsets.UTF_8)));
        }
        return files.get(name);
    }

    boolean hasTombstones(String index) {
        return files.containsKey(BackupFolder.tombstonesName(index));
    }

    List<Integer> widthsOf(String index, boolean ofEarlier) {
        return widths.getOrDefault(index, Collections.emptySortedSet()).stream()
                .filter(width -> files.containsKey(BackupFolder.fileName(index, width, ofEarlier)))
                .toList();
    }

    void finish(Manifest manifest) throws IOException {
        closeFiles();
        Files.writeString(
                unfinished.resolve(BackupFolder.MANIFEST),
                Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(manifest));
        List<String> checksums = new ArrayList<>();
        for (String name : Stream.concat(Stream.of(BackupFolder.MANIFEST), files.keySet().stream())
                .toList()) {
            sync(unfinished.resolve(name));
            checksums.add(new BackupFolder(unfinished).checksumLine(name));
        }
        sync(Files.write(unfinished.resolve(BackupFolder.CHECKSUMS), checksums));
        sync(unfinished);
        Files.move(unfinished, target, StandardCopyOption.ATOMIC_MOVE);
        sync(target.getParent());
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private void closeFiles() throws IOException {
        for (Writer file : files.values()) {
            file.close();
        }
    }

    /** Removes what was written, unless it was finished. */
    @Override
    public void close() throws IOException {
        try {
            closeFiles();
        } finally {
            Folders.delete(unfinished);
        }
    }
}
