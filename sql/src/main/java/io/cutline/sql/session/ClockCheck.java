package io.cutline.sql.session;

import io.cutline.core.CutlineException;
import io.cutline.cut.Cuts;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.OtherClocks;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Has a second clock vouch for the one by which a query takes its cut and its lease. Begun before those, it runs beside the query. */
final class ClockCheck {
    private static final Duration PATIENCE = Duration.ofSeconds(4);

    private final Cuts cuts;
    private final List<IndexInfo> read;
    private final CancellationToken watch;
    private OtherClocks.Check check;
    private boolean vouched;

    ClockCheck(Cuts cuts, boolean takesCut, List<IndexInfo> read, CancellationToken watch) {
        this.cuts = cuts;
        this.read = read;
        this.watch = watch;
        vouched = !takesCut;
        check = vouched ? OtherClocks.Check.NONE : cuts.checkClock(read);
    }

    /**
     * Asked before any rows are given. If not, the query must begin again, and the next check has begun.
     *
     * @param onCancel gets the watch back after the wait
     */
    boolean wasRight(Consumer<CutlineException> onCancel) {
        if (!vouched) {
            vouched = watch.await(check.outcome(PATIENCE));
            watch.onCancel(onCancel);
            if (!vouched) {
                check = cuts.checkClock(read);
            }
        }
        return vouched;
    }
}
