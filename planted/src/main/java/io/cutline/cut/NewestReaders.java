package io.cutline.cut;

import io.cutline.cluster.data.Timeline;
import io.cutline.cluster.data.Timelines;
import io.cutline.planted.StandIn;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Each group is read as of its own last refresh, once a second, as a search engine would, and not at one instant. */
public final class NewestReaders {
    private NewestReaders() {}

    @StandIn(in = CutService.class)
    static CompletableFuture<Optional<Timeline.Vouched>> committedAt(
            Timelines timelines, UUID group, long early, long late) {
        long refreshed = early
                - Math.floorMod(
                        early + group.getLeastSignificantBits(),
                        Duration.ofSeconds(1).toNanos());
        return timelines.committedAt(group, refreshed, refreshed);
    }
}
