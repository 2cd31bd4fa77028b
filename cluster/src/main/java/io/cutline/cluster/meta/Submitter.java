package io.cutline.cluster.meta;

import io.cutline.cluster.ticket.Ticket;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.AwakeClock;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClientPresence;
import io.cutline.metadata.LeaderTime;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Sends this node's commands to the metadata's leader, so that each is applied once, and none after it has been given up. */
final class Submitter {
    private final Transport transport;
    private final Transport toVoters;
    private final Scheduler scheduler;
    private final AwakeClock awakeClock;
    private final LeaderCalls leaderCalls;
    private final Duration patience;
    private final LongSupplier stateVersion;
    private final Supplier<MetadataCalls.Sync> sync;
    /** By voter. */
    private final Map<String, LeaderTime.Heard> leaderTimes = new ConcurrentHashMap<>();

    /** The voters whose last answer came from a build of wire level 8. */
    private final Set<String> ticketless = ConcurrentHashMap.newKeySet();

    /**
     * @param patience how long a command is tried
     * @param stateVersion gives the version of this node's state
     * @param sync gives a request for whatever is newer than that
     */
    Submitter(
            Transport transport,
            Transport toVoters,
            Scheduler scheduler,
            AwakeClock awakeClock,
            LeaderCalls leaderCalls,
            Duration patience,
            LongSupplier stateVersion,
            Supplier<MetadataCalls.Sync> sync) {
        this.transport = transport;
        this.toVoters = toVoters;
        this.scheduler = scheduler;
        this.awakeClock = awakeClock;
        this.leaderCalls = leaderCalls;
        this.patience = patience;
        this.stateVersion = stateVersion;
        this.sync = sync;
    }

    /** Takes a voter's time, and whether it takes tickets, from its answer to a poll. */
    void note(String node, MetadataCalls.Answer answer) {
        if (answer.takesTickets()) {
            ticketless.remove(node);
        } else {
            ticketless.add(node);
        }
        answer.now().ifPresent(said -> leaderTimes.put(node, new LeaderTime.Heard(said, awakeClock.nanoTime())));
    }

    CompletableFuture<Long> submit(Command command, Duration timeout) {
        long expiredNanos = awakeClock.nanoTime() + patience.toNanos();
        long deadlineNanos = scheduler.nanoTime() + patience.toNanos();
        return submitWhile(() -> true, command, timeout).thenCompose(shown -> {
            CompletableFuture<Long> outcome = new CompletableFuture<>();
            Runnable fail = () -> outcome.completeExceptionally(LeaderCalls.noAnswer(patience));
            if (shown.isPresent()) {
                outcome.complete(shown.get());
            } else if (awakeClock.at(deadlineNanos) - expiredNanos < 0) {
                // A leap of the clock has brought the deadline early, and what was sent before it may yet be taken.
                awakeClock.onceAt(expiredNanos, fail);
            } else {
                fail.run();
            }
            return outcome;
        });
    }

    CompletableFuture<Optional<Long>> submitWhile(BooleanSupplier isFresh, Command command, Duration timeout) {
        try {
            // What needs a later wire level would fail each attempt alike.
            Codec.of(Command.class).stream(command, _ -> {});
        } catch (CutlineException e) {
            return CompletableFuture.failedFuture(e);
        }
        Change change = new Change(command, isFresh, timeout);
        CompletableFuture<Optional<MetadataMachine.Outcome>> reply = new CompletableFuture<>();
        Scheduler.Timer timer = scheduler.schedule(patience, () -> reply.complete(Optional.empty()));
        reply.whenComplete((_, _) -> timer.cancel());
        leaderCalls.attempt(leader -> change.attempt(leader, reply::isDone), reply);
        return reply.thenApply(outcome -> outcome.map(Submitter::versionOf));
    }

    /**
     * One command on its way. Each attempt hears from the leader, looks whether the command is still wanted, and only then sends it. What
     * it hears is a {@link Ticket}, so no change that is made once this one has failed, or its client has gone, can be undone by it.
     */
    private final class Change {
        private final UUID id = UUID.randomUUID();
        private final long deadlineNanos = scheduler.nanoTime() + patience.toNanos();
        private final ClientPresence asker = ClientPresence.current();
        private final long knownVersion = Math.max(1, stateVersion.getAsLong());
        private final Command command;
        private final BooleanSupplier isFresh;
        private final Duration usualTimeout;
        private volatile boolean wasSent;
        private volatile long roundTripNanos;

        Change(Command command, BooleanSupplier isFresh, Duration usualTimeout) {
            this.command = command;
            this.isFresh = isFresh;
            this.usualTimeout = usualTimeout;
        }

        /** Gives nothing if the command is no longer wanted. */
        CompletableFuture<Optional<MetadataMachine.Outcome>> attempt(
                LeaderSearch.Callee leader, BooleanSupplier hasFailed) {
            long beganNanos = scheduler.nanoTime();
            Duration timeout = leader.timeoutFor(usualTimeout);
            return hearFrom(leader.node(), timeout)
                    .thenCompose(number -> asker.presence()
                            .get()
                            .thenComposeAsync(
                                    isPresent -> {
                                        if (!isPresent || hasFailed.getAsBoolean() || !isFresh.getAsBoolean()) {
                                            return CompletableFuture.completedFuture(Optional.empty());
                                        }
                                        roundTripNanos = scheduler.nanoTime() - beganNanos;
                                        return send(leader.node(), number, timeout)
                                                .thenApply(Optional::of);
                                    },
                                    scheduler));
        }

        private boolean needsTicketOf(String leader) {
            return MetadataCalls.takesATicket(command) && (WireLevel.allows(9) || !ticketless.contains(leader));
        }

        /** A leader without tickets still answers first, or a change could wait in a broken link while its client gives up. */
        private CompletableFuture<Optional<Long>> hearFrom(String leader, Duration timeout) {
            if (needsTicketOf(leader)) {
                return transport
                        .call(leader, MetadataCalls.RESERVE, new MetadataCalls.Reservation(id, roundTripNanos), timeout)
                        .thenApply(reserved -> {
                            leaderTimes.put(leader, new LeaderTime.Heard(reserved.now(), awakeClock.nanoTime()));
                            return Optional.of(reserved.number());
                        });
            }
            return asker.equals(ClientPresence.THE_NODE)
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : transport
                            .call(leader, MetadataCalls.SYNC, sync.get(), timeout)
                            .thenApply(_ -> Optional.empty());
        }

        private CompletableFuture<MetadataMachine.Outcome> send(
                String leader, Optional<Long> ticket, Duration timeout) {
            if (ticket.isEmpty() && needsTicketOf(leader)) {
                throw ErrorCode.UNAVAILABLE.error("the metadata's leader has just been upgraded");
            }
            // A client may hang up at any time, and then read or write documents. So what is sent for one lasts only as
            // long as this attempt.
            long spareNanos = asker.equals(ClientPresence.THE_NODE)
                    ? 0
                    : Math.max(0, deadlineNanos - scheduler.nanoTime() - timeout.toNanos());
            var request = new MetadataMachine.Request(
                    id,
                    command,
                    0,
                    Optional.of(timePassedBy(leader, deadlineNanos - spareNanos)),
                    wasSent ? knownVersion : 0);
            wasSent = true;
            return ticket.map(number -> new MetadataCalls.Proposal(request, new Ticket(number, roundTripNanos)))
                    .map(proposal -> transport.call(leader, MetadataCalls.PROPOSE, proposal, timeout))
                    .orElseGet(() -> toVoters.call(leader, MetadataCalls.SUBMIT, request, timeout));
        }
    }

    private LeaderTime timePassedBy(String leader, long ownNanos) {
        return Optional.ofNullable(leaderTimes.get(leader))
                .map(heard -> heard.passedBy(awakeClock.at(ownNanos)))
                .orElse(LeaderTime.UNHEARD);
    }

    static long versionOf(MetadataMachine.Outcome outcome) {
        return switch (outcome) {
            case MetadataMachine.Done(long version) -> version;
            case MetadataMachine.Refused(ErrorCode code, String message) -> throw code.error(message);
        };
    }
}
