package io.cutline.raft;

import com.google.common.collect.Comparators;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.RecoveryGate;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's thread for one follower or learner, with one append under way at a time. It stands in for Ratis's own, which never
 * forgets what a follower has acknowledged, and tells a follower of a commit only with the next heartbeat.
 */
final class Replicator extends LogAppenderBase {
    private static final Logger LOG = LoggerFactory.getLogger(Replicator.class);
    private static final Duration APPEND_TIMEOUT = Duration.ofSeconds(5);
    private static final long LEARNER_POLL_MILLIS = 50;

    /** How often a follower that has enough to apply is asked how far it has come. */
    private static final long BACKLOG_POLL_MILLIS = 20;

    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
    /** Below any commit index, so that the next append is due as soon as news of a commit would be. */
    private static final long UNTOLD = -2;

    private final Wiring wiring;
    private final SnapshotSender snapshots;
    private final FollowerInfo follower;
    private final ReplicationLimit replicationLimit;
    private final Collection<Replicator> siblings;
    private final ApplyBacklog backlog = new ApplyBacklog();
    private final Signal signal = new Signal(Duration.ZERO);
    private final String node;
    private final long term;
    private volatile long contactNanos = System.nanoTime();
    private volatile boolean recovering;
    private volatile boolean outranked;
    /** Whether it will look at the commit index in time without a signal. */
    private volatile boolean lingering;
    /** Whether a call to the follower has failed or been turned away. */
    private boolean letDown;

    private boolean wantsSnapshot;

    private Machine.Position installed = Machine.Position.NONE;
    private long toldCommit = UNTOLD;
    private long stepBack = 1;

    Replicator(
            RaftServer.Division division,
            LeaderState leader,
            FollowerInfo follower,
            Wiring wiring,
            SnapshotSender snapshots,
            Collection<Replicator> siblings) {
        super(division, leader, follower);
        this.wiring = wiring;
        this.snapshots = snapshots;
        this.siblings = siblings;
        this.follower = follower;
        node = follower.getId().toString();
        replicationLimit = new ReplicationLimit(division, node, siblings);
        term = leader instanceof LearnerFeed feed
                ? feed.term()
                : division.getInfo().getCurrentTerm();
        if (isVoter()) {
            letJoin();
        }
    }

    /** Ratis makes no voter of a newcomer until a snapshot has been tried. It may need none, so that is the signal to go ahead. */
    void letJoin() {
        follower.setAttemptedToInstallSnapshot();
    }

    private boolean isVoter() {
        return RatisRun.votersIn(getServer().getRaftConf()).all().contains(node);
    }

    /**
     * A leader that is elected during a removal completes it, but Ratis keeps the replicator of the voter that went. That voter
     * could get the best log and not stand, and Ratis would fail to add it again, and then to make any change at all.
     */
    boolean isLeftOver() {
        return !feedsLearner() && !getLeaderState().isFollowerBootstrapping(follower) && !isVoter();
    }

    String node() {
        return node;
    }

    boolean feedsLearner() {
        return getLeaderState() instanceof LearnerFeed;
    }

    long matchIndex() {
        return follower.getMatchIndex();
    }

    ReconfigurationLimit.Follower progress() {
        return new ReconfigurationLimit.Follower(node, matchIndex(), recovering);
    }

    /** Ratis ignores a newcomer's later term, and the newcomer ignores this leader until the group's term has passed that. */
    boolean isOutranked() {
        return outranked;
    }

    boolean isCurrent() {
        return isRunning() && getServer().getInfo().getCurrentTerm() == term;
    }

    /** Whether the follower has lately answered as one who takes this leader's entries. */
    boolean isInTouch(Duration within) {
        return System.nanoTime() - contactNanos < within.toNanos();
    }

    @Override
    public void run() throws InterruptedException {
        if (isLeftOver()) {
            // Ratis drops this replicator, and starts another only for a voter.
            getLeaderState().restart(this);
            return;
        }
        while (isCurrent()) {
            try {
                step();
            } catch (IOException | RuntimeException e) {
                letDown = true;
                LOG.debug("Replication to {} failed", node, e);
                Thread.sleep(RETRY_PAUSE);
            }
            if (getLeaderState().isFollowerBootstrapping(follower)) {
                // Makes Ratis look at the new member's progress, or at the lack of it.
                getLeaderState().onFollowerSuccessAppendEntries(follower);
            }
        }
    }

    /** Ratis calls this for each new entry, and again for its commit. */
    @Override
    public void notifyLogAppender() {
        if (!lingering || follower.getNextIndex() < getRaftLog().getNextIndex()) {
            signal.signal();
        }
    }

    private void step() throws IOException, InterruptedException {
        long next = Math.min(follower.getNextIndex(), getRaftLog().getNextIndex());
        long lingerMillis = millisUntil(commitLinger());
        // Before the commit index is read.
        lingering = toldCommit < next - 1 && lingerMillis > 0;
        // A learner gets only what is committed, so it never has a better log than the voters.
        long end = feedsLearner() ? getRaftLog().getLastCommittedIndex() + 1 : replicationLimit.end();
        boolean behind = backlog.isFull(toldCommit, this::isOnlyFollowerInTouch);
        long waitMillis = behind
                ? BACKLOG_POLL_MILLIS - follower.getLastRpcSendTime().elapsedTimeMs()
                : next < end ? 0 : millisUntilHeartbeat();
        if (waitMillis > 0) {
            long millis = behind ? waitMillis : Math.min(waitMillis, millisUntilNextLook(next));
            signal.await(lingering ? Math.min(millis, lingerMillis) : millis, TimeUnit.MILLISECONDS);
            return;
        }
        Optional<TermIndex> previous = before(next);
        boolean mayReplayAll =
                next == 0 && !(wantsSnapshot && wiring.machine().durable().index() >= 0);
        if (next >= getRaftLog().getStartIndex() && (mayReplayAll || previous.isPresent())) {
            // Entries go only to a follower that is known to be there, and to be at this place.
            boolean ready = isInTouch(wiring.electionTimeout().least()) && follower.getMatchIndex() >= next - 1;
            exchange(next, previous, ready && !behind ? read(next, end) : List.of());
        } else {
            sendSnapshot();
        }
    }

    /** Ratis signals a new entry, but not the end of a limit, and tells a learner's replicator nothing. */
    private long millisUntilNextLook(long next) {
        if (feedsLearner()) {
            return LEARNER_POLL_MILLIS;
        }
        return next < getRaftLog().getNextIndex() ? 1 : Long.MAX_VALUE;
    }

    private boolean isOnlyFollowerInTouch() {
        Duration lately = wiring.settings().heartbeat().multipliedBy(3);
        return siblings.stream()
                .noneMatch(other -> !other.node.equals(node) && other.isCurrent() && other.isInTouch(lately));
    }

    private long millisUntilHeartbeat() {
        boolean stateUpdate = getRaftLog().getLastCommittedIndex() > toldCommit;
        return millisUntil(stateUpdate ? commitLinger() : wiring.settings().heartbeat());
    }

    private Duration commitLinger() {
        return Comparators.min(
                wiring.settings().heartbeat(), wiring.timings().get().commitLinger());
    }

    private long millisUntil(Duration afterLastCall) {
        return afterLastCall.toMillis() - follower.getLastRpcSendTime().elapsedTimeMs();
    }

    private Optional<TermIndex> before(long index) {
        return index > 0 && installed.index() == index - 1
                ? Optional.of(TermIndex.valueOf(installed.term(), installed.index()))
                : Optional.ofNullable(getPrevious(index));
    }

    private List<LogEntryProto> read(long from, long end) throws IOException {
        List<LogEntryProto> entries = new ArrayList<>();
        try {
            int bytes = 0;
            for (LogEntryProto entry;
                    bytes < RatisProperties.BATCH_BYTES
                            && from + entries.size() < end
                            && (entry = getRaftLog().get(from + entries.size())) != null; ) {
                entries.add(replicationLimit.fitToEndItsLog(entry));
                bytes += entry.getSerializedSize();
            }
            return entries;
        } catch (RaftLogIOException e) {
            if (isCurrent() && from >= getRaftLog().getStartIndex()) {
                wiring.fail().accept(e);
            }
            throw e;
        }
    }

    private void exchange(long next, Optional<TermIndex> previous, List<LogEntryProto> entries)
            throws IOException, InterruptedException {
        long last = next - 1 + entries.size();
        long commit = Math.min(getRaftLog().getLastCommittedIndex(), last);
        switch (await(send(Calls.APPEND, previous, entries, commit, APPEND_TIMEOUT))) {
            case Calls.AppendReply.Answered(byte[] message, long appliedIndex, boolean asksForSnapshot) -> {
                wantsSnapshot = asksForSnapshot;
                if (!entries.isEmpty()) {
                    backlog.sent(
                            last,
                            entries.stream()
                                    .mapToLong(LogEntryProto::getSerializedSize)
                                    .sum());
                }
                backlog.applied(appliedIndex);
                toldCommit = commit;
                recovering = false;
                handle(AppendEntriesReplyProto.parseFrom(message), next, last);
            }
            case Calls.AppendReply.Refused(RecoveryGate.Refusal refusal) -> {
                letDown = true;
                // Whatever it acknowledged may be gone. This is the only way to make Ratis forget it.
                follower.setSnapshotIndex(-1);
                backlog.forget();
                follower.setNextIndex(getRaftLog().getNextIndex());
                wiring.admissions().refused(node, term, refusal);
                toldCommit = UNTOLD;
                recovering = refusal.recovering();
            }
            case Calls.AppendReply.Busy _ -> Thread.sleep(RETRY_PAUSE);
        }
    }

    private void handle(AppendEntriesReplyProto reply, long next, long last) throws InterruptedException {
        switch (reply.getResult()) {
            case SUCCESS -> {
                stepBack = 1;
                follower.updateNextIndex(last + 1);
                if (follower.updateMatchIndex(last)) {
                    getLeaderState().onFollowerSuccessAppendEntries(follower);
                }
            }
            case INCONSISTENCY -> {
                backlog.forget();
                long earlier = Math.min(reply.getNextIndex(), next - stepBack);
                follower.setNextIndex(Math.max(earlier, reply.getFollowerCommit() + 1));
                stepBack = Math.min(2 * stepBack, Integer.MAX_VALUE);
            }
            default -> {
                // Not the inherited method: it takes the lock under which a resigning leader waits for this thread.
                boolean heeded = getLeaderState().onFollowerTerm(follower, reply.getTerm());
                outranked = !heeded && reply.getTerm() > term;
                Thread.sleep(RETRY_PAUSE);
            }
        }
    }

    private void sendSnapshot() throws IOException, InterruptedException {
        // Find out first that the follower is there, is admitted, and still needs one.
        long end = getRaftLog().getNextIndex();
        if (!isInTouch(wiring.settings().heartbeat()) || stepBack == 1) {
            exchange(end, before(end), List.of());
            return;
        }
        RaftConfiguration voters = getServer().getRaftConf();
        Future<Machine.Position> transfer =
                snapshots.send(node, term, LogProtoUtils.toLogEntryProto(voters, term, voters.getLogEntryIndex()));
        try {
            installed = await(transfer);
            follower.setSnapshotIndex(installed.index());
        } finally {
            transfer.cancel(false);
            stepBack = 1;
        }
    }

    /** Keeps the follower from standing, and this leader from resigning, while something slow is under way. */
    private <T> T await(Future<T> future) throws IOException {
        while (true) {
            Optional<T> result = Futures.poll(future, wiring.settings().heartbeat());
            if (result.isPresent()) {
                return result.get();
            }
            if (isAwaitedPatiently()) {
                noteContact();
            }
            if (!mayBeDeaf()) {
                send(
                        Calls.PING,
                        Optional.empty(),
                        List.of(),
                        -1,
                        wiring.electionTimeout().least());
            }
        }
    }

    /**
     * Until the winner of a recovery election has handed on its log, no other replica can lead, and to resign would only start that
     * election over. So however slow the winner is, a follower counts as in touch until a call to it fails.
     */
    private boolean isAwaitedPatiently() {
        return !letDown
                && !wiring.gate().isTrusted()
                && getRaftLog().getLastCommittedIndex() < getRaftLog().getNextIndex() - 1;
    }

    private void noteContact() {
        contactNanos = System.nanoTime();
        follower.updateLastRpcResponseTime();
    }

    /**
     * A leader that can send but not receive commits nothing, and its pings would put off the election until it had
     * resigned. If it still leads well after that, the silence is this follower's, and pinging is safe again.
     */
    private boolean mayBeDeaf() {
        return !isInTouch(wiring.settings().heartbeat().multipliedBy(3))
                && isInTouch(wiring.electionTimeout().longest().multipliedBy(2));
    }

    private Optional<UUID> unmatchedWriter(Optional<TermIndex> previous) throws IOException {
        return feedsLearner() && previous.isPresent() && previous.get().getIndex() > matchIndex()
                ? CommittedEntries.writerOf(getRaftLog().get(previous.get().getIndex()))
                : Optional.empty();
    }

    private CompletableFuture<Calls.AppendReply> send(
            Rpc<Calls.Append, Calls.AppendReply> rpc,
            Optional<TermIndex> previous,
            List<LogEntryProto> entries,
            long commit,
            Duration timeout)
            throws IOException {
        AppendEntriesRequestProto request =
                getLeaderState().newAppendEntriesRequestProto(follower, entries, previous.orElse(null), 0).toBuilder()
                        .setLeaderCommit(commit)
                        .clearCommitInfos()
                        .build();
        if (!wiring.gate().mayLead(term) || !isCurrent()) {
            throw ErrorCode.UNAVAILABLE.error("this replica may not lead in term ", term);
        }
        follower.updateLastRpcSendTime(entries.isEmpty());
        Calls.Append append = new Calls.Append(
                wiring.group(),
                term,
                wiring.admissions().pass(node, term),
                request.toByteArray(),
                unmatchedWriter(previous));
        return wiring.transport().call(node, rpc, append, timeout).thenApply(reply -> {
            if (!(reply instanceof Calls.AppendReply.Refused)) {
                noteContact();
            }
            return reply;
        });
    }

    /** Call ids serve Ratis's reads, which are not used. */
    @Override
    public long getCallId() {
        return 0;
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return Comparator.naturalOrder();
    }
}
