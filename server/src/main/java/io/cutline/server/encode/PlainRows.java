package io.cutline.server.encode;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Utf8Text;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/** A batch's cells, which a protocol copies into rows. */
public abstract class PlainRows {
    /** A run of rows ends at about this size. */
    private static final int RUN_BYTES = 32 << 10;

    protected final Cells[] columns;
    private final int rows;

    /** For each row, whether any of its values is not plain. */
    private final boolean[] others;

    /** Takes runs of plain rows. */
    public interface Runs {
        /** @param mostBytes the room that {@link #write} needs for them */
        void accept(int from, int to, int mostBytes);
    }

    protected PlainRows(Batch batch, IntFunction<Cells> cells) {
        rows = batch.rows();
        columns = new Cells[batch.columns().size()];
        Arrays.setAll(columns, cells);
        others = new boolean[rows];
        for (Cells column : columns) {
            for (int row = 0; column.others() != null && row < rows; row++) {
                others[row] |= column.others()[row];
            }
        }
    }

    /** Writes some plain rows, and gives where they end. It may write a few bytes beyond that. */
    public abstract int write(int from, int to, byte[] out, int at);

    /** The most that a row takes beside its cells' own bytes. */
    protected abstract int framingBytes();

    /** Gives each row, in order, to one of the two. */
    public final void forEach(Runs plain, IntConsumer other) {
        int step = (int) Math.max(1, (long) rows * RUN_BYTES / bytesOf(0, rows));
        for (int from = 0, to; from < rows; from = to) {
            to = from + 1;
            if (others[from]) {
                other.accept(from);
                continue;
            }
            for (int end = Math.min(rows, from + step); to < end && !others[to]; ) {
                to++;
            }
            plain.accept(from, to, Math.toIntExact(bytesOf(from, to)));
        }
    }

    private long bytesOf(int from, int to) {
        long bytes = (long) framingBytes() * (to - from) + Utf8Text.SLACK;
        for (Cells column : columns) {
            bytes += column.starts()[to] - column.starts()[from];
        }
        return bytes;
    }

    /** Copies a cell that is not NULL, and gives where it ends. */
    protected static int copy(Cells column, int row, byte[] out, int at) {
        int start = column.starts()[row];
        int length = column.starts()[row + 1] - start;
        Utf8Text.copy(column.bytes(), start, out, at, length);
        return at + length;
    }
}
