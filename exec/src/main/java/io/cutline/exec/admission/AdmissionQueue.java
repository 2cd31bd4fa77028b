package io.cutline.exec.admission;

import io.cutline.core.ErrorCode;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Lets a bounded number of queries run and a bounded number wait, in order of arrival. Thread-safe. */
final class AdmissionQueue {
    private final int maxRunning;
    private final int maxQueued;
    private final Set<Ticket> running = new HashSet<>();
    private final LinkedHashSet<Ticket> queued = new LinkedHashSet<>();

    AdmissionQueue(int maxRunning, int maxQueued) {
        this.maxRunning = maxRunning;
        this.maxQueued = maxQueued;
    }

    synchronized Ticket enter() {
        if (running.size() == maxRunning && queued.size() == maxQueued) {
            throw ErrorCode.OVERLOADED.error(
                    "too many queries: ",
                    maxRunning,
                    " like this one are running, and cutline.max_queued_queries is ",
                    maxQueued);
        }
        Ticket ticket = new Ticket();
        queued.add(ticket);
        admitNext();
        return ticket;
    }

    /** Only if that takes no waiting. */
    synchronized Optional<Ticket> tryEnter() {
        return running.size() < maxRunning ? Optional.of(enter()) : Optional.empty();
    }

    private synchronized void leave(Ticket ticket) {
        running.remove(ticket);
        queued.remove(ticket);
        admitNext();
    }

    private void admitNext() {
        if (running.size() < maxRunning && !queued.isEmpty()) {
            Ticket next = queued.removeFirst();
            running.add(next);
            next.admitted.complete(null);
        }
    }

    synchronized int running() {
        return running.size();
    }

    synchronized int queued() {
        return queued.size();
    }

    final class Ticket {
        final CompletableFuture<Void> admitted = new CompletableFuture<>();

        /** Gives up the place, in the queue or among the running. Doing so again does nothing. */
        void leave() {
            AdmissionQueue.this.leave(this);
        }
    }
}
