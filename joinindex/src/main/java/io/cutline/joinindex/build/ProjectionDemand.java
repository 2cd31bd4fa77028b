package io.cutline.joinindex.build;

import io.cutline.core.data.Column;
import io.cutline.joinindex.slab.NumberDirectory;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.ProjectionState;
import io.cutline.shard.join.WarmHints;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.part.LiveShard;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What scans have asked for by one key, and perhaps one origin. It decides whether their projection is worth building and keeping. Thread-safe. */
final class ProjectionDemand {
    static final int TICKS_UNTIL_IDLE = 600;

    /** A join without its index costs so much that one is kept over a night without queries, unless its room is wanted. */
    static final int TICKS_UNTIL_JOIN_IDLE = 24 * 3600;

    /** A projection with no origin is built only once enough scans have asked for it to repay that: a few, and more by its size. */
    private static final int LEAST_SCANS = 3;

    static final int ROWS_PER_SCAN = 32_768;

    /** Beyond this many, each scan without a projection costs more with the size too. */
    private static final int MOST_SCANS = 128;

    /** It also waits a tick for so many rows. Its scans may be joins whose origin is being numbered, and a build takes as long. */
    private static final int ROWS_PER_TICK = 1 << 21;

    /**
     * A small join index waits a tick for so many rows, but only a few. By then it has heard of most columns, and the cold first joins,
     * which can do without it, have had the cores.
     */
    private static final int JOINED_ROWS_PER_TICK = 1 << 19;

    private static final int MOST_TICKS_BEFORE_JOIN_INDEX = 4;

    /** Joins that come back to a former owner within so many ticks find its keys still known. */
    private static final int TICKS_OF_FORMER_OWNER = 15;

    private static final int TICKS_UNTIL_AWAITED = 2;
    private static final int SCANS_OF_TAKEOVER = 200;
    private static final int TICKS_OF_TAKEOVER = 20;

    /** A scan is worth sending elsewhere if it costs one cache miss for this many of {@link Workshop#manyRows}. */
    private static final int MANY_ROWS_PER_MISS = 16;

    /** Extents that are older may name epochs that have ended. */
    static final int TICKS_TOLD = 5;

    /** In {@link ProjectionMode#RANDOM}. */
    private static final int SCANS_PER_DROP = 16;

    final UUID index;
    final SharedField key;

    /** Null unless it is for a join index. */
    final KeyTranslator learner;

    /** Null unless it is for a join index. */
    final RoomClaim claim;

    final WantedColumns wanted;
    final ProjectionMaintainer keeper;
    final ProjectionWork work;
    final RowLending lending;

    private final Workshop workshop;

    private final AtomicLong scansSinceBuild = new AtomicLong();
    private volatile long askedAtTick;

    /** When it last served, or was so small that joins hardly need it. */
    private volatile long sufficedAtTick;

    private volatile boolean large;
    private volatile boolean veryLarge;
    private volatile boolean forgotten;

    /** What the joins of a large one last named. */
    private final Map<KeyTranslator, List<Extent>> named = new ConcurrentHashMap<>();

    private volatile long namedAtTick;

    private long chargedBytes;
    private final AtomicLong served = new AtomicLong();
    private final long firstAskedAtTick;
    private long takeoverTick;
    private boolean tookOver;

    ProjectionDemand(
            Workshop workshop,
            UUID index,
            SharedField key,
            KeyTranslator learner,
            RoomClaim claim,
            Semaphore builder,
            Predicate<ProjectionDemand> evictFor) {
        this.workshop = workshop;
        this.index = index;
        this.key = key;
        this.learner = learner;
        this.claim = claim;
        wanted = new WantedColumns(workshop.cache());
        keeper = new ProjectionMaintainer(
                workshop,
                index,
                key,
                wanted,
                learner,
                () -> evictFor.test(this),
                this::precedesColumns,
                () -> claim == null || claim.hasBeenJoinedForBuildOf(claim));
        work = new ProjectionWork(workshop, this, builder);
        lending = new RowLending(workshop, this);
        firstAskedAtTick = workshop.tick();
        sufficedAtTick = firstAskedAtTick;
        askedAtTick = workshop.tick();
        long rows = Workshop.rowsOf(workshop.shardsOf(index, key));
        large = rows >= workshop.manyRows();
        veryLarge = workshop.areVeryMany(rows);
    }

    void ask(Need need, Collection<KeyTranslator> links, int scans) {
        askedAtTick = workshop.tick();
        wanted.ask(need.fields(), need.filtered(), links);
        scansSinceBuild.addAndGet(scans);
    }

    /** Lists of keys ask for a join index too, but only joins count here. */
    void noteJoin() {
        claim.noteJoin();
        lending.noteJoin();
    }

    void noteNamed(List<KeyTranslator> learners, List<List<Extent>> extents) {
        noteJoin();
        for (int i = 0; large && i < learners.size(); i++) {
            named.put(learners.get(i), extents.get(i));
            namedAtTick = workshop.tick();
        }
    }

    /** Empty unless this node's own joins have just asked for it, and it is large. */
    Optional<WarmHints.Join> wish() {
        named.keySet()
                .removeIf(other -> !other.equals(learner) && !wanted.links().contains(other));
        return named.containsKey(learner) && workshop.tick() - namedAtTick < TICKS_TOLD
                ? Optional.of(wanted.wish(learner, Map.copyOf(named)))
                : Optional.empty();
    }

    void adopt(List<SharedField> fields, List<SharedField> filtered, List<KeyTranslator> links) {
        askedAtTick = workshop.tick();
        wanted.adopt(fields, filtered, links);
        scansSinceBuild.incrementAndGet();
    }

    /** With the keys of a join index, and what it has learnt of them. */
    long heapBytes() {
        return keeper.heapBytes()
                + Stream.concat(Stream.ofNullable(learner), wanted.links().stream())
                        .mapToLong(KeyTranslator::heapBytesWithKeys)
                        .sum();
    }

    ProjectionState state(long savedBytes) {
        List<Column> held = keeper.projection().stream()
                .flatMap(kept -> kept.members().stream().limit(1))
                .flatMap(member -> member.columns().stream())
                .map(column -> column.field().column())
                .toList();
        return new ProjectionState(
                index,
                key.column(),
                Optional.ofNullable(learner).map(KeyTranslator::origin),
                stage(),
                held,
                wanted.fields().stream()
                        .map(SharedField::column)
                        .filter(column -> !held.contains(column))
                        .toList(),
                keeper.offHeapBytes(),
                heapBytes(),
                learner == null ? 0 : savedBytes,
                learner != null && learner.isFull() ? Optional.of("has no heap for its keys") : problem());
    }

    private ProjectionState.Stage stage() {
        if (keeper.serves()) {
            return ProjectionState.Stage.READY;
        } else if (learner != null && learner.isStarting() && !learner.isFull()) {
            return ProjectionState.Stage.LEARNING;
        } else if (lending.hasLender() && !claim.isGranted()) {
            return keeper.hasNumbers() ? ProjectionState.Stage.SHARING : ProjectionState.Stage.LEARNING;
        }
        return work.isUnderWay() ? ProjectionState.Stage.BUILDING : ProjectionState.Stage.WAITING;
    }

    private Optional<String> problem() {
        return Optional.ofNullable(claim).flatMap(RoomClaim::refusal).or(keeper::problem);
    }

    boolean hasRows() {
        return keeper.projection().isPresent();
    }

    boolean precedesColumns() {
        return claim != null && claim.grant() == RoomClaim.Grant.BEFORE_COLUMNS;
    }

    /** Gives back a grant that has proved too small, and asks for one while it has none. About once a second. */
    void reviewGrant(RoomGrants grants) {
        if ((!large && claim.isGranted())
                || forgotten
                || hasRows()
                || lending.isInheriting()
                || workshop.mode().isForced()) {
            return;
        }
        if (claim.grant() == RoomClaim.Grant.BESIDE_COLUMNS && (keeper.problem().isPresent() || learner.isFull())) {
            claim.refuse(keeper.problem().orElse("has no heap for its keys"), TICKS_UNTIL_IDLE);
            keeper.forgetProblem();
        } else if (!claim.isGranted() && claim.mayBeWeighed() && claim.idleTicks() <= 1) {
            grants.weigh(claim);
        }
        if (!claim.isGranted() && !lending.shares()) {
            forget();
        }
    }

    boolean isLarge() {
        return large;
    }

    /** Whether it is a join index that is yet to be built, and nothing is known to stand in its way. */
    boolean isPending() {
        return claim.isGranted()
                && !hasRows()
                && !keeper.isResting()
                && !learner.isFull()
                && (keeper.problem().isEmpty() || scansSinceBuild.get() > 0);
    }

    /** The first joins that lack it are not kept waiting, since there may be no more. */
    boolean isWorthAwaiting() {
        if (lending.shares()) {
            return !keeper.hasNumbers()
                    && (learner.isStarting() || keeper.lacksNumbers())
                    && !learner.isFull()
                    && workshop.tick() - firstAskedAtTick < TICKS_UNTIL_IDLE;
        }
        if (large
                && keeper.projection().isPresent()
                && Stream.concat(Stream.of(learner), wanted.links().stream())
                        .anyMatch(some -> (veryLarge && some.isCatchingUp())
                                || some.follower().isCatchingUp())) {
            return true;
        }
        long lacked = workshop.tick() - sufficedAtTick;
        boolean askedOften = veryLarge && scansSinceBuild.get() >= LEAST_SCANS && !keeper.serves();
        return (askedOften || lacked >= TICKS_UNTIL_AWAITED)
                && lacked < TICKS_UNTIL_IDLE
                && !learner.isFull()
                && keeper.problem().isEmpty();
    }

    boolean reads(SharedField field) {
        return key.equals(field) || wanted.fields().contains(field);
    }

    /**
     * The tick from which a large projection has served so many scans that what none of them has used is unlikely to be used again. It is
     * given once. For the thread that maintains.
     */
    OptionalLong takeTickOfTakeover() {
        if (served.get() < SCANS_OF_TAKEOVER / 2) {
            takeoverTick = workshop.tick();
        } else if (large
                && !tookOver
                && served.get() >= SCANS_OF_TAKEOVER
                && workshop.tick() - takeoverTick >= TICKS_OF_TAKEOVER) {
            tookOver = true;
            return OptionalLong.of(takeoverTick);
        }
        return OptionalLong.empty();
    }

    long idleTicks() {
        return workshop.tick() - askedAtTick;
    }

    /** A scan that goes elsewhere, or that reads in order unless there is one, never comes to read. So this asks for it. */
    Scanner.Sharing sharing(List<ShardReader> readers, Need need) {
        if (workshop.mode().isForced()) {
            ask(need, List.of(), 0);
            work.force(readers);
        }
        Optional<Projection> fit = keeper.projection()
                .filter(kept -> kept.columnsFor(readers, need.fields()).isPresent());
        if (fit.isPresent()) {
            return fit.get().hasOnlyGroup(readers.getFirst().group()) ? Scanner.Sharing.GROUP : Scanner.Sharing.NODE;
        }
        if (!large
                || keeper.isResting()
                || wanted.refusesAny(need.fields())
                || need.cost() * MANY_ROWS_PER_MISS < workshop.manyRows()
                || workshop.mode() != ProjectionMode.AUTO) {
            return Scanner.Sharing.NONE;
        }
        ask(need, List.of(), MOST_SCANS / LEAST_SCANS + 1);
        return Scanner.Sharing.NONE_YET;
    }

    Optional<ProjectedRows> read(List<ShardReader> readers, Set<SharedField> fields, ProjectedRows.Search search) {
        if (workshop.mode().isForced()) {
            work.force(readers);
        }
        ProjectionDemand owner = lending.owner();
        NumberDirectory numbers = owner.equals(this) ? keeper.numbers() : null;
        owner.work.followAhead();
        Optional<ProjectedRows> found =
                owner.keeper.projection().flatMap(kept -> kept.read(readers, fields, search, numbers, owner.wanted));
        if (found.isPresent() && large) {
            served.incrementAndGet();
            key.servedAt(workshop.tick());
            fields.forEach(field -> field.servedAt(workshop.tick()));
        }
        if (found.isPresent() && isOneIn(SCANS_PER_DROP)) {
            drop();
        }
        return found;
    }

    boolean isOneIn(int scans) {
        return workshop.mode() == ProjectionMode.RANDOM
                && ThreadLocalRandom.current().nextInt(scans) == 0;
    }

    /** Follows, and starts any work that is due. About once a second. Says whether it is still worth keeping. */
    boolean maintain() {
        List<LiveShard> shards = workshop.shardsOf(index, key);
        if (forgotten || shards.isEmpty() || idleTicks() > ticksUntilForgotten()) {
            forget();
            return false;
        }
        long rows = Workshop.rowsOf(shards);
        large = rows >= workshop.manyRows();
        veryLarge = workshop.areVeryMany(rows);
        if (!veryLarge || keeper.serves()) {
            sufficedAtTick = workshop.tick();
        }
        wanted.forgetIdle(learner == null ? TICKS_UNTIL_IDLE : TICKS_UNTIL_JOIN_IDLE);
        keeper.projection().ifPresent(Projection::advance);
        if (keeper.projection().filter(Projection::isOverfull).isPresent()) {
            drop();
            scansSinceBuild.set(0);
        }
        charge();
        work.schedule();
        if (keeper.projection().isPresent()) {
            key.doWithoutPostings();
        }
        if (work.isScheduled() || keeper.projection().isPresent()) {
            Stream.concat(Stream.of(key), wanted.fields().stream())
                    .forEach(field -> field.projectedAt(workshop.tick(), rows));
        }
        return true;
    }

    private int ticksUntilForgotten() {
        if (learner != null && (hasRows() || work.isScheduled())) {
            return TICKS_UNTIL_JOIN_IDLE;
        }
        return lending.wasOwner() ? TICKS_OF_FORMER_OWNER : TICKS_UNTIL_IDLE;
    }

    /** Says that it was in use before the node started, so that it is built without waiting for a scan. */
    void noteRestored() {
        scansSinceBuild.incrementAndGet();
    }

    /** Says that a build has done what scans had asked for, as far as it could. */
    void noteBuilt() {
        scansSinceBuild.set(0);
    }

    boolean isWorthBuilding(long rows) {
        return learner == null
                ? scansSinceBuild.get() >= LEAST_SCANS + Math.min(MOST_SCANS, rows / ROWS_PER_SCAN)
                        && askedAtTick - firstAskedAtTick >= rows / ROWS_PER_TICK
                : ((scansSinceBuild.get() > 0 && hasWaitedForJoins(rows))
                                || keeper.projection().isPresent())
                        && claim.isGranted()
                        && !lending.isInheriting()
                        && !learner.isStarting()
                        && !learner.isFull();
    }

    private boolean hasWaitedForJoins(long rows) {
        return large
                || workshop.tick() - firstAskedAtTick
                        >= Math.min(MOST_TICKS_BEFORE_JOIN_INDEX, rows / JOINED_ROWS_PER_TICK);
    }

    /** Frees the projection as soon as no scan is reading it. */
    void drop() {
        work.cancel();
        keeper.replace(null);
        keeper.forgetNumbers();
        charge();
    }

    boolean isForgotten() {
        return forgotten;
    }

    void forget() {
        forgotten = true;
        lending.shareRowsOf(null);
        if (claim != null && (claim.isGranted() || lending.wasOwner())) {
            claim.grant(RoomClaim.Grant.NONE);
        }
        drop();
    }

    synchronized void charge() {
        long bytes = forgotten ? 0 : keeper.heapBytes();
        workshop.cache().chargeProjections(bytes - chargedBytes);
        chargedBytes = bytes;
    }
}
