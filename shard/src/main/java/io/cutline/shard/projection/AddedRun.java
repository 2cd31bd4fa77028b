package io.cutline.shard.projection;

import io.cutline.shard.column.Codes;
import io.cutline.shard.column.Postings;
import io.cutline.shard.column.RowSet;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.EndVersions;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * A projection's {@link Additions} at some moment.
 *
 * @param origins each row's shard and sequence number, as {@link Origins} packs them
 */
record AddedRun(
        Map<SharedField, Codes> codes,
        Map<SharedField, Texts> texts,
        Codes origins,
        EndVersions endVersions,
        Postings keys) {

    RunReader read(Selection selection, LiveRows settled) {
        return new Reader(this, selection.seqNos(), Origins.among(selection.seqNos().length), settled);
    }

    private static final class Reader implements RunReader {
        private final AddedRun run;
        private final long[] seqNos;
        private final Origins origins;
        private final LiveRows settled;

        Reader(AddedRun run, long[] seqNos, Origins origins, LiveRows settled) {
            this.run = run;
            this.seqNos = seqNos;
            this.origins = origins;
            this.settled = settled;
        }

        @Override
        public boolean find(long[] keys, int[] rows, IntPredicate take) {
            if (run.keys.rows() == 0) {
                return true;
            }
            RowSet found = new RowSet();
            run.keys.collect(run.keys.findEach(keys), 0, run.keys.rows(), found);
            for (int count = found.take(rows); count > 0; count = found.take(rows)) {
                if (!take.test(count)) {
                    return false;
                }
            }
            return true;
        }

        @Override
        public int keepVisible(int[] rows, int count) {
            EndVersions ends = run.endVersions;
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
            long origin = run.origins.get(row);
            long readAt = seqNos[origins.member(origin)];
            return origins.seqNo(origin) <= readAt && run.endVersions.isVisible(row, readAt);
        }

        @Override
        public Codes codes(SharedField field) {
            return run.codes.get(field);
        }

        @Override
        public boolean holds(SharedField field) {
            return run.codes.containsKey(field) || run.texts.containsKey(field);
        }

        @Override
        public int readText(SharedField field, int[] rows, int count, Object[] into, int offset, IntPredicate admits) {
            Texts texts = run.texts.get(field);
            for (int i = 0; i < count; i++) {
                if (!admits.test(texts.sizeOf(rows[i]))) {
                    return i;
                }
                into[offset + i] = texts.get(rows[i]);
            }
            return count;
        }
    }
}
