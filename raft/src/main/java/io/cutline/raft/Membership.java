package io.cutline.raft;

import io.cutline.core.ErrorCode;
import io.cutline.raft.recovery.RecoveryElection;
import io.cutline.raft.recovery.RecoveryGate;
import io.cutline.raft.recovery.Voters;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftClientReply;

/** A leader's changes to who votes and who leads. The methods block. */
final class Membership {
    private static final Duration LOOK_EVERY = Duration.ofMillis(20);
    /** A voter whose disk is busy may miss one. */
    private static final int ROUNDS_OF_ASKING = 5;

    private final Wiring wiring;
    private final Proposals proposals;
    private final Supplier<RatisRun> run;
    private final String self;
    private final AtomicBoolean changing = new AtomicBoolean();

    Membership(Wiring wiring, Proposals proposals, Supplier<RatisRun> run) {
        this.wiring = wiring;
        this.proposals = proposals;
        this.run = run;
        self = wiring.transport().self();
    }

    /**
     * Goes one voter at a time. A Ratis leader that is elected during a change goes straight to the new voters, which is
     * safe only if every old majority meets every new one.
     */
    void change(List<String> members) throws IOException, InterruptedException {
        if (!members.contains(self)) {
            // If it crashed just then, its log would be the best and it could not lead.
            throw ErrorCode.BAD_REQUEST.error("a leader cannot remove itself: hand over first");
        }
        if (!changing.compareAndSet(false, true)) {
            throw ErrorCode.UNAVAILABLE.error("the members of group ", wiring.group(), " are already changing");
        }
        try {
            stepTo(members);
        } finally {
            changing.set(false);
        }
    }

    private void stepTo(List<String> members) throws IOException, InterruptedException {
        RatisRun ratis = leading();
        for (String member : members) {
            if (!ratis.voters().current().contains(member)) {
                add(ratis, member);
            }
        }
        while (!members.containsAll(ratis.voters().current())) {
            removeOne(ratis, members);
        }
    }

    /** Ratis looks only at the newcomer's log. Until it has applied that too, it would count in every quorum and vote in none. */
    private void add(RatisRun ratis, String newcomer) throws IOException, InterruptedException {
        awaitBriefly(() -> ratis.replicators().stream().noneMatch(Replicator::isLeftOver), "a removal has yet to end");
        CompletableFuture<RaftClientReply> adding =
                ratis.setVoters(Stream.concat(ratis.voters().current().stream(), Stream.of(newcomer))
                        .toList());
        while (Futures.poll(adding, LOOK_EVERY).isEmpty()) {
            Optional<RecoveryGate.Report> report = reportOf(newcomer).join();
            if (report.filter(RecoveryGate.Report::trusted).isPresent()) {
                ratis.letJoin(newcomer);
                break;
            }
            // A leader whose longer log is lost may have admitted it at an index that an idle group would never reach.
            if (report.filter(known -> known.logPosition().appliedIndex() >= ratis.syncedIndex())
                    .isPresent()) {
                proposals.commitMarker(ratis.term());
            }
        }
        require(adding);
    }

    private void removeOne(RatisRun ratis, List<String> members) throws IOException, InterruptedException {
        for (int round = 0; round < ROUNDS_OF_ASKING; round++) {
            Optional<List<String>> rest = ratis.voters().withOneLess(members, voting(ratis.voters()));
            if (rest.isPresent()) {
                require(ratis.setVoters(rest.get()));
                return;
            }
            Thread.sleep(wiring.settings().heartbeat());
        }
        throw ErrorCode.UNAVAILABLE.error("group ", wiring.group(), " would have no majority up among ", members);
    }

    /** Those that answer now, and may vote. */
    List<String> voting(Voters voters) {
        Map<String, CompletableFuture<Boolean>> answers = voters.current().stream()
                .filter(voter -> !voter.equals(self))
                .collect(Collectors.toMap(voter -> voter, this::isTrusted));
        return voters.current().stream()
                .filter(voter -> voter.equals(self) || answers.get(voter).join())
                .toList();
    }

    void awaitTrusted(String node) throws InterruptedException {
        awaitBriefly(() -> isTrusted(node).join(), node + " has no trusted replica");
    }

    private CompletableFuture<Boolean> isTrusted(String node) {
        return reportOf(node)
                .thenApply(report -> report.filter(RecoveryGate.Report::trusted).isPresent());
    }

    private CompletableFuture<Optional<RecoveryGate.Report>> reportOf(String node) {
        return wiring.transport()
                .call(
                        node,
                        RecoveryElection.REPORT,
                        wiring.group(),
                        wiring.settings().electionTimeout())
                .handle((report, _) -> Optional.ofNullable(report));
    }

    /** A replica that has just been handed the lead needs a moment to be ready. */
    RatisRun leading() throws InterruptedException {
        RatisRun ratis = run.get();
        awaitBriefly(() -> ratis.leads(ratis.term()) && wiring.gate().isTrusted(), self + " does not lead");
        return ratis;
    }

    private void awaitBriefly(BooleanSupplier condition, String otherwise) throws InterruptedException {
        long deadline = System.nanoTime() + wiring.settings().electionTimeout().toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                throw ErrorCode.UNAVAILABLE.error(otherwise, " in group ", wiring.group());
            }
            Thread.sleep(LOOK_EVERY);
        }
    }

    private static void require(CompletableFuture<RaftClientReply> request) throws IOException {
        RaftClientReply reply = Futures.await(request);
        if (!reply.isSuccess()) {
            throw ErrorCode.UNAVAILABLE.error(reply.getException());
        }
    }
}
