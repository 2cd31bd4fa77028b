package io.cutline.join.dispatch;

import io.cutline.cluster.state.GroupInfo;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.PlantedBug;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Scheduler;
import io.cutline.join.operator.Memory;
import io.cutline.join.worker.Cursor;
import io.cutline.join.worker.Packed;
import io.cutline.join.worker.ScanReply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One scan, spread over the copies of its shards. Any thread may call it.
 *
 * <p>Rows arrive exactly once by one rule: taking a page moves its shards' cursors, and closes every other request
 * that covers any of them. Whatever is then left without a request is asked for again, from its cursor.
 */
public final class FanOut implements AutoCloseable {
    private static final int MOST_PAGES_AHEAD = 2;
    private static final Duration RETRY_PAUSE = Duration.ofMillis(10);
    private static final long FIRST_WATCH_NANOS = Duration.ofMillis(20).toNanos();
    private static final long SLOWEST_WATCH_NANOS = Duration.ofMillis(100).toNanos();
    private static final long SILENT_AFTER_NANOS = Duration.ofMillis(250).toNanos();
    private static final long DEAD_AFTER_NANOS = Duration.ofMillis(3500).toNanos();

    private final Dispatcher dispatcher;
    private final Dispatcher.Job job;
    private final Pace pace;
    private final Memory memory;
    private final Requests requests;
    private final Turnstile turnstile = new Turnstile(this::fail);
    private final List<Part> unfinished = new ArrayList<>();
    private final Deque<Packed> pages = new ArrayDeque<>();
    private CompletableFuture<Optional<Packed>> taker;
    private CutlineException failure;
    private boolean retryScheduled;
    private boolean windingDown;
    private volatile List<Cursor> unread = List.of();
    private volatile Traffic traffic = Traffic.NONE;

    FanOut(Dispatcher dispatcher, Dispatcher.Job job, Dispatcher.LocalWorker local, Pace pace, Memory memory) {
        this.dispatcher = dispatcher;
        this.job = job;
        this.pace = pace;
        this.memory = memory.part();
        requests = new Requests(dispatcher, job, local);
        List<GroupInfo> groups = job.index().groups();
        for (int group = 0; group < groups.size(); group++) {
            List<Cursor> cursors = within(groups.get(group), job.cursors());
            if (!cursors.isEmpty()) {
                unfinished.add(new Part(group, cursors));
            }
        }
    }

    /** The next page's {@code ScanReply.Rows}, or empty at the end. One call at a time. The first starts the scan. */
    public CompletableFuture<Optional<Packed>> next() {
        CompletableFuture<Optional<Packed>> page = new CompletableFuture<>();
        turnstile.execute(() -> {
            taker = page;
            advance();
        });
        return page;
    }

    /** Asks for no more pages. Those on their way are still given, and then the scan ends. */
    public void windDown() {
        turnstile.execute(() -> windingDown = true);
    }

    /** Once {@link #next} has given the end: where a scan that was wound down should go on. */
    public List<Cursor> unread() {
        return unread;
    }

    public Traffic traffic() {
        return traffic;
    }

    @Override
    public void close() {
        turnstile.execute(() -> fail(ErrorCode.CANCELLED.error("the scan was closed")));
    }

    private void advance() {
        if (windingDown && !unfinished.isEmpty() && unfinished.stream().allMatch(part -> part.attempts.isEmpty())) {
            unread =
                    unfinished.stream().flatMap(part -> part.cursors().stream()).toList();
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
        if (failure == null && !windingDown && pages.size() < MOST_PAGES_AHEAD) {
            askForIdleParts();
        }
    }

    private void askForIdleParts() {
        Assignment assignment = new Assignment(dispatcher, pace);
        List<Part> idle =
                unfinished.stream().filter(part -> part.attempts.isEmpty()).toList();
        if (!assignment.addAll(idle, currentGroups())) {
            retryLater();
        }
        assignment.partsByNode().forEach((node, parts) -> {
            dispatcher.earnHedge();
            send(node, parts);
        });
        if (!idle.isEmpty() && traffic.bytesReceived() == 0) {
            dispatcher.trials.offer(job, pace);
        }
    }

    /** Copies may have moved since the query began. */
    private List<GroupInfo> currentGroups() {
        return dispatcher
                .catalog
                .state()
                .index(job.index().name())
                .filter(index -> index.uuid().equals(job.index().uuid()))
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
        return dispatcher.scheduler.schedule(delay, () -> turnstile.execute(task));
    }

    private void send(String node, List<Part> parts) {
        Attempt attempt = requests.send(node, parts);
        traffic = traffic.sent(attempt.request.fragment().map(Packed::size).orElse(0));
        watchAfter(Math.min(patienceNanos(attempt), FIRST_WATCH_NANOS), attempt);
        attempt.reply.whenCompleteAsync((reply, error) -> settle(attempt, reply, error), turnstile);
    }

    private void settle(Attempt attempt, ScanReply reply, Throwable error) {
        if (attempt.isOpen()) {
            try {
                switch (reply) {
                    case ScanReply.Page page -> take(attempt, page);
                    case ScanReply.Forgotten _ -> {
                        requests.close(attempt);
                        requests.forgottenBy(attempt.node);
                    }
                    case null -> giveUp(attempt, CutlineException.of(error), 0);
                }
                advance();
            } catch (RuntimeException e) {
                fail(e);
            }
        }
    }

    private void take(Attempt attempt, ScanReply.Page page) {
        requests.close(attempt);
        requests.answered(attempt.node, page);
        measure(attempt, page);
        memory.add(page.rows().size());
        pages.add(page.rows());
        for (Part part : attempt.parts) {
            GroupInfo group = job.index().groups().get(part.group);
            if (part.moveTo(within(group, page.remaining()))) {
                List.copyOf(part.attempts).forEach(rival -> beaten(rival, attempt));
            }
            page.refusals().stream()
                    .filter(refusal -> group.holds(refusal.shard()))
                    .findFirst()
                    .ifPresent(refusal -> setBack(part, attempt.node, Part.Setback.of(refusal.reason(), now())));
        }
        unfinished.removeIf(part -> part.cursors().isEmpty());
    }

    private void measure(Attempt attempt, ScanReply.Page page) {
        List<Cursor> asked = attempt.request.cursors();
        long tookNanos = age(attempt);
        var request = new Traffic.Slowest(attempt.node, asked.getFirst().shard(), asked.size(), tookNanos);
        traffic = traffic.received(page.rows().encodedSize(), page.work().docsVisited(), request);
        Peers.Peer peer = dispatcher.peers.get(attempt.node);
        peer.heard();
        if (page.refusals().isEmpty()) {
            peer.delayed(Math.max(0, tookNanos - page.work().cpuNanos()));
            dispatcher.peers.noteWait(page.work().busyNanos() - page.work().cpuNanos());
            pace.record(page.work(), asked.size(), tookNanos);
        } else {
            peer.delayed(tookNanos + FIRST_WATCH_NANOS);
            traffic = traffic.retried();
        }
    }

    private void beaten(Attempt loser, Attempt winner) {
        requests.abandon(loser);
        if (loser.sentNanos - winner.sentNanos < 0) {
            dispatcher.peers.get(loser.node).delayed(age(loser));
        }
    }

    private void setBack(Part part, String node, Part.Setback setback) {
        part.forgiveThoseHeard(dispatcher.peers, now());
        part.setBack(node, setback);
        if (part.isHopeless(currentGroups().get(part.group).members(), now())) {
            throw part.failure(job.index().name());
        }
    }

    /** Fails the scan if any copy would have failed alike. Otherwise the request's parts go elsewhere. */
    private void giveUp(Attempt attempt, CutlineException error, long silentNanos) {
        requests.abandon(attempt);
        boolean passing = switch (error.code()) {
            case OVERLOADED, CANCELLED -> true;
            case UNAVAILABLE, INTERNAL -> false;
            default -> throw error;
        };
        traffic = traffic.retried();
        Peers.Peer peer = dispatcher.peers.get(attempt.node);
        boolean outlasted = age(attempt) > TimeUnit.MILLISECONDS.toNanos(attempt.request.timeoutMillis()) * 0.99;
        if (outlasted && peer.silentNanos() < DEAD_AFTER_NANOS) {
            requests.timedOut(attempt);
            return;
        }
        if (error instanceof NoReply) {
            peer.failed();
            if (PlantedBug.NO_FAILOVER.isPlanted()) {
                throw error;
            }
        }
        var setback = new Part.Setback(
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
        Peers.Peer peer = dispatcher.peers.get(attempt.node);
        long silentNanos = attempt.countSilence(pausedNanos, peer.silentNanos());
        if (silentNanos > DEAD_AFTER_NANOS) {
            giveUp(attempt, new NoReply(attempt.node, "it answers no ping"), silentNanos);
            advance();
            return;
        }
        peer.ping();
        hedge(attempt, peer.isSuspect(), silentNanos > SILENT_AFTER_NANOS);
        watchAfter(Math.clamp(age(attempt) / 2, FIRST_WATCH_NANOS / 2, SLOWEST_WATCH_NANOS), attempt);
    }

    /**
     * A request is hedged once it is overdue or its node is suspect. Only leaving a node that says nothing at all is free:
     * in an overloaded cluster every node is suspect by turns, but none is silent.
     */
    private void hedge(Attempt attempt, boolean suspect, boolean silent) {
        if (!suspect && age(attempt) < patienceNanos(attempt)) {
            return;
        }
        Assignment assignment = new Assignment(dispatcher, pace);
        assignment.addAll(attempt.unhedged(), currentGroups());
        assignment.partsByNode().forEach((node, parts) -> {
            boolean promising = !dispatcher.peers.get(node).isSuspect();
            if (silent || (promising && dispatcher.spendHedge(suspect))) {
                traffic = traffic.hedged();
                send(node, parts);
            }
        });
    }

    private void fail(Throwable cause) {
        if (failure == null) {
            failure = CutlineException.of(cause);
            unfinished.forEach(part -> List.copyOf(part.attempts).forEach(requests::abandon));
            requests.releaseFragment();
            pages.clear();
            memory.close();
            advance();
        }
    }

    private long patienceNanos(Attempt attempt) {
        return pace.patienceNanos(
                attempt.request.cursors().size(), job.fragment().size());
    }

    private long age(Attempt attempt) {
        return now() - attempt.sentNanos;
    }

    private long now() {
        return dispatcher.scheduler.nanoTime();
    }

    private static List<Cursor> within(GroupInfo group, List<Cursor> cursors) {
        List<Cursor> found = new ArrayList<>();
        for (Cursor cursor : cursors) {
            if (group.holds(cursor.shard())) {
                found.add(cursor);
            }
        }
        found.sort(Comparator.comparingInt(Cursor::shard));
        return found;
    }
}
