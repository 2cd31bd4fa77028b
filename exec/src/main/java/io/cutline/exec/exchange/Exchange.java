package io.cutline.exec.exchange;

import io.cutline.cluster.state.GroupInfo;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Scheduler;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.Traffic;
import io.cutline.plan.physical.ShardCursor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One scan, spread over the replicas of its shards. Any thread may call it.
 *
 * <p>Rows arrive exactly once by one rule: taking a page moves its shards' cursors, and closes every other request
 * that covers any of them. Whatever is then left without a request is asked for again, from its cursor.
 *
 * <p>A scan of many groups is divided into ranges, and each range goes to a {@link Relay} that has a fan-out of its own.
 */
public final class Exchange implements AutoCloseable {
    private static final int MOST_PAGES_AHEAD = 2;
    private static final Duration RETRY_PAUSE = Duration.ofMillis(10);
    private static final long FIRST_WATCH_NANOS = Duration.ofMillis(20).toNanos();
    private static final long SLOWEST_WATCH_NANOS = Duration.ofMillis(100).toNanos();
    private static final long SILENT_AFTER_NANOS = Duration.ofMillis(250).toNanos();
    private static final long DEAD_AFTER_NANOS = Duration.ofMillis(3500).toNanos();

    /** A relay only leaves the verdict to the coordinator, and should not add much to its wait. */
    private static final long RELAY_DEAD_AFTER_NANOS = Duration.ofSeconds(1).toNanos();
    /** A relay gets time for a hedge of its own, which costs one request and not a whole range. */
    private static final int RELAY_PATIENCE = 2;

    private final ExchangeManager exchanges;
    private final ExchangeManager.Job job;
    private final LatencyTracker latency;
    private final Memory memory;
    private final Requests requests;
    private final SerialExecutor serialExecutor = new SerialExecutor(this::fail);
    private final List<Split> unfinished;
    private final Deque<Packed> pages = new ArrayDeque<>();
    private CompletableFuture<Optional<Packed>> taker;
    private CutlineException failure;
    private boolean retryScheduled;
    private boolean draining;
    private boolean moved;
    private volatile boolean givenUp;
    private volatile List<ShardCursor> unread = List.of();
    private volatile Traffic traffic = Traffic.NONE;

    Exchange(ExchangeManager exchanges, ExchangeManager.Job job, Requests requests, Memory memory) {
        this.exchanges = exchanges;
        this.job = job;
        this.requests = requests;
        this.memory = memory.part();
        latency = exchanges.latency(job.shape());
        unfinished = exchanges.parts.of(job, requests.areRelayed());
    }

    /** The next page's {@code ScanReply.Rows}, or empty at the end. One call at a time. The first starts the scan. */
    public CompletableFuture<Optional<Packed>> next() {
        CompletableFuture<Optional<Packed>> page = new CompletableFuture<>();
        serialExecutor.execute(() -> {
            taker = page;
            advance();
        });
        return page;
    }

    /** Asks for no more pages, once some cursor has moved. Those on their way are still given, and then the scan ends. */
    public void drain() {
        serialExecutor.execute(() -> draining = true);
    }

    /** Once {@link #next} has given the end: where a scan that was drained should go on. */
    public List<ShardCursor> unread() {
        return unread;
    }

    public Traffic traffic() {
        return traffic;
    }

    /** Once {@link #next} has given the end: the answer of a relay that has merged its pages into these rows. */
    ScanReply.Relayed asRelayed(Packed rows, long tookNanos) {
        var work = new ScanReply.Work(traffic.docsVisited(), tookNanos, tookNanos);
        return new ScanReply.Relayed(
                new ScanReply.Page(rows, unread, List.of(), requests.areOrdered(), work), givenUp, traffic);
    }

    @Override
    public void close() {
        closeThen(() -> {});
    }

    void closeThen(Runnable after) {
        serialExecutor.execute(() -> fail(ErrorCode.CANCELLED.error("the scan was closed")));
        serialExecutor.execute(after);
    }

    private void advance() {
        List<GroupInfo> groups = currentGroups();
        boolean stopping = draining && moved;
        if (!requests.areRelayed()) {
            takeOverSpentRanges(groups);
        }
        if (!unfinished.isEmpty()
                && unfinished.stream().allMatch(part -> stopping ? part.attempts.isEmpty() : part.isSpent(groups))) {
            givenUp = unfinished.stream().anyMatch(part -> part.isSpent(groups));
            unread = Split.cursorsOf(unfinished);
            unfinished.clear();
        }
        if (taker != null && (failure != null || !pages.isEmpty() || unfinished.isEmpty())) {
            Optional<Packed> page = Optional.ofNullable(pages.poll());
            page.ifPresent(taken -> memory.add(-taken.size()));
            if (failure == null) {
                taker.complete(page);
            } else {
                taker.completeExceptionally(failure);
            }
            taker = null;
        }
        if (failure == null && !stopping && pages.size() < MOST_PAGES_AHEAD) {
            askForIdleParts(groups);
        }
    }

    private void takeOverSpentRanges(List<GroupInfo> groups) {
        for (int i = unfinished.size() - 1; i >= 0; i--) {
            if (unfinished.get(i).isSpent(groups)) {
                unfinished.addAll(
                        Splits.byGroup(job.index(), unfinished.remove(i).cursors(), false));
            }
        }
    }

    private void askForIdleParts(List<GroupInfo> groups) {
        List<Split> idle = unfinished.stream()
                .filter(part -> part.attempts.isEmpty() && !part.isSpent(groups))
                .toList();
        if (idle.isEmpty()) {
            return;
        }
        ReplicaSelector assignment = new ReplicaSelector(exchanges, latency);
        if (!assignment.addAll(idle, groups)) {
            retryLater();
        }
        assignment.forEachRequest((node, parts) -> {
            exchanges.earnHedge();
            send(node, parts);
        });
        if (traffic.bytesReceived() == 0) {
            exchanges.shadowTraffic.offer(job, latency);
        }
    }

    /** Replicas may have moved since the query began. */
    private List<GroupInfo> currentGroups() {
        return exchanges
                .current(job.index().name(), job.index().uuid())
                .orElse(job.index())
                .groups();
    }

    private void retryLater() {
        if (!retryScheduled) {
            retryScheduled = true;
            later(RETRY_PAUSE, () -> {
                retryScheduled = false;
                advance();
            });
        }
    }

    private Scheduler.Timer later(Duration delay, Runnable task) {
        return exchanges.scheduler.schedule(delay, () -> serialExecutor.execute(task));
    }

    private void send(String node, List<Split> parts) {
        Attempt attempt = requests.send(node, parts, unfinished.size());
        traffic = traffic.sent(attempt.request.fragment().map(Packed::size).orElse(0));
        watchAfter(Math.min(patienceNanos(attempt), FIRST_WATCH_NANOS), attempt);
        attempt.reply.whenCompleteAsync((reply, error) -> settle(attempt, reply, error), serialExecutor);
    }

    private void settle(Attempt attempt, ScanReply reply, Throwable error) {
        if (attempt.isOpen()) {
            try {
                switch (reply) {
                    case ScanReply.Page page -> take(attempt, page);
                    case ScanReply.Relayed relayed -> take(attempt, relayed);
                    case ScanReply.Forgotten _ -> {
                        requests.close(attempt);
                        requests.forgotten(attempt);
                    }
                    case null -> giveUp(attempt, CutlineException.of(error), 0);
                }
                advance();
            } catch (RuntimeException e) {
                fail(e);
            }
        }
    }

    private void take(Attempt attempt, ScanReply.Relayed relayed) {
        take(attempt, relayed.page());
        traffic = traffic.plus(relayed.below());
        if (relayed.givenUp()) {
            attempt.parts.forEach(Split::giveUp);
        }
    }

    private void take(Attempt attempt, ScanReply.Page page) {
        requests.close(attempt);
        requests.answered(attempt, page);
        measure(attempt, page);
        memory.add(page.rows().size());
        pages.add(page.rows());
        for (Split part : attempt.parts) {
            GroupInfo group = job.index().groups().get(part.group);
            if (part.moveTo(page.remaining(), group)) {
                moved = true;
                List.copyOf(part.attempts).forEach(rival -> beaten(rival, attempt));
            }
            page.refusals().stream()
                    .filter(refusal -> group.holds(refusal.shard()))
                    .findFirst()
                    .ifPresent(refusal -> setBack(part, attempt.node, Split.Setback.of(refusal.reason(), now())));
        }
        unfinished.removeIf(part -> part.cursors().isEmpty());
    }

    private void measure(Attempt attempt, ScanReply.Page page) {
        List<ShardCursor> asked = attempt.request.cursors();
        long tookNanos = age(attempt);
        var request = new Traffic.Slowest(attempt.node, asked.getFirst().shard(), asked.size(), tookNanos);
        traffic = traffic.received(page.rows().encodedSize(), page.work().docsVisited(), request);
        WorkerHealth.Peer peer = exchanges.peers.get(attempt.node);
        peer.heard();
        if (page.refusals().isEmpty()) {
            peer.delayed(Math.max(0, tookNanos - page.work().cpuNanos()));
            if (!attempt.isToRelay()) {
                exchanges.peers.noteWait(page.work().busyNanos() - page.work().cpuNanos());
            }
            latencyOf(attempt).record(page.work(), asked.size(), tookNanos);
        } else {
            peer.delayed(tookNanos + FIRST_WATCH_NANOS);
            traffic = traffic.retried();
        }
    }

    private void beaten(Attempt loser, Attempt winner) {
        requests.abandon(loser);
        if (loser.sentNanos - winner.sentNanos < 0) {
            exchanges.peers.get(loser.node).delayed(age(loser));
        }
    }

    private void setBack(Split part, String node, Split.Setback setback) {
        part.forgiveThoseHeard(exchanges.peers, now());
        part.setBack(node, setback);
        if (part.isHopeless(currentGroups().get(part.group).members(), now())) {
            throw part.failure(job.index().name());
        }
    }

    /** Fails the scan if any replica would have failed alike. Otherwise the request's parts go elsewhere. */
    private void giveUp(Attempt attempt, CutlineException error, long silentNanos) {
        requests.abandon(attempt);
        boolean passing = switch (error.code()) {
            case OVERLOADED, CANCELLED -> true;
            case UNAVAILABLE, INTERNAL -> false;
            default -> {
                // A relay cannot spill what it merges, and the coordinator can.
                if (error.code() != ErrorCode.OUT_OF_MEMORY || !attempt.isToRelay()) {
                    throw error;
                }
                yield false;
            }
        };
        traffic = traffic.retried();
        WorkerHealth.Peer peer = exchanges.peers.get(attempt.node);
        boolean outlasted = age(attempt) > TimeUnit.MILLISECONDS.toNanos(attempt.request.timeoutMillis()) * 0.99;
        if (outlasted && peer.silentNanos() < DEAD_AFTER_NANOS) {
            requests.timedOut(attempt);
            return;
        }
        if (error instanceof NoReply) {
            peer.failed();
        }
        var setback = new Split.Setback(
                now() - silentNanos, now(), error.code(), error.getMessage(), passing, silentNanos > 0);
        attempt.parts.forEach(part -> setBack(part, attempt.node, setback));
    }

    private void watchAfter(long pauseNanos, Attempt attempt) {
        attempt.watchBy(later(Duration.ofNanos(pauseNanos), () -> watch(attempt, pauseNanos)));
    }

    /** Looks at a request that is taking its time, and again until it ends. */
    private void watch(Attempt attempt, long pausedNanos) {
        if (!attempt.isOpen()) {
            return;
        }
        WorkerHealth.Peer peer = exchanges.peers.get(attempt.node);
        long silentNanos = attempt.countSilence(pausedNanos, peer.silentNanos());
        if (silentNanos > (requests.areRelayed() ? RELAY_DEAD_AFTER_NANOS : DEAD_AFTER_NANOS)) {
            giveUp(attempt, new NoReply(attempt.node, "it answers no ping"), silentNanos);
            advance();
            return;
        }
        peer.ping();
        hedge(attempt, peer.isSuspect(), silentNanos > SILENT_AFTER_NANOS && !exchanges.peers.mostAreSuspect());
        watchAfter(Math.clamp(age(attempt) / 2, FIRST_WATCH_NANOS / 2, SLOWEST_WATCH_NANOS), attempt);
    }

    /**
     * A request is hedged once it is overdue or its node is suspect. Only leaving a node that says nothing at all is free:
     * in an overloaded cluster every node is suspect by turns, but none is silent. To a node whose own link is full all seem silent, and its hedges would keep it full.
     */
    private void hedge(Attempt attempt, boolean suspect, boolean silent) {
        if (!suspect && age(attempt) < patienceNanos(attempt)) {
            return;
        }
        ReplicaSelector assignment = new ReplicaSelector(exchanges, latency);
        assignment.addAll(attempt.unhedged(), currentGroups());
        assignment.forEachRequest((node, parts) -> {
            boolean promising = !exchanges.peers.get(node).isSuspect();
            if (silent || (promising && exchanges.spendHedge(suspect))) {
                traffic = traffic.hedged();
                send(node, parts);
            }
        });
    }

    private void fail(Throwable cause) {
        if (failure == null) {
            failure = CutlineException.of(cause);
            unfinished.forEach(part -> List.copyOf(part.attempts).forEach(requests::abandon));
            requests.end();
            pages.clear();
            memory.close();
            advance();
        }
    }

    private long patienceNanos(Attempt attempt) {
        long nanos = latencyOf(attempt)
                .patienceNanos(attempt.request.cursors().size(), job.fragment().size());
        return attempt.isToRelay() ? RELAY_PATIENCE * nanos : nanos;
    }

    /** Relays have a pace of their own, and another at each level. */
    private LatencyTracker latencyOf(Attempt attempt) {
        return attempt.isToRelay()
                ? exchanges.latency(Objects.hash(
                        job.shape(), Integer.numberOfLeadingZeros(job.cursors().size())))
                : latency;
    }

    private long age(Attempt attempt) {
        return now() - attempt.sentNanos;
    }

    private long now() {
        return exchanges.scheduler.nanoTime();
    }
}
