package io.cutline.snapshot.archive;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.snapshot.store.BlobStore;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;

/** The snapshots in one repository. It keeps nothing in memory, and every method blocks. Thread-safe. */
public final class Archive {
    static final String ID = "[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}";
    static final String DATA = "data";
    static final String ENDED = "ended";

    /** A manifest takes about 80 bytes for each piece, so this is enough for an index of several terabytes. */
    private static final int MOST_RECORD_BYTES = 128 << 20;

    /** @param bases the manifests whose files the snapshot may borrow, which are kept for it until it has ended */
    record Head(Begun begun, List<Piece> bases) {}

    private final BlobStore store;
    private final InstantSource clock;

    public Archive(BlobStore store) {
        this(store, InstantSource.system());
    }

    /** @param clock decides only how long a deleted snapshot's files stay */
    Archive(BlobStore store, InstantSource clock) {
        this.store = store;
        this.clock = clock;
    }

    static String folderOf(UUID snapshot) {
        return DATA + "/" + snapshot + "/";
    }

    public List<SnapshotName> list() throws IOException {
        return store.list(SnapshotName.FOLDER).keySet().stream()
                .flatMap(key -> SnapshotName.ofKey(key).stream())
                .toList();
    }

    /** Empty if the snapshot has been deleted. */
    public Optional<Begun> begun(SnapshotName snapshot) throws IOException {
        return head(snapshot).map(Head::begun);
    }

    Optional<Head> head(SnapshotName snapshot) throws IOException {
        return readRecord(Head.class, snapshot.key());
    }

    /** As it was when a client deleted the snapshot. */
    Optional<Head> head(DeletionNote note) throws IOException {
        return readRecord(Head.class, note.key());
    }

    public Optional<Ended> ended(SnapshotName snapshot) throws IOException {
        return ended(snapshot.id());
    }

    Optional<Ended> ended(UUID snapshot) throws IOException {
        return readRecord(Ended.class, folderOf(snapshot) + ENDED);
    }

    /**
     * Takes the name, or refuses it. Of two that ask for one name at once, both may be refused.
     *
     * @return by index, the files that the snapshot need not send
     */
    public Map<UUID, Manifest> begin(SnapshotName snapshot, Begun begun, boolean borrows) throws IOException {
        List<SnapshotName> others = list();
        requireFree(snapshot, others);
        Map<UUID, Piece> bases = borrows ? newestManifests(others) : new HashMap<>();
        bases.keySet().retainAll(begun.indices().stream().map(Begun.Index::uuid).collect(Collectors.toSet()));
        write(snapshot.key(), Records.seal(Head.class, new Head(begun, List.copyOf(bases.values()))));
        try {
            // Whoever deletes a base after this list will see the head.
            List<SnapshotName> left = list();
            requireFree(snapshot, left);
            Set<UUID> ids = left.stream().map(SnapshotName::id).collect(Collectors.toSet());
            bases.values().removeIf(base -> !ids.contains(base.owner()));
            return wholeFilesOf(bases);
        } catch (IOException | CutlineException e) {
            store.delete(snapshot.key());
            throw e;
        }
    }

    private static void requireFree(SnapshotName wanted, List<SnapshotName> taken) {
        if (taken.stream().anyMatch(other -> other.name().equals(wanted.name()) && !other.equals(wanted))) {
            throw ErrorCode.BAD_SNAPSHOT_NAME.error(
                    "Invalid snapshot name [", wanted.name(), "], snapshot with the same name already exists");
        }
    }

    private Map<UUID, Piece> newestManifests(List<SnapshotName> snapshots) throws IOException {
        Map<UUID, Piece> newest = new LinkedHashMap<>();
        each(snapshots, this::endedIfReadable).stream()
                .flatMap(Optional::stream)
                .sorted(Comparator.comparingLong(Ended::endMillis))
                .forEach(ended -> newest.putAll(ended.manifests()));
        return newest;
    }

    private Optional<Ended> endedIfReadable(SnapshotName snapshot) throws IOException {
        try {
            return ended(snapshot);
        } catch (Damaged | TooNew _) {
            return Optional.empty();
        }
    }

    private Map<UUID, Manifest> wholeFilesOf(Map<UUID, Piece> bases) throws IOException {
        Map<String, Long> sizes = bases.isEmpty() ? Map.of() : store.list(DATA);
        Map<UUID, Manifest> whole = new HashMap<>();
        for (Map.Entry<UUID, Piece> base : bases.entrySet()) {
            unlessDamaged(() -> manifest(base.getValue()))
                    .ifPresent(
                            manifest -> whole.put(base.getKey(), manifest.withOnly(file -> file.isWholeAmong(sizes))));
        }
        return whole;
    }

    static <T> Optional<T> unlessDamaged(IOSupplier<T> read) throws IOException {
        try {
            return Optional.of(read.get());
        } catch (Damaged _) {
            return Optional.empty();
        }
    }

    public Piece put(UUID snapshot, byte[] bytes, int length) throws IOException {
        Piece piece = new Piece(snapshot, Piece.sumOf(bytes, length));
        store.write(piece.key(), bytes, length);
        return piece;
    }

    public <T> Piece putRecord(Class<T> type, UUID snapshot, T value) throws IOException {
        byte[] bytes = Records.seal(type, value);
        if (bytes.length > MOST_RECORD_BYTES) {
            throw new IOException(
                    "the list of an index's files would take more than " + (MOST_RECORD_BYTES >> 20) + " MB");
        }
        return put(snapshot, bytes, bytes.length);
    }

    /**
     * Called once, even if it fails: the write may land yet, and a success must not follow a failure whose pieces are gone.
     *
     * @return what was recorded, which is a failure if the snapshot has been given up
     */
    public Ended end(SnapshotName snapshot, Ended proposed) throws IOException {
        String key = folderOf(snapshot.id()) + ENDED;
        if (proposed.failure().isPresent()) {
            write(key, Records.seal(Ended.class, proposed));
            return proposed;
        }
        Flags flags = new Flags(store, snapshot);
        write(flags.proposalKey(), Records.seal(Ended.class, proposed));
        Ended agreed = flags.agree(true)
                ? proposed
                : Ended.failed(
                        proposed.endMillis(),
                        "it was given up while the node that was making it was down",
                        proposed.tally());
        Ended ended = ended(snapshot).orElse(agreed);
        write(key, Records.seal(Ended.class, ended));
        flags.lower();
        return ended;
    }

    /** For a snapshot whose maker may be dead. It will never be a success, unless it is found to have {@link #ended} after this call. */
    public void settle(SnapshotName snapshot) throws IOException {
        Flags flags = new Flags(store, snapshot);
        Optional<byte[]> success = flags.agree(false) ? read(flags.proposalKey()) : Optional.empty();
        if (ended(snapshot).isPresent()) {
            flags.lower();
        } else if (success.isPresent()) {
            write(folderOf(snapshot.id()) + ENDED, success.get());
        }
    }

    /** Whether its maker got so far that {@link #settle} could make it a success. */
    public boolean maySucceed(SnapshotName snapshot) throws IOException {
        return read(new Flags(store, snapshot).proposalKey()).isPresent();
    }

    /** Throws unless each piece is there, and of its size. It reads none. */
    public void requireWhole(Collection<Manifest> manifests) throws IOException {
        Map<String, Long> sizes = store.list(DATA);
        Optional<Manifest.File> lacking = manifests.stream()
                .flatMap(Manifest::files)
                .filter(file -> !file.isWholeAmong(sizes))
                .findFirst();
        if (lacking.isPresent()) {
            throw new Damaged("a piece of the file that begins with "
                    + lacking.get().pieces().getFirst().key() + " is missing, or of another size");
        }
    }

    /** Fills the start of the buffer, and checks that against the sum. */
    public void get(Piece piece, byte[] into, int length) throws IOException {
        int read = store.read(piece.key(), in -> in.readNBytes(into, 0, length)).orElseThrow(() -> missing(piece));
        requireSum(piece, into, read);
    }

    public Manifest manifest(Piece piece) throws IOException {
        return getRecord(Manifest.class, piece);
    }

    public <T> T getRecord(Class<T> type, Piece piece) throws IOException {
        byte[] bytes = read(piece.key()).orElseThrow(() -> missing(piece));
        requireSum(piece, bytes, bytes.length);
        return Records.unseal(type, bytes, piece.key());
    }

    private static Damaged missing(Piece piece) {
        return new Damaged.Missing(piece.key());
    }

    private static void requireSum(Piece piece, byte[] bytes, int length) throws Damaged {
        if (!Piece.sumOf(bytes, length).equals(piece.sum())) {
            throw new Damaged(piece.key() + " does not match its sum");
        }
    }

    /** Whether a sweep may free something now that this snapshot has ended: a base that it has outlived, or one whose day is over. */
    public boolean isWorthSweepingAfter(SnapshotName snapshot) throws IOException {
        List<UUID> left = list().stream().map(SnapshotName::id).toList();
        return deletionNotes().stream().anyMatch(note -> note.isDue(clock.millis()))
                || head(snapshot).stream()
                        .flatMap(head -> head.bases().stream())
                        .anyMatch(base -> !left.contains(base.owner()));
    }

    /** If it is a success, it can be restored until a {@link #sweep} that comes a day later. */
    public void delete(SnapshotName snapshot) throws IOException {
        noteDeletion(snapshot, clock.millis());
        store.delete(snapshot.key());
    }

    /** As {@link #delete}, but its day is over at once. It works in a repository that is full, if the next sweep is told of it. */
    public void purge(SnapshotName snapshot) throws IOException {
        IOUtils.closeWhileHandlingException(() -> noteDeletion(snapshot, 0));
        store.delete(snapshot.key());
    }

    private void noteDeletion(SnapshotName snapshot, long millis) throws IOException {
        write(
                new DeletionNote(Optional.of(snapshot.name()), snapshot.id(), millis).key(),
                read(snapshot.key()).orElse(new byte[1]));
    }

    List<DeletionNote> deletionNotes() throws IOException {
        return store.list(DeletionNote.FOLDER).keySet().stream()
                .flatMap(key -> DeletionNote.ofKey(key).stream())
                .toList();
    }

    /** A success that has been deleted, and whose files no sweep has begun to free. */
    public record Deleted(SnapshotName name, Begun begun, Ended ended) {}

    /** Those that this build can read. */
    public Collection<Deleted> deleted() throws IOException {
        List<SnapshotName> listed = list();
        List<DeletionNote> notes = deletionNotes().stream()
                .filter(note ->
                        note.snapshot().filter(name -> !listed.contains(name)).isPresent())
                .toList();
        Map<UUID, Deleted> deleted = new LinkedHashMap<>();
        each(notes, this::deleted).stream()
                .flatMap(Optional::stream)
                .forEach(one -> deleted.put(one.name().id(), one));
        return deleted.values();
    }

    private Optional<Deleted> deleted(DeletionNote note) throws IOException {
        try {
            Optional<Ended> success =
                    ended(note.id()).filter(ended -> ended.failure().isEmpty());
            return success.isEmpty()
                    ? Optional.empty()
                    : readRecord(Head.class, note.key())
                            .map(head -> new Deleted(note.snapshot().orElseThrow(), head.begun(), success.get()));
        } catch (Damaged | TooNew _) {
            return Optional.empty();
        }
    }

    /**
     * Deletes the blobs that no snapshot needs, nor one that was deleted in the last day, and gives their sizes.
     *
     * @param beingRestored gives the ids of those snapshots. While one of them would lose files, nothing is freed
     */
    public LongSummaryStatistics sweep(Supplier<List<UUID>> beingRestored) throws IOException {
        return sweepAfterPurging(Set.of(), beingRestored);
    }

    /** As {@link #sweep}, by a caller that has just {@link #purge purged} these. */
    public LongSummaryStatistics sweepAfterPurging(Set<UUID> purged, Supplier<List<UUID>> beingRestored)
            throws IOException {
        return new Sweep(this, store, clock.millis(), purged::contains, beingRestored).run(purged);
    }

    /** As {@link #sweep}, and keeps no file for a snapshot that a client has deleted. */
    public LongSummaryStatistics sweepAllDeleted(Supplier<List<UUID>> beingRestored) throws IOException {
        return new Sweep(this, store, clock.millis(), _ -> true, beingRestored).run(Set.of());
    }

    private <T> Optional<T> readRecord(Class<T> type, String key) throws IOException {
        Optional<byte[]> bytes = read(key);
        return bytes.isEmpty() ? Optional.empty() : Optional.of(Records.unseal(type, bytes.get(), key));
    }

    private Optional<byte[]> read(String key) throws IOException {
        return store.read(key, in -> in.readNBytes(MOST_RECORD_BYTES));
    }

    private void write(String key, byte[] bytes) throws IOException {
        store.write(key, bytes, bytes.length);
    }

    /** Makes a call for each item, several at a time. Not on virtual threads, since a folder that hangs would keep their carriers from queries. */
    public <T, R> List<R> each(Collection<T> items, IOFunction<T, R> call) throws IOException {
        return SideBySide.map(items, store.callsAtOnce(), call);
    }
}
