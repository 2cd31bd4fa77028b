package io.cutline.raft;

import io.cutline.core.rpc.Rpc;
import io.cutline.raft.recovery.RecoveryElection;
import io.cutline.raft.recovery.RecoveryGate;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** Ratis's way out to other nodes. Votes leave here, if the gate lets them; entries leave by a {@link Replicator}. */
public final class RatisLink implements ServerFactory, RaftServerRpc {
    /** Ratis makes this by reflection, from its name. */
    static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(name(), RatisLink.class);
        }
    }

    private static final Duration POLL = Duration.ofMillis(15);

    private final Wiring wiring;
    private final SnapshotSender snapshots;
    private final Set<Replicator> replicators = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean canvassed = new AtomicBoolean();
    private volatile RaftServer server;

    RatisLink(Wiring wiring) {
        this.wiring = wiring;
        snapshots = new SnapshotSender(wiring);
    }

    Parameters asParameters() {
        Parameters parameters = new Parameters();
        parameters.put(getRpcType().name(), this, RatisLink.class);
        return parameters;
    }

    /** One for each follower and learner, while this replica leads. */
    Collection<Replicator> replicators() {
        replicators.removeIf(replicator -> !replicator.isCurrent());
        return replicators;
    }

    /** Whether an election has asked or waited for a vote since the last call. */
    boolean hasCanvassed() {
        return canvassed.getAndSet(false);
    }

    @Override
    public Replicator newLogAppender(RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
        Replicator replicator = new Replicator(division, leader, follower, wiring, snapshots, replicators);
        replicators.add(replicator);
        return replicator;
    }

    /**
     * Gives up as soon as the replica stops being a candidate. Until its election ends, Ratis holds back its reply to the
     * candidate or leader that ended it, and a silent peer would stretch that to a whole timeout.
     */
    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        RatisProperties.setFirstElectionTimeout(
                server.getProperties(), wiring.electionTimeout().least());
        RaftServer.Division division = server.getDivision(RaftGroupId.valueOf(wiring.group()));
        long term = request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
        CompletableFuture<RequestVoteReplyProto> reply = null;
        while (division.getInfo().isCandidate()) {
            canvassed.set(true);
            if (reply == null) {
                reply = switch (wiring.gate().stand(term)) {
                    case RecoveryGate.Candidacy.Ask _ -> ask(request);
                    case RecoveryGate.Candidacy.Granted _ -> answer(request, true, request.getCandidateTerm());
                    case RecoveryGate.Candidacy.Advance(long later) -> answer(request, false, later);
                    case RecoveryGate.Candidacy.Wait _ -> null;
                };
            }
            Optional<RequestVoteReplyProto> answer =
                    Futures.poll(reply == null ? new CompletableFuture<>() : reply, POLL);
            if (answer.isPresent()) {
                return answer.get();
            }
        }
        throw new InterruptedIOException("no longer a candidate");
    }

    /** A leader tells a removed candidate to shut down, but closing a replica is for its owner. */
    private CompletableFuture<RequestVoteReplyProto> ask(RequestVoteRequestProto request) {
        ByteString peer = request.getServerRequest().getReplyId();
        return (request.getPreVote() ? hearFrom(peer) : CompletableFuture.completedFuture(null))
                .thenCompose(_ -> call(Calls.VOTE, peer, request.toByteArray()))
                .thenApply(bytes -> Futures.unchecked(() -> RequestVoteReplyProto.parseFrom(bytes)).toBuilder()
                        .setShouldShutdown(false)
                        .build());
    }

    /** Granting a pre-vote restarts the peer's election timer, so a replica that cannot hear the answer must not ask. */
    private CompletableFuture<?> hearFrom(ByteString peer) {
        return wiring.transport()
                .call(
                        peer.toStringUtf8(),
                        RecoveryElection.REPORT,
                        wiring.group(),
                        wiring.electionTimeout().least());
    }

    private static CompletableFuture<RequestVoteReplyProto> answer(
            RequestVoteRequestProto request, boolean granted, long term) {
        return CompletableFuture.completedFuture(RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setReplyId(request.getServerRequest().getReplyId())
                        .setSuccess(granted))
                .setTerm(term)
                .build());
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(Futures.await(send(request)));
    }

    CompletableFuture<byte[]> send(StartLeaderElectionRequestProto request) {
        return call(Calls.STAND, request.getServerRequest().getReplyId(), request.toByteArray());
    }

    private CompletableFuture<byte[]> call(Rpc<Calls.Encoded, byte[]> rpc, ByteString peer, byte[] message) {
        Duration timeout = wiring.electionTimeout().least();
        String node = peer.toStringUtf8();
        var request = new Calls.Encoded(
                wiring.group(), message, wiring.gate().incumbents().of(node));
        return wiring.transport().call(node, rpc, request, timeout);
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        throw new UnsupportedOperationException("only Ratis's own appender calls this");
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        throw new UnsupportedOperationException("only Ratis's own appender calls this");
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        this.server = server;
        return this;
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    /** Peers are known by name. */
    @Override
    public InetSocketAddress getInetSocketAddress() {
        return null;
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {}

    @Override
    public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {}

    @Override
    public void start() {}

    @Override
    public void close() {
        snapshots.close();
    }
}
