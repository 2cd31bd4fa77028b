package io.cutline.join.dispatch;

import io.cutline.join.worker.Cursor;
import io.cutline.join.worker.Packed;
import io.cutline.join.worker.ScanReply;
import io.cutline.join.worker.ScanRequest;
import io.cutline.join.worker.WorkerCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Sends one scan's requests, and knows which nodes keep its fragment. */
final class Requests {
    private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(1);

    private final Dispatcher dispatcher;
    private final Dispatcher.Job job;
    private final Dispatcher.LocalWorker local;
    private final Set<String> keepers = new HashSet<>();
    /** A request that was given up may have left the fragment behind as well. */
    private final Set<String> possibleKeepers = new LinkedHashSet<>();

    private Duration timeout = FIRST_TIMEOUT;
    private boolean ordered;

    Requests(Dispatcher dispatcher, Dispatcher.Job job, Dispatcher.LocalWorker local) {
        this.local = local;
        this.dispatcher = dispatcher;
        this.job = job;
        ordered = job.cursors().stream().anyMatch(cursor -> cursor.afterSeqNo() >= 0);
    }

    Attempt send(String node, List<Part> parts) {
        List<Cursor> cursors = new ArrayList<>();
        parts.forEach(part -> cursors.addAll(part.cursors()));
        Optional<Packed> fragment = keepers.contains(node) ? Optional.empty() : Optional.of(job.fragment());
        ScanRequest request = new ScanRequest(job.id(), fragment, cursors, ordered, timeout.toMillis());
        var rpc = ordered || job.fragment().isLarge() ? WorkerCalls.BULK_SCAN : WorkerCalls.SCAN;
        long nowNanos = dispatcher.scheduler.nanoTime();
        var reply = node.equals(dispatcher.transport.self())
                ? local.scan(request)
                : dispatcher.transport.call(node, rpc, request, timeout);
        Attempt attempt = new Attempt(node, parts, request, nowNanos, reply);
        dispatcher.peers.get(node).requestOpened();
        // A worker keeps a large fragment to the end, so that more parts can follow it there without a second copy.
        if (job.fragment().isLarge()) {
            keptBy(node);
        }
        return attempt;
    }

    void close(Attempt attempt) {
        attempt.close();
        dispatcher.peers.get(attempt.node).requestClosed();
    }

    void abandon(Attempt attempt) {
        possibleKeepers.add(attempt.node);
        close(attempt);
    }

    void answered(String node, ScanReply.Page page) {
        // A cursor may now lie inside a shard, and only an ordered scan can start there.
        ordered |= page.overflowed();
        if (!page.remaining().isEmpty()) {
            keptBy(node);
        }
    }

    private void keptBy(String node) {
        keepers.add(node);
        possibleKeepers.add(node);
    }

    void forgottenBy(String node) {
        keepers.remove(node);
    }

    /** No timeout suits every scan, so one that runs out on a live node is taken to have been too short. */
    void timedOut(Attempt attempt) {
        timeout = Duration.ofMillis(Math.max(timeout.toMillis(), 4 * attempt.request.timeoutMillis()));
    }

    void releaseFragment() {
        possibleKeepers.forEach(
                node -> dispatcher.transport.call(node, WorkerCalls.RELEASE, job.id(), RELEASE_TIMEOUT));
        possibleKeepers.clear();
    }
}
