package io.cutline.shard.projection;

import io.cutline.shard.column.CodeReader;
import io.cutline.shard.column.RowValues;
import io.cutline.shard.column.SharedField;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.apache.lucene.util.ArrayUtil;

/** One run of a projection, as some readers see it. For one thread. */
public final class RunReader implements RowValues {
    /**
     * A taker of rows that has no use for the rest of a key's, once one of them has matched.
     *
     * @param lastMatch gives the last row that it kept, or -1
     */
    public record UntilMatch(IntPredicate take, IntSupplier lastMatch) implements IntPredicate {
        @Override
        public boolean test(int count) {
            return take.test(count);
        }
    }

    private final Run run;
    private final Selection selection;
    private final int settledEpoch;
    private final int settledRows;
    private char[] stamps = {};

    /**
     * @param settledEpoch every reader is at or past all the writes of this epoch and those before it
     * @param settledRows any row below this that is found was written to a member that is read, before its reader's number
     */
    RunReader(Run run, Selection selection, int settledEpoch, int settledRows) {
        this.run = run;
        this.selection = selection;
        this.settledEpoch = settledEpoch;
        this.settledRows = settledRows;
    }

    /**
     * Writes the rows that have one of these keys into {@code rows}, as many at a time as fit, and tells {@code take} the count.
     * They come in the order of the keys, once for each stretch of groups that is read, and may not be visible. Stops, and gives false, once {@code take} has.
     *
     * @param keys distinct codes
     */
    public boolean find(long[] keys, int[] rows, IntPredicate take) {
        return run.index().find(keys, selection, rows, take);
    }

    /** Keeps, in place, the rows that the readers see, and counts them. */
    public int keepVisible(int[] rows, int count) {
        stamps = ArrayUtil.grow(stamps, count);
        run.stamps().read(rows, count, stamps);
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if (stamps[i] == 0 ? row < settledRows || isVisible(row) : stamps[i] > settledEpoch && isVisible(row)) {
                rows[kept++] = row;
            }
        }
        return kept;
    }

    private boolean isVisible(int row) {
        long readAt = selection.seqNos()[run.owners().applyAsInt(row)];
        return (row < settledRows || run.seqNos().applyAsLong(row) <= readAt)
                && run.endVersions().isVisible(row, readAt);
    }

    /** False for text that was too wide to copy. */
    public boolean holds(SharedField field) {
        return run.codes().containsKey(field) || run.texts().containsKey(field);
    }

    @Override
    public CodeReader codes(SharedField field) {
        return run.codes().get(field);
    }

    @Override
    public int readText(SharedField field, int[] rows, int count, Object[] into, int offset, IntPredicate admits) {
        return run.texts().get(field).read(rows, count, into, offset, admits);
    }
}
