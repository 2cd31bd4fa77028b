package io.cutline.joinindex.build;

import com.google.common.collect.Lists;
import io.cutline.core.data.Column;
import io.cutline.joinindex.slab.Aids;
import io.cutline.joinindex.slab.Homes;
import io.cutline.joinindex.slab.KeyOrder;
import io.cutline.joinindex.slab.NumberDirectory;
import io.cutline.joinindex.slab.Rewrite;
import io.cutline.joinindex.slab.Slabs;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.join.NoRoomException;
import io.cutline.shard.part.LiveShard;
import io.cutline.shard.part.PartsReader;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Builds one projection, and keeps its slabs fit: with the node's shards and the wanted columns, in the order of the origin's keys, and
 * with few writes beside their runs. Any thread may ask what is due. The work is for one at a time.
 */
final class ProjectionMaintainer {
    private static final Logger LOG = LoggerFactory.getLogger(ProjectionMaintainer.class);

    /** A guess at what a row takes, apart from its values. */
    private static final int BYTES_PER_ROW = 7;

    private static final int BYTES_PER_CODE = 3;
    private static final int BYTES_PER_TEXT = 6;

    /** What a key's home, slot and number take of the heap. */
    private static final int HEAP_BYTES_PER_KEY = 16;

    private static final int FEW_KEYWORDS = 1 << 16;
    private static final int MOST_LAGGING_SHARDS = 2;
    private static final int MOST_LAGGING_CHANGES = 1 << 14;
    private static final int REWRITTEN_SHARE = 16;
    private static final int TICKS_AFTER_FAILURE = 30;
    private static final int TICKS_OF_KEPT_LAYOUT = 1800;
    private static final int TICKS_AFTER_OVERRUN = 4;
    private static final int TICKS_FOR_COLLECTOR = 15;
    private static final int QUIET_BUILD_TICKS = 5;

    enum Step {
        RESTORE,
        BUILD,
        TIDY,
        AID
    }

    private final Workshop workshop;
    private final UUID index;
    private final SharedField key;
    private final WantedColumns wanted;

    /** Null unless it is a join index. */
    private final KeyTranslator learner;

    /** Frees other projections that matter less, and says whether there were any. */
    private final BooleanSupplier evict;

    /** Whether the columns in use give way to it. */
    private final BooleanSupplier precedesColumns;

    /** Whether scans have come for long enough to show which columns they no longer read. A pause shows nothing. */
    private final BooleanSupplier knowsIdleColumns;

    private volatile Projection projection;
    private volatile NumberDirectory numbers;
    private volatile String problem;

    /** Until then its rows are not laid out afresh, since there was no room for them twice. */
    private volatile long layoutKeptUntilTick;

    /** Until then its rows are another origin's, which may not suit this one at all. */
    private volatile long inheritedUntilTick;

    /** Whether joins have left that other origin for good. */
    private volatile BooleanSupplier isSoleHeir = () -> false;

    /** By step. One that fails does not hold up the others. */
    private final AtomicLongArray nextTryTicks = new AtomicLongArray(Step.values().length);

    /** By step. Until then it waits for the collector to free the columns that have given way to it. */
    private final AtomicLongArray collectedByTicks = new AtomicLongArray(Step.values().length);

    ProjectionMaintainer(
            Workshop workshop,
            UUID index,
            SharedField key,
            WantedColumns wanted,
            KeyTranslator learner,
            BooleanSupplier evict,
            BooleanSupplier precedesColumns,
            BooleanSupplier knowsIdleColumns) {
        this.workshop = workshop;
        this.index = index;
        this.key = key;
        this.wanted = wanted;
        this.learner = learner;
        this.evict = evict;
        this.precedesColumns = precedesColumns;
        this.knowsIdleColumns = knowsIdleColumns;
        forgetNumbers();
    }

    NumberDirectory numbers() {
        return numbers;
    }

    void forgetNumbers() {
        numbers = new NumberDirectory(learner == null ? 0 : learner.origin().shards());
    }

    /** Whether keys can be located in every shard of the origin. */
    boolean hasNumbers() {
        return numbers.followsAll();
    }

    /** Whether {@link #followNumbers} has anything to do. */
    boolean lacksNumbers() {
        return learner != null && !numbers.notFollowed(learner.current()).isEmpty();
    }

    void followNumbers(Runnable checkpoint) {
        if (learner != null) {
            numbers.follow(learner.current(), learner.ids().size(), checkpoint);
        }
    }

    /** Gives its rows, if it has any, to one whose keys have the same ids. No work may be under way on either. */
    synchronized void handOver(ProjectionMaintainer heir, BooleanSupplier isSoleHeir) {
        projection().ifPresent(kept -> {
            heir.wanted.inherit(wanted);
            heir.problem = null;
            heir.inheritedUntilTick = workshop.tick() + ProjectionDemand.TICKS_UNTIL_IDLE;
            heir.isSoleHeir = isSoleHeir;
            heir.layoutKeptUntilTick = 0;
            heir.replace(kept);
            projection = null;
        });
    }

    long heapBytes() {
        return numbers.heapBytes() + projection().map(Projection::heapBytes).orElse(0L);
    }

    Optional<Projection> projection() {
        return Optional.ofNullable(projection).filter(kept -> !kept.slabs().isClosed());
    }

    /** @param other may be null */
    synchronized void replace(Projection other) {
        Projection old = projection;
        projection = other;
        if (old != null) {
            old.close();
        }
    }

    Optional<String> problem() {
        return Optional.ofNullable(problem);
    }

    void forgetProblem() {
        problem = null;
    }

    /** Whether builds are waiting after a failure. */
    boolean isResting() {
        return isResting(Step.BUILD);
    }

    @SuppressWarnings("EnumOrdinal")
    private boolean isResting(Step step) {
        return workshop.tick() < nextTryTicks.get(step.ordinal())
                || (workshop.tick() < collectedByTicks.get(step.ordinal())
                        && workshop.cache().offHeap().exceedGuarantee());
    }

    void rest(long ticks) {
        rest(Step.BUILD, ticks);
    }

    @SuppressWarnings("EnumOrdinal")
    private void rest(Step step, long ticks) {
        nextTryTicks.accumulateAndGet(step.ordinal(), workshop.tick() + ticks, Math::max);
    }

    /** Empty unless it can be given what it lacks. */
    private Optional<Projection> sound(long rows) {
        return projection()
                .filter(kept -> Objects.equals(kept.ids().dictionary(), key.dictionary())
                        && (workshop.tick() < layoutKeptUntilTick
                                || !isOutgrown(kept.slabs().homes(), rows)));
    }

    /** Whether its rows are better laid out afresh. */
    private boolean isOutgrown(Homes homes, long rows) {
        KeyOrder order = order();
        return SlabCounts.of(rows, learner != null, order.keys()).dwarf(homes) || homes.isScatteredFor(order);
    }

    private static List<LiveShard> lacking(Projection kept, List<LiveShard> shards, List<Stored> columns) {
        return shards.stream()
                .filter(shard -> Optional.ofNullable(kept.memberOf(shard))
                        .filter(member -> member.columns().containsAll(columns))
                        .isEmpty())
                .toList();
    }

    /** Whether rows must be copied from these shards, which are all the node's. */
    boolean lacksRows(List<LiveShard> shards) {
        return sound(Workshop.rowsOf(shards))
                .filter(kept -> lacking(kept, shards, wanted.columns()).isEmpty())
                .isEmpty();
    }

    /** Whether it has most rows with the wanted columns, so that scans can wait for the rest. */
    boolean serves() {
        List<SharedField> fields = wanted.columns().stream().map(Stored::field).toList();
        List<LiveShard> shards = workshop.shardsOf(index, key);
        return projection()
                .filter(kept -> shards.stream()
                        .map(kept::memberOf)
                        .allMatch(member -> member == null
                                ? learner == null
                                : member.columns().stream()
                                        .map(Stored::field)
                                        .toList()
                                        .containsAll(fields)))
                .isPresent();
    }

    /** Runs one of the steps below. The longer it takes to fail, the longer the next waits. */
    void attempt(Step step, Runnable work) {
        if (isResting(step)) {
            return;
        }
        long startTick = workshop.tick();
        Projection before = projection;
        try {
            work.run();
            return;
        } catch (CancellationException _) {
            return;
        } catch (NoRoomException _) {
            if (wasDropped(before) || findRoom(step)) {
                return;
            }
            warn("has no room for its step " + step);
        } catch (RuntimeException e) {
            if (wasDropped(before)) {
                return;
            }
            problem = "failed: " + e;
            LOG.warn("Could not build a projection by {}", key.column(), e);
        }
        rest(step, TICKS_AFTER_FAILURE * (1 + (workshop.tick() - startTick) / 4));
    }

    /** Says whether there will be more for the next try. */
    @SuppressWarnings("EnumOrdinal")
    private boolean findRoom(Step step) {
        // Upkeep that only makes joins cheaper can wait, and must not take what they use.
        boolean canWait = (step == Step.TIDY || step == Step.AID)
                && projection().filter(kept -> !kept.isCrowded()).isPresent();
        if (canWait
                && projection().filter(kept -> kept.slabs().hasRetiredRuns()).isPresent()) {
            rest(step, 1);
            return true;
        }
        if (wanted.refuseSums()) {
            projection().ifPresent(kept -> kept.slabs().dropSums());
            return true;
        }
        if (evict.getAsBoolean()) {
            return true;
        }
        boolean vacated = precedesColumns.getAsBoolean()
                ? workshop.cache().offHeap().vacate(canWait ? bytesToCome() : Long.MAX_VALUE)
                : learner != null && workshop.cache().offHeap().dropIdle();
        collectedByTicks.set(step.ordinal(), workshop.tick() + (vacated ? TICKS_FOR_COLLECTOR : 0));
        return vacated;
    }

    private void warn(String what) {
        problem = what;
        LOG.atLevel(learner == null ? Level.DEBUG : Level.WARN)
                .log(
                        "A projection by {} {}. It takes {} MB, all take {} of the {} MB that they may, and {} MB of heap can be lent to sort a slab",
                        key.column().name(),
                        what,
                        offHeapBytes() >> 20,
                        workshop.pool().usedBytes() >> 20,
                        workshop.pool().allowanceBytes() >> 20,
                        workshop.cache().lendableBytes() >> 20);
    }

    private boolean wasDropped(Projection before) {
        return before != null && !before.equals(projection);
    }

    /** Copies the rows that it lacks. */
    void build(ToLongFunction<LiveShard> start, Crew crew) {
        problem = wanted.refusesAny(wanted.fields()) ? problem : null;
        long startTick = workshop.tick();
        List<LiveShard> shards = workshop.shardsOf(index, key);
        long rows = Workshop.rowsOf(shards);
        Optional<Projection> kept = sound(rows);
        if (learner != null && workshop.areVeryMany(rows)) {
            anticipate(rows);
        }
        List<Stored> columns = wanted.columns();
        if (kept.isPresent()) {
            extend(kept.get(), lacking(kept.get(), shards, columns), start, columns, crew);
        } else if (!buildAfresh(shards, start, columns, crew)) {
            return;
        }
        if (learner != null && !lacksRows(shards)) {
            workshop.cache().offHeap().endVacancy();
        }
        if (columns.equals(wanted.columns())
                && lacksRows(shards.stream().filter(shard -> !shard.isClosed()).toList())) {
            // A shard has left again, since its writes came faster than they could be followed.
            projection().filter(built -> built.members().isEmpty()).ifPresent(_ -> replace(null));
            rest(TICKS_AFTER_OVERRUN * (1 + workshop.tick() - startTick));
        } else if (workshop.tick() - startTick > QUIET_BUILD_TICKS) {
            LOG.info(
                    "Built a projection of {} rows by {} in {} s: {} MB",
                    rows,
                    key.column().name(),
                    workshop.tick() - startTick,
                    offHeapBytes() >> 20);
        }
    }

    /** False if it has one that is only badly laid out, and no room for a second. That then serves on, and takes further rows and columns. */
    private boolean buildAfresh(
            List<LiveShard> shards, ToLongFunction<LiveShard> start, List<Stored> columns, Crew crew) {
        long rows = Workshop.rowsOf(shards);
        long heapBytes = 0;
        try {
            requireRoom(bytesToBuild(rows, columns));
            heapBytes = HEAP_BYTES_PER_KEY * order().keys();
            workshop.cache().chargeProjections(heapBytes);
            Projection fresh = create(rows, crew.checkpoint());
            try {
                admit(fresh, shards, start, columns, crew);
            } catch (RuntimeException | Error e) {
                fresh.close();
                throw e;
            }
            replace(fresh);
            return true;
        } catch (NoRoomException e) {
            boolean isInherited =
                    workshop.tick() < inheritedUntilTick && projection().isPresent();
            if (isInherited && isSoleHeir.getAsBoolean()) {
                LOG.info(
                        "A join index by {} is built again, since its new origin has other classes",
                        key.column().name());
                inheritedUntilTick = 0;
                replace(null);
                throw e;
            }
            layoutKeptUntilTick = workshop.tick() + (isInherited ? TICKS_AFTER_FAILURE : TICKS_OF_KEPT_LAYOUT);
            if (sound(rows).isEmpty()) {
                layoutKeptUntilTick = 0;
                throw e;
            }
            LOG.info(
                    "A projection by {} keeps its layout, for lack of room to lay it out afresh",
                    key.column().name());
            return false;
        } finally {
            workshop.cache().chargeProjections(-heapBytes);
        }
    }

    /** A column costs far less now than in a build of its own. So it takes the narrow ones that other scans have asked for, if all fit. */
    private void anticipate(long rows) {
        List<SharedField> others = workshop.cache().askedFields(index).stream()
                .filter(field -> !field.equals(key) && !wanted.fields().contains(field) && isNarrow(field))
                .toList();
        long bytes = rows * (BYTES_PER_ROW + bytesOf(wanted.columns()) + bytesOf(Lists.transform(others, Stored::of)));
        long takenBytes = workshop.pool().usedBytes() - offHeapBytes();
        if (precedesColumns.getAsBoolean()
                && takenBytes + bytes < workshop.pool().limitBytes() / 8 * 7) {
            wanted.adopt(others, List.of(), List.of());
        }
    }

    private boolean isNarrow(SharedField field) {
        Column column = field.column();
        return column.nesting().equals(key.column().nesting())
                && (column.isId()
                        || (Stored.hasCodes(column)
                                && !Column.HIDDEN.contains(column)
                                && !column.type().isArray()
                                && (field.dictionary() == null
                                        || field.dictionary().size() < FEW_KEYWORDS)));
    }

    /** A guess at what so many rows take of native memory. */
    static long bytesToBuild(long rows, List<Stored> columns) {
        return rows * (BYTES_PER_ROW + bytesOf(columns));
    }

    /** What it is yet to take of native memory, to be built and to rewrite its slabs. */
    long bytesToCome() {
        long whole = bytesToBuild(Workshop.rowsOf(workshop.shardsOf(index, key)), wanted.columns());
        return Math.max(0, whole - offHeapBytes())
                + whole / REWRITTEN_SHARE
                + projection().map(kept -> kept.slabs().bytesOfOutsizeSlab()).orElse(0L);
    }

    /** An empty one, for about so many rows. */
    Projection create(long rows, Runnable checkpoint) {
        KeyIds ids = learner == null ? new KeyIds(key, workshop.cache()) : learner.ids();
        KeyOrder order = order();
        SlabCounts slabs = SlabCounts.of(rows, learner != null, order.keys());
        Homes homes = learner == null
                ? new Homes(0, slabs.plain())
                : Homes.inOrder(order, slabs.ordered(), slabs.plain(), true, checkpoint);
        return over(new Slabs(homes, workshop.pool(), workshop.cache()), ids, checkpoint);
    }

    /** One with these slabs and no members. It frees them if it fails. */
    Projection over(Slabs slabs, KeyIds ids, Runnable checkpoint) {
        var fresh = new Projection(key, ids, slabs, workshop.cache());
        try {
            follow(fresh, checkpoint);
            return fresh;
        } catch (RuntimeException | Error e) {
            fresh.close();
            throw e;
        }
    }

    /** Takes in the origin's new epochs and changes of class. No row moves. */
    private void follow(Projection kept, Runnable checkpoint) {
        kept.slabs().homes().follow(order(), checkpoint);
        followNumbers(checkpoint);
    }

    /** Shards that join again have their rows twice for a while, so they take turns where room is short. */
    private void extend(
            Projection kept, List<LiveShard> unfit, ToLongFunction<LiveShard> start, List<Stored> columns, Crew crew) {
        List<Stored> added = columns.stream()
                .filter(column -> !kept.members().stream()
                        .allMatch(member -> member.columns().contains(column)))
                .toList();
        long rowBytes = BYTES_PER_ROW + bytesOf(columns);
        try {
            requireRoom(Workshop.rowsOf(unfit) * bytesOf(added));
            if (!widen(kept, added, crew)) {
                return;
            }
            List<LiveShard> shards = lacking(kept, unfit, columns);
            for (int from = 0, to = 0; from < shards.size(); from = to) {
                long room = (workshop.pool().allowanceBytes() - workshop.pool().usedBytes()) / 2;
                do {
                    room -= rowBytes * shards.get(to++).count();
                } while (to < shards.size() && room > rowBytes * shards.get(to).count());
                admit(kept, shards.subList(from, to), start, columns, crew);
                tidy(crew.checkpoint());
            }
        } catch (NoRoomException e) {
            if (added.isEmpty() || kept.slabs().isClosed()) {
                throw e;
            }
            boolean shed = knowsIdleColumns.getAsBoolean() && wanted.forgetIdle(ProjectionDemand.TICKS_UNTIL_IDLE);
            if (!shed && !findRoom(Step.BUILD)) {
                // The widest goes first, and the rest are tried again.
                Stored widest = Collections.max(added, Comparator.comparing(Stored::isText));
                warn("has no room for the column " + widest.field().column().name());
                wanted.refuse(widest);
            }
        }
    }

    private void admit(
            Projection into, List<LiveShard> shards, ToLongFunction<LiveShard> start, List<Stored> columns, Crew crew) {
        into.admit(shards, start, columns, wanted.aids(), crew);
        noteLosses(shards.stream().map(into::memberOf).filter(Objects::nonNull).toList(), columns);
    }

    /** Adds those of some columns whose fields it has in no way, one by one where room is short. False if one could not be copied. */
    private boolean widen(Projection kept, List<Stored> columns, Crew crew) {
        List<Stored> held = plan(kept, crew.checkpoint()).columns();
        List<Stored> added = columns.stream()
                .filter(column -> held.stream().noneMatch(other -> other.field().equals(column.field())))
                .toList();
        if (added.isEmpty()) {
            return true;
        }
        if (!kept.slabs().allHave(held)) {
            tidy(crew.checkpoint());
        }
        long rows = Workshop.rowsOf(workshop.shardsOf(index, key));
        for (List<Stored> some :
                Lists.partition(added, workshop.pool().makeRoom(2 * rows * bytesOf(added)) ? added.size() : 1)) {
            List<Stored> before = plan(kept, crew.checkpoint()).columns();
            if (kept.slabs().allHave(before)) {
                new Widening(kept, some, crew)
                        .run(Stream.concat(before.stream(), some.stream())
                                .sorted(Stored.BY_NAME)
                                .toList());
                if (noteLosses(kept.members(), some)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Says whether members that were given these columns lack any. */
    private boolean noteLosses(List<Member> members, List<Stored> columns) {
        List<Stored> losses = columns.stream()
                .filter(column ->
                        !members.stream().allMatch(member -> member.columns().contains(column)))
                .toList();
        for (Stored lost : losses) {
            warn("cannot hold " + (lost.isText() ? "the wide text of " : "the dictionary of ")
                    + lost.field().column().name());
            wanted.noteLost(lost);
        }
        return !losses.isEmpty();
    }

    private static long bytesOf(List<Stored> columns) {
        return columns.stream()
                .mapToLong(column -> column.isText() ? BYTES_PER_TEXT : BYTES_PER_CODE)
                .sum();
    }

    private void requireRoom(long bytes) {
        if (!workshop.pool().makeRoom(bytes)) {

            throw new NoRoomException();
        }
    }

    private KeyOrder order() {
        return learner == null ? KeyOrder.NONE : learner.order();
    }

    /** Has members give up the fields that are not wanted, and plans how slabs would be written. */
    private Rewrite plan(Projection kept, Runnable checkpoint) {
        List<SharedField> fields = wanted.columns().stream().map(Stored::field).toList();
        kept.members().forEach(member -> member.keepColumns(column -> fields.contains(column.field())));
        return kept.plan(List.of(), wanted.aids(), checkpoint);
    }

    /** Whether it follows several epochs that the origin will soon drop, is far behind the classes, or awaits a new layout. Joins are then slow. */
    boolean lagsBehindOrigin() {
        KeyOrder order = order();
        return projection()
                .filter(kept -> numbers.notFollowed(order.numberings()).size() > MOST_LAGGING_SHARDS
                        || kept.slabs().homes().lagsBy(order, MOST_LAGGING_CHANGES)
                        || (workshop.tick() >= layoutKeptUntilTick
                                && kept.slabs().homes().isScatteredFor(order)))
                .isPresent();
    }

    /** Whether further joins must look up the keys of some run's rows, at several times the cost, and that can be mended. */
    boolean lacksLinks() {
        return !wanted.links().isEmpty()
                && !isResting(Step.AID)
                && projection()
                        .filter(kept -> !kept.slabs().haveLinks(wanted.aids().links()))
                        .isPresent();
    }

    boolean isUntidy() {
        return projection()
                .filter(kept -> {
                    Slabs slabs = kept.slabs();
                    Rewrite rewrite = plan(kept, () -> {});
                    KeyOrder order = order();
                    boolean worn = lacksNumbers()
                            || slabs.homes().lagsBehind(order)
                            || IntStream.range(0, slabs.count()).anyMatch(slab -> slabs.isDue(slab, rewrite));
                    boolean unaided =
                            wanted.links().stream().anyMatch(KeyTranslator::isLinkDue) || !slabs.have(rewrite.aids());
                    return (worn && !isResting(Step.TIDY)) || (unaided && !isResting(Step.AID));
                })
                .isPresent();
    }

    /** Writes afresh the slabs that are due, one at a time. */
    void tidy(Runnable checkpoint) {
        projection().ifPresent(kept -> {
            Slabs slabs = kept.slabs();
            Rewrite rewrite = plan(kept, checkpoint);
            follow(kept, checkpoint);
            for (int slab = 0; slab < slabs.count(); slab++) {
                if (slabs.isDue(slab, rewrite)) {
                    slabs.merge(slab, kept.settle(rewrite));
                    follow(kept, checkpoint);
                }
            }
        });
    }

    /** Derives what the runs lack of the wanted aids. */
    void aid(Crew crew) {
        projection().map(Projection::slabs).ifPresent(slabs -> {
            Aids aids = wanted.aids();

            crew.forEach(slabs.count(), slab -> {
                if (!slabs.tryAdd(aids, slab, crew.checkpoint())) {
                    // Rewriting a slab takes room too, and matters more.
                    IntStream.range(0, slabs.count()).forEach(any -> slabs.tryAdd(Aids.NONE, any, () -> {}));
                    throw new NoRoomException();
                }
            });
        });
    }

    /** For tests: has some slab take in all the writes up to these readers. */
    void mergeAtRandom(List<ShardReader> readers) {
        projection().ifPresent(kept -> {
            for (ShardReader reader : readers) {
                Member member = kept.memberOf(((PartsReader) reader).source());
                if (member != null) {
                    member.raiseFloor(reader.seqNo());
                }
            }
            kept.slabs()
                    .merge(
                            ThreadLocalRandom.current().nextInt(kept.slabs().count()),
                            kept.settle(plan(kept, () -> {})));
        });
    }

    long offHeapBytes() {
        return projection().map(kept -> kept.slabs().offHeapBytes()).orElse(0L);
    }
}
