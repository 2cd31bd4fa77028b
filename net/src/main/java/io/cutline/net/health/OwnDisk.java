package io.cutline.net.health;

import io.cutline.core.rpc.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How this node's disk is doing, by a small write and sync several times a second. That takes next to no CPU and waits in no queue of
 * the node's, so a busy node does not pass for one with a bad disk. Thread-safe, and asking never touches the disk.
 */
public final class OwnDisk {
    private static final Logger LOG = LoggerFactory.getLogger(OwnDisk.class);
    private static final Duration PROBE_EVERY = Duration.ofMillis(250);

    /** A cut waits for two or three syncs in a row, and an election for more. */
    private static final long PROMPT_NANOS = Duration.ofMillis(500).toNanos();

    /** As long as a leader may be silent. A sound disk has shorter stalls now and then. */
    private static final long PATIENCE_NANOS = Duration.ofMillis(1400).toNanos();

    /** For how long an error counts against the disk. Its leads go meanwhile, and the probation then keeps them away. */
    private static final long ERROR_COUNTS_NANOS = Duration.ofSeconds(10).toNanos();

    /** Writes and syncs. It may block for ever. */
    public interface Probe {
        void run() throws IOException;
    }

    private final Scheduler clock;
    /** The start of the first probe since the last that succeeded. */
    private OptionalLong waitingSinceNanos = OptionalLong.empty();
    /** The start of the first since the last that was prompt. */
    private OptionalLong slowSinceNanos = OptionalLong.empty();

    private OptionalLong erredNanos = OptionalLong.empty();
    private long lastTookNanos;

    OwnDisk(Scheduler clock) {
        this.clock = clock;
    }

    /** Until this is called, the disk counts as sound. {@code thread} must have nothing else to do. */
    public void watch(Scheduler thread, Probe probe) {
        thread.execute(() -> run(thread, probe));
    }

    private void run(Scheduler thread, Probe probe) {
        boolean first = began();
        Duration rest = PROBE_EVERY;
        try {
            probe.run();
            if (!succeededPromptly()) {
                // The whole process may have been paused, and only another probe can clear the disk.
                rest = Duration.ZERO;
            }
        } catch (IOException | RuntimeException e) {
            if (first) {
                LOG.warn("Cannot write to the data folder: {}", e.toString());
            }
        } finally {
            thread.schedule(rest, () -> run(thread, probe));
        }
    }

    /** False if the last probe failed. */
    synchronized boolean began() {
        boolean first = waitingSinceNanos.isEmpty();
        long now = clock.nanoTime();
        waitingSinceNanos = OptionalLong.of(waitingSinceNanos.orElse(now));
        slowSinceNanos = OptionalLong.of(slowSinceNanos.orElse(now));
        return first;
    }

    synchronized boolean succeededPromptly() {
        lastTookNanos = nanosSince(waitingSinceNanos);
        waitingSinceNanos = OptionalLong.empty();
        if (lastTookNanos <= PROMPT_NANOS) {
            slowSinceNanos = OptionalLong.empty();
        }
        return slowSinceNanos.isEmpty();
    }

    /**
     * An error has stopped a replica. The probes may all miss such errors, and each would silence one more group that this node leads,
     * so for a while the disk counts as slow.
     */
    public synchronized void erred() {
        erredNanos = OptionalLong.of(clock.nanoTime());
    }

    private boolean hasErredLately() {
        return erredNanos.isPresent() && nanosSince(erredNanos) < ERROR_COUNTS_NANOS;
    }

    /** Whether every probe has been slow for some time, or has failed, or the disk has lately {@link #erred}. */
    public synchronized boolean isSlow() {
        return nanosSince(slowSinceNanos) > PATIENCE_NANOS || hasErredLately();
    }

    /** For how long the disk has hung, failed or been full. */
    public synchronized Duration unwritableFor() {
        return Duration.ofNanos(nanosSince(waitingSinceNanos));
    }

    /** How long a sync takes, at least. One that fails holds its group up as long as a silent leader does. */
    synchronized long delayNanos() {
        long probed = Math.max(lastTookNanos, nanosSince(waitingSinceNanos));
        return hasErredLately() ? Math.max(probed, PATIENCE_NANOS) : probed;
    }

    /** By comparison, so that where all disks are slow no lead moves. */
    synchronized boolean lagsBehind(long peerDelayNanos) {
        return isSlow() && delayNanos() > 4 * peerDelayNanos;
    }

    /** Of a peer whose disk is slow. Holds sooner than that would find that it {@link #lagsBehind}, so that no lead goes back and forth. */
    synchronized boolean outdoes(long peerDelayNanos) {
        return peerDelayNanos > 2 * delayNanos();
    }

    private long nanosSince(OptionalLong nanos) {
        return nanos.isEmpty() ? 0 : clock.nanoTime() - nanos.getAsLong();
    }
}
