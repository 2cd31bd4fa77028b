package org.apache.ratis.server.impl;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.LifeCycle;

/**
 * A vote by Raft's own rule, which looks at terms and logs and at no configuration. It is kept where Ratis keeps its votes, so that
 * the two never give one each in the same term. Ratis has no public way to do that, and so this class lies in its package.
 */
public final class PlainVote {
    private PlainVote() {}

    /** Only a vote that is given changes anything, so a voter that was removed long ago disturbs nobody by asking. */
    public static RequestVoteReplyProto cast(
            RaftServer.Division division, RequestVoteRequestProto request, boolean hearsLeader) throws IOException {
        RaftServerImpl server = (RaftServerImpl) division;
        ServerState state = server.getState();
        RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
        CompletableFuture<Void> following = CompletableFuture.completedFuture(null);
        RequestVoteReplyProto reply;
        synchronized (server) {
            server.assertLifeCycleState(LifeCycle.States.STARTING_OR_RUNNING);
            boolean granted = !server.getInfo().isLeader()
                    && (request.getPreVote() ? !hearsLeader : isFree(state, request.getCandidateTerm(), candidate))
                    && ServerState.compareLog(state.getLastEntry(), TermIndex.valueOf(request.getCandidateLastEntry()))
                            <= 0;
            if (granted && !request.getPreVote()) {
                following = server.changeToFollowerAndPersistMetadata(request.getCandidateTerm(), false, candidate);
                state.grantVote(candidate);
                state.persistMetadata();
                server.updateLastRpcTime(FollowerState.UpdateType.REQUEST_VOTE);
            }
            reply = ServerProtoUtils.toRequestVoteReplyProto(
                    candidate,
                    server.getMemberId(),
                    granted,
                    state.getCurrentTerm(),
                    false,
                    state.getLastEntry(),
                    request.getServerRequest().getCallId());
        }
        following.join();
        return reply;
    }

    private static boolean isFree(ServerState state, long term, RaftPeerId candidate) {
        RaftPeerId chosen = state.getVotedFor();
        return term > state.getCurrentTerm()
                || (term == state.getCurrentTerm() && (chosen == null || chosen.equals(candidate)));
    }
}
