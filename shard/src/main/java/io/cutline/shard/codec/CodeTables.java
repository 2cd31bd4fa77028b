package io.cutline.shard.codec;

import io.cutline.core.memory.ChildPool;
import java.io.IOException;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.apache.lucene.store.IndexInput;

/**
 * The tables by which a node's segments are decoded. One is read when it is first needed, which takes tens of microseconds, and the
 * oldest is dropped when there are too many. Thread-safe.
 */
public final class CodeTables {
    private static final int SHARE_OF_POOL = 16;

    private final ChildPool pool;
    private final SequencedSet<Stored> kept = new LinkedHashSet<>();
    private long bytes;

    /** One table, in its file. */
    static final class Stored {
        private final IndexInput file;
        private final long start;

        /** Null for a segment that no node serves, whose tables last as long as it does. */
        private volatile CodeTables owner;

        private volatile CodeTable table;

        /** So that readers share a table that has been dropped, and do not each hold a copy. */
        private volatile Reference<CodeTable> lastRead = new WeakReference<>(null);

        Stored(IndexInput file, long start) {
            this.file = file;
            this.start = start;
        }

        CodeTable get() throws IOException {
            CodeTable known = table;
            if (known == null) {
                known = lastRead.get();
                known = known == null ? read() : known;
                if (owner == null) {
                    table = known;
                } else {
                    owner.keep(this, known);
                }
            }
            return known;
        }

        private CodeTable read() throws IOException {
            IndexInput in = file.clone();
            in.seek(start);
            CodeTable read = new CodeTable(in);
            lastRead = new WeakReference<>(read);
            return read;
        }
    }

    public CodeTables(ChildPool pool) {
        this.pool = pool;
    }

    /** For what else an open segment keeps, and cannot do without. */
    ChildPool pool() {
        return pool;
    }

    void adopt(Stored stored) {
        stored.owner = this;
        stored.table = null;
    }

    private synchronized void keep(Stored stored, CodeTable table) {
        if (kept.add(stored)) {
            stored.table = table;
            bytes += table.heapBytes();
            pool.record(table.heapBytes());
        }
        while (bytes > pool.limitBytes() / SHARE_OF_POOL) {
            drop(kept.getFirst());
        }
    }

    synchronized void drop(Stored stored) {
        if (kept.remove(stored)) {
            bytes -= stored.table.heapBytes();
            pool.release(stored.table.heapBytes());
            stored.table = null;
        }
    }
}
