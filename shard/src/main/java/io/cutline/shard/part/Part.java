package io.cutline.shard.part;

import io.cutline.core.data.Column;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.ColumnSource;
import io.cutline.shard.column.PartColumns;
import io.cutline.shard.column.RowSet;
import io.cutline.shard.document.DocumentParser;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.apache.lucene.util.BytesRef;

/** A run of a shard's rows, in rising order of sequence number. Any thread may read it, unless a method says otherwise. */
public abstract sealed class Part implements ColumnSource permits Segment, Tail {

    private final int shard;
    private final Supersessions supersessions = new Supersessions();
    private final Endings endings = new Endings(supersessions);
    private final PartColumns columns;

    private final MappingHistory history;

    /** Gives the sources of rows that rise. For one thread. */
    interface Sources {
        byte[] of(int row) throws IOException;
    }

    Part(ColumnCache cache, int shard, MappingHistory history) {
        this.history = history;
        this.columns = new PartColumns(cache, this);
        this.shard = shard;
    }

    public abstract long seqNo(int row);

    /** How many rows have a number of at most {@code seqNo}. */
    public abstract int rowsThrough(long seqNo);

    /** Null if the part has never seen the id. Only under the shard's write lock. */
    public abstract Newest newest(BytesRef id) throws IOException;

    public final byte[] source(int row) throws IOException {
        return sources().of(row);
    }

    abstract Sources sources() throws IOException;

    /** How many rows, from the first, were written before the column was mapped, and so have it only in their sources. */
    public final int rowsBefore(Column column) {
        if (Column.HIDDEN.contains(column)) {
            return 0;
        }
        OptionalLong first = history.firstSeqNo(column.name());
        if (first.isEmpty()) {
            return rows();
        }
        return first.getAsLong() == 0 ? 0 : rowsThrough(first.getAsLong() - 1);
    }

    /** Reads {@code _id}, {@code _source} or a text or keyword field for some rows, which rise, into {@code into} from {@code offset}. */
    public final void readText(Column column, int[] rows, int count, Object[] into, int offset) throws IOException {
        readStoredText(column.name(), rows, count, into, offset);
        int earlier = rowsBefore(column);
        if (count > 0 && rows[0] < earlier) {
            Function<byte[], Object> reader = DocumentParser.readerOf(column);
            Sources sources = sources();
            for (int i = 0; i < count && rows[i] < earlier; i++) {
                into[offset + i] = reader.apply(sources.of(rows[i]));
            }
        }
    }

    abstract void readStoredText(String column, int[] rows, int count, Object[] into, int offset) throws IOException;

    /** Whether the column has an inverted index: {@code _id} by its whole value, or a text field by its words. It
     * lacks the {@link #rowsBefore} the field. */
    public abstract boolean hasTerms(String column);

    /** Adds the rows from {@code from} up to {@code to} that have any of the terms, in a column that {@link #hasTerms}. */
    public abstract void collectTerms(String column, Set<String> terms, int from, int to, RowSet into)
            throws IOException;

    /** As {@link #load}, for rows that were parsed for the field. */
    abstract boolean loadField(Column column, int rows, Codes.Builder into) throws IOException;

    @Override
    public final boolean load(Column column, int rows, Codes.Builder into) throws IOException {
        if (column.equals(Column.SEQ_NO) || column.equals(Column.SHARD)) {
            boolean seqNo = column.equals(Column.SEQ_NO);
            for (int row = into.size(); row < rows; row++) {
                into.add(seqNo ? seqNo(row) : shard);
            }
            return true;
        }
        if (column.equals(Column.SOURCE) || column.fullText() || hasTerms(column.name())) {
            return false;
        }
        return loadFromSources(column, Math.min(rows, rowsBefore(column)), into) && loadField(column, rows, into);
    }

    private boolean loadFromSources(Column column, int rows, Codes.Builder into) throws IOException {
        if (into.size() < rows) {
            Function<byte[], Object> reader = DocumentParser.readerOf(column);
            Sources sources = sources();
            for (int row = into.size(); row < rows; row++) {
                if (!into.addValue(reader.apply(sources.of(row)))) {
                    return false;
                }
            }
        }
        return true;
    }

    public final Supersessions supersessions() {
        return supersessions;
    }

    public final Endings endings() {
        return endings;
    }

    public final PartColumns columns() {
        return columns;
    }
}
