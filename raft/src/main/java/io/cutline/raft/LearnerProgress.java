package io.cutline.raft;

import java.util.function.LongUnaryOperator;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.util.Timestamp;

/**
 * How far a learner has got, in the form in which Ratis keeps that for a voter. Only the learner's {@link Replicator} moves the
 * indices. What it has no use for is not kept.
 */
final class LearnerProgress implements FollowerInfo {
    private final RaftPeer peer;
    private volatile long matchIndex = -1;
    private volatile long nextIndex;
    private volatile Timestamp sent = Timestamp.currentTime().addTimeMs(-60_000);

    LearnerProgress(String node, long nextIndex) {
        peer = RaftPeer.newBuilder().setId(node).build();
        this.nextIndex = nextIndex;
    }

    @Override
    public String getName() {
        return "learner-" + peer.getId();
    }

    @Override
    public RaftPeerId getId() {
        return peer.getId();
    }

    @Override
    public RaftPeer getPeer() {
        return peer;
    }

    @Override
    public long getMatchIndex() {
        return matchIndex;
    }

    @Override
    public boolean updateMatchIndex(long index) {
        boolean rises = index > matchIndex;
        if (rises) {
            matchIndex = index;
        }
        return rises;
    }

    @Override
    public long getNextIndex() {
        return nextIndex;
    }

    @Override
    public void setNextIndex(long index) {
        if (index >= 0) {
            nextIndex = index;
        }
    }

    @Override
    public void updateNextIndex(long index) {
        setNextIndex(Math.max(nextIndex, index));
    }

    @Override
    public void setSnapshotIndex(long index) {
        matchIndex = index;
        nextIndex = index + 1;
    }

    @Override
    public Timestamp getLastRpcSendTime() {
        return sent;
    }

    @Override
    public void updateLastRpcSendTime(boolean isHeartbeat) {
        sent = Timestamp.currentTime();
    }

    @Override
    public void updateLastRpcResponseTime() {}

    @Override
    public void setAttemptedToInstallSnapshot() {}

    @Override
    public boolean hasAttemptedToInstallSnapshot() {
        throw unused();
    }

    @Override
    public long getCommitIndex() {
        throw unused();
    }

    @Override
    public boolean updateCommitIndex(long index) {
        throw unused();
    }

    @Override
    public long getSnapshotIndex() {
        throw unused();
    }

    @Override
    public void increaseNextIndex(long index) {
        throw unused();
    }

    @Override
    public void decreaseNextIndex(long index) {
        throw unused();
    }

    @Override
    public void computeNextIndex(LongUnaryOperator change) {
        throw unused();
    }

    @Override
    public Timestamp getLastRpcResponseTime() {
        throw unused();
    }

    @Override
    public Timestamp getLastRpcTime() {
        throw unused();
    }

    @Override
    public Timestamp getLastHeartbeatSendTime() {
        throw unused();
    }

    @Override
    public Timestamp getLastRespondedAppendEntriesSendTime() {
        throw unused();
    }

    @Override
    public void updateLastRespondedAppendEntriesSendTime(Timestamp time) {
        throw unused();
    }

    @Override
    public ErrorState getErrorState() {
        throw unused();
    }

    private static UnsupportedOperationException unused() {
        return new UnsupportedOperationException("only Ratis's own leader and appender call this");
    }
}
