package io.cutline.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * The {@link Replicator}s of a leader's learners, in one term. A learner is in no configuration, and its replicator reports here
 * and not to Ratis, so nothing that it says can be counted. To its own Ratis it looks like a new member that is still being
 * filled, which neither stands nor is asked for a vote. Kept up on the replica's serial thread.
 */
final class LearnerFeed implements LeaderState {
    private final RaftServer.Division division;
    private final RatisLink link;
    private final long term;
    private final Map<String, Replicator> replicators = new HashMap<>();
    private final AtomicBoolean rejected = new AtomicBoolean();

    LearnerFeed(RaftServer.Division division, RatisLink link, long term) {
        this.division = division;
        this.link = link;
        this.term = term;
    }

    long term() {
        return term;
    }

    /** Feeds exactly these nodes, but for any that Ratis feeds, as a voter or as one that is about to be. */
    void keepUp(List<String> learners) {
        Set<String> others = link.replicators().stream()
                .filter(replicator -> !replicator.feedsLearner())
                .map(Replicator::node)
                .collect(Collectors.toSet());
        List<String> wanted = learners.stream()
                .filter(node ->
                        !others.contains(node) && !node.equals(division.getId().toString()))
                .toList();
        for (Replicator replicator : List.copyOf(replicators.values())) {
            if (!replicator.isCurrent() || !wanted.contains(replicator.node())) {
                var _ = replicators.remove(replicator.node()).stopAsync();
            }
        }
        wanted.forEach(node -> replicators.computeIfAbsent(node, this::start));
    }

    private Replicator start(String node) {
        Replicator replicator = link.newLogAppender(
                division, this, new LearnerProgress(node, division.getRaftLog().getNextIndex()));
        replicator.start();
        return replicator;
    }

    /**
     * Whether, since the last call, a learner has refused this leader's term. It may have stood in a later one while it was a
     * voter, and then follows nobody until the group's term has passed that.
     */
    boolean wasRejected() {
        return rejected.getAndSet(false);
    }

    @Override
    public AppendEntriesRequestProto newAppendEntriesRequestProto(
            FollowerInfo learner, List<LogEntryProto> entries, TermIndex previous, long callId) {
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(division.getId().toByteString())
                        .setReplyId(learner.getId().toByteString())
                        .setRaftGroupId(RaftGroupIdProto.newBuilder()
                                .setId(division.getMemberId().getGroupId().toByteString()))
                        .setCallId(callId))
                .setLeaderTerm(term)
                .setInitializing(true)
                .addAllEntries(entries);
        return (previous == null ? request : request.setPreviousLog(previous.toProto())).build();
    }

    @Override
    public boolean onFollowerTerm(FollowerInfo learner, long learnersTerm) {
        rejected.set(true);
        return true;
    }

    @Override
    public boolean isFollowerBootstrapping(FollowerInfo learner) {
        return false;
    }

    /** The next {@link #keepUp} replaces a replicator that has failed. */
    @Override
    public void restart(LogAppender replicator) {}

    @Override
    public void checkHealth(FollowerInfo learner) {}

    @Override
    public void onFollowerCommitIndex(FollowerInfo learner, long commitIndex) {}

    @Override
    public void onFollowerSuccessAppendEntries(FollowerInfo learner) {}

    @Override
    public void onAppendEntriesReply(LogAppender replicator, AppendEntriesReplyProto reply) {}
}
