package io.cutline.exec.coordinator;

import io.cutline.core.knob.Knob;
import java.util.concurrent.atomic.AtomicInteger;

/** How a statement's runs have gone on this node. Thread-safe, though a count may miss runs that end together. */
final class RunHistory {
    /** A statement is planned for its constants alone until this run. */
    private static final Knob FIRST_PREPARED = new Knob("run_history.first_prepared", 3, 1);

    /** After so many brief runs in a row, the next is expected to be brief too. */
    private static final Knob BRIEF_RUNS = new Knob("run_history.brief_runs", 8, 0);

    private final AtomicInteger runs = new AtomicInteger();
    private final AtomicInteger briefRuns = new AtomicInteger();

    /** Counts a run, and says whether the statement has had enough to be worth preparing. */
    boolean countRun() {
        return runs.get() >= FIRST_PREPARED.value() || runs.incrementAndGet() >= FIRST_PREPARED.value();
    }

    /** Whether a run is likely to end soon, and with few rows. */
    boolean isBrief() {
        return briefRuns.get() >= BRIEF_RUNS.value();
    }

    void noteEnd(boolean wasBrief) {
        if (!wasBrief) {
            briefRuns.set(0);
        } else if (!isBrief()) {
            briefRuns.incrementAndGet();
        }
    }
}
