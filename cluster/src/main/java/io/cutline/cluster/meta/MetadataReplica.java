package io.cutline.cluster.meta;

import io.cutline.cluster.witness.Testimony;
import io.cutline.cluster.witness.WitnessRoll;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.Replica;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** This node's open replica of the metadata group. */
public final class MetadataReplica implements Replica {
    private final GroupInfo group;
    private final MetadataMachine machine;
    private final RaftReplica raft;
    private final DoubtfulGroups doubtfulGroups;
    private final MetadataRoom room = new MetadataRoom(Runtime.getRuntime().maxMemory());
    private volatile boolean closed;

    MetadataReplica(GroupInfo group, MetadataMachine machine, RaftReplica raft) {
        this.group = group;
        this.machine = machine;
        this.raft = raft;
        doubtfulGroups = new DoubtfulGroups(raft, machine);
    }

    /** Only on the scheduler's thread. */
    DoubtfulGroups doubtfulGroups() {
        return doubtfulGroups;
    }

    ClusterState state() {
        return machine.state();
    }

    byte[] metadataBlob() {
        return machine.metadataBlob();
    }

    WitnessRoll witnessRoll() {
        return machine.witnessRoll();
    }

    Testimony testimony() {
        return machine.testimony();
    }

    OptionalLong leadingTerm() {
        RaftReplica.Status status = raft.status();
        return !closed && status.role() == RaftReplica.Role.LEADER
                ? OptionalLong.of(status.term())
                : OptionalLong.empty();
    }

    GroupInfo asFounded() {
        return group.settledOn(group.members());
    }

    /** Fails only with UNAVAILABLE. */
    CompletableFuture<MetadataMachine.Outcome> submit(long term, MetadataMachine.Entry entry) {
        if (!(entry instanceof MetadataMachine.Request request)) {
            return log(term, entry);
        }
        Optional<MetadataMachine.Refused> refusal = room.admit(request.id(), request.command(), this::state);
        if (refusal.isPresent()) {
            return CompletableFuture.completedFuture(refusal.get());
        }
        try {
            CompletableFuture<MetadataMachine.Outcome> logged = log(term, entry);
            return logged.whenComplete((_, _) -> room.settle(request.id())).copy();
        } catch (RuntimeException e) {
            room.settle(request.id());
            throw e;
        }
    }

    private CompletableFuture<MetadataMachine.Outcome> log(long term, MetadataMachine.Entry entry) {
        return raft.submit(term, MetadataMachine.Entry.ENCODING.encode(entry)).handle((result, failure) -> {
            if (result instanceof MetadataMachine.Outcome outcome) {
                return outcome;
            }
            throw new CutlineException(
                    ErrorCode.UNAVAILABLE, "the metadata's leader could not commit a change", failure);
        });
    }

    @Override
    public RaftReplica raft() {
        return raft;
    }

    @Override
    public long[] documentCounts() {
        return new long[0];
    }

    /** The metadata is small, and is written for as long as there is any space at all. */
    @Override
    public boolean isShortOfSpace() {
        return false;
    }

    @Override
    public void verify() throws IOException {
        machine.verify();
    }

    @Override
    public void close() {
        closed = true;
        raft.close();
    }
}
