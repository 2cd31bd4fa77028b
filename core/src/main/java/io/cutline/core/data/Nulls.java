package io.cutline.core.data;

import java.util.Arrays;

/** The null flags that the primitive vectors share. */
final class Nulls {
    private Nulls() {}

    /** The flags of the picked rows, or null when none is NULL. */
    static boolean[] gather(boolean[] nulls, int[] rows, int count) {
        int signs = 0;
        for (int i = 0; nulls == null && i < count; i++) {
            signs |= rows[i];
        }
        if (nulls == null && signs >= 0) {
            return null;
        }
        boolean[] picked = null;
        for (int i = 0; i < count; i++) {
            if (rows[i] < 0 || (nulls != null && nulls[rows[i]])) {
                if (picked == null) {
                    picked = new boolean[count];
                }
                picked[i] = true;
            }
        }
        return picked;
    }

    /** As {@link #gather}, for a range of rows. */
    static boolean[] slice(boolean[] nulls, int from, int to) {
        for (int row = from; nulls != null && row < to; row++) {
            if (nulls[row]) {
                return Arrays.copyOfRange(nulls, from, to);
            }
        }
        return null;
    }
}
