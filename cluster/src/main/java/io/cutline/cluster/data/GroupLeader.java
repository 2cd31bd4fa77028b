package io.cutline.cluster.data;

import com.google.common.base.Suppliers;
import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.cluster.data.GroupCalls.Reply;
import io.cutline.cluster.data.GroupCalls.Reply.SendAgain.Reason;
import io.cutline.cluster.data.GroupCalls.Request;
import io.cutline.cluster.data.GroupCalls.Result;
import io.cutline.cluster.data.RecentOutcomes.Recall;
import io.cutline.cluster.ticket.KeysInTheLog;
import io.cutline.cluster.ticket.Ticket;
import io.cutline.cluster.ticket.TicketLine;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.rpc.AwakeClock;
import io.cutline.core.rpc.OrderedSteps;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.LeaderTime;
import io.cutline.metadata.OtherClocks;
import io.cutline.metadata.Timings;
import io.cutline.raft.LeaderLog;
import io.cutline.raft.NotAppended;
import io.cutline.raft.RaftReplica;
import io.cutline.shard.Lookup;
import io.cutline.shard.Shard;
import io.cutline.shard.feed.Seal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Answers writes and real-time reads while a replica leads its group. Every answer passes through the timeline's hold. */
final class GroupLeader {
    /** An entry costs three syncs and a dozen threads a wake-up, whatever its size, so under load they are this far apart. */
    private static final Duration MOST_WAIT_FOR_ENTRY = Duration.ofMillis(25);

    /** Reads and other writes pass one that waits for room. After this long it is late, since its client may have sent one of them. */
    private static final Duration MOST_UNASKED_WAIT = Duration.ofSeconds(1);

    /** A write is told that it was held if it waits in the line for this long, and for so many of its own round trips. */
    private static final Duration LONG_HOLD = Duration.ofMillis(300);

    private static final int FAR_SLOWER = 4;

    private final LeaderLog raft;
    private final GroupMachine machine;
    private final Timeline timeline;
    private final WriteGate gate;
    private final InstantSource wallClock;
    private final OtherClocks otherClocks;
    private final AwakeClock awakeClock;

    private final Scheduler scheduler;
    private final Executor readers;

    /** Requests of {@code submittedTerm} that were taken and are not answered yet. One whose fate is unknown stays. */
    private final Map<UUID, CompletableFuture<Reply>> submitted = new ConcurrentHashMap<>();

    private final TicketLine line;
    private final KeysInTheLog inTheLog = new KeysInTheLog();

    private final AtomicReference<Mapping> proposedMapping = new AtomicReference<>(Mapping.EMPTY);

    private long submittedTerm;

    /** Makes the entries of {@code submittedTerm}. Each term has its own, so no request rides in another term's entry. */
    private Batcher<Taken, Reply> entries;

    /** Held from the look at the clock until the entry has its place, or a pause between them would let a later write pass. */
    private final Object appending = new Object();

    private final UndecidedWrites undecided = new UndecidedWrites();

    /** How far senders have moved this leader's time on in all, and when one last did. */
    private record Skips(long totalNanos, long lastNanos) {}

    private volatile Skips skips = new Skips(0, Long.MIN_VALUE);

    private record Taken(Operation.Apply apply, Request request) {
        LeaderTime expires() {
            return request.expires().orElseThrow();
        }

        UUID id() {
            return apply.id();
        }

        boolean isLiveAt(LeaderTime now) {
            return now.isBefore(expires());
        }
    }

    /** For shards that read without waiting. */
    GroupLeader(
            LeaderLog raft,
            GroupMachine machine,
            Timeline timeline,
            WriteGate gate,
            Scheduler scheduler,
            InstantSource wallClock,
            OtherClocks otherClocks) {
        this(raft, machine, timeline, gate, scheduler, scheduler, wallClock, otherClocks);
    }

    /** @param readers runs the reads that have had to wait for a write. They may go to disk */
    GroupLeader(
            LeaderLog raft,
            GroupMachine machine,
            Timeline timeline,
            WriteGate gate,
            Scheduler scheduler,
            Executor readers,
            InstantSource wallClock,
            OtherClocks otherClocks) {
        this.readers = readers;
        this.otherClocks = otherClocks;
        this.raft = raft;
        this.machine = machine;
        this.timeline = timeline;
        this.gate = gate;
        this.scheduler = scheduler;
        awakeClock = scheduler.awakeClock();
        this.wallClock = wallClock;
        line = new TicketLine(scheduler, machine::mayHoldTouches);
        entries = entriesOf(submittedTerm);
    }

    private Batcher<Taken, Reply> entriesOf(long term) {
        Supplier<TermClock> clock =
                Suppliers.memoize(() -> TermClock.after(machine.lineage(), wallClock.millis(), awakeClock.nanoTime()));
        OrderedSteps logging = new OrderedSteps(scheduler);
        return new Batcher<>(
                scheduler,
                MOST_WAIT_FOR_ENTRY,
                () -> timeline.timings().entrySpacing(),
                taken -> appendOnceVouched(term, clock, logging, taken));
    }

    private LeaderTime now(long term) {
        return new LeaderTime(term, otherClocks.withLosses(scheduler.nanoTime()) + skips.totalNanos());
    }

    /** A sender has given up a write that expires then. If this leader's time has yet to come so far, its clock has stood still. One thread calls it. */
    void skipTo(LeaderTime expiry) {
        LeaderTime now = now(raft.status().term());
        if (now.isBefore(expiry)) {
            skips = new Skips(skips.totalNanos() + expiry.nanos() - now.nanos(), scheduler.nanoTime());
        }
    }

    boolean isShortOfSpace() {
        return gate.isShortOfSpace();
    }

    void trimTouches() {
        line.trim();
    }

    GroupCalls.Leading leading() {
        RaftReplica.Status status = raft.status();
        return status.role() == RaftReplica.Role.LEADER
                ? new GroupCalls.Leading.Yes(
                        status.term(), status.appliedIndex(), Optional.of(now(status.term())), line.count())
                : new GroupCalls.Leading.No();
    }

    CompletableFuture<Reply> answer(Request request) {
        return answer(request, CompletableFuture::completedFuture);
    }

    /**
     * A write never blocks. A read may go to disk before it returns, and fails with UncheckedIOException if that does.
     *
     * @param lastCheck passes each reply on, or fails. A document stays charged while it waits there
     */
    CompletableFuture<Reply> answer(Request request, Function<Reply, CompletableFuture<Reply>> lastCheck) {
        RaftReplica.Status status = raft.status();
        if (status.role() != RaftReplica.Role.LEADER || status.term() != request.term()) {
            return lastCheck.apply(new Reply.NotLeader());
        }
        Optional<int[]> keysRead = request.operation().keysRead();
        long cameNanos = scheduler.nanoTime();
        BooleanSupplier passesAFailedWrite =
                () -> keysRead.isPresent() && hadOverdueWrite(request.term(), cameNanos, cameNanos);
        if (passesAFailedWrite.getAsBoolean()) {
            return lastCheck.apply(sendAgain(request, Reason.BEHIND_A_FAILED_WRITE));
        }
        // A quorum's replies have their clocks in them. An only voter has to ask.
        Function<Reply, CompletableFuture<Reply>> checks = reply -> otherClocks
                .catchUpWith(cameNanos, status.members().size() > 1)
                .thenCompose(_ -> lastCheck.apply(
                        passesAFailedWrite.getAsBoolean() ? sendAgain(request, Reason.BEHIND_A_FAILED_WRITE) : reply));
        boolean hasHadItsTurn = request.operation() instanceof Operation.Get get && get.hasHadItsTurn();
        return keysRead.isEmpty() || hasHadItsTurn
                ? serve(request, checks)
                : readInTurn(request, keysRead.get(), checks);
    }

    /** No clock need say which writes have failed: a read waits for all that came before it, and has the others confirmed. */
    private CompletableFuture<Reply> readInTurn(
            Request request, int[] keys, Function<Reply, CompletableFuture<Reply>> lastCheck) {
        CompletableFuture<Void> turn = line.enterToRead(keys, () -> inTheLog.decided(request.term(), keys));
        return turn.isDone()
                ? turn.thenCompose(_ -> serve(request, lastCheck))
                : turn.thenComposeAsync(_ -> serve(request, lastCheck), readers);
    }

    private CompletableFuture<Reply> serve(Request request, Function<Reply, CompletableFuture<Reply>> lastCheck) {
        return switch (request.operation()) {
            case Operation.Apply apply -> write(request, apply.id()).thenCompose(lastCheck);
            case Operation.Confirm confirm -> write(request, confirm.id()).thenCompose(lastCheck);
            case Operation.Get get -> read(request.term(), get, lastCheck);
            case Operation.GetMapping _ ->
                reveal(request.term(), new Result.Mapped(machine.mapping())).thenCompose(lastCheck);
            case Operation.ListTombstones list ->
                reveal(request.term(), unlessSealed(() -> tombstones(list))).thenCompose(lastCheck);
            case Operation.BeginFeed _ ->
                reveal(request.term(), new GroupFeed(machine.files(), gate).begin())
                        .thenCompose(lastCheck);
            case Operation.ReadChanges read ->
                new GroupFeed(machine.files(), gate)
                        .read(read, pages -> reveal(request.term(), pages).thenCompose(lastCheck));
            case Operation.SurveyShards _ ->
                reveal(request.term(), new GroupFeed(machine.files(), gate).survey())
                        .thenCompose(lastCheck);
            case Operation.DigestRows rows ->
                reveal(request.term(), new GroupFeed(machine.files(), gate).digest(rows))
                        .thenCompose(lastCheck);
            case Operation.ListPins _ -> reveal(request.term(), pins()).thenCompose(lastCheck);
            case Operation.Count _ ->
                reveal(
                                request.term(),
                                unlessSealed(() -> new Result.Counted(machine.files().shards().stream()
                                        .mapToLong(Shard::count)
                                        .sum())))
                        .thenCompose(lastCheck);
        };
    }

    /** As {@link Timeline#committedAt}. Empty too if a write that had failed by then might appear only in a later cut. */
    CompletableFuture<Optional<Timeline.Vouched>> committedAt(long early, long late) {
        return timeline.committedAt(raft, early, late, term -> hadOverdueWrite(term, early, late));
    }

    /** As far as is known by now. A peer's reply may yet show that the clock had stood still. */
    private boolean hadOverdueWrite(long term, long early, long late) {
        Skips known = skips;
        long earlyWithLosses = otherClocks.withLosses(early) + known.totalNanos();
        long foundNanos = otherClocks.summedLossSince(early) + (known.lastNanos() >= early ? known.totalNanos() : 0);
        return undecided.anyOverdueBetween(
                new LeaderTime(term, earlyWithLosses - foundNanos),
                new LeaderTime(term, otherClocks.withLosses(late) + known.totalNanos()),
                foundNanos);
    }

    private CompletableFuture<Reply> read(
            long term, Operation.Get get, Function<Reply, CompletableFuture<Reply>> lastCheck) {
        Result seen = unlessSealed(
                List.of(machine.files().shard(get.shard())), () -> new Result.Found(get(get.shard(), get.id())));
        if (!(seen instanceof Result.Found(Lookup lookup))) {
            return reveal(term, seen).thenCompose(lastCheck);
        }
        int bytes = lookup instanceof Lookup.Found found ? found.source().length : 0;
        if (get.mostBytes() > 0 && bytes > get.mostBytes()) {
            return reveal(term, new Result.TooWide(bytes)).thenCompose(lastCheck);
        }
        if (bytes <= GroupCalls.UNCHARGED_BYTES) {
            return reveal(term, new Result.Found(lookup)).thenCompose(lastCheck);
        }
        if (!gate.admitRead(bytes)) {
            return CompletableFuture.completedFuture(new Reply.Refused(
                    ErrorCode.OVERLOADED, "the shard's leader has too many large documents under way"));
        }
        // The caller gets a dependent future, so that the memory is given back even if it gives up.
        return reveal(term, new Result.Found(lookup))
                .thenCompose(lastCheck)
                .whenComplete((_, _) -> gate.releaseRead(bytes))
                .copy();
    }

    private Result unlessSealed(Supplier<Result> read) {
        return unlessSealed(machine.files().shards(), read);
    }

    private static Result unlessSealed(List<? extends Shard> shards, Supplier<Result> read) {
        List<Seal> before = shards.stream().map(Shard::seal).toList();
        if (before.stream().anyMatch(Seal::isClosed)) {
            return new Result.Sealed();
        }
        Result result = read.get();
        return shards.stream().map(Shard::seal).toList().equals(before) ? result : new Result.Sealed();
    }

    private Lookup get(int shard, String id) {
        try {
            return machine.files().shard(shard).get(id);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Result pins() {
        return new Result.Pins(machine.files().shards().stream()
                .map(shard -> shard.pins().report())
                .toList());
    }

    private Result tombstones(Operation.ListTombstones list) {
        try {
            Shard shard = machine.files().shard(list.shard());
            return new Result.Tombstones(
                    shard.tombstones(list.fromSeqNo(), list.most()), Optional.of(shard.shippedZonesFrom()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The quorum is asked after the read, so the read saw nothing of a later leader's and missed nothing either. */
    private CompletableFuture<Reply> reveal(long term, Result read) {
        return timeline.reveal(machine.noteAfterRead())
                .thenCombine(
                        raft.confirmLeadership(term),
                        (_, stillLeads) -> stillLeads
                                ? new Reply.Done(read, raft.status().appliedIndex(), now(term), line.count())
                                : new Reply.NotLeader());
    }

    private synchronized CompletableFuture<Reply> write(Request request, UUID id) {
        if (request.term() < submittedTerm) {
            return CompletableFuture.completedFuture(new Reply.NotLeader());
        }
        if (request.term() > submittedTerm) {
            submittedTerm = request.term();
            submitted.clear();
            entries = entriesOf(submittedTerm);
        }
        CompletableFuture<Reply> underWay = submitted.get(id);
        if (underWay != null) {
            return underWay.copy();
        }
        return switch (machine.recent().recall(id, request.afterIndex())) {
            // A later leader's write is for that leader to reveal.
            case Recall.Applied(Outcome outcome)
            when outcome.position().term() > request.term() -> CompletableFuture.completedFuture(new Reply.NotLeader());
            case Recall.Applied(Outcome outcome) ->
                timeline.reveal(outcome.note()).thenApply(_ -> done(request.term(), outcome));
            case Recall.Forgotten _ ->
                CompletableFuture.completedFuture(
                        new Reply.Forgotten(raft.status().appliedIndex()));
            case Recall.NotApplied _ -> submit(request, id);
        };
    }

    private CompletableFuture<Reply> submit(Request request, UUID id) {
        LeaderTime came = now(request.term());
        if (!came.isBefore(request.expires().orElseThrow())) {
            return CompletableFuture.completedFuture(sendAgain(request, Reason.EXPIRED));
        }
        Optional<KeptWrites.Returned> kept = gate.sentBack().take(machine, id);
        Optional<Operation.Apply> wanted = switch (request.operation()) {
            case Operation.Confirm confirm ->
                kept.map(KeptWrites.Returned::apply).filter(apply -> apply.writeCount() == confirm.writeCount());
            case Operation whole -> Optional.of((Operation.Apply) whole);
        };
        if (wanted.isEmpty()) {
            kept.flatMap(KeptWrites.Returned::room)
                    .ifPresent(room -> room.leave().run());
            return CompletableFuture.completedFuture(sendAgain(request, Reason.NOT_KEPT));
        }
        Operation.Apply apply = wanted.get();
        Batcher<Taken, Reply> ofItsTerm = entries;
        CompletableFuture<WriteGate.Verdict> admission = kept.flatMap(KeptWrites.Returned::room)
                .map(CompletableFuture::<WriteGate.Verdict>completedFuture)
                .orElseGet(() -> gate.admit(apply, machine));
        CompletableFuture<Reply> reply = admission.thenCompose(verdict -> switch (verdict) {
            case WriteGate.Verdict.Refused(ErrorCode code, String reason) ->
                CompletableFuture.completedFuture(new Reply.Refused(code, reason));
            case WriteGate.Verdict.Admitted room -> lineUp(request, came, new KeptWrites.Kept(apply, room), ofItsTerm);
        });
        submitted.put(id, reply);
        // The caller gets a dependent future, so that giving up on it leaves the request among the submitted.
        return reply.whenComplete((_, failure) -> {

                    // Either the recent outcomes answer for it now, or it may be submitted again.
                    if (failure == null || CutlineException.of(failure) instanceof NotAppended) {
                        submitted.remove(id, reply);
                    }
                })
                .copy();
    }

    /** Lets writes that have room on to their entry, or sends them back, so that their sender looks whether they are still wanted. */
    private CompletableFuture<Reply> lineUp(
            Request request, LeaderTime came, KeptWrites.Kept writes, Batcher<Taken, Reply> ofItsTerm) {
        Operation.Apply apply = writes.apply();
        int[] keys = apply.keys();
        long roundTripNanos = request.ticket().map(Ticket::roundTripNanos).orElse(0L);
        long linedUpNanos = scheduler.nanoTime();
        Supplier<CompletableFuture<Reply>> pass = () -> {
            long heldNanos = scheduler.nanoTime() - linedUpNanos;
            CompletableFuture<Reply> outcome =
                    ofItsTerm.add(new Taken(apply, request), apply.bytes(), Timings.patienceOfABulk(request.spread()));
            inTheLog.add(request.term(), keys, outcome);
            // In a flood all senders are slow, and wait for one another.
            boolean wasHeld = heldNanos > LONG_HOLD.toNanos() && heldNanos > FAR_SLOWER * roundTripNanos;
            return outcome.whenComplete((_, _) -> writes.room().leave().run())
                    .thenApply(reply -> wasHeld && reply instanceof Reply.Done done ? done.heldFor(heldNanos) : reply);
        };
        long lateNanos = came.nanos() - request.stale().orElseThrow().nanos();
        boolean isLate = lateNanos > 0 || now(request.term()).nanos() - came.nanos() > MOST_UNASKED_WAIT.toNanos();
        if (!isLate) {
            Optional<CompletableFuture<Reply>> entered = request.ticket().isPresent()
                    ? line.enter(apply.id(), request.ticket().get().number(), keys, pass)
                    : Optional.of(line.enterUnchecked(apply.id(), keys, pass));
            if (entered.isPresent()) {
                return entered.get();
            }
        }
        Duration hold = line.reserve(apply.id(), keys, roundTripNanos);
        gate.sentBack().keep(machine, writes, scheduler, hold, Math.max(lateNanos, roundTripNanos));
        return CompletableFuture.completedFuture(sendAgain(request, Reason.UNCONFIRMED));
    }

    /** Below wire level 9, a sender without a ticket runs an earlier build, which could not read the reason. */
    private Reply sendAgain(Request request, Reason reason) {
        return WireLevel.allows(9) || request.ticket().isPresent()
                ? new Reply.SendAgain(reason, now(request.term()), line.count())
                : new Reply.NotLeader();
    }

    /**
     * The clock may have stood still while senders gave up, so peers must have answered since these requests came. A stop after that
     * lets nothing pass them: whatever comes later waits for answers of its own.
     */
    private CompletableFuture<List<Reply>> appendOnceVouched(
            long term, Supplier<TermClock> clock, OrderedSteps logging, List<Taken> taken) {
        LeaderTime before = now(term);
        // Before the peers are asked, or a stop after that would let a read pass.
        taken.stream().filter(each -> each.isLiveAt(before)).forEach(each -> undecided.add(each.id(), each.expires()));
        return logging.after(
                otherClocks.vouchForLeader(scheduler.nanoTime(), raft.confirmLeadership(term)), vouched -> {
                    if (vouched) {
                        return appendLive(term, clock, taken);
                    }
                    taken.forEach(each -> undecided.remove(each.id(), each.expires()));
                    return CompletableFuture.completedFuture(
                            Collections.<Reply>nCopies(taken.size(), new Reply.NotLeader()));
                });
    }

    /** Leaves out the requests that have expired, since their senders may have told their clients that they failed. */
    private CompletableFuture<List<Reply>> appendLive(long term, Supplier<TermClock> clock, List<Taken> taken) {
        LeaderTime now;
        CompletableFuture<List<Reply>> logged;
        synchronized (appending) {
            now = now(term);
            List<Operation.Apply> live = taken.stream()
                    .filter(each -> each.isLiveAt(now))
                    .map(Taken::apply)
                    .toList();
            taken.stream()
                    .filter(each -> !each.isLiveAt(now))
                    .forEach(each -> undecided.remove(each.id(), each.expires()));
            logged = live.isEmpty()
                    ? CompletableFuture.completedFuture(List.of())
                    : append(term, clock.get().millisAt(awakeClock.nanoTime()), live);
        }
        CompletableFuture<List<Reply>> decided = logged.whenComplete(
                (_, _) -> taken.forEach(each -> undecided.decide(each.id(), each.expires(), now(term))));
        return decided.thenApply(ofLive -> {
            Iterator<Reply> next = ofLive.iterator();
            List<Reply> replies = new ArrayList<>();
            taken.forEach(
                    each -> replies.add(each.isLiveAt(now) ? next.next() : sendAgain(each.request(), Reason.EXPIRED)));
            return replies;
        });
    }

    private CompletableFuture<List<Reply>> append(long term, long timeMillis, List<Operation.Apply> applies) {
        Optional<Mapping> mapping =
                Optional.of(mappingFor(applies)).filter(next -> next.isNewerThan(machine.mapping()));
        List<WriteEntry.Part> parts = applies.stream()
                .map(apply -> new WriteEntry.Part(apply.id(), apply.shards()))
                .toList();
        byte[] entry = Codec.of(WriteEntry.class).encode(new WriteEntry(timeMillis, mapping, parts));
        return raft.submit(term, entry).thenCompose(applied -> acknowledge(term, (List<?>) applied));
    }

    /**
     * Extends the log's mapping, and that of the entries under way, by the senders' new fields. Rows hold their values by position
     * and type, so a sender's mapping never replaces it: after a loss of metadata it may have other fields in those places.
     */
    private Mapping mappingFor(List<Operation.Apply> applies) {
        return proposedMapping.updateAndGet(proposed -> applies.stream()
                .map(Operation.Apply::mapping)
                .reduce(machine.mapping().including(proposed), Mapping::including));
    }

    /** The parts of an entry share a note, and so a hold. */
    private CompletableFuture<List<Reply>> acknowledge(long term, List<?> applied) {
        List<Outcome> outcomes = applied.stream().map(Outcome.class::cast).toList();
        return timeline.reveal(outcomes.getFirst().note())
                .thenApply(_ ->
                        outcomes.stream().map(outcome -> done(term, outcome)).toList());
    }

    private Reply done(long term, Outcome outcome) {
        return new Reply.Done(
                new Result.Written(outcome.results()), outcome.position().index(), now(term), line.count());
    }
}
