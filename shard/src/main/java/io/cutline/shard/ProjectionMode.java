package io.cutline.shard;

import io.cutline.core.settings.NodeSetting;
import java.util.Locale;

/** When a node keeps projections, and asks for numberings. Answers are the same in every mode, and all but the first are for testing that. */
public enum ProjectionMode {
    /** Built in the background, once scans have asked for one often enough to repay it. */
    AUTO,
    /** Built at once by the first scan that could use one, however little that gains. */
    ON,
    OFF,
    /** As {@link #ON}, and dropped at random moments, also while scans are reading them. */
    RANDOM;

    /** As this node's settings say. */
    public static ProjectionMode inForce() {
        return valueOf(NodeSetting.PROJECTIONS.choice().toUpperCase(Locale.ROOT));
    }

    public boolean isForced() {
        return this == ON || this == RANDOM;
    }
}
