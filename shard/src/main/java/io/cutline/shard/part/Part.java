package io.cutline.shard.part;

import io.cutline.core.data.Column;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.memory.Turns;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.ColumnSource;
import io.cutline.shard.column.PartColumns;
import io.cutline.shard.column.RowSet;
import io.cutline.shard.column.RowValues;
import io.cutline.shard.document.DocumentParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BytesRef;

/** A run of a shard's rows, in rising order of sequence number. Any thread may read it, unless a method says otherwise. */
public abstract sealed class Part implements ColumnSource permits Segment, Memtable, ElementPart {
    /** If all of a source is the one value, and is not Latin-1. */
    private static final long MEMORY_PER_PARSED_BYTE = 8;

    private static final int READ_BYTES_PER_TURN = 64 << 10;

    private final int shard;
    private final EndVersions endVersions = new EndVersions();
    private final EndVersionLog endings = new EndVersionLog(endVersions);
    private final PartColumns columns;
    final ColumnCache cache;

    /** By the name of a nested field of its rows. */
    private final Map<String, ElementPart> elements = new ConcurrentHashMap<>();

    private final Map<Column, MisfitRows> misfits = new ConcurrentHashMap<>();

    final MappingHistory history;

    /** Gives the sources of rows that rise. For one thread. */
    interface Sources {
        byte[] of(int row) throws IOException;
    }

    Part(ColumnCache cache, int shard, MappingHistory history) {
        this.history = history;
        this.columns = new PartColumns(cache, this);
        this.cache = cache;
        this.shard = shard;
    }

    Part(Part like) {
        this(like.cache, like.shard, like.history);
    }

    /** The rows of a nested table that these documents hold, for a reader at this number. They are one part unless they are very many. */
    public final List<ElementPart> elements(List<String> nesting, long seqNo) {
        try {
            List<ElementPart> pieces = allElements(nesting).pieces();
            for (ElementPart piece : pieces) {
                piece.follow(seqNo);
            }
            return pieces;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ElementPart allElements(List<String> nesting) throws IOException {
        Part holders = nesting.size() == 1 ? this : allElements(nesting.subList(0, nesting.size() - 1));
        ElementPart part = holders.elements.computeIfAbsent(nesting.getLast(), _ -> new ElementPart(holders, nesting));
        part.follow(-1);
        return part;
    }

    @Override
    public final List<PartColumns> columnsOf(List<String> nesting) {
        return nesting.isEmpty()
                ? List.of(columns)
                : elements(nesting, -1).stream().map(Part::columns).toList();
    }

    public abstract long seqNo(int row);

    /** The numbers of the rows so far. */
    public abstract Codes seqNos();

    /** How many rows have a number of at most {@code seqNo}. */
    public abstract int rowsThrough(long seqNo);

    /** Null if the part has never seen the id. Only under the shard's write lock. */
    public abstract Newest newest(BytesRef id) throws IOException;

    /** @param reads bound the buffers of all who read at once, since even a narrow source may take a wide one */
    public final byte[] source(int row, Turns reads) throws IOException {
        try (Turns.Turn _ = reads.take(2L * readBufferBytes())) {
            return sources().of(row);
        }
    }

    /** The length of each {@link #source}, for rows that rise. */
    public final int[] sourceLengths(int[] rows, Turns reads) throws IOException {
        int[] lengths = new int[rows.length];
        readSources(rows, reads, READ_BYTES_PER_TURN, (place, source) -> {
            lengths[place] = source.length;
            return true;
        });
        return lengths;
    }

    /** Takes sources one by one, and says whether to go on. It must wait for nothing. */
    public interface SourceSink {
        boolean accept(int place, byte[] source);
    }

    /** Hands on each {@link #source} with its place among these rows, which rise. False once the sink has said so. */
    final boolean readSources(int[] rows, Turns reads, int bytesPerTurn, SourceSink sink) throws IOException {
        int done = 0;
        while (done < rows.length) {
            try (Turns.Turn _ = reads.take(3L * readBufferBytes())) {
                Sources sources = sources();
                for (long bytes = 0; done < rows.length && bytes < bytesPerTurn; done++) {
                    byte[] source = sources.of(rows[done]);
                    if (!sink.accept(done, source)) {
                        return false;
                    }
                    bytes += source.length;
                }
            }
        }
        return true;
    }

    /** What is allocated to read any of its sources, beside the copy. */
    public abstract int readBufferBytes();

    abstract Sources sources() throws IOException;

    /** Sources that give the same value for this column. Other values may be left out. */
    Sources sourcesFor(Column column) throws IOException {
        return sources();
    }

    /** How many rows there are up to the last that was stored with no columns at all. */
    abstract int rowsThroughLastSourceOnly();

    /** How many rows, from the first, may have the column only in their sources: all for an array, or those written before it was mapped. */
    public int rowsBefore(Column column) {
        if (Column.HIDDEN.contains(column)) {
            return 0;
        }
        OptionalLong first = history.firstSeqNo(column);
        if (first.isEmpty()) {
            return rows();
        }
        return Math.max(rowsThroughLastSourceOnly(), first.getAsLong() == 0 ? 0 : rowsThrough(first.getAsLong() - 1));
    }

    /** As {@link RowValues#readText}, for {@code _id}, {@code _source} or a text, keyword or array field, and rows that rise. */
    public int readText(Column column, int[] rows, int count, Object[] into, int offset, IntPredicate admits)
            throws IOException {
        if (count == 0) {
            return 0;
        }
        int earlier = rowsBefore(column);
        if (rows[0] >= earlier) {
            return readStoredText(column.name(), rows, count, into, offset, admits);
        }
        Function<byte[], Object> reader = DocumentParser.readerOf(column);
        Sources sources = sourcesFor(column);
        int read = 0;
        for (; read < count && rows[read] < earlier; read++) {
            // The value cannot be longer than its source.
            byte[] source = sources.of(rows[read]);
            if (!admits.test(source.length)) {
                return read;
            }
            into[offset + read] = parse(rows[read], source, reader);
            if (into[offset + read] instanceof SqlArray array) {
                // Short elements take far more than their text. The row is kept even if it fills the batch.
                var _ = admits.test(
                        (int) Math.min(Integer.MAX_VALUE, array.elements().sizeInBytes() / 2));
            }
        }
        // What is stored under the name may be of another type.
        if (read == count) {
            return read;
        }
        return read
                + readStoredText(
                        column.name(),
                        Arrays.copyOfRange(rows, read, count),
                        count - read,
                        into,
                        offset + read,
                        admits);
    }

    final MisfitRows misfitsOf(Column column) {
        return misfits.computeIfAbsent(column, _ -> new MisfitRows(this, column));
    }

    /** Reads a row's source as its write did, within the node's memory for parsing. */
    final <T> T parse(int row, byte[] source, Function<byte[], T> reader) {
        try (Turns.Turn _ = cache.parsing().take(MEMORY_PER_PARSED_BYTE * source.length)) {
            return history.zonesAt(seqNo(row)).call(() -> reader.apply(source));
        }
    }

    abstract int readStoredText(String column, int[] rows, int count, Object[] into, int offset, IntPredicate admits)
            throws IOException;

    /** Whether the column has an inverted index: {@code _id} by its whole value, or a text field by its words. It
     * lacks the {@link #rowsBefore} the field. */
    public abstract boolean hasTerms(String column);

    /** Adds the rows from {@code from} up to {@code to} that have any of the terms, in a column that {@link #hasTerms}. */
    public abstract void collectTerms(String column, Set<String> terms, int from, int to, RowSet into)
            throws IOException;

    /** As {@link #load}, for {@link Column#VERSION}. */
    abstract void loadVersions(int rows, Codes.Builder into) throws IOException;

    /** As {@link #load}, for rows that were parsed for the field. */
    abstract boolean loadField(Column column, int rows, Codes.Builder into) throws IOException;

    @Override
    public boolean load(Column column, int rows, Codes.Builder into) throws IOException {
        if (column.equals(Column.SEQ_NO) || column.equals(Column.SHARD)) {
            boolean seqNo = column.equals(Column.SEQ_NO);
            for (int row = into.size(); row < rows; row++) {
                into.add(seqNo ? seqNo(row) : shard);
            }
            return true;
        }
        if (column.equals(Column.VERSION)) {
            loadVersions(rows, into);
            return true;
        }
        if (column.equals(Column.SOURCE)
                || column.fullText()
                || column.type().isArray()
                || (column.type() == Type.TEXT && hasTerms(column.name()))) {
            return false;
        }
        int earlier = Math.min(rows, rowsBefore(column));
        return loadFromSources(column, earlier, into) && (earlier == rows || loadField(column, rows, into));
    }

    private boolean loadFromSources(Column column, int rows, Codes.Builder into) throws IOException {
        if (into.size() < rows) {
            Function<byte[], Object> reader = DocumentParser.readerOf(column);
            Sources sources = sourcesFor(column);
            for (int row = into.size(); row < rows; row++) {
                if (!into.addValue(parse(row, sources.of(row), reader))) {
                    return false;
                }
            }
        }
        return true;
    }

    public final EndVersions endVersions() {
        return endVersions;
    }

    public final EndVersionLog endings() {
        return endings;
    }

    public final PartColumns columns() {
        return columns;
    }
}
