package io.cutline.server.pg;

import io.cutline.core.data.Batch;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.Zone;
import io.cutline.server.encode.Cells;
import io.cutline.server.encode.PlainRows;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BitUtil;

/** A message for each row: its count of fields, and for each its length, or -1 for NULL, and its bytes. */
final class DataRows extends PlainRows {
    /** The type, the length and the count. */
    private static final int HEAD_BYTES = 7;

    private final byte type;

    /** @param type of the messages */
    DataRows(char type, Batch batch, IntPredicate isBinary, Zone zone) {
        super(batch, i -> isBinary.test(i) ? BinaryValues.cellsOf(batch.column(i)) : textOf(batch.column(i), zone));
        this.type = (byte) type;
    }

    private static Cells textOf(Vector column, Zone zone) {
        Cells cells = TextValues.cellsOf(column, zone);
        return column instanceof ObjectVector ? cells.without(Bytes.ZERO) : cells;
    }

    @Override
    protected int framingBytes() {
        return HEAD_BYTES + Integer.BYTES * columns.length;
    }

    @Override
    public int write(int from, int to, byte[] out, int start) {
        int at = start;
        for (int row = from; row < to; row++) {
            int head = at;
            at += HEAD_BYTES;
            for (Cells column : columns) {
                int value = at + Integer.BYTES;
                boolean isNull = column.isNull(row);
                at = isNull ? value : copy(column, row, out, value);
                BitUtil.VH_BE_INT.set(out, value - Integer.BYTES, isNull ? -1 : at - value);
            }
            out[head] = type;
            BitUtil.VH_BE_INT.set(out, head + 1, at - head - 1);
            BitUtil.VH_BE_SHORT.set(out, head + 1 + Integer.BYTES, (short) columns.length);
        }
        return at;
    }
}
