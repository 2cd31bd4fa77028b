package io.cutline.core.expr;

import io.cutline.core.cpu.Effort;
import io.cutline.core.data.Batch;
import io.cutline.core.data.Vector;
import io.cutline.core.expr.value.Values;
import java.util.List;

/** The order of rows under an ORDER BY. */
public record RowOrder(List<SortKey> keys) {
    /** Comparing by so few is left to the checkpoints of whoever sorts. */
    private static final int FEW_KEYS = 16;

    public RowOrder {
        keys = List.copyOf(keys);
    }

    public int compare(Batch left, int leftRow, Batch right, int rightRow) {
        if (keys.size() > FEW_KEYS) {
            Effort.spend(keys.size());
        }
        for (int i = 0; i < keys.size(); i++) {
            SortKey key = keys.get(i);
            int order = compare(key, left.column(key.column()), leftRow, right.column(key.column()), rightRow);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    /** Compares two values under a key, whose column is ignored. */
    public static int compare(SortKey key, Vector left, int leftRow, Vector right, int rightRow) {
        boolean leftNull = left.isNull(leftRow);
        boolean rightNull = right.isNull(rightRow);
        if (leftNull || rightNull) {
            return key.nullsFirst() ? Boolean.compare(rightNull, leftNull) : Boolean.compare(leftNull, rightNull);
        }
        int order = Values.compare(left, leftRow, right, rightRow);
        return key.descending() ? -order : order;
    }
}
