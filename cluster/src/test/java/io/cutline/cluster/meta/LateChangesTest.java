package io.cutline.cluster.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.NodeConfig;
import io.cutline.core.access.Limit;
import io.cutline.core.access.Rights;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.WireLevel;
import io.cutline.metadata.AccessChange;
import io.cutline.metadata.ClientPresence;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.CutChange;
import io.cutline.metadata.GroupChange;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NamedCut;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.OtherClocks;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that reach the metadata's leader when the cluster has moved on. No replica runs here, so no move ends by itself. */
class LateChangesTest {
    private static final List<String> NODES = List.of("n0", "n1", "n2");
    private static final GroupInfo VOTERS = GroupInfo.unstarted(new UUID(0, 1), 0, 0, NODES);

    private final Simulation sim = new Simulation(1);
    private final Map<String, MetadataClient> clients = new TreeMap<>();
    private MetadataReplica replica;
    private InstantLog log;
    private final Map<String, KnownIndices> known = new TreeMap<>();
    private final PeersOfTheLeader peers = new PeersOfTheLeader();

    /** They tell of a stop only when they are asked. */
    private static final class PeersOfTheLeader implements OtherClocks {
        long stoppedNanos;
        CompletableFuture<Boolean> answer = CompletableFuture.completedFuture(true);
        private long toldNanos;

        @Override
        public long lostNanosSince(long nanos) {
            return 0;
        }

        @Override
        public long withLosses(long nanos) {
            return nanos + toldNanos;
        }

        @Override
        public CompletableFuture<Boolean> vouchFor(long nanos, Duration patience) {
            toldNanos = stoppedNanos;
            return answer;
        }
    }

    @BeforeEach
    void form(@TempDir Path folder) throws IOException {
        SimNode leader = sim.start("n0");
        log = new InstantLog(leader);
        var service = new MetadataService(
                leader,
                log,
                leader,
                Duration.ofHours(1),
                NodeConfig.WRITE_LEASE,
                sim.random(),
                StateKeeper.NONE,
                peers);
        replica = (MetadataReplica) service.open(folder, VOTERS, _ -> {});
        for (String name : NODES) {
            SimNode node = name.equals("n0") ? leader : sim.start(name);
            var client = new MetadataClient(
                    new NodeInfo(name, name, "", "", "", true, false), node, node, () -> Optional.of(VOTERS));
            clients.put(name, client);
            known.put(name, new KnownIndices(client, node));
            client.start(_ -> true, () -> true, _ -> {});
        }
        sim.run(Duration.ofSeconds(2));
    }

    @Test
    void theEndOfAMoveThatWasCalledOffDoesNotEndTheNextAttempt() {
        create(new UUID(0, 2));
        submit("n0", new Command.Drain("n1", true));
        GroupInfo first = group();
        submit("n0", new Command.Drain("n1", false));
        submit("n0", new Command.ChangeGroups(List.of(new GroupChange(group(), group().settledOn(List.of("n1"))))));
        submit("n0", new Command.Drain("n1", true));
        assertThat(group().target()).isEqualTo(first.target()).doesNotContain("n1");

        submit("n2", new Command.ChangeGroups(List.of(new GroupChange(first, first.arrived()))));

        assertThat(group().members()).containsExactly("n1");
    }

    @Test
    void aDeletionSparesTheNextIndexOfItsName() {
        create(new UUID(0, 3));

        assertThat(submit("n2", new Command.DeleteIndex("i", Optional.of(new UUID(0, 2)))))
                .isCompletedExceptionally();
        assertThat(replica.state().indices()).containsKey("i");
    }

    @Test
    void aRequestThatMayHaveWaitedThroughAPauseMeansNoIndexThatWasMadeMeanwhile() {
        SimNode node = sim.node("n2").orElseThrow();
        node.pause();
        IndexInfo index = create(new UUID(0, 2));
        for (int pauses = 0; pauses < 2; pauses++) {
            sim.run(Duration.ofSeconds(5));
            node.resume();
            sim.run(Duration.ofSeconds(1));
            assertThat(clients.get("n2").state().indices()).containsKey("i");
            assertThat(known.get("n2").meantBy("i", node.nanoTime())).isEmpty();
            node.pause();
        }

        node.resume();
        sim.run(Duration.ofSeconds(3));

        assertThat(known.get("n2").meantBy("i", node.nanoTime())).contains(index.uuid());
    }

    @Test
    void norANamedCut() {
        SimNode node = sim.node("n2").orElseThrow();
        node.pause();
        var cut = new NamedCut("c", new UUID(0, 3), NamedCut.Status.MAKING, 1, 1, 1, List.of(), Map.of(), 0);
        submit("n0", new Command.ChangeCuts(new CutChange.Begin(cut)));
        sim.run(Duration.ofSeconds(5));
        node.resume();
        sim.run(Duration.ofSeconds(1));
        assertThat(clients.get("n2").state().namedCuts()).hasSize(1);
        assertThat(known.get("n2").cutMeantBy("c", node.nanoTime())).isEmpty();

        sim.run(Duration.ofSeconds(3));

        assertThat(known.get("n2").cutMeantBy("c", node.nanoTime())).contains(cut.pin());
    }

    @Test
    void anIndexThatIsMadeAfterAPauseIsMeantByAnyRequestThatIsReadLater() {
        SimNode node = sim.node("n2").orElseThrow();
        node.pause();
        sim.run(Duration.ofSeconds(5));
        node.resume();
        sim.run(Duration.ofSeconds(1));
        long earlierNanos = node.nanoTime();

        IndexInfo index = create(new UUID(0, 2));

        assertThat(known.get("n2").meantBy("i", earlierNanos)).isEmpty();
        assertThat(known.get("n2").meantBy("i", node.nanoTime())).contains(index.uuid());
    }

    @Test
    void aDeletionThatIsNoLongerRecordedMayStillHaveHappened() {
        IndexInfo index = create(new UUID(0, 2));
        ClusterState state = new Command.DeleteIndex("i").applyTo(replica.state());
        state = state.withoutRecordOf(_ -> true);

        assertThat(state.deleted()).isEmpty();
        assertThat(state.mayHaveDeleted("i", index.uuid())).isTrue();
        assertThat(state.mayHaveDeleted("other", new UUID(0, 3))).isFalse();
    }

    @Test
    void noDrainLetsWritesRestOnOneDisk() {
        IndexInfo index = create(new UUID(0, 2)).withSettings(new IndexSettings(1, 2, 1));
        submit("n0", new Command.Drain("n2", true));
        assertThat(replica.state().awaitsSecondReplica(index, group())).isTrue();

        submit("n0", new Command.Drain("n0", true));
        assertThat(replica.state().awaitsSecondReplica(index, group())).isTrue();
    }

    @ParameterizedTest(name = "after its sender's clock has jumped {0} s")
    @ValueSource(ints = {0, 60})
    void aChangeThatHasFailedIsNotAppliedWhenItArrivesAfterAll(int jumpSeconds) {
        sim.network().slowDown("n2", Duration.ofSeconds(50));
        sim.node("n2").orElseThrow().clock().jump(Duration.ofSeconds(jumpSeconds));
        CompletableFuture<Long> failed = submit("n2", new Command.Drain("n1", true));
        sim.run(MetadataClient.CHANGE_PATIENCE);
        assertThat(failed).isCompletedExceptionally();
        sim.network().heal();
        assertThat(submit("n1", new Command.Drain("n1", false))).isCompleted();

        sim.run(Duration.ofMinutes(2));

        assertThat(replica.state().nodes().get("n1").draining()).isFalse();
    }

    @Test
    void aLeaderThatHasYetToNoticeAStopTakesNoFailedChange() {
        SimNode leader = sim.node("n0").orElseThrow();
        Duration stop = MetadataClient.CHANGE_PATIENCE.plusSeconds(5);
        sim.network().slowDown("n2", stop.plusSeconds(1));
        leader.pause();
        leader.clock().runAt(0);
        CompletableFuture<Long> failed = clients.get("n2").submit(new Command.Drain("n1", true));
        sim.run(stop);
        assertThat(failed).isCompletedExceptionally();

        peers.stoppedNanos = stop.toNanos();
        leader.clock().runAt(1);
        leader.resume();
        sim.run(Duration.ofMinutes(1));

        assertThat(replica.state().nodes().get("n1").draining()).isFalse();
    }

    /** No clock shows the stop, so the failed change has not expired. The later one changes nothing, and must count all the same. */
    @Test
    void aLeaderWhoseQuorumStoodStillWithItLetsNoFailedChangeUndoALaterOne() {
        SimNode leader = sim.node("n0").orElseThrow();
        CompletableFuture<Long> failed = submitInto(Duration.ofSeconds(26), () -> true);
        leader.clock().runAt(0);
        sim.run(Duration.ofSeconds(25));
        assertThat(failed).isCompletedExceptionally();

        leader.clock().runAt(1);
        assertThat(submit("n0", new Command.Drain("n1", false))).isCompleted();
        sim.run(Duration.ofMinutes(1));

        assertThat(replica.state().nodes().get("n1").draining()).isFalse();
    }

    @ParameterizedTest(name = "its client has gone: {0}")
    @ValueSource(booleans = {true, false})
    void aChangeThatAnotherHasPassedIsAppliedOnlyIfItsClientIsStillThere(boolean hangsUp) {
        AtomicBoolean isPresent = new AtomicBoolean(true);
        CompletableFuture<Long> passed = submitInto(Duration.ofSeconds(1), isPresent::get);
        isPresent.set(!hangsUp);

        assertThat(submit("n1", new Command.Drain("n1", false))).isCompleted();
        sim.run(Duration.ofMinutes(1));

        assertThat(replica.state().nodes().get("n1").draining()).isEqualTo(!hangsUp);
        assertThat(passed.isCompletedExceptionally()).isEqualTo(hangsUp);
    }

    @Test
    void soItIsBeforeTheUpgradeIsFinished() {
        WireLevel.startProcessAt(8);
        try {
            sim.run(Duration.ofSeconds(5));
            aChangeThatAnotherHasPassedIsAppliedOnlyIfItsClientIsStillThere(true);
        } finally {
            WireLevel.startProcessAt(WireLevel.NEWEST);
        }
    }

    @Test
    void aChangeThatNeedsALaterWireLevelIsRefusedAtOnce() {
        WireLevel.startProcessAt(8);
        try {
            var role = new AccessChange.PutRole(
                    "team", AccessChange.Expect.ANYTHING, Optional.empty(), Map.of(Limit.Resource.CPU_SHARE, 3L));
            CompletableFuture<Long> change = submit("n1", new Command.ChangeAccess(List.of(role), Optional.empty()));
            assertThat(change).isCompletedExceptionally();
            assertThat(change.exceptionNow()).hasMessageContaining("needs wire level 9");
        } finally {
            WireLevel.startProcessAt(WireLevel.NEWEST);
        }
    }

    /** Has n2 drain n1. The change is held up for so long, once n2 has looked for its client. */
    private CompletableFuture<Long> submitInto(Duration delay, BooleanSupplier isPresent) {
        AtomicBoolean isFirstLook = new AtomicBoolean(true);
        ClientPresence asker = new ClientPresence(() -> {
            if (isFirstLook.getAndSet(false)) {
                sim.network().slowDown("n2", delay);
            }
            return CompletableFuture.completedFuture(isPresent.getAsBoolean());
        });
        CompletableFuture<Long> version = asker.call(() -> clients.get("n2").submit(new Command.Drain("n1", true)));
        sim.run(Duration.ofMillis(20));
        sim.network().heal();
        return version;
    }

    @Test
    void aDistantNodeGetsItsChangeInAmongAStreamOfOthers() {
        sim.network().slowDown("n2", Duration.ofMillis(300));
        CompletableFuture<Long> distant = clients.get("n2").submit(new Command.Drain("n1", true));
        for (int i = 0; i < 100; i++) {
            clients.get("n1").submit(new Command.Drain("n0", false));
            sim.run(Duration.ofMillis(20));
        }

        assertThat(distant).isCompletedWithValueMatching(version -> version > 0);
    }

    @Test
    void aLeaderThatIsTooSlowForPollsStillTakesChanges() {
        sim.network().slowDown("n0", "n2", Duration.ofMillis(1700));
        sim.run(Duration.ofSeconds(15));
        assertThat(clients.get("n2").leader()).isEmpty();

        CompletableFuture<ClusterState> spread =
                clients.get("n2").submit(new Command.Drain("n1", true)).thenCompose(clients.get("n2")::spread);
        sim.run(Duration.ofSeconds(15));

        assertThat(spread)
                .isCompletedWithValueMatching(state -> state.nodes().get("n1").draining());
    }

    @Test
    void noChangePassesOneThatWaitsForAClock() {
        CompletableFuture<Boolean> slow = new CompletableFuture<>();
        peers.answer = slow;
        var _ = clients.get("n2").submit(new Command.Drain("n1", true));
        sim.run(Duration.ofMillis(300));
        peers.answer = CompletableFuture.completedFuture(true);
        CompletableFuture<Long> later = clients.get("n0").submit(new Command.Drain("n1", false));
        sim.run(Duration.ofMillis(300));
        slow.complete(true);
        sim.run(Duration.ofMinutes(1));

        assertThat(later).isCompleted();
        assertThat(replica.state().nodes().get("n1").draining()).isFalse();
    }

    @Test
    void aJumpOfTheClockFailsNoChangeThatMayYetBeTaken() {
        SimNode sender = sim.node("n2").orElseThrow();
        SimNode leader = sim.node("n0").orElseThrow();
        sim.network().slowDown("n2", Duration.ofSeconds(35));
        CompletableFuture<Boolean> whenAnswered = submit("n2", new Command.Drain("n1", true))
                .handle((_, _) -> replica.state().nodes().get("n1").draining());

        // Simulated timers ignore a jump. It is the same as a pause in which no time passes for the leader.
        sender.pause();
        leader.clock().runAt(0);
        sim.run(Duration.ofSeconds(30));
        leader.clock().runAt(1);
        sender.resume();
        sim.run(Duration.ofMinutes(1));

        assertThat(whenAnswered)
                .isCompletedWithValue(replica.state().nodes().get("n1").draining());
    }

    @Test
    void aNamedCutIsAtLeastAsOldAsItsEntryOnANodeThatHearsOfItLate() {
        var covered = new NamedCut.Covered(create(new UUID(0, 2)), List.of());
        var cut = new NamedCut("then", new UUID(0, 9), NamedCut.Status.MAKING, 0, 0, 0, List.of(covered));
        sim.network().isolate("n2", NODES);
        assertThat(submit("n1", new Command.ChangeCuts(new CutChange.Begin(cut))))
                .isCompleted();
        sim.run(Duration.ofSeconds(28));
        sim.network().heal();
        sim.run(Duration.ofSeconds(10));

        assertThat(clients.values())
                .allSatisfy(client -> assertThat(client.listedFor(cut).orElseThrow())
                        .isBetween(Duration.ofSeconds(40), Duration.ofSeconds(45)));
    }

    @ParameterizedTest(name = "on {0}")
    @ValueSource(strings = {"n0", "n1"})
    void aJumpOfTheClockEndsNoOtherNodesLease(String jumping) {
        SimNode node = sim.node(jumping).orElseThrow();
        sim.network().isolate("n2", NODES);
        long version = submit("n1", new Command.Drain("n1", true)).getNow(0L);
        CompletableFuture<Boolean> heldWhenSpread = clients.get("n1")
                .spreadToLeased(version)
                .thenApply(_ -> clients.get("n2").holdsLease());

        List<SimNode> others = NODES.stream()
                .filter(name -> !name.equals(jumping))
                .map(name -> sim.node(name).orElseThrow())
                .toList();
        node.pause();
        others.forEach(other -> other.clock().runAt(0));
        sim.run(Duration.ofSeconds(12));
        others.forEach(other -> other.clock().runAt(1));
        node.resume();
        sim.run(Duration.ofSeconds(30));

        assertThat(heldWhenSpread).isCompletedWithValue(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatStartsLaterLearnsTheAgeOfANamedCutButNotFromAnEarlierBuild(boolean isEarlier) {
        var covered = new NamedCut.Covered(create(new UUID(0, 2)), List.of());
        var cut = new NamedCut("then", new UUID(0, 9), NamedCut.Status.MAKING, 0, 0, 0, List.of(covered));
        submit("n1", new Command.ChangeCuts(new CutChange.Begin(cut)));
        sim.run(Duration.ofSeconds(35));
        SimNode voter = sim.node("n0").orElseThrow();
        NameInheritance.start(voter, voter, clients.get("n0"));
        if (isEarlier) {
            voter.serve(
                    NameInheritance.ASK_AGES,
                    (_, _) ->
                            CompletableFuture.completedFuture(new NameInheritance.Ages(Map.of(cut.pin(), 1L), false)));
        }

        SimNode node = sim.start("n3");
        var late = new MetadataClient(
                new NodeInfo("n3", "n3", "", "", "", true, false), node, node, () -> Optional.of(VOTERS));
        NameInheritance.start(node, node, late);
        late.start(_ -> true, () -> true, _ -> {});
        sim.run(Duration.ofSeconds(3));

        if (isEarlier) {
            assertThat(late.listedFor(cut)).isEmpty();
        } else {
            assertThat(late.listedFor(cut).orElseThrow()).isBetween(Duration.ofSeconds(40), Duration.ofSeconds(45));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"same boot", "another boot", "damaged", "earlier build"})
    void aRestartedNodeKeepsTheAgeOfANamedCutOnlyByTheClockOfItsBoot(String how, @TempDir Path folder)
            throws IOException {
        Path file = folder.resolve("sightings");
        KeptSightings.start(clients.get("n2"), file, 1, sim.node("n2").orElseThrow());
        var covered = new NamedCut.Covered(create(new UUID(0, 2)), List.of());
        var cut = new NamedCut("then", new UUID(0, 9), NamedCut.Status.MAKING, 0, 0, 0, List.of(covered));
        submit("n1", new Command.ChangeCuts(new CutChange.Begin(cut)));
        sim.run(Duration.ofSeconds(35));
        if (how.equals("damaged")) {
            Files.writeString(file, "boot-1 x y");
        } else if (how.equals("earlier build")) {
            Files.writeString(
                    file, "1 " + cut.pin() + " " + sim.node("n2").orElseThrow().nanoTime());
        }

        // A simulated start would draw another clock.
        SimNode node = sim.node("n2").orElseThrow();
        var next = new MetadataClient(
                new NodeInfo("n2", "n2", "", "", "", true, false), node, node, () -> Optional.of(VOTERS));
        KeptSightings.start(next, file, how.equals("another boot") ? 2 : 1, node);
        next.start(_ -> true, () -> true, _ -> {});
        sim.run(Duration.ofSeconds(3));

        if (how.equals("same boot")) {
            assertThat(next.listedFor(cut).orElseThrow()).isBetween(Duration.ofSeconds(40), Duration.ofSeconds(45));
        } else {
            assertThat(next.listedFor(cut)).isEmpty();
        }
    }

    @Test
    void aChangeWhoseAnswerWasLostIsNotAppliedAgainAfterThousandsOfOthers() {
        Duration usual = log.commitTime;
        log.commitTime = Duration.ofMillis(100);
        CompletableFuture<Long> resent = clients.get("n2").submit(new Command.Drain("n1", true));
        // By then it has its ticket, and the change is in the log.
        sim.run(Duration.ofMillis(50));
        sim.network().block("n0", "n2");
        log.commitTime = usual;
        sim.run(Duration.ofSeconds(2));
        assertThat(resent).isNotDone();
        assertThat(replica.state().nodes().get("n1").draining()).isTrue();
        for (int i = 0; i < 5000; i++) {
            clients.get("n0").submit(new Command.Drain("n1", false));
        }
        sim.run(Duration.ofMillis(500));
        assertThat(replica.state().nodes().get("n1").draining()).isFalse();

        sim.network().heal();
        sim.run(MetadataClient.CHANGE_PATIENCE);

        assertThat(resent).isDone();
        assertThat(replica.state().nodes().get("n1").draining()).isFalse();
    }

    @Test
    void aChangeIsNotSentOnceItsClientHasGone() {
        AtomicBoolean isPresent = new AtomicBoolean(true);
        ClientPresence asker = new ClientPresence(() -> CompletableFuture.completedFuture(isPresent.get()));
        assertThat(asker.call(() -> submit("n2", new Command.Drain("n1", true))))
                .isCompleted();
        sim.network().slowDown("n2", Duration.ofSeconds(8));
        CompletableFuture<Long> abandoned = asker.call(() -> submit("n2", new Command.Drain("n1", false)));

        isPresent.set(false);
        sim.network().heal();
        sim.run(MetadataClient.CHANGE_PATIENCE);

        assertThat(abandoned).isCompletedExceptionally();
        assertThat(replica.state().nodes().get("n1").draining()).isTrue();
    }

    @Test
    void aChangeThatHasFailedInTheLogIsDecidedBeforeAnyLaterLook() {
        log.commitTime = MetadataClient.CHANGE_PATIENCE.plusSeconds(5);
        CompletableFuture<Long> failed = submit("n2", new Command.Drain("n1", true));
        sim.run(MetadataClient.CHANGE_PATIENCE);
        assertThat(failed).isCompletedExceptionally();

        CompletableFuture<ClusterState> seen = clients.get("n1").syncPatiently();
        sim.run(Duration.ofSeconds(10));

        assertThat(seen)
                .isCompletedWithValueMatching(state -> state.nodes().get("n1").draining());
    }

    @Test
    void aNodeKnowsTheLastStateThatMayHaveChangedTheUsers() {
        sim.network().isolate("n2", NODES);
        submit("n1", putUser("ana"));
        long deleted =
                submit("n1", new Command.DeleteUser("ana", Optional.empty())).getNow(0L);
        assertThat(clients.get("n1").lastRevocation()).isPositive().isEqualTo(deleted);
        long added = submit("n1", putUser("ana")).getNow(0L);
        sim.network().heal();
        sim.run(Duration.ofSeconds(10));

        assertThat(clients.get("n1").lastRevocation()).isEqualTo(added);
        assertThat(clients.get("n2").lastRevocation()).isGreaterThan(deleted);
    }

    @Test
    void aNodeThatMissedAUsersWholeLifeKnowsThatOneMayHaveGone() {
        sim.network().isolate("n2", NODES);
        submit("n1", putUser("ana"));
        long deleted =
                submit("n1", new Command.DeleteUser("ana", Optional.empty())).getNow(0L);
        assertThat(clients.get("n2").lastRevocation()).isLessThan(deleted);
        sim.network().heal();
        sim.run(Duration.ofSeconds(10));

        assertThat(clients.get("n2").lastRevocation()).isGreaterThanOrEqualTo(deleted);
    }

    private static Command putUser(String name) {
        return new Command.PutUser(name, Optional.of("hash"), Optional.of(Rights.NONE), Optional.empty());
    }

    private IndexInfo create(UUID uuid) {
        var group = new GroupInfo(new UUID(1, 1), 0, 1, List.of("n1"), List.of("n1"));
        var index = new IndexInfo("i", uuid, 0, true, new IndexSettings(1, 0, 1), Mapping.EMPTY, List.of(group));
        submit("n0", new Command.CreateIndex(index));
        return index;
    }

    private GroupInfo group() {
        return replica.state().requireIndex("i").groups().getFirst();
    }

    private CompletableFuture<Long> submit(String node, Command command) {
        CompletableFuture<Long> version = clients.get(node).submit(command);
        sim.run(Duration.ofSeconds(2));
        return version;
    }
}
