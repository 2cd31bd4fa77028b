package io.cutline.cluster.data;

import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.cluster.data.GroupCalls.Reply;
import io.cutline.cluster.data.GroupCalls.Request;
import io.cutline.cluster.data.GroupCalls.Result;
import io.cutline.cluster.data.RecentOutcomes.Recall;
import io.cutline.cluster.raft.LeaderLog;
import io.cutline.cluster.raft.NotAppended;
import io.cutline.cluster.raft.RaftReplica;
import io.cutline.core.CutlineException;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.Codec;
import io.cutline.shard.Lookup;
import io.cutline.shard.Shard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Answers writes and real-time reads while a replica leads its group. Every answer passes through the timeline's hold. */
final class GroupLeader {
    private final LeaderLog raft;
    private final GroupMachine machine;
    private final Timeline timeline;
    private final WriteAdmission admission;
    private final InstantSource wallClock;

    /** Entries of {@code submittedTerm} that may be in the log and are not applied yet. One whose fate is unknown stays. */
    private final Map<UUID, CompletableFuture<Outcome>> submitted = new ConcurrentHashMap<>();

    private long submittedTerm;

    GroupLeader(
            LeaderLog raft,
            GroupMachine machine,
            Timeline timeline,
            WriteAdmission admission,
            InstantSource wallClock) {
        this.raft = raft;
        this.machine = machine;
        this.timeline = timeline;
        this.admission = admission;
        this.wallClock = wallClock;
    }

    boolean isShortOfSpace() {
        return admission.isShortOfSpace();
    }

    GroupCalls.Leading leading() {
        RaftReplica.Status status = raft.status();
        return status.role() == RaftReplica.Role.LEADER
                ? new GroupCalls.Leading.Yes(status.term(), status.appliedIndex())
                : new GroupCalls.Leading.No();
    }

    /** May read from disk before it returns, and throws UncheckedIOException if that fails. */
    CompletableFuture<Reply> answer(Request request) {
        RaftReplica.Status status = raft.status();
        if (status.role() != RaftReplica.Role.LEADER || status.term() != request.term()) {
            return CompletableFuture.completedFuture(new Reply.NotLeader());
        }
        return switch (request.operation()) {
            case Operation.Apply apply -> write(request, apply);
            case Operation.Get(int shard, String id) -> reveal(request.term(), new Result.Found(get(shard, id)));
            case Operation.Count _ ->
                reveal(
                        request.term(),
                        new Result.Counted(machine.files().shards().stream()
                                .mapToLong(Shard::count)
                                .sum()));
        };
    }

    private Lookup get(int shard, String id) {
        try {
            return machine.files().shard(shard).get(id);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The quorum is asked after the read, so the read saw nothing of a later leader's and missed nothing either. */
    private CompletableFuture<Reply> reveal(long term, Result read) {
        return timeline.reveal(machine.noteAfterRead())
                .thenCombine(
                        raft.confirmLeadership(term),
                        (_, stillLeads) -> stillLeads
                                ? new Reply.Done(read, raft.status().appliedIndex())
                                : new Reply.NotLeader());
    }

    private synchronized CompletableFuture<Reply> write(Request request, Operation.Apply apply) {
        if (request.term() < submittedTerm) {
            return CompletableFuture.completedFuture(new Reply.NotLeader());
        }
        if (request.term() > submittedTerm) {
            submittedTerm = request.term();
            submitted.clear();
        }
        CompletableFuture<Outcome> underWay = submitted.get(apply.id());
        if (underWay != null) {
            return underWay.thenCompose(this::acknowledge);
        }
        return switch (machine.recent().recall(apply.id(), request.afterIndex())) {
            // A later leader's write is for that leader to reveal.
            case Recall.Applied(Outcome outcome)
            when outcome.position().term() > request.term() -> CompletableFuture.completedFuture(new Reply.NotLeader());
            case Recall.Applied(Outcome outcome) -> acknowledge(outcome);
            case Recall.Forgotten _ ->
                CompletableFuture.completedFuture(
                        new Reply.Forgotten(raft.status().appliedIndex()));
            case Recall.NotApplied _ -> submit(request.term(), apply);
        };
    }

    private CompletableFuture<Reply> submit(long term, Operation.Apply apply) {
        Optional<Mapping> mapping = Optional.of(apply.mapping()).filter(sent -> sent.isNewerThan(machine.mapping()));
        byte[] entry = Codec.of(WriteEntry.class)
                .encode(new WriteEntry(apply.id(), wallClock.millis(), mapping, apply.shards()));
        int bytes = entry.length;
        Optional<Reply.Refused> refusal = admission.admit(bytes);
        if (refusal.isPresent()) {
            return CompletableFuture.completedFuture(refusal.get());
        }
        CompletableFuture<Outcome> outcome = raft.submit(term, entry).thenApply(Outcome.class::cast);
        UUID id = apply.id();
        submitted.put(id, outcome);
        outcome.whenComplete((_, failure) -> {
            admission.release(bytes);
            // Either the recent outcomes answer for it now, or it may be submitted again.
            if (failure == null || CutlineException.of(failure) instanceof NotAppended) {
                submitted.remove(id, outcome);
            }
        });
        return outcome.thenCompose(this::acknowledge);
    }

    private CompletableFuture<Reply> acknowledge(Outcome outcome) {
        return timeline.reveal(outcome.note())
                .thenApply(_ -> new Reply.Done(
                        new Result.Written(outcome.results()),
                        outcome.position().index()));
    }
}
