package io.cutline.snapshot.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.cutline.core.CutlineException;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.IndexSettings;
import io.cutline.snapshot.store.BlobStore;
import io.cutline.snapshot.store.MemoryStore;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IOFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes make, delete and sweep at once. Any may be held up at any step, for however long, or lose power there. After each step, every snapshot that
 * is listed as a success must be whole.
 */
class ArchiveSimulationTest {
    private static final UUID INDEX = new UUID(1, 1);
    private static final Begun BEGUN =
            new Begun(INDEX, "n0", 0, 1, List.of(new Begun.Index("orders", INDEX, new long[1], 0)), false, "");
    private static final int NODES = 4;
    private static final int JOBS = 6;

    private final NavigableMap<String, byte[]> blobs = new TreeMap<>();
    private final Archive observer = new Archive(new MemoryStore(blobs, () -> {}));
    private final Semaphore yielded = new Semaphore(0);
    private SplittableRandom random;
    private long clock;
    private int borrowed;

    /** Runs only while the test's thread waits for it. */
    private final class Node {
        final Semaphore turn = new Semaphore(0);
        /** Its clock is wrong by any number of days, and by another each time. */
        final Archive archive = new Archive(
                new MemoryStore(blobs, this::step), () -> Instant.EPOCH.plus(Duration.ofDays(random.nextInt(5))));

        final CompletableFuture<Void> done = new CompletableFuture<>();
        int stepsLeft;
        int seenBlobs;

        void work() {
            turn.acquireUninterruptibly();
            try {
                for (int job = 0; job < JOBS; job++) {
                    runJob();
                }
                done.complete(null);
            } catch (RuntimeException | AssertionError e) {
                done.completeExceptionally(e);
            }
            yielded.release();
        }

        private void runJob() {
            try {
                if (random.nextBoolean()) {
                    make(archive, "s" + random.nextInt(8));
                } else {
                    delete();
                }
            } catch (IOException | CutlineException e) {
                assertThat(e).hasMessageFindingMatch("power|same name|too fast|has no end|listed, and not found");
            }
        }

        private void delete() throws IOException {
            List<SnapshotName> all = archive.list();
            if (!all.isEmpty() && random.nextInt(3) > 0) {
                SnapshotName doomed = all.get(random.nextInt(all.size()));
                if (random.nextBoolean()) {
                    archive.purge(doomed);
                    archive.sweepAfterPurging(Set.of(doomed.id()), List::of);
                    return;
                }
                archive.delete(doomed);
            }
            archive.sweep(List::of);
        }

        private void step() throws IOException {
            if (seenBlobs != blobs.size()) {
                var _ = neededKeys();
            }
            if (--stepsLeft <= 0) {
                yielded.release();
                turn.acquireUninterruptibly();
            }
            seenBlobs = blobs.size();
            if (random.nextInt(200) == 0) {
                throw new IOException("the power is lost");
            }
        }
    }

    @Test
    void noDeletionAndNoLossOfPowerHarmsASnapshot() throws IOException {
        int seeds = Integer.getInteger("cutline.seeds", 250);
        for (int seed = 0; seed < seeds; seed++) {
            random = new SplittableRandom(seed);
            blobs.clear();
            List<Node> nodes = Stream.generate(Node::new).limit(NODES).collect(Collectors.toCollection(ArrayList::new));
            nodes.forEach(node -> Thread.startVirtualThread(node::work));
            while (!nodes.isEmpty()) {
                Node node = nodes.get(random.nextInt(nodes.size()));
                node.stepsLeft = random.nextInt(1 << random.nextInt(7));
                node.turn.release();
                yielded.acquireUninterruptibly();
                if (node.done.isDone()) {
                    assertThat(node.done).as("seed %d", seed).isCompleted();
                    nodes.remove(node);
                }
            }
            assertNothingLeaks(seed);
        }
        assertThat(borrowed).isGreaterThan(seeds);
    }

    @Test
    void theFilesOfADeletedSnapshotOutlastItsRestore() throws IOException {
        random = new SplittableRandom(1);
        make(observer, "raced");
        SnapshotName raced = observer.list().getFirst();
        Set<String> needed = Set.copyOf(neededKeys());
        observer.delete(raced);
        observer.sweepAllDeleted(() -> List.of(raced.id()));
        assertThat(Sets.difference(needed, blobs.keySet())).isSubsetOf(raced.key());
        observer.sweepAllDeleted(List::of);
        assertThat(blobs).isEmpty();
    }

    /** Too rare among the seeds. */
    @Test
    void aSweepMayChooseAtAnyStepOfASnapshotAndDeleteAfterItsEnd() throws IOException {
        random = new SplittableRandom(1);
        for (int step = 0; step < 30; step++) {
            blobs.clear();
            make(observer, "base");
            SnapshotName base = observer.list().getFirst();
            Set<String> doomed = new HashSet<>();
            AtomicInteger left = new AtomicInteger(step);
            make(
                    new Archive(new MemoryStore(blobs, () -> {
                        if (left.getAndDecrement() == 0) {
                            observer.delete(base);
                            NavigableMap<String, byte[]> swept = new TreeMap<>(blobs);
                            new Archive(new MemoryStore(swept, () -> {})).sweepAllDeleted(List::of);
                            doomed.addAll(Sets.difference(blobs.keySet(), swept.keySet()));
                        }
                    })),
                    "next");
            blobs.keySet().removeAll(doomed);
            assertThat(neededKeys()).isNotEmpty();
        }
    }

    @Test
    void aSnapshotThatIsGivenUpAtAnyStepIsNeverASuccess() throws IOException {
        random = new SplittableRandom(1);
        List<SnapshotName> failures = new ArrayList<>();
        for (int step = 0; step < 30; step++) {
            blobs.clear();
            AtomicInteger left = new AtomicInteger(step);
            make(
                    new Archive(new MemoryStore(blobs, () -> {
                        if (left.getAndDecrement() == 0) {
                            for (SnapshotName snapshot : observer.list()) {
                                observer.settle(snapshot);
                                if (observer.ended(snapshot).isEmpty()) {
                                    failures.add(snapshot);
                                }
                            }
                        }
                    })),
                    "paused");
            SnapshotName made = observer.list().getFirst();
            if (failures.contains(made)) {
                assertThat(observer.ended(made).orElseThrow().failure())
                        .as("step %d", step)
                        .isPresent();
            }
        }
        assertThat(failures).hasSizeBetween(5, 25);
    }

    @Test
    void aMakerThatDiesAtAnyStepLeavesAnOutcomeThatNeverChanges() throws IOException {
        random = new SplittableRandom(1);
        List<Boolean> finishedByAnother = new ArrayList<>();
        for (int step = 0; step < 40; step++) {
            blobs.clear();
            AtomicInteger left = new AtomicInteger(step);
            List<Boolean> successes = new ArrayList<>();
            make(
                    new Archive(new MemoryStore(blobs, () -> {
                        for (SnapshotName snapshot :
                                left.getAndDecrement() <= 0 ? observer.list() : List.<SnapshotName>of()) {
                            boolean hadEnded = observer.ended(snapshot).isPresent();
                            observer.settle(snapshot);
                            successes.add(isSuccess(snapshot));
                            finishedByAnother.add(!hadEnded && successes.getLast());
                            observer.sweep(List::of);
                        }
                    })),
                    "paused");
            successes.add(isSuccess(observer.list().getFirst()));
            assertThat(successes).as("step %d", step).containsOnly(successes.getFirst());
        }
        assertThat(finishedByAnother).contains(true);
    }

    /** Of any blob: the store says throughout a sweep that it is missing, to reads, to lists or to both. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noFalseWordThatABlobIsMissingHarmsASnapshot(boolean isDeleted) throws IOException {
        random = new SplittableRandom(1);
        make(observer, "a");
        make(observer, "b");
        SnapshotName a = observer.list().getFirst();
        observer.purge(a);
        SnapshotName b = observer.list().getFirst();
        Set<String> needed = Sets.difference(neededKeys(), Set.of(b.key()));
        if (isDeleted) {
            observer.delete(b);
        }
        for (int sweeps = 0; sweeps < 2; sweeps++) {
            NavigableMap<String, byte[]> before = new TreeMap<>(blobs);
            for (String hidden : before.keySet()) {
                for (Hiding.From from : Hiding.From.values()) {
                    try {
                        new Archive(new Hiding(new MemoryStore(blobs, () -> {}), Set.of(hidden), from)).sweep(List::of);
                    } catch (Damaged e) {
                        assertThat(e).hasMessageContaining("no file is freed");
                    }
                    assertThat(blobs.keySet())
                            .as("%s hidden from %s", hidden, from)
                            .containsAll(needed);
                    blobs.clear();
                    blobs.putAll(before);
                }
            }
            observer.sweep(List::of);
        }
    }

    /** With every blob of it hidden, the repository is one that never had it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSnapshotKeepsWhatItBorrowedWhileAnyOfItsBlobsIsSeen(boolean isDeleted) throws IOException {
        SnapshotName b = borrowerOfAPurgedOne();
        Set<String> needed = Set.copyOf(Sets.difference(neededKeys(), Set.of(b.key())));
        if (isDeleted) {
            observer.delete(b);
        }
        Set<String> own = Set.copyOf(Sets.filter(blobs.keySet(), key -> key.contains(b.id().toString())));
        assertThat(own).hasSize(4);
        NavigableMap<String, byte[]> before = new TreeMap<>(blobs);
        for (Set<String> hidden : Sets.filter(Sets.powerSet(own), some -> !some.equals(own))) {
            for (Hiding.From from : Hiding.From.values()) {
                for (int sweeps = 0; sweeps < 2; sweeps++) {
                    try {
                        new Archive(new Hiding(new MemoryStore(blobs, () -> {}), hidden, from)).sweep(List::of);
                    } catch (Damaged e) {
                        assertThat(e).hasMessageContaining("no file is freed");
                    }
                }
                assertThat(blobs.keySet()).as("%s hidden from %s", hidden, from).containsAll(needed);
                blobs.clear();
                blobs.putAll(before);
            }
        }
    }

    @Test
    void soDoesOneWhoseEndIsHiddenFromItsDeletionToo() throws IOException {
        SnapshotName b = borrowerOfAPurgedOne();
        Set<String> needed = Set.copyOf(Sets.difference(neededKeys(), Set.of(b.key())));
        String end = Archive.folderOf(b.id()) + Archive.ENDED;
        Archive misled = new Archive(new Hiding(new MemoryStore(blobs, () -> {}), Set.of(end), Hiding.From.BOTH));
        misled.delete(b);
        misled.sweep(List::of);
        assertThat(blobs.keySet()).containsAll(needed);
    }

    @Test
    void expectedToFailASnapshotWhoseNameIsHiddenFromSweepsADayApartKeepsItsFiles() throws IOException {
        SnapshotName b = borrowerOfAPurgedOne();
        Set<String> needed = neededKeys();
        BlobStore misled = new Hiding(new MemoryStore(blobs, () -> {}), Set.of(b.key()), Hiding.From.BOTH);
        Archive later = new Archive(misled, InstantSource.offset(InstantSource.system(), DeletionNote.KEEP_FOR));
        new Archive(misled).sweep(List::of);
        later.sweep(List::of);
        assertThat(blobs.keySet().containsAll(needed)).isFalse();
    }

    /** No sweep can tell this repository from one that never had the snapshot. */
    @Test
    void expectedToFailASnapshotOfWhichEveryBlobIsHiddenKeepsWhatItBorrowed() throws IOException {
        SnapshotName b = borrowerOfAPurgedOne();
        Set<String> needed = neededKeys();
        Set<String> own = Set.copyOf(Sets.filter(blobs.keySet(), key -> key.contains(b.id().toString())));
        BlobStore misled = new Hiding(new MemoryStore(blobs, () -> {}), own, Hiding.From.BOTH);
        new Archive(misled, InstantSource.offset(InstantSource.system(), DeletionNote.KEEP_FOR)).sweep(List::of);
        assertThat(blobs.keySet().containsAll(needed)).isFalse();
    }

    @Test
    void filesOfNoKnownSnapshotHoldUpSweepsForADay() throws IOException {
        borrowerOfAPurgedOne();
        UUID unknown = observer.put(new UUID(2, 2), new byte[1], 1).owner();
        assertThat(observer.sweep(List::of).getCount()).isZero();
        assertThatThrownBy(() -> observer.sweepAllDeleted(List::of)).hasMessageContaining(Archive.folderOf(unknown));
        assertThat(after(DeletionNote.KEEP_FOR).sweep(List::of).getCount()).isPositive();
        assertThat(blobs.keySet()).containsAll(neededKeys()).noneMatch(key -> key.contains(unknown.toString()));
    }

    private SnapshotName borrowerOfAPurgedOne() throws IOException {
        random = new SplittableRandom(1);
        make(observer, "a");
        make(observer, "b");
        observer.purge(observer.list().getFirst());
        return observer.list().getFirst();
    }

    private record Hiding(BlobStore store, Set<String> hidden, From from) implements BlobStore {
        enum From {
            READS,
            LISTS,
            BOTH
        }

        @Override
        public void write(String key, byte[] bytes, int length) throws IOException {
            store.write(key, bytes, length);
        }

        @Override
        public <T> Optional<T> read(String key, IOFunction<InputStream, T> reader) throws IOException {
            return from != From.LISTS && hidden.contains(key) ? Optional.empty() : store.read(key, reader);
        }

        @Override
        public Map<String, Long> list(String folder) throws IOException {
            return Maps.filterKeys(store.list(folder), key -> from == From.READS || !hidden.contains(key));
        }

        @Override
        public void delete(String key) throws IOException {
            store.delete(key);
        }

        @Override
        public int callsAtOnce() {
            return 1;
        }
    }

    @Test
    void aDeletedSnapshotIsWholeForADayWithWhatItBorrowed() throws IOException {
        random = new SplittableRandom(1);
        make(observer, "a");
        make(observer, "b");
        observer.purge(observer.list().getFirst());
        SnapshotName b = observer.list().getFirst();
        observer.delete(b);

        after(DeletionNote.KEEP_FOR.minusHours(1)).sweep(List::of);
        assertThat(observer.list()).isEmpty();
        Archive.Deleted kept = Iterables.getOnlyElement(observer.deleted());
        assertThat(kept.name()).isEqualTo(b);
        observer.requireWhole(List.of(observer.manifest(kept.ended().manifests().get(INDEX))));

        after(DeletionNote.KEEP_FOR).sweep(List::of);
        assertThat(blobs).isEmpty();
    }

    /** As an earlier build's deletion leaves them. */
    @Test
    void filesWithoutAHeadGoADayAfterTheyAreFirstSeenSo() throws IOException {
        random = new SplittableRandom(1);
        make(observer, "a");
        String key = observer.list().getFirst().key();
        byte[] head = blobs.remove(key);
        assertThat(observer.sweepAllDeleted(List::of).getCount()).isZero();
        blobs.put(key, head);
        observer.sweep(List::of);

        blobs.remove(key);
        assertThat(after(Duration.ofDays(2)).sweep(List::of).getCount()).isZero();
        after(Duration.ofDays(4)).sweep(List::of);
        assertThat(blobs).isEmpty();
    }

    private Archive after(Duration time) {
        return new Archive(new MemoryStore(blobs, () -> {}), InstantSource.offset(InstantSource.system(), time));
    }

    private boolean isSuccess(SnapshotName snapshot) throws IOException {
        return observer.ended(snapshot)
                .filter(ended -> ended.failure().isEmpty())
                .isPresent();
    }

    private void make(Archive archive, String name) throws IOException {
        SnapshotName snapshot = new SnapshotName(name, new UUID(random.nextLong(), random.nextLong()));
        List<Manifest.File> files = new ArrayList<>();
        archive.begin(snapshot, BEGUN, true)
                .values()
                .forEach(base -> base.files().limit(1).forEach(files::add));
        borrowed += files.size();
        files.add(new Manifest.File("_0.cfs", 1, "", List.of(archive.put(snapshot.id(), new byte[1], 1))));
        Manifest manifest = new Manifest(
                IndexSettings.DEFAULT, Mapping.EMPTY, Map.of(), List.of(new Manifest.Shard(0, "n0", files)));
        Piece piece = archive.putRecord(Manifest.class, snapshot.id(), manifest);
        archive.end(snapshot, new Ended(clock++, Optional.empty(), Tally.NONE, Map.of(INDEX, piece), Optional.empty()));
    }

    private void assertNothingLeaks(int seed) throws IOException {
        for (SnapshotName snapshot : observer.list()) {
            if (observer.ended(snapshot).isEmpty()) {
                observer.delete(snapshot);
            }
        }
        observer.sweep(List::of);
        after(DeletionNote.KEEP_FOR).sweep(List::of);
        // A note stays as long as a piece of its snapshot does.
        List<DeletionNote> notes = observer.deletionNotes();
        assertThat(notes)
                .allMatch(note -> blobs.ceilingKey(Archive.folderOf(note.id()))
                        .contains(note.id().toString()));
        notes.forEach(note -> blobs.remove(note.key()));
        assertThat(blobs.keySet()).as("seed %d", seed).isEqualTo(neededKeys());
    }

    /** Those of the successes, all of which must be there. */
    private Set<String> neededKeys() throws IOException {
        Set<String> keys = new TreeSet<>();
        Set<String> names = new HashSet<>();
        for (SnapshotName snapshot : observer.list()) {
            Optional<Ended> ended = observer.ended(snapshot);
            if (ended.isPresent()) {
                Piece piece = ended.get().manifests().get(INDEX);
                Manifest manifest = observer.manifest(piece);
                observer.requireWhole(List.of(manifest));
                assertThat(names.add(snapshot.name()))
                        .as("a name stands for one success")
                        .isTrue();
                keys.addAll(List.of(snapshot.key(), Archive.folderOf(snapshot.id()) + Archive.ENDED, piece.key()));
                manifest.files()
                        .forEach(file -> keys.add(file.pieces().getFirst().key()));
            }
        }
        return keys;
    }
}
