package io.cutline.exec.operator;

import io.cutline.core.expr.value.SeededHash;

/**
 * Finds the first row that has a code of text. A slot holds both, so a look-up is one cache miss and compares nothing else. Once
 * nothing more is added, several threads may look codes up.
 */
final class CodeIndex {
    /** So few that the slots which one loop fetched are still in the CPU's cache for the next. */
    private static final int AT_ONCE = 256;

    /** Open addressing, at most half full. A slot holds a code, and below that its row plus one. */
    private final long[] slots;

    /** Only keeps the compiler from dropping the reads. */
    @SuppressWarnings("unused")
    private long fetched;

    CodeIndex(int mostCodes) {
        slots = new long[2 * Integer.highestOneBit(Math.max(1, mostCodes) * 2 - 1)];
    }

    /** For each of some rows, the first that was added with its code, which may be itself. */
    int[] add(int[] codes, int[] rows) {
        int[] firsts = new int[rows.length];
        for (int i = 0; i < firsts.length; i++) {
            firsts[i] = codes[rows[i]];
        }
        lookUp(firsts, rows);
        return firsts;
    }

    /** For each code, the first row that has it, or -1. */
    int[] find(int[] codes) {
        int[] firsts = codes.clone();
        lookUp(firsts, null);
        return firsts;
    }

    /** Replaces each code by its first row. Unless {@code rows} is null, a new code is added with its row. */
    private void lookUp(int[] codes, int[] rows) {
        long[] table = slots;
        int mask = table.length - 1;
        int[] homes = new int[Math.min(AT_ONCE, codes.length)];
        long sum = 0;
        for (int from = 0; from < codes.length; from += AT_ONCE) {
            int count = Math.min(AT_ONCE, codes.length - from);
            for (int i = 0; i < count; i++) {
                homes[i] = (int) SeededHash.of(codes[from + i]) & mask;
                sum += table[homes[i]];
            }
            for (int i = 0; i < count; i++) {
                int code = codes[from + i];
                int slot = homes[i];
                while (table[slot] != 0 && (int) (table[slot] >> Integer.SIZE) != code) {
                    slot = (slot + 1) & mask;
                }
                if (rows != null && table[slot] == 0) {
                    table[slot] = (long) code << Integer.SIZE | (rows[from + i] + 1);
                }
                codes[from + i] = (int) table[slot] - 1;
            }
        }
        fetched = sum;
    }
}
