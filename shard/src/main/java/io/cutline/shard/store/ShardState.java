package io.cutline.shard.store;

import io.cutline.core.data.Mapping;
import io.cutline.core.expr.value.PinnedZones;
import io.cutline.core.expr.value.ZoneEdition;
import io.cutline.core.memory.Turns;
import io.cutline.shard.DeletedId;
import io.cutline.shard.Lookup;
import io.cutline.shard.Shard;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.PartColumns;
import io.cutline.shard.document.DocumentParser;
import io.cutline.shard.part.MappingHistory;
import io.cutline.shard.part.Memtable;
import io.cutline.shard.part.Newest;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.RowZones;
import io.cutline.shard.part.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import org.apache.lucene.index.DirectoryReader;

/**
 * What a shard holds now. Writes, look-ups and changes of view take its lock, which is never held while writing to disk,
 * though an update of a wide document waits under it for its turn.
 * Opening a reader takes no lock.
 */
final class ShardState {
    private final int shard;
    private final ColumnCache cache;
    private final Turns reads;
    private final MappingHistory history;

    /** Null until the first entry. */
    private DocumentParser parser;

    /** The caller's own, which is quick to compare with its next. The parser's is only equal to it. */
    private Mapping lastMapping;

    private volatile View view;
    private volatile Progress progress;
    private volatile long lastWideBytes;
    private final AtomicLong rewrittenBytes = new AtomicLong();
    private volatile boolean closed;

    /** Memtables that take no more writes, and where the shard stood after the last of them. */
    record Frozen(List<Memtable> memtables, Progress progress) {}

    ShardState(
            int shard,
            SharedResources workshop,
            MappingHistory history,
            DirectoryReader lucene,
            List<Segment> segments,
            Progress progress) {
        this.shard = shard;
        this.cache = workshop.cache();
        this.reads = workshop.reads();
        this.history = history;
        history.noteKinds(lucene);
        this.view = new View(lucene, segments, List.of(new Memtable(cache, shard, history)));
        this.progress = progress;
    }

    Progress progress() {
        return progress;
    }

    MemtableMemory.Held held() {
        long bytes = 0;
        long wideBytes = 0;
        for (Memtable memtable : view.memtables()) {
            // In this order, so that a write in between cannot make the part larger than the whole.
            wideBytes += memtable.wideBytes();
            bytes += memtable.bytes();
        }
        return new MemtableMemory.Held(bytes, wideBytes);
    }

    /** Their files may close at any time. */
    List<Segment> segments() {
        return view.segments();
    }

    List<PartColumns> segmentColumns() {
        return view.segmentColumns();
    }

    long rewrittenBytes() {
        return rewrittenBytes.get();
    }

    /** What the last entry added in wide documents. */
    long lastWideBytes() {
        return lastWideBytes;
    }

    synchronized List<WriteResult> apply(Shard.Stamp stamp, Mapping mapping, List<Write> writes, Turns.Turn turn)
            throws IOException {
        requireOpen();
        if (!mapping.equals(lastMapping)) {
            parser = DocumentParser.sharedFor(mapping);
            history.change(parser.mapping(), progress.maxSeqNo() + 1);
        }
        lastMapping = mapping;
        if (stamp.zones() == ZoneEdition.SHIPPED && writes.stream().anyMatch(Write::needsShippedZones)) {
            history.shipZonesFrom(progress.maxSeqNo() + 1);
        }
        for (Write write : writes) {
            if (write instanceof Write.PinZones(String rules)) {
                history.pinZones(PinnedZones.decode(rules));
            }
        }
        RowZones zones = history.zonesAt(progress.maxSeqNo() + 1);
        if (zones.goByThisJdk()
                && writes.stream().anyMatch(write -> !write.sources().isEmpty())) {
            history.doubtDates();
        }
        EntryApplier applier = new EntryApplier(view, parser, zones, progress, stamp, turn, reads);
        long wideBefore = view.openMemtable().wideBytes();
        List<WriteResult> results = new ArrayList<>(writes.size());
        try {
            for (Write write : writes) {
                results.add(applier.apply(write));
            }
        } finally {
            // Half an entry must never be read or committed.
            if (results.size() < writes.size()) {
                close();
            }
        }
        progress = applier.progress();
        rewrittenBytes.addAndGet(applier.rewrittenBytes());
        lastWideBytes = view.openMemtable().wideBytes() - wideBefore;
        return results;
    }

    synchronized Lookup get(String id) throws IOException {
        requireOpen();
        return switch (view.newest(id, progress)) {
            case null -> new Lookup.Missing();
            case Newest.Row row -> new Lookup.Found(row.version(), row.part().source(row.row(), reads));
            case Newest.Tombstone tombstone -> new Lookup.Deleted(tombstone.version());
        };
    }

    /** @param then where the shard stood when they were looked for */
    record Tombstones(List<Newest.Tombstone> found, Progress then) {}

    /** The first that writers still see, from a sequence number on. */
    List<DeletedId> tombstones(long fromSeqNo, int most) throws IOException {
        return tombstones(fromSeqNo, most, Progress::expiredThroughMillis).found().stream()
                .map(each -> new DeletedId(each.id(), each.version()))
                .toList();
    }

    /** The same, with those that only feeds keep. */
    Tombstones keptTombstones(long fromSeqNo, int most) throws IOException {
        return tombstones(fromSeqNo, most, then -> then.keptDeletes().droppedThroughMillis());
    }

    private Tombstones tombstones(long fromSeqNo, int most, ToLongFunction<Progress> goneThroughMillis)
            throws IOException {
        View held;
        Progress then;
        long gone;
        List<Newest.Tombstone> recent = new ArrayList<>();
        synchronized (this) {
            requireOpen();
            held = acquire().orElseThrow();
            then = progress;
            gone = goneThroughMillis.applyAsLong(then);
            held.memtables().forEach(each -> recent.addAll(each.tombstones(fromSeqNo, gone, most)));
        }
        try {
            List<Newest.Tombstone> found = new ArrayList<>();
            for (int i = 0; i < held.segments().size() && found.size() < most; i++) {
                found.addAll(held.segments().get(i).tombstones(fromSeqNo, gone, most));
            }
            found.addAll(recent);
            return new Tombstones(found.subList(0, Math.min(most, found.size())), then);
        } finally {
            held.release();
        }
    }

    boolean isCurrent(View candidate) {
        return candidate.lucene().equals(view.lucene());
    }

    /** The current view, which the caller must release. Empty once the shard is closed. */
    Optional<View> acquire() {
        while (!closed) {
            View current = view;
            if (current.lucene().tryIncRef()) {
                return Optional.of(current);
            }
        }
        return Optional.empty();
    }

    synchronized Frozen freeze() throws IOException {
        requireOpen();
        if (view.openMemtable().bytes() > 0) {
            List<Memtable> memtables = new ArrayList<>(view.memtables());
            memtables.add(new Memtable(cache, shard, history));
            view = new View(view.lucene(), view.segments(), List.copyOf(memtables));
        }
        return new Frozen(view.frozenMemtables(), progress);
    }

    /**
     * Serves these segments in place of the old ones and the frozen memtables. Readers of the old view miss later
     * end versions, which are all above their numbers.
     *
     * @return the old view, for the caller to release
     */
    synchronized View publish(DirectoryReader lucene, List<Segment> segments) throws IOException {
        requireOpen();
        View old = view;
        View next = new View(lucene, segments, List.of(old.openMemtable()));
        List<Part> leaving = old.parts().stream()
                .filter(part -> !next.parts().contains(part))
                .toList();
        SideTable.carry(
                leaving,
                segments.stream()
                        .filter(segment -> !old.segments().contains(segment))
                        .toList());
        view = next;

        return old;
    }

    synchronized void close() {
        if (!closed) {
            closed = true;
            view.memtables().forEach(part -> part.columns().release());
            view.release();
        }
    }

    private void requireOpen() throws IOException {
        if (closed) {
            throw new IOException("shard " + shard + " is closed");
        }
    }
}
