package io.cutline.harness.check.judge;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Period;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Promise 4, and the times in 6 and 8, which hold only while the load is within the cluster's capacity. */
record TimingRules(Events events, Findings findings) {
    private static final long FRESH_MILLIS = 1_500;
    private static final long RESUME_MILLIS = 5_000;
    private static final long PROMPT_MILLIS = 10_000;

    /** By how much a write that does not need a slow node may take longer beside it, at the median and at p90. */
    private static final long MEDIAN_SLACK_MILLIS = 25;

    private static final long P90_SLACK_MILLIS = 100;

    private record Aged(Span span, long millis) {
        @Override
        public String toString() {
            return "%,d ms (node %d, %s)".formatted(millis, span.node(), Span.seconds(span.sent()));
        }
    }

    void judge() {
        List<Aged> joinAges = events.all(Event.Join.class)
                .filter(join -> join.error().isEmpty())
                .map(join -> new Aged(join.span(), join.ageMillis()))
                .toList();
        freshness("joins", joinAges.stream());
        events.all(Event.Read.class)
                .collect(Collectors.groupingBy(
                        read -> read.cut().indices().toString(), TreeMap::new, Collectors.toList()))
                .forEach((indices, reads) -> freshness(indices, ages(reads.stream())));
        events.all(Event.WriteTimes.class).forEach(this::independence);
        events.all(Event.LostShardQuery.class)
                .forEach(query -> findings.check(
                        Promise.LOST_SHARD_IS_NAMED,
                        "times to fail",
                        millis(query.span()) <= PROMPT_MILLIS,
                        query::toString));
        List<Aged> ages = Stream.concat(joinAges.stream(), ages(events.all(Event.Read.class)))
                .toList();
        List<Aged> stalls = writeStalls();
        events.periods().filter(period -> period.victim().isPresent()).forEach(period -> {
            Aged stall = longest(stalls, period);
            Aged age = longest(ages, period);
            String line = "%s: writes stalled %s, oldest cut %s".formatted(period, stall, age);
            findings.measured(
                    "%s, slowest join %s, joins under way %d".formatted(line, slowestJoin(period), underWay(period)));
            findings.check(
                    Promise.AVAILABLE,
                    "faults of one node",
                    Math.max(stall.millis(), age.millis()) <= RESUME_MILLIS,
                    () -> line);
        });
    }

    private static Stream<Aged> ages(Stream<Event.Read> reads) {
        return reads.filter(read -> read.mode() != Event.Mode.REPEAT)
                .map(read -> new Aged(read.span(), read.ageMillis()));
    }

    private void freshness(String subject, Stream<Aged> answers) {
        List<Aged> ages = answers.filter(answer -> events.isHealthy(answer.span()))
                .sorted(Comparator.comparingLong(Aged::millis))
                .toList();
        if (!ages.isEmpty()) {
            long p99 = ages.get(Math.ceilDiv(ages.size() * 99, 100) - 1).millis();
            String line = "healthy, %s: age_ms p50 %,d, p99 %,d, most %s"
                    .formatted(subject, ages.get(ages.size() / 2).millis(), p99, ages.getLast());
            findings.measured(line);
            findings.add(
                    Promise.FRESH,
                    "answers while healthy",
                    ages.size(),
                    p99 < FRESH_MILLIS ? List.of() : List.of(line));
        }
    }

    private void independence(Event.WriteTimes times) {
        long medianBefore = percentile(times.before(), 50);
        long median = percentile(times.during(), 50);
        long p90Before = percentile(times.before(), 90);
        long p90 = percentile(times.during(), 90);
        String line = "writes that do not need slow node %d: p50 %,d ms, from %,d; p90 %,d ms, from %,d"
                .formatted(times.slowed(), median, medianBefore, p90, p90Before);
        findings.measured(line);
        findings.check(
                Promise.INDEPENDENT_SHARDS,
                "spells of timed writes",
                !times.during().isEmpty()
                        && median <= medianBefore + MEDIAN_SLACK_MILLIS
                        && p90 <= p90Before + P90_SLACK_MILLIS,
                () -> line);
    }

    /** In milliseconds, and 0 if there are no spans. */
    static long percentile(List<Span> spans, int percent) {
        return spans.stream()
                .mapToLong(TimingRules::millis)
                .sorted()
                .limit(Math.ceilDiv(spans.size() * percent, 100))
                .max()
                .orElse(0);
    }

    /**
     * For each bulk, how long it was until that bulk or a later one was saved whole. A bulk reaches every group, and
     * bulks keep coming whatever becomes of them.
     */
    private List<Aged> writeStalls() {
        List<Event.Bulk> newestFirst = events.all(Event.Bulk.class)
                .sorted(Comparator.comparingLong(bulk -> -bulk.span().sent()))
                .toList();
        List<Aged> stalls = new ArrayList<>();
        long resumed =
                newestFirst.stream().mapToLong(bulk -> bulk.span().done()).max().orElse(0);
        for (Event.Bulk bulk : newestFirst) {
            resumed = bulk.whole() ? Math.min(resumed, bulk.span().done()) : resumed;
            var span = new Span(bulk.span().node(), bulk.span().sent(), resumed);
            stalls.add(new Aged(span, millis(span)));
        }
        return stalls;
    }

    /** How many joins on other nodes the fault hit halfway. */
    private long underWay(Period period) {
        return events.all(Event.Join.class)
                .map(Event.Join::span)
                .filter(span -> span.sent() < period.from() && period.overlaps(span) && !period.excuses(span))
                .count();
    }

    private Aged slowestJoin(Period period) {
        return longest(
                events.all(Event.Join.class)
                        .map(join -> new Aged(join.span(), millis(join.span())))
                        .toList(),
                period);
    }

    private Aged longest(List<Aged> samples, Period period) {
        return samples.stream()
                .filter(sample -> period.overlaps(sample.span()) && !events.isExcused(sample.span()))
                .max(Comparator.comparingLong(Aged::millis))
                .orElse(new Aged(new Span(0, period.from(), period.from()), 0));
    }

    private static long millis(Span span) {
        return TimeUnit.NANOSECONDS.toMillis(span.done() - span.sent());
    }
}
