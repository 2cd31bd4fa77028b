package io.cutline.raft;

import com.google.common.collect.MapMaker;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.Voters;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.lucene.util.IOUtils;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.PlainVote;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.util.LifeCycle;

/** One Ratis server with one group in it, from its start to its stop. Its term and voters can still be read afterwards. */
final class RatisRun implements AutoCloseable {
    /** However slow a follower is, the log is held back for it by no more files than this. */
    private static final int MAX_HELD_SEGMENTS = 256;

    /** Each entry asks for them several times. A configuration never changes, and is known here by its identity. */
    private static final Map<RaftConfiguration, Voters> VOTERS =
            new MapMaker().weakKeys().makeMap();

    private final Wiring wiring;
    private final LogCache cache;
    private final Applier applier;
    private final RatisLink link;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final RatisTimers timers;
    private final RaftGroupId groupId;
    private final ClientId client = ClientId.randomId();
    private final AtomicLong callIds = new AtomicLong();
    private volatile Optional<LearnerFeed> learnerFeed = Optional.empty();
    private volatile boolean closed;
    private volatile long calledToStandInTerm = -1;

    /** While the machine is durable only this far, there is nothing more to drop. */
    private long truncatedAtIndex = -1;

    /**
     * @param members the voters, unless the folder says
     * @param appliedIndex how far an earlier run took the machine
     */
    RatisRun(Wiring wiring, List<String> members, long appliedIndex) throws IOException {
        this.wiring = wiring;
        Machine.Position durable = wiring.machine().durable();
        wiring.folder().prepare(durable);
        List<String> voters =
                wiring.folder().configuration().map(RatisRun::namesIn).orElse(members);
        String self = wiring.transport().self();
        groupId = RaftGroupId.valueOf(wiring.group());
        cache = new LogCache(this::log, wiring.logCaches());
        applier = new Applier(wiring, durable, appliedIndex, this::log, cache);
        link = new RatisLink(wiring);
        server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(self))
                .setGroup(RaftGroup.valueOf(groupId, peers(voters.contains(self) ? voters : List.of())))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStateMachine(applier)
                .setProperties(
                        RatisProperties.of(wiring.settings(), wiring.folder().root()))
                .setParameters(link.asParameters())
                .build();
        division = server.getDivision(groupId);
        timers = new RatisTimers(division.properties());
        try {
            server.start();
        } catch (IOException | RuntimeException e) {
            server.close();
            throw new IOException(
                    "cannot start the Raft replica in " + wiring.folder().root(), e);
        }
        RatisThreads.awaitWriterAtClose(division);
        RatisThreads.spareWakes(division);
    }

    private static List<String> namesIn(LogEntryProto entry) {
        return entry.getConfigurationEntry().getPeersList().stream()
                .map(peer -> peer.getId().toStringUtf8())
                .toList();
    }

    static RaftConfigurationProto configurationOf(List<String> voters) {
        return RaftConfigurationProto.newBuilder()
                .addAllPeers(
                        peers(voters).stream().map(RaftPeer::getRaftPeerProto).toList())
                .build();
    }

    private static List<RaftPeer> peers(List<String> nodes) {
        return nodes.stream()
                .map(node -> RaftPeer.newBuilder().setId(node).build())
                .toList();
    }

    RaftLog log() {
        return division.getRaftLog();
    }

    LogCache cache() {
        return cache;
    }

    RaftServer server() {
        return server;
    }

    long term() {
        return division.getInfo().getCurrentTerm();
    }

    long appliedIndex() {
        return applier.appliedIndex();
    }

    long commitIndex() {
        return division.getRaftLog().getLastCommittedIndex();
    }

    Optional<String> leader() {
        return Optional.ofNullable(division.getInfo().getLeaderId()).map(RaftPeerId::toString);
    }

    /** Whether this replica leads in this term, and has applied all that came before it. */
    boolean leads(long term) {
        return term() == term && isLeader() && division.getInfo().isLeaderReady() && term() == term;
    }

    Voters voters() {
        return votersIn(division.getRaftConf());
    }

    static Voters votersIn(RaftConfiguration configuration) {
        return VOTERS.computeIfAbsent(
                configuration,
                _ -> new Voters(names(configuration.getCurrentPeers()), names(configuration.getPreviousPeers())));
    }

    private static List<String> names(Collection<RaftPeer> peers) {
        return peers.stream().map(peer -> peer.getId().toString()).sorted().toList();
    }

    Machine.Position last() {
        TermIndex last = division.getRaftLog().getLastEntryTermIndex();
        return last == null ? applier.durable() : new Machine.Position(last.getTerm(), last.getIndex());
    }

    /** Whether the log or the machine already has everything up to a committed position. */
    boolean holds(Machine.Position position) {
        return appliedIndex() >= position.index()
                || division.getRaftLog().contains(TermIndex.valueOf(position.term(), position.index()));
    }

    /** Ratis closes itself after an error, and when it finds that it has been removed. */
    boolean isAlive() {
        return division.getInfo().isAlive() && division.getRaftLog().isOpened();
    }

    /** Whether Ratis has closed itself, with this replica no longer among the voters. */
    boolean hasLeft() {
        return !closed
                && !isAlive()
                && !voters().current().contains(wiring.transport().self());
    }

    /** Ratis lets a half-added voter stand, but starts its timer only once a leader has called, and there may be none. */
    void startTimerIfHalfAdded() {
        synchronized (division) {
            String self = wiring.transport().self();
            if (isStarting() && voters().halfAdds(self) && voters().mayStand(self)) {
                RatisInternals.reflect(
                        () -> RatisInternals.method(division.getClass(), "startAsPeer", RaftPeerRole.class)
                                .invoke(division, RaftPeerRole.FOLLOWER));
            }
        }
    }

    /** Whether Ratis began with this replica as no full voter, and has no timer for elections yet. */
    boolean isStarting() {
        return division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING;
    }

    /** Called often, on the replica's serial thread. */
    void adoptElectionTimeout() {
        timers.set(wiring.electionTimeout().least(), wiring.electionTimeout().longest());
    }

    boolean isLeader() {
        return division.getInfo().isLeader();
    }

    /** Whether this replica stands, but has done nothing about it since the last call. */
    boolean isIdleCandidate() {
        return !link.hasCanvassed() && division.getInfo().isCandidate();
    }

    boolean isStanding() {
        return division.getInfo().isCandidate();
    }

    long syncedIndex() {
        return division.getRaftLog().getFlushIndex();
    }

    Collection<Replicator> replicators() {
        return link.replicators();
    }

    /** Called often, on the replica's serial thread. Replicators of an earlier term end by themselves. */
    void feed(List<String> learners) throws IOException {
        long term = term();
        if (!leads(term)) {
            return;
        }
        LearnerFeed feed = learnerFeed
                .filter(current -> current.term() == term)
                .orElseGet(() -> new LearnerFeed(division, link, term));
        learnerFeed = Optional.of(feed);
        feed.keepUp(learners);
        if (feed.wasRejected() || replicators().stream().anyMatch(Replicator::isOutranked)) {
            handOver(Optional.empty());
        }
    }

    /**
     * Whether this is no voter, and the leader's log has another entry where this one has a committed one. That takes a loss of
     * committed entries, as when two voters return with old disks.
     */
    boolean isContradictedBy(AppendEntriesRequestProto append, Optional<UUID> previousWriter) throws IOException {
        long committed = Math.max(commitIndex(), wiring.folder().commitMark().index());
        return append.getLeaderTerm() >= term()
                && !voters().all().contains(wiring.transport().self())
                && isAlive()
                && new CommittedEntries(log(), committed, last().term()).areContradictedBy(append, previousWriter);
    }

    /** Drops the files that neither the machine nor a follower that is catching up still needs, but for some spares while the heap has room. */
    void truncate() throws IOException {
        applier.refreshDurable();
        long durable = applier.durable().index();
        boolean cramped = cache.hasTooManyEntries();
        if (durable == truncatedAtIndex && !cramped) {
            return;
        }
        long needed = replicators().stream()
                .filter(replicator ->
                        replicator.isInTouch(wiring.settings().electionTimeout().multipliedBy(5)))
                .mapToLong(replicator -> replicator.getFollower().getNextIndex())
                .min()
                .orElse(Long.MAX_VALUE);
        List<Long> ends = wiring.folder().segments().stream()
                .map(segment -> segment.end().orElse(Long.MAX_VALUE))
                .filter(end -> end < durable)
                .toList();
        int unneeded = (int) ends.stream().filter(end -> end < needed - 1).count();
        int surplus = Math.max(ends.size() - wiring.settings().spareSegments(), cramped ? 1 : 0);
        int drop = Math.max(Math.min(unneeded, surplus), ends.size() - MAX_HELD_SEGMENTS);
        RaftLog log = division.getRaftLog();
        if (drop > 0) {
            log.purge(ends.get(drop - 1));
        } else if (ends.size() <= wiring.settings().spareSegments()) {
            truncatedAtIndex = durable;
        }
    }

    /** Calls the group directly: the server would pass the request to another thread and wait for it. */
    CompletableFuture<RaftClientReply> append(EntryChunk part) throws IOException {
        return ((RaftClientAsynchronousProtocol) division)
                .submitClientRequestAsync(RaftClientRequest.newBuilder()
                        .setClientId(client)
                        .setServerId(server.getId())
                        .setGroupId(groupId)
                        .setCallId(callIds.incrementAndGet())
                        .setMessage(part)
                        .setType(RaftClientRequest.writeRequestType())
                        .build());
    }

    CompletableFuture<RaftClientReply> setVoters(List<String> voters) throws IOException {
        return server.setConfigurationAsync(
                new SetConfigurationRequest(client, server.getId(), groupId, 0, peers(voters)));
    }

    /** Lets Ratis make a voter of a newcomer that it is filling, once that has nearly all of the log. */
    void letJoin(String newcomer) {
        replicators().stream()
                .filter(replicator -> replicator.node().equals(newcomer))
                .forEach(Replicator::letJoin);
    }

    /**
     * Ratis gives no vote unless its own log names both the candidate and itself. But that log may be behind, or end in the middle
     * of a change, and the candidate's log is the one that says whose votes are needed. A lone voter needs nobody else to lead.
     */
    RequestVoteReplyProto vote(RequestVoteRequestProto request, boolean hearsLeader) throws IOException {
        Voters voters = voters();
        String candidate = request.getServerRequest().getRequestorId().toStringUtf8();
        boolean overlooked = !voters.current().contains(candidate) || isStarting();
        return overlooked && !voters.isOnly(wiring.transport().self())
                ? PlainVote.cast(division, request, hearsLeader)
                : server.requestVote(request);
    }

    /** @param heir empty to resign without naming one */
    CompletableFuture<RaftClientReply> handOver(Optional<String> heir) throws IOException {
        long timeoutMillis = wiring.settings().longestElectionTimeout().toMillis();
        return server.transferLeadershipAsync(new TransferLeadershipRequest(
                client,
                server.getId(),
                groupId,
                0,
                heir.map(RaftPeerId::valueOf).orElse(null),
                timeoutMillis));
    }

    /** Starts an election with no pre-vote, by the message that a leader sends its heir. False if Ratis declines. */
    boolean standInPlaceOf(String leader) throws IOException {
        return stand(callToStand(leader, wiring.transport().self(), last()))
                .getServerReply()
                .getSuccess();
    }

    /** Takes that message. */
    StartLeaderElectionReplyProto stand(StartLeaderElectionRequestProto call) throws IOException {
        long term = term();
        StartLeaderElectionReplyProto reply = server.startLeaderElection(call);
        if (reply.getServerReply().getSuccess()) {
            calledToStandInTerm = term;
        }
        return reply;
    }

    boolean wasCalledToStandIn(long term) {
        return calledToStandInTerm == term;
    }

    /** Sends that message to a fellow follower whose log ends at {@code last}, and does not wait. */
    void nominateInPlaceOf(String leader, String heir, Machine.Position last) {
        link.send(callToStand(leader, heir, last));
    }

    /** On the leader of {@code term}: sends that message, whatever state Ratis is in here. False if the heir declines. */
    boolean tellToStand(Replicator heir, long term) throws IOException {
        Machine.Position held = new Machine.Position(term, heir.matchIndex());
        return link.startLeaderElection(callToStand(wiring.transport().self(), heir.node(), held))
                .getServerReply()
                .getSuccess();
    }

    private StartLeaderElectionRequestProto callToStand(String leader, String heir, Machine.Position last) {
        return StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(RaftPeerId.valueOf(leader).toByteString())
                        .setReplyId(RaftPeerId.valueOf(heir).toByteString())
                        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(groupId.toByteString())))
                .setLeaderLastEntry(TermIndex.valueOf(last.term(), last.index()).toProto())
                .build();
    }

    /** Once this returns, Ratis has let go of the folder. So it lasts as long as a call to the disk hangs. */
    @Override
    public void close() {
        closed = true;
        applier.halt();
        wiring.folder().commitMark().release();
        RatisThreads.stopApplying(division);
        learnerFeed.ifPresent(feed -> feed.keepUp(List.of()));
        IOUtils.closeWhileHandlingException(server);
        // If Ratis was already closing itself, that call did not wait for it to let go of the files.
        while (division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING) {
            LockSupport.parkNanos(10_000_000);
        }
        cache.close();
    }
}
