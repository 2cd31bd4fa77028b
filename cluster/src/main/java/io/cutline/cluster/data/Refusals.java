package io.cutline.cluster.data;

import io.cutline.core.disk.Durable;
import io.cutline.raft.recovery.Machine.Position;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which writes a replica has refused since its checkpoint. The log has only the requests, and a {@link Salvage} may lack the document
 * that refused one. Nothing else needs this, so trouble with its files stops no replica. Not thread-safe.
 */
final class Refusals {
    private static final Logger LOG = LoggerFactory.getLogger(Refusals.class);
    private static final HexFormat HEX = HexFormat.of();

    /** One shard's writes of one entry. */
    record Place(Position entry, int shard) {}

    private final Path folder;

    /** What an earlier run has noted, and a replay need not note again. */
    private final Map<Place, BitSet> earlier;

    private final List<Path> older;
    private Path file;
    private boolean hasWarned;

    Refusals(Path replica) {
        this.folder = folderIn(replica);

        earlier = readIn(replica);
        older = new CopyOnWriteArrayList<>(filesIn(folder));
        file = folder.resolve(UUID.randomUUID().toString());
    }

    /** Durably. It is given the positions among each place's writes. */
    void note(Map<Place, BitSet> refused) {
        StringBuilder lines = new StringBuilder();
        refused.forEach((place, writes) -> {
            if (!writes.equals(earlier.remove(place))) {
                String text = place.entry().term() + " " + place.entry().index() + " " + place.shard() + " "
                        + HEX.formatHex(writes.toByteArray());
                // The line before may have been cut short.
                lines.append('\n').append(withChecksum(text));
            }
        });
        try {
            if (!lines.isEmpty()) {
                append(lines.toString());
            }
        } catch (IOException e) {
            if (!hasWarned) {
                LOG.warn("Cannot note refused writes in {}: {}", folder, e.toString());
            }
            hasWarned = true;
        }
    }

    private void append(String lines) throws IOException {
        boolean isNew = !Files.exists(file);
        if (isNew) {
            Files.createDirectories(folder);
        }
        try (var out = new FileOutputStream(file.toFile(), true)) {
            out.write(lines.getBytes(StandardCharsets.ISO_8859_1));
            out.getFD().sync();
        }
        if (isNew) {
            Durable.syncFolder(folder);
            Durable.syncFolder(folder.getParent());
        }
    }

    /** Begins another file. Gives the step that deletes those so far, for any thread, once a checkpoint has their entries. */
    Runnable turnOver() {
        older.add(file);
        file = folder.resolve(UUID.randomUUID().toString());
        hasWarned = false;
        earlier.clear();
        List<Path> needless = List.copyOf(older);
        return () -> {
            IOUtils.deleteFilesIgnoringExceptions(needless);
            older.removeAll(needless);
        };
    }

    /** All that is sound. */
    static Map<Place, BitSet> readIn(Path replica) {
        Map<Place, BitSet> refused = new HashMap<>();
        for (Path file : filesIn(folderIn(replica))) {
            for (String line : linesOf(file)) {
                if (line.equals(withChecksum(line.substring(0, Math.max(0, line.lastIndexOf(' ')))))) {
                    String[] words = line.split(" ", -1);
                    Position entry = new Position(Long.parseLong(words[0]), Long.parseLong(words[1]));
                    refused.put(new Place(entry, Integer.parseInt(words[2])), BitSet.valueOf(HEX.parseHex(words[3])));
                }
            }
        }
        return refused;
    }

    private static List<String> linesOf(Path file) {
        try {
            return Files.readAllLines(file, StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            LOG.warn("Cannot read {}: {}", file, e.toString());
            return List.of();
        }
    }

    private static List<Path> filesIn(Path folder) {
        String[] names = folder.toFile().list();
        return names == null ? List.of() : Stream.of(names).map(folder::resolve).toList();
    }

    private static String withChecksum(String text) {
        var checksum = new CRC32C();
        checksum.update(text.getBytes(StandardCharsets.ISO_8859_1));
        return text + " " + checksum.getValue();
    }

    private static Path folderIn(Path replica) {
        return replica.resolve("refusals");
    }
}
