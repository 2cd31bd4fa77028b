package io.cutline.exec.exchange;

import io.cutline.core.settings.NodeSetting;
import io.cutline.metadata.Timings;

/**
 * When scans go through relays.
 *
 * @param treeAbove {@code cutline.tree_above}: a scan of more groups than this, on more nodes than this, does
 * @param fanOut {@code cutline.fan_out}: then no node divides its groups into more parts than this
 */
public record Branching(int treeAbove, int fanOut) {
    /** Two levels reach 576 groups. */
    public static final Branching DEFAULT = new Branching(48, 24);

    public static final Branching FLAT = new Branching(Integer.MAX_VALUE, DEFAULT.fanOut);

    /** Three levels reach 512 sets. */
    private static final int SMALL_FAN_OUT = 8;

    public Branching {
        if (treeAbove < 1 || fanOut < 2) {
            throw new IllegalArgumentException("cutline.tree_above must be at least 1, and cutline.fan_out at least 2");
        }
    }

    /** One core sends its calls one after another, so among small nodes a deeper tree is the quicker. */
    Branching under(Timings timings) {
        return timings.areSparing() ? new Branching(treeAbove, Math.min(fanOut, SMALL_FAN_OUT)) : this;
    }

    public static Branching fromSystem() {
        return new Branching(NodeSetting.TREE_ABOVE.count(), NodeSetting.FAN_OUT.count());
    }
}
