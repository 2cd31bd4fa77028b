package io.cutline.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutline.cluster.data.LocalShards;
import io.cutline.core.data.Mapping;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.History;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.shard.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Short stories of what a query is given, in simulated time. Index a is led by n2 and n3, index b by n4, and cuts by n0. */
class CutServiceTest {
    private final CutWorld world = new CutWorld(1, CutWorld.Bug.NONE, CutWorld.Shape.FLAT);

    @BeforeEach
    void settle() {
        world.sim.run(Duration.ofSeconds(2));
    }

    private CutLease acquire(Cuts.Wanted wanted, Duration within) {
        CompletableFuture<CutLease> lease = world.cuts("n1").acquire(wanted);
        assertThat(world.sim.runUntil(lease::isDone, within))
                .as("answered in time")
                .isTrue();
        return lease.join();
    }

    @Test
    void idleIndicesStayFresh() {
        for (int i = 0; i < 100; i++) {
            world.sim.run(Duration.ofMillis(333));
            assertThat(acquire(world.wanted(false, "a", "b"), Duration.ZERO).ageMillis())
                    .isLessThan(400);
        }
    }

    @Test
    void aNewIndexHoldsUpNoCutWhileItHasNoLeader() {
        List<String> nodes = List.of("n2", "n3", "n4");
        var groups = List.of(new GroupInfo(new UUID(7, 0), 0, 1, nodes, nodes));
        world.state = world.state.withIndex(
                new IndexInfo("new", new UUID(7, 7), 0, true, new IndexSettings(1, 2, 100), Mapping.EMPTY, groups));
        for (int i = 0; i < 40; i++) {
            world.sim.run(Duration.ofMillis(100));
            assertThat(acquire(world.wanted(false, "a", "b"), Duration.ZERO).ageMillis())
                    .isLessThan(400);
        }
    }

    @Test
    void minCutWaitsForThatCut() {
        Cuts.Wanted any = world.wanted(false, "a");
        long ahead = acquire(any, Duration.ZERO).cut().id() + 5;
        assertThat(acquire(new Cuts.Wanted(any.indices(), ahead, false, any.maxStaleness()), Duration.ofSeconds(1))
                        .cut()
                        .id())
                .isEqualTo(ahead);
    }

    @Test
    void aWriteIsVisibleOnlyOnceANodeThatIsLateWithItsCutsHasItToo() {
        Cuts.Wanted any = world.wanted(false, "a");
        world.sim.network().block("n0", "n1");
        world.sim.after(Duration.ofMillis(900), world.sim.network()::heal);
        CompletableFuture<CutLease> needed = world.cuts("n2").acquire(world.wanted(true, "a"));
        CompletableFuture<Boolean> visible = world.cuts("n2").awaitVisible(any.indices());
        world.sim.runUntil(visible::isDone, Duration.ofSeconds(2));
        assertThat(visible).isCompletedWithValue(true);
        assertThat(world.cuts("n1").acquire(any).resultNow().cut().id())
                .isGreaterThanOrEqualTo(needed.resultNow().cut().id());
    }

    @Test
    void aJoinWithAnIndexThatCutsLeaveOutTakesNoCutFromBeforeARefresh() {
        world.node("n4").crash();
        world.sim.run(Duration.ofSeconds(10));
        assertThat(acquire(world.wanted(false, "a", "b"), Duration.ZERO).ageMillis())
                .isGreaterThan(9000);
        var nodes = new TreeMap<>(world.state.nodes());
        nodes.put("n4", nodes.get("n4").asDown());
        world.state = world.state.withNodes(nodes);

        CompletableFuture<Boolean> visible =
                world.cuts("n2").awaitVisible(world.wanted(false, "a").indices());
        world.sim.runUntil(visible::isDone, Duration.ofSeconds(5));

        assertThat(visible).isCompletedWithValue(true);
        assertThatThrownBy(() -> acquire(world.wanted(false, "a", "b"), Duration.ofSeconds(13)))
                .hasMessageContaining("index [a] has been refreshed since");
        assertThat(acquire(world.wanted(false, "b"), Duration.ZERO).cut().covers(world.state.requireIndex("a")))
                .as("what a transaction holds")
                .isFalse();
        assertThat(acquire(world.wanted(false, "a"), Duration.ZERO).ageMillis()).isLessThan(400);
    }

    @Test
    void aLostShardAgesItsOwnIndexAndThenFailsItByName() {
        world.node("n4").crash();
        assertThat(acquire(world.wanted(true, "a"), Duration.ofSeconds(4)).cut().indices())
                .hasSize(1);
        world.sim.run(Duration.ofSeconds(10));
        assertThat(acquire(world.wanted(false, "a"), Duration.ZERO).ageMillis()).isLessThan(400);
        assertThat(acquire(world.wanted(false, "a", "b"), Duration.ZERO).ageMillis())
                .isGreaterThan(10_000);
        world.sim.run(Duration.ofSeconds(20));
        assertThatThrownBy(() -> acquire(world.wanted(false, "a", "b"), Duration.ofSeconds(2)))
                .hasMessageContaining("cutline.max_staleness")
                .hasMessageEndingWith("shards b[0]");
        assertThat(world.cuts("n1").standingOf(world.state.requireIndex("a")).trouble())
                .isEmpty();
        Cuts.Standing stale = world.cuts("n1").standingOf(world.state.requireIndex("b"));
        assertThat(stale.newest().orElseThrow().millis()).isGreaterThan(30_000);
        assertThat(stale.trouble()).contains("no leader vouches for shards b[0]");
    }

    @Test
    void aQueryWaitsForANewIndexWhoseNodesAreUpAndSlowToElect() {
        CutWorld young = new CutWorld(1, CutWorld.Bug.NONE, CutWorld.Shape.FLAT);
        young.declining.add(young.groups.getFirst().id());
        young.sim.after(Duration.ofSeconds(8), young.declining::clear);
        // As long as a write waits to be visible.
        young.sim.run(Duration.ofSeconds(5));
        CompletableFuture<CutLease> lease = young.cuts("n1").acquire(young.wanted(true, "a"));
        young.sim.runUntil(lease::isDone, Duration.ofSeconds(5));
        assertThat(lease).isCompleted();
    }

    @Test
    void anIndexWhoseGroupsAreHeardOnlyByTurnsHoldsUpNoOther() {
        for (int second = 0; second < 40; second++) {
            world.declining.clear();
            world.declining.add(world.groups.get(second % 2).id());
            world.sim.run(Duration.ofSeconds(1));
            assertThat(acquire(world.wanted(false, "b"), Duration.ZERO).ageMillis())
                    .isLessThan(4000);
        }
    }

    /** A round lasts 4 s, and is asked a fifth of a second after its instant. */
    @ParameterizedTest
    @ValueSource(ints = {3600, 3650, 3700, 3750})
    void anIndexWhoseGroupAnswersAtTheLastMomentStaysInTheCuts(int delayMillis) {
        world.answerDelays.put(world.groups.getFirst().id(), Duration.ofMillis(delayMillis));
        world.sim.run(Duration.ofSeconds(20));
        assertThat(SlowNodeTest.oldestCut(world, world.nodes, Duration.ofSeconds(20)))
                .isLessThan(Duration.ofMillis(4200));
    }

    @Test
    void anIndexWhoseGroupAnswersJustWithinARoundStaysInTheCuts() {
        world.answerDelays.put(world.groups.getFirst().id(), Duration.ofMillis(3500));
        world.sim.run(Duration.ofSeconds(40));
        assertThat(acquire(world.wanted(false, "a", "b"), Duration.ZERO).ageMillis())
                .isLessThan(4000);
    }

    @Test
    void aNodeThatWasCutOffWaitsBrieflyForAFreshCut() {
        world.sim.network().isolate("n1", world.nodes);
        world.sim.run(Duration.ofSeconds(3));
        assertThat(acquire(world.wanted(false, "a"), Duration.ZERO).ageMillis()).isGreaterThan(3000);
        world.sim.run(Duration.ofSeconds(3));
        assertThat(acquire(world.wanted(false, "a"), Duration.ofMillis(2100)).ageMillis())
                .isGreaterThan(8000);
        world.sim.network().heal();
        assertThat(acquire(world.wanted(false, "a"), Duration.ofSeconds(1)).ageMillis())
                .isLessThan(1000);
    }

    @Test
    void aCutThatPassesMaxStalenessWhileTheQueryWaitsIsNotServed() {
        world.sim.network().isolate("n1", world.nodes);
        world.sim.run(Duration.ofSeconds(5));
        var wanted = new Cuts.Wanted(world.wanted(false, "a").indices(), 0, false, Duration.ofSeconds(6));
        assertThatThrownBy(() -> acquire(wanted, Duration.ofSeconds(15))).hasMessageContaining("cutline.max_staleness");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 270, 1000})
    void aQueryIsToldNoAgeOverItsMaxStalenessHoweverLateItWakes(int mostMillis) {
        var wanted = new Cuts.Wanted(world.wanted(false, "a").indices(), 0, false, Duration.ofMillis(mostMillis));
        CutLease lease = acquire(wanted, Duration.ofSeconds(1));
        world.sim.run(Duration.ofSeconds(2));
        long granted = lease.grantedAgeMillis().orElseThrow();
        assertThat(granted).isBetween(Math.min(mostMillis, 100L), (long) mostMillis);

        world.tellEveryNode(_ -> Duration.ofSeconds(7).toNanos());
        assertThat(lease.grantedAgeMillis()).hasValue(granted + 7000);
    }

    @Test
    void aQuickElectionLeavesNoIndexOutOfAnyCut() {
        world.node("n4").crash();
        world.sim.after(
                Duration.ofSeconds(2), () -> world.groups.getLast().log().elect("n3", "n2"));
        for (int i = 0; i < 100; i++) {
            world.sim.run(Duration.ofMillis(50));
            assertThat(acquire(world.wanted(false, "a"), Duration.ZERO).cut().indices())
                    .hasSize(2);
        }
    }

    @Test
    void aQueryStopsWaitingForACutOfAnIndexThatIsDeleted() {
        Cuts.Wanted wanted = world.wanted(true, "a", "b");
        world.state = world.state.withoutIndex("b");
        assertThatThrownBy(() -> acquire(wanted, Duration.ofSeconds(1))).hasMessageContaining("[b] was deleted");
    }

    @Test
    void aCutNamesAStateFromAfterItsInstantThoughItsAssemblerLags() {
        world.laggingStates.put("n0", world.state);
        world.state = world.state.withVersion(world.state.version() + 1);

        Cut cut = acquire(world.wanted(true, "a"), Duration.ofSeconds(1)).cut();

        assertThat(cut.postedVersion()).isEqualTo(world.state.version());
        assertThat(world.cuts("n1").recall(cut.id()).join().cut().postedVersion())
                .isEqualTo(cut.postedVersion());
    }

    @Test
    void theFirstCutsOfANewAssemblerAreNoOlderThanTheMetadata() {
        world.state = world.state.withVersion(world.state.version() + 1);
        world.sim.run(Duration.ofSeconds(2));
        world.laggingStates.put("n1", world.state);
        world.metadata.elect("n1", "n0");

        for (int step = 0; step < 30; step++) {
            world.sim.run(Duration.ofMillis(50));
            assertThat(acquire(world.wanted(false, "a"), Duration.ZERO).cut().metadataVersion())
                    .isEqualTo(world.state.version());
        }
    }

    @Test
    void aNewAssemblerForgetsAnIndexOnlyOnceItKnowsThatItIsGone() {
        UUID b = world.state.requireIndex("b").uuid();
        world.laggingStates.put("n1", world.state.withoutIndex("b"));
        world.metadata.elect("n1", "n0");
        world.sim.run(Duration.ofSeconds(2));
        assertThat(acquire(world.wanted(false, "a"), Duration.ZERO).cut().indices())
                .doesNotContainKey(b);
        assertThat(Ledger.read(world.metadata.committed().getLast()).highest()).containsKey(b);

        world.laggingStates.clear();
        world.sim.run(Duration.ofSeconds(1));
        world.laggingStates.put("n1", world.state.withoutIndex("b"));
        world.sim.run(Duration.ofSeconds(1));
        assertThat(Ledger.read(world.metadata.committed().getLast()).highest()).doesNotContainKey(b);
    }

    @Test
    void anIndexThatHasLostWritesIsRefusedUntilItsNextEpochWhateverIsWrittenMeanwhile() {
        CutWorld.Group group = world.groups.getLast();
        world.keepWriting();
        world.sim.run(Duration.ofSeconds(10));
        int lost = group.log().committed().size();
        loseBAndWrite(0);
        world.sim.run(Duration.ofSeconds(2));
        assertOnlyBIsRefused();

        world.sim.run(Duration.ofSeconds(15));
        assertThat(group.log().committed()).hasSizeGreaterThan(lost);
        world.metadata.elect("n1", "n0");
        world.sim.run(Duration.ofSeconds(2));
        assertOnlyBIsRefused();

        world.state = world.state.withIndex(world.state.requireIndex("b").inNextEpoch());
        assertThat(acquire(world.wanted(false, "a", "b"), Duration.ofSeconds(1)).ageMillis())
                .isLessThan(400);
    }

    /** Restarts index b's hosts without its writes, and has it take {@code count} new ones at once. */
    private void loseBAndWrite(int count) {
        CutWorld.Group group = world.groups.getLast();
        group.log().members().forEach(world::start);
        group.log().committed().clear();
        world.metadata.elect("n0", "n1");
        world.groups.forEach(each -> each.log()
                .elect(each.log().members().get(0), each.log().members().get(1)));
        world.sim.run(Duration.ofMillis(100));
        IntStream.range(0, count).forEach(_ -> world.write(group));
    }

    @Test
    void aLossIsNoticedAlthoughNewWritesHaveTakenItsNumbersBeforeAnybodyAsks() {
        world.write(world.groups.getLast());
        world.sim.run(Duration.ofSeconds(1));
        loseBAndWrite(3);
        world.sim.run(Duration.ofSeconds(3));
        assertOnlyBIsRefused();
    }

    @ParameterizedTest
    @ValueSource(ints = {12, 1001})
    void aLossIsNoticedAlthoughManyTermsPassBeforeAnybodyHearsTheGroup(int terms) {
        world.write(world.groups.getLast());
        world.sim.run(Duration.ofSeconds(1));
        loseBAndWrite(0);
        writeToBUnheard(terms);
        assertOnlyBIsRefused();
    }

    @Test
    void manyTermsUnheardAreNoLoss() {
        world.write(world.groups.getLast());
        world.sim.run(Duration.ofSeconds(1));
        writeToBUnheard(12);
        assertThat(acquire(world.wanted(false, "a", "b"), Duration.ZERO).ageMillis())
                .isLessThan(400);
    }

    private void writeToBUnheard(int terms) {
        CutWorld.Group group = world.groups.getLast();
        List<String> members = group.log().members();
        int before = group.log().committed().size();
        world.declining.add(group.id());
        for (int term = 0; term < terms; term++) {
            group.log().elect(members.get(0), members.get(1));
            world.sim.run(Duration.ofMillis(200));
            world.write(group);
            world.sim.run(Duration.ofMillis(30));
        }
        assertThat(group.log().committed()).hasSize(before + terms);
        world.declining.clear();
        world.sim.run(Duration.ofSeconds(3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"n4", "n4 n3 n2"})
    void aReplicaThatHasStartedServesNoCutUntilItIsKnownToHaveLostNothing(String members) {
        IndexInfo b = world.state.requireIndex("b");
        world.state = world.state.withIndex(
                b.withGroups(List.of(b.groups().getFirst().settledOn(List.of(members.split(" "))))));
        BooleanSupplier serves = servesOn("n4", b.uuid());
        world.write(world.groups.getLast());
        world.sim.run(Duration.ofSeconds(1));

        world.start("n4");
        world.groups.getLast().log().elect("n4", "n3");
        assertThat(serves.getAsBoolean()).isFalse();
        assertThat(world.sim.runUntil(serves, Duration.ofSeconds(2))).isTrue();

        loseBAndWrite(3);
        assertThat(world.sim.runUntil(serves, Duration.ofSeconds(10))).isFalse();
    }

    @Test
    void aNodeThatNeverStoppedServesNoHeldCutOfAnIndexThatHasLostWrites() {
        UUID b = world.state.requireIndex("b").uuid();
        BooleanSupplier serves = servesOn("n1", b);
        world.write(world.groups.getLast());
        world.sim.run(Duration.ofSeconds(1));
        assertThat(serves.getAsBoolean()).isTrue();

        loseBAndWrite(3);
        world.sim.run(Duration.ofSeconds(3));
        assertThat(serves.getAsBoolean()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aReplicaThatLivesThroughARecoveryElectionServesWhatItHeldOfTheLastCutAndNoMore(int writesBehind) {
        UUID b = world.state.requireIndex("b").uuid();
        AtomicLong applied = new AtomicLong(2 - writesBehind);
        AtomicReference<Shard> replica = new AtomicReference<>(new ModelShard(world, applied::get).shard);
        AtomicLong electionNanos = new AtomicLong(Long.MIN_VALUE);
        world.shards.put("n1", new LocalShards() {
            @Override
            public Optional<Shard> shard(UUID index, int epoch, int shard) {
                return Optional.of(replica.get()).filter(_ -> index.equals(b));
            }

            @Override
            public Optional<Shard> shard(UUID index, int epoch, int shard, long checkedNanos) {
                return shard(index, epoch, shard).filter(_ -> electionNanos.get() < checkedNanos);
            }
        });
        LongPredicate servesAt =
                seqNo -> world.cuts("n1").shards().shardAt(b, 0, 0, seqNo).isPresent();
        IntStream.range(0, 3).forEach(_ -> world.write(world.groups.getLast()));
        world.sim.run(Duration.ofSeconds(1));
        world.node("n4").crash();
        world.sim.run(Duration.ofSeconds(2));

        electionNanos.set(world.node("n1").nanoTime());
        applied.set(9);
        world.sim.run(Duration.ofSeconds(10));
        assertThat(LongStream.range(0, 10).filter(servesAt).max()).hasValue(2 - writesBehind);

        replica.set(new ModelShard(world, applied::get).shard);
        assertThat(servesAt.test(0)).isFalse();
    }

    private BooleanSupplier servesOn(String node, UUID index) {
        Shard shard = new ModelShard(world, () -> 0).shard;
        world.shards.put(node, (_, _, _) -> Optional.of(shard));
        return () -> world.cuts(node).shards().shard(index, 0, 0).isPresent();
    }

    @Test
    void idsGoOnRisingAfterALossOfMetadata() {
        world.sim.run(Duration.ofMinutes(1));
        long before = acquire(world.wanted(false, "a"), Duration.ZERO).cut().id();
        world.acceptMetadataLoss(1);
        assertThat(acquire(world.wanted(true, "a"), Duration.ofSeconds(2)).cut().id())
                .isGreaterThan(before);
    }

    /** A sibling's ids may lie below this history's or above them. The voters that were given up go on with the old ones. */
    @Test
    void aCutOfAnotherHistoryIsRefused() {
        long shared = acquire(world.wanted(false, "a"), Duration.ZERO).cut().id();
        world.acceptMetadataLoss(world.metadata.committed().size());
        world.nodes.stream().filter(node -> !node.equals("n0")).forEach(world::start);
        world.logs()
                .forEach(
                        log -> log.elect(log.members().getFirst(), log.members().getLast()));
        long newest =
                acquire(world.wanted(true, "a"), Duration.ofSeconds(5)).cut().id();

        assertThat(atLeast(shared).cut().id()).isGreaterThanOrEqualTo(newest);
        for (long foreign : List.of(shared + 100, firstCutOfSibling(999), firstCutOfSibling(1001))) {
            assertThatThrownBy(() -> atLeast(foreign)).hasMessageContaining("not in this history");
        }
    }

    @Test
    void aConnectionOutlivesALossThatForgotItsLastCut() {
        world.sim.run(Duration.ofSeconds(5));
        long forgotten = acquire(world.wanted(false, "a"), Duration.ZERO).cut().id();
        world.acceptMetadataLoss(1);
        long newest =
                acquire(world.wanted(true, "a"), Duration.ofSeconds(2)).cut().id();

        assertThat(atLeast(forgotten).cut().id()).isGreaterThanOrEqualTo(newest);
    }

    private static long firstCutOfSibling(long history) {
        return History.NONE.afterLoss(history, 1, List.of()).lastLoss().cutIds() + 1;
    }

    private CutLease atLeast(long id) {
        Cuts.Wanted any = world.wanted(false, "a");
        return acquire(new Cuts.Wanted(any.indices(), id, false, any.maxStaleness()), Duration.ofMillis(100));
    }

    private void assertOnlyBIsRefused() {
        assertThatThrownBy(() -> acquire(world.wanted(false, "a", "b"), Duration.ofMillis(100)))
                .hasMessageContaining("index [b] has lost writes")
                .hasMessageEndingWith("accept-data-loss b");
        assertThat(world.notedLosses).containsExactly("b");
        assertThat(acquire(world.wanted(true, "a"), Duration.ofSeconds(1)).cut().indices())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"n4,30", "n4,200", "n4,600", "n0,30", "n0,200", "n0,600"})
    void cutsGoOnWhileALeaderOrTheAssemblerIsSlow(String node, int delayMillis) {
        world.keepWriting();
        world.sim.network().slowDown(node, Duration.ofMillis(delayMillis));
        long oldest = 0;
        for (int i = 0; i < 200; i++) {
            world.sim.run(Duration.ofMillis(100));
            oldest = Math.max(
                    oldest,
                    acquire(world.wanted(false, "a", "b"), Duration.ZERO).ageMillis());
        }
        System.out.printf("%s slowed by %d ms: the oldest cut was %d ms%n", node, delayMillis, oldest);
        assertThat(oldest).isLessThan(5000);
    }
}
