package io.cutline.joinindex.build;

import io.cutline.joinindex.build.RoomClaim.Grant;
import io.cutline.joinindex.slab.Stored;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a join index gets room, before it learns a key or copies a row. The first large one may press the cached columns down
 * to their guarantee. A further one must fit beside those in use, unless joins want it as much as any other. For one thread at a time.
 *
 * @param joined a live view
 */
record RoomGrants(Workshop workshop, Collection<ProjectionDemand> joined) {
    private static final Logger LOG = LoggerFactory.getLogger(RoomGrants.class);

    /** Its home, its slot, its number and its class. */
    private static final int HEAP_BYTES_PER_KEY = 28;

    /** A guess at what a key takes in its dictionary. */
    private static final int BYTES_PER_SPELLING = 40;

    /** Grants the claim or refuses it. Join indices that it supersedes are forgotten, if that makes its room. */
    void weigh(RoomClaim claim) {
        long rows = Workshop.rowsOf(workshop.shardsOf(claim.index, claim.key));
        List<ProjectionDemand> others = largeOnes().toList();
        if (rows < workshop.manyRows() || workshop.mode().isForced()) {
            claim.grant(others.isEmpty() ? Grant.BEFORE_COLUMNS : Grant.BESIDE_COLUMNS);
            return;
        }
        if (!others.isEmpty() && claim.keys() < 0) {
            // The join comes again by numbers, which say how many keys there are.
            return;
        }
        Optional<String> lack = lack(claim, rows, others, List.of());
        List<ProjectionDemand> superseded = others.stream()
                .filter(other -> other.lending.isOrphan() || claim.supersedes(other.claim))
                // It shares the rows of these, and will inherit them.
                .filter(other -> !other.key.equals(claim.key) || !other.hasRows())
                .toList();
        List<ProjectionDemand> staying =
                others.stream().filter(other -> !superseded.contains(other)).toList();
        if (lack.isEmpty()) {
            claim.grant(grantBeside(claim, others));
        } else if (!superseded.isEmpty()
                && lack(claim, rows, staying, superseded).isEmpty()) {
            superseded.forEach(this::takeRoomOf);
            claim.grant(grantBeside(claim, staying));
        } else {
            if (claim.refusal().isEmpty()) {
                LOG.info("A join index by {} {}", claim.key.column().name(), lack.get());
            }
            claim.refuse(lack.get(), 1);
        }
    }

    /** The dictionary of its key is most of its heap. */
    private void takeRoomOf(ProjectionDemand superseded) {
        superseded.forget();
        if (superseded.key.dictionary() != null
                && joined.stream().noneMatch(other -> !other.isForgotten() && other.reads(superseded.key))) {
            workshop.cache().replaceDictionary(superseded.key);
        }
    }

    private static Grant grantBeside(RoomClaim claim, List<ProjectionDemand> others) {
        return others.stream().allMatch(other -> claim.rivals(other.claim))
                ? Grant.BEFORE_COLUMNS
                : Grant.BESIDE_COLUMNS;
    }

    /** As {@link io.cutline.shard.join.Readiness#lackOfRoom}. */
    Optional<String> lackOfRoomForCopy(UUID original, UUID copy) {
        long rows = Workshop.rowsOf(workshop.shardsOf(copy));
        List<ProjectionDemand> all = largeOnes().toList();
        List<ProjectionDemand> lacking = all.stream()
                .filter(own -> own.index.equals(original) && own.hasRows() && own.claim.isInUse())
                .filter(own -> all.stream()
                        .noneMatch(other -> other.index.equals(copy)
                                && other.key
                                        .column()
                                        .name()
                                        .equals(own.key.column().name())))
                .toList();
        if (lacking.isEmpty() || rows < workshop.manyRows()) {
            return Optional.empty();
        }
        double scale = (double) rows / Math.max(1, Workshop.rowsOf(workshop.shardsOf(original)));
        long bytes =
                lacking.stream().mapToLong(own -> own.keeper.offHeapBytes()).sum();
        return lackOffHeap(
                        (long) (scale * bytes),
                        freeBytes(all) - workshop.cache().offHeap().bytesInUse())
                .or(() -> lackOnHeap(sumOfHeap(lacking), 0));
    }

    private Stream<ProjectionDemand> largeOnes() {
        return joined.stream().filter(other -> other.isLarge() && other.claim.isGranted());
    }

    /** Empty if it fits, once some have gone. */
    private Optional<String> lack(
            RoomClaim claim, long rows, List<ProjectionDemand> staying, List<ProjectionDemand> going) {
        long bytes = ProjectionMaintainer.bytesToBuild(
                rows, claim.fields().stream().map(Stored::of).toList());
        if (staying.isEmpty()) {
            // All other projections give way to the first.
            return lackOffHeap(bytes, workshop.pool().limitBytes());
        }
        long freeBytes = freeBytes(staying)
                + going.stream().mapToLong(other -> other.keeper.offHeapBytes()).sum()
                - (grantBeside(claim, staying) == Grant.BESIDE_COLUMNS
                        ? workshop.cache().offHeap().bytesInUse()
                        : 0);
        return lackOffHeap(bytes, freeBytes).or(() -> lackOnHeap(heapBytesToCome(claim), sumOfHeap(going)));
    }

    /** Of native memory, if columns kept only their guarantee. */
    private long freeBytes(List<ProjectionDemand> granted) {
        return workshop.pool().limitBytes()
                - workshop.pool().usedBytes()
                - granted.stream()
                        .mapToLong(other -> other.keeper.bytesToCome())
                        .sum();
    }

    private static Optional<String> lackOffHeap(long bytes, long freeBytes) {
        return bytes <= freeBytes
                ? Optional.empty()
                : Optional.of("has no room: it needs %d MB outside the heap, and could have %d"
                        .formatted(bytes >> 20, Math.max(0, freeBytes) >> 20));
    }

    private Optional<String> lackOnHeap(long bytes, long freedBytes) {
        return workshop.cache().hasRoomFor(bytes - freedBytes)
                ? Optional.empty()
                : Optional.of("has no room: its keys need %d MB of the heap".formatted(bytes >> 20));
    }

    private static long sumOfHeap(List<ProjectionDemand> some) {
        return some.stream().mapToLong(ProjectionDemand::heapBytes).sum();
    }

    private long heapBytesToCome(RoomClaim claim) {
        boolean isSpelled = joined.stream()
                .anyMatch(other -> other.key.equals(claim.key)
                        || other.wanted.links().stream()
                                .anyMatch(link -> link.field().equals(claim.key)));
        return claim.keys() * (HEAP_BYTES_PER_KEY + (isSpelled ? 0 : BYTES_PER_SPELLING));
    }
}
