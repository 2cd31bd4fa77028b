package io.cutline.cut;

import io.cutline.cluster.data.Timeline;
import io.cutline.cluster.data.Timelines;
import io.cutline.planted.StandIn;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Each leader gives what it has when it is asked, and not what it had when its gate closed. It tears a cut when a node is asked late. */
public final class NumbersAtOpening {
    private NumbersAtOpening() {}

    @StandIn(in = CutService.class)
    static CompletableFuture<Optional<Timeline.Vouched>> committedAt(
            Timelines timelines, UUID group, long early, long late) {
        long asked = timelines.gates().now();
        return timelines.committedAt(group, asked, asked);
    }
}
