package io.cutline.exec.coordinator;

import io.cutline.core.settings.NodeSetting;
import java.util.Locale;

/** When joins try to go by numbers. Answers are the same in every mode, and all but the first are for testing that. */
public enum KeyNumbering {
    /** Where that is likely to pay. */
    AUTO,
    /** Wherever it is possible. Whatever else is meant for many keys is done for any too. */
    ON,
    OFF;

    /** As this node's settings say. It is the mode of projections that renumbers and drops at random. */
    public static KeyNumbering inForce() {
        String choice = NodeSetting.KEY_NUMBERS.choice();
        return choice.equals("random") ? ON : valueOf(choice.toUpperCase(Locale.ROOT));
    }

    public boolean isForced() {
        return this == ON;
    }
}
