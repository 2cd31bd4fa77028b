package io.cutline.joinindex.build;

import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.SharedField;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gives a node's join indices the memory that other projections and cached columns have. Those are mostly what joins leave behind
 * while they wait for their index. Thread-safe.
 *
 * @param plain a live view, like the others
 */
record Precedence(
        Workshop workshop,
        Collection<ProjectionDemand> plain,
        Collection<ProjectionDemand> joined,
        Collection<KeyTranslator> learners) {
    /** A projection that takes less than one part in this many of a pool is not worth dropping for its room. */
    private static final int EVICTED_SHARE = 64;

    /** While columns are short of room, a projection goes after so many idle ticks. */
    private static final int TICKS_IDLE_IN_SHORTAGE = 60;

    /** Drops the largest projection that gives way to this one. False if there is none worth dropping. */
    boolean evictFor(ProjectionDemand wanted) {
        return evictLargest(demand -> !demand.equals(wanted) && givesWay(demand, wanted));
    }

    private static boolean givesWay(ProjectionDemand demand, ProjectionDemand wanted) {
        boolean isIdle = demand.idleTicks() > ProjectionDemand.TICKS_UNTIL_IDLE;
        if (demand.learner == null) {
            return isIdle || wanted.learner != null;
        }
        boolean isReplaced =
                wanted.learner != null && (demand.lending.isOrphan() || wanted.claim.supersedes(demand.claim));
        // A large one outlasts a pause of its joins. One without rows is weighed against it where room is granted.
        return demand.isLarge() ? isReplaced && wanted.isLarge() && wanted.hasRows() : isIdle || isReplaced;
    }

    private boolean evictLargest(Predicate<ProjectionDemand> mayGo) {
        Optional<ProjectionDemand> largest = Stream.concat(plain.stream(), joined.stream())
                .filter(mayGo)
                .filter(demand -> demand.keeper.offHeapBytes() > workshop.pool().limitBytes() / EVICTED_SHARE)
                .max(Comparator.comparingLong(demand -> demand.keeper.offHeapBytes()));
        largest.ifPresent(Precedence::evict);
        return largest.isPresent();
    }

    private static void evict(ProjectionDemand demand) {
        if (demand.learner != null && demand.isLarge()) {
            demand.forget();
        } else {
            demand.keeper.rest(ProjectionDemand.TICKS_UNTIL_IDLE);
            demand.drop();
        }
    }

    /** Makes room on the heap for a learner's next keys, as far as other fields' dictionaries and other projections have it. */
    void makeRoomFor(KeyTranslator learner) {
        ColumnCache cache = workshop.cache();
        BooleanSupplier lacking =
                () -> cache.areDictionariesShort() || !learner.ids().hasRoomToGrow();
        while (lacking.getAsBoolean()) {
            Optional<SharedField> emptied = cache.replaceLargestDictionary(field -> !isJoined(field));
            List<ProjectionDemand> holders = plain.stream()
                    .filter(demand -> emptied.isPresent()
                            ? demand.reads(emptied.get())
                            : demand.keeper
                                            .projection()
                                            .map(Projection::heapBytes)
                                            .orElse(0L)
                                    > cache.budgetBytes() / EVICTED_SHARE)
                    .toList();
            holders.forEach(Precedence::evict);
            if (emptied.isEmpty()) {
                return;
            }
        }
    }

    /** Whether it has a key by which joins go by numbers, on either side. */
    private boolean servesDeclinedJoins(ProjectionDemand demand) {
        return Stream.concat(Stream.of(demand.key), demand.wanted.fields().stream())
                .anyMatch(field -> workshop.cache().isNumbered(demand.index, field.column())
                        || joined.stream()
                                .anyMatch(index -> index.key.equals(field)
                                        && index.keeper.projection().isPresent()));
    }

    private boolean isJoined(SharedField field) {
        return learners.stream().anyMatch(learner -> learner.field().equals(field) && !learner.isFull())
                || joined.stream().anyMatch(demand -> demand.reads(field) && !demand.learner.isFull());
    }

    /** Tells the cache what the large join indices need of its memory. */
    private void reserveRoom() {
        workshop.cache()
                .offHeap()
                .leave(joined.stream()
                        .filter(index -> index.isLarge() && (index.hasRows() || index.isPending()))
                        .mapToLong(index -> index.isPending() && index.precedesColumns()
                                ? workshop.pool().limitBytes()
                                : index.keeper.bytesToCome())
                        .sum());
        if (workshop.cache().noteJoinIndices(joined.stream().anyMatch(ProjectionDemand::isLarge))) {
            workshop.cache().replaceLargestDictionary(field -> !isJoined(field));
        }
    }

    /** Whether the columns that scans lack matter more. The join index that was last in use stays, as over a quiet night. */
    private boolean isSpare(ProjectionDemand demand) {
        return demand.learner == null
                ? demand.idleTicks() > TICKS_IDLE_IN_SHORTAGE
                : demand.idleTicks() > ProjectionDemand.TICKS_UNTIL_IDLE
                        && joined.stream()
                                .anyMatch(other ->
                                        other.isLarge() && other.hasRows() && other.claim.supersedes(demand.claim));
    }

    /** About once a second. */
    void maintain() {
        reserveRoom();
        learners.stream()
                .filter(learner -> !learner.isFull() && learner.ids().dictionary() != null)
                .forEach(this::makeRoomFor);
        if (workshop.cache().isShort()) {
            evictLargest(this::isSpare);
        }
        boolean expected = workshop.cache().expectsJoinIndex()
                || joined.stream().anyMatch(index -> index.isLarge() && (index.isPending() || index.isWorthAwaiting()));
        // Joins ask for these only while they lack their index, which needs the cores and the memory.
        plain.stream()
                .filter(demand -> demand.isLarge()
                        && demand.keeper.projection().isEmpty()
                        && (expected || servesDeclinedJoins(demand)))
                .forEach(ProjectionDemand::forget);
        for (ProjectionDemand index : joined) {
            index.takeTickOfTakeover().ifPresent(tick -> {
                plain.stream()
                        .filter(demand -> demand.idleTicks() > workshop.tick() - tick)
                        .forEach(ProjectionDemand::forget);
                workshop.cache().dropUnusedSince(tick);
            });
        }
    }
}
