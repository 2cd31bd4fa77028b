package io.cutline.cluster.data;

import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.core.rpc.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** The writes that a leader has sent back, with their room. Their senders need not send them twice, nor wait again. Thread-safe. */
final class KeptWrites {
    /** Beyond what a sender is known to take. Other writes lack that room meanwhile. */
    private static final Duration KEEP_FOR = Duration.ofSeconds(2);

    record Kept(Operation.Apply apply, WriteGate.Verdict.Admitted room) {}

    private record Timed(Kept kept, Scheduler.Timer end) {}

    private final Scheduler scheduler;
    private final Map<UUID, Timed> byId = new ConcurrentHashMap<>();

    KeptWrites(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** @param delayNanos how long its sender is known to take */
    synchronized void keep(Kept kept, long delayNanos) {
        UUID id = kept.apply().id();
        drop(id);
        byId.put(id, new Timed(kept, scheduler.schedule(KEEP_FOR.plusNanos(2 * delayNanos), () -> drop(id))));
    }

    /** The caller must give the room back. */
    Optional<Kept> take(UUID id) {
        Optional<Timed> timed = Optional.ofNullable(byId.remove(id));
        timed.ifPresent(found -> found.end().cancel());
        return timed.map(Timed::kept);
    }

    private synchronized void drop(UUID id) {
        take(id).ifPresent(kept -> kept.room().leave().run());
    }
}
