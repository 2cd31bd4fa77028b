package io.cutline.raft;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.RecoveryGate;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;

/**
 * Passes a replica's incoming messages through its gate. They are handled one at a time, each to the end, so a promise is
 * never overtaken by an append that was let in before it.
 */
final class Inbox {
    /** If its followers fail to replace a leader, they shun it for no more than one part in so many of the time. */
    private static final int SHUN_ONE_IN = 5;

    private final Wiring wiring;
    private final RecoveryGate gate;
    private final Executor serial;
    private final Supplier<RatisRun> run;
    private final AtomicInteger unfinished = new AtomicInteger();
    private long appendedNanos = System.nanoTime();
    private long shunnedTerm = -1;
    private long shunnedNanos;

    Inbox(Wiring wiring, Executor serial, Supplier<RatisRun> run) {
        this.wiring = wiring;
        this.gate = wiring.gate();
        this.serial = serial;
        this.run = run;
    }

    CompletableFuture<Calls.AppendReply> append(Calls.Append append) {
        return handle(() -> {
            AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(append.message());
            // Before the gate, which would trust a learner that has applied far enough, whatever it applied.
            if (run.get().isContradictedBy(request, append.previousWriter())) {
                throw new LostEntriesException();
            }
            Optional<RecoveryGate.Refusal> refusal = gate.admit(append.term(), append.pass());
            if (refusal.isPresent()) {
                return new Calls.AppendReply.Refused(refusal.get());
            }
            requireFollower(append.term());
            if (beganToShunWithin(wiring.settings().electionTimeout(), append.term())) {
                throw ErrorCode.UNAVAILABLE.error("the leader of term ", append.term(), " is being replaced");
            }
            appendedNanos = System.nanoTime();
            return new Calls.AppendReply.Answered(
                    synced(RatisThreads.append(run.get().server(), request)).toByteArray(),
                    run.get().appliedIndex(),
                    wiring.machine().wantsSnapshot());
        });
    }

    /** Only for a task that runs in turn with the messages. */
    boolean hasHeardLeaderWithin(Duration time) {
        return System.nanoTime() - appendedNanos < time.toNanos();
    }

    /** Its appends are refused for an election timeout. Only for a task that runs in turn with the messages. */
    void shunLeaderOf(long term) {
        if (!beganToShunWithin(wiring.settings().electionTimeout().multipliedBy(SHUN_ONE_IN), term)) {
            shunnedTerm = term;
            shunnedNanos = System.nanoTime();
        }
    }

    private boolean beganToShunWithin(Duration time, long term) {
        return term == shunnedTerm && System.nanoTime() - shunnedNanos < time.toNanos();
    }

    /** When a sync fails, Ratis fails the last entry of the batch and leaves the others waiting for ever. */
    private <T> T synced(Future<T> append) throws IOException {
        Optional<T> reply = Optional.empty();
        while (reply.isEmpty()) {
            if (!run.get().isAlive()) {
                throw ErrorCode.UNAVAILABLE.error("Ratis has stopped");
            }
            reply = Futures.poll(append, wiring.settings().heartbeat());
        }
        return reply.get();
    }

    /** A slow disk must not look like a broken link. */
    CompletableFuture<Calls.AppendReply> ping(Calls.Append ping) {
        return unfinished.get() > 0 && gate.mayFollow(ping.term())
                ? CompletableFuture.completedFuture(new Calls.AppendReply.Busy())
                : append(ping);
    }

    CompletableFuture<byte[]> vote(Calls.Encoded request) {
        return handle(() -> {
            RequestVoteRequestProto vote = RequestVoteRequestProto.parseFrom(request.message());
            RatisRun own = trusted(request);
            if (vote.getPreVote() && own.isStanding() && winsTie(own, vote)) {
                throw ErrorCode.UNAVAILABLE.error("this replica is standing too, and goes first");
            }
            return own.vote(vote, hasHeardLeaderWithin(wiring.electionTimeout().least()))
                    .toByteArray();
        });
    }

    /**
     * Two candidates with equal logs would pass each other's pre-vote, split the vote, and wait for the replica that is gone
     * and then for their timers again. So the first by name holds back its pre-vote.
     */
    private boolean winsTie(RatisRun own, RequestVoteRequestProto rival) {
        var last = new Machine.Position(
                rival.getCandidateLastEntry().getTerm(),
                rival.getCandidateLastEntry().getIndex());
        String name = rival.getServerRequest().getRequestorId().toStringUtf8();
        return last.equals(own.last()) && wiring.transport().self().compareTo(name) < 0;
    }

    CompletableFuture<byte[]> stand(Calls.Encoded request) {
        return handle(() -> trusted(request)
                .stand(StartLeaderElectionRequestProto.parseFrom(request.message()))
                .toByteArray());
    }

    void requireFollower(long term) {
        if (!gate.mayFollow(term)) {
            throw ErrorCode.UNAVAILABLE.error("this replica takes nothing from the leader of term ", term);
        }
    }

    private RatisRun trusted(Calls.Encoded request) {
        if (!gate.isTrustedAs(request.incumbent())) {
            throw ErrorCode.UNAVAILABLE.error("this replica is recovering, or is not the one that the caller knows");
        }
        return run.get();
    }

    /** Runs a task in turn with the messages. Any error but a refusal fails the replica. */
    <T> CompletableFuture<T> handle(Callable<T> task) {
        unfinished.incrementAndGet();
        return Futures.on(serial, () -> guarded(task)).whenComplete((_, _) -> unfinished.decrementAndGet());
    }

    private <T> T guarded(Callable<T> task) throws Exception {
        RatisRun ratis = run.get(); // Refuses if the replica has stopped.
        try {
            return task.call();
        } catch (Exception e) {
            // A run that leaves closes its log in the middle of any task. The next upkeep starts another.
            if (!(e instanceof CutlineException
                    || ratis.hasLeft()
                    || e instanceof ServerNotReadyException
                    || e.getCause() instanceof ServerNotReadyException)) {
                wiring.fail().accept(e);
            }
            throw e;
        }
    }
}
