package io.cutline.cluster.witness;

import io.cutline.core.wire.Since;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.GroupInfo;
import io.cutline.metadata.IndexInfo;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * What witnesses have seen of groups' logs. Immutable.
 *
 * @param byGroup the last entry of each recent term, newest first
 */
@Since(value = 9, early = true)
public record Testimony(Map<UUID, List<WitnessedEntry>> byGroup) {
    public static final Testimony NONE = new Testimony(Map.of());

    /** An old disk loses the newest entries first. Older terms matter only to a witness that was long away. */
    private static final int TERMS_KEPT = 8;

    public Testimony {
        byGroup = Collections.unmodifiableMap(new LinkedHashMap<>(byGroup));
    }

    public boolean isEmpty() {
        return byGroup.isEmpty();
    }

    public List<WitnessedEntry> about(UUID group) {
        return byGroup.getOrDefault(group, List.of());
    }

    public Testimony plus(Testimony other) {
        if (isEmpty() || other.isEmpty()) {
            return isEmpty() ? other : this;
        }
        Map<UUID, List<WitnessedEntry>> both = new LinkedHashMap<>(byGroup);
        other.byGroup.forEach((group, entries) -> both.merge(group, entries, Testimony::union));
        return new Testimony(both);
    }

    /** Without what the other implies. */
    Testimony minus(Testimony other) {
        return filter((group, entry) -> !other.implies(group, entry));
    }

    boolean implies(UUID group, WitnessedEntry entry) {
        return about(group).stream().anyMatch(own -> own.implies(entry));
    }

    /** Without the groups that are gone, and the epochs that are over or that the metadata has forgotten. The state must be the newest. */
    public Testimony bindingIn(ClusterState state) {
        if (isEmpty()) {
            return this;
        }
        Map<UUID, Integer> epochs = new HashMap<>();
        for (IndexInfo index : state.indices().values()) {
            for (GroupInfo group : index.groups()) {
                epochs.put(group.id(), index.epoch());
            }
        }
        return filter((group, entry) -> entry.epoch() == epochs.getOrDefault(group, -1));
    }

    public Testimony filter(BiPredicate<UUID, WitnessedEntry> wanted) {
        Map<UUID, List<WitnessedEntry>> kept = new LinkedHashMap<>(byGroup);
        kept.replaceAll((group, entries) ->
                entries.stream().filter(entry -> wanted.test(group, entry)).toList());
        kept.values().removeIf(List::isEmpty);
        return new Testimony(kept);
    }

    static List<WitnessedEntry> union(List<WitnessedEntry> some, List<WitnessedEntry> others) {
        if (some.size() == 1 && others.size() == 1 && others.getFirst().implies(some.getFirst())) {
            return others;
        }
        List<WitnessedEntry> all =
                Stream.concat(some.stream(), others.stream()).distinct().toList();
        return all.stream()
                .filter(entry -> all.stream().noneMatch(other -> !other.equals(entry) && other.implies(entry)))
                .sorted(WitnessedEntry.BY_AGE.reversed())
                .limit(TERMS_KEPT)
                .toList();
    }
}
