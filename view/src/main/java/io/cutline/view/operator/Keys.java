package io.cutline.view.operator;

import io.cutline.core.data.Batch;
import io.cutline.core.expr.value.Values;
import java.util.List;

/**
 * Gives rows' keys as objects that are equal when SQL says so.
 *
 * @param nullsMatch for each column. Otherwise a NULL in it gives {@link Special#UNMATCHABLE}
 */
record Keys(List<Integer> columns, List<Boolean> nullsMatch) {
    enum Special {
        NULL,
        UNMATCHABLE
    }

    Object of(Batch rows, int row) {
        if (columns.size() == 1) {
            return part(rows, row, 0);
        }
        Object[] parts = new Object[columns.size()];
        for (int i = 0; i < parts.length; i++) {
            parts[i] = part(rows, row, i);
            if (parts[i] == Special.UNMATCHABLE) {
                return parts[i];
            }
        }
        return new Tuple(parts);
    }

    private Object part(Batch rows, int row, int key) {
        Object value = rows.column(columns.get(key)).get(row);
        if (value == null) {
            return nullsMatch.get(key) ? Special.NULL : Special.UNMATCHABLE;
        }
        return value instanceof String ? value : Values.key(value);
    }

    /** The key columns of a row, as they are. */
    List<Object> values(List<Object> row) {
        return columns.stream().map(row::get).toList();
    }
}
