package io.cutline.shard.part;

import io.cutline.core.data.Column;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.ColumnSource;
import io.cutline.shard.column.PartColumns;
import io.cutline.shard.column.RowSet;
import java.io.IOException;
import java.util.Set;
import org.apache.lucene.util.BytesRef;

/** A run of a shard's rows, in rising order of sequence number. Any thread may read it, unless a method says otherwise. */
public abstract sealed class Part implements ColumnSource permits Segment, Tail {

    private final int shard;
    private final Supersessions supersessions = new Supersessions();
    private final Endings endings = new Endings(supersessions);
    private final PartColumns columns;

    Part(ColumnCache cache, int shard) {
        this.columns = new PartColumns(cache, this);
        this.shard = shard;
    }

    public abstract long seqNo(int row);

    /** How many rows have a number of at most {@code seqNo}. */
    public abstract int rowsThrough(long seqNo);

    /** Null if the part has never seen the id. Only under the shard's write lock. */
    public abstract Newest newest(BytesRef id) throws IOException;

    public abstract byte[] source(int row) throws IOException;

    /** Reads {@code _id}, {@code _source} or a text or keyword field for some rows, which rise, into {@code into} from {@code offset}. */
    public abstract void readText(String column, int[] rows, int count, Object[] into, int offset) throws IOException;

    /** Whether the column has an inverted index: {@code _id} by its whole value, or a text field by its words. */
    public abstract boolean hasTerms(String column);

    /** Adds the rows from {@code from} up to {@code to} that have any of the terms, in a column that {@link #hasTerms}. */
    public abstract void collectTerms(String column, Set<String> terms, int from, int to, RowSet into)
            throws IOException;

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
        return !column.equals(Column.SOURCE) && !hasTerms(column.name()) && loadField(column, rows, into);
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
