package io.cutline.joinindex.build;

import io.cutline.core.data.Column;
import io.cutline.shard.join.Origin;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The part of the heap that all projections but the large join indices share, since no query can take it back. Beyond it the idlest go,
 * and of those in use the join indices last. One that has gone is not built again until it would fit beside those that it must yield to.
 * Thread-safe.
 */
final class HeapShare {
    private static final int SHARE = 3;
    private static final int TICKS_IN_USE = 60;

    /** Its data may have shrunk by then. */
    private static final int TICKS_REMEMBERED = 3600;

    private record Name(UUID index, Column key, Optional<Origin> origin) {
        static Name of(ProjectionDemand demand) {
            return new Name(
                    demand.index,
                    demand.key.column(),
                    Optional.ofNullable(demand.learner).map(KeyTranslator::origin));
        }
    }

    private record Dropped(long bytes, long tick) {}

    private record Held(ProjectionDemand demand, long idleTicks, long bytes) {
        boolean isInUse() {
            return idleTicks <= TICKS_IN_USE;
        }

        boolean isJoinInUse() {
            return demand.learner != null && isInUse();
        }
    }

    private final Workshop workshop;
    private final Collection<ProjectionDemand> plain;
    private final Collection<ProjectionDemand> joined;
    private final Collection<KeyTranslator> learners;
    private final Map<Name, Dropped> dropped = new ConcurrentHashMap<>();

    /** Until then no further join index is begun. */
    private volatile long crowdedUntilTick;

    private volatile long bytesInUse;
    private volatile long joinBytesInUse;

    /** @param plain a live view, like the others */
    HeapShare(
            Workshop workshop,
            Collection<ProjectionDemand> plain,
            Collection<ProjectionDemand> joined,
            Collection<KeyTranslator> learners) {
        this.workshop = workshop;
        this.plain = plain;
        this.joined = joined;
        this.learners = learners;
    }

    /** Whether a join index that is not large may be begun. */
    boolean admits(UUID index, Column key, Origin origin) {
        return workshop.tick() >= crowdedUntilTick
                && (dropped.isEmpty() || wouldFit(new Name(index, key, Optional.of(origin)), joinBytesInUse));
    }

    private boolean wouldFit(Name name, long besideBytes) {
        Dropped last = dropped.get(name);
        return last == null || fits(last.bytes(), besideBytes);
    }

    private boolean fits(long bytes, long besideBytes) {
        return besideBytes == 0 || besideBytes + bytes <= workshop.cache().budgetBytes() / SHARE;
    }

    /** About once a second, on one thread at a time. */
    void enforce() {
        dropped.values().removeIf(last -> workshop.tick() - last.tick() > TICKS_REMEMBERED);
        List<Held> all = Stream.concat(
                        joined.stream().filter(index -> !index.isLarge()),
                        plain.stream().filter(ProjectionDemand::hasRows))
                .map(demand -> new Held(demand, demand.idleTicks(), demand.heapBytes()))
                .filter(held -> held.bytes() > 0)
                .sorted(Comparator.comparing(Held::isJoinInUse).reversed().thenComparingLong(Held::idleTicks))
                .toList();
        long bytes = 0;
        long inUse = 0;
        long joinsInUse = 0;
        for (Held held : all) {
            if (fits(held.bytes(), bytes)) {
                bytes += held.bytes();
                inUse += held.isInUse() ? held.bytes() : 0;
                joinsInUse += held.isJoinInUse() ? held.bytes() : 0;
            } else {
                drop(held);
            }
        }
        bytesInUse = inUse;
        joinBytesInUse = joinsInUse;
        plain.stream()
                .filter(demand -> !demand.hasRows() && !wouldFit(Name.of(demand), bytesInUse))
                .forEach(demand -> demand.keeper.rest(2));
    }

    private void drop(Held held) {
        ProjectionDemand demand = held.demand();
        dropped.put(Name.of(demand), new Dropped(held.bytes(), workshop.tick()));
        if (demand.learner == null) {
            demand.keeper.rest(TICKS_IN_USE);
            demand.drop();
        } else {
            demand.forget();
            learners.remove(demand.learner);
            demand.key.learntAt(workshop.tick(), 0);
            crowdedUntilTick = workshop.tick() + TICKS_IN_USE;
        }
    }
}
