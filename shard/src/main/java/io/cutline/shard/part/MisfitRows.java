package io.cutline.shard.part;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.shard.Misfit;
import io.cutline.shard.document.FieldFit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;

/** The rows of one part that have a value which does not fit one field. Each row is parsed at most once for that. Thread-safe. */
final class MisfitRows {
    /** Between these steps a query can be stopped, and gives up its core and the lock. */
    private static final int BYTES_PER_STEP = 256 << 10;

    private final Part part;
    private final Column column;
    private final boolean allowsGuesses;
    private final ReentrantLock lock = new ReentrantLock();

    /** Whether or not they have been superseded, so that it serves every reader. */
    private final BitSet misfits = new BitSet(0);

    private int tested;

    MisfitRows(Part part, Column column) {
        this.part = part;
        this.column = column;
        allowsGuesses = part.history.allowsGuesses(Mapping.Field.of(column));
    }

    /** The first that a reader at this number sees. */
    Optional<Misfit> firstAt(long seqNo) {
        int rows = part.rowsThrough(seqNo);
        for (int from = 0; from < rows; ) {
            Effort.check();
            CpuScheduler.lock(lock);
            try {
                if (tested <= from) {
                    CpuScheduler.keepingCore(() -> testMore(rows));
                }
                for (int row = misfits.nextSetBit(from); 0 <= row && row < rows; row = misfits.nextSetBit(row + 1)) {
                    if (part.endVersions().isVisible(row, seqNo)) {
                        int found = row;
                        return Optional.of(CpuScheduler.keepingCore(() -> describe(found)));
                    }
                }
                from = tested;
            } finally {
                lock.unlock();
            }
        }
        return Optional.empty();
    }

    private void testMore(int rows) {
        FieldFit fit = fit();
        try {
            Part.Sources sources = part.sourcesFor(column);
            int row = tested;
            for (long bytes = 0; row < rows && bytes < BYTES_PER_STEP; row++) {
                byte[] source = sources.of(row);
                bytes += source.length;
                if (part.parse(row, source, fit::refusalOf).isPresent()) {
                    misfits.set(row);
                }
            }
            tested = row;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private FieldFit fit() {
        return new FieldFit(Mapping.Field.of(column), allowsGuesses);
    }

    private Misfit describe(int row) {
        FieldFit fit = fit();
        try {
            Object[] id = new Object[1];
            part.readText(Column.ID, new int[] {row}, 1, id, 0, _ -> true);
            return new Misfit(
                    (String) id[0],
                    part.parse(row, part.sourcesFor(column).of(row), fit::refusalOf)
                            .orElseThrow());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
