package io.cutline.joinindex.slab;

/**
 * Each byte of the texts takes only the bits that the column's alphabet needs, which halves most ids.
 *
 * @param starts for each 64 rows, where their letters start
 * @param ends for each row, twice how far after that it ends, plus one if it is NULL
 * @param letters positions in the alphabet
 */
record PackedTexts(BitFields starts, BitFields ends, BitFields letters, byte[] alphabet) implements Rows.Texts {
    private long startInWord(int row) {
        return (row & 63) == 0 ? 0 : ends.get(row - 1) >>> 1;
    }

    @Override
    public int length(int row) {
        long end = ends.get(row);
        return (end & 1) != 0 ? NULL : (int) ((end >>> 1) - startInWord(row));
    }

    @Override
    public long fetch(int row) {
        return letters.get(starts.get(row >>> 6) + startInWord(row));
    }

    @Override
    public void copy(int row, byte[] into, int offset) {
        long start = starts.get(row >>> 6) + startInWord(row);
        int bits = letters.bits();
        for (int i = 0, length = length(row); i < length; ) {
            long some = letters.from(start + i);
            for (int end = Math.min(length, i + Long.BYTES - 1); i < end; i++, some >>>= bits) {
                into[offset + i] = alphabet[(int) some & ((1 << bits) - 1)];
            }
        }
    }
}
