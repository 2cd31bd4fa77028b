package io.cutline.server.pg;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.TextFormat;
import io.cutline.core.expr.value.Zone;
import io.cutline.plan.algebra.Lists;
import io.cutline.server.encode.PlainRows;
import io.cutline.server.encode.RandomRows;
import io.cutline.sql.CopyFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The rows that are called plain get the very bytes that the general code gives them, which refuses a zero byte. */
class PlainRowsTest {
    private final RandomRows random = new RandomRows(1);
    private long plainRows;
    private long otherRows;

    @Test
    void dataRowsInTextAndInBinary() {
        for (int round = 0; round < 1500; round++) {
            Batch batch = random.batch();
            Zone zone = random.zone();
            List<Boolean> binary = Lists.map(batch.columns(), _ -> random.any(List.of(true, false)));
            assertSame(batch, new DataRows('D', batch, binary::get, zone), 'D', (out, row) -> {
                out.int16(binary.size());
                for (int i = 0; i < binary.size(); i++) {
                    field(out, batch.column(i), row, binary.get(i), zone);
                }
            });
        }
        assertThat(plainRows).isGreaterThan(2 * otherRows);
    }

    @Test
    void linesOfCopy() {
        for (int round = 0; round < 1500; round++) {
            Batch batch = random.batch();
            Zone zone = random.zone();
            CopyFormat format = random.any(List.of(
                    new CopyFormat(false, false, '\t', "\\N"),
                    new CopyFormat(false, false, '|', ""),
                    new CopyFormat(true, false, ',', ""),
                    new CopyFormat(true, false, '-', "NULL"),
                    new CopyFormat(true, false, ';', "0")));
            assertSame(
                    batch,
                    new CopyRows(batch, format, zone),
                    'd',
                    (out, row) -> out.text(format.line(Lists.map(batch.columns(), column -> text(column, row, zone)))));
        }
        assertThat(plainRows).isGreaterThan(otherRows);
    }

    private void assertSame(Batch batch, PlainRows rows, char type, ObjIntConsumer<Bytes> general) {
        List<Integer> given = new ArrayList<>();
        rows.forEach(
                (from, to, mostBytes) -> {
                    Bytes expected = new Bytes();
                    for (int row = from; row < to; row++) {
                        int head = expected.size();
                        expected.int8(type);
                        expected.int32(0);
                        general.accept(expected, row);
                        expected.setInt32(head + 1, expected.size() - head - 1);
                        given.add(row);
                    }
                    byte[] out = new byte[mostBytes];
                    assertThat(rows.write(from, to, out, 0)).isEqualTo(expected.size());
                    assertThat(out).startsWith(expected.toArray());
                    plainRows += to - from;
                },
                row -> {
                    given.add(row);
                    otherRows++;
                });
        assertThat(given).isEqualTo(IntStream.range(0, batch.rows()).boxed().toList());
    }

    private static void field(Bytes out, Vector column, int row, boolean binary, Zone zone) {
        out.int32(-1);
        int start = out.size();
        if (column.isNull(row)) {
            return;
        } else if (binary) {
            BinaryValues.write(out, column, row);
        } else {
            out.text(text(column, row, zone));
        }
        out.setInt32(start - Integer.BYTES, out.size() - start);
    }

    private static String text(Vector column, int row, Zone zone) {
        return column.isNull(row) ? null : TextFormat.format(column.type(), column.get(row), zone);
    }
}
