package io.cutline.net.health;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Adds up the time in which this node could not have answered a ping, by calling itself on the pings' lane. So it sees a
 * garbage collection, a lack of cores and a handler that blocks, and nothing of the network. Thread-safe.
 */
final class Pulse {
    /** A pause may be counted short by this much, which is far less than a lost packet costs. */
    private static final Duration PERIOD = Duration.ofMillis(50);

    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Rpc<Rpc.Empty, Rpc.Empty> BEAT =
            Rpc.of("peer.pulse", Rpc.Lane.CONTROL, Rpc.Empty.class, Rpc.Empty.class);

    private final Transport transport;
    private final Scheduler scheduler;
    private boolean started;
    private long beatNanos;
    private long pausedNanos;

    Pulse(Transport transport, Scheduler scheduler) {
        this.transport = transport;
        this.scheduler = scheduler;
        transport.serve(BEAT, (_, empty) -> {
            beat();
            return CompletableFuture.completedFuture(empty);
        });
    }

    synchronized void startOnce() {
        if (!started) {
            started = true;
            beatNanos = scheduler.nanoTime();
            scheduler.repeat(PERIOD, () -> transport.call(transport.self(), BEAT, Rpc.Empty.INSTANCE, TIMEOUT));
        }
    }

    private synchronized void beat() {
        long now = scheduler.nanoTime();
        pausedNanos = pausedBy(now);
        beatNanos = now;
    }

    /** All pauses since it was started, if it was. One that has only just ended is among them. */
    synchronized Optional<Long> pausedNanos() {
        return started ? Optional.of(pausedBy(scheduler.nanoTime())) : Optional.empty();
    }

    private long pausedBy(long nowNanos) {
        return pausedNanos + Math.max(0, nowNanos - beatNanos - PERIOD.toNanos());
    }
}
