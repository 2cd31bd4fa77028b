package io.cutline.cluster.data;

import io.cutline.cluster.witness.Testimony;
import io.cutline.cluster.witness.Verdicts;
import io.cutline.core.ErrorCode;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.LeaderTime;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.Replica;
import io.cutline.shard.Shard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** This node's replica of one group: its shards, and its member of the Raft group that feeds them. */
public final class GroupReplica implements Replica, Checkpoints.Target {
    private final IndexInfo index;
    private final GroupMachine machine;
    private final RaftReplica raft;
    private final GroupLeader leader;
    private final Clearance clearance;
    private final Consumer<Throwable> onFailure;
    private final Consumer<GroupReplica> onClose;

    GroupReplica(
            IndexInfo index,
            GroupMachine machine,
            RaftReplica raft,
            GroupLeader leader,
            Clearance clearance,
            Consumer<Throwable> onFailure,
            Consumer<GroupReplica> onClose) {
        this.index = index;
        this.machine = machine;
        this.raft = raft;
        this.leader = leader;
        this.clearance = clearance;
        this.onFailure = onFailure;
        this.onClose = onClose;
    }

    @Override
    public RaftReplica raft() {
        return raft;
    }

    /** The number of documents in each shard, in order. */
    @Override
    public long[] documentCounts() {
        return machine.files().shards().stream().mapToLong(Shard::count).toArray();
    }

    @Override
    public boolean isShortOfSpace() {
        return leader.isShortOfSpace();
    }

    /** Reads the committed files against their checksums, and throws CorruptReplicaException if one is damaged. */
    @Override
    public void verify() throws IOException {
        machine.files().verify();
    }

    /** Makes all that is applied durable, so that the log before it can go. A failure fails the replica. */
    @Override
    public void checkpoint(Runnable betweenShards) {
        try {
            machine.checkpoint(betweenShards);
        } catch (IOException | RuntimeException e) {
            onFailure.accept(e);
        }
    }

    @Override
    public boolean isCleared() {
        return clearance.isGiven();
    }

    /** Whether it takes part in its group, and has been seen to lack nothing that it ever acknowledged. */
    public boolean isBeyondDoubt() {
        return isReadable() && clearance.stands();
    }

    /** Whether it leads with no other voter, so that no other disk need have its writes. */
    boolean leadsAlone() {
        RaftReplica.Status status = raft.status();
        return status.role() == RaftReplica.Role.LEADER && status.members().size() == 1;
    }

    public Digests digests() {
        return machine.digests();
    }

    /** What it has applied. */
    public Remains remains(boolean everyShard, boolean everyTerm) {
        return new Remains(everyTerm ? machine.lineage() : machine.lineage().recent(), everyShard);
    }

    GroupCalls.Leading leading() {
        return isCleared() ? leader.leading() : new GroupCalls.Leading.No();
    }

    CompletableFuture<GroupCalls.Reply> answer(
            GroupCalls.Request request, Function<GroupCalls.Reply, CompletableFuture<GroupCalls.Reply>> lastCheck) {
        if (!isCleared()) {
            return CompletableFuture.completedFuture(new GroupCalls.Reply.NotLeader());
        }
        CompletableFuture<GroupCalls.Reply> reply =
                CompletableFuture.completedFuture(request).thenCompose(_ -> leader.answer(request, lastCheck));
        return reply.exceptionallyCompose(failure -> {
            if (failure.getCause() instanceof UncheckedIOException e) {
                onFailure.accept(e.getCause());
                throw ErrorCode.UNAVAILABLE.error("the leader's replica cannot be read: ", e.getMessage());
            }
            return reply;
        });
    }

    CompletableFuture<Optional<Timeline.Vouched>> committedAt(long early, long late) {
        return clearance.speaksForCuts()
                ? leader.committedAt(early, late)
                : CompletableFuture.completedFuture(Optional.empty());
    }

    void skipTo(LeaderTime expiry) {
        leader.skipTo(expiry);
    }

    /** As {@link Clearance#judge}. */
    CompletableFuture<Verdicts> judge(Testimony testimony) {
        return clearance.judge(testimony);
    }

    UUID groupId() {
        return machine.group().id();
    }

    /** That of its index, by this node's state. */
    int epoch() {
        return clearance.index().epoch();
    }

    /** Whether the group has gone on without this replica since it was opened. Its numbers then belong to an earlier epoch. */
    boolean wasLeftBehindBy(GroupInfo now, String self) {
        return now.rescue().number() > machine.group().rescue().number()
                && !now.rescue().survivors().contains(self);
    }

    /** Whether its index has gone on without this replica, in the same group or in an empty one, or is gone. */
    boolean wasGivenUpIn(ClusterState state, String self) {
        return state.current(index)
                .map(now -> now.groupOf(machine.group().firstShard()))
                .filter(now -> now.id().equals(machine.group().id()) && !wasLeftBehindBy(now, self))
                .isEmpty();
    }

    /** What a client is told, if its index has lost writes. */
    Optional<String> lossIn(ClusterState state) {
        return state.current(index).filter(IndexInfo::lostWrites).map(IndexInfo::describeLoss);
    }

    LogLineage lineage() {
        return machine.lineage();
    }

    boolean isReadable() {
        RaftReplica.Role role = raft.role();
        return role == RaftReplica.Role.FOLLOWER || role == RaftReplica.Role.LEADER;
    }

    @Override
    public long appliedBytes() {
        return machine.appliedBytes();
    }

    @Override
    public int shardCount() {
        return machine.group().shardCount();
    }

    void trimOutcomes() {
        machine.recent().trim();
        leader.trimTouches();
    }

    Shard shard(int number) {
        return machine.files().shard(number);
    }

    /** Stops the replica and leaves its files. */
    @Override
    public void close() {
        onClose.accept(this);
        raft.close();
        machine.close();
    }
}
