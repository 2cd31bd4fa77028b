package io.cutline.shard.projection;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.memory.ChildPool;
import io.cutline.shard.ProjectionMode;
import io.cutline.shard.Scanner;
import io.cutline.shard.ShardReader;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.LiveShard;
import io.cutline.shard.part.PartsReader;
import io.cutline.shard.projection.NativeMemory.NoRoomException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's projections, one for each field that scans look up by. Scans say which they would use, and the background builds those
 * that are asked for often. Thread-safe.
 */
public final class Projections implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Projections.class);

    /** A projection is built, or built again, only once enough scans have asked for it to repay that: a few, and more by its size. */
    private static final int LEAST_SCANS = 3;

    private static final int ROWS_PER_SCAN = 32_768;

    /** Beyond this many, each scan without a projection costs more with the size too. */
    private static final int MOST_SCANS = 128;

    /** A scan is worth sending elsewhere if it costs one cache miss for this many of {@link #manyRows}. */
    private static final int MANY_ROWS_PER_MISS = 16;
    /** A build is given up once the writes that wait for it take one part in this many of the budget for columns. */
    private static final int WAITING_SHARE = 4;

    /** A guess at what a first build needs for each row, apart from its values. */
    private static final int BYTES_PER_ROW = 12;

    private static final int BYTES_PER_VALUE = 3;
    private static final int MOST_KEYS = 1024;
    private static final int TICKS_UNTIL_IDLE = 600;
    private static final int TICKS_AFTER_FAILURE = 30;
    private static final int QUIET_BUILD_TICKS = 5;
    /** Cuts lag, and stand still while a node fails. So a replaced projection serves on while it is used, for this long at most. */
    private static final int TICKS_OF_OVERLAP = 15;

    /** In {@link ProjectionMode#RANDOM}. */
    private static final int SCANS_PER_DROP = 16;

    /** Well under the age of a cut, so that a busy projection stays ahead of the cuts and no scan waits while it follows. */
    private static final long FOLLOW_EVERY_NANOS = Duration.ofMillis(100).toNanos();

    /**
     * Where builds run.
     *
     * @param slow to replace one of {@code manyRows} or more that still serves: as tasks of the {@link CpuScheduler}, at its lowest priority
     * @param quick for the rest, which must not wait for idle cores. A node that is busy for lack of one would have none for long
     */
    public record Builders(Executor slow, Executor quick) {}

    private final ProjectionMode mode;
    private final int manyRows;
    private final ColumnCache cache;
    private final ChildPool pool;
    private final Collection<? extends LiveShard> shards;
    private final Executor helper;
    private final Builders builders;
    private final LongSupplier nanoTime;
    private final Map<SharedField, Demand> byKey = new ConcurrentHashMap<>();
    /** One build at a time, so that they take one core and need spare memory for only one. */
    private final AtomicBoolean building = new AtomicBoolean();

    private final LongAdder scansServed = new LongAdder();
    private volatile boolean closed;

    /**
     * @param manyRows from this many on, a build takes seconds
     * @param pool for native memory
     * @param shards a live view of the node's
     * @param helper runs short tasks, which need not wait for a build
     */
    public Projections(
            ProjectionMode mode,
            int manyRows,
            ColumnCache cache,
            ChildPool pool,
            Collection<? extends LiveShard> shards,
            Executor helper,
            Builders builders,
            LongSupplier nanoTime) {
        this.mode = mode;
        this.manyRows = manyRows;
        this.cache = cache;
        this.pool = pool;
        this.shards = shards;
        this.helper = helper;
        this.builders = builders;
        this.nanoTime = nanoTime;
    }

    public ProjectionMode mode() {
        return mode;
    }

    /** What a projection has for the readers, which are any of the node's shards of one index. It may be nothing. */
    public ProjectedRows read(List<ShardReader> readers, Need need) {
        return demand(readers, need)
                .flatMap(demand -> demand.read(readers, need))
                .orElseGet(() -> ProjectedRows.none(readers));
    }

    /** How {@link #read} would most likely share its work among shards now. */
    public Scanner.Sharing sharing(List<ShardReader> readers, Need need) {
        return demand(readers, need).map(demand -> demand.sharing(need)).orElse(Scanner.Sharing.NONE);
    }

    private Optional<Demand> demand(List<ShardReader> readers, Need need) {
        Demand demand = byKey.get(need.key());
        if (demand == null && asks(need) && byKey.size() < MOST_KEYS) {
            UUID index = ((PartsReader) readers.getFirst()).source().settings().index();
            demand = byKey.computeIfAbsent(need.key(), key -> new Demand(index, key));
        }
        return Optional.ofNullable(demand);
    }

    private boolean asks(Need need) {
        return mode.isForced() || (mode == ProjectionMode.AUTO && need.repaysBuilding());
    }

    public long offHeapBytes() {
        return pool.usedBytes();
    }

    public long scansServed() {
        return scansServed.sum();
    }

    /** Follows, drops, and starts builds. About once a second, on one thread at a time. */
    public void maintain() {
        byKey.values().removeIf(demand -> !demand.maintain());
    }

    /** Frees each projection as soon as no scan is reading it. */
    @Override
    public void close() {
        closed = true;
        byKey.values().forEach(demand -> demand.keep(List.of()));
    }

    /** What scans have asked for by one key, and the projections that they were given for it. */
    private final class Demand {
        private final UUID index;
        private final SharedField key;
        private final Map<SharedField, Long> askedAtTick = new ConcurrentHashMap<>();
        private final AtomicLong scansSinceBuild = new AtomicLong();
        /** The newest first. */
        private volatile List<Projection> projections = List.of();

        private final AtomicBoolean following = new AtomicBoolean();
        private volatile long followedAtNanos = nanoTime.getAsLong();
        private volatile long olderUsedAtTick;
        private volatile boolean beingBuilt;
        /** Whether a build would take seconds, and nothing is known to stand in its way. */
        private volatile boolean slowBuildPossible;

        private volatile long waitingBytes;
        /** For the thread that builds. */
        private long measuredAtTick;

        private long builtAtTick;
        private long nextBuildTick;
        private boolean foundRoom = true;
        private long chargedBytes;
        private volatile boolean forgotten;

        Demand(UUID index, SharedField key) {
            this.index = index;
            this.key = key;
            askedAtTick.put(key, cache.tick());
            slowBuildPossible = members().rows() >= manyRows;
        }

        /** A scan that goes elsewhere, or that reads in order unless there is one, never comes to read. So this asks for it. */
        Scanner.Sharing sharing(Need need) {
            if (mode.isForced()) {
                ask(need, 0);
                force();
            }
            for (Projection projection : projections) {
                if (projection.has(need.fields())) {
                    return projection.separatesGroups() ? Scanner.Sharing.GROUP : Scanner.Sharing.NODE;
                }
            }
            if (!slowBuildPossible || need.cost() * MANY_ROWS_PER_MISS < manyRows || mode != ProjectionMode.AUTO) {
                return Scanner.Sharing.NONE;
            }
            ask(need, MOST_SCANS / LEAST_SCANS + 1);
            return Scanner.Sharing.NONE_YET;
        }

        private void ask(Need need, int scans) {
            Long now = cache.tick();
            for (SharedField field : need.fields()) {
                if (!now.equals(askedAtTick.get(field))) {
                    askedAtTick.put(field, now);
                }
            }
            scansSinceBuild.addAndGet(scans);
        }

        Optional<ProjectedRows> read(List<ShardReader> readers, Need need) {
            Set<SharedField> fields = need.fields();
            if (asks(need)) {
                ask(need, 1);
            }
            if (mode.isForced()) {
                force();
            }
            followAhead();
            List<Projection> known = projections;
            for (int age = 0; age < known.size(); age++) {
                Optional<ProjectedRows> found =
                        known.get(age).has(fields) ? known.get(age).read(readers) : Optional.empty();
                if (found.isPresent()) {
                    if (age > 0) {
                        olderUsedAtTick = cache.tick();
                    }
                    scansServed.increment();
                    if (known.get(age).sortedRows() >= manyRows) {
                        fields.forEach(field -> field.servedAt(cache.tick()));
                    }
                    if (mode == ProjectionMode.RANDOM
                            && ThreadLocalRandom.current().nextInt(SCANS_PER_DROP) == 0) {
                        keep(List.of());
                    }
                    return found;
                }
            }
            return Optional.empty();
        }

        private synchronized void force() {
            Members members = members();
            Set<SharedField> fields = Set.copyOf(askedAtTick.keySet());
            if (members.size() > 0 && !isFit(members, fields) && cache.tick() >= nextBuildTick) {
                // It holds a lock that other scans take, so it must keep its core.
                build(members, _ -> {});
            }
        }

        private void followAhead() {
            if (nanoTime.getAsLong() - followedAtNanos > FOLLOW_EVERY_NANOS && following.compareAndSet(false, true)) {
                followedAtNanos = nanoTime.getAsLong();
                helper.execute(() -> {
                    try {
                        projections.forEach(Projection::follow);
                    } finally {
                        following.set(false);
                    }
                });
            }
        }

        /** Says whether it is still worth keeping. */
        synchronized boolean maintain() {
            askedAtTick.values().removeIf(tick -> cache.tick() - tick > TICKS_UNTIL_IDLE);
            Set<SharedField> fields = Set.copyOf(askedAtTick.keySet());
            Members members = members();
            if (!fields.contains(key) || members.size() == 0) {
                forgotten = true;
                keep(List.of());
                return false;
            }
            projections.forEach(Projection::advance);
            boolean overlapping = projections.size() > 1 && isOlderInUse();
            keep(projections.stream().limit(overlapping ? 2 : 1).toList());
            if (!overlapping) {
                renew(members, fields);
            }
            long rows = members.rows();
            slowBuildPossible =
                    rows >= manyRows && rows < Integer.MAX_VALUE && foundRoom && cache.tick() >= nextBuildTick;
            if (beingBuilt || !projections.isEmpty()) {
                fields.forEach(field -> field.projectedAt(cache.tick(), rows));
            }
            return true;
        }

        private Members members() {
            return new Members(shards.stream()
                    .filter(shard ->
                            !shard.isClosed() && shard.settings().index().equals(index))
                    .toList());
        }

        private boolean isOlderInUse() {
            return cache.tick() - olderUsedAtTick <= 1 && cache.tick() - builtAtTick < TICKS_OF_OVERLAP;
        }

        private boolean isFit(Members members, Set<SharedField> fields) {
            return projections.stream()
                    .findFirst()
                    .filter(old -> old.wear() < 1
                            && old.has(fields)
                            && old.sharesDictionaries()
                            && !old.isOutOfOrder(key, mode)
                            && old.members().isSameAs(members))
                    .isPresent();
        }

        /** A worn projection that cannot be replaced yet, perhaps while others hold the room, serves until it is twice as worn. */
        private void renew(Members members, Set<SharedField> fields) {
            if (!isFit(members, fields) && isAffordable(members, fields) && building.compareAndSet(false, true)) {
                beingBuilt = true;
                boolean served = projections.stream().anyMatch(old -> old.has(fields));
                Executor builder = served && members.rows() >= manyRows ? builders.slow() : builders.quick();
                builder.execute(() -> {
                    try {
                        build(members, this::yieldOrGiveUp);
                    } finally {
                        waitingBytes = 0;
                        beingBuilt = false;
                        building.set(false);
                    }
                });
            }
            if (!beingBuilt && !projections.isEmpty() && projections.getFirst().wear() > 2) {
                keep(List.of());
            }
        }

        private void yieldOrGiveUp(WaitingWrites waiting) throws NoRoomException {
            CpuScheduler.checkpoint();
            if (cache.tick() != measuredAtTick) {
                measuredAtTick = cache.tick();
                waitingBytes = waiting.gather();
            }
            if (closed || forgotten || waitingBytes > cache.budgetBytes() / WAITING_SHARE) {
                throw new NoRoomException();
            }
        }

        private boolean isAffordable(Members members, Set<SharedField> fields) {
            long rows = members.rows();
            long bytes = projections.isEmpty()
                    ? rows * (BYTES_PER_ROW + (long) BYTES_PER_VALUE * fields.size())
                    : projections.getFirst().offHeapBytes();
            boolean due = rows < Integer.MAX_VALUE
                    && scansSinceBuild.get() >= LEAST_SCANS + Math.min(MOST_SCANS, rows / ROWS_PER_SCAN)
                    && cache.tick() >= nextBuildTick;
            foundRoom = !due || pool.makeRoom(bytes);
            return due && foundRoom;
        }

        private void build(Members members, Projection.Progress progress) {
            scansSinceBuild.set(0);
            long startTick = cache.tick();
            Optional<Projection> built = Optional.empty();
            try {
                built = Projection.build(
                        mode, members, key, () -> Set.copyOf(askedAtTick.keySet()), pool, cache, progress);
                built.ifPresent(Projection::follow);
            } catch (NoRoomException _) {
                LOG.debug("There is no room for a projection by {}", key.column());
            } catch (IOException | RuntimeException e) {
                LOG.warn("Could not build a projection by {}", key.column(), e);
            }
            long ticks = cache.tick() - startTick;
            if (built.isPresent() && ticks > QUIET_BUILD_TICKS) {
                LOG.info(
                        "Built a projection of {} rows by {} in {} s: {} MB",
                        members.rows(),
                        key.column().name(),
                        ticks,
                        built.get().offHeapBytes() >> 20);
            }
            adopt(built, ticks);
        }

        /** The longer a build took to fail, the longer the next one waits. */
        private synchronized void adopt(Optional<Projection> built, long ticksTaken) {
            if (built.isEmpty()) {
                nextBuildTick = cache.tick() + TICKS_AFTER_FAILURE * (1 + ticksTaken / 4);
                return;
            }
            builtAtTick = cache.tick();
            olderUsedAtTick = builtAtTick;
            keep(Stream.concat(built.stream(), projections.stream().limit(1)).toList());
            if (forgotten || closed) {
                keep(List.of());
            }
        }

        private synchronized void keep(List<Projection> kept) {
            List<Projection> before = projections;
            projections = kept;
            before.stream().filter(old -> !kept.contains(old)).forEach(Projection::release);
            long bytes = (forgotten || closed ? 0 : waitingBytes)
                    + kept.stream().mapToLong(Projection::heapBytes).sum();
            cache.chargeProjections(bytes - chargedBytes);
            chargedBytes = bytes;
        }
    }
}
