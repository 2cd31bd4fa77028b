package io.cutline.cut;

import io.cutline.planted.StandIn;

/** A query that asks for the latest cut gets the newest one at hand. */
public final class LatestDoesNotWait {
    private LatestDoesNotWait() {}

    @StandIn(in = CutBoard.class, method = "find")
    static boolean latest(Cuts.Wanted wanted) {
        return false;
    }
}
