package io.cutline.shard.part;

import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.shard.Shard;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.RowSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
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
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.BytesRef;

/** The newest writes of a shard, in memory and readable at once. One thread appends, under the shard's write lock. */
public final class Memtable extends Part {
    private static final int BYTES_PER_ENTRY = 80;

    /** A few documents of this size can take seconds to flush. */
    private static final int WIDE_BYTES = 2 * Shard.WIDE_SOURCE_BYTES;

    /** A row's number, or the complement of a place in {@code tombstones}. */
    private final IdTable newest = new IdTable(entry -> entry(entry).idBytes());

    /** Packed as documents whose one value is the time of deletion. */
    private final List<Document> tombstones = new ArrayList<>();

    private final Map<String, MemtableTerms> terms = new ConcurrentHashMap<>();
    private volatile Document[] documents = new Document[16];
    private volatile int rows;
    private volatile Mapping mapping = Mapping.EMPTY;
    /** Without the indices of terms, which keep their own count. */
    private volatile long bytes;

    private volatile long wideBytes;
    private volatile BooleanSupplier overdue = () -> false;

    public Memtable(ColumnCache cache, int shard, MappingHistory history) {
        super(cache, shard, history);
    }

    public void add(Document document, Mapping writtenUnder) {
        int row = rows;
        if (writtenUnder.fields().size() > mapping.fields().size()) {
            mapping = writtenUnder;
        }
        if (row == documents.length) {
            documents = Arrays.copyOf(documents, 2 * row);
        }
        documents[row] = document;
        rows = row + 1;
        enter(document, row);
    }

    public void add(Newest.Tombstone tombstone) {
        Object[] deletedAt = {tombstone.deletedAtMillis()};
        tombstones.add(new Document(tombstone.id(), tombstone.version(), BytesRef.EMPTY_BYTES, deletedAt));
        enter(tombstones.getLast(), ~(tombstones.size() - 1));
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread appends.
    private void enter(Document document, int entry) {
        newest.put(document.idBytes(), entry);
        bytes += BYTES_PER_ENTRY + document.sizeInBytes();
        if (document.sizeInBytes() > WIDE_BYTES) {
            wideBytes += document.sizeInBytes();
        }
    }

    private Document entry(int entry) {
        return entry >= 0 ? documents[entry] : tombstones.get(~entry);
    }

    /** The first that have not expired, from a sequence number on. Only under the shard's write lock. */
    public List<Newest.Tombstone> tombstones(long fromSeqNo, long expiredThroughMillis, int most) {
        return tombstones.stream()
                .dropWhile(each -> each.version().seqNo() < fromSeqNo)
                .map(Memtable::unpack)
                .filter(each -> each.deletedAtMillis() > expiredThroughMillis)
                .limit(most)
                .toList();
    }

    private static Newest.Tombstone unpack(Document tombstone) {
        return new Newest.Tombstone(tombstone.version(), tombstone.id(), (Long) tombstone.value(0));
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
        LongSummaryStatistics each = Arrays.stream(documents, 0, rows)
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
                .filter(position -> Arrays.stream(documents, 0, rows).anyMatch(row -> row.hasValue(position)))
                .mapToObj(position -> mapping.fields().get(position).name());
    }

    /**
     * The rows and then the tombstones, in the order that a segment keeps. Only once appends have stopped.
     *
     * @param columns false to leave the rows' values in their sources
     * @param floorSeqNo rows that were superseded by then are left out
     */
    public Iterator<List<IndexableField>> toLucene(Crowding crowding, boolean columns, long floorSeqNo) {
        Stream<Newest.Tombstone> standing = IntStream.range(0, tombstones.size())
                .filter(i -> newest.get(tombstones.get(i).idBytes()) == ~i)
                .mapToObj(i -> unpack(tombstones.get(i)));
        SegmentLayout layout = layout();
        return Stream.concat(
                        IntStream.range(0, rows)
                                .filter(row -> endVersions().isVisible(row, floorSeqNo))
                                .mapToObj(this::entry)
                                .map(row -> columns ? layout.fields(row, crowding) : layout.sourceOnly(row, crowding)),
                        standing.map(tombstone -> layout.fields(tombstone, crowding)))
                .iterator();
    }

    private SegmentLayout layout() {
        return new SegmentLayout(mapping, history);
    }

    @Override
    public int rows() {
        return rows;
    }

    @Override
    public boolean isSealed() {
        return false;
    }

    @Override
    public long seqNo(int row) {
        return documents[row].seqNo();
    }

    @Override
    public Codes seqNos() {
        int count = rows;
        Codes.Builder numbers = new Codes.Builder(count, null);
        for (int row = 0; row < count; row++) {
            numbers.add(seqNo(row));
        }
        return numbers.pack();
    }

    @Override
    public int rowsThrough(long seqNo) {
        int high = rows;
        if (high == 0 || seqNo < seqNo(0)) {
            return 0;
        }
        // Readers are seldom far behind, so look back in growing steps before bisecting.
        int low = high - 1;
        for (int step = 1; seqNo(low) > seqNo; step *= 2) {
            high = low;
            low = Math.max(0, low - step);
        }
        while (low + 1 < high) {
            int middle = (low + high) >>> 1;
            if (seqNo(middle) <= seqNo) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return high;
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
        return row -> BytesRef.deepCopyOf(documents[row].source()).bytes;
    }

    @Override
    int readStoredText(String column, int[] picked, int count, Object[] into, int offset, IntPredicate admits) {
        IntFunction<Object> values = values(column);
        int cell = cellOf(column);
        for (int i = 0; i < count; i++) {
            if (!admits.test(documents[picked[i]].sizeOfCell(cell))) {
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
        IntFunction<Object> values = values(column.name());
        for (int row = into.size(); row < size; row++) {
            if (!into.addValue(values.apply(row))) {
                return false;
            }
        }
        return true;
    }

    /** The column's value by row, for the rows there are now. */
    private IntFunction<Object> values(String column) {
        Document[] known = documents;
        if (column.equals(Column.SOURCE.name())) {
            return row -> known[row].sourceText();
        }
        int position = Document.position(mapping, column);
        return isId(column) ? row -> known[row].id() : row -> known[row].value(position);
    }

    private static boolean isId(String column) {
        return column.equals(Column.ID.name());
    }
}
