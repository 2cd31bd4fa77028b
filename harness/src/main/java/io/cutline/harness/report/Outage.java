package io.cutline.harness.report;

import io.cutline.harness.load.Sample;
import java.io.Serializable;

/** A node suffered a fault from {@code from} until {@code back}. */
public record Outage(Kind kind, int node, long from, long back) implements Serializable {

    public enum Kind {
        KILL,
        PAUSE,
        /** Stopped for most of the time, in spells too short for an election. */
        SLOW,
        /** Cut off from the other nodes, though not from clients. */
        PARTITION
    }

    /** Whether the request was in the victim's hands while it was down, where no promise covers it. */
    boolean caught(Sample sample) {
        Sample.Timing timing = sample.timing();
        return timing.node() == node && timing.done() >= from && timing.sent() <= back;
    }
}
