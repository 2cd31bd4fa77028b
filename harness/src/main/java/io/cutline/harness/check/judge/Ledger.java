package io.cutline.harness.check.judge;

import io.cutline.harness.check.seen.Event;
import io.cutline.harness.check.seen.Key;
import io.cutline.harness.check.seen.Position;
import io.cutline.harness.check.seen.Span;
import io.cutline.harness.check.seen.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Which writes to the probe documents were applied: those acknowledged, and those in doubt that somebody saw. */
final class Ledger {
    private final Map<Version, Long> firstSeen = new HashMap<>();
    private final Map<Key, List<Version>> seen = new HashMap<>();
    private final Map<Key, List<Entry>> applied = new LinkedHashMap<>();

    /** @param revealed when any client first learnt of it */
    record Entry(Event.Write write, Version version, long revealed) {
        Event.Applied applied() {
            long acknowledged = write.outcome() instanceof Event.Outcome.Saved
                    ? write.span().done()
                    : Event.Applied.NEVER;
            return new Event.Applied(
                    version.shard(), version.seqNo(), write.span().sent(), acknowledged, revealed);
        }
    }

    Ledger(Events events) {
        events.all(Event.Get.class).forEach(get -> get.version().ifPresent(version -> see(version, get.span())));
        events.all(Event.Read.class).forEach(read -> read.rows().forEach(row -> see(row, read.span())));
        events.all(Event.Write.class).forEach(this::enter);
    }

    /** In the order in which they were written. */
    List<Entry> of(Key key) {
        return applied.getOrDefault(key, List.of());
    }

    Stream<Entry> entries() {
        return applied.values().stream().flatMap(List::stream);
    }

    /** The different versions of a document that any client was shown. */
    List<Version> seen(Key key) {
        return seen.getOrDefault(key, List.of());
    }

    /** The documents that exist at a cut. */
    Set<Version> at(Position cut) {
        Set<Version> live = new HashSet<>();
        applied.forEach((key, entries) -> {
            if (cut.indices().contains(key.index())) {
                long last = cut.of(entries.getFirst().version().shard());
                newest(entries, entry -> entry.version().seqNo() <= last)
                        .map(Entry::version)
                        .filter(version -> !version.isDeleted())
                        .ifPresent(live::add);
            }
        });
        return live;
    }

    static Optional<Entry> newest(List<Entry> entries, Predicate<Entry> test) {
        for (Entry entry : entries.reversed()) {
            if (test.test(entry)) {
                return Optional.of(entry);
            }
        }
        return Optional.empty();
    }

    private void see(Version version, Span span) {
        if (!firstSeen.containsKey(version)) {
            seen.computeIfAbsent(version.key(), _ -> new ArrayList<>()).add(version);
        }
        firstSeen.merge(version, span.done(), Math::min);
    }

    private void enter(Event.Write write) {
        Optional<Version> version = switch (write.outcome()) {
            case Event.Outcome.Saved saved -> {
                see(saved.version(), write.span());
                yield Optional.of(saved.version());
            }
            case Event.Outcome.Refused _ -> Optional.empty();
            case Event.Outcome.Unknown _ -> firstSighting(write);
        };
        version.ifPresent(found -> applied.computeIfAbsent(write.key(), _ -> new ArrayList<>())
                .add(new Entry(write, found, firstSeen.get(found))));
    }

    /** Deletes have no token of their own, so one is known by coming after all the document's other writes. */
    private Optional<Version> firstSighting(Event.Write write) {
        long before = of(write.key()).isEmpty()
                ? -1
                : of(write.key()).getLast().version().seqNo();
        return seen(write.key()).stream()
                .filter(version -> version.token() == write.token() && version.seqNo() > before)
                .min(Comparator.comparingLong(Version::seqNo));
    }
}
