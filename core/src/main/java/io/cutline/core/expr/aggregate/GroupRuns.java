package io.cutline.core.expr.aggregate;

import java.util.Arrays;

/**
 * The groups of a batch's rows, by stretches of rows that have the same.
 *
 * @param starts the first row of each stretch, and then the count of rows
 * @param groups one for each stretch, and none negative
 */
public record GroupRuns(int[] starts, int[] groups) {
    int[] ofEachRow() {
        int[] each = new int[starts[groups.length]];
        for (int run = 0; run < groups.length; run++) {
            Arrays.fill(each, starts[run], starts[run + 1], groups[run]);
        }
        return each;
    }
}
