package io.cutline.exec.coordinator;

import io.cutline.exec.operator.Branch;
import io.cutline.exec.task.ByNumbers;
import io.cutline.exec.task.ScanReply;
import io.cutline.plan.physical.KeySet;
import io.cutline.plan.physical.StageSplit;
import io.cutline.plan.physical.Step;
import io.cutline.shard.numbering.NumberSet;
import java.util.List;

/** What a scan {@link ByNumbers} needs of its reader. */
interface NumberedScan {
    ByNumbers asked();

    /** For a {@link ByNumbers.Fetch}, a set for each shard. */
    default List<NumberSet> fetched() {
        return List.of();
    }

    /** A report on the scan of the plan that it stands for. */
    ScanReport report(StageSplit split, List<KeySet> keys);

    /** Takes what a page has beside its rows. It may throw, to end the scan. */
    void take(ScanReply.Rows page);

    /** Gives the sink what the workers would have, had none declined. */
    default void readDeclined(List<Step> onWorkers, Branch sink) {}
}
