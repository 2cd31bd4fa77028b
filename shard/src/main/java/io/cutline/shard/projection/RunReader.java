package io.cutline.shard.projection;

import io.cutline.shard.column.CodeSet;
import io.cutline.shard.column.Codes;
import io.cutline.shard.column.RowValues;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.EndVersions;
import java.util.BitSet;
import java.util.function.IntPredicate;

/** One run of a projection, as some readers see it. Its rows come in no useful order. For one thread. */
public final class RunReader implements RowValues {
    private final Run run;
    private final LiveRows settled;
    private final long[] seqNos;
    private final BitSet partitions;
    private final Origins origins;

    RunReader(Run run, LiveRows settled, Selection selection) {
        this.settled = settled;
        this.run = run;
        this.seqNos = selection.seqNos();
        this.partitions = selection.partitions();
        this.origins = Origins.among(seqNos.length);
    }

    /**
     * Writes the rows that have one of these keys into {@code rows}, as many at a time as fit, and tells {@code take} the count.
     * They may not be visible. Stops, and gives false, once {@code take} has.
     */
    public boolean find(CodeSet keys, int[] rows, IntPredicate take) {
        return run.keys().find(keys, partitions, rows, take);
    }

    /** Keeps, in place, the rows that the readers see, and counts them. */
    public int keepVisible(int[] rows, int count) {
        EndVersions ends = run.endVersions();
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            if (ends.isMarked(row)
                    ? !settled.isSuperseded(row) && isVisible(row)
                    : row < settled.rows() || isVisible(row)) {
                rows[kept++] = row;
            }
        }
        return kept;
    }

    private boolean isVisible(int row) {
        long origin = run.origins().get(row);
        long readAt = seqNos[origins.member(origin)];
        return origins.seqNo(origin) <= readAt && run.endVersions().isVisible(row, readAt);
    }

    @Override
    public Codes codes(SharedField field) {
        return run.codes().get(field);
    }

    /** False for text that was too wide to copy. */
    public boolean holds(SharedField field) {
        return run.codes().containsKey(field) || run.texts().containsKey(field);
    }

    @Override
    public int readText(SharedField field, int[] rows, int count, Object[] into, int offset, IntPredicate admits) {
        Texts texts = run.texts().get(field);
        for (int i = 0; i < count; i++) {
            if (!admits.test(texts.sizeOf(rows[i]))) {
                return i;
            }
            into[offset + i] = texts.get(rows[i]);
        }
        return count;
    }
}
