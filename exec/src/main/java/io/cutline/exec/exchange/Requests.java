package io.cutline.exec.exchange;

import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.exec.task.WorkerCalls;
import io.cutline.plan.physical.ShardCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Sends one scan's requests, with the fragment if the node does not keep it. */
final class Requests {
    private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(15);

    private final ExchangeManager exchanges;
    private final ExchangeManager.Job job;
    private final ExchangeManager.LocalWorker local;
    private final FragmentHolders fragmentHolders;
    /** What this node was asked, if it is a relay. */
    private final Optional<ScanRequest> above;

    private Duration timeout = FIRST_TIMEOUT;
    private volatile boolean ordered;

    Requests(
            ExchangeManager exchanges,
            ExchangeManager.Job job,
            ExchangeManager.LocalWorker local,
            FragmentHolders fragmentHolders,
            Optional<ScanRequest> above) {
        this.local = local;
        this.exchanges = exchanges;
        this.job = job;
        this.fragmentHolders = fragmentHolders;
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
    Attempt send(String node, List<Split> parts, int allParts) {
        List<ShardCursor> cursors = new ArrayList<>();
        parts.forEach(part -> cursors.addAll(part.cursors()));
        var holder = new FragmentHolders.Holder(node, parts.getFirst().isRange());
        Optional<Packed> fragment = fragmentHolders.has(holder) ? Optional.empty() : Optional.of(job.fragment());
        var request = new ScanRequest(job.id(), fragment, cursors, ordered, timeout.toMillis(), pageShare(allParts));
        long nowNanos = exchanges.scheduler.nanoTime();
        Attempt attempt = new Attempt(node, parts, request, nowNanos, call(holder, request));
        exchanges.peers.get(node).requestOpened();
        // A worker keeps a large fragment to the end, so that more parts can follow it there without a second copy.
        if (job.fragment().isLarge()) {
            fragmentHolders.add(holder);
        }
        return attempt;
    }

    /** Rows that a relay cannot merge must fit its own page together. Others are tried whole, as an overflow is dear. */
    private int pageShare(int allParts) {
        return above.map(
                        request -> request.pageShare() * (ordered || job.merge().isEmpty() ? allParts : 1))
                .orElse(1);
    }

    private CompletableFuture<ScanReply> call(FragmentHolders.Holder to, ScanRequest request) {
        boolean bulk = ordered || job.fragment().isLarge();
        if (to.relay()) {
            var relayed =
                    new Relay.Request(request, job.index().name(), job.index().uuid(), job.shape(), job.merge());
            return exchanges.transport.call(to.node(), bulk ? Relay.BULK_SCAN : Relay.SCAN, relayed, timeout);
        }
        return to.node().equals(exchanges.transport.self())
                ? local.scan(request)
                : exchanges.transport.call(
                        to.node(), bulk ? WorkerCalls.BULK_SCAN : WorkerCalls.SCAN, request, timeout);
    }

    void close(Attempt attempt) {
        attempt.close();
        exchanges.peers.get(attempt.node).requestClosed();
    }

    void abandon(Attempt attempt) {
        fragmentHolders.addPossible(holder(attempt));
        close(attempt);
    }

    void answered(Attempt attempt, ScanReply.Page page) {
        // A cursor may now lie inside a shard, and only an ordered scan can start there.
        if (page.overflowed()) {
            ordered = true;
        }
        if (!page.remaining().isEmpty()) {
            fragmentHolders.add(holder(attempt));
        }
    }

    void forgotten(Attempt attempt) {
        fragmentHolders.remove(holder(attempt));
    }

    /** No timeout suits every scan, so one that runs out on a live node is taken to have been too short. */
    void timedOut(Attempt attempt) {
        timeout = Duration.ofMillis(Math.max(timeout.toMillis(), 4 * attempt.request.timeoutMillis()));
    }

    /** A relay may be asked for another page, so its workers keep the fragment for as long as it does. */
    void end() {
        if (!areRelayed()) {
            fragmentHolders.release();
        }
    }

    private static FragmentHolders.Holder holder(Attempt attempt) {
        return new FragmentHolders.Holder(attempt.node, attempt.isToRelay());
    }
}
