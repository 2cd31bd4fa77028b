package io.cutline.shard.store;

import io.cutline.core.data.Mapping;
import io.cutline.shard.Lookup;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import io.cutline.shard.Write;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * A shard of odd documents in three segments, with older versions, tombstones and a late field. The resources have one for each layout,
 * as this program left it when run on the jars of a build of that format. Formats 4 and 5 have the same.
 */
final class SampleShard {
    static final int IDS = 900;

    private SampleShard() {}

    /** Fills a folder, which is then to be zipped. */
    public static void main(String[] arguments) throws IOException {
        Path folder = Files.createDirectories(Path.of(arguments[0]));
        RandomGenerator random = new SplittableRandom(4);
        try (LuceneShardStore store = new LuceneShardStore(() -> 0)) {
            Shard shard = store.open(folder, new ShardStore.Settings(new UUID(1, 1), 0, 0, 1000), _ -> {});
            for (int segment = 0; segment < 3; segment++) {
                List<Write> writes = new ArrayList<>();
                for (int i = 0; i < 400; i++) {
                    String id = "d" + random.nextInt(IDS);
                    byte[] source = i == 7
                            ? ("{\"body\":\"" + "wide ".repeat(8000 * segment) + "\"}").getBytes(StandardCharsets.UTF_8)
                            : new OddSources(random).next();
                    writes.add(new Write.Index(id, source, Optional.empty()));
                    if (i % 9 == 0) {
                        writes.add(new Write.Delete(id, Optional.empty()));
                    }
                }
                Mapping mapping = new Mapping(OddSources.MAPPING.fields().subList(0, 6 + segment));
                shard.apply(new Shard.Stamp(segment, segment + 1, 0), mapping, writes);
                shard.commit();
            }
            Files.write(folder.resolve("lookups.txt"), lookUps(shard));
        }
    }

    /** Gives the {@link #lookUps} of the build that wrote it. */
    static List<String> unpack(int format, Path folder) throws IOException {
        Files.createDirectories(folder);
        try (var zip =
                new ZipInputStream(SampleShard.class.getResourceAsStream("/shard-of-format-" + format + ".zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Files.copy(zip, folder.resolve(entry.getName()));
            }
        }
        return Files.readAllLines(folder.resolve("lookups.txt"));
    }

    /** For each id, its version and a digest of its source. */
    static List<String> lookUps(Shard shard) throws IOException {
        List<String> lines = new ArrayList<>();
        for (int n = 0; n < IDS; n++) {
            Lookup lookUp = shard.get("d" + n);
            lines.add(
                    lookUp instanceof Lookup.Found found
                            ? found.version() + " " + UUID.nameUUIDFromBytes(found.source())
                            : lookUp.toString());
        }
        return lines;
    }
}
