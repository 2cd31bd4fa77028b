package io.cutline.cluster.meta;

import com.google.common.collect.Maps;
import io.cutline.core.rpc.Scheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands {@link CutSightings} on to the node's next process. Their clock lasts as long as the machine's boot, so the file needs no sync. */
public final class KeptSightings {
    private static final Logger LOG = LoggerFactory.getLogger(KeptSightings.class);

    private final MetadataClient metadata;
    private final Path file;
    private final String boot;
    private Map<UUID, Long> written;

    private KeptSightings(MetadataClient metadata, Path file, long boot) {
        this.metadata = metadata;
        this.file = file;
        // 09c368c4 names the boot by its number alone. Its lines are passed over, since it may count only from when it
        // first saw a cut.
        this.boot = "boot-" + boot;
        written = read();
    }

    /**
     * Call it before the client starts.
     *
     * @param boot differs in each boot of each machine
     */
    public static void start(MetadataClient metadata, Path file, long boot, Scheduler disk) {
        KeptSightings kept = new KeptSightings(metadata, file, boot);
        metadata.cutSightings().beginWith(kept.written);
        disk.repeat(Duration.ofSeconds(1), kept::writeIfChanged);
    }

    private Map<UUID, Long> read() {
        try {
            return Files.readAllLines(file).stream()
                    .map(line -> line.split(" ", -1))
                    .filter(words -> words.length == 3 && words[0].equals(boot))
                    .collect(Collectors.toMap(
                            words -> UUID.fromString(words[1]), words -> Long.parseLong(words[2]), Math::min));
        } catch (IOException | IllegalArgumentException missingOrDamaged) {
            return Map.of();
        }
    }

    private void writeIfChanged() {
        Map<UUID, Long> sightings = Map.copyOf(Maps.transformValues(
                Maps.filterValues(metadata.cutSightings().all(), metadata.otherClocks()::isAllKnownSince),
                since -> since - metadata.otherClocks().lostNanosSince(since)));
        if (sightings.equals(written)) {
            return;
        }
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        try {
            Files.write(
                    draft,
                    sightings.entrySet().stream()
                            .map(each -> boot + " " + each.getKey() + " " + each.getValue())
                            .toList());
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            written = sightings;
        } catch (IOException e) {
            LOG.debug("Could not note the ages of named cuts", e);
        }
    }
}
