package io.cutline.joinindex.slab;

import io.cutline.core.data.Utf8Text;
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
            int[] lengths = fetchAll(rows, count);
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

        /** As {@link io.cutline.shard.column.RowValues#readUtf8}. */
        default void read(int[] rows, int count, Utf8Text.Builder into) {
            int[] lengths = fetchAll(rows, count);
            for (int i = 0; i < count && lengths[i] <= Utf8Text.LONGEST; i++) {
                if (lengths[i] == NULL) {
                    into.addNull();
                } else {
                    int at = into.claim(lengths[i]);
                    copy(rows[i], into.bytes(), at);
                }
            }
        }

        /** Gives the rows' lengths. Each step is a loop of its own, so that the cache misses overlap. */
        private int[] fetchAll(int[] rows, int count) {
            int[] lengths = new int[count];
            for (int i = 0; i < count; i++) {
                lengths[i] = length(rows[i]);
            }
            long[] fetched = new long[count];
            for (int i = 0; i < count; i++) {
                fetched[i] = fetch(rows[i]);
            }
            return lengths;
        }
    }
}
