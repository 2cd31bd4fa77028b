package io.cutline.metadata;

import io.cutline.core.wire.Added;

/**
 * What a node was started with, as far as it decides which work the node is given.
 *
 * @param cores how many threads it can run at once
 * @param holdsData whether it is given replicas of indices. Any node may be a voter of the metadata
 * @param coordinates whether it takes queries from clients
 * @param mostGroups how many replicas of groups it can run, or 0 if it does not say
 */
public record NodeTraits(
        int cores,
        boolean holdsData,
        boolean coordinates,
        @Added(tag = 0, skippable = true) int mostGroups) {
    /** A node of no particular size that plays every role. */
    public static final NodeTraits DEFAULT = new NodeTraits(4, true, true);

    private static final int FEW_CORES = 2;

    public NodeTraits(int cores, boolean holdsData, boolean coordinates) {
        this(cores, holdsData, coordinates, 0);
    }

    /** Whether calls take a noticeable share of it. See {@link Timings}. */
    public boolean isSmall() {
        return cores <= FEW_CORES;
    }

    public boolean canRun(long groups) {
        return mostGroups == 0 || groups <= mostGroups;
    }
}
