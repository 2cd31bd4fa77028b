package io.cutline.cluster.raft;

import io.cutline.cluster.health.Peer;
import io.cutline.cluster.health.PeerHealth;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A follower's way to replace a leader that lags, but is heard often enough to put off an election. It stands as if it
 * had been handed the lead, so the leader, whose every message may take seconds, has no part in it. Raft is safe
 * whoever stands and whenever. Checked several times a second, in turn with the replica's messages.
 */
final class Takeover {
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
        if (leader.isEmpty() || !attempt.isDone()) {
            return;
        }
        List<CompletableFuture<RecoveryGate.Report>> allies = alliesAgainst(leader.get(), voters).stream()
                .map(ally -> wiring.transport()
                        .call(
                                ally,
                                RecoveryElection.REPORT,
                                wiring.group(),
                                wiring.settings().electionTimeout()))
                .toList();
        if (!allies.isEmpty()) {
            attempt = CompletableFuture.allOf(allies.toArray(CompletableFuture<?>[]::new))
                    .thenCompose(_ -> inbox.handle(() -> {
                        standIfSureToWin(
                                leader.get(),
                                term,
                                allies.stream().map(CompletableFuture::join).toList());
                        return null;
                    }));
        }
    }

    private List<String> alliesAgainst(String leader, List<String> voters) {
        List<String> allies = health.alliesAgainst(leader, voters);
        return allies.isEmpty() && System.nanoTime() - heedBacklogFromNanos >= 0
                ? health.alliesAgainstBacklogged(leader, voters)
                : allies;
    }

    /** Losing would leave the group with no leader. And one that has gone silent is left to the election that is due. */
    private void standIfSureToWin(String leader, long term, List<RecoveryGate.Report> allies) throws IOException {
        RatisRun ratis = run.get();
        boolean wouldWin = wiring.gate().isTrusted()
                && ratis.term() == term
                && ratis.voters().isEligible(self())
                && allies.stream()
                        .allMatch(ally -> ally.trusted()
                                && ally.term() == term
                                && ally.logPosition().last().compareTo(ratis.last()) <= 0);
        if (!wouldWin
                || !inbox.hasHeardLeaderWithin(wiring.settings().heartbeat().multipliedBy(4))) {
            return;
        }
        // An append that is on its way can still lose it the election. Whoever wins must not hand the lead back.
        health.blame(leader, ratis.voters().all());
        if (ratis.standInPlaceOf(leader)) {
            LOG.info("Taking the lead of group {} from {}, which lags", wiring.group(), leader);
            heedBacklogFromNanos = System.nanoTime() + Peer.PROBATION.toNanos();
        }
    }

    private String self() {
        return wiring.transport().self();
    }
}
