package io.cutline.shard.part;

import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.shard.Shard;
import io.cutline.shard.Version;
import io.cutline.shard.codec.EntrySink;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.RowSet;
import io.cutline.shard.document.Cells;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;

/** The newest writes of a shard, in memory and readable at once. One thread appends, under the shard's write lock. */
public final class Memtable extends Part {

    /** For its number, its place and its slot among the ids. */
    private static final long BYTES_PER_ENTRY = 48;

    /** An element has a row in each column that is read, however short it is. This also bounds those of a flushed segment. */
    private static final long BYTES_PER_ELEMENT = 8;

    /** A few documents of this size can take seconds to flush. */
    private static final int WIDE_BYTES = 2 * Shard.WIDE_SOURCE_BYTES;

    /** A row's number, or the complement of a place in {@code tombstones}. */
    private final IdTable newest = new IdTable(entry -> entry(entry).idBytes());

    /** Packed as documents whose one value is the time of deletion. */
    private final DocumentPages tombstones = new DocumentPages();

    private final Map<String, MemtableTerms> terms = new ConcurrentHashMap<>();
    private final DocumentPages documents = new DocumentPages();
    private volatile Mapping mapping = Mapping.EMPTY;
    /** Without the indices of terms, which keep their own count. */
    private volatile long bytes;

    private boolean hasNested;
    private long elementBytes;
    private volatile long wideBytes;
    private volatile BooleanSupplier overdue = () -> false;

    public Memtable(ColumnCache cache, int shard, MappingHistory history) {
        super(cache, shard, history);
    }

    public void add(BytesRef id, Version version, Cells cells, Mapping writtenUnder) {
        if (writtenUnder.fields().size() > mapping.fields().size()) {
            mapping = writtenUnder;
            hasNested = !ElementCount.nestedIn(mapping).isEmpty();
        }
        elementBytes += hasNested ? BYTES_PER_ELEMENT * mostElementsIn(cells.source()) : 0;
        Document document = documents.add(id, version, cells);
        long grownBytes = enter(id, documents.size() - 1);
        if (document.sizeInBytes() > WIDE_BYTES) {
            wideBytes = wideBytes() + grownBytes;
        }
    }

    /** Each begins with a brace, at whatever depth. */
    private static int mostElementsIn(byte[] source) {
        int braces = 0;
        for (byte each : source) {
            braces += each == '{' ? 1 : 0;
        }
        return braces - 1;
    }

    public void addTombstone(BytesRef id, Version version, long deletedAtMillis) {
        tombstones.add(id, version, Cells.of(BytesRef.EMPTY_BYTES, new Object[] {deletedAtMillis}));
        enter(id, ~(tombstones.size() - 1));
    }

    /** Says by how much the memtable has grown. */
    private long enter(BytesRef id, int entry) {
        newest.put(id, entry);
        long before = bytes;
        bytes = documents.bytes()
                + elementBytes
                + tombstones.bytes()
                + BYTES_PER_ENTRY * (documents.size() + tombstones.size());
        return bytes - before;
    }

    private Document entry(int entry) {
        return entry >= 0 ? documents.get(entry) : tombstones.get(~entry);
    }

    private Stream<Document> documents() {
        return IntStream.range(0, rows()).mapToObj(documents::get);
    }

    /** The first that have not expired, from a sequence number on. Only under the shard's write lock. */
    public List<Newest.Tombstone> tombstones(long fromSeqNo, long expiredThroughMillis, int most) {
        return IntStream.range(tombstones.countThrough(Math.max(fromSeqNo, 0) - 1), tombstones.size())
                .mapToObj(i -> unpack(tombstones.get(i)))
                .filter(each -> each.deletedAtMillis() > expiredThroughMillis)
                .limit(most)
                .toList();
    }

    private static Newest.Tombstone unpack(Document tombstone) {
        return new Newest.Tombstone(tombstone.version(), tombstone.id(), tombstone.code(0));
    }

    /** The longest that any of its rows was written under. */
    public Mapping mapping() {
        return mapping;
    }

    public boolean hasWideDocument() {
        return wideBytes > 0;
    }

    /** The part of {@link #bytes} that wide documents take. */
    public long wideBytes() {
        return wideBytes;
    }

    /** About how much heap the writes take. 0 only if there is none. */
    public long bytes() {
        long all = bytes;
        for (MemtableTerms index : terms.values()) {
            all += index.bytes();
        }
        return all;
    }

    /** Once it has been flushed, says from when its readers should let go of it. */
    public void fallDueWhen(BooleanSupplier condition) {
        overdue = condition;
    }

    boolean isOverdue() {
        return overdue.getAsBoolean();
    }

    /**
     * About the most that Lucene takes for it. Only once appends have stopped.
     *
     * @param bufferBytes at which Lucene ends a segment
     * @param wordBytes at which no more of a document's words are indexed
     */
    public long bytesToFlush(long bufferBytes, long wordBytes) {
        SegmentLayout layout = layout();
        LongSummaryStatistics each = documents()
                .mapToLong(document -> layout.bufferedBytes(document, wordBytes))
                .summaryStatistics();
        return layout.bytesOfWriters() + Math.min(bytes + each.getSum(), bufferBytes + Math.max(0, each.getMax()));
    }

    public Stream<String> mappedFields() {
        return mapping.fields().stream().map(Mapping.Field::name);
    }

    /** Those for which some row has a value. Only once appends have stopped. */
    public Stream<String> fieldsInUse() {
        return IntStream.range(0, mapping.fields().size())
                .filter(position -> documents().anyMatch(row -> row.hasValue(position)))
                .mapToObj(position -> mapping.fields().get(position).name());
    }

    /**
     * The rows and then the tombstones, in the order that a segment keeps. Only once appends have stopped.
     *
     * @param columns false to leave the rows' values in their sources
     * @param floorSeqNo rows and tombstones that were superseded by then are left out
     */
    public Entries entries(Crowding crowding, boolean columns, long floorSeqNo) {
        return new Entries(crowding, columns, floorSeqNo);
    }

    /** For one thread. */
    public final class Entries {
        private final SegmentLayout layout = layout();
        private final Crowding crowding;
        private final boolean columns;
        private final long floorSeqNo;
        private int row;
        private int tombstone;

        private Entries(Crowding crowding, boolean columns, long floorSeqNo) {
            this.crowding = crowding;
            this.columns = columns;
            this.floorSeqNo = floorSeqNo;
            passOverDropped();
        }

        public boolean hasNext() {
            return row < rows() || tombstone < tombstones.size();
        }

        public void addNextTo(EntrySink sink) throws IOException {
            if (row == rows()) {
                layout.addTombstone(tombstones.get(tombstone++), sink);
            } else if (columns) {
                layout.add(documents.get(row++), crowding, sink);
            } else {
                layout.addSourceOnly(documents.get(row++), sink);
            }
            passOverDropped();
        }

        private void passOverDropped() {
            while (row < rows() && !endVersions().isVisible(row, floorSeqNo)) {
                row++;
            }
            while (row == rows() && tombstone < tombstones.size() && !mayStandFrom(floorSeqNo, tombstone)) {
                tombstone++;
            }
        }
    }

    /** A copy that is rewound needs a tombstone that has been overwritten since. */
    private boolean mayStandFrom(long floorSeqNo, int tombstone) {
        int last = newest.get(tombstones.get(tombstone).idBytes());
        return last == ~tombstone || entry(last).seqNo() > floorSeqNo;
    }

    private SegmentLayout layout() {
        return new SegmentLayout(mapping, history);
    }

    @Override
    public int rows() {
        return documents.size();
    }

    @Override
    public boolean isSealed() {
        return false;
    }

    @Override
    public long seqNo(int row) {
        return documents.seqNo(row);
    }

    @Override
    public Codes seqNos() {
        int count = rows();
        Codes.Builder numbers = new Codes.Builder(count, null);
        for (int row = 0; row < count; row++) {
            numbers.add(seqNo(row));
        }
        return numbers.pack();
    }

    @Override
    public int rowsThrough(long seqNo) {
        return documents.countThrough(seqNo);
    }

    @Override
    public Newest newest(BytesRef id) {
        int entry = newest.get(id);
        if (entry == IdTable.NONE) {
            return null;
        }
        return entry >= 0 ? new Newest.Row(entry(entry).version(), this, entry) : unpack(entry(entry));
    }

    @Override
    int rowsThroughLastSourceOnly() {
        return 0;
    }

    @Override
    public int readBufferBytes() {
        return 0;
    }

    @Override
    Sources sources() {
        return row -> BytesRef.deepCopyOf(documents.get(row).source()).bytes;
    }

    @Override
    int readStoredText(String column, int[] picked, int count, Object[] into, int offset, IntPredicate admits) {
        IntFunction<Object> values = values(column);
        int cell = cellOf(column);
        for (int i = 0; i < count; i++) {
            if (!admits.test(documents.get(picked[i]).sizeOfCell(cell))) {
                return i;
            }
            into[offset + i] = values.apply(picked[i]);
        }
        return count;
    }

    private int cellOf(String column) {
        if (column.equals(Column.SOURCE.name())) {
            return Document.SOURCE;
        }
        return isId(column) ? Document.ID : Document.cellOf(Document.position(mapping, column));
    }

    @Override
    public boolean hasTerms(String column) {
        Mapping known = mapping;
        int position = Document.position(known, column);
        return isId(column)
                || (position >= 0 && known.fields().get(position).type().isFullText());
    }

    @Override
    public void collectTerms(String column, Set<String> wanted, int from, int to, RowSet into) {
        terms.computeIfAbsent(column, _ -> new MemtableTerms(!isId(column)))
                .collect(values(column), wanted, from, to, into);
    }

    @Override
    void loadVersions(int count, Codes.Builder into) {
        for (int row = into.size(); row < count; row++) {
            into.add(entry(row).version().number());
        }
    }

    @Override
    boolean loadField(Column column, int size, Codes.Builder into) {
        int position = Document.position(mapping, column.name());
        for (int row = into.size(); row < size; row++) {
            Document document = documents.get(row);
            if (!document.hasValue(position)) {
                into.addNull();
            } else if (!document.isText(position)) {
                into.add(document.code(position));
            } else if (!into.addValue(document.value(position))) {
                return false;
            }
        }
        return true;
    }

    /** The column's value by row, for the rows there are now. */
    private IntFunction<Object> values(String column) {

        if (column.equals(Column.SOURCE.name())) {
            return row -> documents.get(row).sourceText();
        }
        int position = Document.position(mapping, column);
        return isId(column)
                ? row -> documents.get(row).id()
                : row -> documents.get(row).value(position);
    }

    private static boolean isId(String column) {
        return column.equals(Column.ID.name());
    }
}
