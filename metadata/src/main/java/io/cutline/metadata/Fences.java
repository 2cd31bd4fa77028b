package io.cutline.metadata;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the metadata remembers so that an act can be forced on nodes that are out of reach. See journal/write-lease.md.
 *
 * @param lapsing the processes that are not listed as up, and so get no grants, but whose last lease may still run
 */
public record Fences(List<Lapsing> lapsing, List<Freeze> freezes) {
    public static final Fences NONE = new Fences(List.of(), List.of());

    /** @param lastUpVersion tells one absence of a process from the next */
    public record Lapsing(Holder holder, long lastUpVersion) {}

    /**
     * Groups of which an operator is about to give up replicas. A node that knows of this answers nothing for them.
     *
     * @param absent the nodes that are given up because they are down. The return of any ends the freeze
     */
    public record Freeze(UUID id, String index, List<UUID> groups, List<String> absent) {}

    /** After a change in which processes are up, from {@code version} on. */
    Fences following(List<Holder> wereUp, List<Holder> areUp, long version) {
        Map<String, Holder> up = Maps.uniqueIndex(areUp, Holder::node);
        List<Lapsing> away = Stream.concat(
                        lapsing.stream(), wereUp.stream().map(holder -> new Lapsing(holder, version)))
                .filter(each -> !up.containsKey(each.holder().node())
                        || !up.get(each.holder().node()).isInPlaceOf(each.holder()))
                .toList();
        return new Fences(away, freezes)
                .thawed(freeze -> areUp.stream().map(Holder::node).anyMatch(freeze.absent()::contains));
    }

    Fences with(Lapsing another) {
        return new Fences(Stream.concat(lapsing.stream(), Stream.of(another)).toList(), freezes);
    }

    public Fences with(Freeze another) {
        return new Fences(
                lapsing, Stream.concat(freezes.stream(), Stream.of(another)).toList());
    }

    public Fences without(Collection<Lapsing> lapsed) {
        Set<Lapsing> ended = Set.copyOf(lapsed);
        return new Fences(lapsing.stream().filter(each -> !ended.contains(each)).toList(), freezes);
    }

    public Fences thawed(Predicate<Freeze> ends) {
        return new Fences(lapsing, freezes.stream().filter(ends.negate()).toList());
    }

    public boolean hasFreeze(UUID id) {
        return freezes.stream().anyMatch(freeze -> freeze.id().equals(id));
    }

    /** Asked for every request. */
    public boolean isFrozen(UUID group) {
        return !freezes.isEmpty()
                && freezes.stream().anyMatch(freeze -> freeze.groups().contains(group));
    }
}
