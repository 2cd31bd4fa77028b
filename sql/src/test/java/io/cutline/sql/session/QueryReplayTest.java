package io.cutline.sql.session;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Priority;
import io.cutline.sql.Result;
import io.cutline.sql.Session;
import io.cutline.sql.session.RecentQueries.Samples;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** All queries are of one shape, so they are replayed one at a time, on a clock that only they move. */
class QueryReplayTest {
    private final FakeNode returning = new FakeNode();
    private final SqlService service = returning.service();

    /** What a node would hand on after it has answered so many queries. */
    private static Samples after(int queries, Duration cpuEach) {
        return after("SELECT count(*) FROM orders", queries, cpuEach);
    }

    private static Samples after(String query, int queries, Duration cpuEach) {
        FakeNode node = new FakeNode();
        node.cpuOfAQuery = cpuEach;
        SqlService its = node.service();
        try (Session session = its.open(Map.of())) {
            for (int i = 0; i < queries; i++) {
                try (Result result = session.run(query).next()) {
                    assertThat(result.next()).isEmpty();
                }
            }
        }
        var codec = QueryReplay.RECENT.reply();
        return codec.decode(codec.encode(its.recentQueries().samples()));
    }

    private int replay(Duration first, Duration eachOther) {
        returning.whileBinding =
                () -> returning.nanoTime += (returning.queries.isEmpty() ? first : eachOther).toNanos();
        return service.replay(QueryReplay.LONGEST, () -> true);
    }

    @Test
    void aQueryThatDoesMoreThanAnswerIsNeverReplayed() {
        assertThat(after("SELECT pg_cancel_backend(employees) FROM suppliers", 3, ofMillis(1))
                        .all())
                .isEmpty();
        assertThat(after("SELECT employees FROM suppliers", 3, ofMillis(1)).all())
                .isNotEmpty();
    }

    @Test
    void theWaitForTheClustersFirstAnswerIsNotTakenFromTheReplay() {
        service.recentQueries().adopt(after(20, ofMillis(1)));
        assertThat(replay(ofMillis(2950), ofMillis(100))).isEqualTo(20);
    }

    @Test
    void aClusterThatIsBusyWithFewQueriesIsReplayedForAsLongAsOneWithMany() {
        service.recentQueries().adopt(after(30, ofMillis(500)));
        service.recentQueries().adopt(after(40, ofMillis(1)));
        assertThat(replay(ofMillis(500), ofMillis(500))).isEqualTo(30);
    }

    @Test
    void theReplayCountsFromWhenTheNodeIsReady() {
        service.recentQueries().adopt(after(100, ofMillis(40)));
        returning.whileBinding = () -> returning.nanoTime += ofSeconds(1).toNanos();
        assertThat(service.replay(QueryReplay.LONGEST, () -> returning.queries.size() >= 6))
                .isEqualTo(10);
    }

    @Test
    void aNodeThatAnswersPromptlyStopsSoon() {
        service.recentQueries().adopt(after(1000, ofMillis(20)));

        assertThat(replay(ofSeconds(1), ofMillis(10))).isEqualTo(201);
    }

    @Test
    void promptAnswersCountOnlyOnceTheNodeIsReadyAndHasStoppedGivingLateOnes() {
        service.recentQueries().adopt(after(1000, ofMillis(20)));
        returning.whileBinding = () -> {
            boolean late = returning.queries.size() < 400 && returning.queries.size() % 8 == 7;
            returning.nanoTime += ofMillis(late ? 200 : 1).toNanos();
        };

        assertThat(service.replay(QueryReplay.LONGEST, () -> true)).isEqualTo(600);
        assertThat(service.replay(QueryReplay.LONGEST, () -> returning.queries.size() >= 900))
                .isEqualTo(500);
    }

    @Test
    void howeverBusyTheClusterTheReplayEnds() {
        service.recentQueries().adopt(after(100, ofSeconds(1)));
        assertThat(replay(ofSeconds(1), ofSeconds(1))).isEqualTo(20);
    }

    @Test
    void aReplayTakesNoCoreFromTheQueriesOfOtherNodes() {
        service.recentQueries().adopt(after(3, ofMillis(1)));
        List<Priority> priorities = new CopyOnWriteArrayList<>();
        returning.whileBinding = () -> priorities.add(CpuScheduler.inheritedPriority());
        service.replay(ofSeconds(1), () -> true);
        assertThat(priorities).hasSize(3).containsOnly(Priority.BACKGROUND);
    }

    @Test
    void aBusyNodeWaitsForTheClustersFirstAnswerForLongerThanItWouldReplay() {
        service.recentQueries().adopt(after(40, ofMillis(100)));
        returning.whileBinding = () -> {
            if (returning.nanoTime < ofSeconds(6).toNanos()) {
                returning.nanoTime += ofSeconds(3).toNanos();
                throw ErrorCode.CUT_UNAVAILABLE.error("no cut yet");
            }
        };
        assertThat(service.replay(QueryReplay.LONGEST, () -> true)).isEqualTo(40);
    }

    @Test
    void aQueryWhoseReplicasAreStillOpeningIsTriedAgain() {
        service.recentQueries().adopt(after(5, ofMillis(1)));
        returning.whileBinding = () -> {
            returning.whileBinding = () -> {};
            throw ErrorCode.UNAVAILABLE.error("no trusted replica");
        };
        assertThat(service.replay(QueryReplay.LONGEST, () -> true)).isEqualTo(5);
    }

    /** Light queries beside it would use up the count of runs, and give all the prompt answers. */
    @Test
    void aQueryThatIsStillLateGoesOnForAsLongAsTheClusterSpentOnItsQueries() {
        service.recentQueries().adopt(after(10, ofSeconds(1)));
        assertThat(replay(ofMillis(250), ofMillis(250))).isEqualTo(40);
    }

    @Test
    void samplesAreWorthSavingAtOnceOnlyIfTheyAreMuchBusierThanTheLast() {
        Samples light = after(160, ofMillis(1));
        assertThat(light.haveOutgrown(Samples.NONE)).isTrue();
        assertThat(after(160, ofMillis(100)).haveOutgrown(light)).isTrue();
        assertThat(after(200, ofMillis(1)).haveOutgrown(light)).isFalse();
        assertThat(after(10, ofMillis(1)).haveOutgrown(Samples.NONE)).isFalse();
    }
}
