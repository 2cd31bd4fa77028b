package io.cutline.shard.store;

import com.google.common.collect.MapMaker;
import io.cutline.core.cpu.Deferrable;
import io.cutline.core.data.Mapping;
import io.cutline.core.memory.Turns;
import io.cutline.core.wire.Codec;
import io.cutline.shard.Pins;
import io.cutline.shard.part.ElementCount;
import io.cutline.shard.part.NeededEntries;
import io.cutline.shard.part.Segment;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;

/**
 * The rows that a shard keeps only for its pins. A merge copies them here before it drops them, so the shard's own segments, and all that
 * is built on those, are the same with pins as without. They are listed in the shard's commit, and so come and go with that. Thread-safe.
 */
final class Archives implements Closeable {
    private static final long SPARE_DISK_BYTES = 64 << 20;

    /** @param index a copy of the shard in another one has no pins */
    record Listing(UUID index, Pins pins, List<Archive> archives) {
        static Listing decode(String text, UUID index) {
            return Optional.of(text)
                    .filter(_ -> !text.isEmpty())
                    .map(_ -> Codec.of(Listing.class).decode(Base64.getDecoder().decode(text)))
                    .filter(listing -> listing.index.equals(index))
                    .orElse(new Listing(index, Pins.NONE, List.of()));
        }

        String encode() {
            return pins.all().isEmpty() && archives.isEmpty()
                    ? ""
                    : Base64.getEncoder().encodeToString(Codec.of(Listing.class).encode(this));
        }
    }

    private final ShardFiles files;
    private final UUID index;
    private final Turns turns;
    private final Supplier<Mapping> mapping;
    private final Map<Archive, Long> elements = new MapMaker().weakKeys().makeMap();
    private final Pins pinsAtOpening;
    private final AtomicLong lastNumber;
    private final Set<Long> beingWritten = ConcurrentHashMap.newKeySet();
    private final ReentrantLock tidying = new ReentrantLock();

    /** Oldest first. It changes only under the monitor, which whoever is about to open some holds. */
    private volatile List<Archive> all;

    private volatile List<Archive> listed;
    private volatile boolean mayHaveGarbage = true;
    private volatile boolean closed;

    /** Checks the files that a commit lists. */
    Archives(ShardFiles files, UUID index, String committed, Turns turns, Supplier<Mapping> mapping)
            throws IOException {
        this.mapping = mapping;
        this.files = files;
        this.index = index;
        this.turns = turns;
        Listing listing = Listing.decode(committed, index);
        pinsAtOpening = listing.pins();
        all = listing.archives();
        listed = all;
        lastNumber =
                new AtomicLong(all.stream().mapToLong(Archive::number).max().orElse(0));
        files.verify(filesIn(committed));
        sweep(List.of());
    }

    Pins pinsAtOpening() {
        return pinsAtOpening;
    }

    List<Archive> all() {
        return all;
    }

    /** For a commit, at the moment that its segments are fixed. */
    String listWith(Pins pins) {
        listed = all;
        return new Listing(index, pins, listed).encode();
    }

    boolean hasUnlistedChanges() {
        return !listed.equals(all);
    }

    List<String> filesIn(String listing) {
        return filesOf(Listing.decode(listing, index).archives());
    }

    private static List<String> filesOf(List<Archive> archives) {
        return archives.stream().flatMap(archive -> archive.files().stream()).toList();
    }

    /**
     * Deletes the files that are needed no more. Never beside a commit.
     *
     * @param commits the listings of earlier ones that are still being copied
     */
    void sweep(List<String> commits) throws IOException {
        if (!mayHaveGarbage) {
            return;
        }
        mayHaveGarbage = false;
        // In this order, so that an archive which is finished meanwhile is not missed.
        Set<String> doomed = Arrays.stream(files.listAll())
                .filter(name -> name.startsWith(ArchiveFolder.PREFIX))
                .collect(Collectors.toSet());
        beingWritten.forEach(number -> doomed.removeIf(name -> name.startsWith(ArchiveFolder.prefixOf(number))));
        filesOf(all).forEach(doomed::remove);
        Set<String> committed = new HashSet<>(filesOf(listed));
        commits.forEach(listing -> committed.addAll(filesIn(listing)));
        if (doomed.removeAll(committed)) {
            mayHaveGarbage = true;
        }
        IOUtils.deleteFiles(files.getDelegate(), doomed);
    }

    /** Copies those rows of a segment that pins see, and that a merge at this floor is about to leave out. */
    void keep(Segment segment, CodecReader reader, long floorSeqNo, PinnedNumbers pins) throws IOException {
        Map<Long, IntStream.Builder> byKeeper = new TreeMap<>();
        if (pins.floorFor(segment, floorSeqNo) < floorSeqNo) {
            segment.endVersions().forEachThrough(floorSeqNo, (row, at) -> {
                if (pins.see(segment.seqNo(row), at)) {
                    byKeeper.computeIfAbsent(pins.lastBefore(at), _ -> IntStream.builder())
                            .add(row);
                }
            });
        }
        List<ArchiveWriter> writers = new ArrayList<>();
        byKeeper.forEach((keeper, found) -> {
            FixedBitSet rows = new FixedBitSet(segment.entries());
            found.build().forEach(rows::set);
            writers.add(new ArchiveWriter(
                    List.of(new NeededEntries(reader, rows)),
                    segment.name(),
                    sights(pins, keeper, seqNo -> rows.cardinality(0, segment.rowsThrough(seqNo))),
                    segment.readBufferBytes()));
        });
        // An earlier merge of the segment may have got this far, and no further.
        replace(old -> old.source().equals(segment.name()), writers);
    }

    private static List<Archive.Sight> sights(PinnedNumbers pins, long keeper, LongToIntFunction rowsSeenAt) {
        return pins.between(0, keeper + 1)
                .mapToObj(seqNo -> new Archive.Sight(seqNo, rowsSeenAt.applyAsInt(seqNo)))
                .filter(sight -> sight.rows() > 0)
                .toList();
    }

    /**
     * Drops what no pin sees any more, or else merges some archives if that is due. Says whether it did either.
     *
     * @param known from before the other two were read, which therefore know of every pin and every source of these
     * @param segments the names of those that the shard serves
     */
    boolean tidy(List<Archive> known, PinnedNumbers pins, Set<String> segments) throws IOException {
        if (!tidying.tryLock()) {
            return false;
        }
        try {
            Map<Long, List<Archive>> byKeeper = known.stream()
                    .filter(Set.copyOf(all)::contains)
                    .collect(Collectors.groupingBy(archive -> archive.keeperAmong(pins)));
            for (Map.Entry<Long, List<Archive>> kept : byKeeper.entrySet()) {
                if (tidy(kept.getValue(), kept.getKey(), pins, segments)) {
                    return true;
                }
            }
            return false;
        } finally {
            tidying.unlock();
        }
    }

    private boolean tidy(List<Archive> kept, long keeper, PinnedNumbers pins, Set<String> segments) throws IOException {
        List<Archive> unseen =
                kept.stream().filter(archive -> archive.rowsSeenAt(keeper) == 0).toList();
        if (!unseen.isEmpty()) {
            replace(unseen::contains, List.of());
            return true;
        }
        List<Archive> settled = kept.stream()
                .filter(archive -> !segments.contains(archive.source()))
                .toList();
        List<MergePlan.Size> sizes = new ArrayList<>();
        for (Archive each : settled) {
            sizes.add(new MergePlan.Size(
                    each.rows(), each.rowsSeenAt(keeper), 0, elementsOf(each), each.bufferBytes(), false));
        }
        Optional<List<Archive>> due = MergePlan.choose(sizes, 0)
                .map(run -> settled.subList(run.from(), run.to()))
                .filter(run -> hasRoomToMerge(run, keeper));
        if (due.isPresent()) {
            merge(due.get(), keeper, pins);
        }
        return due.isPresent();
    }

    private long elementsOf(Archive archive) throws IOException {
        Long known = ElementCount.nestedIn(mapping.get()).isEmpty() ? Long.valueOf(0) : elements.get(archive);
        if (known == null) {
            try (DirectoryReader reader = open(archive)) {
                known = ElementCount.of(reader.leaves().getFirst().reader(), mapping.get());
            }
            elements.put(archive, known);
        }
        return known;
    }

    /** A segment's files are written, and then copied into one. */
    private boolean hasRoomToMerge(List<Archive> run, long keeper) {
        long bytes = run.stream().mapToLong(each -> each.costAt(keeper).bytes()).sum();
        return 2 * bytes + SPARE_DISK_BYTES <= files.freeDiskBytes();
    }

    private void merge(List<Archive> run, long keeper, PinnedNumbers pins) throws IOException {
        long memoryBytes = MergePlan.bytesToMerge(
                run.stream().mapToLong(Archive::rows).sum(),
                run.stream().mapToLong(Archive::bufferBytes).sum());
        List<DirectoryReader> readers = new ArrayList<>();
        try (Turns.Turn _ = turns.take(memoryBytes)) {
            List<NeededEntries> rows = new ArrayList<>();
            for (Archive archive : run) {
                readers.add(open(archive));
                FixedBitSet seen = new FixedBitSet(archive.rows());
                seen.set(0, archive.rowsSeenAt(keeper));
                rows.add(new NeededEntries(
                        (CodecReader) readers.getLast().leaves().getFirst().reader(), seen));
            }
            List<Archive.Sight> sights = sights(
                    pins,
                    keeper,
                    seqNo -> run.stream()
                            .mapToInt(each -> each.rowsSeenAt(seqNo))
                            .sum());
            int bufferBytes = run.stream().mapToInt(Archive::bufferBytes).max().orElseThrow();
            replace(run::contains, List.of(new ArchiveWriter(rows, "", sights, bufferBytes)));
        } finally {
            IOUtils.close(readers);
        }
    }

    DirectoryReader open(Archive archive) throws IOException {
        requireOpen();
        return DirectoryReader.open(new ArchiveFolder(files, archive.number()));
    }

    private void replace(Predicate<Archive> leaving, Collection<ArchiveWriter> writers) throws IOException {
        List<Archive> written = new ArrayList<>();
        for (ArchiveWriter writer : writers) {
            long number = lastNumber.incrementAndGet();
            beingWritten.add(number);
            written.add(writer.writeTo(new MergeOutputs(this::giveWay, files.getDelegate()), number));
        }
        if (!written.isEmpty() || all.stream().anyMatch(leaving)) {
            synchronized (this) {
                all = Stream.concat(all.stream().filter(leaving.negate()), written.stream())
                        .toList();
            }
            written.forEach(archive -> beingWritten.remove(archive.number()));
            mayHaveGarbage = true;
        }
    }

    private void giveWay() throws IOException {
        Deferrable.giveWay(() -> closed);
        requireOpen();
    }

    private void requireOpen() throws IOException {
        if (closed) {
            throw new MergePolicy.MergeAbortedException("the shard is closed");
        }
    }

    /** Ends any writing, and waits for that which is not part of a merge of the shard's. Another replica's files may take the folder. */
    @Override
    public void close() {
        closed = true;
        Deferrable.lock(tidying).close();
    }
}
