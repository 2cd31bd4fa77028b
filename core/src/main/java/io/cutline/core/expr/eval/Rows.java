package io.cutline.core.expr.eval;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The rows of a batch that are being evaluated: the first {@code count} of {@code picked}, or all when that is null. */
record Rows(Batch batch, int[] picked, int count, Scratch scratch) {

    /** All the rows of one column. */
    static Rows of(Vector column, Scratch scratch) {
        return new Rows(new Batch(column.size(), List.of(column)), null, column.size(), scratch);
    }

    Vector column(int index) {
        spend();
        return picked == null ? batch.column(index) : batch.column(index).gather(picked, count);
    }

    /** Those of these rows whose places among them are the first {@code size} of the rising {@code places}. */
    Rows subset(int[] places, int size) {
        if (size == count) {
            return this;
        }
        int[] rows = new int[size];
        for (int i = 0; i < size; i++) {
            rows[i] = picked == null ? places[i] : picked[places[i]];
        }
        return new Rows(batch, rows, size, scratch);
    }

    /** The same rows with one more column, the last, in which they have these values. There must be some rows. */
    Rows with(Vector values) {
        List<Vector> columns = new ArrayList<>(batch.columns());
        if (picked == null) {
            columns.add(values);
        } else {
            int[] placeOfRow = new int[batch.rows()];
            for (int place = 0; place < count; place++) {
                placeOfRow[picked[place]] = place;
            }
            columns.add(values.gather(placeOfRow, placeOfRow.length));
        }
        return new Rows(new Batch(batch.rows(), columns), picked, count, scratch);
    }

    Vector lastColumn() {
        return column(batch.columns().size() - 1);
    }

    /** Each leaf of an expression calls this, and so pays for the calls above it too. */
    void spend() {
        Effort.spend(1L + count);
    }

    /** The place of every row. */
    int[] places() {
        int[] places = new int[count];
        Arrays.setAll(places, place -> place);
        return places;
    }
}
