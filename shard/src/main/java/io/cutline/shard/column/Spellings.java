package io.cutline.shard.column;

import io.cutline.core.cpu.Effort;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.apache.lucene.index.SortedDocValues;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefArray;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.Counter;

/**
 * Reads a segment's keywords without a dictionary. It remembers the last few, and decodes them all once as much has been spent on single
 * ones. Any thread may read.
 */
final class Spellings {
    private static final int KEYWORDS_PER_REMEMBERED = 24;
    private static final int LONGEST_REMEMBERED = 64;
    private static final int BYTES_PER_REMEMBERED = 60 + LONGEST_REMEMBERED;

    private record Spelled(int ordinal, int bytes, String keyword) {}

    private final Spelled[] remembered;
    private final AtomicLong singleReads = new AtomicLong();
    private final long mostBytes;
    private volatile BytesRefArray all;
    private volatile long bytesOfAll;

    Spellings(int keywords, long mostBytes) {
        remembered = new Spelled[keywords / KEYWORDS_PER_REMEMBERED + 1];
        this.mostBytes = mostBytes;
    }

    /** As {@link RowValues#readText}. */
    int read(SortedDocValues values, int[] rows, int count, Object[] into, int offset, IntPredicate admits)
            throws IOException {
        BytesRefBuilder spare = new BytesRefBuilder();
        for (int i = 0; i < count; i++) {
            // A keyword has at most 32 KB, so it may be made before it is admitted.
            Spelled value = values.advanceExact(rows[i]) ? spell(values, values.ordValue(), spare) : null;
            if (!admits.test(value == null ? 0 : value.bytes())) {
                return i;
            }
            into[offset + i] = value == null ? null : value.keyword();
        }
        return count;
    }

    private Spelled spell(SortedDocValues values, int ordinal, BytesRefBuilder spare) throws IOException {
        Spelled known = remembered[ordinal % remembered.length];
        if (known == null || known.ordinal() != ordinal) {
            if (all == null
                    && singleReads.getAndIncrement() == values.getValueCount() / CachedColumn.ROWS_PER_KEYWORD) {
                decodeAll(values);
            }
            BytesRef utf8 = all == null ? values.lookupOrd(ordinal) : all.get(spare, ordinal);
            known = new Spelled(ordinal, utf8.length, utf8.utf8ToString());
            if (utf8.length <= LONGEST_REMEMBERED) {
                remembered[ordinal % remembered.length] = known;
            }
        }
        return known;
    }

    private void decodeAll(SortedDocValues values) throws IOException {
        Counter bytes = Counter.newCounter();
        BytesRefArray decoded = new BytesRefArray(bytes);
        for (int ordinal = 0; ordinal < values.getValueCount(); ordinal++) {
            if (bytes.get() > mostBytes) {
                return;
            }
            decoded.append(values.lookupOrd(ordinal));
            Effort.step();
        }
        bytesOfAll = bytes.get();
        all = decoded;
    }

    long bytes() {
        return (long) BYTES_PER_REMEMBERED * remembered.length + bytesOfAll;
    }
}
