package io.cutline.harness.report;

import io.cutline.harness.load.Sample;
import io.cutline.harness.workload.QueryKind;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What became of the requests that were planned in a window, for a load beyond capacity. Refusals are expected there, so they
 * are counted apart, and not as infinitely slow answers.
 *
 * @param answered the latency of the queries that got their rows
 * @param refused how long a query waited for its 53xxx
 * @param otherFailures queries that failed in any other way, or that the generator had no connection for
 * @param promptWritesPerSecond those acknowledged within two seconds of their planned time
 * @param refusedWritesPerSecond those that got a 4xx, or that the generator had to drop
 */
public record Shedding(
        Spread answered,
        Map<QueryKind, Double> answersPerSecond,
        Spread refused,
        long otherFailures,
        double promptWritesPerSecond,
        double refusedWritesPerSecond) {
    private static final double PROMPT_MILLIS = 2_000;

    static Shedding of(List<Sample.Join> joins, List<Sample.Bulk> bulks, double seconds) {
        Spread answered = Spread.ofLatency(joins.stream().filter(Sample::ok));
        Spread refused = Spread.of(joins.stream().filter(Sample.Join::refused).mapToDouble(Sample::elapsedMillis));
        double prompt = bulks.stream()
                .filter(bulk -> bulk.elapsedMillis() <= PROMPT_MILLIS)
                .mapToDouble(Sample.Bulk::acknowledged)
                .sum();
        double refusedWrites = bulks.stream()
                .mapToDouble(bulk -> bulk.offered() - bulk.acknowledged() - bulk.unknown())
                .sum();
        return new Shedding(
                answered,
                joins.stream()
                        .filter(Sample::ok)
                        .collect(Collectors.groupingBy(
                                Sample.Join::kind, TreeMap::new, Collectors.summingDouble(_ -> 1 / seconds))),
                refused,
                joins.size() - answered.count() - refused.count(),
                prompt / seconds,
                refusedWrites / seconds);
    }
}
