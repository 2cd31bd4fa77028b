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
 * A follower's way to replace a leader that is dead, ahead of the election, or that lags, but is heard often enough to put that off.
 * One of the followers stands as if it
 * had been handed the lead, so the leader, whose every message may take seconds, has no part in it. Raft is safe
 * whoever stands and whenever. Checked several times a second, in turn with the replica's messages.
 *
 * <p>An election that is lost or split leaves the group without a leader for seconds. So the followers first stop taking appends.
 * Their logs then stand still, and all who compare them choose the same heir, which is sure of their votes.
 */
final class Takeover {
    /** @param dead whether it stands only if the receiver also finds the leader dead */
    record Motion(UUID group, long term, @Added(tag = 0) boolean dead) {}

    /** A follower's word, once it has stopped taking appends. */
    record Stance(String node, Machine.Position last, boolean mayStand, boolean hearsLeader) {
        private static final Comparator<Stance> BY_CLAIM = Comparator.comparing(Stance::last)
                .thenComparing(Stance::mayStand)
                .thenComparing(Stance::node, Comparator.reverseOrder());
    }

    static final Rpc<Motion, Stance> SHUN = Rpc.of("raft.shun", Rpc.Lane.CONTROL, Motion.class, Stance.class);

    private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);

    private final Wiring wiring;
    private final PeerHealth health;
    private final Inbox inbox;
    private final Supplier<RatisRun> run;
    private CompletableFuture<?> attempt = CompletableFuture.completedFuture(null);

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
        long term = ratis.term();
        Optional<String> leader = ratis.leader().filter(node -> !node.equals(self()));
        if (leader.isEmpty() || !attempt.isDone() || !wiring.gate().isTrusted()) {
            return;
        }
        Motion motion =
                new Motion(wiring.group(), term, health.peer(leader.get()).isDead());
        List<CompletableFuture<Optional<Stance>>> allies = alliesAgainst(leader.get(), voters).stream()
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

    /** Among five voters one may be away. But one that objects ends the attempt, as another may be under way with it. */
    private CompletableFuture<Optional<Stance>> put(Motion motion, String ally) {
        return wiring.transport()
                .call(ally, SHUN, motion, wiring.settings().electionTimeout())
                .thenApply(Optional::of)
                .exceptionallyCompose(failure -> motion.dead() && CutlineException.of(failure) instanceof NoReply
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }

    /** Refuses if this replica could not help to elect another. A slow leader is better than none. */
    Stance shun(Motion motion) {
        RatisRun ratis = run.get();
        long term = motion.term();
        if (motion.dead()
                && ratis.leader()
                        .filter(leader -> !health.peer(leader).isDead())
                        .isPresent()) {
            ratis.leader().ifPresent(health::checkIfDead);
            throw ErrorCode.UNAVAILABLE.error("this replica has not found the leader of term ", term, " dead");
        }
        if (!wiring.gate().isTrusted() || ratis.term() != term || ratis.isLeader()) {
            throw ErrorCode.UNAVAILABLE.error("this replica is no trusted follower in term ", term);
        }
        inbox.shunLeaderOf(term);
        return new Stance(
                self(),
                ratis.last(),
                ratis.voters().isEligible(self()) && !ratis.isStanding(),
                inbox.hasHeardLeaderWithin(wiring.settings().heartbeat().multipliedBy(4)));
    }

    private List<String> alliesAgainst(String leader, List<String> voters) {
        List<String> allies = health.alliesAgainst(leader, voters);
        return allies.isEmpty() && System.nanoTime() - heedBacklogFromNanos >= 0
                ? health.alliesAgainstBacklogged(leader, voters)
                : allies;
    }

    /** A leader that has gone silent for all of them is left to the election that is due. */
    private void replace(String leader, boolean dead, List<Stance> followers) throws IOException {
        Stance heir = Collections.max(followers, Stance.BY_CLAIM);
        if (!heir.mayStand() || (!dead && followers.stream().noneMatch(Stance::hearsLeader))) {
            return;
        }
        RatisRun ratis = run.get();
        if (!dead) {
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
                dead ? "is dead" : "lags",
                heir.node());
        heedBacklogFromNanos = dead ? heedBacklogFromNanos : System.nanoTime() + Peer.PROBATION.toNanos();
    }

    private String self() {
        return wiring.transport().self();
    }
}
