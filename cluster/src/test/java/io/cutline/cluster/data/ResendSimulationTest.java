package io.cutline.cluster.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.cluster.write.Documents;
import io.cutline.cluster.write.Portion;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Mapping;
import io.cutline.core.wire.Codec;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.LeaderTime;
import io.cutline.shard.Lookup;
import io.cutline.shard.Write;
import io.cutline.shard.WriteResult;
import io.cutline.simulation.Seeds;
import io.cutline.simulation.SimNode;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The real path from a write's node to its leader's shard, over a model log, while leaders change and messages go astray. */
class ResendSimulationTest {
    /** The nodes that take bulks beside the lone client. */
    private static final List<String> CROWD = List.of("c1", "c2");

    private static final Duration STOP = Duration.ofSeconds(25);

    @TempDir
    Path folder;

    @Test
    void aWriteIsAppliedAtMostOnceAndItsAnswerIsTrue() {
        Seeds.run(200, 500, seed -> new WriteStory(folder, seed, true, List.of()).run());
    }

    @Test
    void whileNoReplicaRestartsEveryWriteGetsThrough() {
        Seeds.run(
                200,
                500,
                seed -> assertThat(new WriteStory(folder, seed, false, List.of()).run())
                        .allMatch(WriteResult.Applied.class::isInstance));
    }

    /** With two nodes a side the grid is a cube, and the replicas are up to three hops from the client. */
    @Test
    void everyWriteGetsThroughOnceThoughItsRelaysFail() {
        Seeds.run(
                100,
                500,
                seed -> assertThat(new WriteStory(folder, seed, false, List.of("d0", "d1", "d2", "d3")).run())
                        .allMatch(WriteResult.Applied.class::isInstance));
    }

    /** Three nodes take bulks for two shards, so a request is resent in the company of others than it first had. */
    @Test
    void bulksThatShareCallsAndEntriesAreAppliedAtMostOnceAndGetTheirOwnAnswers() {
        Seeds.run(100, 500, seed -> new WriteStory(folder, seed, true, List.of(), CROWD).run());
    }

    @Test
    void whileNoReplicaRestartsEveryBulkOfACrowdGetsThrough() {
        Seeds.run(
                100,
                500,
                seed -> assertThat(new WriteStory(folder, seed, false, List.of(), CROWD).run())
                        .allMatch(WriteResult.Applied.class::isInstance));
    }

    @Test
    void soDoBulksThatWaitLongerForCompany() {
        Seeds.run(50, 500, seed -> {
            WriteStory story = new WriteStory(folder, seed, seed % 2 == 0, List.of(), CROWD);
            story.portion = new Portion(0.5, 100);
            assertThat(story.run()).allMatch(result -> seed % 2 == 0 || result instanceof WriteResult.Applied);
        });
    }

    @Test
    void writersThatEachWaitForTheirAnswerAreNotKeptWaitingForCompany() {
        assertThat(roundsOfTwoWriters(100, 1)).isGreaterThan(roundsOfTwoWriters(0, 1) * 9 / 10);
    }

    /** Their nodes cannot tell them from a steady stream. */
    @Test
    void expectedToFailNorAreThoseThatLookForTheirAnswerOnlyNowAndThen() {
        assertThat(roundsOfTwoWriters(100, 30)).isLessThan(roundsOfTwoWriters(0, 30) * 9 / 10);
    }

    private int roundsOfTwoWriters(int otherGroups, int stepMillis) {
        WriteStory story = new WriteStory(folder, 1, false, List.of(), CROWD);
        story.portion = new Portion(0.5, otherGroups);
        story.write(story.documents, List.of("first"));
        story.sim.run(Duration.ofSeconds(2));
        for (int millis = 0; millis < 2000; millis += stepMillis) {
            for (Documents writer : List.of(story.documents, story.crowd.getFirst())) {
                String name = writer.equals(story.documents) ? "a" : "b";
                if (story.answers.entrySet().stream()
                        .allMatch(one ->
                                !one.getKey().startsWith(name) || one.getValue().isDone())) {
                    story.write(writer, List.of(name + millis));
                }
            }
            story.sim.run(Duration.ofMillis(stepMillis));
        }
        return story.answers.size();
    }

    @ParameterizedTest
    @CsvSource({"1, 100, 202", "100, 30, 45"})
    void bulksThatGoToManyGroupsShareFewerEntries(int otherGroups, int fewest, int most) {
        WriteStory story = new WriteStory(folder, 1, false, List.of(), CROWD);
        story.portion = new Portion(0.5, otherGroups);
        story.write(story.documents, List.of("first"));
        story.sim.run(Duration.ofSeconds(2));
        for (int bulk = 0; bulk < 100; bulk++) {
            story.write(story.documents, List.of("a" + bulk));
            story.write(story.crowd.getFirst(), List.of("b" + bulk));
            story.sim.run(Duration.ofMillis(25));
        }
        story.sim.run(Duration.ofMillis(100));

        assertThat(story.answers.values()).allMatch(answer -> answer.getNow(null) instanceof WriteResult.Applied);
        assertThat(story.log.committed()).hasSizeBetween(fewest, most);
    }

    @Test
    void aWriteThatHasFailedIsNotAppliedWhenItArrivesAfterAll() {
        for (List<String> relays : List.of(List.<String>of(), List.of("d0", "d1", "d2", "d3"))) {
            WriteStory story = new WriteStory(folder, relays.size(), false, relays);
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
        WriteStory story = new WriteStory(folder, 1, false, List.of());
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

    /** No clock shows the stop, so the failed write has not expired. */
    @Test
    void aLeaderWhoseQuorumStoodStillWithItLetsNoFailedWriteReplaceALaterOne() {
        WriteStory story = new WriteStory(folder, 1, false, List.of(), CROWD);
        story.write(story.documents, List.of("first"));
        story.sim.run(Duration.ofSeconds(2));
        SimNode leader = story.sim.node("n0").orElseThrow();
        story.sim.network().slowDown("client", Duration.ofSeconds(26));
        leader.clock().runAt(0);
        story.write(story.documents, List.of("doc"));
        story.sim.run(Duration.ofSeconds(25));
        assertThat(story.answers.get("doc")).isCompletedWithValueMatching(WriteResult.Failed.class::isInstance);

        leader.clock().runAt(1);
        story.write(story.crowd.getFirst(), List.of("doc"));
        story.sim.run(Duration.ofSeconds(30));

        assertThat(story.answers.get("doc")).isCompletedWithValueMatching(WriteResult.Applied.class::isInstance);
        assertThat(story.shards.get("n0").get(story.index.shardOf("doc")).ids()).containsOnlyOnce("doc");
    }

    /** No clock shows the stop. The write lies in a link or in the log, and a read finds it or keeps it out for good. */
    @ParameterizedTest(name = "in the log: {0}, by a count: {1}")
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void norDoesItLetOneAppearAfterALaterRead(boolean isInTheLog, boolean counts) {
        WriteStory story = new WriteStory(folder, 1, false, List.of(), CROWD);
        story.write(story.documents, List.of("first"));
        story.sim.run(Duration.ofSeconds(2));
        CompletableFuture<Void> disk = new CompletableFuture<>();
        if (isInTheLog) {
            story.disk = disk;
        } else {
            story.sim.network().slowDown("client", Duration.ofSeconds(26));
        }
        SimNode leader = story.sim.node("n0").orElseThrow();
        leader.clock().runAt(0);
        story.write(story.documents, List.of("doc"));
        story.sim.run(Duration.ofSeconds(25));
        assertThat(story.answers.get("doc")).isCompletedWithValueMatching(WriteResult.Failed.class::isInstance);

        leader.clock().runAt(1);
        Documents reader = story.crowd.getFirst();
        CompletableFuture<Boolean> found = counts
                ? reader.count(story.index).thenApply(count -> count == 2)
                : reader.get(story.index, "doc", _ -> {}).thenApply(Lookup.Found.class::isInstance);
        story.sim.run(Duration.ofMillis(500));
        disk.complete(null);
        story.sim.run(Duration.ofSeconds(30));

        assertThat(found)
                .isCompletedWithValue(story.shards
                        .get("n0")
                        .get(story.index.shardOf("doc"))
                        .ids()
                        .contains("doc"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLeaderThatHasYetToNoticeAStopLetsNoReadPassAFailedWrite(boolean isCut) {
        WriteStory story = new WriteStory(folder, 1, false, List.of());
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

    private List<String> writtenAfterAStop(Consumer<WriteStory> onWaking) {
        WriteStory story = new WriteStory(folder, 1, false, List.of());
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
        WriteStory story = new WriteStory(folder, 1, false, List.of());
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
        WriteStory story = new WriteStory(folder, 1, false, List.of());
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
        WriteStory story = new WriteStory(folder, 1, false, List.of());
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
        WriteStory story = new WriteStory(folder, 1, false, List.of());
        story.sim.network().isolate("client", WriteStory.MEMBERS);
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
    }

    @Test
    void aWriteGetsThroughALinkThatHasBecomeTooSlowToFindALeader() {
        WriteStory story = new WriteStory(folder, 1, false, List.of());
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
            WriteStory story = new WriteStory(folder, seed, true, List.of(), CROWD);
            story.someHangUp = true;
            story.run();
        });
    }

    @Test
    void aWriteGetsThroughLongAfterTheLeaderLastToldItsTime() {
        WriteStory story = new WriteStory(folder, 1, false, List.of());
        story.write(story.documents, List.of("first"));
        story.sim.run(Duration.ofMinutes(10));
        story.write(story.documents, List.of("later"));
        story.sim.run(Duration.ofSeconds(1));

        assertThat(story.shards.get("n0").get(0).ids()).containsExactly("first", "later");
    }

    @Test
    void aWriteWhoseIndexHasGoneMeanwhileFailsSoThatItIsSentAgain() {
        WriteStory story = new WriteStory(folder, 1, false, List.of());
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
        WriteStory story = new WriteStory(folder, 1, false, List.of());
        long startNanos = story.sim.nowNanos();
        for (int step = 0; step < 60; step++) {
            story.wallTime = Instant.EPOCH.plusSeconds(step % 2 * 60L);
            if (step % 10 == 3) {
                WriteStory.MEMBERS.forEach(
                        member -> story.sim.node(member).orElseThrow().clock().jump(Duration.ofSeconds(25)));
            }
            if (step % 5 == 0) {
                story.log.elect(WriteStory.MEMBERS.get(step % 3), WriteStory.MEMBERS.get((step + 1) % 3));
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
}
