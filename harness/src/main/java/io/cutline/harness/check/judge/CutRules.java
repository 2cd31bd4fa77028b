package io.cutline.harness.check.judge;

import io.cutline.harness.check.judge.Timelines.Moment;
import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Position;
import io.cutline.harness.check.seen.Promise;
import io.cutline.harness.check.seen.Span;
import io.cutline.harness.check.seen.Version;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The promises about what a query's cut holds. */
record CutRules(Events events, Ledger ledger, Timelines timelines, Findings findings) {
    private static final long MAX_STALENESS_MILLIS = 30_000;

    void judge() {
        List<Position> cuts = Stream.of(
                        events.all(Event.Read.class).map(Event.Read::cut),
                        events.all(Event.NamedRead.class).map(Event.NamedRead::cut),
                        events.all(Event.JoinCut.class).map(Event.JoinCut::cut))
                .flatMap(some -> some)
                .distinct()
                .toList();
        cuts.forEach(cut -> findings.check(Promise.NEVER_TORN, "different cuts", tear(cut)));
        nesting(cuts);
        exactness();
        connections();
        namedCuts();
        waitsFor();
        events.all(Event.Read.class).forEach(this::freshness);
        events.all(Event.Uncovered.class).forEach(this::coverage);
        events.all(Event.LostShardQuery.class)
                .forEach(query -> findings.check(
                        Promise.LOST_SHARD_IS_NAMED,
                        "queries",
                        query.status() / 100 != 2
                                && query.body().contains(query.index())
                                && query.body().matches("(?s).*(shard |\\[)\\d.*"),
                        query::toString));
    }

    /** Only a fault keeps an index out of a cut. */
    private void coverage(Event.Uncovered refusal) {
        Span first = refusal.first();
        var made =
                new Span(first.node(), first.sent() - TimeUnit.MILLISECONDS.toNanos(refusal.ageMillis()), first.done());
        findings.check(Promise.REPEATABLE_READ, "errors 40001", !events.isHealthy(made), refusal::toString);
    }

    private void exactness() {
        events.all(Event.Read.class)
                .collect(Collectors.groupingBy(Event.Read::cut, LinkedHashMap::new, Collectors.toList()))
                .forEach((cut, reads) -> {
                    Set<Version> right = ledger.at(cut);
                    reads.forEach(read -> exactness(read, right));
                });
    }

    private void exactness(Event.Read read, Set<Version> right) {
        Set<Version> got = new HashSet<>(read.rows());
        findings.check(
                Promise.EXACT,
                "probe answers",
                got.equals(right) && got.size() == read.rows().size(),
                () -> "%s at %s: %d rows for %d, lacks %s, should not have %s"
                        .formatted(
                                describe(read),
                                read.cut().seqNos(),
                                read.rows().size(),
                                right.size(),
                                someOnlyIn(right, got),
                                someOnlyIn(got, right)));
    }

    private void namedCuts() {
        events.all(Event.NamedRead.class)
                .collect(Collectors.groupingBy(Event.NamedRead::name))
                .forEach((name, reads) -> {
                    Event.NamedRead first = reads.getFirst();
                    findings.check(
                            first.promise(),
                            "cuts",
                            timelines
                                    .missing(first.cut(), Moment.ACKNOWLEDGED, first.askedFor())
                                    .map(write -> name + " lacks " + Timelines.describe(write)));
                    Set<Version> right = ledger.at(first.cut());
                    reads.forEach(read -> findings.check(
                            first.promise(),
                            "answers",
                            read.cut().equals(first.cut())
                                    && read.rows().size() == right.size()
                                    && Set.copyOf(read.rows()).equals(right),
                            () -> "%s has other numbers or rows than at first (%s)"
                                    .formatted(name, events.describe(read.span()))));
                });
    }

    private static List<Version> someOnlyIn(Set<Version> these, Set<Version> others) {
        return these.stream()
                .filter(version -> !others.contains(version))
                .limit(2)
                .toList();
    }

    /** It is enough to look at the last write to be sent, since whatever came before any other came before that one. */
    private Optional<String> tear(Position cut) {
        return timelines
                .lastSentIn(cut)
                .flatMap(effect -> timelines
                        .missing(cut, Moment.REVEALED, effect.sent())
                        .map(cause -> "a cut holds %s without %s"
                                .formatted(Timelines.describe(effect), Timelines.describe(cause))));
    }

    /** For each two sets of indices that were queried, all their cuts form one chain on the indices in both. */
    private void nesting(List<Position> cuts) {
        List<List<Position>> groups = List.copyOf(
                cuts.stream().collect(Collectors.groupingBy(Position::indices)).values());
        for (int i = 0; i < groups.size(); i++) {
            for (int j = i; j < groups.size(); j++) {
                Set<String> shared = groups.get(i)
                        .getFirst()
                        .on(groups.get(j).getFirst().indices())
                        .indices();
                chain(Stream.concat(groups.get(i).stream(), groups.get(j).stream())
                        .map(cut -> cut.on(shared)));
            }
        }
    }

    private void chain(Stream<Position> cuts) {
        List<Position> rising = cuts.distinct()
                .map(cut -> Map.entry(cut.total(), cut))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
        for (int i = 1; i < rising.size(); i++) {
            findings.check(
                    Promise.NEVER_BACKWARDS,
                    "pairs of cuts",
                    lag("the larger of two cuts", rising.get(i), rising.get(i - 1)));
        }
    }

    private void connections() {
        Map<Long, SortedMap<String, List<Long>>> reached = new HashMap<>();
        events.all(Event.Read.class)
                .forEach(read -> step(
                        describe(read), read.cut(), reached.computeIfAbsent(read.connection(), _ -> new TreeMap<>())));
        events.all(Event.Conversation.class).forEach(conversation -> {
            SortedMap<String, List<Long>> before = new TreeMap<>();
            conversation.cuts().forEach(cut -> step("an HTTP connection to node " + conversation.node(), cut, before));
        });
    }

    /** @param reached what the connection has read last of each index, which this brings up to date */
    private void step(String subject, Position cut, SortedMap<String, List<Long>> reached) {
        if (!reached.isEmpty()) {
            findings.check(Promise.NEVER_BACKWARDS, "steps on a connection", lag(subject, cut, new Position(reached)));
        }
        reached.putAll(cut.seqNos());
    }

    private void freshness(Event.Read read) {
        // The age is in whole milliseconds.
        long covered = read.span().sent() - TimeUnit.MILLISECONDS.toNanos(read.ageMillis() + 1);
        findings.check(Promise.TRUE_AGE, "answers", lackOfAcknowledged(read, covered));
        if (read.mode() != Event.Mode.REPEAT) {
            findings.check(
                    Promise.MAX_STALENESS, "answers", read.ageMillis() <= MAX_STALENESS_MILLIS, () -> describe(read));
        }
        switch (read.mode()) {
            case REFRESH -> {}
            case LATEST ->
                findings.check(
                        Promise.LATEST,
                        "answers",
                        lackOfAcknowledged(read, read.span().sent()));
            case MIN_CUT ->
                findings.check(
                        Promise.MIN_CUT,
                        "answers",
                        lag(describe(read), read.cut(), read.reference().orElseThrow()));
            case REPEAT ->
                findings.check(
                        Promise.REPEATABLE_READ,
                        "transactions",
                        read.reference().equals(Optional.of(read.cut())),
                        () -> describe(read) + " moved from " + read.reference().orElseThrow() + " to " + read.cut());
        }
    }

    /** Judged in a healthy cluster only: a node that is cut off cannot know of the write, and says how old its cut is. */
    private void waitsFor() {
        var waited = new Timelines(ledger.entries()
                .filter(entry -> entry.write().waitFor()
                        && events.isHealthy(entry.write().span()))
                .map(Ledger.Entry::applied));
        events.all(Event.Read.class)
                .filter(read -> read.mode() != Event.Mode.REPEAT && events.isHealthy(read.span()))
                .forEach(read -> findings.check(
                        Promise.WAIT_FOR,
                        "answers",
                        waited.missing(
                                        read.cut(),
                                        Moment.ACKNOWLEDGED,
                                        read.span().sent())
                                .map(write -> lacks(read, write))));
    }

    private Optional<String> lackOfAcknowledged(Event.Read read, long before) {
        return timelines.missing(read.cut(), Moment.ACKNOWLEDGED, before).map(write -> lacks(read, write));
    }

    private String lacks(Event.Read read, Event.Applied write) {
        return describe(read) + " lacks " + Timelines.describe(write) + ", acknowledged "
                + Span.seconds(write.acknowledged());
    }

    private static Optional<String> lag(String subject, Position cut, Position floor) {
        return cut.behind(floor)
                .map(shard -> "%s has %s at %d, behind %d".formatted(subject, shard, cut.of(shard), floor.of(shard)));
    }

    private String describe(Event.Read read) {
        return "a %s query with age_ms %d (%s)".formatted(read.mode(), read.ageMillis(), events.describe(read.span()));
    }
}
