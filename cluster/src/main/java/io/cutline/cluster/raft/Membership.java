package io.cutline.cluster.raft;

import io.cutline.core.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.ratis.protocol.RaftClientReply;

/** A leader's changes to who votes and who leads. The methods block. */
final class Membership {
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
        List<String> voters = new ArrayList<>(ratis.voters().current());
        for (String member : members) {
            if (!voters.contains(member)) {
                voters.add(member);
                require(ratis.setVoters(voters));
            }
        }
        for (String voter : List.copyOf(voters)) {
            if (!members.contains(voter)) {
                voters.remove(voter);
                require(ratis.setVoters(voters));
            }
        }
    }

    /** Lets the writes under way finish first, since the handover would leave their outcome unknown. */
    void handOver(String heir) throws IOException, InterruptedException {
        RatisRun ratis = leading();
        if (heir.equals(self)) {
            return;
        }
        awaitBriefly(() -> isTrusted(heir), heir + " has no trusted replica");
        try {
            Futures.poll(proposals.pause(), wiring.settings().electionTimeout());
            require(ratis.handOver(Optional.of(heir)));
        } finally {
            proposals.resume();
        }
    }

    private boolean isTrusted(String node) {
        return wiring.transport()
                .call(
                        node,
                        RecoveryElection.REPORT,
                        wiring.group(),
                        wiring.settings().electionTimeout())
                .handle((report, failure) -> failure == null && report.trusted())
                .join();
    }

    /** A replica that has just been handed the lead needs a moment to be ready. */
    private RatisRun leading() throws InterruptedException {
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
            Thread.sleep(20);
        }
    }

    private static void require(CompletableFuture<RaftClientReply> request) throws IOException {
        RaftClientReply reply = Futures.await(request);
        if (!reply.isSuccess()) {
            throw ErrorCode.UNAVAILABLE.error(reply.getException());
        }
    }
}
