package io.cutline.cluster.meta;

import io.cutline.metadata.IndexInfo;
import io.cutline.planted.StandIn;

/** The metadata does not stop an index that has lost writes. It goes with {@link io.cutline.cluster.data.ServeAfterLoss}. */
public final class ForgetLoss {
    private ForgetLoss() {}

    @StandIn(in = Command.NoteLoss.class)
    static IndexInfo withLostWrites(IndexInfo index) {
        return index;
    }
}
