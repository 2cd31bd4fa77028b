package io.cutline.snapshot.archive;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.cutline.snapshot.store.BlobStore;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One collection of a repository's garbage. It may be paused or stopped at any step.
 *
 * <p>No blob goes only because another seems to be missing. A listed snapshot whose needs cannot be read stops the sweep, and one that is not
 * listed keeps its files until a {@link DeletionNote} about it is a day old. While what such a one has borrowed cannot be read,
 * it may have borrowed anything.
 *
 * @param isPurged says of a deleted snapshot that a client wants its files freed at once
 */
record Sweep(
        Archive archive,
        BlobStore store,
        long nowMillis,
        Predicate<UUID> isPurged,
        Supplier<List<UUID>> beingRestored) {
    /** Anything else is somebody's own file, or another repository's. */
    private static final Pattern OURS = Pattern.compile(
            "%s/%s/([0-9a-f]{64}|%s)(\\.%2$s\\.part)?".formatted(Archive.DATA, Archive.ID, Archive.ENDED));

    private static final Logger LOG = LoggerFactory.getLogger(Sweep.class);
    private static final int ATTEMPTS = 20;

    /** @param deleted by this sweep's own caller, who may have had no room for their notes */
    LongSummaryStatistics run(Set<UUID> deleted) throws IOException {
        // Before the snapshots, so that each of these was sent by one that is listed then, or is gone for good.
        Map<String, Long> blobs = Maps.filterKeys(store.list(Archive.DATA), OURS.asMatchPredicate()::test);
        List<SnapshotName> snapshots = archive.list();
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            Map<String, Long> garbage = new ConcurrentSkipListMap<>(blobs);
            List<Optional<String>> damage =
                    archive.each(snapshots, snapshot -> spareUnlessDamaged(snapshot, garbage.keySet()));
            // A list is no single step. It can miss both a snapshot that goes, and a new one that has borrowed from it.
            List<SnapshotName> again = archive.list();
            if (again.equals(snapshots)) {
                Optional<String> first =
                        damage.stream().flatMap(Optional::stream).findFirst();
                if (first.isPresent()) {
                    throw new Damaged(first.get());
                }
                Set<UUID> listed = snapshots.stream().map(SnapshotName::id).collect(Collectors.toSet());
                return collect(blobs.keySet(), garbage, listed, deleted);
            }
            snapshots = again;
        }
        throw new IOException("snapshots come and go too fast to tell which files are unused");
    }

    /** @param garbage the blobs that no listed snapshot needs */
    private LongSummaryStatistics collect(
            Set<String> blobs, Map<String, Long> garbage, Set<UUID> listed, Set<UUID> deleted) throws IOException {
        // After the snapshots, since a note is written before its snapshot goes.
        ImmutableListMultimap<UUID, DeletionNote> notes = Multimaps.index(archive.deletionNotes(), DeletionNote::id);
        // The list of files may lack the whole folder of one that is in its day.
        Set<UUID> noted = notes.values().stream()
                .filter(note -> note.name().isPresent() && !isOver(note))
                .map(DeletionNote::id)
                .collect(Collectors.toSet());
        Optional<String> doubt = archive
                .each(
                        Sets.difference(Sets.union(ownersOf(blobs), noted), Sets.union(listed, deleted)),
                        gone -> spareIfKept(gone, notes.get(gone), blobs, garbage.keySet()))
                .stream()
                .flatMap(Optional::stream)
                .findFirst();
        if (doubt.isPresent() && !garbage.isEmpty()) {
            return freeNothing(
                    doubt.get(),
                    Stream.concat(deleted.stream(), ownersOf(blobs).stream()).anyMatch(isPurged));
        }
        Set<UUID> losing = Sets.difference(ownersOf(garbage.keySet()), listed);
        if (beingRestored.get().stream().anyMatch(losing::contains)) {
            return new LongSummaryStatistics();
        }
        // Outcomes first, or a head that a slow write brought back could pass for a whole snapshot.
        delete(Sets.filter(garbage.keySet(), key -> key.endsWith(Archive.ENDED)));
        delete(Sets.filter(garbage.keySet(), key -> !key.endsWith(Archive.ENDED)));
        Set<UUID> withFiles = ownersOf(Sets.difference(blobs, garbage.keySet()));
        delete(notes.values().stream()
                .filter(note -> isSpent(note, listed.contains(note.id()), withFiles.contains(note.id())))
                .map(DeletionNote::key)
                .toList());
        return garbage.values().stream().mapToLong(Long::longValue).summaryStatistics();
    }

    /** A client's note stays for its day in any case: its deletion may be under way, or the snapshot's maker still sending. */
    private boolean isSpent(DeletionNote note, boolean isListed, boolean hasFiles) {
        return (isListed || !hasFiles) && (note.name().isEmpty() || isOver(note));
    }

    private boolean isOver(DeletionNote ofClient) {
        return ofClient.isDue(nowMillis) || isPurged.test(ofClient.id());
    }

    private static Set<UUID> ownersOf(Set<String> keys) {
        return keys.stream()
                .map(key -> UUID.fromString(key.substring(Archive.DATA.length() + 1, key.lastIndexOf('/'))))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static String endedKeyOf(UUID snapshot) {
        return Archive.folderOf(snapshot) + Archive.ENDED;
    }

    /** The doubt ends within a day, so only a client that wants files freed at once gets an error. */
    private static LongSummaryStatistics freeNothing(String doubt, boolean isUrgent) throws Damaged {
        String reason = "no file is freed for up to a day, since " + doubt;
        if (isUrgent) {
            throw new Damaged(reason);
        }
        LOG.warn("In a repository, {}", reason);
        return new LongSummaryStatistics();
    }

    /** For a snapshot that has files, and is not listed. Says why, if it may need any other file too. */
    private Optional<String> spareIfKept(UUID gone, List<DeletionNote> notes, Set<String> blobs, Set<String> garbage)
            throws IOException {
        List<DeletionNote> ofClients =
                notes.stream().filter(note -> note.name().isPresent()).toList();
        if (notes.isEmpty()) {
            // A full repository must still be swept. The next sweep tries again.
            IOUtils.closeWhileHandlingException(
                    () -> store.write(new DeletionNote(Optional.empty(), gone, nowMillis).key(), new byte[1], 1));
        }
        if (ofClients.isEmpty()) {
            if (notes.stream().noneMatch(note -> note.isDue(nowMillis)) && !spareWhatCanBeRead(gone, blobs, garbage)) {
                return Optional.of(
                        "a snapshot without a name has no end or no manifest. Try again, or give it up by removing "
                                + Archive.folderOf(gone));
            }
        } else if (ofClients.stream().noneMatch(this::isOver) || hasHead(ofClients.getFirst())) {
            try {
                return spareWhatCanBeRead(gone, blobs, garbage)
                        ? Optional.empty()
                        : spareBases(ofClients.getFirst(), garbage);
            } catch (TooNew _) {
                spareFolderOf(gone, garbage);
            }
        }
        return Optional.empty();
    }

    /** As after a deletion that stopped between its two steps. */
    private boolean hasHead(DeletionNote note) throws IOException {
        return store.read(note.snapshot().orElseThrow().key(), _ -> true).isPresent();
    }

    /**
     * One that is damaged keeps only its own files, since deleting it must let the sweep go on.
     *
     * @return false if a record of its needs seems to be missing, and so may only have been overlooked
     */
    private boolean spareWhatCanBeRead(UUID gone, Set<String> blobs, Set<String> garbage) throws IOException {
        try {
            spare(gone, archive.ended(gone).orElseThrow(() -> new Damaged.Missing(endedKeyOf(gone))), garbage);
            return true;
        } catch (Damaged e) {
            if (e instanceof Damaged.Missing missing && blobs.contains(missing.key)) {
                throw new Damaged("no file is freed, since " + missing.key + " is listed, and not found. Try again");
            }
            spareFolderOf(gone, garbage);
            return !(e instanceof Damaged.Missing);
        }
    }

    /** Spares all that the snapshot may have borrowed, or says why that is unknown. */
    private Optional<String> spareBases(DeletionNote note, Set<String> garbage) throws IOException {
        try {
            for (Piece base : archive.head(note)
                    .orElseThrow(() -> new Damaged.Missing(note.key()))
                    .bases()) {
                spare(base, garbage);
            }
            return Optional.empty();
        } catch (Damaged.Missing e) {
            return Optional.of(
                    "the deleted %s has no end or no manifest, and %s. Try again, or give it up by _cleanup?purge"
                            .formatted(note.snapshot().orElseThrow(), e.getMessage()));
        } catch (Damaged _) {
            return Optional.empty();
        }
    }

    private static void spareFolderOf(UUID snapshot, Set<String> garbage) {
        String folder = Archive.folderOf(snapshot);
        garbage.removeIf(key -> key.startsWith(folder));
    }

    private Optional<String> spareUnlessDamaged(SnapshotName snapshot, Set<String> garbage) throws IOException {
        try {
            return spare(snapshot, garbage);
        } catch (Damaged e) {
            return Optional.of("no file is freed until " + snapshot + " is deleted, since " + e.getMessage());
        }
    }

    /** Says why nothing may be freed, if the snapshot seems not to have ended and what it may borrow cannot be read. */
    private Optional<String> spare(SnapshotName snapshot, Set<String> garbage) throws IOException {
        Optional<Ended> ended = archive.ended(snapshot);
        if (ended.isEmpty()) {
            garbage.remove(endedKeyOf(snapshot.id()));
            spareFolderOf(snapshot.id(), garbage);
            try {
                Archive.Head head = archive.head(snapshot).orElseThrow(() -> new Damaged.Missing(snapshot.key()));
                for (Piece base : head.bases()) {
                    spare(base, garbage);
                }
            } catch (Damaged e) {
                // If it has ended meanwhile, another sweep may have taken those manifests.
                ended = archive.ended(snapshot);
                if (ended.isEmpty()) {
                    return Optional.of("no file is freed, since " + snapshot + " has no end, and " + e.getMessage()
                            + ". Try again once it is listed as a success, or delete it if it has failed");
                }
            }
        }
        if (ended.isPresent()) {
            spare(snapshot.id(), ended.get(), garbage);
        }
        return Optional.empty();
    }

    private void spare(UUID snapshot, Ended ended, Set<String> garbage) throws IOException {
        garbage.remove(endedKeyOf(snapshot));
        ended.definitions().map(Piece::key).ifPresent(garbage::remove);
        for (Piece own : ended.manifests().values()) {
            spare(own, garbage);
        }
    }

    private void spare(Piece manifest, Set<String> garbage) throws IOException {
        garbage.remove(manifest.key());
        archive.manifest(manifest)
                .files()
                .flatMap(file -> file.pieces().stream())
                .map(Piece::key)
                .forEach(garbage::remove);
    }

    private void delete(Collection<String> keys) throws IOException {
        archive.each(keys, key -> {
            store.delete(key);
            return key;
        });
    }
}
