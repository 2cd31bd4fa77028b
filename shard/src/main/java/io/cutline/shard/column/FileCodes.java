package io.cutline.shard.column;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.util.IOSupplier;

/** A segment's numbers, read from its file by a scan for which the cache has no room. It is quickest with rows that rise. For one thread. */
final class FileCodes implements CodeReader {
    /** What is remembered of a column that has been evicted. */
    record Bounds(long min, long max, boolean hasNulls) {
        static final Bounds UNKNOWN = new Bounds(Long.MIN_VALUE, Long.MAX_VALUE, true);
    }

    private final IOSupplier<NumericDocValues> file;
    private final Bounds bounds;
    private final ColumnUse use;
    private NumericDocValues values;

    FileCodes(IOSupplier<NumericDocValues> file, Bounds bounds, ColumnUse use) {
        this.file = file;
        this.bounds = bounds;
        this.use = use;
    }

    @Override
    public void read(int[] rows, int count, long[] into, int offset) {
        use.noteFileReads(count);
        try {
            for (int i = 0; i < count; i++) {
                into[offset + i] = seek(rows[i]) ? values.longValue() : 0;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public boolean isNull(int row) {
        try {
            return bounds.hasNulls() && !seek(row);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean seek(int row) throws IOException {
        if (values == null || row < values.docID()) {
            values = file.get();
        }
        return values.advanceExact(row);
    }

    @Override
    public boolean hasNulls() {
        return bounds.hasNulls();
    }

    @Override
    public long min() {
        return bounds.min();
    }

    @Override
    public long max() {
        return bounds.max();
    }

    @Override
    public Dictionary dictionary() {
        return null;
    }
}
