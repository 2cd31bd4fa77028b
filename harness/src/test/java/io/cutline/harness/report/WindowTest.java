package io.cutline.harness.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.harness.history.Verdict;
import io.cutline.harness.load.Rate;
import io.cutline.harness.load.Sample;
import io.cutline.harness.workload.Profile;
import io.cutline.harness.workload.QueryKind;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowTest {
    private static final long MS = 1_000_000;
    private static final Setup TEN_SECONDS =
            new Setup(Profile.SMALL, 1, 3, false, false, Rate.of(10), Rate.of(100), 10, 0);

    private final List<Sample.Join> joins = new ArrayList<>();
    private final List<Sample.Bulk> bulks = new ArrayList<>();
    private final List<Outage> outages = new ArrayList<>();

    @Test
    void latencyCountsFromThePlannedTimeAndLeavesOutTheWarmUp() {
        join(new Sample.Timing(0, -5 * MS, 0, 900 * MS), null);
        join(new Sample.Timing(0, 100 * MS, 130 * MS, 140 * MS), null);
        assertThat(window().joins()).isEqualTo(new Spread(1, 40, 40, 40, 40));
        assertThat(window().lateness().max()).isEqualTo(30);
    }

    @Test
    void aFailureIsInfinitelySlow() {
        IntStream.range(0, 99).forEach(i -> join(timing(0, i, i + 5), null));
        join(timing(0, 100, 101), "refused");
        assertThat(window().joins())
                .isEqualTo(new Spread(100, 5, 5, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY));
    }

    @Test
    void workThatEndsAfterTheRunIsNotAchieved() {
        join(timing(0, 9_000, 9_500), null);
        join(timing(0, 9_000, 12_000), null);
        assertThat(window().joinsPerSecond()).isEqualTo(0.1);
    }

    @Test
    void onlyQueriesOnTheVictimWhileItIsDownAreCountedApart() {
        outages.add(new Outage(Outage.Kind.KILL, 1, 2_000 * MS, 6_000 * MS, 6_000 * MS));
        join(timing(1, 1_990, 2_010), "broken");
        join(timing(1, 1_000, 1_010), null);
        join(timing(1, 7_000, 7_010), "refused after the return");
        join(timing(0, 3_000, 3_010), "refused elsewhere");
        assertThat(window().onVictim().count()).isEqualTo(1);
        assertThat(window().failedJoins()).isEqualTo(2);
    }

    @Test
    void aStallLastsUntilABulkIsSavedWhole() {
        LongStream.of(1, 2, 3, 7, 8, 9)
                .forEach(second ->
                        bulks.add(new Sample.Bulk(timing(0, 1_000 * second - 10, 1_000 * second), null, 100, 100, 0)));
        bulks.add(new Sample.Bulk(timing(0, 5_000, 5_010), "no leader", 200, 120, 80));
        assertThat(window().writeStallMillis()).isEqualTo(4_000);
        assertThat(window().acknowledgedShare()).isEqualTo(0.9);
    }

    @Test
    void beyondCapacityAnswersRefusalsAndOtherFailuresAreCountedApart() {
        join(timing(0, 1_000, 1_040), null);
        join(timing(0, 1_000, 3_000), "53000 the query waited for too long");
        join(timing(0, 1_000, 1_001), "08006 broken");
        bulks.add(new Sample.Bulk(timing(0, 1_000, 2_000), "HTTP 429", 100, 70, 10));
        bulks.add(new Sample.Bulk(timing(0, 1_000, 3_001), null, 100, 100, 0));
        Shedding shed = window().shedding();
        assertThat(shed.answered()).isEqualTo(new Spread(1, 40, 40, 40, 40));
        assertThat(shed.refused().max()).isEqualTo(2_000);
        assertThat(shed.otherFailures()).isEqualTo(1);
        assertThat(shed.promptWritesPerSecond()).isEqualTo(7);
        assertThat(shed.refusedWritesPerSecond()).isEqualTo(2);
    }

    @ParameterizedTest(name = "sent after {0} ms, and answered after {1}")
    @CsvSource({"5000, 5010, true", "10, 9000, false"})
    void aRunIsVoidIfItsBulksWereSentLateButNotIfTheyWereAnsweredLate(
            long sentMillis, long doneMillis, boolean isVoid) {
        bulks.add(new Sample.Bulk(new Sample.Timing(0, 0, sentMillis * MS, doneMillis * MS), null, 100, 100, 0));
        List<Usage> usage = List.of(new Usage(10, 1, 1, 1, 1, 1, 1));
        Recording run = new Recording(TEN_SECONDS, joins, bulks, List.of(), usage, outages);
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        new ReportPrinter(new PrintStream(text, true, UTF_8)).print(Report.of(run, Verdict.unchecked(List.of())));

        assertThat(text.toString(UTF_8).lines().toList().getLast()).startsWith(isVoid ? "VOID" : "RESULT");
    }

    private Window window() {
        return Window.of(new Recording(TEN_SECONDS, joins, bulks, List.of(), List.of(), outages));
    }

    private void join(Sample.Timing timing, String error) {
        joins.add(new Sample.Join(timing, error, QueryKind.LATEST, false, 1, 0));
    }

    private static Sample.Timing timing(int node, long plannedMillis, long doneMillis) {
        return new Sample.Timing(node, plannedMillis * MS, plannedMillis * MS, doneMillis * MS);
    }
}
