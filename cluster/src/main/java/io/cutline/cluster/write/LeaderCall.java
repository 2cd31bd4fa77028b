package io.cutline.cluster.write;

import io.cutline.cluster.data.GroupCalls;
import io.cutline.cluster.data.GroupCalls.Reply;
import io.cutline.cluster.data.GroupCalls.Reply.SendAgain.Reason;
import io.cutline.cluster.ticket.Ticket;
import io.cutline.cluster.witness.Witness;
import io.cutline.cluster.write.LeaderCache.Leader;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.AwakeClock;
import io.cutline.core.rpc.Scheduler;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.LeaderTime;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.Timings;
import io.cutline.net.relay.Relays;
import io.cutline.shard.Write;
import io.cutline.shard.feed.Seal;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Brings one operation to its group's leader, through any failover.
 *
 * <p>Sending a write again is safe. Each attempt names one term, a leader takes an id once in its term, and a later
 * leader has applied all that earlier terms ever will, so it knows whether the write took effect. Each attempt expires before
 * the call gives up for want of an answer, so a write that has failed is logged before any that is sent afterwards, or never.
 *
 * <p>That order rests on clocks, and the order of one document's writes does not: each attempt has a {@link Ticket}. It is the leader's count
 * as it was known before the call last looked at its deadline and its clients.
 */
public final class LeaderCall {
    private static final Duration GIVE_UP_AFTER = Duration.ofSeconds(20);
    private static final Duration MAX_RETRY_PAUSE = Duration.ofMillis(50);
    /** How much longer than usual an attempt may take to arrive. One that has waited in a broken link may have lost its client. */
    private static final Duration MOST_DELAY = Duration.ofSeconds(2);

    /** How often to look for a new leader while the old one, which may be paused or cut off, has not answered. */
    private static final Duration WATCH_EVERY = Duration.ofMillis(200);

    /** Among small nodes a write takes longer, and each poll costs more. */
    private static final Duration WATCH_SPARINGLY_EVERY = Duration.ofMillis(500);

    /** How many calls have got their results, and how often a leader has sent an attempt back. */
    public record Counts(LongAdder done, LongAdder sentBack) {}

    /** What all calls from one node share. */
    public record Context(
            Relays relays,
            Scheduler scheduler,
            MetadataView catalog,
            LeaderCache leaders,
            Witness witness,
            Counts counts,
            GivenUpWrites givenUp) {
        public Context(Relays relays, Scheduler scheduler, MetadataView catalog, LeaderCache leaders, Witness witness) {
            this(
                    relays,
                    scheduler,
                    catalog,
                    leaders,
                    witness,
                    new Counts(new LongAdder(), new LongAdder()),
                    new GivenUpWrites());
        }
    }

    /** When an attempt expires, and a reading of this node's {@link AwakeClock} by which it has. */
    private record Expiry(LeaderTime time, long awakeNanos) {
        /** @param said a leader's latest word. A later leader has applied all that earlier terms ever will */
        boolean hasCome(long nowNanos, Optional<LeaderTime> said) {
            return nowNanos - awakeNanos >= 0 || isPastBy(said);
        }

        boolean isPastBy(Optional<LeaderTime> said) {
            return said.filter(its -> its.leadership() >= time.leadership() && !its.isBefore(time))
                    .isPresent();
        }
    }

    private final Context context;
    private final IndexInfo index;
    private final GroupInfo group;
    private final int spread;
    private final Supplier<CompletableFuture<GroupCalls.Operation>> look;
    private final CompletableFuture<GroupCalls.Result> result = new CompletableFuture<>();
    private final long deadlineNanos;
    private GroupCalls.Operation operation;
    /** The index's, at the last attempt. */
    private int epoch;

    /** How long the last attempt that was answered took, from the look before it. */
    private long roundTripNanos;

    /** The term of a leader that has just sent the operation back, and kept it. */
    private OptionalLong keptIn = OptionalLong.empty();

    private Duration retryPause = Duration.ofMillis(2);
    private String lastProblem = "it has no leader";

    /** Present once an attempt has gone unanswered, and so may take effect: its {@code afterIndex}. */
    private OptionalLong unansweredAfter = OptionalLong.empty();

    /** Of each such attempt of a write. */
    private final Set<Expiry> unanswered = new HashSet<>();

    private LeaderCall(
            Context context,
            IndexInfo index,
            GroupInfo group,
            GroupCalls.Operation operation,
            int spread,
            Supplier<CompletableFuture<GroupCalls.Operation>> look) {
        this.spread = spread;
        this.look = look;
        this.context = context;
        this.index = index;
        this.epoch = index.epoch();
        this.group = group;
        this.operation = operation;
        this.deadlineNanos = context.scheduler().nanoTime() + GIVE_UP_AFTER.toNanos();
    }

    /** Fails with a 4xx code only if nothing was applied. */
    public static CompletableFuture<GroupCalls.Result> start(
            Context context, IndexInfo index, GroupInfo group, GroupCalls.Operation operation) {
        return start(context, index, group, operation, 0, () -> CompletableFuture.completedFuture(operation));
    }

    /**
     * @param spread as in {@link GroupCalls.Request}
     * @param look is asked before each attempt. It gives what is still wanted of the operation, or fails the call
     */
    public static CompletableFuture<GroupCalls.Result> start(
            Context context,
            IndexInfo index,
            GroupInfo group,
            GroupCalls.Operation operation,
            int spread,
            Supplier<CompletableFuture<GroupCalls.Operation>> look) {
        LeaderCall call = new LeaderCall(context, index, group, operation, spread, look);
        context.scheduler().execute(call::attempt);
        return call.result;
    }

    private void attempt() {
        Optional<Leader> leader = context.leaders().of(group.id());
        Optional<GroupInfo> placement = placement();
        if (placement.isEmpty()) {
            // Never "no such index": the client's name may mean another by now, or a template may make one.
            giveUp("its index was deleted or replaced, or the group has started empty");
        } else if (!outlastsAcceptedLosses(placement.get())) {
            giveUp("a loss of writes was accepted meanwhile");
        } else if (context.catalog()
                .state()
                .current(index)
                .filter(IndexInfo::lostWrites)
                .isPresent()) {
            giveUp(index.describeLoss());
        } else if (timeLeft().isNegative()) {
            giveUpOnceExpired();
        } else if (operation instanceof GroupCalls.Operation.Apply
                && context.catalog().state().awaitsSecondReplica(index, placement.get())) {
            retry("it has one replica so far, and takes writes when it has two. Drain any node that is gone for good");
        } else if (leader.isPresent()) {
            send(leader.get());
        } else {
            retry(lastProblem);
        }
    }

    private void send(Leader leader) {
        long lookedNanos = context.scheduler().nanoTime();
        look.get()
                .whenCompleteAsync(
                        (wanted, failure) -> {
                            if (failure != null) {
                                result.completeExceptionally(CutlineException.of(failure));
                            } else if (timeLeft().isNegative()) {
                                giveUpOnceExpired();
                            } else {
                                boolean isKept =
                                        keptIn.equals(OptionalLong.of(leader.term())) && wanted.equals(operation);
                                keptIn = OptionalLong.empty();
                                operation = wanted;
                                sendNow(leader, isKept, lookedNanos);
                            }
                        },
                        context.scheduler());
    }

    /** @param leader as it was known before the look, which the ticket's proof needs */
    private void sendNow(Leader leader, boolean isKept, long lookedNanos) {
        long afterIndex = unansweredAfter.orElse(leader.appliedIndex());
        long staleNanos = context.scheduler().nanoTime() + MOST_DELAY.toNanos() + 2 * roundTripNanos;
        AwakeClock awake = context.leaders().awakeClock();
        long endNanos = awake.at(deadlineNanos);
        GroupCalls.Request request = new GroupCalls.Request(
                group.id(),
                leader.term(),
                afterIndex,
                isKept && operation instanceof GroupCalls.Operation.Apply apply
                        ? new GroupCalls.Operation.Confirm(apply.id(), apply.writeCount())
                        : operation,
                Optional.of(leader.time().passedBy(endNanos)),
                Optional.of(leader.time().likelyAt(awake.at(staleNanos))),
                Optional.of(new Ticket(leader.count(), roundTripNanos)),
                spread);
        CompletableFuture<Reply> call = context.relays().call(leader.node(), GroupCalls.REQUEST, request, timeLeft());
        watch(leader, call, Timings.patienceOfABulk(spread));
        Runnable stopWaiting = context.leaders().whenSucceeded(group.id(), leader, () -> call.cancel(false));
        call.whenCompleteAsync(
                (reply, failure) -> {
                    stopWaiting.run();
                    if (failure == null) {
                        roundTripNanos = context.scheduler().nanoTime() - lookedNanos;
                        onReply(leader, reply);
                    } else {
                        unansweredAfter = OptionalLong.of(afterIndex);
                        request.expires()
                                .filter(_ -> operation instanceof GroupCalls.Operation.Apply)
                                .ifPresent(time -> unanswered.add(new Expiry(time, endNanos)));
                        context.leaders().doubt(group.id(), leader);
                        retry(CutlineException.of(failure).getMessage());
                    }
                },
                context.scheduler());
    }

    /** @param patience for which the leader may hold the call back, and is not late */
    private void watch(Leader leader, CompletableFuture<Reply> call, Duration patience) {
        Duration pause = context.leaders().timings().areSparing() ? WATCH_SPARINGLY_EVERY : WATCH_EVERY;
        Scheduler.Timer timer = context.scheduler().schedule(pause.plus(patience), () -> {
            placement().ifPresent(placed -> context.leaders().check(placed, leader));
            watch(leader, call, Duration.ZERO);
        });
        call.whenComplete((_, _) -> timer.cancel());
    }

    private void onReply(Leader leader, Reply reply) {
        switch (reply) {
            case Reply.Done done -> {
                context.leaders().answered(group.id(), leader, done);
                done.reached().ifPresent(entry -> context.witness().saw(group.id(), entry));
                context.counts().done().increment();
                if (done.result() instanceof GroupCalls.Result.Sealed) {
                    result.completeExceptionally(Seal.refusal());
                } else {
                    result.complete(done.result());
                }
            }
            case Reply.SendAgain again -> {
                context.leaders().answered(group.id(), leader, again);
                context.counts().sentBack().increment();
                sendAgain(leader, again.reason());
            }
            case Reply.NotLeader _ -> {
                context.leaders().doubt(group.id(), leader);
                retry("it has no leader");
            }
            case Reply.Fenced(String reason) -> {
                context.leaders().doubt(group.id(), leader);
                // Each attempt sends the whole operation, and a fence may stand for long.
                retryPause = WATCH_EVERY;
                retry(reason);
            }
            case Reply.Forgotten(long appliedIndex)
            when unansweredAfter.isEmpty() -> send(leader.havingApplied(appliedIndex));
            case Reply.Forgotten _ ->
                giveUp("its leader changed, and the new one cannot tell whether the write was applied");
            case Reply.Refused(ErrorCode code, String reason)
            when unansweredAfter.isEmpty() -> result.completeExceptionally(code.error(reason));
            // An earlier attempt may yet arrive, so the client must not hear "not applied".
            case Reply.Refused refused -> retry(refused.reason());
        }
    }

    /** Other writes may be waiting behind one that was sent back, so it does not pause. */
    private void sendAgain(Leader leader, Reason reason) {
        switch (reason) {
            case UNCONFIRMED, NOT_KEPT -> {
                keptIn = reason == Reason.UNCONFIRMED ? OptionalLong.of(leader.term()) : OptionalLong.empty();
                lastProblem = "its leader is slow to answer";
                attempt();
            }
            case EXPIRED -> retry("its leader is slow to answer");
            case BEHIND_A_FAILED_WRITE -> retry("its leader has yet to save an earlier write");
        }
    }

    private void retry(String problem) {
        lastProblem = problem;
        placement().ifPresent(context.leaders()::poll);
        context.scheduler().schedule(retryPause, this::attempt);
        retryPause = Collections.min(List.of(retryPause.multipliedBy(2), MAX_RETRY_PAUSE));
    }

    /** A leap of the clock brings the deadline early. If it was a pause, the leader soon says that the time has really passed. */
    private void giveUpOnceExpired() {
        Optional<LeaderTime> said = leadersTime();
        long nowNanos = context.leaders().awakeClock().nanoTime();
        if (unanswered.stream().allMatch(expiry -> expiry.hasCome(nowNanos, said))) {
            giveUp(lastProblem);
        } else {
            retry(lastProblem);
        }
    }

    private Optional<LeaderTime> leadersTime() {
        return context.leaders().of(group.id()).map(Leader::time).map(LeaderTime.Heard::said);
    }

    private void giveUp(String problem) {
        unanswered.stream()
                .filter(expiry -> !expiry.isPastBy(leadersTime()))
                .forEach(expiry -> context.givenUp().add(group.id(), expiry.time()));
        result.completeExceptionally(ErrorCode.UNAVAILABLE.error(
                "the group of shards ",
                group.firstShard(),
                " to ",
                group.firstShard() + group.shardCount() - 1,
                " of index [",
                index.name(),
                "] is unavailable: ",
                problem));
    }

    /** The group as the newest metadata has it, since its replicas may move during the call. */
    private Optional<GroupInfo> placement() {
        return context.catalog()
                .state()
                .current(index)
                .map(now -> now.groupOf(group.firstShard()))
                .filter(now -> now.id().equals(group.id()));
    }

    /** An accepted loss voids the index's sequence numbers. A group that it has rescued may not know what it had applied. */
    private boolean outlastsAcceptedLosses(GroupInfo placed) {
        int before = epoch;
        epoch = context.catalog().state().current(index).map(IndexInfo::epoch).orElse(before);
        return epoch == before
                || switch (operation) {
                    case GroupCalls.Operation.Get _, GroupCalls.Operation.Count _, GroupCalls.Operation.GetMapping _ ->
                        true;
                    case GroupCalls.Operation.ListPins _,
                            GroupCalls.Operation.ListTombstones _,
                            GroupCalls.Operation.BeginFeed _,
                            GroupCalls.Operation.SurveyShards _,
                            GroupCalls.Operation.DigestRows _,
                            GroupCalls.Operation.ReadChanges _,
                            GroupCalls.Operation.Confirm _ -> false;
                    case GroupCalls.Operation.Apply apply ->
                        (unansweredAfter.isEmpty()
                                        || placed.rescue().number()
                                                == group.rescue().number())
                                && apply.shards().stream()
                                        .flatMap(shard -> shard.writes().stream())
                                        .noneMatch(LeaderCall::restsOnANumber);
                };
    }

    /** A condition that names a term is safe, since the term jumps at an accepted loss. */
    private static boolean restsOnANumber(Write write) {
        return write instanceof Write.Pinning
                || write instanceof Write.Renumber
                || (write instanceof Write.Delete delete
                        && delete.expected()
                                .filter(its -> its.term() == Write.Expected.ANY_TERM)
                                .isPresent());
    }

    private Duration timeLeft() {
        return Duration.ofNanos(deadlineNanos - context.scheduler().nanoTime());
    }
}
