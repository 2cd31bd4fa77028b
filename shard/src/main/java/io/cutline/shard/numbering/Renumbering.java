package io.cutline.shard.numbering;

/**
 * What consecutive sorted numbers of an epoch were in the one before. A number that none of them was has no row any more.
 *
 * @param previous reaches past all of {@code previousNumbers}
 * @param previousNumbers one for each number from {@code from} on, which spells the same key
 */
public record Renumbering(NumberingName name, Extent previous, int from, int[] previousNumbers) {
    /** The first number that it says nothing of. */
    public int to() {
        return from + previousNumbers.length;
    }
}
