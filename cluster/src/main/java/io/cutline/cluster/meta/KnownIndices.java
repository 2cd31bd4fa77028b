package io.cutline.cluster.meta;

import com.google.common.collect.Maps;
import io.cutline.core.rpc.AwakeClock;
import io.cutline.core.rpc.Scheduler;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Since when this node has known each index and named cut, and so whether a request can have meant it. A request that waited in a socket while the
 * node was paused looks new. So an index that was made meanwhile counts as known only once all such requests have been read.
 * Thread-safe. See journal/bugs/122-abandoned-delete.md.
 */
public final class KnownIndices {
    private static final Duration TIME_TO_READ = Duration.ofSeconds(3);

    private record Known(UUID id, long sinceNanos) {}

    private final MetadataClient metadata;
    private final Scheduler scheduler;
    private final Queue<AwakeClock.Leap> pauses = new ConcurrentLinkedQueue<>();
    private Map<String, Known> indices = new HashMap<>();
    private Map<String, Known> cuts = new HashMap<>();
    private Optional<AwakeClock.Leap> lastPause = Optional.empty();

    /** Call it before the client starts, and with that client's scheduler. */
    public KnownIndices(MetadataClient metadata, Scheduler scheduler) {
        this.metadata = metadata;
        this.scheduler = scheduler;
        metadata.listen(this::see);
        metadata.awakeClock().listen(pauses::add);
    }

    /** The index of this name, unless it may be newer than a request that was read at that time by the scheduler's clock. */
    public synchronized Optional<UUID> meantBy(String name, long readNanos) {
        now();
        return knownAt(readNanos, indices.get(name));
    }

    /** Likewise, the pin of the named cut. */
    public synchronized Optional<UUID> cutMeantBy(String name, long readNanos) {
        now();
        return knownAt(readNanos, cuts.get(name));
    }

    private static Optional<UUID> knownAt(long readNanos, Known found) {
        return Optional.ofNullable(found)
                .filter(known -> readNanos - known.sinceNanos() >= 0)
                .map(Known::id);
    }

    private synchronized void see(ClusterState state) {
        long now = now();
        boolean isCatchingUp = lastPause
                .filter(pause -> !metadata.hasCaughtUpWith(pause.toNanos()))
                .isPresent();
        long sinceNanos = isCatchingUp ? now + TIME_TO_READ.toNanos() : now;
        indices = renewed(indices, Maps.transformValues(state.indices(), IndexInfo::uuid), sinceNanos);
        Map<String, UUID> pins = new HashMap<>();
        state.namedCuts().forEach(cut -> pins.put(cut.name(), cut.pin()));
        cuts = renewed(cuts, pins, sinceNanos);
    }

    private static Map<String, Known> renewed(Map<String, Known> before, Map<String, UUID> now, long sinceNanos) {
        Map<String, Known> next = new HashMap<>();
        now.forEach((name, id) -> {
            Known old = before.get(name);
            next.put(name, old != null && old.id().equals(id) ? old : new Known(id, sinceNanos));
        });
        return next;
    }

    /** Reads the clock, and so finds a pause on whichever thread wakes first. */
    private synchronized long now() {
        long now = scheduler.nanoTime();
        metadata.awakeClock().look();
        for (AwakeClock.Leap pause; (pause = pauses.poll()) != null; ) {
            startAgainAfter(pause);
        }
        return now;
    }

    private void startAgainAfter(AwakeClock.Leap pause) {
        lastPause = Optional.of(pause);
        for (Map<String, Known> byName : List.of(indices, cuts)) {
            byName.replaceAll((_, known) -> known.sinceNanos() - pause.fromNanos() > 0
                    ? new Known(known.id(), pause.toNanos() + TIME_TO_READ.toNanos())
                    : known);
        }
    }
}
