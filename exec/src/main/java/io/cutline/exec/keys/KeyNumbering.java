package io.cutline.exec.keys;

import io.cutline.core.settings.NodeSetting;
import java.util.Locale;

/** When a join's keywords travel as numbers. Answers are the same in every mode, and all but the first are for testing that. */
public enum KeyNumbering {
    /** Where the same keys are likely to travel again and again. */
    AUTO,
    ON,
    OFF,
    /** As {@link #ON}, and dictionaries and translations are dropped at random moments. */
    RANDOM;

    /** Fewer do not repay the names of their dictionaries. */
    private static final int FEW_KEYS = 128;

    /** As this node's settings say. */
    public static KeyNumbering inForce() {
        return valueOf(NodeSetting.KEY_NUMBERS.choice().toUpperCase(Locale.ROOT));
    }

    public boolean isForced() {
        return this == ON || this == RANDOM;
    }

    /** Each node of the larger index has a dictionary of its own, and to translate them all would cost more than the text. */
    public boolean suits(double keys, double buildDocuments, double probeDocuments) {
        return this == AUTO ? keys >= FEW_KEYS && buildDocuments <= probeDocuments : isForced();
    }
}
