package io.cutline.cluster.disk;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.cutline.core.disk.Durable;
import io.cutline.metadata.ClusterState;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas of deleted indices. No node can tell a deletion that a proxy has held back from one that is meant, so they are kept for a
 * day of this process's time, or until their room is needed, and in any case while they are being adopted. Thread-safe. See journal/bugs/122-abandoned-delete.md.
 */
public final class DeletedReplicas {
    private static final Logger LOG = LoggerFactory.getLogger(DeletedReplicas.class);

    public static final Duration PURGE_EVERY = Duration.ofSeconds(1);
    static final Duration KEEP_FOR = Duration.ofDays(1);

    private static final CharMatcher PORTABLE = CharMatcher.anyOf("abcdefghijklmnopqrstuvwxyz0123456789-_");

    private final Path root;
    private final Path trash;
    private final BooleanSupplier isRoomNeeded;
    private final LongSupplier clock;
    private final AdoptionFolders adoptions;
    private volatile Supplier<Optional<ClusterState>> currentState = Optional::empty;

    /** By the index's folder, oldest first. */
    private final SequencedMap<Path, Long> keptNanos = new LinkedHashMap<>();

    DeletedReplicas(Path root, Path trash, BooleanSupplier isRoomNeeded, LongSupplier clock) {
        this.root = root;
        this.trash = trash;
        this.isRoomNeeded = isRoomNeeded;
        this.clock = clock;
        this.adoptions = new AdoptionFolders(root.resolveSibling("adopting"), clock);
        Stream.ofNullable(root.toFile().listFiles())
                .flatMap(Stream::of)
                // An earlier build may have left somebody else a folder of this name.
                .filter(index -> index.getName().matches(".*-[-\\p{XDigit}]{36}"))
                .sorted(Comparator.comparingLong(File::lastModified))
                .forEach(index -> keptNanos.put(index.toPath(), clock.getAsLong()));
    }

    public Path path() {
        return root;
    }

    /** Moves the replica here, unless the disk has no room to spare. */
    public synchronized void keep(ReplicaFolder replica, String name, UUID index) throws IOException {
        if (isRoomNeeded.getAsBoolean()) {
            return;
        }
        Path folder = root.resolve(Ascii.truncate(PORTABLE.negate().replaceFrom(name, '_'), 100, "") + "-" + index);
        Files.createDirectories(root);
        Durable.syncFolder(root.getParent());
        keptNanos.putLast(folder, clock.getAsLong());
        LOG.info("A replica of a deleted index is kept for up to a day in {}", replica.moveInto(folder));
    }

    /** Keeps an earlier index until its adoption by this one has ended, and gives a folder that lasts as long. Call it often until that exists. */
    public synchronized Path holdForAdoption(UUID source, UUID index) throws IOException {
        adoptions.begin(new AdoptionFolders.Hold(source, index));
        return adoptionFolder(source, index);
    }

    /** It need not exist. */
    public Path adoptionFolder(UUID source, UUID index) {
        return adoptions.pathOf(new AdoptionFolders.Hold(source, index));
    }

    /** @param state gives one only while the node is in touch with the metadata. Until this is called no adoption ends */
    public void endAdoptionsBy(Supplier<Optional<ClusterState>> state) {
        currentState = state;
    }

    /** The earlier index gets a new day, in case its adoption has failed. Gives what is to be deleted. */
    private synchronized List<Path> endAdoptions() throws IOException {
        List<Path> doomed = new ArrayList<>();
        for (AdoptionFolders.Hold hold :
                currentState.get().map(adoptions::endedIn).orElse(List.of())) {
            doomed.add(trash.resolve(UUID.randomUUID().toString()));
            adoptions.end(hold, doomed.getLast());
            List.copyOf(keptNanos.keySet()).stream()
                    .filter(folder -> AdoptionFolders.isOf(hold, folder))
                    .forEach(folder -> keptNanos.putLast(folder, clock.getAsLong()));
        }
        return doomed;
    }

    /** Deletes those that are due. It may take as long as the disk does. */
    public void purge() {
        purgeWhile(isRoomNeeded);
    }

    void purgeWhile(BooleanSupplier lacksRoom) {
        try {
            IOUtils.rm(endAdoptions().toArray(Path[]::new));
            for (Optional<Path> due = nextDue(lacksRoom); due.isPresent(); due = nextDue(lacksRoom)) {
                IOUtils.rm(due.get());
            }
        } catch (IOException e) {
            LOG.warn("Cannot empty {}: {}", root, e.toString());
        }
    }

    /** Renames first, so that a crash leaves no half of an index. */
    private synchronized Optional<Path> nextDue(BooleanSupplier lacksRoom) throws IOException {
        Map.Entry<Path, Long> oldest = keptNanos.entrySet().stream()
                .filter(kept -> !adoptions.holds(kept.getKey()))
                .findFirst()
                .orElse(null);
        if (oldest == null
                || (clock.getAsLong() - oldest.getValue() < KEEP_FOR.toNanos() && !lacksRoom.getAsBoolean())) {
            return Optional.empty();
        }
        Path doomed = trash.resolve(UUID.randomUUID().toString());
        if (Files.exists(oldest.getKey())) {
            Files.move(oldest.getKey(), doomed, StandardCopyOption.ATOMIC_MOVE);
        }
        keptNanos.remove(oldest.getKey());
        return Optional.of(doomed);
    }
}
