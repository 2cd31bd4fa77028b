package io.cutline.shard.store;

import io.cutline.shard.codec.IdFinder;
import io.cutline.shard.column.PartColumns;
import io.cutline.shard.part.Memtable;
import io.cutline.shard.part.Newest;
import io.cutline.shard.part.Part;
import io.cutline.shard.part.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.util.BytesRef;

/**
 * The parts of a shard, oldest first, which last while {@code lucene} has a reference. Writes go to the last memtable.
 *
 * @param greatestId of all the segments. Where ids are counted up, none of those need be asked for a new one
 */
record View(
        DirectoryReader lucene,
        List<Segment> segments,
        List<Memtable> memtables,
        List<Part> parts,
        Optional<BytesRef> greatestId) {
    View(DirectoryReader lucene, List<Segment> segments, List<Memtable> memtables) {
        this(lucene, segments, memtables, partsOf(segments, memtables), greatestIdOf(segments));
    }

    private static List<Part> partsOf(List<Segment> segments, List<Memtable> memtables) {
        return Stream.<Part>concat(segments.stream(), memtables.stream()).toList();
    }

    private static Optional<BytesRef> greatestIdOf(List<Segment> segments) {
        BytesRef greatest = new BytesRef();
        for (Segment segment : segments) {
            Optional<BytesRef> own = segment.greatestId();
            if (own.isEmpty()) {
                return own;
            }
            greatest = IdFinder.isAbove(own.get(), greatest) ? own.get() : greatest;
        }
        return Optional.of(greatest);
    }

    /** For a reader at this number, which then keeps no memtable that has nothing for it. It shares the reference. */
    View through(long seqNo) {
        int needed = memtables.size();
        while (needed > 0 && memtables.get(needed - 1).rowsThrough(seqNo) == 0) {
            needed--;
        }
        if (needed == 0) {
            return withoutMemtables();
        }
        if (needed == memtables.size()) {
            return this;
        }
        List<Memtable> kept = List.copyOf(memtables.subList(0, needed));
        return new View(lucene, segments, kept, partsOf(segments, kept), greatestId);
    }

    /** It shares the reference. */
    View withoutMemtables() {
        return new View(lucene, segments, List.of(), List.copyOf(segments), greatestId);
    }

    Set<String> segmentNames() {
        return segments.stream().map(Segment::name).collect(Collectors.toSet());
    }

    List<PartColumns> segmentColumns() {
        return segments.stream().map(Segment::columns).toList();
    }

    List<Memtable> frozenMemtables() {
        return memtables.subList(0, memtables.size() - 1);
    }

    Memtable openMemtable() {
        return memtables.getLast();
    }

    /** The last write to an id, or null if there was none or it is a forgotten delete. */
    Newest newest(String id, Progress now) throws IOException {
        return switch (lastWriteTo(new BytesRef(id))) {
            case null -> null;
            // A lease can keep a deleted row for longer than its tombstone.
            case Newest.Row row -> row.part().endVersions().isVisible(row.row(), now.maxSeqNo()) ? row : null;
            case Newest.Tombstone tombstone ->
                tombstone.deletedAtMillis() > now.expiredThroughMillis() ? tombstone : null;
        };
    }

    /** A flush that makes several segments puts its tombstones in the last, so a later row can lie before one. */
    private Newest lastWriteTo(BytesRef id) throws IOException {
        Newest last = null;
        int oldest = greatestId.isPresent() && IdFinder.isAbove(id, greatestId.get()) ? segments.size() : 0;
        for (int place = parts.size() - 1; place >= oldest; place--) {
            Part part = parts.get(place);
            if (last != null
                    && part.rows() > 0
                    && part.seqNo(part.rows() - 1) < last.version().seqNo()) {
                break;
            }
            Newest found = part.newest(id);
            if (found != null
                    && (last == null || found.version().seqNo() > last.version().seqNo())) {
                last = found;
            }
            if (found instanceof Newest.Row) {
                break;
            }
        }
        return last;
    }

    void release() {
        try {
            lucene.decRef();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
