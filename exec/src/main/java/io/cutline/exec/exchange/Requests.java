package io.cutline.exec.exchange;

import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.exec.task.WorkerCalls;
import io.cutline.plan.physical.Cursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Sends one scan's requests, with the fragment if the node does not keep it. */
final class Requests {
    private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(15);

    private final Dispatcher dispatcher;
    private final Dispatcher.Job job;
    private final Dispatcher.LocalWorker local;
    private final Keepers keepers;
    /** What this node was asked, if it is a relay. */
    private final Optional<ScanRequest> above;

    private Duration timeout = FIRST_TIMEOUT;
    private volatile boolean ordered;

    Requests(
            Dispatcher dispatcher,
            Dispatcher.Job job,
            Dispatcher.LocalWorker local,
            Keepers keepers,
            Optional<ScanRequest> above) {
        this.local = local;
        this.dispatcher = dispatcher;
        this.job = job;
        this.keepers = keepers;
        this.above = above;
        above.ifPresent(request -> timeout = Duration.ofMillis(request.timeoutMillis()));
        ordered = above.filter(ScanRequest::ordered).isPresent()
                || job.cursors().stream().anyMatch(cursor -> cursor.afterSeqNo() >= 0);
    }

    boolean areRelayed() {
        return above.isPresent();
    }

    boolean areOrdered() {
        return ordered;
    }

    /** @param allParts how many the scan has left */
    Attempt send(String node, List<Part> parts, int allParts) {
        List<Cursor> cursors = new ArrayList<>();
        parts.forEach(part -> cursors.addAll(part.cursors()));
        var keeper = new Keepers.Keeper(node, parts.getFirst().isRange());
        Optional<Packed> fragment = keepers.has(keeper) ? Optional.empty() : Optional.of(job.fragment());
        var request = new ScanRequest(job.id(), fragment, cursors, ordered, timeout.toMillis(), pageShare(allParts));
        long nowNanos = dispatcher.scheduler.nanoTime();
        Attempt attempt = new Attempt(node, parts, request, nowNanos, call(keeper, request));
        dispatcher.peers.get(node).requestOpened();
        // A worker keeps a large fragment to the end, so that more parts can follow it there without a second copy.
        if (job.fragment().isLarge()) {
            keepers.add(keeper);
        }
        return attempt;
    }

    /** Rows that a relay cannot merge must fit its own page together. Others are tried whole, as an overflow is dear. */
    private int pageShare(int allParts) {
        return above.map(
                        request -> request.pageShare() * (ordered || job.merge().isEmpty() ? allParts : 1))
                .orElse(1);
    }

    private CompletableFuture<ScanReply> call(Keepers.Keeper to, ScanRequest request) {
        boolean bulk = ordered || job.fragment().isLarge();
        if (to.relay()) {
            var relayed =
                    new Relay.Request(request, job.index().name(), job.index().uuid(), job.shape(), job.merge());
            return dispatcher.transport.call(to.node(), bulk ? Relay.BULK_SCAN : Relay.SCAN, relayed, timeout);
        }
        return to.node().equals(dispatcher.transport.self())
                ? local.scan(request)
                : dispatcher.transport.call(
                        to.node(), bulk ? WorkerCalls.BULK_SCAN : WorkerCalls.SCAN, request, timeout);
    }

    void close(Attempt attempt) {
        attempt.close();
        dispatcher.peers.get(attempt.node).requestClosed();
    }

    void abandon(Attempt attempt) {
        keepers.addPossible(keeper(attempt));
        close(attempt);
    }

    void answered(Attempt attempt, ScanReply.Page page) {
        // A cursor may now lie inside a shard, and only an ordered scan can start there.
        if (page.overflowed()) {
            ordered = true;
        }
        if (!page.remaining().isEmpty()) {
            keepers.add(keeper(attempt));
        }
    }

    void forgotten(Attempt attempt) {
        keepers.remove(keeper(attempt));
    }

    /** No timeout suits every scan, so one that runs out on a live node is taken to have been too short. */
    void timedOut(Attempt attempt) {
        timeout = Duration.ofMillis(Math.max(timeout.toMillis(), 4 * attempt.request.timeoutMillis()));
    }

    /** A relay may be asked for another page, so its workers keep the fragment for as long as it does. */
    void end() {
        if (!areRelayed()) {
            keepers.release();
        }
    }

    private static Keepers.Keeper keeper(Attempt attempt) {
        return new Keepers.Keeper(attempt.node, attempt.isToRelay());
    }
}
