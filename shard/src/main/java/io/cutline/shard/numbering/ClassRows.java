package io.cutline.shard.numbering;

import io.cutline.core.wire.Since;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The classes of some rows, by some columns.
 *
 * @param codes by column
 * @param places by column and row: that of the row's code
 */
@Since(9)
public record ClassRows(List<List<ClassCode>> codes, List<int[]> places) {
    private static final int UNUSED = -1;

    static ClassRows of(List<OrderedColumns.Ordered> columns, int[] slots) {
        List<List<ClassCode>> codes = new ArrayList<>();
        List<int[]> places = new ArrayList<>();
        for (OrderedColumns.Ordered column : columns) {
            List<ClassCode> used = new ArrayList<>();
            int[] placeOf = new int[column.values().size()];
            Arrays.fill(placeOf, UNUSED);
            int[] own = new int[slots.length];
            for (int row = 0; row < own.length; row++) {
                int code = column.planes().get(slots[row]);
                if (placeOf[code] == UNUSED) {
                    placeOf[code] = used.size();
                    used.add(ClassCode.of(column.values().value(code)));
                }
                own[row] = placeOf[code];
            }
            codes.add(used);
            places.add(own);
        }
        return new ClassRows(codes, places);
    }
}
