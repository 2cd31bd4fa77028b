package io.cutline.harness.report;

import io.cutline.harness.load.Sample;
import java.io.Serializable;

/** A node was killed or paused at {@code from}, and started again or resumed at {@code back}. */
public record Outage(Kind kind, int node, long from, long back) implements Serializable {

    public enum Kind {
        KILL,
        PAUSE
    }

    /** Whether the request was in the victim's hands while it was down, where no promise covers it. */
    boolean caught(Sample sample) {
        Sample.Timing timing = sample.timing();
        return timing.node() == node && timing.done() >= from && timing.sent() <= back;
    }
}
