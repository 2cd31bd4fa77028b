package io.cutline.snapshot.archive;

import com.google.common.collect.Maps;
import io.cutline.snapshot.store.BlobStore;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** One collection of a repository's garbage. It may be paused or stopped at any step. */
record Sweep(Archive archive, BlobStore store, Supplier<List<UUID>> beingRestored) {
    /** Anything else is somebody's own file, or another repository's. */
    private static final Pattern OURS = Pattern.compile(
            "%s/%s/([0-9a-f]{64}|%s)(\\.%2$s\\.part)?".formatted(Archive.DATA, Archive.ID, Archive.ENDED));

    private static final int ATTEMPTS = 20;

    LongSummaryStatistics run() throws IOException {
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
                boolean inUse = beingRestored.get().stream()
                        .anyMatch(id -> garbage.containsKey(Archive.folderOf(id) + Archive.ENDED));
                return delete(inUse ? Map.of() : garbage);
            }
            snapshots = again;
        }
        throw new IOException("snapshots come and go too fast to tell which files are unused");
    }

    private Optional<String> spareUnlessDamaged(SnapshotName snapshot, Set<String> garbage) throws IOException {
        try {
            spare(snapshot, garbage);
            return Optional.empty();
        } catch (Damaged e) {
            return Optional.of("no file is freed until " + snapshot + " is deleted, since " + e.getMessage());
        }
    }

    private void spare(SnapshotName snapshot, Set<String> garbage) throws IOException {
        String folder = Archive.folderOf(snapshot.id());
        garbage.remove(folder + Archive.ENDED);
        Optional<Ended> ended = archive.ended(snapshot);
        if (ended.isEmpty()) {
            garbage.removeIf(key -> key.startsWith(folder));
            for (Piece base : archive.head(snapshot).map(Archive.Head::bases).orElse(List.of())) {
                Archive.unlessDamaged(() -> archive.manifest(base))
                        .ifPresent(manifest -> spare(base, manifest, garbage));
            }
            // If it has ended meanwhile, another sweep may have taken those manifests.
            ended = archive.ended(snapshot);
        }
        if (ended.isPresent()) {
            ended.get().definitions().map(Piece::key).ifPresent(garbage::remove);
            for (Piece own : ended.get().manifests().values()) {
                spare(own, archive.manifest(own), garbage);
            }
        }
    }

    private static void spare(Piece itself, Manifest manifest, Set<String> garbage) {
        garbage.remove(itself.key());
        manifest.files().flatMap(file -> file.pieces().stream()).map(Piece::key).forEach(garbage::remove);
    }

    private LongSummaryStatistics delete(Map<String, Long> garbage) throws IOException {
        // Outcomes first, or a head that a slow write brought back could pass for a whole snapshot.
        for (boolean outcomes : List.of(true, false)) {
            archive.each(
                    Maps.filterKeys(garbage, key -> key.endsWith(Archive.ENDED) == outcomes)
                            .keySet(),
                    key -> {
                        store.delete(key);
                        return key;
                    });
        }
        return garbage.values().stream().mapToLong(Long::longValue).summaryStatistics();
    }
}
