package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.write.ComingBulk;
import io.cutline.cluster.write.Documents;
import io.cutline.cluster.write.Portion;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.IndexSettings;
import io.cutline.net.health.PeerHealth;
import io.cutline.shard.Version;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.simulation.SimNode;
import io.cutline.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bulks arrive in an open loop, in simulated time, for two groups whose leaders each apply so many writes a second. */
class WriteFloodTest {
    private static final int BULK = 20;
    private static final byte[] SOURCE = new byte[2500];
    private static final int WRITES_PER_SECOND_OF_A_GROUP = 2000;
    private static final int HIGHEST_BULK_RATE = 2 * WRITES_PER_SECOND_OF_A_GROUP / BULK;
    private static final WriteResult SAVED = new WriteResult.Applied(WriteResult.Effect.CREATED, new Version(0, 1, 1));
    private static final IndexInfo INDEX = index(0);

    /** Their groups have the same two leaders. */
    private static final List<IndexInfo> MANY =
            IntStream.rangeClosed(1, 40).mapToObj(WriteFloodTest::index).toList();

    private final Simulation sim = new Simulation(1);
    private final Map<String, Long> busyUntilNanos = new HashMap<>();
    private final ChildPool requests = MemoryPool.alone(MemoryUse.HTTP_REQUESTS, 120 << 20);
    private int slowness = 1;
    private int transitMillis = 10;
    private long term = 1;

    /** For how long each bulk waits for queries. */
    private Duration yielding = Duration.ZERO;

    private SimNode door;
    private Documents documents;

    private static final class Tally {
        final List<Duration> waits = new ArrayList<>();
        int sent;
        int ended;
        int refused;

        long answeredWithin(Duration limit) {
            return waits.stream().filter(wait -> wait.compareTo(limit) <= 0).count();
        }
    }

    private static IndexInfo index(int number) {
        return new IndexInfo(
                "i" + number,
                new UUID(0, number),
                0,
                true,
                new IndexSettings(2, 0, 1),
                Mapping.EMPTY,
                IntStream.range(0, 2)
                        .mapToObj(i -> new GroupInfo(new UUID(1 + number, i), i, 1, List.of("n" + i), List.of("n" + i)))
                        .toList());
    }

    @BeforeEach
    void start() {
        for (String name : List.of("n0", "n1")) {
            SimNode node = sim.start(name);
            new PeerHealth(node, node).watch("door");
            node.serve(
                    GroupCalls.STATUS,
                    (_, _) -> CompletableFuture.completedFuture(new GroupCalls.Leading.Yes(term, 0)));
            node.serve(GroupCalls.REQUEST, (_, request) -> applyInTurn(node, request));
        }
        door = sim.start("door");
        ClusterState state = ClusterState.EMPTY.withIndex(INDEX);
        for (IndexInfo index : MANY) {
            state = state.withIndex(index);
        }
        documents = new Documents(door, door, new PeerHealth(door, door), new FixedCatalog(state), requests);
    }

    private CompletableFuture<GroupCalls.Reply> applyInTurn(SimNode node, GroupCalls.Request request) {
        var apply = (GroupCalls.Operation.Apply) request.operation();
        int writes = apply.shards().getFirst().writes().size();
        long now = node.nanoTime();
        long doneNanos = Math.max(now, busyUntilNanos.getOrDefault(node.self(), now))
                + slowness * 1_000_000_000L * writes / WRITES_PER_SECOND_OF_A_GROUP;
        busyUntilNanos.put(node.self(), doneNanos);
        var done = new GroupCalls.Reply.Done(new GroupCalls.Result.Written(Collections.nCopies(writes, SAVED)), 0);
        CompletableFuture<GroupCalls.Reply> reply = new CompletableFuture<>();
        node.schedule(Duration.ofNanos(doneNanos - now).plusMillis(transitMillis), () -> reply.complete(done));
        return reply;
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void inAFloodMostOfTheHighestRateIsAnsweredInTimeAndAfterwardsAllIsWell(int times) {
        Tally flood = offer(times * HIGHEST_BULK_RATE, 20);
        offer(HIGHEST_BULK_RATE / 2, 5);
        Tally after = offer(HIGHEST_BULK_RATE / 2, 2);
        sim.run(Duration.ofSeconds(1));

        assertThat(flood.answeredWithin(Duration.ofSeconds(2))).isGreaterThan(20 * HIGHEST_BULK_RATE * 8 / 10);
        assertThat(flood.waits.size() + flood.refused).isEqualTo(20 * times * HIGHEST_BULK_RATE);
        assertThat(after.answeredWithin(Duration.ofMillis(100))).isEqualTo(HIGHEST_BULK_RATE);
    }

    /** As when the leaders must flush before they apply more. */
    @Test
    void aStallInAFloodLetsNoMoreIn() {
        offer(5 * HIGHEST_BULK_RATE, 5);
        busyUntilNanos.replaceAll((_, until) -> until + Duration.ofSeconds(4).toNanos());
        Tally flood = offer(5 * HIGHEST_BULK_RATE, 10);
        sim.run(Duration.ofSeconds(30));
        assertThat(flood.answeredWithin(Duration.ofSeconds(6)) + flood.refused).isEqualTo(10 * 5 * HIGHEST_BULK_RATE);
    }

    /** Taking a flood in can leave the leaders no time to answer, so that no answer is late until it is too late. */
    @Test
    void aFloodThatSilencesTheLeadersFromItsStartIsStillHeldOff() {
        offer(HIGHEST_BULK_RATE / 2, 2);
        busyUntilNanos.replaceAll((_, until) -> until + Duration.ofSeconds(3).toNanos());
        Tally flood = offer(5 * HIGHEST_BULK_RATE, 10);
        sim.run(Duration.ofSeconds(30));
        assertThat(flood.answeredWithin(Duration.ofSeconds(5)) + flood.refused).isEqualTo(10 * 5 * HIGHEST_BULK_RATE);
    }

    @Test
    void aFailoverAtAnOrdinaryRateGetsNothingRefusedWhileItLasts() {
        offer(HIGHEST_BULK_RATE / 2, 3);
        busyUntilNanos.replaceAll((_, until) -> until + Duration.ofSeconds(2).toNanos());
        assertThat(offer(HIGHEST_BULK_RATE / 2, 2).refused).isZero();
    }

    /** The longer one outlasts the first writes that wait. */
    @ParameterizedTest
    @ValueSource(ints = {4, 25})
    void whatAPartitionHasGatheredGetsNothingRefusedAfterIt(int seconds) {
        cutOffFor(seconds);
        Tally after = offer(HIGHEST_BULK_RATE / 4, 10);
        sim.run(Duration.ofSeconds(1));
        assertThat(after.refused).isZero();
        assertThat(after.waits).hasSize(after.sent);
    }

    @Test
    void aFloodThatFollowsAPartitionIsSoonHeldToTheUsualWait() {
        cutOffFor(8);
        offer(5 * HIGHEST_BULK_RATE, 5);
        Tally flood = offer(5 * HIGHEST_BULK_RATE, 3);
        sim.run(Duration.ofSeconds(3));
        assertThat(flood.answeredWithin(Duration.ofMillis(1500)) + flood.refused)
                .isEqualTo(3 * 5 * HIGHEST_BULK_RATE);
    }

    @Test
    void aBacklogThatShrinksOnlySlowlyGetsNothingRefused() {
        cutOffFor(4);
        assertThat(offer(HIGHEST_BULK_RATE * 8 / 10, 15).refused).isZero();
    }

    /** As with slow disks or long links. Fewer writes under way would not be answered any sooner. */
    @ParameterizedTest
    @ValueSource(ints = {800, 1700})
    void aFloodOfGroupsThatAreSlowToAnswerEvenOneWriteIsServedAtTheirRate(int millis) {
        transitMillis = millis;
        offer(4 * HIGHEST_BULK_RATE, 20);
        Tally flood = offer(4 * HIGHEST_BULK_RATE, 10);
        sim.run(Duration.ofSeconds(4));
        assertThat(flood.waits.size()).isGreaterThan(10 * HIGHEST_BULK_RATE * 9 / 10);
        assertThat(flood.answeredWithin(Duration.ofMillis(millis + 1000)) + flood.refused)
                .isEqualTo(10 * 4 * HIGHEST_BULK_RATE);
    }

    /** No write is alone in a flood, and one node cannot tell such a delay from the queue of others. */
    @Test
    void expectedToFailAFloodOfGroupsThatAllBecomeThatSlowMeanwhileIsServedAtTheirRate() {
        offer(4 * HIGHEST_BULK_RATE, 5);
        transitMillis = 1200;
        offer(4 * HIGHEST_BULK_RATE, 20);
        Tally flood = offer(4 * HIGHEST_BULK_RATE, 10);
        sim.run(Duration.ofSeconds(4));
        assertThat(flood.waits.size()).isBetween(1, 10 * HIGHEST_BULK_RATE / 2);
    }

    private void cutOffFor(int seconds) {
        offer(HIGHEST_BULK_RATE / 4, 2);
        sim.network().isolate("door", List.of("n0", "n1"));
        offer(HIGHEST_BULK_RATE / 4, seconds);
        sim.network().heal();
        term++;
    }

    @Test
    void aBurstOnAnIdleNodeIsTakenWhole() {
        Tally burst = new Tally();
        for (int i = 0; i < HIGHEST_BULK_RATE; i++) {
            send(burst);
        }
        sim.run(Duration.ofSeconds(2));
        assertThat(burst.waits).hasSize(HIGHEST_BULK_RATE);
    }

    @Test
    void aGroupThatHasStoppedGetsNoWritesToTheOthersRefused() {
        offer(HIGHEST_BULK_RATE / 2, 2);
        sim.node("n0").orElseThrow().pause();
        offer(HIGHEST_BULK_RATE / 2, 5);
        // A hiccup makes the other group answer late once.
        SimNode other = sim.node("n1").orElseThrow();
        busyUntilNanos.put("n1", other.nanoTime() + Duration.ofMillis(450).toNanos());
        assertThat(offer(HIGHEST_BULK_RATE / 2, 5).refused).isZero();
    }

    @Test
    void aFloodOfASlowClusterWaitsForNoMoreThanAFewBulks() {
        slowness = 20;
        offer(HIGHEST_BULK_RATE / 4, 10);
        Tally flood = offer(HIGHEST_BULK_RATE / 4, 10);
        sim.run(Duration.ofSeconds(10));
        assertThat(flood.answeredWithin(Duration.ofSeconds(3)) + flood.refused).isEqualTo(10 * HIGHEST_BULK_RATE / 4);
        assertThat(flood.waits.size()).isGreaterThan(10 * HIGHEST_BULK_RATE / slowness * 8 / 10);
    }

    /** Before the first write is late, such a flood has brought ten seconds of work. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void theFirstBulksOfAFloodOfASlowClusterWaitNoLongerThanLaterOnes(int secondsOfYielding) {
        slowness = 20;
        yielding = Duration.ofSeconds(secondsOfYielding);
        Tally flood = offer(2 * HIGHEST_BULK_RATE, 10);
        sim.run(Duration.ofSeconds(20));
        assertThat(flood.answeredWithin(Duration.ofSeconds(4).plus(yielding))).isEqualTo(flood.waits.size());
        assertThat(flood.waits.size() + flood.refused).isEqualTo(20 * HIGHEST_BULK_RATE);
        assertThat(flood.waits.size()).isGreaterThan(10 * HIGHEST_BULK_RATE / slowness * 5 / 10);
    }

    @Test
    void aFloodOfSingleWritesToOneGroupIsServedAtItsRateAndGetsNoneToTheOtherRefused() {
        Tally other = new Tally();
        Tally flood = offer(4 * WRITES_PER_SECOND_OF_A_GROUP, 5, tally -> {
            sendOne(0, tally);
            if (sim.random().nextInt(100) == 0) {
                sendOne(1, other);
            }
        });
        sim.run(Duration.ofSeconds(4));

        assertThat(flood.answeredWithin(Duration.ofSeconds(4)) + flood.refused).isEqualTo(flood.sent);
        assertThat(flood.waits.size()).isGreaterThan(5 * WRITES_PER_SECOND_OF_A_GROUP * 9 / 10);
        assertThat(other.answeredWithin(Duration.ofMillis(100))).isEqualTo(other.sent);
    }

    @Test
    void aFloodOfSingleWritesToASlowGroupIsHeldOffFromItsStart() {
        slowness = 20;
        int capacity = WRITES_PER_SECOND_OF_A_GROUP / slowness;
        Tally flood = offer(4 * capacity, 10, tally -> sendOne(0, tally));
        sim.run(Duration.ofSeconds(4));

        assertThat(flood.answeredWithin(Duration.ofSeconds(4)) + flood.refused).isEqualTo(flood.sent);
        assertThat(flood.waits.size()).isGreaterThan(10 * capacity * 9 / 10);
    }

    @Test
    void singleWritesAreTakenBesideAFloodOfBulks() {
        Tally singles = new Tally();
        offer(5 * HIGHEST_BULK_RATE, 5, tally -> {
            send(tally);
            if (sim.random().nextInt(10) == 0) {
                sendOne(0, singles);
            }
        });
        sim.run(Duration.ofSeconds(4));
        assertThat(singles.waits).hasSize(singles.sent);
    }

    @Test
    void singleWritesAtAnOrdinaryRateAreTakenDuringAFailoverAndAfterIt() {
        offer(200, 1, tally -> sendOne(0, tally));
        busyUntilNanos.replaceAll((_, until) -> until + Duration.ofSeconds(4).toNanos());
        assertThat(offer(200, 8, tally -> sendOne(0, tally)).refused).isZero();
    }

    @Test
    void writesToALostGroupDoNotTakeAllConnections() {
        sim.node("n0").orElseThrow().pause();
        Tally other = new Tally();
        offer(200, 30, tally -> {
            sendOne(0, tally);
            sendOne(1, other);
            assertThat(tally.sent - tally.ended).isLessThan(1100);
        });
        sim.run(Duration.ofSeconds(1));
        assertThat(other.answeredWithin(Duration.ofMillis(100))).isEqualTo(other.sent);
    }

    /** Long enough for the first of them to be given up on, after which the group must not pass for one that is only late. */
    @Test
    void bulksThatWaitForALostGroupLeaveMemoryToOthersUntilItIsBack() {
        SimNode lost = sim.node("n0").orElseThrow();
        lost.pause();
        offer(HIGHEST_BULK_RATE / 2, 10);
        offer(HIGHEST_BULK_RATE / 2, 40, tally -> {
            documents.requireRoom(INDEX.name());
            send(tally);
            assertThat(requests.usedBytes()).isLessThan(requests.limitBytes() * 3 / 4);
        });

        lost.resume();
        offer(HIGHEST_BULK_RATE / 4, 25);
        assertThat(offer(HIGHEST_BULK_RATE / 2, 2).refused).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void aFloodThatIsSpreadOverManyIndicesIsHeldOffToo(int indicesPerBulk) {
        slowness = 5;
        int capacity = HIGHEST_BULK_RATE / slowness;
        Tally flood = offer(4 * capacity, 15, tally -> {
            for (int i = 0; i < indicesPerBulk; i++) {
                send(MANY.get(sim.random().nextInt(MANY.size())), BULK / indicesPerBulk, 1.0 / indicesPerBulk, tally);
            }
        });
        sim.run(Duration.ofSeconds(30));

        assertThat(flood.answeredWithin(Duration.ofSeconds(4)) + flood.refused)
                .isEqualTo(4L * capacity * 15 * indicesPerBulk);
        assertThat(flood.waits.size()).isGreaterThan(capacity * 15 * indicesPerBulk * 8 / 10);
    }

    @Test
    void singleWritesThatAreSpreadOverManyIndicesAreHeldOffAndACalmIndexIsSpared() {
        slowness = 5;
        int capacity = 2 * WRITES_PER_SECOND_OF_A_GROUP / slowness;
        Tally calm = new Tally();
        Tally flood = offer(4 * capacity, 8, tally -> {
            sendOneToAny(tally);
            if (tally.sent % capacity == 0) {
                sendOne(0, calm);
            }
        });
        sim.run(Duration.ofSeconds(4));

        assertThat(flood.answeredWithin(Duration.ofSeconds(4)) + flood.refused).isEqualTo(flood.sent);
        assertThat(flood.waits.size()).isGreaterThan(8 * capacity * 9 / 10);
        assertThat(calm.answeredWithin(Duration.ofSeconds(4))).isEqualTo(calm.sent);
    }

    @Test
    void singleWritesToManyIndicesThatWaitOutAFailoverGetNoneRefused() {
        offer(700, 1, this::sendOneToAny);
        busyUntilNanos.replaceAll((_, until) -> until + Duration.ofSeconds(4).toNanos());
        assertThat(offer(700, 8, this::sendOneToAny).refused).isZero();
    }

    @Test
    void aFewClientsThatEachWaitForTheirBulkToManySlowIndicesGetNothingRefused() {
        slowness = 20;
        Tally tally = new Tally();
        offer(100, 20, _ -> {
            if (tally.sent - tally.ended < 12 * MANY.size()) {
                MANY.forEach(index -> send(index, 2, 1.0 / MANY.size(), tally));
            }
        });
        assertThat(tally.refused).isZero();
    }

    @Test
    void thousandsOfSingleWritesThatWaitOutAFailoverGetNoneRefused() {
        offer(700, 1, tally -> sendOne(0, tally));
        busyUntilNanos.replaceAll((_, until) -> until + Duration.ofSeconds(4).toNanos());
        assertThat(offer(700, 8, tally -> sendOne(0, tally)).refused).isZero();
    }

    @Test
    void aFewHugeBulksForSlowGroupsLeaveMemoryToOthers() {
        slowness = 2;
        offer(4, 10, tally -> {
            send(INDEX, 4000, 1, tally);
            assertThat(requests.usedBytes()).isLessThan(requests.limitBytes() * 4 / 5);
        });
    }

    @Test
    void readsOfALostGroupDoNotTakeAllConnections() {
        sim.node("n0").orElseThrow().pause();
        offer(200, 30, tally -> {
            tally.sent++;
            documents.get(INDEX, idIn(0), _ -> {}).whenComplete((_, _) -> tally.ended++);
            assertThat(tally.sent - tally.ended).isLessThan(1100);
        });
    }

    private Tally offer(int bulksPerSecond, int seconds) {
        return offer(bulksPerSecond, seconds, this::send);
    }

    private Tally offer(int perSecond, int seconds, Consumer<Tally> sender) {
        Tally tally = new Tally();
        for (int i = 0; i < perSecond * seconds; i++) {
            sender.accept(tally);
            sim.run(Duration.ofSeconds(1).dividedBy(perSecond));
        }
        return tally;
    }

    private void sendOne(int shard, Tally tally) {
        write(INDEX, List.of(new Write.Create(idIn(shard), new byte[20])), 1, tally);
    }

    private void sendOneToAny(Tally tally) {
        IndexInfo index = MANY.get(sim.random().nextInt(MANY.size()));
        write(index, List.of(new Write.Create("id" + tally.sent, new byte[20])), 1, tally);
    }

    private String idIn(int shard) {
        return Stream.generate(() -> "id" + sim.random().nextLong())
                .filter(drawn -> INDEX.shardOf(drawn) == shard)
                .findFirst()
                .orElseThrow();
    }

    private void send(Tally tally) {
        send(INDEX, BULK, 1, tally);
    }

    private void send(IndexInfo index, int count, double share, Tally tally) {
        try {
            documents.requireRoom(index.name());
        } catch (CutlineException refusal) {
            assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED);
            tally.refused++;
            return;
        }
        List<Write> writes = IntStream.range(0, count)
                .<Write>mapToObj(_ -> new Write.Create("id" + sim.random().nextLong(), SOURCE))
                .toList();
        write(index, writes, share, tally);
    }

    /** As a bulk's endpoint does, once it has found room. */
    private CompletableFuture<List<WriteResult>> writeInTurn(
            IndexInfo index, List<Write> writes, double share, long bytes) {
        Optional<ComingBulk> coming = documents.expect(index.name(), bytes);
        CompletableFuture<Void> ready = new CompletableFuture<>();
        if (yielding.isZero()) {
            ready.complete(null);
        } else {
            door.schedule(yielding, () -> ready.complete(null));
        }
        return ready.thenCompose(_ -> coming.map(ComingBulk::turn).orElse(CompletableFuture.completedFuture(true)))
                .thenCompose(passes -> {
                    CompletableFuture<List<WriteResult>> results = passes
                            ? documents.write(index, writes, new Portion(share, 0))
                            : CompletableFuture.completedFuture(
                                    List.of(new WriteResult.Failed(ErrorCode.OVERLOADED, "no room")));
                    coming.ifPresent(ComingBulk::close);
                    return results;
                });
    }

    private void write(IndexInfo index, List<Write> writes, double share, Tally tally) {
        long sentNanos = door.nanoTime();
        long bytes = writes.stream().mapToLong(WriteEntry::sizeOf).sum();
        requests.record(bytes);
        tally.sent++;
        writeInTurn(index, writes, share, bytes).thenAccept(results -> {
            requests.release(bytes);
            tally.ended++;
            if (results.stream().allMatch(SAVED::equals)) {
                tally.waits.add(Duration.ofNanos(door.nanoTime() - sentNanos));
            } else if (results.stream().anyMatch(WriteFloodTest::isRefusal)) {
                tally.refused++;
            }
        });
    }

    private static boolean isRefusal(WriteResult result) {
        return result instanceof WriteResult.Failed failed && failed.code() == ErrorCode.OVERLOADED;
    }
}
