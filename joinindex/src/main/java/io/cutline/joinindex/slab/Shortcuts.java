package io.cutline.joinindex.slab;

/**
 * Leads from one numbering's numbers to their homes a word at a time, where rows lie in its order. It is right for as long as no home
 * moves, which none does while there are no classes. Immutable.
 *
 * @param zeros by block of numbers, the address that the first would have
 * @param fitting by block, the numbers whose home is that address plus their bit
 */
record Shortcuts(int[] zeros, long[] fitting) {
    static final Shortcuts NONE = new Shortcuts(new int[0], new long[0]);

    static Shortcuts of(LearntNumbers numbers, Homes homes, Runnable checkpoint) {
        int blocks = numbers.count() / Long.SIZE;
        int[] ids = numbers.ids();
        var made = new Shortcuts(new int[blocks], new long[blocks]);
        KeyOrder.paced(
                blocks,
                checkpoint,
                block -> homes.read(ids, block << 6, -1, (bits, zero) -> {
                    if (zero == made.zeros[block]) {
                        made.fitting[block] |= bits;
                    } else if (zero > -Long.SIZE && Long.bitCount(bits) > Long.bitCount(made.fitting[block])) {
                        made.zeros[block] = zero;
                        made.fitting[block] = bits;
                    }
                }));
        return made;
    }

    long fitting(int block) {
        return block < fitting.length ? fitting[block] : 0;
    }

    long bytes() {
        return 12L * zeros.length;
    }
}
