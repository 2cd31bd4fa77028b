package io.cutline.exec.exchange;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.exec.task.WorkerCalls;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** What this node has seen of the workers: how long each keeps a request waiting, and which may be unwell. Thread-safe. */
final class WorkerHealth {
    private static final long PROMPT_NANOS = Duration.ofMillis(40).toNanos();
    private static final long PING_PAUSE_NANOS = Duration.ofMillis(100).toNanos();
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);
    private static final int PINGS_TO_RECOVER = 3;
    private static final double LEAST_WAIT_NANOS = 1e5;
    private static final double NANOS_PER_OPEN_REQUEST = 1e6;
    private static final int FEW = 5;
    /** A bad record fades, or a node that is avoided could never clear it. */
    private static final double FADE_NANOS = 1e9;

    /** Creeps towards the median, so that one slow node does not move it. A lost update does no harm. */
    private volatile double usualWaitNanos = LEAST_WAIT_NANOS;

    private final Transport transport;
    private final Scheduler clock;
    private final Consumer<String> away;
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();

    /** @param away is told each time that a node fails to answer */
    WorkerHealth(Transport transport, Scheduler clock, Consumer<String> away) {
        this.away = away;
        this.transport = transport;
        this.clock = clock;
    }

    Peer get(String node) {
        return peers.computeIfAbsent(node, Peer::new);
    }

    /** How long requests have lately waited for a core, whichever node they went to. */
    double usualWaitNanos() {
        return usualWaitNanos;
    }

    void noteWait(long nanos) {
        double usual = usualWaitNanos;
        usualWaitNanos = Math.max(LEAST_WAIT_NANOS, usual * (nanos > usual ? 1.03 : 0.97));
    }

    /** Whether more than a few nodes, and most of those in use, are late with pings. Then the fault is likely to be here. */
    boolean mostAreSuspect() {
        List<Peer> inUse = peers.values().stream().filter(Peer::isInUse).toList();
        return inUse.stream().filter(Peer::isLate).count() > Math.max(FEW, inUse.size() / 2);
    }

    final class Peer {
        private final String node;
        private int openRequests;
        private double delayNanos;
        private long measuredNanos = clock.nanoTime();
        private long heardNanos = measuredNanos;
        private long pingedNanos = measuredNanos - PING_PAUSE_NANOS;
        /** When the oldest ping was sent that no word has followed. */
        private OptionalLong askedNanos = OptionalLong.empty();

        private boolean pinging;
        private int pingsOwed;

        private Peer(String node) {
            this.node = node;
        }

        synchronized void requestOpened() {
            openRequests++;
        }

        synchronized void requestClosed() {
            openRequests--;
        }

        /** Notes time that a request spent on something other than useful work. */
        synchronized void delayed(long nanos) {
            delayNanos = 0.75 * fadedDelayNanos() + 0.25 * nanos;
            measuredNanos = clock.nanoTime();
        }

        synchronized void heard() {
            heardNanos = clock.nanoTime();
            askedNanos = OptionalLong.empty();
        }

        synchronized void failed() {
            pingsOwed = PINGS_TO_RECOVER;
            away.accept(node);
        }

        /** About how long one more request would wait. */
        synchronized double waitNanos() {
            return fadedDelayNanos() + unansweredNanos() + openRequests * NANOS_PER_OPEN_REQUEST;
        }

        synchronized long silentNanos() {
            return clock.nanoTime() - heardNanos;
        }

        /** For how long the node has said nothing, though it was asked to. */
        synchronized long unansweredNanos() {
            return askedNanos.isEmpty() ? 0 : clock.nanoTime() - askedNanos.getAsLong();
        }

        private double fadedDelayNanos() {
            return delayNanos * Math.exp((measuredNanos - clock.nanoTime()) / FADE_NANOS);
        }

        private synchronized boolean isInUse() {
            return openRequests > 0 || silentNanos() < PING_TIMEOUT.toNanos();
        }

        private synchronized boolean isLate() {
            return pingsOwed > 0 || (pinging && clock.nanoTime() - pingedNanos > PROMPT_NANOS);
        }

        /** A node is suspect from a failed call or a late ping until it answers several pings promptly. Asking sends those. */
        boolean isSuspect() {
            boolean suspect = isLate();
            if (suspect) {
                ping();
            }
            return suspect;
        }

        /** Tells a node that is busy with a long scan from one that is paused or cut off. */
        void ping() {
            synchronized (this) {
                long pauseNanos = pingsOwed > 0 ? PING_PAUSE_NANOS : PING_PAUSE_NANOS / 5;
                if (pinging || clock.nanoTime() - pingedNanos < pauseNanos) {
                    return;
                }
                pinging = true;
                pingedNanos = clock.nanoTime();
                askedNanos = OptionalLong.of(askedNanos.orElse(pingedNanos));
            }
            transport
                    .call(node, WorkerCalls.PING, Rpc.Empty.INSTANCE, PING_TIMEOUT)
                    .whenComplete((_, failure) -> pinged(failure == null));
        }

        private synchronized void pinged(boolean answered) {
            pinging = false;
            if (answered) {
                heard();
            } else {
                away.accept(node);
            }
            boolean prompt = answered && clock.nanoTime() - pingedNanos <= PROMPT_NANOS;
            pingsOwed = prompt ? Math.max(0, pingsOwed - 1) : PINGS_TO_RECOVER;
        }
    }
}
