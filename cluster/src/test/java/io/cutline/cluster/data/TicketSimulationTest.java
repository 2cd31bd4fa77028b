package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.data.GroupCalls.Operation;
import io.cutline.cluster.data.GroupCalls.Reply;
import io.cutline.cluster.data.GroupCalls.Request;
import io.cutline.cluster.ticket.Ticket;
import io.cutline.cluster.write.Documents;
import io.cutline.cluster.write.SharedTurns;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.knob.Tuning;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.ClientPresence;
import io.cutline.metadata.LeaderTime;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.simulation.Seeds;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Clients of many nodes write a few documents, and some hang up. No write may be logged after a write or read of its document that
 * was sent once it had ended. No request ever seems late to a leader here, as if all clocks stood still, so only the tickets can keep that order.
 */
class TicketSimulationTest {
    private static final List<String> RELAYS = List.of("d0", "d1", "d2", "d3");
    private static final long NEVER = Long.MAX_VALUE;

    @TempDir
    Path folder;

    enum Bug {
        NONE,
        /** The leader takes a write whatever its ticket. */
        TICKETS_ARE_IGNORED,
        /** A first attempt has a ticket from after its sender's look. */
        TICKET_FOLLOWS_THE_LOOK,
        /** A write that was sent back once is taken whenever it is confirmed. */
        CONFIRMATIONS_ARE_TRUSTED,
        /** A sender looks for its client only before its first attempt. */
        ONE_LOOK,
        /** A deletion by query keeps no failed write out. */
        NOTHING_IS_SETTLED,
        /** A read is answered at once, and keeps no failed write out. */
        READS_PASS_THE_LINE
    }

    @ParameterizedTest(name = "relays: {0}, keys remembered: {1}")
    @CsvSource({"false, 12000", "true, 12000", "false, 1"})
    void noWriteFollowsOneThatWasSentAfterItHadEnded(boolean hasRelays, int keys) {
        try (Tuning.Applied _ = Tuning.apply(Tuning.of(Map.of("tickets.keys_per_generation", keys), _ -> false))) {
            Seeds.run(
                    30,
                    200,
                    seed -> assertThat(new Clients(seed, hasRelays ? RELAYS : List.of(), 3, Bug.NONE).throughFaults())
                            .as("seed %d", seed)
                            .isEmpty());
        }
    }

    @Test
    void norDoesOneBesideReadsAndRoundTripsOfUpTo10Seconds() {
        Seeds.run(
                30,
                200,
                seed -> assertThat(new Clients(seed, List.of(), 3, Bug.NONE).throughSlowLinks())
                        .as("seed %d", seed)
                        .isEmpty());
    }

    @Test
    void aReadThatPassesTheLineIsCaught() {
        assertThat(LongStream.range(0, 40)
                        .anyMatch(seed -> !new Clients(seed, List.of(), 3, Bug.READS_PASS_THE_LINE)
                                .throughSlowLinks()
                                .isEmpty()))
                .isTrue();
    }

    @Test
    void norDoesOneBeforeTheUpgradeIsFinished() {
        WireLevel.startProcessAt(8);
        try {
            Seeds.run(
                    10,
                    50,
                    seed -> assertThat(new Clients(seed, RELAYS, 3, Bug.NONE).throughFaults())
                            .as("seed %d", seed)
                            .isEmpty());
        } finally {
            WireLevel.startProcessAt(WireLevel.NEWEST);
        }
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"NONE", "READS_PASS_THE_LINE"})
    void aPlantedBugIsCaught(Bug bug) {
        assertThat(LongStream.range(0, 40)
                        .anyMatch(seed -> !new Clients(seed, List.of(), 3, bug)
                                .throughFaults()
                                .isEmpty()))
                .isTrue();
    }

    /** Each node writes it 100 times a second. */
    @ParameterizedTest(name = "{0} nodes, one of them {1} ms away")
    @CsvSource({"40, 0, 150", "5, 60, 350", "5, 400, 2200"})
    void aHotDocumentTakesEveryWriteOfEveryNodePromptly(int nodes, int delayMillis, int mostMillis) {
        Clients clients = new Clients(1, List.of(), nodes, Bug.NONE);
        clients.sim.network().slowDown("c0", Duration.ofMillis(delayMillis));
        for (int step = 0; step < 300; step++) {
            clients.story.crowd.forEach(node -> clients.write(node, List.of("hot"), NEVER));
            clients.sim.run(Duration.ofMillis(10));
        }
        clients.sim.run(Duration.ofSeconds(3));

        assertThat(clients.sent).allMatch(write -> write.isAcknowledged);
        assertThat(clients.slowest()).isLessThan(Duration.ofMillis(mostMillis));
        assertThat(clients.confirmations).isBetween(1, 2 * clients.wholeAttempts);
    }

    enum Load {
        /** The slow node writes new documents, and another node counts. */
        COUNTS,
        /** The slow node writes one document, and another node reads it. */
        GETS,
        /** The slow node writes new documents, and another node settles failed writes. */
        SETTLING,
        /** The slow node alone writes one document. */
        OWN_HOT_DOCUMENT,
        /** All write one document, and it is read and counted. */
        SHARED_HOT_DOCUMENT
    }

    static Stream<Arguments> slowLinks() {
        return Stream.of(Load.values())
                .flatMap(load -> IntStream.of(200, 800, 1100, 1800, 2500, 3800, 6000, 10_000)
                        .mapToObj(millis -> Arguments.of(load, millis)));
    }

    /** For 25 s, each node writes ten times a second. The sound one also writes documents of its own, which must wait for nothing. */
    @ParameterizedTest(name = "{0}, round trip of {1} ms")
    @MethodSource("slowLinks")
    void aSlowNodeHoldsUpOnlyWhatItWritesAndThatBriefly(Load load, int roundTripMillis) {
        Clients clients = new Clients(1, List.of(), 3, Bug.NONE);
        Documents slow = clients.story.crowd.get(0);
        Documents sound = clients.story.crowd.get(1);
        Documents another = clients.story.crowd.get(2);
        clients.story.crowd.forEach(node -> clients.write(node, List.of("first"), NEVER));
        clients.sim.run(Duration.ofSeconds(2));
        clients.sim.network().slowDown("c0", Duration.ofMillis(roundTripMillis));
        List<Sent> slowWrites = new ArrayList<>();
        List<Sent> unrelated = new ArrayList<>();
        List<Sent> shared = new ArrayList<>();
        List<Sent> reads = new ArrayList<>();
        for (int step = 0; step < 250; step++) {
            boolean isNew = load == Load.COUNTS || load == Load.SETTLING;
            slowWrites.add(clients.write(slow, List.of(isNew ? "new " + step : "hot"), NEVER));
            unrelated.add(clients.write(another, List.of("own " + step % 5), NEVER));
            if (load == Load.SHARED_HOT_DOCUMENT) {
                shared.add(clients.write(sound, List.of("hot"), NEVER));
            }
            if (load == Load.COUNTS || load == Load.SHARED_HOT_DOCUMENT) {
                reads.add(clients.timed(sound.count(clients.story.index)));
            }
            if (load == Load.GETS || load == Load.SHARED_HOT_DOCUMENT) {
                reads.add(clients.timed(sound.get(clients.story.index, "hot", _ -> {})));
            }
            if (load == Load.SETTLING) {
                reads.add(clients.timed(sound.settleFailedWrites(clients.story.index)));
            }
            clients.sim.run(Duration.ofMillis(100));
        }
        clients.sim.run(Duration.ofSeconds(40));

        assertThat(clients.judge()).isEmpty();
        assertThat(unrelated).allMatch(write -> write.isAcknowledgedWithin(150));
        boolean isWaitedFor = roundTripMillis < 1900;
        assertThat(shared).allMatch(write -> write.isAcknowledgedWithin(isWaitedFor ? 2150 : 250));
        assertThat(reads).allMatch(read -> read.isAcknowledgedWithin(roundTripMillis < 3900 ? 4150 : 250));
        if (isWaitedFor || (roundTripMillis < 3900 && load != Load.SHARED_HOT_DOCUMENT)) {
            assertThat(slowWrites).allMatch(write -> write.isAcknowledgedWithin(4 * roundTripMillis + 200));
        }
    }

    @ParameterizedTest(name = "round trip of {0} ms")
    @ValueSource(ints = {800, 1500, 3400})
    void theReadsOfOneRequestWaitForASlowNodeOnlyTwice(int roundTripMillis) {
        Clients clients = besideASlowWriterOfHot(roundTripMillis);
        SharedTurns turns = clients.story.crowd.getLast().shareTurns();
        CompletableFuture<?> all = CompletableFuture.completedFuture(null);
        for (int read = 0; read < 20; read++) {
            all = all.thenCompose(_ -> turns.get(clients.story.index, "hot", _ -> {}));
        }
        Sent reads = clients.timed(all);
        clients.sim.run(Duration.ofSeconds(10));

        assertThat(reads).matches(its -> its.isAcknowledgedWithin(2 * roundTripMillis + 500));
    }

    @ParameterizedTest(name = "round trip of {0} ms")
    @ValueSource(ints = {1000, 1500, 1800})
    void waitingForASlowNodeIsNoFlood(int roundTripMillis) {
        Clients clients = besideASlowWriterOfHot(roundTripMillis);
        Documents sound = clients.story.crowd.getLast();
        for (int step = 0; step < 300; step++) {
            try {
                sound.requireRoom("i");
                sound.write(clients.story.index, List.of(new Write.Index("hot", new byte[150_000], Optional.empty())));
            } catch (CutlineException _) {
                assertThat(Duration.ofMillis(50L * step)).as("a refusal").isLessThan(Duration.ofSeconds(5));
            }
            clients.sim.run(Duration.ofMillis(50));
        }
    }

    /** Its first node has for 10 s written that document five times a second, and goes on for 20 s. */
    private Clients besideASlowWriterOfHot(int roundTripMillis) {
        Clients clients = new Clients(1, List.of(), 2, Bug.NONE);
        clients.story.crowd.forEach(node -> clients.write(node, List.of("hot"), NEVER));
        clients.sim.run(Duration.ofSeconds(2));
        clients.sim.network().slowDown("c0", Duration.ofMillis(roundTripMillis));
        for (int step = 0; step < 150; step++) {
            clients.sim.after(
                    Duration.ofMillis(200L * step),
                    () -> clients.write(clients.story.crowd.getFirst(), List.of("hot"), NEVER));
        }
        clients.sim.run(Duration.ofSeconds(10));
        return clients;
    }

    @ParameterizedTest(name = "round trip of {0} ms")
    @ValueSource(ints = {1100, 2500, 6000})
    void threeWritesOfOneDocumentThroughASlowNodeAreAllSaved(int roundTripMillis) {
        Clients clients = new Clients(1, List.of(), 1, Bug.NONE);
        clients.write(clients.story.crowd.getFirst(), List.of("first"), NEVER);
        clients.sim.run(Duration.ofSeconds(2));
        clients.sim.network().slowDown("c0", Duration.ofMillis(roundTripMillis));
        for (int write = 0; write < 3; write++) {
            clients.write(clients.story.crowd.getFirst(), List.of("hot"), NEVER);
            clients.sim.run(Duration.ofMillis(100));
        }
        clients.sim.run(Duration.ofSeconds(30));

        assertThat(clients.sent).allMatch(write -> write.isAcknowledged);
    }

    /** 753. It would have to hold the others up for longer than a write may wait. */
    @Test
    void expectedToFailAFarNodeGetsAWriteInToADocumentThatOthersKeepWriting() {
        Clients clients = new Clients(1, List.of(), 2, Bug.NONE);
        clients.write(clients.story.crowd.getFirst(), List.of("first"), NEVER);
        clients.sim.run(Duration.ofSeconds(2));
        clients.sim.network().slowDown("c0", Duration.ofMillis(2400));
        Sent far = clients.write(clients.story.crowd.getFirst(), List.of("hot"), NEVER);
        for (int write = 0; write < 50; write++) {
            clients.write(clients.story.crowd.getLast(), List.of("hot"), NEVER);
            clients.sim.run(Duration.ofMillis(500));
        }

        assertThat(clients.sent).filteredOn(write -> !write.isAcknowledged).containsExactly(far);
    }

    @Test
    void aNodeThatHangsHoldsUpAHotDocumentOnlyBriefly() {
        Clients clients = new Clients(1, List.of(), 2, Bug.NONE);
        Documents sound = clients.story.crowd.getLast();
        clients.write(clients.story.crowd.getFirst(), List.of("hot"), NEVER);
        clients.sim.run(Duration.ofSeconds(1));
        clients.write(sound, List.of("hot"), NEVER);
        clients.sim.run(Duration.ofSeconds(1));
        WriteStory.MEMBERS.forEach(member -> clients.sim.network().block(member, "c0"));
        clients.write(clients.story.crowd.getFirst(), List.of("hot"), NEVER);
        clients.sim.run(Duration.ofMillis(5));

        Sent other = clients.write(sound, List.of("cold"), NEVER);
        clients.sim.run(Duration.ofMillis(40));
        Sent same = clients.write(sound, List.of("hot"), NEVER);
        clients.sim.run(Duration.ofMillis(30));
        assertThat(other.isAcknowledged).isTrue();
        assertThat(same.isAcknowledged).isFalse();
        clients.sim.run(Duration.ofMillis(80));
        assertThat(same.isAcknowledged).isTrue();
    }

    @Test
    void writesOfDifferentDocumentsAreSentOnce() {
        Clients clients = new Clients(1, List.of(), 5, Bug.NONE);
        for (int step = 0; step < 500; step++) {
            clients.write(clients.story.crowd.get(step % 5), List.of("doc " + step, "doc " + step), NEVER);
            clients.sim.run(Duration.ofMillis(2));
        }
        clients.sim.run(Duration.ofSeconds(1));

        assertThat(clients.sent).allMatch(write -> write.isAcknowledged);
        assertThat(clients.confirmations).isZero();
    }

    @Test
    void atWireLevel8AWriteThatWaitedInALinkIsStillSentBack() {
        WireLevel.startProcessAt(8);
        try {
            WriteStory story = new WriteStory(folder, 1, false, List.of());
            story.write(story.documents, List.of("first"));
            story.sim.run(Duration.ofSeconds(2));
            story.sim.network().slowDown("client", Duration.ofSeconds(8));
            story.writeAndHangUp(story.documents, List.of("abandoned"), Duration.ofSeconds(1));
            story.write(story.documents, List.of("awaited"));
            story.sim.run(Duration.ofSeconds(1));
            story.sim.network().heal();
            story.sim.run(Duration.ofSeconds(30));

            assertThat(story.shards.get("n0").get(0).ids()).containsExactly("first", "awaited");
        } finally {
            WireLevel.startProcessAt(WireLevel.NEWEST);
        }
    }

    /** One write. It ends with its answer, or when its client hangs up. */
    private static final class Sent {
        final long sentNanos;
        long endedNanos;
        boolean isAcknowledged;

        Sent(long sentNanos, long goneNanos) {
            this.sentNanos = sentNanos;
            endedNanos = goneNanos;
        }

        boolean isAcknowledgedWithin(int millis) {
            return isAcknowledged
                    && endedNanos - sentNanos <= Duration.ofMillis(millis).toNanos();
        }

        @Override
        public String toString() {
            return "sent at %d ms, %s after %d ms"
                    .formatted(
                            sentNanos / 1_000_000,
                            isAcknowledged ? "done" : "failed",
                            (endedNanos - sentNanos) / 1_000_000);
        }
    }

    /** A call to settle the failed writes, and how many entries were committed when it succeeded. */
    private record Settled(long sentNanos, int entries) {}

    /** When a read of one document, or of all, came to a leader, and how many entries were committed when that answered it. */
    private record Read(Optional<String> id, long cameNanos, int entries) {}

    private final class Clients {
        final WriteStory story;
        final Simulation sim;
        final List<Sent> sent = new ArrayList<>();
        int confirmations;
        int wholeAttempts;
        private final List<Settled> settled = new ArrayList<>();
        private final List<Read> reads = new ArrayList<>();
        private final List<String> nodes;
        private final boolean hasRelays;
        private final Bug bug;

        Clients(long seed, List<String> relays, int nodeCount, Bug bug) {
            nodes = IntStream.range(0, nodeCount).mapToObj(i -> "c" + i).toList();
            story = new WriteStory(folder, seed, true, relays, nodes);
            story.delivery = this::deliver;
            sim = story.sim;
            hasRelays = !relays.isEmpty();
            this.bug = bug;
        }

        private CompletableFuture<Reply> deliver(GroupLeader leader, Request request) {
            boolean isConfirmation = request.operation() instanceof Operation.Confirm;
            confirmations += isConfirmation ? 1 : 0;
            wholeAttempts += isConfirmation ? 0 : 1;
            Optional<Ticket> fresh = leader.leading() instanceof GroupCalls.Leading.Yes yes
                    ? Optional.of(new Ticket(yes.count(), 0))
                    : request.ticket();
            Optional<Ticket> ticket = switch (bug) {
                case TICKETS_ARE_IGNORED -> Optional.empty();
                case TICKET_FOLLOWS_THE_LOOK -> isConfirmation ? request.ticket() : fresh;
                case CONFIRMATIONS_ARE_TRUSTED -> isConfirmation ? fresh : request.ticket();
                case NONE, ONE_LOOK, NOTHING_IS_SETTLED, READS_PASS_THE_LINE -> request.ticket();
            };
            Optional<LeaderTime> never = Optional.of(new LeaderTime(request.term(), Long.MAX_VALUE / 2));
            Request timeless = new Request(
                    request.group(), request.term(), request.afterIndex(), request.operation(), never, never, ticket);
            return request.operation().keysRead().isEmpty() ? leader.answer(timeless) : read(leader, timeless);
        }

        private CompletableFuture<Reply> read(GroupLeader leader, Request request) {
            long cameNanos = sim.nowNanos();
            Optional<String> id =
                    request.operation() instanceof Operation.Get get ? Optional.of(get.id()) : Optional.empty();
            if (bug == Bug.READS_PASS_THE_LINE) {
                reads.add(new Read(id, cameNanos, story.log.committed().size()));
                return CompletableFuture.completedFuture(new Reply.Refused(ErrorCode.OVERLOADED, "it has been read"));
            }
            return leader.answer(request).thenApply(reply -> {
                if (reply instanceof Reply.Done) {
                    reads.add(new Read(id, cameNanos, story.log.committed().size()));
                }
                return reply;
            });
        }

        Sent timed(CompletableFuture<?> call) {
            Sent its = new Sent(sim.nowNanos(), NEVER);
            call.whenComplete((_, failure) -> {
                its.endedNanos = sim.nowNanos();
                its.isAcknowledged = failure == null;
            });
            return its;
        }

        /** As {@link #throughFaults}, at a pace that lets places be held for seconds. */
        List<String> throughSlowLinks() {
            for (int step = 0; step < 300; step++) {
                int chosen = sim.random().nextInt(nodes.size());
                Documents node = story.crowd.get(chosen);
                List<String> ids = sim.random()
                        .ints(1 + sim.random().nextInt(2), 0, 8)
                        .mapToObj(i -> "doc " + i)
                        .toList();
                long patienceNanos =
                        Duration.ofMillis(sim.random().nextInt(8000)).toNanos();
                switch (sim.random().nextInt(20)) {
                    case 0 -> {
                        int mostMillis = sim.random().nextBoolean() ? 4000 : 10_000;
                        sim.network()
                                .slowDown(
                                        nodes.get(chosen % 2),
                                        Duration.ofMillis(sim.random().nextInt(mostMillis)));
                    }
                    case 1 -> {
                        if (sim.random().nextBoolean()) {
                            story.fault();
                        }
                    }
                    case 2 -> settle(node);
                    case 3, 4 -> timed(node.count(story.index));
                    case 5, 6, 7, 8 -> timed(node.get(story.index, ids.getFirst(), _ -> {}));
                    default -> write(node, ids, sim.random().nextBoolean() ? NEVER : sim.nowNanos() + patienceNanos);
                }
                sim.run(Duration.ofMillis(sim.random().nextInt(300)));
            }
            return healAndJudge();
        }

        /** Gives what went wrong. */
        List<String> throughFaults() {
            for (int step = 0; step < 300; step++) {
                Documents node = story.crowd.get(sim.random().nextInt(nodes.size()));
                List<String> ids = sim.random()
                        .ints(1 + sim.random().nextInt(3), 0, 8)
                        .mapToObj(i -> "doc " + i)
                        .toList();
                long patienceNanos =
                        Duration.ofMillis(sim.random().nextInt(150)).toNanos();
                write(node, ids, sim.random().nextBoolean() ? NEVER : sim.nowNanos() + patienceNanos);
                switch (sim.random().nextInt(30)) {
                    case 0 -> story.fault();
                    case 1, 2, 3 -> troubleASender();
                    case 4 -> settle(node);
                    case 5 -> sim.network().heal();
                    case 6 -> {
                        if (hasRelays) {
                            story.failARelay();
                        }
                    }
                    default -> {}
                }
                sim.run(Duration.ofMillis(sim.random().nextInt(30)));
            }
            return healAndJudge();
        }

        private List<String> healAndJudge() {
            sim.network().heal();
            sim.run(Duration.ofSeconds(2));
            story.log.elect("n0", "n1");
            sim.run(Duration.ofSeconds(40));
            assertThat(sent).anyMatch(write -> write.isAcknowledged).allMatch(write -> write.endedNanos != NEVER);
            return judge();
        }

        /** A delay of 25 s outlasts its writes, which then fail. */
        private void troubleASender() {
            String name = nodes.get(sim.random().nextInt(nodes.size()));
            SimNode node = sim.node(name).orElseThrow();
            switch (sim.random().nextInt(8)) {
                case 0 -> {
                    node.pause();
                    sim.after(Duration.ofMillis(sim.random().nextInt(500)), node::resume);
                }
                case 1 -> sim.network().slowDown(name, Duration.ofSeconds(25));
                default ->
                    sim.network().slowDown(name, Duration.ofMillis(sim.random().nextInt(400)));
            }
        }

        private void settle(Documents node) {
            long sentNanos = sim.nowNanos();
            CompletableFuture<?> done = bug == Bug.NOTHING_IS_SETTLED
                    ? CompletableFuture.completedFuture(null)
                    : node.settleFailedWrites(story.index);
            done.thenRun(() ->
                    settled.add(new Settled(sentNanos, story.log.committed().size())));
        }

        /** Each write's source is its place in {@link #sent}. Gives the last. */
        Sent write(Documents node, List<String> ids, long goneNanos) {
            int first = sent.size();
            List<Write> writes = new ArrayList<>();
            for (String id : ids) {
                byte[] source =
                        ByteBuffer.allocate(Integer.BYTES).putInt(sent.size()).array();
                writes.add(new Write.Index(id, source, Optional.empty()));
                sent.add(new Sent(sim.nowNanos(), goneNanos));
            }
            int[] looks = {0};
            new ClientPresence(() -> CompletableFuture.completedFuture(
                            (bug == Bug.ONE_LOOK && looks[0]++ > 0) || sim.nowNanos() < goneNanos))
                    .call(() -> node.write(story.index, writes))
                    .thenAccept(results -> {
                        for (int i = 0; i < results.size(); i++) {
                            Sent write = sent.get(first + i);
                            write.endedNanos = Math.min(write.endedNanos, sim.nowNanos());
                            write.isAcknowledged = results.get(i) instanceof WriteResult.Applied;
                        }
                    });
            return sent.getLast();
        }

        Duration slowest() {
            return Duration.ofNanos(sent.stream()
                    .mapToLong(write -> write.endedNanos - write.sentNanos)
                    .max()
                    .orElseThrow());
        }

        private List<String> judge() {
            List<String> wrongs = new ArrayList<>();
            Map<String, Long> lastSentNanos = new HashMap<>();
            Set<Integer> logged = new HashSet<>();
            for (int entry = 0; entry < story.log.committed().size(); entry++) {
                int before = entry;
                for (Write write : writesOf(story.log.committed().get(entry))) {
                    int number = ByteBuffer.wrap(write.sources().getFirst()).getInt();
                    Sent its = sent.get(number);
                    if (!logged.add(number)) {
                        wrongs.add("write " + number + " is applied twice");
                    }
                    if (lastSentNanos.merge(write.id(), its.sentNanos, Math::max) > its.endedNanos) {
                        wrongs.add("write " + number + " replaces a later one");
                    }
                    if (settled.stream()
                            .anyMatch(call -> call.sentNanos() > its.endedNanos && call.entries() <= before)) {
                        wrongs.add("write " + number + " comes after it was settled");
                    }
                    if (reads.stream()
                            .filter(read -> read.id().orElse(write.id()).equals(write.id()))
                            .anyMatch(read -> read.cameNanos() > its.endedNanos && read.entries() <= before)) {
                        wrongs.add("write " + number + " comes after a later read");
                    }
                }
            }
            IntStream.range(0, sent.size())
                    .filter(number -> sent.get(number).isAcknowledged && !logged.contains(number))
                    .forEach(number -> wrongs.add("write " + number + " is lost"));
            return wrongs;
        }
    }

    private static List<Write> writesOf(WriteStory.Logged logged) {
        return Codec.of(WriteEntry.class).decode(logged.entry()).parts().stream()
                .flatMap(part -> part.shards().stream())
                .flatMap(shard -> shard.writes().stream())
                .toList();
    }
}
