package io.cutline.harness.check.judge;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Event.Outcome;
import io.cutline.harness.check.seen.Key;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import io.cutline.harness.check.seen.Version;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The promises about writes and {@code GET}. */
record DocumentRules(Events events, Ledger ledger, Findings findings) {
    private static final long TOMBSTONE_NANOS = Duration.ofMinutes(10).toNanos();
    private static final Set<Integer> UNMET_CONDITION = Set.of(404, 409);

    void judge() {
        events.all(Event.Deletion.class).forEach(this::deletion);
        Map<Key, Outcome.Saved> previous = new HashMap<>();
        events.all(Event.Write.class).forEach(write -> {
            condition(write);
            sightings(write);
            if (write.outcome() instanceof Outcome.Saved saved) {
                count(write.span(), previous.put(write.key(), saved), saved);
            }
        });
        events.all(Event.Get.class).forEach(get -> {
            findings.check(Promise.REAL_TIME_GET, "GETs", staleness(get));
            if (get.last()) {
                findings.check(Promise.DURABLE, "probe documents at the end", staleness(get));
                countAtLast(get, previous.get(get.key()));
            }
        });
        events.all(Event.Doubt.class).forEach(this::silence);
        events.all(Event.Doubt.class)
                .mapToLong(Event.Doubt::from)
                .min()
                .ifPresent(from -> events.all(Event.Get.class)
                        .filter(get -> get.span().sent() > from)
                        .forEach(get -> findings.check(Promise.NO_STALE_VOICE, "GETs from then on", staleness(get))));
        events.all(Event.WriteAlone.class)
                .forEach(write -> findings.check(
                        Promise.INDEPENDENT_SHARDS, write.situation(), write.status() / 100 == 2, write::toString));
        events.all(Event.WriteWithoutLease.class)
                .forEach(write -> findings.check(
                        Promise.INDEPENDENT_SHARDS,
                        "refusals once the lease has lapsed",
                        write.status() == 503,
                        write::toString));
    }

    /** The writer knows what its document holds, so it knows whether a condition is met. */
    private void condition(Event.Write write) {
        boolean right = switch (write.outcome()) {
            case Outcome.Saved _ -> !write.kind().mustBeRefused();
            case Outcome.Refused(int status) -> write.kind().mustBeRefused() || !UNMET_CONDITION.contains(status);
            case Outcome.Unknown _ -> true;
        };
        findings.check(Promise.CONDITIONS, "writes", right, () -> describe(write) + " got " + write.outcome());
    }

    private void sightings(Event.Write write) {
        if (write.token() == Version.DELETED) {
            return;
        }
        List<Version> seen = ledger.seen(write.key()).stream()
                .filter(version -> version.token() == write.token())
                .toList();
        Supplier<String> violation = () -> describe(write) + " was seen as " + seen;
        if (write.outcome() instanceof Outcome.Refused) {
            findings.check(Promise.REFUSED_IS_NOT_APPLIED, "refused writes", seen.isEmpty(), violation);
        } else {
            String unit = write.outcome() instanceof Outcome.Saved ? "acknowledged writes" : "writes in doubt";
            findings.check(Promise.AT_MOST_ONCE, unit, seen.size() <= 1, violation);
        }
    }

    /** {@code _version} counts a document's writes, so it shows one too many or too few that nobody saw in time. */
    private void count(Span span, Outcome.Saved before, Outcome.Saved after) {
        if (before != null && before.version().isDeleted()) {
            return;
        }
        long expected = before == null ? 1 : before.count() + 1;
        Supplier<String> violation = () -> "%s followed %s (%s)".formatted(after, before, events.describe(span));
        findings.check(Promise.AT_MOST_ONCE, "steps of _version", after.count() <= expected, violation);
        findings.check(Promise.DURABLE, "steps of _version", after.count() >= expected, violation);
    }

    private void countAtLast(Event.Get get, Outcome.Saved lastSaved) {
        get.version()
                .filter(version -> !version.isDeleted() && (lastSaved == null || !version.equals(lastSaved.version())))
                .ifPresent(inDoubt -> count(get.span(), lastSaved, new Outcome.Saved(inDoubt, get.count())));
    }

    /** A GET shows a write that had been sent, and none older than one revealed before the GET was. */
    private Optional<String> staleness(Event.Get get) {
        List<Ledger.Entry> entries = ledger.of(get.key());
        Optional<Ledger.Entry> due =
                Ledger.newest(entries, entry -> entry.revealed() < get.span().sent());
        boolean right;
        if (get.version().isPresent()) {
            List<Ledger.Entry> allowed =
                    entries.subList(due.map(entries::lastIndexOf).orElse(0), entries.size());
            right = allowed.stream()
                    .anyMatch(entry -> entry.version().equals(get.version().get())
                            && entry.write().span().sent() < get.span().done());
        } else {
            right = due.map(entry -> entry.version().isDeleted()
                            && get.span().done() - entry.write().span().sent() > TOMBSTONE_NANOS)
                    .orElse(true);
        }
        return right
                ? Optional.empty()
                : Optional.of("GET %s (%s) gave %s after %s"
                        .formatted(
                                get.key(),
                                events.describe(get.span()),
                                get.version().map(Version::toString).orElse("nothing"),
                                due.map(entry -> entry.version() + " was revealed at " + Span.seconds(entry.revealed()))
                                        .orElse("no write")));
    }

    /** Copies that may have forgotten something must neither save a write nor answer a GET between them. */
    private void silence(Event.Doubt doubt) {
        Stream<Span> saved = ledger.entries()
                .filter(entry -> entry.version().shard().equals(doubt.shard())
                        && entry.write().outcome() instanceof Outcome.Saved)
                .map(entry -> entry.write().span());
        Stream<Span> got = events.all(Event.Get.class)
                .filter(get -> ledger.of(get.key()).stream()
                        .limit(1)
                        .anyMatch(entry -> entry.version().shard().equals(doubt.shard())))
                .map(Event.Get::span);
        findings.add(
                Promise.NO_STALE_VOICE,
                "spells with only an old and an empty disk up",
                1,
                Stream.concat(saved, got)
                        .filter(span -> span.sent() > doubt.from() && span.done() < doubt.to())
                        .map(span -> "%s answered (%s)".formatted(doubt.shard(), events.describe(span)))
                        .toList());
    }

    private String describe(Event.Write write) {
        return "%s of %s with token %d (%s)"
                .formatted(write.kind(), write.key(), write.token(), events.describe(write.span()));
    }

    /** What was sent before the deletion was acknowledged may rightly have met the old index. */
    private void deletion(Event.Deletion deletion) {
        String when = "an index whose deletion was acknowledged at " + Span.seconds(deletion.acknowledged());
        deletion.reads().stream()
                .filter(read -> read.span().sent() > deletion.acknowledged())
                .forEach(read -> findings.check(
                        Promise.SCHEMA,
                        "reads after a deletion",
                        !read.found(),
                        () -> "%s was answered from %s (%s)"
                                .formatted(read.what(), when, events.describe(read.span()))));
        deletion.writes().stream()
                .filter(write -> write.span().sent() > deletion.acknowledged())
                .forEach(write -> findings.check(
                        Promise.DURABLE,
                        "writes after a deletion",
                        write.found(),
                        () -> "%s was lost with %s (%s)".formatted(write.what(), when, events.describe(write.span()))));
    }
}
