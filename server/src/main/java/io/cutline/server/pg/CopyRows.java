package io.cutline.server.pg;

import io.cutline.core.data.Batch;
import io.cutline.core.expr.value.Zone;
import io.cutline.server.encode.ByteSet;
import io.cutline.server.encode.Cells;
import io.cutline.server.encode.PlainRows;
import io.cutline.sql.CopyFormat;
import java.nio.charset.StandardCharsets;
import org.apache.lucene.util.BitUtil;

/** A message for each row, with the line that {@link CopyFormat#line} gives. */
final class CopyRows extends PlainRows {
    /** The type and the length. */
    private static final int HEAD_BYTES = 5;

    private final byte delimiter;
    private final byte[] nullText;

    CopyRows(Batch batch, CopyFormat format, Zone zone) {
        super(batch, i -> plain(TextValues.cellsOf(batch.column(i), zone), format));
        delimiter = (byte) format.delimiter();
        nullText = nullTextOf(format);
    }

    private static byte[] nullTextOf(CopyFormat format) {
        return format.nullText().getBytes(StandardCharsets.UTF_8);
    }

    /** CSV quotes a value that would read as NULL. */
    private static Cells plain(Cells cells, CopyFormat format) {
        Cells unescaped = cells.without(new ByteSet('\r' + 1, '\\', format.delimiter(), format.csv() ? '"' : '\\'));
        return format.csv() ? unescaped.without(nullTextOf(format)) : unescaped;
    }

    @Override
    protected int framingBytes() {
        return HEAD_BYTES + 1 + (1 + nullText.length) * columns.length;
    }

    @Override
    public int write(int from, int to, byte[] out, int start) {
        int at = start;
        for (int row = from; row < to; row++) {
            int head = at;
            at += HEAD_BYTES;
            for (Cells column : columns) {
                at = column.isNull(row) ? Cells.write(nullText, out, at) : copy(column, row, out, at);
                out[at++] = delimiter;
            }
            at += columns.length == 0 ? 1 : 0;
            out[at - 1] = '\n';
            out[head] = 'd';
            BitUtil.VH_BE_INT.set(out, head + 1, at - head - 1);
        }
        return at;
    }
}
