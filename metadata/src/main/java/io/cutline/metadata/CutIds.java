package io.cutline.metadata;

/**
 * How a cut's id carries its {@link History}. Each counts in a block of its own, which lies above its parent's by a random distance.
 * So ids rise along a line of descent, and two histories that never met have the same block about once in a million times.
 */
public final class CutIds {
    /** Over fifty years of cuts. */
    private static final long BLOCK = 1L << 34;

    /** The first history has all ids below this, since earlier builds let the clock push them that far. */
    private static final long SECOND_BLOCK = 1L << 51;

    /** A loss skips at most this part of the blocks that are left, which leaves some for over 10,000 losses. */
    private static final long SHARE = 512;

    private CutIds() {}

    /** The start of the block that has this id. */
    public static long blockOf(long id) {
        return id < SECOND_BLOCK ? 0 : id - id % BLOCK;
    }

    static long blockAfter(long block, long chance) {
        long next = Math.max(Math.addExact(block, BLOCK), SECOND_BLOCK);
        long choices = 1 + (Long.MAX_VALUE - next) / BLOCK / SHARE;
        return next + Math.floorMod(chance, choices) * BLOCK;
    }
}
