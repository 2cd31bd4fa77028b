package io.cutline.core.cpu;

import io.cutline.core.wire.Since;

/**
 * Those whose work counts together when the cores are shared. Teams that all want more get CPU in the ratio of their shares.
 *
 * @param key stands for its name. Two names with one key only share their CPU
 */
@Since(9)
public record Team(long key, int share) {
    /** Whose work is the node's own, or comes from a node that names no team. */
    public static final Team NOBODY = new Team(0, 1);

    public Team {
        if (share < 1) {
            throw new IllegalArgumentException("a team's share is " + share + ", expected at least 1");
        }
    }
}
