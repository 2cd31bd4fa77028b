package io.cutline.net.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.data.Mapping;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Transport;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.metadata.NodeInfo;
import io.cutline.metadata.OtherClocks;
import io.cutline.net.transport.ClockReading;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node a among peers. To a, a stop of its clock is a jump of all the others. */
class SecondClockTest {
    private static final Duration STOP = Duration.ofSeconds(12);
    private static final Duration MOMENT = Duration.ofMillis(15);
    private static final Duration GRACE = Duration.ofMillis(300);
    private static final Duration PATIENCE = Duration.ofSeconds(4);
    private static final Rpc<Rpc.Empty, Rpc.Empty> TASK =
            Rpc.of("task", Rpc.Lane.QUERY, Rpc.Empty.class, Rpc.Empty.class);

    private final Simulation sim = new Simulation(1);
    private final SimNode a = sim.start("a");
    private final List<SimNode> processes = new ArrayList<>();
    private final Map<String, NodeInfo> nodes = new TreeMap<>();
    private final List<String> voters = new ArrayList<>();
    private final Transport transport = new Stamping();
    private Duration wallStep = Duration.ZERO;
    private Duration timeOfALook = Duration.ZERO;
    private int probes;
    private final SecondClock clock = new SecondClock(
            new PeerHealth(transport, a),
            a,
            () -> Instant.EPOCH.plusNanos(a.nanoTime()).plus(wallStep),
            this::lookAtTheState);

    private final class Stamping implements Transport {
        @Override
        public String self() {
            return "a";
        }

        @Override
        public <Q, R> CompletableFuture<R> call(String node, Rpc<Q, R> rpc, Q request, Duration timeout) {
            probes += rpc.equals(Peer.PROBE) ? 1 : 0;
            long sentNanos = a.nanoTime();
            return a.call(node, rpc, request, timeout).thenApply(reply -> {
                SimNode peer = node(node);
                clock.hear(new ClockReading(node, processes.indexOf(peer), rpc, sentNanos, peer.nanoTime()));
                return reply;
            });
        }

        @Override
        public <Q, R> void serve(Rpc<Q, R> rpc, Handler<Q, R> handler) {
            a.serve(rpc, handler);
        }
    }

    @BeforeEach
    void meetPeers() {
        start("b", "c");
        call("b", "c");
    }

    private void start(String... names) {
        for (String name : names) {
            SimNode node = sim.start(name);
            var _ = new PeerHealth(node, node);
            node.serve(TASK, (_, empty) -> CompletableFuture.completedFuture(empty));
            processes.add(node);
            nodes.put(name, new NodeInfo(name, "", "", "", "", true, false));
        }
    }

    private SimNode node(String name) {
        return sim.node(name).orElseThrow();
    }

    private void call(String... names) {
        for (int round = 0; round < 2; round++) {
            Stream.of(names).forEach(name -> transport.call(name, TASK, Rpc.Empty.INSTANCE, PATIENCE));
            sim.run(MOMENT);
        }
    }

    private void stopOwnClock() {
        processes.forEach(peer -> peer.clock().jump(STOP));
    }

    private CompletableFuture<Boolean> checkWithin(Duration time) {
        CompletableFuture<Boolean> outcome = clock.check().outcome(PATIENCE);
        sim.run(time);
        return outcome;
    }

    private Duration lostSince(long nanos) {
        return Duration.ofNanos(clock.lostNanosSince(nanos));
    }

    @Test
    void aStopCountsOnceAndOnlyAgainstWhatCameBefore() {
        long before = a.nanoTime();
        stopOwnClock();
        assertThat(checkWithin(MOMENT)).isCompletedWithValue(false);
        long after = a.nanoTime();
        call("b", "c");
        assertThat(lostSince(before)).isBetween(STOP, STOP.plus(MOMENT));
        assertThat(lostSince(after)).isZero();
        assertThat(checkWithin(MOMENT)).isCompletedWithValue(true);
    }

    @Test
    void aLeadersTimeMakesUpForEachStepHoweverManyYearsCameBefore() {
        for (int i = 0; i < 100; i++) {
            long before = clock.withLosses(0);
            wallStep = wallStep.plus(i < 3 ? Duration.ofDays(400) : STOP);
            assertThat(Duration.ofNanos(clock.withLosses(0) - before)).isGreaterThanOrEqualTo(STOP);
        }
    }

    @Test
    void aLeaderProbesOnlyIfItsQuorumHasShownNoClock() {
        long came = a.nanoTime();
        call("b");
        assertThat(clock.vouchForLeader(came, CompletableFuture.completedFuture(true)))
                .isCompletedWithValue(true);
        assertThat(probes).isZero();

        stopOwnClock();
        var lost = clock.vouchForLeader(a.nanoTime(), CompletableFuture.completedFuture(true))
                .thenApply(_ -> lostSince(came));
        sim.run(MOMENT);
        assertThat(lost.getNow(Duration.ZERO)).isGreaterThanOrEqualTo(STOP);
    }

    @Test
    void aLeaderThatReachesNobodyGoesOnOnlyIfItIsItsOwnQuorum() {
        sim.network().isolate("a", List.of("b", "c"));
        for (boolean confirmed : List.of(false, true, false)) {
            var vouched = clock.vouchForLeader(a.nanoTime(), CompletableFuture.completedFuture(confirmed));
            sim.run(Duration.ofSeconds(5));
            assertThat(vouched).isCompletedWithValue(confirmed);
        }
    }

    @Test
    void manyShortStopsAddUp() {
        long before = a.nanoTime();
        for (int i = 0; i < 1000; i++) {
            processes.forEach(peer -> peer.clock().jump(Duration.ofMillis(3)));
            call("b", "c");
        }
        assertThat(lostSince(before)).isGreaterThan(Duration.ofMillis(2980));
    }

    @Test
    void onlyAForwardStepOfTheWallClockCounts() {
        sim.run(MOMENT);
        long before = a.nanoTime();
        wallStep = Duration.ofDays(-1);
        assertThat(lostSince(before)).isZero();
        wallStep = wallStep.plus(STOP);
        assertThat(lostSince(before)).isCloseTo(STOP, MOMENT);
    }

    @Test
    void oneSilentPeerIsNotWaitedForAndWithAllSilentTheCheckFails() {
        node("c").pause();
        assertThat(checkWithin(MOMENT)).isCompletedWithValue(true);
        node("c").resume();
        node("b").pause();
        assertThat(checkWithin(MOMENT)).isCompletedWithValue(true);
        node("c").pause();
        assertThat(checkWithin(PATIENCE.plusSeconds(1))).isCompletedExceptionally();
        assertThat(clock.areOutOfReach()).isTrue();
        node("b").resume();
        assertThat(checkWithin(Duration.ofMillis(100))).isCompletedWithValue(true);
        assertThat(clock.areOutOfReach()).isFalse();
    }

    @Test
    void peersThatAllRestartedCannotVouchForTheTimeBefore() {
        long before = a.nanoTime();
        processes.forEach(SimNode::crash);
        start("b", "c");
        assertThat(checkWithin(Duration.ofSeconds(1))).isCompletedWithValue(false);
        assertThat(lostSince(before)).isGreaterThan(Duration.ofMinutes(10));
        assertThat(checkWithin(MOMENT)).isCompletedWithValue(true);
    }

    @Test
    void peersThatRestartInTurnHandOver() {
        long before = a.nanoTime();
        for (String name : List.of("b", "c")) {
            node(name).crash();
            start(name);
            call("b", "c");
        }
        assertThat(checkWithin(MOMENT)).isCompletedWithValue(true);
        assertThat(lostSince(before)).isZero();
    }

    @Test
    void checksShareTheirProbes() {
        List<CompletableFuture<Boolean>> outcomes = Stream.generate(() -> checkWithin(Duration.ofNanos(100)))
                .limit(100)
                .toList();
        sim.run(MOMENT);
        assertThat(outcomes).allSatisfy(outcome -> assertThat(outcome).isCompletedWithValue(true));
        assertThat(probes).isEqualTo(2);
    }

    /** As they are when all are short of CPU, which each probe makes worse. */
    @Test
    void peersThatAreAllLateGetFewProbes() {
        processes.forEach(peer -> sim.network().slowDown(peer.self(), Duration.ofMillis(300)));

        assertThat(checkWithin(Duration.ofMillis(320))).isCompletedWithValue(true);
        assertThat(probes).isLessThan(25);
    }

    @Test
    void queriesThatGetRepliesSendNoProbesAfterTheFirst() {
        for (int i = 0; i < 100; i++) {
            OtherClocks.Check check = clock.check();
            call("b");
            assertThat(check.outcome(PATIENCE)).isCompletedWithValue(true);
        }
        assertThat(probes).isEqualTo(1);
    }

    @Test
    void aClusterOfOneAsksNobody() {
        nodes.clear();
        assertThat(clock.check().outcome(PATIENCE)).isCompletedWithValue(true);
        assertThat(probes).isZero();
    }

    /** Node b is near, and on the same host. */
    private void growToFourNodes() {
        start("d");
        Stream.of("c", "d").forEach(far -> sim.network().slowDown("a", far, Duration.ofMillis(3)));
        call("b", "c", "d");
        assertThat(checkWithin(MOMENT)).isCompletedWithValue(true);
    }

    @Test
    void amongFourNodesANeighbourThatStoodStillTooDoesNotVouchAlone() {
        growToFourNodes();
        long before = a.nanoTime();
        Stream.of("c", "d").forEach(far -> node(far).clock().jump(STOP));

        assertThat(checkWithin(MOMENT.multipliedBy(2))).isCompletedWithValue(false);
        assertThat(lostSince(before)).isBetween(STOP, STOP.plus(MOMENT));
        assertThat(checkWithin(MOMENT)).isCompletedWithValue(true);
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "c", "d"})
    void amongFourNodesASilentPeerIsWaitedForOnce(String silent) {
        growToFourNodes();
        node(silent).pause();
        assertThat(checkWithin(MOMENT.multipliedBy(2))).isCompletedWithValue(true);

        probes = 0;
        assertThat(checkWithin(Duration.ofMillis(4).plusNanos(900_000))).isCompletedWithValue(true);
        assertThat(probes).isEqualTo(2);
    }

    @Test
    void amongFourNodesAQueryThatGetsOneReplyProbesOneOtherPeer() {
        growToFourNodes();
        sim.run(Duration.ofSeconds(1));
        for (int i = 0; i < 110; i++) {
            probes = i == 10 ? 0 : probes;
            OtherClocks.Check check = clock.check();
            call("b");
            assertThat(check.outcome(PATIENCE)).isCompletedWithValue(true);
        }
        assertThat(probes).isEqualTo(100);

        Stream.of("c", "d").forEach(far -> node(far).clock().jump(STOP));
        OtherClocks.Check check = clock.check();
        call("b");
        CompletableFuture<Boolean> outcome = check.outcome(PATIENCE);
        sim.run(MOMENT.multipliedBy(2));
        assertThat(outcome).isCompletedWithValue(false);
    }

    @Test
    void amongFourNodesOnePeerWillDoIfNoOtherAnswers() {
        growToFourNodes();
        Stream.of("c", "d").forEach(far -> node(far).pause());

        assertThat(checkWithin(Duration.ofMillis(600))).isCompletedWithValue(true);
    }

    /** Nodes a to {@code count}, of which the last five vote. The first {@code guests} share a host, and the others are given. */
    private List<String> growAroundAHost(int count, int guests) {
        List<String> all = IntStream.range(0, count)
                .mapToObj(n -> Character.toString('a' + n))
                .toList();
        start(all.subList(3, count).toArray(String[]::new));
        nodes.put("a", new NodeInfo("a", "", "", "", "", true, false));
        voters.addAll(all.subList(count - 5, count));
        List<String> others = all.subList(guests, count);
        others.forEach(far -> sim.network().slowDown("a", far, Duration.ofMillis(3)));
        call(all.subList(1, count).toArray(String[]::new));
        assertThat(checkWithin(MOMENT.multipliedBy(2))).isCompletedWithValue(true);
        return others;
    }

    @ParameterizedTest
    @CsvSource({
        "5, 2, 150, write",
        "5, 2, 700, write",
        "5, 2, 2500, write",
        "7, 3, 700, write",
        "20, 4, 700, write",
        "26, 2, 150, write",
        "5, 2, 3500, alias",
        "5, 2, 3500, query",
        "5, 2, 700, login",
        "7, 3, 150, login",
        "20, 4, 700, login",
        "5, 2, 700, query",
        "7, 3, 150, query"
    })
    void aLeaseDecidesNothingOnTheWordOfGuestsOfOneHost(int count, int guests, int millisAway, String kind) {
        long before = a.nanoTime();
        for (String far : growAroundAHost(count, guests)) {
            node(far).clock().jump(STOP);
            sim.network().slowDown("a", far, Duration.ofMillis(millisAway));
        }

        CompletableFuture<?> checked = switch (kind) {
            case "write" -> clock.catchUpWith(a.nanoTime(), true);
            case "alias" -> clock.vouchForNames();
            case "login" -> clock.catchUp();
            default -> clock.check().outcome(PATIENCE);
        };
        CompletableFuture<Duration> lost = checked.thenApply(_ -> lostSince(before));
        sim.run(PATIENCE);

        assertThat(lost.getNow(Duration.ZERO)).isGreaterThanOrEqualTo(STOP);
        if (kind.equals("query")) {
            assertThat(checked.join()).as("the query begins again").isEqualTo(false);
        }
    }

    @Test
    void aSilentVoterHoldsUpNoWrite() {
        for (String silent : growAroundAHost(7, 1)) {
            node(silent).pause();
            CompletableFuture<?> checked = clock.catchUpWith(a.nanoTime(), true);
            sim.run(MOMENT.multipliedBy(2));
            assertThat(checked).isCompleted();
            node(silent).resume();
        }
    }

    @Test
    void distantVotersAreWaitedForOnce() {
        growAroundAHost(5, 2).forEach(far -> sim.network().slowDown("a", far, Duration.ofMillis(2800)));
        for (Duration wait : List.of(PATIENCE, MOMENT, PATIENCE, MOMENT)) {
            CompletableFuture<?> checked = clock.catchUpWith(a.nanoTime(), true);
            sim.run(wait);
            assertThat(checked).isCompleted();
        }
    }

    @Test
    void aSilentMajorityIsWaitedForOnceUntilItIsBack() {
        List<String> others = growAroundAHost(5, 2);
        others.forEach(far -> node(far).pause());
        for (Duration wait : List.of(PATIENCE, GRACE, GRACE)) {
            CompletableFuture<?> checked = clock.catchUpWith(a.nanoTime(), true);
            sim.run(wait);
            assertThat(checked).isCompleted();
        }

        others.forEach(far -> node(far).resume());
        sim.run(PATIENCE);
        long before = a.nanoTime();
        others.forEach(far -> node(far).clock().jump(STOP));
        CompletableFuture<Duration> lost = clock.catchUpWith(before, true).thenApply(_ -> lostSince(before));
        sim.run(PATIENCE);
        assertThat(lost.getNow(Duration.ZERO)).isGreaterThanOrEqualTo(STOP);
    }

    /** Checks as for a write of an only replica, and gives what had been found lost by then. */
    private Duration lostBeforeAWrite(long sinceNanos, Duration wait) {
        CompletableFuture<Duration> lost =
                clock.catchUpWith(a.nanoTime(), false).thenApply(_ -> lostSince(sinceNanos));
        sim.run(wait);
        assertThat(lost).isCompleted();
        return lost.join();
    }

    @Test
    void withTooFewVotersNoQueryAndNoAliasGoesOnEvenAfterAWriteHas() {
        growAroundAHost(5, 2).forEach(far -> node(far).pause());
        assertThat(lostBeforeAWrite(a.nanoTime(), PATIENCE)).isZero();

        List<CompletableFuture<?>> checks =
                List.of(clock.vouchForNames(), clock.check().outcome(PATIENCE));
        sim.run(PATIENCE.plusSeconds(1));

        assertThat(checks)
                .allSatisfy(check ->
                        assertThat(check.exceptionNow()).hasMessageContaining("too few of the metadata's voters"));
    }

    /** As on a node that reaches the metadata only through a relay. */
    @Test
    void aNewLeaseStandsInForTheVoters() {
        growAroundAHost(5, 2).forEach(far -> sim.network().block("a", far));
        sim.run(PATIENCE);
        clock.noteRenewal(a.nanoTime() - 1);
        CompletableFuture<Boolean> outcome = checkWithin(Duration.ofSeconds(1));
        assertThat(outcome).isNotDone();

        clock.noteRenewal(a.nanoTime());
        assertThat(outcome).isCompletedWithValue(true);
    }

    @Test
    void withoutTheVotersEveryPeerInReachMustVouch() {
        growAroundAHost(8, 2);
        voters.forEach(voter -> node(voter).pause());
        long before = a.nanoTime();
        assertThat(lostBeforeAWrite(before, PATIENCE)).isZero();

        sim.network().slowDown("a", "c", Duration.ofMillis(700));
        node("c").clock().jump(STOP);

        assertThat(lostBeforeAWrite(before, PATIENCE)).isGreaterThanOrEqualTo(STOP);
    }

    @Test
    void votersThatWereSilentBeforeTheStopAreAskedAllTheSame() {
        List<String> others = growAroundAHost(5, 2);
        others.forEach(far -> sim.network().block("a", far));
        long before = a.nanoTime();
        assertThat(lostBeforeAWrite(before, PATIENCE)).isZero();

        sim.network().heal();
        others.forEach(far -> sim.network().slowDown("a", far, Duration.ofMillis(100)));
        others.forEach(far -> node(far).clock().jump(STOP));

        assertThat(lostBeforeAWrite(before, PATIENCE)).isGreaterThanOrEqualTo(STOP);
    }

    @Test
    void anOnlyReplicaWaitsForVotersThatWereSlowBeforeTheStop() {
        List<String> others = growAroundAHost(5, 2);
        others.forEach(far -> sim.network().slowDown("a", far, Duration.ofMillis(4500)));
        long before = a.nanoTime();
        assertThat(lostBeforeAWrite(before, PATIENCE.multipliedBy(2))).isZero();

        others.forEach(far -> node(far).clock().jump(STOP.multipliedBy(2)));

        assertThat(lostBeforeAWrite(before, PATIENCE.multipliedBy(2))).isGreaterThanOrEqualTo(STOP);
    }

    @Test
    void votersWhoseClocksHaveBegunAgainVouchOnlyForALaterLease() {
        List<String> others = growAroundAHost(5, 2);
        long before = a.nanoTime();
        others.forEach(far -> node(far).crash());
        start(others.toArray(String[]::new));
        assertThat(checkWithin(PATIENCE.plusSeconds(1))).isCompletedExceptionally();

        long renewed = a.nanoTime();
        clock.noteRenewal(renewed);
        sim.run(MOMENT);

        assertThat(checkWithin(GRACE)).isCompletedWithValue(true);
        assertThat(clock.isAllKnownSince(before)).isFalse();
        assertThat(lostSince(before)).isGreaterThan(Duration.ofMinutes(10));
        assertThat(lostSince(renewed)).isLessThan(MOMENT);
    }

    @Test
    void votersThatRestartInTurnHandOver() {
        List<String> others = growAroundAHost(7, 1);
        long before = a.nanoTime();
        for (String voter : voters) {
            node(voter).crash();
            start(voter);
            sim.run(Duration.ofSeconds(2));
            clock.noteRenewal(a.nanoTime());
        }
        node(others.getLast()).pause();

        assertThat(checkWithin(GRACE)).isCompletedWithValue(true);
        assertThat(lostSince(before)).isZero();
    }

    /** A request that has waited for them on its sender must not wait as long again on its leader. */
    @Test
    void votersAreFoundSilentWhileNobodyWaits() {
        growAroundAHost(5, 2).forEach(far -> node(far).pause());
        sim.run(OtherClocks.CATCH_UP_PATIENCE);

        assertThat(lostBeforeAWrite(a.nanoTime(), Duration.ofSeconds(1))).isZero();
    }

    @Test
    void aPeerWhoseClockRunsFastDoesNotDrownTheVoters() {
        growAroundAHost(7, 2).forEach(far -> sim.network().slowDown("a", far, Duration.ofMillis(100)));
        node("b").clock().runAt(3);
        a.repeat(Duration.ofMillis(10), () -> transport.call("b", TASK, Rpc.Empty.INSTANCE, PATIENCE));
        sim.run(GRACE);

        CompletableFuture<?> checked = clock.vouchForNames();
        sim.run(GRACE);

        assertThat(checked).isCompleted();
    }

    @Test
    void amongManyNodesRepliesShareTheirProbesOfTheVoters() {
        growAroundAHost(26, 26);
        probes = 0;
        List<CompletableFuture<?>> replies = new ArrayList<>();
        for (int millis = 0; millis < 1000; millis++) {
            replies.add(clock.catchUpWith(a.nanoTime(), true));
            sim.run(Duration.ofMillis(1));
        }
        sim.run(MOMENT);

        assertThat(replies).allMatch(CompletableFuture::isDone);
        assertThat(probes).as("three voters and the nearest peer in each round").isLessThan(4 * 4000 / 26 + 20);
    }

    /** Promise 8 makes it go on, and until they answer it sees just what it would if they were cut off. */
    @Test
    void expectedToFailAWriteWaitsForVotersThatHaveTurnedSlowDuringTheStop() {
        long before = a.nanoTime();
        for (String far : growAroundAHost(5, 2)) {
            node(far).clock().jump(STOP);
            sim.network().slowDown("a", far, Duration.ofMillis(4500));
        }

        assertThat(lostBeforeAWrite(before, PATIENCE)).isZero();
    }

    /** Each look at the state takes a while here, as on a busy machine. */
    @Test
    void noWaiterIsLostWhoseGraceEndsWhileItIsTested() {
        growAroundAHost(5, 2).forEach(far -> node(far).pause());
        sim.run(PATIENCE);
        timeOfALook = Duration.ofNanos(20_000);
        List<CompletableFuture<?>> replies = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            replies.add(clock.catchUpWith(a.nanoTime(), true));
            sim.run(Duration.ofMillis(7));
        }
        sim.run(PATIENCE);

        assertThat(replies).allMatch(CompletableFuture::isDone);
    }

    private ClusterState lookAtTheState() {
        a.clock().jump(timeOfALook);
        return new ClusterState(1, nodes, Map.of(), GroupInfo.unstarted(new UUID(0, 0), 0, 0, voters));
    }

    private static List<IndexInfo> indexOn(String... members) {
        GroupInfo group = new GroupInfo(new UUID(0, 1), 0, 1, List.of(members), List.of(members));
        return List.of(
                new IndexInfo("i", new UUID(0, 2), 0, true, new IndexSettings(1, 2, 1), Mapping.EMPTY, List.of(group)));
    }

    /** Nodes a to c share a host and are the voters. The index is on a and on two of the others. */
    private List<IndexInfo> growBesideSuspendedVoters(int millisAway) {
        List<String> others = growAroundAHost(7, 3);
        voters.clear();
        voters.addAll(List.of("a", "b", "c"));
        others.forEach(far -> sim.network().slowDown("a", far, Duration.ofMillis(millisAway)));
        return indexOn("a", "d", "e");
    }

    /** The loss is shown by a replica that is asked for it, or by another node while the query runs. */
    @ParameterizedTest
    @CsvSource({"30, false", "700, false", "30, true"})
    void votersThatStoodStillDoNotVouchForTheAgeOfACut(int millisAway, boolean isShownByAnother) {
        List<IndexInfo> read = growBesideSuspendedVoters(millisAway);
        Stream.of("d", "e", "f", "g").forEach(far -> node(far).clock().jump(STOP));

        OtherClocks.Check check = clock.check(read);
        if (isShownByAnother) {
            call("b", "c");
            call("f");
            call("b", "c");
        }
        CompletableFuture<Boolean> outcome = check.outcome(PATIENCE);
        sim.run(PATIENCE);
        assertThat(outcome).isCompletedWithValue(false);

        outcome = clock.check(read).outcome(PATIENCE);
        sim.run(PATIENCE);
        assertThat(outcome).isCompletedWithValue(true);
    }

    @Test
    void oneSilentReplicaHoldsUpNoQueryAndMostOfThemOnlyOnce() {
        List<IndexInfo> read = growBesideSuspendedVoters(1);
        for (String silent : List.of("d", "e")) {
            node(silent).pause();
            CompletableFuture<Boolean> outcome = clock.check(read).outcome(PATIENCE);
            sim.run(MOMENT);
            assertThat(outcome).isCompletedWithValue(true);
            node(silent).resume();
            sim.run(MOMENT);
        }
        Stream.of("d", "e").forEach(silent -> node(silent).pause());
        for (Duration wait : List.of(PATIENCE, MOMENT)) {
            CompletableFuture<Boolean> outcome = clock.check(read).outcome(PATIENCE);
            sim.run(wait);
            assertThat(outcome).isCompletedWithValue(true);
        }
    }

    @Test
    void aLongQueryEndsBesideANodeWhoseClockRunsFast() {
        List<IndexInfo> read = growBesideSuspendedVoters(1);
        node("f").clock().runAt(3);
        int attempts = 0;
        for (boolean wasRight = false; !wasRight && attempts < 10; attempts++) {
            OtherClocks.Check check = clock.check(read);
            sim.run(Duration.ofSeconds(2));
            CompletableFuture<Boolean> outcome = check.outcome(PATIENCE);
            sim.run(MOMENT);
            wasRight = outcome.join();
        }
        assertThat(attempts).isLessThan(3);
    }
}
