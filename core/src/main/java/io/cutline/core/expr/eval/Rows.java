package io.cutline.core.expr.eval;

import io.cutline.core.data.Batch;
import io.cutline.core.data.Vector;
import java.util.Arrays;

/** The rows of a batch that are being evaluated: the first {@code count} of {@code picked}, or all when that is null. */
record Rows(Batch batch, int[] picked, int count, Scratch scratch) {

    Vector column(int index) {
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

    /** The place of every row. */
    int[] places() {
        int[] places = new int[count];
        Arrays.setAll(places, place -> place);
        return places;
    }
}
