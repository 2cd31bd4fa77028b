package io.cutline.exec.exchange;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Priority;
import io.cutline.core.cpu.QueueDelay;
import io.cutline.core.cpu.Team;
import io.cutline.core.memory.Memory;
import io.cutline.exec.admission.QueueDelays;
import io.cutline.exec.task.Packed;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.ScanRequest;
import io.cutline.exec.task.Traffic;
import io.cutline.exec.task.WorkerCalls;
import io.cutline.metadata.IndexInfo;
import io.cutline.net.health.Peer;
import io.cutline.plan.physical.ShardCursor;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * One scan, spread over the replicas of its shards. A scan of many groups is divided into ranges, and each range goes to a
 * {@link Relay}. A request has the fragment unless the node keeps it.
 */
final class ScanStage implements Stage<Packed> {
    private static final Limits ON_COORDINATOR = new Limits(2, Duration.ofMillis(250), Duration.ofMillis(3500));
    /** A relay only leaves the verdict to the coordinator, and should not add much to its wait. */
    private static final Limits ON_RELAY = new Limits(2, ON_COORDINATOR.hedgeAfter(), Duration.ofSeconds(1));

    /**
     * A relay gets time for a hedge of its own, which costs one request and not a whole range. Among small nodes its usual time has such
     * hedges in it.
     */
    private static final int RELAY_PATIENCE = 2;

    private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(15);
    private static final long REFUSAL_NANOS = Duration.ofMillis(20).toNanos();

    /** Replies to shorter ones come soon enough to tell of a queue before it is long. */
    private static final long LONG_SCAN_NANOS = Duration.ofMillis(20).toNanos();

    /** Hedges overtake a few light scans of any node, at little cost. */
    private static final long MISSED_AFTER_NANOS = Duration.ofMillis(100).toNanos();

    /** A request and its reply wait for a small node's core about this often, at the two ends. */
    private static final int QUEUES_ON_THE_WAY = 5;

    /** What a request costs a small node, apart from scanning. Were that not counted, a burst would all go to whichever looked best. */
    private static final long SMALL_CALL_NANOS = Duration.ofMillis(2).toNanos();

    /** What a node that has not answered the one above counts as having cost a request. It is then chosen last, for about a second. */
    private static final long UNANSWERED_NANOS = ON_COORDINATOR.hedgeAfter().toNanos();

    private static final long SMALL_RELAY_NANOS = Duration.ofMillis(12).toNanos();

    private final ExchangeManager exchanges;
    private final ExchangeManager.Job job;
    private final ExchangeManager.LocalWorker local;
    private final FragmentHolders fragmentHolders;
    private final CallObserver observer;
    private final LatencyTracker latency;
    private final QueueDelays delaysBelow = new QueueDelays();
    /** What this node was asked, if it is a relay. */
    private final Optional<ScanRequest> above;
    /** Such a scan is meant to wait, so it is never overdue, and its times say nothing of its workers. */
    private final boolean background;

    private final Team team;

    /** As of when the splits last got their nodes. */
    private IndexInfo index;

    /** Those that the node above had asked for this range in vain. */
    private List<String> unanswering = List.of();

    private Duration timeout = FIRST_TIMEOUT;
    private boolean shadowed;

    private volatile boolean ordered;

    ScanStage(
            ExchangeManager exchanges,
            ExchangeManager.Job job,
            ExchangeManager.LocalWorker local,
            FragmentHolders fragmentHolders,
            Optional<ScanRequest> above,
            CallObserver observer) {
        this.observer = observer;
        this.local = local;
        this.exchanges = exchanges;
        this.job = job;
        this.fragmentHolders = fragmentHolders;
        this.above = above;
        background = above.map(ScanRequest::priority).orElseGet(CpuScheduler::inheritedPriority) == Priority.BACKGROUND;
        team = above.map(request -> request.team().orElse(Team.NOBODY)).orElseGet(Team::current);
        index = job.index();
        latency = exchanges.latency(job.shape());
        above.ifPresent(request -> timeout = Duration.ofMillis(request.timeoutMillis()));

        ordered = job.ordered() || isAnyMidway(job.cursors());
    }

    private static boolean isAnyMidway(List<ShardCursor> cursors) {
        for (Object cursor : cursors.toArray()) {
            if (((ShardCursor) cursor).afterSeqNo() >= 0) {
                return true;
            }
        }
        return false;
    }

    /** For a relay's reply. It tells only of this scan's workers, or relays could echo an old delay to one another for ever. */
    QueueDelay queueDelay() {
        return delaysBelow.cluster(exchanges.scheduler.nanoTime());
    }

    /** For a relay, before it sends anything. */
    void keepOff(List<String> nodes) {
        unanswering = nodes;
        nodes.forEach(node -> exchanges.health.peer(node).delayed(team, UNANSWERED_NANOS));
    }

    private List<String> unansweringFor(Split range) {
        Stream<String> rivals =
                range.attempts.stream().filter(rival -> rival.peer.isSuspect()).map(rival -> rival.node);
        return Stream.concat(unanswering.stream(), rivals).distinct().toList();
    }

    boolean isOrdered() {
        return ordered;
    }

    @Override
    public String name() {
        return "index " + index.name();
    }

    @Override
    public Limits limits() {
        return above.isPresent() ? ON_RELAY : ON_COORDINATOR;
    }

    @Override
    public List<Split> splits() {
        return exchanges.splits.of(job, above.isPresent());
    }

    /**
     * Replicas may move and groups divide while the scan runs. And a coordinator asks the replicas itself for a range that
     * no relay could finish.
     */
    @Override
    public void revise(List<Split> unfinished) {
        IndexInfo current = exchanges.current(index.name(), index.uuid()).orElse(index);
        if (!current.groups().equals(index.groups())) {
            unfinished.forEach(
                    split -> split.setNodes(current.groupOf(split.homeShard()).readers()));
        }
        index = current;
        for (int i = unfinished.size() - 1; i >= 0; i--) {
            Split split = unfinished.get(i);
            if (split.isRange() ? above.isEmpty() && split.isSpent() : split.isIdle() && !liesInItsGroup(split)) {
                List<Split> parts = Splits.byGroup(index, unfinished.remove(i).cursors(), above.isPresent());
                parts.forEach(part -> part.succeed(split));
                unfinished.addAll(parts);
            }
        }
    }

    private boolean liesInItsGroup(Split split) {
        return index.groupOf(split.homeShard()).holds(split.cursors().getLast().shard());
    }

    @Override
    public boolean assign(List<Split> splits, BiConsumer<String, List<Split>> send) {
        boolean asGuest = !splits.isEmpty()
                && index.groupOf(splits.getFirst().homeShard())
                        .learners()
                        .guests()
                        .contains(exchanges.transport.self());
        ReplicaSelector selector =
                new ReplicaSelector(exchanges, team, job.byJoinIndex() ? 0 : latency.nanosPerShard(), asGuest);
        boolean all = selector.addAll(splits);
        selector.forEachRequest(send);
        if (!shadowed) {
            shadowed = true;
            selector.onTrial().forEach(node -> exchanges.shadowTraffic.offer(node, job, latency));
        }
        return all;
    }

    @Override
    public Task<Packed> send(String node, List<Split> splits, List<ShardCursor> cursors, int splitsLeft) {
        var holder = new FragmentHolders.Holder(node, splits.getFirst().isRange());
        Optional<Packed> fragment = fragmentHolders.has(holder) ? Optional.empty() : Optional.of(job.fragment());
        boolean mayDecline = true;
        for (Split split : splits) {
            mayDecline = mayDecline && split.hasAlternativeTo(node, this::isWorthTrying);
        }
        var request = new ScanRequest(
                job.id(),
                fragment,
                cursors,
                ordered,
                timeout.toMillis(),
                pageShare(splitsLeft),
                priority(),
                mayDecline,
                job.memoryLimit(),
                job.fetchedAt(cursors),
                Optional.of(job.patienceMillis().getAsLong()),
                Optional.of(team));
        // A worker keeps a large fragment to the end, so that more splits can follow it there without a second copy.
        if (job.isLarge()) {
            fragmentHolders.add(holder);
        }
        return new Scan(holder, splits.getFirst(), request);
    }

    /** Before a node that is cold. */
    private boolean isWorthTrying(String node) {
        Peer peer = exchanges.health.peer(node);
        return !peer.isSuspect()
                || ((job.byJoinIndex() || !job.fetched().isEmpty())
                        && !peer.isDead()
                        && peer.unansweredNanos() < limits().hedgeAfter().toNanos());
    }

    /** Rows that a relay cannot merge must fit its own page together. Others are tried whole, as an overflow is dear. */
    private int pageShare(int splitsLeft) {
        return above.map(
                        request -> request.pageShare() * (ordered || job.merge().isEmpty() ? splitsLeft : 1))
                .orElse(1);
    }

    private Priority priority() {
        return background ? Priority.BACKGROUND : isBulk() ? Priority.HEAVY : Priority.NORMAL;
    }

    private boolean isBulk() {
        return ordered || job.isLarge();
    }

    private CompletableFuture<ScanReply> call(FragmentHolders.Holder to, Split first, ScanRequest request) {
        if (to.relay()) {
            var relayed = new Relay.Request(
                    request,
                    index.name(),
                    index.uuid(),
                    job.shape(),
                    job.merge(),
                    job.byJoinIndex(),
                    unansweringFor(first));
            return exchanges.transport.call(to.node(), isBulk() ? Relay.BULK_SCAN : Relay.SCAN, relayed, timeout);
        }
        return to.node().equals(exchanges.transport.self())
                ? local.scan(request)
                : exchanges.transport.call(
                        to.node(), isBulk() ? WorkerCalls.BULK_SCAN : WorkerCalls.SCAN, request, timeout);
    }

    @Override
    public boolean charge(Memory pages, long bytes) {
        pages.add(bytes);
        return true;
    }

    /** A relay may be asked for another page, so its workers keep the fragment for as long as it does. */
    @Override
    public void end() {
        if (above.isEmpty()) {
            fragmentHolders.release();
        }
    }

    private final class Scan implements Task<Packed> {
        private final FragmentHolders.Holder to;
        private final List<String> replicas;
        private final ScanRequest request;
        private final long sentNanos = exchanges.scheduler.nanoTime();
        private final CompletableFuture<ScanReply> reply;

        Scan(FragmentHolders.Holder to, Split first, ScanRequest request) {
            this.to = to;
            this.replicas = first.nodes();
            this.request = request;
            reply = call(to, first, request);
        }

        @Override
        public CompletableFuture<?> reply() {
            return reply;
        }

        @Override
        public Outcome<Packed> outcome() {
            return switch (reply.resultNow()) {
                case ScanReply.Page page -> outcome(page, false);
                case ScanReply.Relayed relayed -> outcome(relayed.page(), relayed.givenUp());
                case ScanReply.Forgotten _ -> {
                    fragmentHolders.remove(to);
                    yield new Resend<>();
                }
            };
        }

        private Outcome<Packed> outcome(ScanReply.Page page, boolean givenUp) {
            // A cursor may now lie inside a shard, and only an ordered scan can start there.
            if (page.overflowed()) {
                ordered = true;
            }
            if (!page.remaining().isEmpty()) {
                fragmentHolders.add(to);
            }
            return new Page<>(page.rows(), page.rows().size(), page.remaining(), page.refusals(), givenUp);
        }

        @Override
        public Traffic measure(Traffic before, long tookNanos) {
            return reply.resultNow() instanceof ScanReply.Relayed relayed
                    ? measure(relayed.page(), before, tookNanos).plus(relayed.below())
                    : measure((ScanReply.Page) reply.resultNow(), before, tookNanos);
        }

        private Traffic measure(ScanReply.Page page, Traffic before, long tookNanos) {
            List<ShardCursor> asked = request.cursors();
            ScanReply.Work work = page.work();
            Peer peer = exchanges.health.peer(to.node());
            QueueDelay delay = work.queue();
            if (!page.refusals().isEmpty()) {
                peer.delayed(team, tookNanos + REFUSAL_NANOS);
                exchanges.shadowTraffic.missed(to.node());
                if (job.byJoinIndex() && page.refusals().getLast().reason() == ScanReply.Reason.COLD) {
                    exchanges.shadowTraffic.passOver(to.node());
                }
            } else if (!background) {
                delay = noteWait(peer, work, tookNanos);
                tracker().record(work, asked.size(), tookNanos);
            }
            exchanges.queueDelays.heard(team, to.node(), delay);
            if (above.isPresent()) {
                delaysBelow.note(to.node(), delay, exchanges.scheduler.nanoTime());
            }
            observer.answered(to.node(), sentNanos, tookNanos, work, page.rows().encodedSize());
            var slowest = new Traffic.Slowest(to.node(), asked.getFirst().shard(), asked.size(), tookNanos);
            return before.received(page.rows().encodedSize(), work, slowest);
        }

        /** Gives what the door should hear of it. */
        private QueueDelay noteWait(Peer peer, ScanReply.Work work, long tookNanos) {
            // A task that has a node's only core still loses it to writes and the compiler, and waits mostly in the
            // operating system.
            boolean small = exchanges.health.timings().areSparing();
            long usualNanos = (long) (request.cursors().size() * tracker().nanosPerShard());
            long usefulNanos = small ? Math.min(work.cpuNanos(), usualNanos) : work.cpuNanos();
            long lostNanos = Math.max(0, tookNanos - usefulNanos);
            // A query that makes its own page has waited for its core before it asked.
            boolean isOwn = !small && to.node().equals(exchanges.transport.self());
            peer.delayed(team, isOwn ? Math.max(lostNanos, work.queue().lightNanos()) : lostNanos);
            if (to.relay()) {
                if (small) {
                    peer.queued(Math.max(0, tookNanos - work.busyNanos()));
                }
                return work.queue();
            }
            long queuedNanos = small ? lostNanos : work.busyNanos() - work.cpuNanos();
            peer.queued(queuedNanos);
            exchanges.usualWait.record(queuedNanos);
            if (!small || isBulk() || work.cpuNanos() >= LONG_SCAN_NANOS) {
                return work.queue();
            }
            long leastNanos = queuedNanos;
            for (String node : replicas) {
                leastNanos = Math.min(leastNanos, exchanges.health.peer(node).queueNanosUnlessGone());
            }
            return new QueueDelay(
                    Math.max(work.queue().lightNanos(), queuedNanos / QUEUES_ON_THE_WAY),
                    work.queue().heavyNanos(),
                    Math.max(0, leastNanos - exchanges.usualWait.nanos()));
        }

        @Override
        public Team team() {
            return team;
        }

        @Override
        public long bytesSent() {
            return request.fragment().map(Packed::size).orElse(0);
        }

        @Override
        public long workNanos() {
            long nanos = (long) (request.cursors().size() * latency.nanosPerShard());
            if (exchanges.health.timings().areSparing() && !background) {
                return to.relay() ? SMALL_RELAY_NANOS : nanos + SMALL_CALL_NANOS;
            }
            return background || to.relay() || nanos < LONG_SCAN_NANOS ? 0 : nanos;
        }

        @Override
        public OptionalLong patienceNanos() {
            long nanos = tracker().patienceNanos(request.cursors().size(), job.bytes(), exchanges.health.timings());
            return background
                    ? OptionalLong.empty()
                    : OptionalLong.of(
                            to.relay() && !exchanges.health.timings().areSparing() ? RELAY_PATIENCE * nanos : nanos);
        }

        /** Relays have a pace of their own, and another at each level. */
        private LatencyTracker tracker() {
            return to.relay()
                    ? exchanges.latency(Objects.hash(
                            job.shape(),
                            Integer.numberOfLeadingZeros(job.cursors().size())))
                    : latency;
        }

        /** No timeout suits every scan, so one that runs out on a live node is taken to have been too short. */
        @Override
        public boolean extendTimeout(long tookNanos) {
            if (tookNanos <= TimeUnit.MILLISECONDS.toNanos(request.timeoutMillis()) * 0.99) {
                return false;
            }
            timeout = Duration.ofMillis(Math.max(timeout.toMillis(), 4 * request.timeoutMillis()));
            return true;
        }

        /** A relay cannot spill what it merges, and the coordinator can. */
        @Override
        public boolean isNodesOwn(CutlineException error) {
            return to.relay() && error.code() == ErrorCode.OUT_OF_MEMORY;
        }

        @Override
        public void beaten() {
            if (exchanges.scheduler.nanoTime() - sentNanos > MISSED_AFTER_NANOS) {
                exchanges.shadowTraffic.missed(to.node());
            }
        }

        /** The cancellation makes the node drop a small fragment. If it crosses a page that has more to come, that lapses. */
        @Override
        public void abandoned() {
            if (isBulk() || !exchanges.health.timings().areSparing()) {
                fragmentHolders.addPossible(to);
            }
        }
    }
}
