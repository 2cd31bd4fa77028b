package io.cutline.raft;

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
 * A leader's way out when its disk holds the group up: it tells one follower to stand. That needs neither the disk nor the replica's
 * serial thread, which may be waiting for the disk. Ratis's own hand-over is refused until the leader has synced and applied its
 * first entry, and any change of the voters.
 */
final class Abdication {
    private static final Logger LOG = LoggerFactory.getLogger(Abdication.class);
    private static final Duration LOOK_EVERY = Duration.ofMillis(20);

    private final Wiring wiring;
    private final Proposals proposals;
    private final Membership membership;
    private final Executor errands;
    private final Supplier<RatisRun> run;
    private CompletableFuture<?> attempt = CompletableFuture.completedFuture(null);

    Abdication(Wiring wiring, Proposals proposals, Membership membership, Executor errands, Supplier<RatisRun> run) {
        this.wiring = wiring;
        this.proposals = proposals;
        this.membership = membership;
        this.errands = errands;
        this.run = run;
    }

    /**
     * Begins an attempt, unless one is under way. It never blocks, so call it again for as long as the disk lags.
     *
     * @param sound the followers whose disks do better
     */
    synchronized void inFavourOf(List<String> sound) {
        if (attempt.isDone()) {
            attempt = Futures.on(errands, () -> {
                abdicate(run.get(), sound);
                return null;
            });
        }
    }

    /** Only if the sound ones can elect a leader and commit by themselves. A slow leader is better than none. */
    private void abdicate(RatisRun ratis, List<String> sound) throws IOException, InterruptedException {
        long term = ratis.term();
        BooleanSupplier isOver = () -> ratis.term() != term || !ratis.isLeader();
        Voters voters = ratis.voters();
        List<String> electors =
                membership.voting(voters).stream().filter(sound::contains).toList();
        if (!voters.isQuorum(electors)) {
            return;
        }
        List<Replicator> heirs = ratis.replicators().stream()
                .filter(follower -> electors.contains(follower.node()) && voters.isEligible(follower.node()))
                .toList();
        proposals.pause();
        try {
            // An entry that reached only another follower would cost the heir its vote.
            await(() -> isOver.getAsBoolean()
                    || heirs.stream()
                            .anyMatch(heir -> heir.matchIndex() >= ratis.last().index()));
            Optional<Replicator> heir = heirs.stream().max(Comparator.comparingLong(Replicator::matchIndex));
            if (heir.isPresent() && !isOver.getAsBoolean() && ratis.tellToStand(heir.get(), term)) {
                LOG.info(
                        "Giving the lead of group {} to {}, since this node's disk lags",
                        wiring.group(),
                        heir.get().node());
                await(isOver);
            }
        } finally {
            proposals.resume();
        }
    }

    private void await(BooleanSupplier condition) throws InterruptedException {
        long deadline = System.nanoTime() + wiring.settings().electionTimeout().toNanos();
        do {
            Thread.sleep(LOOK_EVERY);
        } while (!condition.getAsBoolean() && System.nanoTime() - deadline < 0);
    }
}
