package io.cutline.shard.part;

import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.shard.document.DocumentParser;
import java.lang.ref.WeakReference;
import org.apache.lucene.util.BytesRef;

/**
 * One write to a shard, linked to the next. The shard holds only the last, so a change lives while something still has to
 * follow it.
 */
public final class Change {
    /** In place of a sequence number, when a write ends no row. */
    public static final long NO_ROW = -1;

    private static final int WIDE_BYTES = 16 << 10;

    /** Stands for writes that were let go of before they were followed. */
    private static final Change LOST = through(NO_ROW);

    /** About what one takes besides its document. */
    private static final int OWN_BYTES = 80;

    private final long seqNo;
    private final long superseded;
    private final Document added;
    private final Mapping mapping;
    /** The size of the chain up to here. */
    private final long bytesThrough;

    private volatile Change next;

    /** Null unless this stands in for a change whose document is too wide to keep. */
    private WeakReference<Change> standsFor;

    private Change(long seqNo, long superseded, Document added, Mapping mapping, long bytesThrough) {
        this.seqNo = seqNo;
        this.superseded = superseded;
        this.added = added;
        this.mapping = mapping;
        this.bytesThrough = bytesThrough;
    }

    /** Stands for all that a shard held when it opened. */
    public static Change through(long seqNo) {
        return new Change(seqNo, NO_ROW, null, Mapping.EMPTY, 0);
    }

    /**
     * Links the write with the next number, and gives what to link the one after it to. {@code document} is null for a delete.
     * A wide one is not reachable from the result, or every shard would keep its last for as long as it is idle.
     */
    public Change then(long supersededSeqNo, Document document, Mapping writtenUnder) {
        long bytes = bytesThrough + OWN_BYTES + (document == null ? 0 : document.sizeInBytes());
        Change following = new Change(seqNo + 1, supersededSeqNo, document, writtenUnder, bytes);
        next = following;
        asFollowed().next = following;
        if (document == null || document.sizeInBytes() <= WIDE_BYTES) {
            return following;
        }
        Change standIn = new Change(following.seqNo, NO_ROW, null, Mapping.EMPTY, bytes);
        standIn.standsFor = new WeakReference<>(following);
        return standIn;
    }

    /** Null until there is one. */
    public Change next() {
        return next;
    }

    /** Whether the chain ends here though the shard's writes do not, because the follower was too far behind. */
    @SuppressWarnings("ReferenceEquality")
    public boolean isLost() {
        return this == LOST;
    }

    /** Lets go of the writes after this one, of which there must be some. */
    void breakOff() {
        next = LOST;
    }

    /** This one, or what it stands in for while something has yet to pass that. */
    Change asFollowed() {
        Change original = standsFor == null ? null : standsFor.get();
        return original == null ? this : original;
    }

    /** How much of the heap is kept by holding on to an earlier change of the same shard. */
    public long bytesSince(Change earlier) {
        return bytesThrough - earlier.bytesThrough;
    }

    public long seqNo() {
        return seqNo;
    }

    /** The number of the row that this write ended, or {@link #NO_ROW}. */
    public long superseded() {
        return superseded;
    }

    public boolean addsRow() {
        return added != null;
    }

    /** A value of the row that this write added to a shard. */
    public Object value(Column column, int shard) {
        if (column.equals(Column.ID)) {
            return added.id();
        }
        if (column.equals(Column.SOURCE)) {
            return added.source().utf8ToString();
        }
        if (column.equals(Column.VERSION)) {
            return added.version().number();
        }
        if (column.equals(Column.SEQ_NO) || column.equals(Column.SHARD)) {
            return column.equals(Column.SEQ_NO) ? seqNo : shard;
        }
        int position = Document.position(mapping, column.name());
        return position >= 0
                        && MappingHistory.holds(mapping.fields().get(position).column(), column)
                ? added.value(position)
                : DocumentParser.readerOf(column).apply(BytesRef.deepCopyOf(added.source()).bytes);
    }
}
