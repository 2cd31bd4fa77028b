package io.cutline.raft;

import io.cutline.core.ErrorCode;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.Voters;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one way for a leader to give up its lead to another: it stops appending, and tells a follower that has the whole log to stand. That
 * needs neither the disk nor the replica's serial thread, which may be waiting for the disk. Ratis's own hand-over is refused until the
 * leader has synced and applied its first entry, and any change of the voters.
 */
final class HandOver {
    private static final Logger LOG = LoggerFactory.getLogger(HandOver.class);
    private static final Duration LOOK_EVERY = Duration.ofMillis(5);

    private final Wiring wiring;
    private final Proposals proposals;
    private final Membership membership;
    private final Vacancy vacancy;
    private final Executor errands;
    private final Supplier<RatisRun> run;
    private CompletableFuture<?> abdication = CompletableFuture.completedFuture(null);

    HandOver(
            Wiring wiring,
            Proposals proposals,
            Membership membership,
            Vacancy vacancy,
            Executor errands,
            Supplier<RatisRun> run) {
        this.wiring = wiring;
        this.proposals = proposals;
        this.membership = membership;
        this.vacancy = vacancy;
        this.errands = errands;
        this.run = run;
    }

    /** As planned, so the entries under way are first seen to their end. Blocks until the heir leads, or fails. */
    void to(String heir) throws IOException, InterruptedException {
        RatisRun ratis = membership.leading();
        if (heir.equals(wiring.transport().self())) {
            return;
        }
        membership.awaitTrusted(heir);
        giveToOneOf(List.of(heir), ratis, wiring.settings().electionTimeout());
        if (!ratis.leader().equals(Optional.of(heir))) {
            throw ErrorCode.UNAVAILABLE.error(heir, " did not take the lead of group ", wiring.group());
        }
    }

    /**
     * For a leader whose disk holds the group up. It never blocks, so call it again for as long as the disk lags.
     *
     * @param sound the followers whose disks do better
     */
    synchronized void abdicateInFavourOf(List<String> sound) {
        if (abdication.isDone()) {
            abdication = Futures.on(errands, () -> {
                RatisRun ratis = run.get();
                Voters voters = ratis.voters();
                List<String> electors = membership.voting(voters).stream()
                        .filter(sound::contains)
                        .toList();
                // Only if they can elect a leader and commit by themselves. A slow leader is better than none.
                if (voters.isQuorum(electors)) {
                    giveToOneOf(electors, ratis, Duration.ZERO)
                            .ifPresent(heir -> LOG.info(
                                    "Giving the lead of group {} to {}, since this node's disk lags",
                                    wiring.group(),
                                    heir));
                }
                return null;
            });
        }
    }

    /** For a leader whose replica has failed, so that the group need not wait out its silence. It never blocks. */
    static void bequeath(RatisRun ratis, String self) {
        ratis.replicators().stream()
                .filter(follower -> ratis.voters().isEligible(follower.node()) && follower.matchIndex() >= 0)
                .max(Comparator.comparingLong(Replicator::matchIndex))
                .ifPresent(heir -> ratis.nominateInPlaceOf(
                        self, heir.node(), new Machine.Position(ratis.term(), heir.matchIndex())));
    }

    /** Gives the one that stood, if any did. */
    private Optional<String> giveToOneOf(List<String> nodes, RatisRun ratis, Duration timeToDrain)
            throws IOException, InterruptedException {
        long term = ratis.term();
        BooleanSupplier isOver = () -> ratis.term() != term || !ratis.isLeader();
        List<Replicator> heirs = ratis.replicators().stream()
                .filter(follower ->
                        nodes.contains(follower.node()) && ratis.voters().isEligible(follower.node()))
                .toList();
        try {
            Futures.poll(proposals.pause(), timeToDrain);
            // An entry that reached only another follower would cost the heir its vote.
            await(
                    wiring.settings().electionTimeout(),
                    () -> isOver.getAsBoolean()
                            || heirs.isEmpty()
                            || heirs.stream()
                                    .anyMatch(heir ->
                                            heir.matchIndex() >= ratis.last().index()));
            Optional<Replicator> heir = heirs.stream().max(Comparator.comparingLong(Replicator::matchIndex));
            if (heir.isEmpty() || !vacancy.beginUnless(isOver, term) || !ratis.tellToStand(heir.get(), term)) {
                return Optional.empty();
            }
            await(
                    wiring.settings().longestElectionTimeout(),
                    () -> isOver.getAsBoolean()
                            && ratis.leader()
                                    .filter(leader ->
                                            !leader.equals(wiring.transport().self()))
                                    .isPresent());
            return heir.map(Replicator::node);
        } finally {
            proposals.resume();
        }
    }

    private static void await(Duration limit, BooleanSupplier condition) throws InterruptedException {
        long deadline = System.nanoTime() + limit.toNanos();
        do {
            Thread.sleep(LOOK_EVERY);
        } while (!condition.getAsBoolean() && System.nanoTime() - deadline < 0);
    }
}
