package io.cutline.shard.store;

import io.cutline.core.cpu.Deferrable;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.value.Words;
import io.cutline.core.memory.Turns;
import io.cutline.shard.Shard;
import io.cutline.shard.ShardStore;
import io.cutline.shard.codec.CodeTables;
import io.cutline.shard.codec.ColumnsReader;
import io.cutline.shard.codec.Draft;
import io.cutline.shard.codec.SegmentCodec;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.WarmSet;
import io.cutline.shard.part.Crowding;
import io.cutline.shard.part.MappingHistory;
import io.cutline.shard.part.Memtable;
import io.cutline.shard.part.Segment;
import io.cutline.shard.part.SegmentLayout;
import io.cutline.shard.part.StoredValues;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexCommit;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.KeepOnlyLastCommitDeletionPolicy;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.SnapshotDeletionPolicy;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard's Lucene index. The caller lets one thread at a time add, reopen or commit. Merges run beside those. */
final class SegmentWriter implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentWriter.class);
    private static final Codec CODEC = new SegmentCodec();

    private final ShardFiles files;
    private final ShardStore.Settings settings;
    private final ColumnCache cache;
    private final Turns flushes;
    private final Turns mergeTurns;
    private final FieldMemory fieldMemory;
    private final CodeTables codeTables;
    private final WritePace pace;
    private final Limits limits;
    private final Merges merges;
    private final Merges.OnCaller scheduler = new Merges.OnCaller();
    private final SnapshotDeletionPolicy pins = new SnapshotDeletionPolicy(new KeepOnlyLastCommitDeletionPolicy());
    /** Segments with their columns built: those being served, and those that a merge has just made. */
    private final Map<LeafReader, Segment> segments = new ConcurrentHashMap<>();

    private final CommitData openedAt;
    private final MappingHistory history;
    private final Archives archives;
    private final IndexWriter writer;

    /** False while the shard opens, which waits for no column. */
    private volatile boolean serving;

    SegmentWriter(ShardFiles files, ShardStore.Settings settings, SharedResources workshop) throws IOException {
        this.files = files;
        this.settings = settings;
        cache = workshop.cache();
        flushes = workshop.flushes();
        mergeTurns = workshop.merges();
        fieldMemory = workshop.fields();
        codeTables = workshop.codeTables();
        pace = workshop.pace();
        limits = workshop.limits();
        merges = new Merges(settings.shard(), files::freeDiskBytes, workshop.nanoTime());
        boolean exists = files.holdsShard();
        Map<String, String> data = exists ? files.verifyNewest().getUserData() : Map.of();
        CommitData found = exists ? CommitData.from(data) : CommitData.EMPTY;
        String named = CommitData.namedHistoryIn(data);
        history = named.isEmpty() ? MappingHistory.decode(found.mappingHistory()) : olderHistory(named);
        openedAt = found.withMappingHistory(history.encode(found.progress().maxSeqNo()));
        archives = new Archives(files, settings.index(), found.pins(), mergeTurns, this::mapping);
        writer = files.openWriter(config());
        // An older history can be slow to make up for, and Lucene keeps its megabytes until the next commit.
        if (!exists || !named.isEmpty()) {
            try {
                commit(() -> openedAt);
            } catch (IOException e) {
                IOUtils.closeWhileHandlingException(writer);
                throw e;
            }
        }
    }

    private Mapping mapping() {
        Mapping written = history.mapping();
        return written.fields().isEmpty() ? settings.mapping() : written;
    }

    private MappingHistory olderHistory(String named) throws IOException {
        Optional<MappingHistory> typed = MappingHistory.decodeNamed(named);
        if (typed.isPresent()) {
            return typed.get();
        }
        try (DirectoryReader stored = DirectoryReader.open(files)) {
            return new MappingHistory(
                    settings.mapping(), StoredValues.rightFrom(stored, settings.mapping(), mergeTurns));
        }
    }

    private IndexWriterConfig config() {
        return new IndexWriterConfig(Words.ANALYZER)
                .setCodec(CODEC)
                .setIndexSort(SegmentLayout.ORDER)
                // One thread adds the rows in order, so segments never overlap in sequence, wherever they end.
                .setRAMBufferSizeMB((double) limits.bufferBytes() / (1 << 20))
                .setCommitOnClose(false)
                .setUseCompoundFile(true)
                .setIndexDeletionPolicy(pins)
                .setMergePolicy(merges)
                .setMergeScheduler(scheduler)
                .setMaxFullFlushMergeWaitMillis(0)
                .setMergedSegmentWarmer(this::prepareMerged);
    }

    private void prepareMerged(LeafReader written) throws IOException {
        if (merges.approve((SegmentReader) written)) {
            Segment merged = segmentOf(written);
            segments.values().stream()
                    .filter(old -> old.seqNos().min() <= merged.seqNos().max()
                            && merged.seqNos().min() <= old.seqNos().max())
                    .forEach(old -> merged.columns().takeAfter(old.columns()));
        }
    }

    CommitData openedAt() {
        return openedAt;
    }

    MappingHistory history() {
        return history;
    }

    Archives archives() {
        return archives;
    }

    String warmSet() {
        return WarmSet.of(
                cache,
                settings.index(),
                segments.values().stream().map(Segment::columns).toList());
    }

    /** Writes it as one segment or more, once it is this shard's turn. Rows that no reader from the floor up sees are left out. */
    void add(Memtable memtable, long floorSeqNo) throws IOException {
        if (segments.isEmpty()) {
            cache.speculate(settings.index(), memtable.mapping(), memtable.bytes());
        }
        merges.noteFlush(memtable.rows());
        long bytes = memtable.bytesToFlush(limits.bufferBytes(), limits.wordBytes());
        try (Turns.Turn turn = memtable.hasWideDocument() ? flushes.takeAside(bytes) : flushes.take(bytes);
                Deferrable.Hold _ = Deferrable.hold(turn::isAwaited)) {
            pace.time(memtable.bytes(), () -> write(memtable, floorSeqNo));
        }
    }

    private void write(Memtable memtable, long floorSeqNo) throws IOException {
        Crowding crowding = new Crowding(limits.wordBytes());
        boolean columns = fieldMemory.hasRoomFor(memtable);
        Memtable.Entries entries = memtable.entries(crowding, columns, floorSeqNo);
        // A draft keeps every use of a word, of which a wide document may have millions.
        while (entries.hasNext() && !memtable.hasWideDocument()) {
            writeDraft(entries, crowding);
        }
        BufferedEntries buffered = new BufferedEntries(writer);
        while (entries.hasNext()) {
            Deferrable.giveWay(() -> false);
            entries.addNextTo(buffered);
            if (crowding.endsSegment()) {
                writer.flush();
                crowding.clear();
            }
        }
        writer.flush();
    }

    /** One segment, of as many of the entries as fit. */
    private void writeDraft(Memtable.Entries entries, Crowding crowding) throws IOException {
        Draft draft = new Draft(SegmentLayout.ORDER);
        do {
            Deferrable.giveWay(() -> false);
            entries.addNextTo(draft);
        } while (entries.hasNext() && !crowding.endsSegment() && draft.heapBytes() < limits.bufferBytes());
        crowding.clear();
        Merges.withoutMerging(() -> writer.addIndexes(draft.finish()));
    }

    /** Opens the index as it now is. */
    DirectoryReader open() throws IOException {
        return DirectoryReader.open(writer);
    }

    /** The reader's segments, in sequence order and ready to serve. */
    List<Segment> segmentsOf(DirectoryReader reader) throws IOException {
        List<Segment> ready = new ArrayList<>();
        for (LeafReaderContext leaf : reader.leaves()) {
            ready.add(segmentOf(leaf.reader()));
        }
        serving = true;
        return List.copyOf(ready);
    }

    private Segment segmentOf(LeafReader reader) throws IOException {
        Segment segment = segments.get(reader);
        if (segment == null) {
            segment = unwarmed(reader);
            segments.put(reader, segment);
            reader.getCoreCacheHelper().addClosedListener(_ -> segments.remove(reader));
            if (serving) {
                segment.columns().warm(settings.index());
            }
        }
        return segment;
    }

    /** It is charged for until the reader closes. */
    Segment unwarmed(LeafReader reader) throws IOException {
        Segment segment = new Segment(cache, settings.shard(), history, (SegmentReader) reader);
        Runnable release = fieldMemory.charge(segment.fieldNames());
        Runnable releaseTables = ((SegmentReader) reader).getDocValuesReader() instanceof ColumnsReader columns
                ? columns.chargeTo(codeTables)
                : () -> {};
        reader.getCoreCacheHelper().addClosedListener(_ -> {
            release.run();
            releaseTables.run();
            segment.columns().release();
        });
        return segment;
    }

    /**
     * Runs one merge among these segments if one is due, and says whether one has finished. See {@link Segment#needed}.
     *
     * @param readFromSeqNo the lowest that readers may open at. The floor is lower while later writes are not flushed
     */
    boolean merge(
            List<Segment> served, long floorSeqNo, long readFromSeqNo, long expiredThroughMillis, PinnedNumbers pinned)
            throws IOException {
        Map<String, Merges.Served> known = new HashMap<>();
        long readBytes = 0;
        long entries = 0;
        for (Segment segment : served) {
            // A conversion archives nothing. A later merge of its copy does.
            long floor = segment.isOlder() ? pinned.floorFor(segment, floorSeqNo) : floorSeqNo;
            known.put(
                    segment.name(),
                    new Merges.Served(
                            segment.needed(floor, expiredThroughMillis),
                            endedAfter(segment, readFromSeqNo),
                            segment.mostElements(mapping()),
                            segment.readBufferBytes(),
                            segment.isOlder(),
                            reader -> archives.keep(segment, reader, floor, pinned)));
            // A conversion also holds a source's values, its shape, and what that spells.
            readBytes += segment.readBufferBytes() * (segment.isOlder() ? 4L : 1L);
            entries += segment.entries();
        }
        merges.keepOnly(known);
        long before = scheduler.finished();
        // Before Lucene has chosen a merge, since it could not close while that waited.
        try (Turns.Turn _ = mergeTurns.take(MergePlan.bytesToMerge(entries, readBytes))) {
            writer.maybeMerge();
        }
        return scheduler.finished() > before;
    }

    private static int endedAfter(Segment segment, long seqNo) {
        int[] later = {segment.endVersions().count()};
        segment.endVersions().forEachThrough(seqNo, (_, _) -> later[0]--);
        return later[0];
    }

    /** As {@link Merges#takeConverted}. */
    boolean takeConverted() {
        return merges.takeConverted();
    }

    boolean hasUncommittedChanges() {
        return writer.hasUncommittedChanges() || archives.hasUnlistedChanges();
    }

    /** As {@link Archives#sweep}. */
    void sweepArchives() throws IOException {
        List<String> listings = new ArrayList<>();
        for (IndexCommit commit : pins.getSnapshots()) {
            listings.add(CommitData.pinsIn(commit.getUserData()));
        }
        archives.sweep(listings);
    }

    /** Lucene calls {@code data} at the moment that it fixes which segments the commit holds. */
    void commit(Supplier<CommitData> data) throws IOException {
        writer.setLiveCommitData(() -> data.get().entries().iterator());
        writer.commit();
    }

    Shard.CommitFiles pin() throws IOException {
        IndexCommit commit = pins.snapshot();
        List<String> names = new ArrayList<>(commit.getFileNames());
        names.addAll(archives.filesIn(CommitData.pinsIn(commit.getUserData())));
        return Shard.CommitFiles.of(names, () -> unpin(commit));
    }

    private void unpin(IndexCommit commit) {
        try {
            pins.release(commit);
            writer.deleteUnusedFiles();
        } catch (IOException | AlreadyClosedException e) {
            LOG.debug("The files of an old commit stay until the shard next commits or opens", e);
        }
    }

    Optional<CorruptIndexException> damage() {
        return files.damage();
    }

    void verify() throws IOException {
        try (Shard.CommitFiles commit = pin()) {
            files.verify(commit.names());
        }
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(archives, writer, files);
    }
}
