package io.cutline.sql.session;

import io.cutline.cut.Cut;
import io.cutline.cut.CutLease;
import io.cutline.metadata.IndexInfo;
import io.cutline.sql.CutReport;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * What one statement reads at. The cut stays readable until this is closed, by any thread and any number of times.
 *
 * @param report empty if the statement names no index
 */
record Snapshot(Optional<CutReport> report, Runnable release) implements AutoCloseable {
    static final Snapshot NONE = new Snapshot(Optional.empty(), () -> {});

    private static final Cut NO_CUT = new Cut(0, Map.of());

    /** For the statement that asked for the lease. */
    Snapshot(CutLease lease, List<IndexInfo> indices, Runnable release) {
        this(new CutReport(lease.cut(), lease.grantedAgeMillis(), indices), release);
    }

    Snapshot(CutReport report, Runnable release) {
        this(Optional.of(report), once(release));
    }

    private static Runnable once(Runnable action) {
        AtomicBoolean done = new AtomicBoolean();
        return () -> {
            if (!done.getAndSet(true)) {
                action.run();
            }
        };
    }

    /** Takes this one's place, with the indices as a later state has them. */
    Snapshot of(List<IndexInfo> indices) {
        return new Snapshot(report.map(taken -> new CutReport(taken.cut(), taken.ageMillis(), indices)), release);
    }

    Cut cut() {
        return report.map(CutReport::cut).orElse(NO_CUT);
    }

    @Override
    public void close() {
        release.run();
    }
}
