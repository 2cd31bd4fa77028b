package io.cutline.cut;

import io.cutline.planted.StandIn;
import java.util.List;
import java.util.Optional;

/** A query shares any cut that another on its node holds, however old. */
public final class ShareHeldCut {
    private ShareHeldCut() {}

    @StandIn(in = CutBoard.class)
    static Optional<DatedCut> find(CutBoard board, CutBoard.Waiter waiter) {
        List<DatedCut> held = board.inUse();
        return waiter.wanted().latest() || held.isEmpty() ? board.find(waiter) : Optional.of(held.getFirst());
    }
}
