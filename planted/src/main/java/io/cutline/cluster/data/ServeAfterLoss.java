package io.cutline.cluster.data;

import io.cutline.cluster.witness.TestimonyCheck;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.planted.StandIn;

/** A group serves documents though it has lost writes. Without this, it would refuse them, and hide what a bug has done. */
public final class ServeAfterLoss {
    private ServeAfterLoss() {}

    @StandIn(in = Clearance.class)
    static boolean isMetBy(
            LedgerChecks.Floor floor, IndexInfo index, GroupInfo group, long[] seqNos, LogLineage lineage) {
        return true;
    }

    @StandIn(in = Clearance.class)
    static boolean isMet(TestimonyCheck check, int epoch) {
        return true;
    }
}
