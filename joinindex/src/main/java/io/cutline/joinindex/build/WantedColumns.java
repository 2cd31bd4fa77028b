package io.cutline.joinindex.build;

import io.cutline.core.settings.NodeSetting;
import io.cutline.joinindex.slab.Aids;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.WarmHints;
import io.cutline.shard.numbering.Extent;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The columns that scans have asked of one projection, and how each is best held. Thread-safe. */
final class WantedColumns implements AidWishes {
    private static final int TICKS_REFUSED = 600;

    /** Other nodes are told of what was asked for within so many ticks. */
    private static final int TICKS_TOLD = 120;

    private final ColumnCache cache;

    // The tick at which each was last asked for.
    private final Map<SharedField, Long> read = new ConcurrentHashMap<>();
    private final Map<SharedField, Long> filtered = new ConcurrentHashMap<>();
    private final Map<Optional<SharedField>, Long> ranked = new ConcurrentHashMap<>();
    private final Map<SharedField, Long> highest = new ConcurrentHashMap<>();
    private final Map<KeyTranslator, Long> linked = new ConcurrentHashMap<>();

    private final WantedSums summed =
            new WantedSums(NodeSetting.STORED_SUMS.choice().equals("on"));

    /** Those that were too wide, each with the tick at which that was found. */
    private final Map<SharedField, Long> refused = new ConcurrentHashMap<>();

    /** Those whose dictionaries had no room. */
    private final Set<Stored> uncoded = ConcurrentHashMap.newKeySet();

    WantedColumns(ColumnCache cache) {
        this.cache = cache;
    }

    /** @param links the learners of the further joins */
    void ask(Collection<SharedField> fields, Collection<SharedField> compared, Collection<KeyTranslator> links) {
        Long now = cache.tick();
        note(read, fields, now);
        note(filtered, compared, now);
        note(linked, links, now);
    }

    @Override
    public void askSummed(Optional<SharedField> by, List<SharedField> fields) {
        summed.ask(by, fields, cache.tick());
    }

    @Override
    public void askHighest(SharedField field) {
        if (highest.isEmpty() || highest.containsKey(field)) {
            note(highest, List.of(field), cache.tick());
        }
    }

    @Override
    public void askRanked(Optional<SharedField> field) {
        note(ranked, List.of(field), cache.tick());
    }

    /** As {@link #ask}, for another node's scans. They count as too long ago to be told back. */
    void adopt(Collection<SharedField> fields, Collection<SharedField> compared, Collection<KeyTranslator> links) {
        long then = cache.tick() - TICKS_TOLD;
        fields.forEach(field -> read.merge(field, then, Math::max));
        compared.forEach(field -> filtered.merge(field, then, Math::max));
        links.forEach(link -> linked.merge(link, then, Math::max));
    }

    /** Wants all that the other does, whose rows it has been given. */
    void inherit(WantedColumns other) {
        merge(other.read, read);
        merge(other.filtered, filtered);
        merge(other.ranked, ranked);
        merge(other.linked, linked);
        merge(other.refused, refused);
        uncoded.addAll(other.uncoded);
    }

    private static <T> void merge(Map<T, Long> from, Map<T, Long> into) {
        from.forEach((asked, tick) -> into.merge(asked, tick, Math::max));
    }

    /** @param extents those that joins last named, by their learner */
    WarmHints.Join wish(KeyTranslator driving, Map<KeyTranslator, List<Extent>> extents) {
        return new WarmHints.Join(
                Stream.concat(Stream.of(driving), lately(linked).filter(extents::containsKey))
                        .map(learner ->
                                new WarmHints.Key(learner.field().column(), learner.origin(), extents.get(learner)))
                        .toList(),
                lately(read).map(SharedField::column).toList(),
                lately(filtered).map(SharedField::column).toList());
    }

    private <T> Stream<T> lately(Map<T, Long> ticks) {
        return ticks.entrySet().stream()
                .filter(asked -> cache.tick() - asked.getValue() < TICKS_TOLD)
                .map(Map.Entry::getKey);
    }

    private static <T> void note(Map<T, Long> ticks, Collection<T> asked, Long now) {
        for (T each : asked) {
            if (!now.equals(ticks.get(each))) {
                ticks.put(each, now);
            }
        }
    }

    /** Forgets what has not been asked for in so many ticks, and says whether a column was among that. */
    boolean forgetIdle(long ticks) {
        Predicate<Long> idle = tick -> cache.tick() - tick > ticks;
        refused.values().removeIf(tick -> cache.tick() - tick > TICKS_REFUSED);
        uncoded.removeIf(column -> !column.equals(Stored.of(column.field())) || !read.containsKey(column.field()));
        filtered.values().removeIf(idle);
        ranked.values().removeIf(idle);
        highest.values().removeIf(tick -> cache.tick() - tick > Math.min(ticks, ProjectionDemand.TICKS_UNTIL_IDLE));
        summed.forgetBefore(cache.tick() - Math.min(ticks, ProjectionDemand.TICKS_UNTIL_IDLE));
        linked.values().removeIf(idle);
        return read.values().removeIf(idle);
    }

    /** Forgets the other links, and those whose further joins have turned to a new edition of their origin. */
    void keepLinks(Collection<KeyTranslator> learners) {
        linked.keySet().retainAll(learners);
        linked.entrySet()
                .removeIf(old -> linked.entrySet().stream()
                        .anyMatch(other -> other.getValue() - old.getValue() > 2 * TICKS_TOLD
                                && other.getKey().field().equals(old.getKey().field())
                                && other.getKey()
                                        .origin()
                                        .key()
                                        .equals(old.getKey().origin().key())));
    }

    Set<SharedField> fields() {
        return read.keySet();
    }

    Set<SharedField> filtered() {
        return filtered.keySet();
    }

    Set<KeyTranslator> links() {
        return linked.keySet();
    }

    boolean refusesAny(Collection<SharedField> fields) {
        return fields.stream().anyMatch(refused::containsKey);
    }

    List<Stored> columns() {
        return read.keySet().stream()
                .filter(field -> !refused.containsKey(field))
                .sorted(Comparator.comparing(field -> field.column().name()))
                .map(field -> uncoded.contains(Stored.of(field)) ? new Stored(field, null) : Stored.of(field))
                .toList();
    }

    Aids aids() {
        return new Aids(
                filtered.keySet().stream().map(Stored::of).collect(Collectors.toSet()),
                ranked.keySet().stream().map(field -> field.map(Stored::of)).collect(Collectors.toSet()),
                summed.chosen(),
                highest.keySet().stream().map(Stored::of).min(Stored.BY_NAME),
                linked.keySet().stream()
                        .flatMap(learner -> learner.filledLink().stream())
                        .collect(Collectors.toSet()));
    }

    /** It could not be copied in that way. */
    void noteLost(Stored column) {
        if (column.dictionary() != null) {
            uncoded.add(column);
        } else {
            refuse(column);
        }
    }

    /** Does without running sums for a while, and says whether it had wanted any. */
    boolean refuseSums() {
        return summed.refuseUntil(cache.tick() + TICKS_REFUSED);
    }

    void refuse(Stored column) {
        refused.put(column.field(), cache.tick());
    }
}
