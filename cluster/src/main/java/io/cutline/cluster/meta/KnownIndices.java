package io.cutline.cluster.meta;

import io.cutline.core.rpc.AwakeClock;
import io.cutline.core.rpc.Scheduler;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.IndexInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Since when this node has known each index, and so whether a request can have meant it. A request that waited in a socket while the
 * node was paused looks new. So an index that was made meanwhile counts as known only once all such requests have been read.
 * Thread-safe. See journal/bugs/122-abandoned-delete.md.
 */
public final class KnownIndices {
    private static final Duration TIME_TO_READ = Duration.ofSeconds(3);

    private record Known(UUID index, long sinceNanos) {}

    private final MetadataClient metadata;
    private final Scheduler scheduler;
    private final Queue<AwakeClock.Leap> pauses = new ConcurrentLinkedQueue<>();
    private Map<String, Known> byName = new HashMap<>();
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
        return Optional.ofNullable(byName.get(name))
                .filter(known -> readNanos - known.sinceNanos() >= 0)
                .map(Known::index);
    }

    private synchronized void see(ClusterState state) {
        long now = now();
        boolean isCatchingUp = lastPause
                .filter(pause -> !metadata.hasCaughtUpWith(pause.toNanos()))
                .isPresent();
        long sinceNanos = isCatchingUp ? now + TIME_TO_READ.toNanos() : now;
        Map<String, Known> next = new HashMap<>();
        for (IndexInfo index : state.indices().values()) {
            Known old = byName.get(index.name());
            next.put(
                    index.name(),
                    old != null && old.index().equals(index.uuid()) ? old : new Known(index.uuid(), sinceNanos));
        }
        byName = next;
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
        byName.replaceAll((_, known) -> known.sinceNanos() - pause.fromNanos() > 0
                ? new Known(known.index(), pause.toNanos() + TIME_TO_READ.toNanos())
                : known);
    }
}
