package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.write.Documents;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.wire.Codec;
import io.cutline.metadata.ClientPresence;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.LeaderTime;
import io.cutline.metadata.NodeInfo;
import io.cutline.net.health.PeerHealth;
import io.cutline.net.relay.Tree;
import io.cutline.raft.LeaderLog;
import io.cutline.raft.RaftReplica;
import io.cutline.raft.recovery.Machine;
import io.cutline.shard.Lookup;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.simulation.ModelLog;
import io.cutline.simulation.Seeds;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real path from a write's node to its leader's shard, over a model log, while leaders change and messages go astray. */
class ResendSimulationTest {
    private static final List<String> MEMBERS = List.of("n0", "n1", "n2");

    /** The nodes that take bulks beside the lone client. */
    private static final List<String> CROWD = List.of("c1", "c2");

    private static final Duration STOP = Duration.ofSeconds(25);

    @TempDir
    Path folder;

    @Test
    void aWriteIsAppliedAtMostOnceAndItsAnswerIsTrue() {
        Seeds.run(200, 500, seed -> new Story(seed, true, List.of()).run());
    }

    @Test
    void whileNoReplicaRestartsEveryWriteGetsThrough() {
        Seeds.run(
                200,
                500,
                seed -> assertThat(new Story(seed, false, List.of()).run())
                        .allMatch(WriteResult.Applied.class::isInstance));
    }

    /** With two nodes a side the grid is a cube, and the replicas are up to three hops from the client. */
    @Test
    void everyWriteGetsThroughOnceThoughItsRelaysFail() {
        Seeds.run(
                100,
                500,
                seed -> assertThat(new Story(seed, false, List.of("d0", "d1", "d2", "d3")).run())
                        .allMatch(WriteResult.Applied.class::isInstance));
    }

    /** Three nodes take bulks for two shards, so a request is resent in the company of others than it first had. */
    @Test
    void bulksThatShareCallsAndEntriesAreAppliedAtMostOnceAndGetTheirOwnAnswers() {
        Seeds.run(100, 500, seed -> new Story(seed, true, List.of(), CROWD).run());
    }

    @Test
    void whileNoReplicaRestartsEveryBulkOfACrowdGetsThrough() {
        Seeds.run(
                100,
                500,
                seed -> assertThat(new Story(seed, false, List.of(), CROWD).run())
                        .allMatch(WriteResult.Applied.class::isInstance));
    }

    @Test
    void aWriteThatHasFailedIsNotAppliedWhenItArrivesAfterAll() {
        for (List<String> relays : List.of(List.<String>of(), List.of("d0", "d1", "d2", "d3"))) {
            Story story = new Story(relays.size(), false, relays);
            story.write(story.documents, List.of("first"));
            story.sim.run(Duration.ofSeconds(2));
            story.sim.network().slowDown("client", Duration.ofSeconds(50));
            story.write(story.documents, List.of("failed"));
            story.sim.run(Duration.ofSeconds(25));
            assertThat(story.answers.get("failed")).isCompletedWithValueMatching(WriteResult.Failed.class::isInstance);

            story.sim.network().heal();
            story.write(story.documents, List.of("later"));
            story.sim.run(Duration.ofSeconds(60));

            assertThat(story.shards.get("n0").get(0).ids()).containsExactly("first", "later");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aJumpOfItsSendersClockKeepsNoFailedWriteAlive(boolean jumpsFirst) {
        Story story = new Story(1, false, List.of());
        story.write(story.documents, List.of("first"));
        story.sim.run(Duration.ofSeconds(2));
        SimNode sender = story.sim.node("client").orElseThrow();
        SimNode leader = story.sim.node("n0").orElseThrow();
        story.sim.network().slowDown("client", Duration.ofSeconds(31));
        sender.clock().jump(Duration.ofSeconds(jumpsFirst ? 40 : 0));
        story.write(story.documents, List.of("doubtful"));
        var whenAnswered = story.answers
                .get("doubtful")
                .thenApply(_ -> List.copyOf(story.shards.get("n0").get(0).ids()));
        story.sim.run(Duration.ofMillis(100));
        if (!jumpsFirst) {
            // Simulated timers ignore a jump. It is the same as a pause in which no time passes for the leader.
            sender.pause();
            leader.clock().runAt(0);
            story.sim.run(Duration.ofSeconds(30));
            leader.clock().runAt(1);
            sender.resume();
        }

        story.sim.run(Duration.ofSeconds(90));

        assertThat(whenAnswered)
                .isCompletedWithValue(List.copyOf(story.shards.get("n0").get(0).ids()));
    }

    @Test
    void aLeaderWhoseClockStoodStillTakesNoFailedWrite() {
        assertThat(writtenAfterAStop(story -> story.lostNanos = STOP.toNanos())).containsExactly("first");
    }

    /** Its wall clock stopped too, and no peer has replied yet. */
    @Test
    void aLeaderThatHasYetToNoticeAStopTakesNoFailedWrite() {
        assertThat(writtenAfterAStop(story -> story.unnoticedNanos = STOP.toNanos()))
                .containsExactly("first");
    }

    @Test
    void expectedToFailALeaderWhoseQuorumStoodStillWithItTakesNoFailedWrite() {
        assertThat(writtenAfterAStop(_ -> {})).contains("failed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLeaderThatHasYetToNoticeAStopLetsNoReadPassAFailedWrite(boolean isCut) {
        Story story = new Story(1, false, List.of());
        story.write(story.documents, List.of("first"));
        story.sim.run(Duration.ofSeconds(2));
        SimNode leader = story.sim.node("n0").orElseThrow();
        story.vouchedAt(leader.nanoTime());
        story.disk = new CompletableFuture<>();
        story.write(story.documents, List.of("failed"));
        story.sim.run(Duration.ofSeconds(1));
        leader.clock().runAt(0);
        story.sim.run(STOP);
        assertThat(story.answers.get("failed")).isCompletedWithValueMatching(WriteResult.Failed.class::isInstance);
        leader.clock().runAt(1);
        story.unnoticedNanos = STOP.toNanos();

        if (isCut) {
            assertThat(story.vouchedAt(leader.nanoTime())).isEmpty();
        } else {
            CompletableFuture<Long> count = story.documents.count(story.index);
            story.sim.run(Duration.ofSeconds(5));
            story.disk.complete(null);
            story.sim.run(Duration.ofSeconds(5));
            assertThat(count).isCompletedWithValue(2L);
        }
    }

    @Test
    void aWriteThatSeemedToBeDecidedInTimeWasOverdueIfAStopIsFoundAfterwards() {
        var undecided = new UndecidedWrites();
        var expires = new LeaderTime(1, 1000);
        undecided.add(new UUID(0, 1), expires);
        undecided.decide(new UUID(0, 1), expires, new LeaderTime(1, 20));

        assertThat(undecided.anyOverdueBetween(new LeaderTime(1, 10), new LeaderTime(1, 110), 100))
                .isFalse();
        assertThat(undecided.anyOverdueBetween(new LeaderTime(1, 10), new LeaderTime(1, 1000), 990))
                .isTrue();
        assertThat(undecided.anyOverdueBetween(new LeaderTime(1, 30), new LeaderTime(1, 1020), 990))
                .isFalse();
    }

    private List<String> writtenAfterAStop(Consumer<Story> onWaking) {
        Story story = new Story(1, false, List.of());
        story.write(story.documents, List.of("first"));
        story.sim.run(Duration.ofSeconds(2));
        SimNode leader = story.sim.node("n0").orElseThrow();
        story.sim.network().slowDown("client", Duration.ofSeconds(26));
        leader.clock().runAt(0);
        story.write(story.documents, List.of("failed"));
        story.sim.run(Duration.ofSeconds(25));
        assertThat(story.answers.get("failed")).isCompletedWithValueMatching(WriteResult.Failed.class::isInstance);

        leader.clock().runAt(1);
        onWaking.accept(story);
        story.sim.run(Duration.ofSeconds(30));
        return List.copyOf(story.shards.get("n0").get(0).ids());
    }

    @Test
    void aWriteThatAPauseHasOutlastedFailsAsSoonAsItsLeaderTellsTheTime() {
        Story story = new Story(1, false, List.of());
        story.write(story.documents, List.of("first"));
        story.sim.run(Duration.ofSeconds(2));
        SimNode sender = story.sim.node("client").orElseThrow();
        story.sim.network().slowDown("client", Duration.ofSeconds(50));
        story.write(story.documents, List.of("failed"));
        story.sim.run(Duration.ofMillis(100));
        sender.pause();
        story.sim.run(Duration.ofSeconds(30));
        story.sim.network().heal();
        sender.resume();
        story.write(story.documents, List.of("later"));
        story.sim.run(Duration.ofSeconds(2));

        assertThat(story.answers.get("failed")).isCompletedWithValueMatching(WriteResult.Failed.class::isInstance);
        story.sim.run(Duration.ofSeconds(60));
        assertThat(story.shards.get("n0").get(0).ids()).containsExactly("first", "later");
    }

    @Test
    void aReadWaitsForAFailedWriteThatIsStillInTheLog() {
        Story story = new Story(1, false, List.of());
        story.write(story.documents, List.of("first"));
        story.sim.run(Duration.ofSeconds(2));
        story.disk = new CompletableFuture<>();
        story.write(story.documents, List.of("failed"));
        story.sim.run(Duration.ofSeconds(25));
        assertThat(story.answers.get("failed")).isCompletedWithValueMatching(WriteResult.Failed.class::isInstance);

        CompletableFuture<Long> count = story.documents.count(story.index);
        story.sim.run(Duration.ofSeconds(5));
        assertThat(count).isNotDone();
        story.disk.complete(null);
        story.sim.run(Duration.ofSeconds(5));

        assertThat(count).isCompletedWithValue(2L);
    }

    @Test
    void noCutPassesAFailedWriteThatIsStillInTheLog() {
        Story story = new Story(1, false, List.of());
        story.write(story.documents, List.of("first"));
        story.sim.run(Duration.ofSeconds(2));
        SimNode leader = story.sim.node("n0").orElseThrow();
        story.vouchedAt(leader.nanoTime());
        story.disk = new CompletableFuture<>();
        story.write(story.documents, List.of("failed"));
        story.sim.run(Duration.ofSeconds(5));
        assertThat(story.vouchedAt(leader.nanoTime())).contains(0L);
        story.sim.run(Duration.ofSeconds(20));
        assertThat(story.answers.get("failed")).isCompletedWithValueMatching(WriteResult.Failed.class::isInstance);

        long afterTheFailure = leader.nanoTime();
        assertThat(story.vouchedAt(afterTheFailure)).isEmpty();
        story.disk.complete(null);
        story.sim.run(Duration.ofSeconds(1));

        assertThat(story.vouchedAt(afterTheFailure)).isEmpty();
        assertThat(story.vouchedAt(leader.nanoTime())).contains(1L);
    }

    /** The first leaves at once, and the next two share a request. */
    @Test
    void aWriteIsNotSentAgainOnceItsClientHasGone() {
        Story story = new Story(1, false, List.of());
        story.sim.network().isolate("client", MEMBERS);
        story.writeAndHangUp(story.documents, List.of("alone"), Duration.ofSeconds(1));
        story.writeAndHangUp(story.documents, List.of("shared"), Duration.ofSeconds(1));
        story.write(story.documents, List.of("awaited"));
        story.sim.run(Duration.ofSeconds(5));
        story.sim.network().heal();
        story.sim.run(Duration.ofSeconds(30));

        assertThat(story.shards.get("n0").get(0).ids()).containsExactly("awaited");
        assertThat(story.answers.get("awaited")).isCompletedWithValueMatching(WriteResult.Applied.class::isInstance);
        assertThat(story.answers.get("shared")).isCompletedWithValueMatching(WriteResult.Failed.class::isInstance);
    }

    @Test
    void aWriteThatWaitedInALinkIsAppliedOnlyIfItsClientIsStillThere() {
        Story story = new Story(1, false, List.of());
        story.write(story.documents, List.of("first"));
        story.sim.run(Duration.ofSeconds(2));
        story.sim.network().slowDown("client", Duration.ofSeconds(8));
        story.writeAndHangUp(story.documents, List.of("abandoned"), Duration.ofSeconds(1));
        story.write(story.documents, List.of("awaited"));
        story.sim.run(Duration.ofSeconds(1));
        story.sim.network().heal();
        story.sim.run(Duration.ofSeconds(30));

        assertThat(story.shards.get("n0").get(0).ids()).containsExactly("first", "awaited");
    }

    @Test
    void aWriteGetsThroughALinkThatHasBecomeTooSlowToFindALeader() {
        Story story = new Story(1, false, List.of());
        story.write(story.documents, List.of("first"));
        story.sim.run(Duration.ofSeconds(2));
        story.sim.network().slowDown("client", Duration.ofSeconds(3));

        for (String id : List.of("second", "third")) {
            story.write(story.documents, List.of(id));
            story.sim.run(Duration.ofSeconds(21));
            assertThat(story.answers.get(id)).isCompletedWithValueMatching(WriteResult.Applied.class::isInstance);
        }
    }

    @Test
    void bulksGetTheirOwnAnswersThoughOthersLeaveTheirRequest() {
        Seeds.run(50, 500, seed -> {
            Story story = new Story(seed, true, List.of(), CROWD);
            story.someHangUp = true;
            story.run();
        });
    }

    @Test
    void aWriteGetsThroughLongAfterTheLeaderLastToldItsTime() {
        Story story = new Story(1, false, List.of());
        story.write(story.documents, List.of("first"));
        story.sim.run(Duration.ofMinutes(10));
        story.write(story.documents, List.of("later"));
        story.sim.run(Duration.ofSeconds(1));

        assertThat(story.shards.get("n0").get(0).ids()).containsExactly("first", "later");
    }

    @Test
    void aWriteWhoseIndexHasGoneMeanwhileFailsSoThatItIsSentAgain() {
        Story story = new Story(1, false, List.of());
        var gone = new IndexInfo(
                "gone", new UUID(0, 3), 0, true, story.index.settings(), Mapping.EMPTY, story.index.groups());
        CompletableFuture<List<WriteResult>> results =
                story.documents.write(gone, List.of(new Write.Create("a", new byte[0])));
        story.sim.run(Duration.ofSeconds(1));

        assertThat(results.getNow(List.of()))
                .singleElement()
                .isInstanceOfSatisfying(
                        WriteResult.Failed.class,
                        failed -> assertThat(failed.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    @Test
    void theTimesOfEntriesAdvanceNoFasterThanTimeWhateverTheClocksDo() {
        Story story = new Story(1, false, List.of());
        long startNanos = story.sim.nowNanos();
        for (int step = 0; step < 60; step++) {
            story.wallTime = Instant.EPOCH.plusSeconds(step % 2 * 60L);
            if (step % 10 == 3) {
                MEMBERS.forEach(
                        member -> story.sim.node(member).orElseThrow().clock().jump(Duration.ofSeconds(25)));
            }
            if (step % 5 == 0) {
                story.log.elect(MEMBERS.get(step % 3), MEMBERS.get((step + 1) % 3));
            }
            story.write(story.documents, List.of("at " + step));
            story.sim.run(Duration.ofSeconds(1));
        }

        long[] times = story.log.committed().stream()
                .mapToLong(logged ->
                        Codec.of(WriteEntry.class).decode(logged.entry()).timeMillis())
                .toArray();
        long forward = IntStream.range(1, times.length)
                .mapToLong(i -> Math.max(0, times[i] - times[i - 1]))
                .sum();
        assertThat(Duration.ofMillis(forward))
                .isBetween(Duration.ofSeconds(30), Duration.ofNanos(story.sim.nowNanos() - startNanos));
    }

    private final class Story {
        private record Logged(long term, byte[] entry) {}

        private boolean someHangUp;
        private Instant wallTime = Instant.EPOCH;
        long lostNanos;

        /** Lost time that the replies to the next confirmation will show. */
        long unnoticedNanos;

        private long noticedNanos = Long.MAX_VALUE;
        private CompletableFuture<Void> disk = CompletableFuture.completedFuture(null);
        private final long seed;
        private final boolean restarts;
        private final List<String> relays;
        private final GroupInfo group;
        private final IndexInfo index;
        private final ClusterState state;
        private final Simulation sim;
        private final ModelLog<Logged> log;
        private final Documents documents;
        private final List<Documents> crowd;
        private final Map<String, Map<Integer, ListShard>> shards = new ConcurrentHashMap<>();
        private final Map<String, GroupLeader> leaders = new HashMap<>();
        private final Map<String, GroupMachine> machines = new HashMap<>();
        private final Map<String, CompletableFuture<WriteResult>> answers = new LinkedHashMap<>();
        private final List<CompletableFuture<Lookup>> readsOfAcknowledged = new ArrayList<>();

        Story(long seed, boolean restarts, List<String> relays) {
            this(seed, restarts, relays, List.of());
        }

        Story(long seed, boolean restarts, List<String> relays, List<String> others) {
            this.relays = relays;
            int shardCount = others.isEmpty() ? 1 : 2;
            group = new GroupInfo(new UUID(0, 1), 0, shardCount, MEMBERS, MEMBERS);
            index = new IndexInfo(
                    "i", new UUID(0, 2), 0, true, new IndexSettings(shardCount, 2, 1), Mapping.EMPTY, List.of(group));
            Map<String, NodeInfo> nodes = Stream.of(List.of("client"), relays, MEMBERS)
                    .flatMap(List::stream)
                    .filter(_ -> !relays.isEmpty())
                    .collect(Collectors.toMap(name -> name, name -> new NodeInfo(name, "", "", "", "", true, false)));
            state = new ClusterState(1, nodes, Map.of("i", index));
            this.seed = seed;
            this.restarts = restarts;
            sim = new Simulation(seed);
            log = new ModelLog<>(sim, MEMBERS);
            MEMBERS.forEach(this::start);
            log.elect("n0", "n1");
            relays.forEach(name -> documentsOn(sim.start(name)));
            documents = documentsOn(sim.start("client"));
            crowd = others.stream().map(name -> documentsOn(sim.start(name))).toList();
        }

        private Documents documentsOn(SimNode node) {
            return new Documents(node, node, new PeerHealth(node, node), new FixedCatalog(state), new Tree(2));
        }

        Collection<WriteResult> run() {
            for (int step = 0; step < 400; step++) {
                write(documents, List.of("doc" + step));
                if (!crowd.isEmpty()) {
                    writeInACrowd(step);
                }
                if (sim.random().nextInt(10) == 0) {
                    fault();
                }
                if (!relays.isEmpty() && sim.random().nextInt(40) == 0) {
                    failARelay();
                }
                sim.run(Duration.ofMillis(sim.random().nextInt(20)));
            }
            sim.network().heal();
            sim.run(Duration.ofSeconds(2));
            log.elect("n0", "n1");
            sim.run(Duration.ofSeconds(30));
            judge(shards.get("n0"));
            if (!crowd.isEmpty()) {
                assertThat(log.committed())
                        .as("seed %d: a shared entry", seed)
                        .anyMatch(logged -> Codec.of(WriteEntry.class)
                                        .decode(logged.entry())
                                        .parts()
                                        .size()
                                > 1);
            }
            return answers.values().stream().map(CompletableFuture::join).toList();
        }

        private void judge(Map<Integer, ListShard> applied) {
            applied.values()
                    .forEach(
                            shard -> assertThat(shard.ids()).as("seed %d", seed).doesNotHaveDuplicates());
            answers.forEach((id, answer) -> {
                assertThat(answer).as("seed %d: %s", seed, id).isCompleted();
                if (answer.join() instanceof WriteResult.Applied(var _, Version version)) {
                    assertThat(applied.get(index.shardOf(id)).ids().indexOf(id))
                            .as("seed %d: the number of %s", seed, id)
                            .isEqualTo(version.seqNo());
                }
            });
            assertThat(readsOfAcknowledged)
                    .as("seed %d", seed)
                    .isNotEmpty()
                    .allMatch(read -> read.getNow(null) instanceof Lookup.Found);
        }

        Optional<Long> vouchedAt(long nanos) {
            sim.run(Duration.ofMillis(200));
            var vouched = leaders.get("n0").committedAt(nanos, nanos);
            sim.run(Duration.ofSeconds(1));
            return vouched.resultNow().map(word -> word.seqNos()[0]);
        }

        void writeAndHangUp(Documents on, List<String> ids, Duration after) {
            long goneNanos = sim.nowNanos() + after.toNanos();
            new ClientPresence(() -> CompletableFuture.completedFuture(sim.nowNanos() < goneNanos))
                    .run(() -> write(on, ids));
        }

        private void writeInACrowd(int step) {
            if (someHangUp) {
                writeAndHangUp(crowd.getFirst(), List.of("hasty " + step), Duration.ofMillis(step % 50));
            }
            for (int bulk = sim.random().nextInt(4); bulk > 0; bulk--) {
                String prefix = "bulk " + step + "." + bulk + " doc";
                write(
                        crowd.get(sim.random().nextInt(crowd.size())),
                        IntStream.rangeClosed(0, sim.random().nextInt(3))
                                .mapToObj(i -> prefix + i)
                                .toList());
            }
        }

        private void write(Documents on, List<String> ids) {
            CompletableFuture<List<WriteResult>> results = on.write(
                    index,
                    ids.stream()
                            .<Write>map(id -> new Write.Create(id, new byte[0]))
                            .toList());
            for (String id : ids) {
                expect(id, results.thenApply(all -> all.get(ids.indexOf(id))));
            }
        }

        private void expect(String id, CompletableFuture<WriteResult> answer) {
            answers.put(id, answer);
            answer.thenAccept(result -> {
                if (result instanceof WriteResult.Applied
                        && id.startsWith("doc")
                        && sim.random().nextInt(4) == 0) {
                    // A new node knows no leader, so it may well ask a deposed one.

                    readsOfAcknowledged.add(
                            documentsOn(sim.start("reader of " + id)).get(index, id, _ -> {}));
                }
            });
        }

        private void failARelay() {
            String name = relays.get(sim.random().nextInt(relays.size()));
            SimNode node = sim.node(name).orElseThrow();
            switch (sim.random().nextInt(4)) {
                case 0 -> node.crash();
                case 1 -> {
                    node.pause();
                    sim.after(Duration.ofMillis(sim.random().nextInt(4000)), node::resume);
                }
                case 2 -> sim.network().block(name, "client");
                default -> documentsOn(sim.start(name));
            }
        }

        private void fault() {
            int chosen = sim.random().nextInt(3);
            String name = MEMBERS.get(chosen);
            SimNode node = sim.node(name).orElseThrow();
            switch (sim.random().nextInt(restarts ? 9 : 6)) {
                case 0, 1 ->
                    log.elect(name, MEMBERS.get((chosen + 1 + sim.random().nextInt(2)) % 3));
                case 2 -> {
                    node.pause();
                    sim.after(Duration.ofMillis(sim.random().nextInt(1500)), node::resume);
                }
                case 3 -> sim.network().block(name, "client");
                case 4 -> sim.network().delayMessages(0.3, Duration.ofMillis(100));
                case 5 -> sim.network().heal();
                case 6 -> unchecked(() -> machines.get(name).checkpoint(() -> {}));
                // A checkpoint cut short leaves a shard ahead of it.
                case 7 -> shards.get(name).get(0).commit();
                default -> start(name);
            }
        }

        private void start(String name) {
            unchecked(() -> {
                SimNode node = sim.start(name);
                Path data = Files.createDirectories(folder.resolve(seed + name));
                Timeline timeline = new Timeline(node);
                GroupMachine machine = new GroupMachine(
                        data,
                        group,
                        (_, shard) -> shards.computeIfAbsent(name, _ -> new ConcurrentHashMap<>())
                                .computeIfAbsent(shard, _ -> new ListShard())
                                .reopen(),
                        timeline,
                        GroupMemory.in(MemoryPool.withLimits(Map.of())));
                machines.put(name, machine);
                Led led = new Led(node, machine);
                GroupLeader leader = new GroupLeader(
                        led,
                        machine,
                        timeline,
                        new WriteGate(data),
                        node,
                        () -> wallTime,
                        since -> since <= noticedNanos ? lostNanos : 0);
                leaders.put(name, leader);
                documentsOn(node);
                node.serve(GroupCalls.STATUS, (_, _) -> CompletableFuture.completedFuture(leader.leading()));
                node.serve(GroupCalls.REQUEST, (_, request) -> leader.answer(request));
            });
        }

        private final class Led implements LeaderLog {
            private final ModelLog<Logged>.Replica replica;
            private final Map<Integer, List<Outcome>> outcomes = new HashMap<>();

            Led(SimNode node, GroupMachine machine) {
                long replayAfter = machine.durable().index();
                replica = log.open(node, count -> {
                    Logged logged = log.committed().get(count - 1);
                    if (count - 1 > replayAfter) {
                        unchecked(() -> outcomes.put(
                                count - 1,
                                machine.apply(new Machine.Position(logged.term(), count - 1), logged.entry())));
                    }
                });
            }

            @Override
            public RaftReplica.Status status() {
                RaftReplica.Role role =
                        replica.leadingTerm().isPresent() ? RaftReplica.Role.LEADER : RaftReplica.Role.FOLLOWER;
                return new RaftReplica.Status(
                        role,
                        replica.leadingTerm().orElse(0),
                        Optional.empty(),
                        MEMBERS,
                        replica.applied() - 1,
                        replica.applied() - 1);
            }

            @Override
            public CompletableFuture<Object> submit(long term, byte[] entry) {
                return disk.thenCompose(_ -> replica.append(term, new Logged(term, entry)))
                        .thenApply(outcomes::get);
            }

            @Override
            public CompletableFuture<Boolean> confirmLeadership(long term) {
                return replica.confirmLeadership(term).whenComplete((_, _) -> {
                    noticedNanos =
                            unnoticedNanos > 0 ? sim.node("n0").orElseThrow().nanoTime() : noticedNanos;
                    lostNanos += unnoticedNanos;
                    unnoticedNanos = 0;
                });
            }
        }
    }

    private interface Io {
        void run() throws IOException;
    }

    private static void unchecked(Io io) {
        try {
            io.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
