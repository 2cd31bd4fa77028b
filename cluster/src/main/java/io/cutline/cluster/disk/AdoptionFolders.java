package io.cutline.cluster.disk;

import io.cutline.core.disk.Durable;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The folders {@code adopting/SOURCE.INDEX}, in which a node keeps what it has prepared of an earlier index for a new one. While one exists,
 * the earlier index does not expire, also after a restart. Not thread-safe.
 */
final class AdoptionFolders {
    /** An adoption asks each node every few seconds until its index exists. */
    static final Duration UNASKED_LIMIT = Duration.ofMinutes(10);

    private static final String ID = "\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";
    private static final Pattern NAME = Pattern.compile("(" + ID + ")\\.(" + ID + ")");

    record Hold(UUID source, UUID index) {}

    private final Path root;
    private final LongSupplier clock;
    private final Map<Hold, Long> askedNanos = new HashMap<>();

    AdoptionFolders(Path root, LongSupplier clock) {
        this.root = root;
        this.clock = clock;
        Stream.ofNullable(root.toFile().list())
                .flatMap(Stream::of)
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .forEach(name -> askedNanos.put(
                        new Hold(UUID.fromString(name.group(1)), UUID.fromString(name.group(2))), clock.getAsLong()));
    }

    Path pathOf(Hold hold) {
        return root.resolve(hold.source() + "." + hold.index());
    }

    void begin(Hold hold) throws IOException {
        if (!askedNanos.containsKey(hold)) {
            Files.createDirectories(pathOf(hold));
            Durable.syncFolder(root);
            Durable.syncFolder(root.getParent());
        }
        askedNanos.put(hold, clock.getAsLong());
    }

    /** @param folder named {@code NAME-UUID} */
    boolean holds(Path folder) {
        return askedNanos.keySet().stream().anyMatch(hold -> isOf(hold, folder));
    }

    static boolean isOf(Hold hold, Path folder) {
        return folder.getFileName().toString().endsWith(hold.source().toString());
    }

    /** Those whose index has opened or been deleted, or has not come to exist. One that has failed is kept, for another attempt. */
    List<Hold> endedIn(ClusterState current) {
        List<Hold> ended = new ArrayList<>();
        askedNanos.forEach((hold, nanos) -> {
            Optional<IndexInfo> index = current.indices().values().stream()
                    .filter(each -> each.uuid().equals(hold.index()))
                    .findAny();
            if (index.map(IndexInfo::open)
                    .orElseGet(() -> current.deleted().contains(hold.index())
                            || clock.getAsLong() - nanos > UNASKED_LIMIT.toNanos())) {
                ended.add(hold);
            }
        });
        return ended;
    }

    void end(Hold hold, Path trashed) throws IOException {
        if (Files.exists(pathOf(hold))) {
            Files.move(pathOf(hold), trashed, StandardCopyOption.ATOMIC_MOVE);
        }
        askedNanos.remove(hold);
    }
}
