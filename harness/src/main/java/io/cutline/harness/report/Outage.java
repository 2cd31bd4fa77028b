package io.cutline.harness.report;

import io.cutline.harness.load.Sample;
import java.io.Serializable;
import java.util.OptionalDouble;

/**
 * A node suffered a fault from {@code from} until {@code back}.
 *
 * @param green when the cluster was green again, for the kinds that wait for that, and otherwise {@code back}
 */
public record Outage(Kind kind, int node, long from, long back, long green) implements Serializable {

    public enum Kind {
        KILL,
        PAUSE,
        /** Stopped for most of the time, in spells too short for an election. */
        SLOW,
        /** Cut off from the other nodes, though not from clients. */
        PARTITION,
        /** Killed, and started on an empty disk. */
        WIPE,
        /** Asked to stop, and started again, as in an upgrade. */
        RESTART;

        public boolean awaitsGreen() {
            return this == WIPE || this == RESTART;
        }
    }

    OptionalDouble greenAfterSeconds() {
        return kind.awaitsGreen() ? OptionalDouble.of((green - back) / 1e9) : OptionalDouble.empty();
    }

    /** Whether the request was in the victim's hands while it was down, where no promise covers it. */
    boolean caught(Sample sample) {
        Sample.Timing timing = sample.timing();
        return timing.node() == node && timing.done() >= from && timing.sent() <= back;
    }
}
