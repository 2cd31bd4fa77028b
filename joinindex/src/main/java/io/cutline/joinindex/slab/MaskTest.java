package io.cutline.joinindex.slab;

/** A condition on a run, which tests 64 rows at once. */
public interface MaskTest {
    /** Clears the bits of the rows that fail. Bit {@code b} of {@code masks[i]} stands for the row {@code 64 * words[i] + b}. */
    void keep(int[] words, long[] masks, int count);

    /** Keeps, in place, those of some entries whose blocks of slots may have a row that passes, and counts them. */
    default int keepEntries(int[] blocks, int[] entries, int count) {
        return count;
    }
}
