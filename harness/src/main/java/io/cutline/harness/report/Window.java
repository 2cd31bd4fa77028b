package io.cutline.harness.report;

import io.cutline.harness.load.Sample;
import io.cutline.harness.workload.QueryKind;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The figures for the requests that were planned in one stretch of a run. The achieved rates count instead what was
 * completed in it, so that a cluster which falls behind is not credited with the offered rate.
 *
 * @param onVictim queries that were in flight on a node while it was down. They are in no other figure.
 * @param resentJoins other queries whose connection turned out to be broken
 * @param acknowledgedShare of the offered writes; those of unknown outcome count as not saved
 * @param writeStallMillis the longest time that a bulk waited, or that no bulk at all was saved whole
 * @param lateness how long after its planned time the generator sent a request
 */
public record Window(
        double fromSecond,
        double toSecond,
        Spread joins,
        Map<QueryKind, Spread> byQuery,
        double slowestLightMillis,
        long failedJoins,
        long resentJoins,
        Spread onVictim,
        double joinsPerSecond,
        double rowsPerSecond,
        Spread cutAge,
        Spread bulks,
        double offeredWritesPerSecond,
        double writesPerSecond,
        double acknowledgedShare,
        long unknownWrites,
        double writeStallMillis,
        Spread lateness,
        Shedding shedding) {

    /** The whole timed part. */
    public static Window of(Recording run) {
        return of(run, 0, run.setup().seconds());
    }

    /** The stretch is cut short where it reaches outside the timed part. */
    static Window of(Recording run, double fromSecond, double toSecond) {
        var span = new Span((long) (Math.max(fromSecond, 0) * 1e9), (long)
                (Math.min(toSecond, run.setup().seconds()) * 1e9));
        Predicate<Sample> caught = sample -> run.outages().stream().anyMatch(outage -> outage.caught(sample));
        List<Sample.Join> joins =
                span.planned(run.joins()).filter(caught.negate()).toList();
        List<Sample.Bulk> offered = span.planned(run.bulks()).toList();
        List<Sample.Bulk> bulks = offered.stream().filter(caught.negate()).toList();
        double offeredWrites =
                offered.stream().mapToDouble(Sample.Bulk::offered).sum();
        return new Window(
                span.from / 1e9,
                span.to / 1e9,
                Spread.ofLatency(joins.stream()),
                byQuery(joins),
                Spread.ofLatency(joins.stream().filter(join -> !join.kind().isHeavy()))
                        .max(),
                joins.stream().filter(join -> !join.ok()).count(),
                joins.stream().filter(Sample.Join::resent).count(),
                Spread.ofLatency(span.planned(run.joins()).filter(caught)),
                span.perSecond(
                        (double) span.done(run.joins()).filter(Sample::ok).count()),
                span.perSecond(
                        span.done(run.joins()).mapToDouble(Sample.Join::rows).sum()),
                Spread.of(joins.stream()
                        .filter(join -> join.ok() && join.kind() != QueryKind.MONTH_END)
                        .mapToDouble(Sample.Join::cutAgeMillis)),
                Spread.ofLatency(bulks.stream()),
                span.perSecond(offeredWrites),
                span.perSecond(span.done(run.bulks())
                        .mapToDouble(Sample.Bulk::acknowledged)
                        .sum()),
                offered.stream().mapToDouble(Sample.Bulk::acknowledged).sum() / offeredWrites,
                offered.stream().mapToLong(Sample.Bulk::unknown).sum(),
                offered.isEmpty() ? Double.NaN : Math.max(longestWait(bulks), longestGap(run.bulks(), span)) / 1e6,
                Spread.of(Stream.<Sample>concat(joins.stream(), bulks.stream())
                        .map(Sample::timing)
                        .mapToDouble(timing -> (timing.sent() - timing.planned()) / 1e6)),
                Shedding.of(joins, bulks, (span.to - span.from) / 1e9));
    }

    private static Map<QueryKind, Spread> byQuery(List<Sample.Join> joins) {
        return joins.stream()
                .collect(Collectors.groupingBy(
                        Sample.Join::kind,
                        TreeMap::new,
                        Collectors.collectingAndThen(Collectors.toList(), kind -> Spread.ofLatency(kind.stream()))));
    }

    private static long longestWait(List<Sample.Bulk> bulks) {
        return bulks.stream()
                .map(Sample::timing)
                .mapToLong(timing -> timing.done() - timing.planned())
                .max()
                .orElse(0);
    }

    private static long longestGap(List<Sample.Bulk> bulks, Span span) {
        long previous = span.from;
        long longest = 0;
        for (long saved : span.done(bulks)
                .filter(Sample::ok)
                .mapToLong(bulk -> bulk.timing().done())
                .sorted()
                .toArray()) {
            longest = Math.max(longest, saved - previous);
            previous = saved;
        }
        return Math.max(longest, span.to - previous);
    }

    private record Span(long from, long to) {
        <S extends Sample> Stream<S> planned(List<S> samples) {
            return samples.stream().filter(sample -> holds(sample.timing().planned()));
        }

        <S extends Sample> Stream<S> done(List<S> samples) {
            return samples.stream().filter(sample -> holds(sample.timing().done()));
        }

        double perSecond(double count) {
            return count * 1e9 / (double) (to - from);
        }

        private boolean holds(long time) {
            return from <= time && time < to;
        }
    }
}
