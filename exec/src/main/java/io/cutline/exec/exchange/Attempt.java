package io.cutline.exec.exchange;

import io.cutline.core.rpc.Scheduler;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One request to one node. It is open for as long as its parts' cursors are those that it was sent with. */
final class Attempt {
    final String node;
    final List<Split> parts;
    final ScanRequest request;
    final long sentNanos;
    final CompletableFuture<ScanReply> reply;
    private Scheduler.Timer timer = () -> {};
    private boolean open = true;
    private long silentNanos;

    Attempt(String node, List<Split> parts, ScanRequest request, long sentNanos, CompletableFuture<ScanReply> reply) {
        this.node = node;
        this.parts = parts;
        this.request = request;
        this.sentNanos = sentNanos;
        this.reply = reply;
        parts.forEach(part -> part.attempts.add(this));
    }

    boolean isOpen() {
        return open;
    }

    boolean isToRelay() {
        return parts.getFirst().isRange();
    }

    void watchBy(Scheduler.Timer next) {
        timer = next;
    }

    /**
     * How long the node has been silent while this one listened. It adds up the planned pauses between looks, not the
     * real ones, so that a coordinator which was itself paused blames nobody.
     */
    long countSilence(long pauseNanos, long sinceLastWordNanos) {
        silentNanos = Math.min(silentNanos + pauseNanos, sinceLastWordNanos);
        return silentNanos;
    }

    /** The parts that no later request covers. */
    List<Split> unhedged() {
        return parts.stream().filter(part -> part.attempts.getLast() == this).toList();
    }

    /** From now on its reply is ignored. The worker is told to stop, if it has not. */
    void close() {
        open = false;
        timer.cancel();
        parts.forEach(part -> part.attempts.remove(this));
        reply.cancel(false);
    }
}
