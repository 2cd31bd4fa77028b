package io.cutline.joinindex.slab;

import io.cutline.shard.column.CodeReader;
import java.nio.charset.StandardCharsets;
import java.util.function.IntPredicate;
import org.apache.lucene.util.ArrayUtil;

/** Some rows of a projection, each known by its position. */
public interface Rows {
    int size();

    /** Its {@link RowName}. */
    long name(int row);

    /** Null if it lacks the column, or holds it as text. */
    CodeReader codes(Stored column);

    /** Null if it lacks the column, or holds its codes. */
    Texts texts(Stored column);

    /** A column of UTF-8. */
    interface Texts {
        int NULL = -1;

        /** In bytes, or {@link #NULL}. */
        int length(int row);

        /** Brings the row into the CPU's cache. What it gives means nothing. */
        default long fetch(int row) {
            return 0;
        }

        /** The row is not NULL, and fits. */
        void copy(int row, byte[] into, int offset);

        /** As {@link io.cutline.shard.column.RowValues#readText}. */
        default int read(int[] rows, int count, Object[] into, int offset, IntPredicate admits) {
            // In loops of their own, so that the cache misses overlap.
            int[] lengths = new int[count];
            for (int i = 0; i < count; i++) {
                lengths[i] = length(rows[i]);
            }
            long[] fetched = new long[count];
            for (int i = 0; i < count; i++) {
                fetched[i] = fetch(rows[i]);
            }
            byte[] utf8 = {};
            for (int i = 0; i < count; i++) {
                if (!admits.test(Math.max(0, lengths[i]))) {
                    return i;
                }
                into[offset + i] = null;
                if (lengths[i] != NULL) {
                    utf8 = ArrayUtil.growNoCopy(utf8, lengths[i]);
                    copy(rows[i], utf8, 0);
                    into[offset + i] = new String(utf8, 0, lengths[i], StandardCharsets.UTF_8);
                }
            }
            return count;
        }
    }
}
