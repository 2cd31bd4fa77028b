package io.cutline.cluster.state;

/**
 * What a node was started with, as far as it decides which work the node is given.
 *
 * @param cores how many threads it can run at once
 * @param holdsData whether it is given replicas of indices. Any node may be a voter of the metadata
 * @param coordinates whether it takes queries from clients
 */
public record NodeTraits(int cores, boolean holdsData, boolean coordinates) {
    /** A node of no particular size that plays every role. */
    public static final NodeTraits DEFAULT = new NodeTraits(4, true, true);
}
