package io.cutline.server.net;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Where the connections to one port wait for a thread, in the order of their coming. Those that are still sending their requests come
 * last, since each would keep a thread to itself for as long as its client liked. Thread-safe.
 *
 * <p>A thread is started for each. But a client that gets no answer opens more connections, and a busy node starts threads far more
 * slowly than that. So a thread that is free takes whoever has waited longest, and those who have had to wait share their threads.
 *
 * <p>While writes queue here for want of CPU, hardly any more are started. They would only move the queue from here, where it is in
 * order and can be refused, into the system's scheduler, where it starves the few threads that save the writes.
 * The same goes for those who are still sending, whose threads would starve the loops that read.
 */
final class Lobby {
    private static final Duration PROMPT = Duration.ofMillis(100);

    /** Half of the time within which a request is promised to begin, since it also waited to be accepted and read. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** More than a large pool opens at once, or than a pause of the node finds here. */
    static final int CROWD = 256;

    /** A thread starts far sooner where a core is idle. */
    private static final Duration SLOW_START = Duration.ofMillis(1);

    /** A connection's place. */
    static final class Guest {
        private final Consumer<Duration> work;

        /** Since when its client has waited for the node. */
        private volatile long sinceNanos;

        private Guest(Consumer<Duration> work, long sinceNanos) {
            this.work = work;
            this.sinceNanos = sinceNanos;
        }
    }

    /** Guarded by this, as is the next. */
    private final Queue<Guest> ready = new ArrayDeque<>();

    private final SequencedSet<Guest> sending = new LinkedHashSet<>();
    private final Executor starters;
    private final ThreadFactory threads;
    private final LongSupplier nanoTime;
    private final AtomicBoolean looksAgain = new AtomicBoolean();
    private volatile long writesQueueUntilNanos;
    private volatile long nextStartNanos;

    Lobby(Executor starters, ThreadFactory threads, LongSupplier nanoTime) {
        this.starters = starters;
        this.threads = threads;
        this.nanoTime = nanoTime;
        writesQueueUntilNanos = nanoTime.getAsLong();
        nextStartNanos = writesQueueUntilNanos;
    }

    /** Never blocks. The work may keep its thread for as long as it likes, and is told how long it waited for it. */
    Guest enter(Consumer<Duration> work, boolean isSending) {
        Guest guest = new Guest(work, nanoTime.getAsLong());
        synchronized (this) {
            (isSending ? sending : ready).add(guest);
        }
        starters.execute(this::startIfDue);
        return guest;
    }

    /** Its client now waits for the node. */
    void hasSent(Guest guest) {
        synchronized (this) {
            if (!sending.remove(guest)) {
                return;
            }
            guest.sinceNanos = nanoTime.getAsLong();
            ready.add(guest);
        }
        starters.execute(this::startIfDue);
    }

    private synchronized Guest firstReady() {
        return ready.peek();
    }

    private synchronized Guest poll() {
        if (!ready.isEmpty() || sending.isEmpty()) {
            return ready.poll();
        }
        Guest guest = sending.removeFirst();
        guest.sinceNanos = nanoTime.getAsLong();
        return guest;
    }

    private synchronized int crowd() {
        return ready.size();
    }

    private synchronized int size() {
        return ready.size() + sending.size();
    }

    private boolean startIfDue() {
        if (size() == 0) {
            return false;
        }
        Guest first = firstReady();
        long now = nanoTime.getAsLong();
        // Refusing writes keeps the wait shorter than this, unless the threads are all taken by something else.
        boolean mayWait =
                first == null || (now - writesQueueUntilNanos < 0 && now - first.sinceNanos < 2 * PATIENCE.toNanos());
        if (mayWait && now - nextStartNanos < 0) {
            if (!looksAgain.getAndSet(true)) {
                CompletableFuture.delayedExecutor(PROMPT.toNanos(), TimeUnit.NANOSECONDS, starters)
                        .execute(this::lookAgain);
            }
            return false;
        }
        threads.newThread(this::serveGuests).start();
        long startedNanos = nanoTime.getAsLong();
        if (startedNanos - now > SLOW_START.toNanos()) {
            nextStartNanos = startedNanos + PROMPT.toNanos();
        }
        return true;
    }

    private void lookAgain() {
        looksAgain.set(false);
        int lacking = size();
        while (lacking > 0 && startIfDue()) {
            lacking--;
        }
    }

    private void serveGuests() {
        for (Guest guest = poll(); guest != null; guest = poll()) {
            guest.work.accept(Duration.ofNanos(nanoTime.getAsLong() - guest.sinceNanos));
        }
    }

    /** A connection that got its thread promptly keeps it, so that a flood of new ones does not hold up those that were there before. */
    boolean wantsThreadOf(Duration waited) {
        return waited.compareTo(PROMPT) > 0 && crowd() > 0;
    }

    /** Whether a write that has waited so long is refused. */
    boolean sheds(Duration waited) {
        if (waited.compareTo(PROMPT) > 0 && crowd() >= CROWD / 8) {
            writesQueueUntilNanos = nanoTime.getAsLong() + PATIENCE.toNanos();
        }
        return waited.compareTo(PATIENCE) > 0 && crowd() >= CROWD;
    }
}
