package io.cutline.raft;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Added;
import io.cutline.net.health.Peer;
import io.cutline.net.health.PeerHealth;
import io.cutline.raft.recovery.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A follower's way to replace a leader that is dead or silent, ahead of the election, or that lags, but is heard often enough to put that off.
 * One of the followers stands as if it
 * had been handed the lead, so the leader, whose every message may take seconds, has no part in it. Raft is safe
 * whoever stands and whenever. Checked several times a second, in turn with the replica's messages.
 *
 * <p>An election that is lost or split leaves the group without a leader for seconds. So the followers first stop taking appends.
 * Their logs then stand still, and all who compare them choose the same heir, which is sure of their votes.
 */
final class Takeover {
    /** @param dead whether it stands only if the receiver also finds the leader dead or silent */
    record Motion(UUID group, long term, @Added(tag = 0) boolean dead) {}

    /** A follower's word, once it has stopped taking appends. */
    record Stance(String node, Machine.Position last, boolean mayStand, boolean hearsLeader) {
        private static final Comparator<Stance> BY_CLAIM = Comparator.comparing(Stance::last)
                .thenComparing(Stance::mayStand)
                .thenComparing(Stance::node, Comparator.reverseOrder());
    }

    static final Rpc<Motion, Stance> SHUN = Rpc.of("raft.shun", Rpc.Lane.CONTROL, Motion.class, Stance.class);

    private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);

    /** So that a follower which was itself paused first reads the appends that are waiting. */
    private static final int FEWEST_QUIET_CHECKS = 3;

    /** Any other refusal is an objection. */
    private static final ErrorCode HAS_NO_VOTE = ErrorCode.UNSUPPORTED;

    private final Wiring wiring;
    private final PeerHealth health;
    private final Inbox inbox;
    private final Supplier<RatisRun> run;
    private CompletableFuture<?> attempt = CompletableFuture.completedFuture(null);
    private long quietChecks;

    /** Writes that would fill any node's link give each leader a backlog in turn, and must not keep the lead going round. */
    private long heedBacklogFromNanos = System.nanoTime();

    Takeover(Wiring wiring, PeerHealth health, Inbox inbox, Supplier<RatisRun> run) {
        this.wiring = wiring;
        this.health = health;
        this.inbox = inbox;
        this.run = run;
    }

    void check() {
        RatisRun ratis = run.get();
        List<String> voters = ratis.voters().all();
        if (!voters.contains(self())) {
            return;
        }
        health.watchVoters(voters);
        quietChecks = inbox.hasHeardLeaderWithin(wiring.settings().heartbeat()) ? 0 : quietChecks + 1;
        long term = ratis.term();
        Optional<String> leader = ratis.leader().filter(node -> !node.equals(self()));
        if (leader.isEmpty() || !attempt.isDone() || !wiring.gate().isTrusted()) {
            return;
        }
        Motion motion = new Motion(wiring.group(), term, isGone(leader.get()));
        List<CompletableFuture<Optional<Stance>>> allies = alliesAgainst(leader.get(), motion, voters).stream()
                .map(ally -> put(motion, ally))
                .toList();
        if (!allies.isEmpty()) {
            attempt = CompletableFuture.allOf(allies.toArray(CompletableFuture<?>[]::new))
                    .thenCompose(_ -> inbox.handle(() -> {
                        List<Stance> stances = new ArrayList<>();
                        allies.forEach(ally -> ally.join().ifPresent(stances::add));
                        if (2 * (stances.size() + 1) > voters.size()) {
                            stances.add(shun(motion));
                            replace(leader.get(), motion.dead(), stances);
                        }
                        return null;
                    }));
        }
    }

    /** Among five voters one may be away, or recovering. But one that objects ends the attempt, as another may be under way with it. */
    private CompletableFuture<Optional<Stance>> put(Motion motion, String ally) {
        return wiring.transport()
                .call(ally, SHUN, motion, wiring.settings().electionTimeout())
                .thenApply(Optional::of)
                .exceptionallyCompose(failure -> abstains(motion, CutlineException.of(failure))
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }

    private static boolean abstains(Motion motion, CutlineException refusal) {
        return refusal.code() == HAS_NO_VOTE || (motion.dead() && refusal instanceof NoReply);
    }

    /** Refuses if this replica could not help to elect another. A slow leader is better than none. */
    Stance shun(Motion motion) {
        RatisRun ratis = run.get();
        long term = motion.term();
        if (!wiring.gate().isTrusted()) {
            throw HAS_NO_VOTE.error("this replica is recovering");
        }
        if (motion.dead() && ratis.leader().filter(leader -> !isGone(leader)).isPresent()) {
            ratis.leader().ifPresent(health::checkIfDead);
            throw ErrorCode.UNAVAILABLE.error("this replica has not found the leader of term ", term, " gone");
        }
        if (ratis.term() != term || ratis.isLeader()) {
            throw ErrorCode.UNAVAILABLE.error("this replica is no follower in term ", term);
        }
        // A candidate raises its term only a moment later. Were it passed over meanwhile, two would split the vote.
        boolean standing = ratis.isStanding();
        if (standing && (motion.dead() || ratis.wasCalledToStandIn(term))) {
            throw ErrorCode.UNAVAILABLE.error("this replica is standing already");
        }
        inbox.shunLeaderOf(term);
        return new Stance(
                self(),
                ratis.last(),
                ratis.voters().isEligible(self()) && !standing,
                inbox.hasHeardLeaderWithin(wiring.settings().heartbeat().multipliedBy(4)));
    }

    /**
     * Ratis looks for silence only once in each election timeout, and so may take nearly three to notice it. A leader that answers any
     * call at all is only busy, and gets that long.
     */
    private boolean isGone(String leader) {
        Peer peer = health.peer(leader);
        Duration timeout = wiring.electionTimeout().least();
        return peer.isDead()
                || (quietChecks >= FEWEST_QUIET_CHECKS
                        && !inbox.hasHeardLeaderWithin(timeout)
                        && peer.nanosSinceHeard() >= timeout.toNanos());
    }

    private List<String> alliesAgainst(String leader, Motion motion, List<String> voters) {
        if (motion.dead()) {
            return health.survivorsOf(leader, voters);
        }
        List<String> allies = health.alliesAgainst(leader, voters);
        return allies.isEmpty() && System.nanoTime() - heedBacklogFromNanos >= 0
                ? health.alliesAgainstBacklogged(leader, voters)
                : allies;
    }

    /** A leader that lags and has then gone silent for all of them is left until they find it gone. */
    private void replace(String leader, boolean gone, List<Stance> followers) throws IOException {
        Stance heir = Collections.max(followers, Stance.BY_CLAIM);
        if (!heir.mayStand() || (!gone && followers.stream().noneMatch(Stance::hearsLeader))) {
            return;
        }
        RatisRun ratis = run.get();
        if (!gone) {
            // Should the heir lose after all, whoever wins must not hand the lead back.
            health.blame(leader, ratis.voters().all());
        }
        if (!heir.node().equals(self())) {
            ratis.nominateInPlaceOf(leader, heir.node(), heir.last());
        } else if (!ratis.standInPlaceOf(leader)) {
            return;
        }
        LOG.info(
                "Taking the lead of group {} from {}, which {}. {} stands",
                wiring.group(),
                leader,
                health.peer(leader).isDead() ? "is dead" : gone ? "is silent" : "lags",
                heir.node());
        heedBacklogFromNanos = gone ? heedBacklogFromNanos : System.nanoTime() + Peer.PROBATION.toNanos();
    }

    private String self() {
        return wiring.transport().self();
    }
}
