package io.cutline.exec.exchange;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.memory.Memory;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Scheduler;
import io.cutline.exec.task.ScanReply;
import io.cutline.exec.task.Traffic;
import io.cutline.net.health.Peer;
import io.cutline.plan.physical.ShardCursor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Has other nodes run one {@link Stage}, and gives its pages. All failover and hedging of query work is here. Any thread may
 * call it.
 *
 * <p>Rows arrive exactly once by one rule: taking a page moves its splits' cursors, and closes every other attempt
 * that covers any of them. Whatever is then left without an attempt is asked for again, from its cursors.
 *
 * @param <P> a page
 */
public final class Exchange<P> implements AutoCloseable {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(10);
    private static final Duration OVERLOAD_PAUSE = Duration.ofMillis(50);
    private static final Duration LAST_PROBE_WAIT = Duration.ofMillis(40);

    private static final long LEAST_WATCH_NANOS = Duration.ofMillis(10).toNanos();
    private static final long SLOWEST_WATCH_NANOS = Duration.ofMillis(100).toNanos();
    private static final long LEAST_LOST_NANOS = Duration.ofMillis(500).toNanos();
    private static final int LOST_AFTER_PATIENCES = 4;

    /**
     * <pre>
     * STARTING ------ a cursor moves --> RUNNING
     *    | drain                            | drain
     *    v                                  v
     * STARTING_TO_DRAIN - a cursor moves -> DRAINING
     * </pre>
     *
     * Each of these four can lead to ENDED or GIVEN_UP, and every state to CLOSED.
     */
    private enum State {
        STARTING,
        /** A drain waits for some progress, or a reader that drains at once would never get anywhere. */
        STARTING_TO_DRAIN,
        RUNNING,
        /** Sends nothing more, and takes what is on its way. */
        DRAINING,
        /** No more pages will arrive. Some may still wait for the reader. */
        ENDED,
        /** Likewise, and some of what is unread has no node left to ask. */
        GIVEN_UP,
        /** By its reader, or by a failure. It holds nothing. */
        CLOSED;

        boolean leadsTo(State next) {
            return switch (next) {
                case STARTING -> false;
                case STARTING_TO_DRAIN, RUNNING -> this == STARTING;
                case DRAINING -> this == STARTING_TO_DRAIN || this == RUNNING;
                case ENDED, GIVEN_UP -> !isOver();
                case CLOSED -> this != CLOSED;
            };
        }

        boolean isOver() {
            return this == ENDED || this == GIVEN_UP || this == CLOSED;
        }
    }

    private final ExchangeManager exchanges;
    private final Stage<P> stage;
    private final Memory memory;
    private final SerialExecutor serialExecutor = new SerialExecutor(this::fail);
    private final List<Split> unfinished;
    private final int splitsAtStart;
    private final Siblings siblings = new Siblings();
    private final Deque<Stage.Page<P>> pages = new ArrayDeque<>();
    /** For each of those pages, the cursors at which it begins. */
    private final Deque<List<ShardCursor>> pageStarts = new ArrayDeque<>();

    private volatile State state = State.STARTING;
    private Optional<CompletableFuture<Optional<P>>> reader = Optional.empty();
    private Optional<CompletableFuture<Void>> watcher = Optional.empty();
    private Optional<Scheduler.Timer> retry = Optional.empty();
    /** Present once it is closed. */
    private Optional<CutlineException> failure = Optional.empty();

    private volatile List<Split> left = List.of();
    private volatile Traffic traffic = Traffic.NONE;

    Exchange(ExchangeManager exchanges, Stage<P> stage, Memory memory) {
        this.exchanges = exchanges;
        this.stage = stage;
        this.memory = memory.part();
        unfinished = new ArrayList<>(stage.splits());
        splitsAtStart = unfinished.size();
    }

    /** Sends the first tasks, for a reader that will come for their pages later. */
    public void start() {
        serialExecutor.execute(this::advance);
    }

    /** The next page, or empty at the end. One call at a time. It starts the work, if need be. */
    public CompletableFuture<Optional<P>> next() {
        CompletableFuture<Optional<P>> page = new CompletableFuture<>();
        serialExecutor.execute(() -> {
            reader = Optional.of(page);
            advance();
        });
        return page;
    }

    /** Completes once {@link #next} would not have to wait, for a reader of several exchanges. One call at a time, after {@link #start}. */
    public CompletableFuture<Void> ready() {
        CompletableFuture<Void> ready = new CompletableFuture<>();
        serialExecutor.execute(() -> {
            watcher = Optional.of(ready);
            advance();
        });
        return ready;
    }

    /** Asks for no more pages, once some cursor has moved. Those on their way are still given, and then it ends. */
    public void drain() {
        serialExecutor.execute(() -> {
            if (state == State.STARTING) {
                enter(State.STARTING_TO_DRAIN);
            } else if (state == State.RUNNING) {
                enter(State.DRAINING);
            }
        });
    }

    /** Once {@link #next} has given the end: where work that was drained or given up should go on. */
    public List<ShardCursor> unread() {
        return Split.cursorsOf(left);
    }

    /** Once {@link #next} has given the end: what went wrong on each node that failed to give what is unread. */
    public List<String> setbacks() {
        return left.stream().flatMap(split -> split.reasons().stream()).toList();
    }

    boolean hasGivenUp() {
        return state == State.GIVEN_UP;
    }

    public Traffic traffic() {
        return traffic;
    }

    @Override
    public void close() {
        closeThen(() -> {});
    }

    /** Closes it, and gives the cursors from which another would read all that {@link #next} has not given. */
    public CompletableFuture<List<ShardCursor>> closeAndRewind() {
        CompletableFuture<List<ShardCursor>> rest = new CompletableFuture<>();
        serialExecutor.execute(() -> {
            Map<Integer, ShardCursor> earliest = new TreeMap<>();
            Stream.concat(pageStarts.stream(), Stream.of(Split.cursorsOf(unfinished), Split.cursorsOf(left)))
                    .flatMap(List::stream)
                    .forEach(cursor -> earliest.putIfAbsent(cursor.shard(), cursor));
            Optional<CutlineException> earlier = failure;
            fail(ErrorCode.CANCELLED.error("the scan was paused"));
            earlier.ifPresentOrElse(rest::completeExceptionally, () -> rest.complete(List.copyOf(earliest.values())));
        });
        return rest;
    }

    void closeThen(Runnable after) {
        serialExecutor.execute(() -> fail(ErrorCode.CANCELLED.error("the scan was closed")));
        serialExecutor.execute(after);
    }

    private void enter(State next) {
        assert state.leadsTo(next) : state + " cannot lead to " + next;
        state = next;
    }

    /** Does whatever has become possible. Every event ends with it. */
    private void advance() {
        assert serialExecutor.isCurrent();
        if (!state.isOver()) {
            stage.revise(unfinished);
            endIfNothingIsLeft();
        }
        if (state.isOver() || !pages.isEmpty()) {
            watcher.ifPresent(ready -> ready.complete(null));
            watcher = Optional.empty();
            if (reader.isPresent()) {
                answerReader();
            }
        }
        if (!state.isOver()
                && state != State.DRAINING
                && pages.size() < stage.limits().pagesAhead()) {
            askForIdleSplits();
        }
        assert invariant();
    }

    private boolean invariant() {
        assert pageStarts.size() == pages.size();
        assert (state == State.CLOSED) == failure.isPresent();
        assert !state.isOver() || unfinished.isEmpty() : "an exchange that is over has no splits";
        List<ShardCursor> cursors = Split.cursorsInTurn(unfinished);
        assert cursors.stream().map(ShardCursor::shard).distinct().count() == cursors.size()
                : "a shard is in two splits";
        assert unfinished.stream()
                        .flatMap(split -> split.attempts.stream())
                        .distinct()
                        .allMatch(attempt -> attempt.isOpen() && attempt.isCurrent())
                : "an open attempt could repeat rows that were taken";
        return true;
    }

    private void endIfNothingIsLeft() {
        for (Split split : unfinished) {
            if (!(state == State.DRAINING ? split.isIdle() : split.isSpent())) {
                return;
            }
        }
        left = List.copyOf(unfinished);
        unfinished.clear();
        enter(left.stream().anyMatch(Split::isSpent) ? State.GIVEN_UP : State.ENDED);
    }

    private void answerReader() {
        CompletableFuture<Optional<P>> answer = reader.orElseThrow();
        reader = Optional.empty();
        Optional<Stage.Page<P>> page = Optional.ofNullable(pages.poll());
        pageStarts.poll();
        page.ifPresent(taken -> memory.add(-taken.bytes()));
        failure.ifPresentOrElse(answer::completeExceptionally, () -> answer.complete(page.map(Stage.Page::rows)));
    }

    private void askForIdleSplits() {
        List<Split> idle = new ArrayList<>();
        for (Split split : unfinished) {
            if (split.isIdle() && !split.isSpent()) {
                idle.add(split);
            }
        }
        if (!idle.isEmpty() && !stage.assign(idle, this::sendIfAffordable)) {
            retryAfter(RETRY_PAUSE);
        }
    }

    /** To pass on all that overloaded nodes refuse would multiply their load. So it waits, and in the end is refused here. */
    private void sendIfAffordable(String node, List<Split> splits) {
        if (splits.stream().noneMatch(Split::hasMetOverload)
                || exchanges.budget.spendOnRetry(node, splits.getFirst().nodes(), now())) {
            send(node, splits);
            return;
        }
        for (Split split : splits) {
            if (split.hasWaitedOutOverload(now())) {
                throw ErrorCode.OVERLOADED.error(split.failure(stage.name()).getMessage());
            }
        }
        retryAfter(OVERLOAD_PAUSE);
    }

    private void retryAfter(Duration pause) {
        if (retry.isEmpty()) {
            retry = Optional.of(later(pause, () -> {
                retry = Optional.empty();
                advance();
            }));
        }
    }

    private Scheduler.Timer later(Duration delay, Runnable task) {
        return exchanges.scheduler.schedule(delay, () -> serialExecutor.execute(task));
    }

    private void send(String node, List<Split> splits) {
        List<ShardCursor> cursors = Split.cursorsInTurn(splits);
        long sentNanos = now();
        Stage.Task<P> task = stage.send(node, splits, cursors, unfinished.size());
        Attempt attempt = new Attempt(node, exchanges.health.peer(node), splits, cursors, task, sentNanos);
        attempt.isSibling = attempt.first && !exchanges.health.timings().areSparing() && siblings.add();
        traffic = traffic.sent(task.bytesSent());
        watchAfter(Math.min(task.patienceNanos().orElse(Long.MAX_VALUE), doubtAfterNanos()), attempt);
        task.reply().whenCompleteAsync((_, error) -> settle(attempt, task, error), serialExecutor);
    }

    private void settle(Attempt attempt, Stage.Task<P> task, Throwable error) {
        if (!attempt.isOpen()) {
            return;
        }
        try {
            if (error == null) {
                attempt.close();
                switch (task.outcome()) {
                    case Stage.Page<P> page when stage.charge(memory, page.bytes()) -> take(attempt, page);
                    case Stage.Resend<P> _ -> {}
                    case Stage.Page<P> _, Stage.Declined<P> _ -> attempt.splits.forEach(Exchange::decline);
                }
            } else {
                failOver(attempt, CutlineException.of(error));
            }
            advance();
        } catch (RuntimeException | Error e) {
            // The future that runs this would swallow it.
            fail(e);
        }
    }

    private static void decline(Split split) {
        split.giveUp();
        List.copyOf(split.attempts).forEach(Attempt::abandon);
    }

    private void take(Attempt attempt, Stage.Page<P> page) {
        assert attempt.isCurrent() : "a page must begin where the last one ended";
        pages.add(page);
        pageStarts.add(Split.cursorsInTurn(attempt.splits));
        traffic = attempt.task.measure(traffic, age(attempt));
        if (!page.refusals().isEmpty()) {
            traffic = traffic.retried();
        } else if (attempt.first) {
            exchanges.budget.earn(attempt.splits.getFirst().nodes());
            if (attempt.isSibling) {
                siblings.answeredAfter(attempt, age(attempt));
            }
        }
        for (Split split : attempt.splits) {
            if (split.moveTo(page.remaining())) {
                noteProgress();
                List.copyOf(split.attempts).forEach(rival -> beaten(rival, attempt));
            }
            for (ScanReply.Refusal refusal : page.refusals()) {
                if (split.has(refusal.shard())) {
                    setBack(split, attempt.node, Split.Setback.of(refusal.reason(), now()));
                    break;
                }
            }
            if (page.givenUp()) {
                split.giveUp();
            }
        }
        unfinished.removeIf(split -> split.cursors().isEmpty());
    }

    private void noteProgress() {
        if (state == State.STARTING) {
            enter(State.RUNNING);
        } else if (state == State.STARTING_TO_DRAIN) {
            enter(State.DRAINING);
        }
    }

    private void beaten(Attempt loser, Attempt winner) {
        loser.abandon();
        if (loser.sentNanos - winner.sentNanos < 0) {
            loser.peer.delayed(loser.task.team(), age(loser));
            loser.task.beaten();
            if (loser.isSibling) {
                siblings.tookAtLeast(loser, age(loser));
            }
            // A hedge leaves a small node before it is probed. One that is paused would never become suspect, and use
            // up the budget.
            if (exchanges.health.timings().areSparing()) {
                loser.peer.probe();
            }
        }
    }

    /** Fails the exchange if any node would have failed alike. Otherwise the attempt's splits go elsewhere. */
    private void failOver(Attempt attempt, CutlineException error) {
        if (error instanceof NoReply) {
            attempt.abandon();
        } else {
            // A node that has said that it failed holds nothing, and need not be told to drop it.
            attempt.close();
        }
        boolean passing = switch (error.code()) {
            case OVERLOADED, CANCELLED -> true;
            case UNAVAILABLE, INTERNAL -> false;
            default -> {
                if (!attempt.task.isNodesOwn(error)) {
                    throw error;
                }
                yield false;
            }
        };
        traffic = traffic.retried();
        if (!isLost(attempt, attempt.peer.unansweredNanos()) && attempt.task.extendTimeout(age(attempt))) {
            return;
        }
        if (error instanceof NoReply) {
            attempt.peer.failed();
        } else if (error.code() == ErrorCode.OVERLOADED) {
            attempt.peer.refused();
        }
        var setback = new Split.Setback(now(), now(), error.code(), error.getMessage(), passing, false);
        attempt.splits.forEach(split -> setBack(split, attempt.node, setback));
    }

    private void setBack(Split split, String node, Split.Setback setback) {
        split.forgiveThoseHeard(exchanges.health, now());
        split.setBack(node, setback);
        if (split.isHopeless(now())) {
            failUnlessHeard(split);
        }
    }

    /** A lost probe hides a node's return until it times out. So silence fails a query only when its time is up, and after a fresh one. */
    private void failUnlessHeard(Split split) {
        List<String> silent = split.silentNodes();
        if (silent.isEmpty()) {
            throw split.failure(stage.name());
        }
        if (!split.isOutOfTime(now())) {
            return;
        }
        silent.forEach(node -> exchanges.health.peer(node).probeAfresh());
        later(LAST_PROBE_WAIT, () -> {
            split.forgiveThoseHeard(exchanges.health, now());
            if (unfinished.contains(split) && split.isHopeless(now())) {
                throw split.failure(stage.name());
            }
        });
    }

    private void watchAfter(long pauseNanos, Attempt attempt) {
        attempt.watchBy(later(Duration.ofNanos(pauseNanos), () -> watch(attempt, pauseNanos)));
    }

    /** Looks at an attempt that is taking its time, and again until it ends. */
    private void watch(Attempt attempt, long pausedNanos) {
        if (!attempt.isOpen()) {
            return;
        }
        long silentNanos = attempt.countSilence(pausedNanos);
        if (isLost(attempt, silentNanos)) {
            attempt.abandon();
            traffic = traffic.retried();
            var setback = Split.Setback.silence(now() - silentNanos, now());
            attempt.splits.forEach(split -> setBack(split, attempt.node, setback));
            attempt.splits.forEach(split -> setBackThoseAsSilent(split, silentNanos));
            advance();
            return;
        }
        OptionalLong patience = attempt.task.patienceNanos();
        boolean overdue = patience.isPresent()
                && age(attempt)
                        >= (attempt.isSibling ? siblings.patienceNanos(patience.getAsLong()) : patience.getAsLong());
        boolean mayProbe = attempt.peer.isWorthProbingAfter(age(attempt), exchanges.usualWait.nanos());
        if (mayProbe && overdue) {
            attempt.peer.probe();
        } else if (mayProbe) {
            attempt.peer.probeIfInDoubt();
        }
        boolean silent = silentNanos > stage.limits().hedgeAfter().toNanos();
        if (silent && isAmongTheLate(attempt)) {
            attempt.nodes().forEach(node -> exchanges.health.peer(node).probePatiently());
        } else if (silent && attempt.isLastResort()) {
            attempt.peer.probePatiently();
        } else if (silent && hasNoBetterNode(attempt)) {
            attempt.nodes().forEach(node -> exchanges.health.peer(node).probe());
        }
        if (silent) {
            attempt.splits.stream()
                    .filter(split -> split.isOutOfTime(now()))
                    .forEach(split -> setBackThoseAsSilent(split, silentNanos));
        }
        if ((silent && !exchanges.health.mostAreLate()) || isStuckAlone(attempt)) {
            stage.assign(attempt.unhedged(), this::hedgeFromSilence);
        } else if (patience.isPresent()) {
            hedgeOnBudget(attempt, overdue);
            if (seemsLost(attempt, patience.getAsLong())) {
                stage.assign(attempt.unhedged(), this::hedgeIfIdle);
            }
        }
        watchAfter(Math.clamp(age(attempt) / 2, LEAST_WATCH_NANOS, SLOWEST_WATCH_NANOS), attempt);
    }

    /** A node whose replies all come late is left for any better. If there is none, it is only busy for as long as they do come. */
    private boolean isLost(Attempt attempt, long silentNanos) {
        // To wait out each relay in turn would leave the replicas no time, so what is known of one already counts too.
        boolean relay = attempt.splits.getFirst().isRange()
                && silentNanos > stage.limits().hedgeAfter().toNanos();
        return (relay ? attempt.peer.unansweredNanos() : silentNanos)
                        > stage.limits().lostAfter().toNanos()
                && !(answersQueries(attempt.peer) && (attempt.isLastResort() || isAmongTheLate(attempt)));
    }

    /** Whether its other nodes are likely no better, and it is not work that can be left for somebody else. */
    private boolean isAmongTheLate(Attempt attempt) {
        return attempt.splits.stream().noneMatch(Split::isOptional) && hasNoBetterNode(attempt);
    }

    private boolean hasNoBetterNode(Attempt attempt) {
        return exchanges.health.mostAreLate() || isAmongSuspects(attempt);
    }

    /** Small nodes that are all suspect get no {@link #hedgeFromSilence hedges}. A mere queue among them passes sooner than this. */
    private boolean isAmongSuspects(Attempt attempt) {
        return exchanges.health.timings().areSparing()
                && attempt.peer.unansweredNanos() > stage.limits().lostAfter().toNanos() / 3
                && attempt.splits.stream()
                        .anyMatch(split -> split.nodes().stream()
                                .map(exchanges.health::peer)
                                .allMatch(Peer::isSuspect));
    }

    /** A node that answers only on other lanes is never silent, and while all are suspect no other hedge would leave it. */
    private boolean isStuckAlone(Attempt attempt) {
        return age(attempt) > stage.limits().lostAfter().toNanos()
                && !answersQueries(attempt.peer)
                && attempt.peer.isSuspect()
                && attempt.nodes().stream().map(exchanges.health::peer).anyMatch(this::answersQueries);
    }

    private boolean answersQueries(Peer peer) {
        return peer.nanosSinceQueryAnswer() <= stage.limits().lostAfter().toNanos();
    }

    /**
     * While most nodes are late, or all of a set of small ones, a task is not hedged, and its other nodes are only probed. Were they given up only in turn, they
     * would never be found silent at once, and the query would never fail.
     */
    private void setBackThoseAsSilent(Split split, long silentNanos) {
        for (String node : split.nodes()) {
            Peer peer = exchanges.health.peer(node);
            long nanos = Math.min(silentNanos, peer.unansweredNanos());
            if (nanos > silentNanos / 2 && !answersQueries(peer)) {
                setBack(split, node, Split.Setback.silence(now() - nanos, now()));
            }
        }
    }

    /**
     * Only leaving a node that says nothing at all is free: in an overloaded cluster every node is suspect by turns, but none
     * is silent. To a node whose own link is full all seem silent, and its hedges would keep it full. A task that is merely
     * overdue would gain nothing at the back of another queue.
     */
    private void hedgeOnBudget(Attempt attempt, boolean overdue) {
        boolean suspect = attempt.peer.isSuspect();
        if ((suspect || overdue) && mayBeAStraggler(attempt)) {
            stage.assign(attempt.unhedged(), (node, splits) -> {
                Peer other = exchanges.health.peer(node);
                boolean promising = !other.isSuspect() && (suspect || !other.isOverloaded());
                if (promising
                        && exchanges.budget.spendOnHedge(
                                attempt.splits.getFirst().nodes(), suspect)) {
                    hedge(node, splits);
                }
            });
        }
    }

    /** Among small nodes, tasks that are late together show a burst of load, which their hedges would turn into an overload. */
    private boolean mayBeAStraggler(Attempt attempt) {
        return !exchanges.health.timings().areSparing()
                || unfinished.size() - attempt.splits.size() <= splitsAtStart / 4;
    }

    /** Far overdue, on a node that answers promptly and has no queue. */
    private boolean seemsLost(Attempt attempt, long patienceNanos) {
        return age(attempt) > Math.max(LOST_AFTER_PATIENCES * patienceNanos, LEAST_LOST_NANOS)
                && isPrompt(attempt.peer);
    }

    /**
     * A request that is lost earns nothing, so it cannot wait for the budget to fill. It may only be long, though. So it goes
     * to a node that has nothing else to do for this one.
     */
    private void hedgeIfIdle(String node, List<Split> splits) {
        Peer other = exchanges.health.peer(node);
        if (isPrompt(other) && !other.hasOpenRequests()) {
            hedge(node, splits);
        }
    }

    private static boolean isPrompt(Peer peer) {
        return !peer.isSuspect() && !peer.isOverloaded();
    }

    /** Small nodes that are overloaded seem silent. If all of a set do, asking each would triple the load that keeps them so. */
    private void hedgeFromSilence(String node, List<Split> splits) {
        if (!exchanges.health.timings().areSparing()
                || !exchanges.health.peer(node).isSuspect()) {
            hedge(node, splits);
        }
    }

    private void hedge(String node, List<Split> splits) {
        traffic = traffic.hedged();
        send(node, splits);
    }

    private void fail(Throwable cause) {
        if (state != State.CLOSED) {
            enter(State.CLOSED);
            failure = Optional.of(CutlineException.of(cause));
            unfinished.forEach(split -> List.copyOf(split.attempts).forEach(Attempt::abandon));
            unfinished.clear();
            retry.ifPresent(Scheduler.Timer::cancel);
            stage.end();
            pages.clear();
            pageStarts.clear();
            memory.close();
            advance();
        }
    }

    private long doubtAfterNanos() {
        return exchanges.health.timings().doubtAfter().toNanos();
    }

    private long age(Attempt attempt) {
        return now() - attempt.sentNanos;
    }

    private long now() {
        return exchanges.scheduler.nanoTime();
    }
}
