package io.cutline.harness.check.judge;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Promise 9: what a flood's own clients get, and how the usual clients fare beside it and after it. */
record OverloadRules(Events events, Findings findings) {
    /** Of the capacity. It leaves something for the flood's clients, which run on the nodes' cores. */
    private static final double NEARLY_FULL = 0.7;

    /** {@code cutline.max_queue_wait}, and as long again to run. */
    private static final long PROMPT_MILLIS = 4_000;

    /** Half of {@code cutline.max_queue_wait}: a query that takes longer has waited its turn with the flood. */
    private static final long LIGHT_MILLIS = 1_000;

    private static final double LIGHT_ANSWERED = 0.9;
    private static final double WRITES_SAVED = 0.99;
    private static final long OLDEST_CUT_MILLIS = 5_000;
    private static final long SLACK_MILLIS = 100;
    private static final long SETTLING = Duration.ofSeconds(5).toNanos();

    /** An error of the usual clients begins with its SQLSTATE or its status. */
    private static final Pattern REFUSAL = Pattern.compile("(53[0-9A-Z]{3} |HTTP 429).*", Pattern.DOTALL);

    /** A request of the usual clients. */
    private record Request(Span span, Optional<String> error) {}

    void judge() {
        events.all(Event.Flood.class).forEach(flood -> {
            String name = "flood of %s at %s".formatted(flood.of(), Span.seconds(flood.from()));
            ownClients(name, flood);
            usualClients(name, flood);
            Predicate<Span> after = sentWithin(flood.to() + SETTLING, flood.to() + 2 * SETTLING);
            unharmed("5 s after the " + name, after, after);
        });
        events.all(Event.StalledClients.class).forEach(this::stalledClients);
    }

    private void stalledClients(Event.StalledClients spell) {
        String when = "beside stalled clients at " + Span.seconds(spell.from());
        unharmed(when, sentWithin(spell.from(), spell.to()), sentWithin(spell.stalled(), spell.to()));
        noFailure(when + ", a large query", requests(spell.beside()));
        asFast(
                when + ", a large query: p50",
                percentile(spell.beside().stream().map(Event.Reply::span), 50),
                percentile(spell.before().stream().map(Event.Reply::span), 50));
    }

    private void ownClients(String name, Event.Flood flood) {
        double rate = flood.rate();
        check(
                "rates in a flood",
                rate >= NEARLY_FULL * flood.capacity(),
                "%s: %.0f served a second, of a capacity of %.0f".formatted(name, rate, flood.capacity()));
        long p99 = percentile(flood.replies().stream().map(Event.Reply::span), 99);
        long refused = flood.replies().stream()
                .filter(reply -> reply.served() < 1 && reply.failure().isEmpty())
                .count();
        check(
                "waits in a flood",
                p99 <= PROMPT_MILLIS,
                "%s: %,d of %,d refused; p99 of the time to an answer or a refusal %,d ms"
                        .formatted(name, refused, flood.replies().size(), p99));
        noFailure(name, requests(flood.replies()));
    }

    private void usualClients(String name, Event.Flood flood) {
        Predicate<Span> during = sentWithin(flood.from(), flood.to());
        witnessed("beside the " + name, during);
        noFailure(
                "beside the " + name,
                queries()
                        .filter(query ->
                                sentWithin(flood.from(), flood.to() + SETTLING).test(query.span()))
                        .map(query -> new Request(
                                query.span(),
                                query.error().filter(REFUSAL.asMatchPredicate().negate())))
                        .toList());
        List<Request> light = joins().filter(join -> during.test(join.span())).toList();
        long median = percentile(light.stream().map(Request::span), 50);
        check(
                "spells of light joins",
                succeeded(light) >= LIGHT_ANSWERED * light.size() && median <= LIGHT_MILLIS,
                "%s: %,d of %,d light joins answered, p50 %,d ms"
                        .formatted(name, succeeded(light), light.size(), median));
        long oldest = ages(during).max().orElse(0);
        check("spells of cuts", oldest <= OLDEST_CUT_MILLIS, "%s: oldest cut %,d ms".formatted(name, oldest));
        if (flood.of() == Event.Excess.QUERIES) {
            List<Request> bulks =
                    bulks().filter(bulk -> during.test(bulk.span())).toList();
            long p99 = percentile(bulks.stream().map(Request::span), 99);
            check(
                    "spells of bulks",
                    succeeded(bulks) >= WRITES_SAVED * bulks.size() && p99 <= PROMPT_MILLIS,
                    "%s: %,d of %,d bulks saved whole, p99 %,d ms"
                            .formatted(name, succeeded(bulks), bulks.size(), p99));
        }
    }

    /** Nothing fails or is refused, cuts are made, and joins and bulks take little longer than while healthy. */
    private void unharmed(String when, Predicate<Span> judged, Predicate<Span> timed) {
        witnessed(when, timed);
        noFailure(
                when,
                Stream.concat(queries(), bulks())
                        .filter(request -> judged.test(request.span()))
                        .toList());
        long oldest = ages(judged).max().orElse(0);
        check("spells of cuts", oldest <= OLDEST_CUT_MILLIS, "%s: oldest cut %,d ms".formatted(when, oldest));
        asFast(when + ", joins", joins().map(Request::span).toList(), timed);
        asFast(when + ", bulks", bulks().map(Request::span).toList(), timed);
    }

    /** A spell without requests would keep every rule. */
    private void witnessed(String when, Predicate<Span> spell) {
        findings.check(
                Promise.NO_COLLAPSE,
                "spells with requests",
                joins().map(Request::span).anyMatch(spell)
                        && bulks().map(Request::span).anyMatch(spell),
                () -> when + ": no joins or no bulks were sent, so nothing can be judged");
    }

    private void asFast(String what, List<Span> all, Predicate<Span> timed) {
        asFast(
                what + ": p90",
                percentile(all.stream().filter(timed), 90),
                percentile(all.stream().filter(events::isHealthy), 90));
    }

    private void asFast(String what, long millis, long healthyMillis) {
        check(
                "spells as fast as before",
                millis <= 2 * healthyMillis + SLACK_MILLIS,
                "%s %,d ms, and %,d while healthy".formatted(what, millis, healthyMillis));
    }

    private void noFailure(String when, List<Request> requests) {
        List<Request> failed =
                requests.stream().filter(request -> request.error().isPresent()).toList();
        findings.add(
                Promise.NO_COLLAPSE,
                "requests",
                requests.size(),
                failed.stream()
                        .limit(1)
                        .map(first -> "%s: %,d of %,d requests failed, the first with %s (%s)"
                                .formatted(
                                        when,
                                        failed.size(),
                                        requests.size(),
                                        first.error().orElseThrow(),
                                        first.span()))
                        .toList());
    }

    private void check(String unit, boolean kept, String line) {
        findings.measured(kept ? line : line + " (BROKEN)");
        findings.check(Promise.NO_COLLAPSE, unit, kept, () -> line);
    }

    private static List<Request> requests(List<Event.Reply> replies) {
        return replies.stream()
                .map(reply -> new Request(reply.span(), reply.failure()))
                .toList();
    }

    private Stream<Request> joins() {
        return events.all(Event.Join.class).map(join -> new Request(join.span(), join.error()));
    }

    private Stream<Request> queries() {
        return Stream.of(
                        joins(),
                        events.all(Event.Read.class).map(read -> new Request(read.span(), Optional.empty())),
                        events.all(Event.FailedRead.class)
                                .map(read -> new Request(read.span(), Optional.of(read.error()))))
                .flatMap(requests -> requests);
    }

    private Stream<Request> bulks() {
        return events.all(Event.Bulk.class)
                .map(bulk -> new Request(
                        bulk.span(), bulk.whole() ? Optional.empty() : Optional.of("a bulk not saved whole")));
    }

    private LongStream ages(Predicate<Span> within) {
        return LongStream.concat(
                events.all(Event.Join.class)
                        .filter(join -> within.test(join.span()))
                        .mapToLong(Event.Join::ageMillis),
                events.all(Event.Read.class)
                        .filter(read -> read.mode() != Event.Mode.REPEAT && within.test(read.span()))
                        .mapToLong(Event.Read::ageMillis));
    }

    private static int succeeded(List<Request> requests) {
        return (int)
                requests.stream().filter(request -> request.error().isEmpty()).count();
    }

    private static Predicate<Span> sentWithin(long from, long to) {
        return span -> span.sent() >= from && span.sent() < to;
    }

    private static long percentile(Stream<Span> spans, int percent) {
        return TimingRules.percentile(spans.toList(), percent);
    }
}
