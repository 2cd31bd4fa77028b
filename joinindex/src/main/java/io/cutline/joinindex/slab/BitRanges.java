package io.cutline.joinindex.slab;

/** Ranges of slots or rows, as words of 64 bits. */
final class BitRanges {
    private BitRanges() {}

    /** Those of a word's bits that are from one up to another. It has some. */
    static long within(int word, int from, int to) {
        return (word == from >>> 6 ? -1L << from : -1) & (word == (to - 1) >>> 6 ? -1L >>> -to : -1);
    }
}
