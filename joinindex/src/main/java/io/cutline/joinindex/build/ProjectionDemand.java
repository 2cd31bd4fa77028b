package io.cutline.joinindex.build;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Effort;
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
import io.cutline.shard.part.PartsReader;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** What scans have asked for by one key, and perhaps one origin. It decides when their projection is worked on. Thread-safe. */
final class ProjectionDemand {
    static final int TICKS_UNTIL_IDLE = 600;

    /** A join without its index costs so much that one is kept over a night without queries, unless its room is wanted. */
    static final int TICKS_UNTIL_JOIN_IDLE = 24 * 3600;

    /** A projection with no origin is built only once enough scans have asked for it to repay that: a few, and more by its size. */
    private static final int LEAST_SCANS = 3;

    private static final int ROWS_PER_SCAN = 32_768;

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

    /** One that shares rows inherits them once joins have asked for it so often, and not for their owner. */
    private static final int JOINS_OF_HEIR = 32;

    /** Joins that come back to a former owner within so many ticks find its keys still known. */
    private static final int TICKS_OF_FORMER_OWNER = 15;

    /** The rows of a deleted origin wait so long for a new edition, which must first be numbered. */
    private static final int TICKS_OF_ORPHAN = 300;

    private static final int TICKS_UNTIL_AWAITED = 2;
    private static final int SCANS_OF_TAKEOVER = 200;
    private static final int TICKS_OF_TAKEOVER = 20;

    /** A scan is worth sending elsewhere if it costs one cache miss for this many of {@link Workshop#manyRows}. */
    private static final int MANY_ROWS_PER_MISS = 16;

    /** Extents that are older may name epochs that have ended. */
    private static final int TICKS_TOLD = 5;

    /** A large build that scans wait for takes a thread for so many rows. It leaves half the cores, or only one for a join index that does not serve. */
    private static final int ROWS_PER_THREAD = 1 << 20;

    private static final int MOST_THREADS = 16;

    // In {@link ProjectionMode#RANDOM}.
    private static final int SCANS_PER_DROP = 16;
    private static final int SCANS_PER_MERGE = 3;

    /** Under the age of a cut, so that a busy projection stays ahead of the cuts and no scan waits while it follows. */
    private static final long FOLLOW_EVERY_NANOS = Duration.ofMillis(200).toNanos();

    private static final Duration LOOK_UP_EVERY = Duration.ofMillis(100);

    /**
     * For the work that scans force. On a scan's own thread it would keep a core from all other queries, and make that one query heavy
     * for the rest of its life.
     */
    private static final Executor FORCED_WORK = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("projection-build").daemon().factory());

    final UUID index;
    final SharedField key;

    /** Null unless it is for a join index. */
    final KeyTranslator learner;

    /** Null unless it is for a join index. */
    final RoomClaim claim;

    final WantedColumns wanted;
    final ProjectionMaintainer keeper;

    private final Workshop workshop;

    /** Is held by the one build at a time among its like, so that they need spare memory for only one. */
    private final Semaphore builder;

    private final ReentrantLock working = new ReentrantLock();
    private final AtomicLong scansSinceBuild = new AtomicLong();
    private final AtomicBoolean following = new AtomicBoolean();
    private volatile long followedAtNanos;
    private volatile long askedAtTick;

    /** When it last served, or was so small that joins hardly need it. */
    private volatile long sufficedAtTick;

    private volatile boolean scheduled;
    private volatile boolean large;
    private volatile boolean veryLarge;
    private volatile boolean forgotten;

    /** Whether work that began on idle cores must keep one, since a node that lacks what follows it may have none to spare. */
    private volatile boolean pressed;

    /** Counts how often the projection has been dropped, which gives up any work on it. */
    private final AtomicInteger drops = new AtomicInteger();

    /** What the joins of a large one last named. */
    private final Map<KeyTranslator, List<Extent>> named = new ConcurrentHashMap<>();

    private volatile long namedAtTick;

    /** While it has no rows: the join index by the same key whose rows its joins read, or null. */
    private volatile ProjectionDemand lender;

    /** How many joins have asked for it since the last that asked for its lender. */
    private final AtomicLong joinsAlone = new AtomicLong();

    /** Whether its next work is to take its lender's rows. */
    private volatile boolean inheriting;

    /** Whether an heir waits for its work to end. */
    private volatile boolean awaited;

    private volatile boolean wasOwner;
    private volatile long orphanedAtTick = -1;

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
        this.builder = builder;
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
        followedAtNanos = workshop.nanoTime().getAsLong();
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
        if (lender != null) {
            joinsAlone.incrementAndGet();
        }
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
        } else if (lender != null && !claim.isGranted()) {
            return keeper.hasNumbers() ? ProjectionState.Stage.SHARING : ProjectionState.Stage.LEARNING;
        }
        return working.isLocked() ? ProjectionState.Stage.BUILDING : ProjectionState.Stage.WAITING;
    }

    private Optional<String> problem() {
        return Optional.ofNullable(claim).flatMap(RoomClaim::refusal).or(keeper::problem);
    }

    boolean hasRows() {
        return keeper.projection().isPresent();
    }

    /** The one whose rows its scans read, which is itself unless it shares. */
    ProjectionDemand owner() {
        ProjectionDemand other = lender;
        return other == null || hasRows() ? this : other;
    }

    boolean shares() {
        return !owner().equals(this);
    }

    boolean precedesColumns() {
        return claim != null && claim.grant() == RoomClaim.Grant.BEFORE_COLUMNS;
    }

    /** Whether joins by this learner's numbers could read its rows. */
    boolean canLendTo(KeyTranslator other) {
        return large
                && !forgotten
                && !other.equals(learner)
                && other.field().equals(key)
                && keeper.projection()
                        .filter(kept -> kept.ids().agreesWith(other.ids()))
                        .isPresent();
    }

    /** @param other may be null */
    void shareRowsOf(ProjectionDemand other) {
        lender = other;
    }

    /** Gives back a grant that has proved too small, and asks for one while it has none. About once a second. */
    void reviewGrant(RoomGrants grants) {
        if ((!large && claim.isGranted())
                || forgotten
                || hasRows()
                || inheriting
                || workshop.mode().isForced()) {
            return;
        }
        if (claim.grant() == RoomClaim.Grant.BESIDE_COLUMNS && (keeper.problem().isPresent() || learner.isFull())) {
            claim.refuse(keeper.problem().orElse("has no heap for its keys"), TICKS_UNTIL_IDLE);
            keeper.forgetProblem();
        } else if (!claim.isGranted() && claim.mayBeWeighed() && claim.idleTicks() <= 1) {
            grants.weigh(claim);
        }
        if (!claim.isGranted() && !shares()) {
            forget();
        }
    }

    /**
     * Sets about taking its lender's rows, if joins have turned from that origin to this one, as they do when an alias moves or a reshape
     * switches. About once a second.
     */
    void inheritIfDue() {
        ProjectionDemand owner = owner();
        if (!shares() || owner.claim.idleTicks() <= 1) {
            joinsAlone.set(0);
            return;
        }
        // Two origins that take turns are better off with rows of their own, where there is room.
        boolean isHeir = (!claim.isGranted() && claim.supersedes(owner.claim))
                || (isEditionOf(owner)
                        && (owner.isOrphan() || (joinsAlone.get() >= JOINS_OF_HEIR && isSuitedBy(owner))));
        if (isHeir && !inheriting && !learner.isStarting() && !learner.isFull() && !(wasOwner && claim.isGranted())) {
            inheriting = true;
            drops.incrementAndGet();
        }
    }

    /** Whether its origin looks like another copy of that one's. */
    private boolean isEditionOf(ProjectionDemand other) {
        long keys = learner.order().keys();
        long otherKeys = other.learner.order().keys();
        return learner.origin().key().name().equals(other.learner.origin().key().name())
                && keys <= 2 * otherKeys
                && otherKeys <= 2 * keys;
    }

    /** Whether that one's rows lie about as it would have them. */
    private boolean isSuitedBy(ProjectionDemand other) {
        return other.keeper
                .projection()
                .filter(kept -> kept.slabs().homes().suit(learner.order()))
                .isPresent();
    }

    private void inherit() {
        ProjectionDemand owner = owner();
        try {
            owner.awaited = true;
            owner.pressed = true;
            owner.alone(() -> {}, () -> {
                if (!hasRows() && !forgotten && owner.canLendTo(learner)) {
                    owner.handOver(this);
                }
            });
        } finally {
            owner.awaited = false;
            inheriting = false;
        }
    }

    private void handOver(ProjectionDemand heir) {
        heir.claim.grant(precedesColumns() ? RoomClaim.Grant.BEFORE_COLUMNS : RoomClaim.Grant.BESIDE_COLUMNS);
        // The heir must not keep this one's keys alive.
        RoomClaim former = claim;
        boolean wasOrphan = isOrphan();
        keeper.handOver(heir.keeper, () -> wasOrphan || heir.claim.supersedes(former));
        lender = heir;
        wasOwner = true;
        claim.grant(RoomClaim.Grant.NONE);
        charge();
        heir.charge();
    }

    /** Says that its origin has been deleted, and whether its rows should wait for a new edition, since joins were using them. */
    boolean outlivesOrigin() {
        if (orphanedAtTick < 0 && (idleTicks() < TICKS_TOLD || workshop.cache().expectsJoinIndex())) {
            orphanedAtTick = workshop.tick();
        }
        return large && hasRows() && isOrphan() && workshop.tick() - orphanedAtTick < TICKS_OF_ORPHAN;
    }

    boolean isOrphan() {
        return orphanedAtTick >= 0;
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
        if (shares()) {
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
            force(readers);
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
            force(readers);
        }
        ProjectionDemand owner = owner();
        NumberDirectory numbers = owner.equals(this) ? keeper.numbers() : null;
        owner.followAhead();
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

    private boolean isOneIn(int scans) {
        return workshop.mode() == ProjectionMode.RANDOM
                && ThreadLocalRandom.current().nextInt(scans) == 0;
    }

    private void force(List<ShardReader> readers) {
        Map<LiveShard, Long> seqNos = new ConcurrentHashMap<>();
        readers.forEach(reader -> seqNos.put(((PartsReader) reader).source(), reader.seqNo()));
        Runnable steps = () -> alone(() -> {
            if (!keeper.isResting()) {
                List<LiveShard> shards = workshop.shardsOf(index, key);
                boolean builds = keeper.lacksRows(shards);
                int threads = builds ? Math.clamp(Workshop.rowsOf(shards) / ROWS_PER_SCAN, 1, MOST_THREADS) : 1;
                work(builds, shard -> seqNos.computeIfAbsent(shard, Projection::laggingSeqNo), threads);
            }
            if (isOneIn(SCANS_PER_MERGE)) {
                keeper.attempt(ProjectionMaintainer.Step.TIDY, () -> keeper.mergeAtRandom(readers));
            }
        });
        if (!runIfBrief(steps)) {
            CpuScheduler.await(CompletableFuture.runAsync(steps, FORCED_WORK));
        }
    }

    private boolean runIfBrief(Runnable steps) {
        if (!working.tryLock()) {
            return false;
        }
        try {
            // It holds a lock that other scans take, so it must keep its core.
            return CpuScheduler.keepingCore(() -> {
                boolean brief =
                        keeper.isResting() || !(keeper.lacksRows(workshop.shardsOf(index, key)) || keeper.isUntidy());
                if (brief) {
                    Effort.unstoppable(steps);
                }
                return brief;
            });
        } finally {
            working.unlock();
        }
    }

    /** Has it take what was saved, and build the rest at once, unless that is all its rows and their classes are yet to come. */
    void start(Crew crew, Runnable takeSaved) {
        alone(() -> {
            keeper.attempt(ProjectionMaintainer.Step.RESTORE, takeSaved);
            boolean awaitsClasses =
                    keeper.projection().isEmpty() && learner.follower().isStarting();
            work(
                    !awaitsClasses && keeper.lacksRows(workshop.shardsOf(index, key)),
                    Projection::laggingSeqNo,
                    Math.min(MOST_THREADS, crew.threads()));
        });
    }

    /** Runs work that no other may rewrite slabs beside. */
    void alone(Runnable whileWaiting, Runnable work) {
        while (!Uninterruptibles.tryLockUninterruptibly(working, LOOK_UP_EVERY)) {
            whileWaiting.run();
        }
        try {
            alone(work);
        } finally {
            working.unlock();
        }
    }

    private void alone(Runnable work) {
        working.lock();
        try {
            work.run();
        } finally {
            working.unlock();
            if (forgotten) {
                drop();
            }
        }
    }

    private void work(boolean builds, ToLongFunction<LiveShard> start, int threads) {
        if (inheriting) {
            inherit();
        }
        int dropsBefore = drops.get();
        Crew crew = new Crew(threads, () -> {
            if (!pressed) {
                CpuScheduler.checkpoint();
            }
            if (forgotten || drops.get() != dropsBefore) {
                throw new CancellationException();
            }
        });
        if (lacksSharedNumbers()) {
            keeper.attempt(ProjectionMaintainer.Step.TIDY, () -> keeper.followNumbers(crew.checkpoint()));
        }
        keeper.attempt(ProjectionMaintainer.Step.AID, () -> wanted.links().forEach(KeyTranslator::renewLink));
        if (builds && (claim == null || claim.isGranted())) {
            keeper.attempt(ProjectionMaintainer.Step.BUILD, () -> keeper.build(start, crew));
            // The scans that asked for a column which must be copied in another way need not ask again.
            if (keeper.isResting() || !keeper.lacksRows(workshop.shardsOf(index, key))) {
                scansSinceBuild.set(0);
            }
        }
        keeper.attempt(ProjectionMaintainer.Step.TIDY, () -> keeper.tidy(crew.checkpoint()));
        keeper.attempt(ProjectionMaintainer.Step.AID, () -> keeper.aid(crew));
        charge();
    }

    private boolean lacksSharedNumbers() {
        return shares() && keeper.lacksNumbers() && !learner.isLearningFirstKeys();
    }

    private void followAhead() {
        if (workshop.nanoTime().getAsLong() - followedAtNanos > FOLLOW_EVERY_NANOS
                && following.compareAndSet(false, true)) {
            followedAtNanos = workshop.nanoTime().getAsLong();
            workshop.helper().execute(() -> {
                try {
                    keeper.projection().ifPresent(Projection::follow);
                } finally {
                    following.set(false);
                }
            });
        }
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
        schedule();
        if (keeper.projection().isPresent()) {
            key.doWithoutPostings();
        }
        if (scheduled || keeper.projection().isPresent()) {
            Stream.concat(Stream.of(key), wanted.fields().stream())
                    .forEach(field -> field.projectedAt(workshop.tick(), rows));
        }
        return true;
    }

    private int ticksUntilForgotten() {
        if (learner != null && (hasRows() || scheduled)) {
            return TICKS_UNTIL_JOIN_IDLE;
        }
        return wasOwner ? TICKS_OF_FORMER_OWNER : TICKS_UNTIL_IDLE;
    }

    /** Starts any work that is due, unless some is under way. */
    synchronized void schedule() {
        pressed = large && (awaited || !keeper.serves() || isUrgent());
        if (scheduled || forgotten || working.isLocked()) {
            return;
        }
        List<LiveShard> shards = workshop.shardsOf(index, key);
        long rows = Workshop.rowsOf(shards);
        boolean builds =
                !keeper.isResting() && isWorthBuilding(rows) && keeper.lacksRows(shards) && builder.tryAcquire();
        if (!builds && !inheriting && !lacksSharedNumbers() && !keeper.isUntidy()) {
            return;
        }
        boolean canWait = large && !workshop.mode().isForced() && (!builds || keeper.serves()) && !isUrgent();
        int threads = (builds || keeper.lacksLinks()) && large && !canWait ? threadsFor(rows) : 1;
        scheduled = true;
        (canWait ? workshop.builders().slow() : workshop.builders().quick()).execute(() -> {
            try {
                alone(() -> work(builds, Projection::laggingSeqNo, threads));
            } finally {
                builder.release(builds ? 1 : 0);
                scheduled = false;
            }
        });
    }

    /** Whether its upkeep must not wait for idle cores, since the cores are busy for want of it. */
    private boolean isUrgent() {
        return shares()
                || keeper.lagsBehindOrigin()
                || keeper.lacksLinks()
                || keeper.projection()
                        .filter(kept -> kept.isCrowded() || kept.slabs().isCostly())
                        .isPresent();
    }

    private int threadsFor(long rows) {
        int cores = Runtime.getRuntime().availableProcessors();
        return Math.clamp(
                rows / ROWS_PER_THREAD,
                1,
                Math.clamp(learner != null && large && !keeper.serves() ? cores - 1 : cores / 2, 1, MOST_THREADS));
    }

    private boolean isWorthBuilding(long rows) {
        return learner == null
                ? scansSinceBuild.get() >= LEAST_SCANS + Math.min(MOST_SCANS, rows / ROWS_PER_SCAN)
                        && askedAtTick - firstAskedAtTick >= rows / ROWS_PER_TICK
                : ((scansSinceBuild.get() > 0 && hasWaitedForJoins(rows))
                                || keeper.projection().isPresent())
                        && claim.isGranted()
                        && !inheriting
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
        drops.incrementAndGet();
        keeper.replace(null);
        keeper.forgetNumbers();
        charge();
    }

    boolean isForgotten() {
        return forgotten;
    }

    void forget() {
        forgotten = true;
        lender = null;
        if (claim != null && (claim.isGranted() || wasOwner)) {
            claim.grant(RoomClaim.Grant.NONE);
        }
        drop();
    }

    private synchronized void charge() {
        long bytes = forgotten ? 0 : keeper.heapBytes();
        workshop.cache().chargeProjections(bytes - chargedBytes);
        chargedBytes = bytes;
    }
}
