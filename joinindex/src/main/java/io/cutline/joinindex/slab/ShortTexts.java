package io.cutline.joinindex.slab;

import io.cutline.shard.column.Packing;

/**
 * Texts that each fit one field, as most ids do, so that one cache miss reads one. The first letter is lowest, and a bit follows the
 * last. NULL is 0.
 *
 * @param alphabet a letter is a position in this
 */
record ShortTexts(BitFields fields, byte[] alphabet) implements Rows.Texts {
    static int bitsPerLetter(byte[] alphabet) {
        return Packing.bitsFor(Math.max(1, alphabet.length - 1));
    }

    /** No text is longer. */
    int longest() {
        return (fields.bits() - 1) / bitsPerLetter(alphabet);
    }

    @Override
    public int length(int row) {
        long field = fields.get(row);
        return field == 0 ? NULL : (Packing.bitsFor(field) - 1) / bitsPerLetter(alphabet);
    }

    @Override
    public long fetch(int row) {
        return fields.from(row);
    }

    @Override
    public void copy(int row, byte[] into, int offset) {
        int bits = bitsPerLetter(alphabet);
        int at = offset;
        for (long left = fields.get(row); left != 1; left >>>= bits) {
            into[at++] = alphabet[(int) left & ((1 << bits) - 1)];
        }
    }
}
