package io.cutline.shard.column;

import io.cutline.core.cpu.Effort;
import java.io.IOException;
import java.util.function.IntPredicate;
import org.apache.lucene.index.SortedDocValues;

/** The hash of each row's keyword, for a segment that has no codes. It rules a row out of nearly every list that lacks it. */
public final class KeywordHashes {
    private static final int STEPS_PER_ROW = 16;

    /** {@link String#hashCode}, or 0 for NULL. */
    private final int[] byRow;

    KeywordHashes(SortedDocValues values, int rows) throws IOException {
        int[] byOrdinal = new int[values.getValueCount() + 1];
        int ofNull = values.getValueCount();
        for (int ordinal = 0; ordinal < ofNull; ordinal++) {
            byOrdinal[ordinal] = Dictionary.hashOf(values.lookupOrd(ordinal));
            Effort.step();
        }
        byRow = new int[rows];
        for (int from = 0; from < rows; from += Codes.BLOCK_ROWS) {
            int to = Math.min(rows, from + Codes.BLOCK_ROWS);
            for (int row = from; row < to; row++) {
                byRow[row] = values.advanceExact(row) ? values.ordValue() : ofNull;
            }
            // In a loop of its own, so that the cache misses overlap.
            for (int row = from; row < to; row++) {
                byRow[row] = byOrdinal[byRow[row]];
            }
            Effort.spend(STEPS_PER_ROW * Codes.BLOCK_ROWS);
        }
    }

    /** Keeps, in place, the rows whose hashes pass, and counts them. */
    public int keep(IntPredicate passes, int[] rows, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            rows[kept] = rows[i];
            kept += passes.test(byRow[rows[i]]) ? 1 : 0;
        }
        return kept;
    }

    long bytes() {
        return (long) Integer.BYTES * byRow.length;
    }
}
