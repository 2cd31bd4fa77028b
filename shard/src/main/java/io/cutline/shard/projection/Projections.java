package io.cutline.shard.projection;

import io.cutline.shard.ShardReader;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.LiveShard;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's projections. Scans say which they would use, and the background builds those that are asked for often. Thread-safe. */
public final class Projections {
    private static final Logger LOG = LoggerFactory.getLogger(Projections.class);

    /** A projection is built, or built again, only once enough scans have asked for it to repay that: a few, and more by its size. */
    private static final int LEAST_SCANS = 3;

    private static final int ROWS_PER_SCAN = 32_768;

    /** One projection, and the passing memory of its build, may take only so much of the budget, and so much time. */
    private static final int BUDGET_BYTES_PER_ROW = 300;

    private static final int ROWS_ON_ANY_BUDGET = 3_400_000;
    private static final int MOST_ROWS = 16_000_000;
    private static final int MOST_WARM_SET = 1024;
    private static final int BYTES_PER_VALUE = 5;
    private static final int TICKS_UNTIL_IDLE = 600;
    private static final int TICKS_AFTER_FAILURE = 30;
    /** Cuts lag, and stand still while a node fails. So a replaced projection serves on while it is used, for this long at most. */
    private static final int TICKS_OF_OVERLAP = 15;

    /** As many as a worker scans together, with room to grow. */
    private static final int MOST_BUNDLED_ROWS = 2_800_000;

    /** Well under the age of a cut, so that a busy projection stays ahead of the cuts and no scan waits while it follows. */
    private static final long FOLLOW_EVERY_NANOS = Duration.ofMillis(100).toNanos();

    private record Subject(ProjectionScope scope, SharedField key) {}

    private final ColumnCache cache;
    private final Executor helper;
    private final LongSupplier nanoTime;
    private final ProjectionScopes scopes = new ProjectionScopes(MOST_BUNDLED_ROWS);
    private final Map<Subject, WarmColumn> warmSet = new ConcurrentHashMap<>();
    private final LongAdder scansServed = new LongAdder();

    /** @param helper runs short tasks, which need not wait for a build */
    public Projections(ColumnCache cache, Executor helper, LongSupplier nanoTime) {
        this.helper = helper;
        this.nanoTime = nanoTime;
        this.cache = cache;
    }

    /** Divides readers, which come group by group, into sets that one projection each could serve. */
    public List<Selection> select(List<ShardReader> readers) {
        return scopes.select(readers);
    }

    /** The runs of a projection with these fields, as the selected readers see them. Empty if there is none yet. */
    public List<RunReader> read(Selection selection, SharedField key, Set<SharedField> fields) {
        Subject subject = new Subject(selection.scope(), key);
        WarmColumn warmColumn = warmSet.get(subject);
        if (warmColumn == null && warmSet.size() < MOST_WARM_SET) {
            warmColumn = warmSet.computeIfAbsent(subject, WarmColumn::new);
        }
        return warmColumn == null ? List.of() : warmColumn.read(selection, fields);
    }

    /** Of one projection. */
    public long mostRows() {
        return Math.clamp(cache.budgetBytes() / BUDGET_BYTES_PER_ROW, ROWS_ON_ANY_BUDGET, MOST_ROWS);
    }

    public long scansServed() {
        return scansServed.sum();
    }

    /** Follows, builds and drops. About once a second, on one thread at a time. */
    public void maintain(Collection<? extends LiveShard> open) {
        scopes.update(open);
        warmSet.values().removeIf(warmColumn -> !warmColumn.maintain());
    }

    /** What scans have asked of one subject, and the projections that they were given for it. */
    private final class WarmColumn {
        private final Subject subject;
        private final Map<SharedField, Long> askedAtTick = new ConcurrentHashMap<>();
        private final AtomicLong scansSinceBuild = new AtomicLong();
        /** The newest first. */
        private volatile List<Projection> projections = List.of();

        private final AtomicBoolean following = new AtomicBoolean();
        private volatile long followedAtNanos = nanoTime.getAsLong();
        private volatile long olderUsedAtTick;
        private long builtAtTick;
        private long nextBuildTick;
        private long chargedBytes;

        WarmColumn(Subject subject) {
            this.subject = subject;
        }

        List<RunReader> read(Selection selection, Set<SharedField> fields) {
            Long now = cache.tick();
            for (SharedField field : fields) {
                if (!now.equals(askedAtTick.get(field))) {
                    askedAtTick.put(field, now);
                }
            }
            scansSinceBuild.incrementAndGet();
            followAhead();
            List<Projection> known = projections;
            for (int age = 0; age < known.size(); age++) {
                List<RunReader> runs =
                        known.get(age).has(fields) ? known.get(age).read(selection) : List.of();
                if (!runs.isEmpty()) {
                    if (age > 0) {
                        olderUsedAtTick = now;
                    }
                    scansServed.increment();
                    return runs;
                }
            }
            return List.of();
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

        /** Says whether the wish is still worth keeping. */
        boolean maintain() {
            askedAtTick.values().removeIf(tick -> cache.tick() - tick > TICKS_UNTIL_IDLE);
            Set<SharedField> fields = Set.copyOf(askedAtTick.keySet());
            if (!fields.contains(subject.key()) || !scopes.isCurrent(subject.scope())) {
                keep(List.of());
                return false;
            }
            projections.forEach(Projection::advance);
            boolean overlapping = projections.size() > 1 && isOlderInUse();
            keep(projections.stream().limit(overlapping ? 2 : 1).toList());
            if (!overlapping) {
                renew(fields);
            }
            return true;
        }

        private boolean isOlderInUse() {
            return cache.tick() - olderUsedAtTick <= 1 && cache.tick() - builtAtTick < TICKS_OF_OVERLAP;
        }

        /** A worn projection that cannot be replaced yet, perhaps while others hold the room, serves until it is twice as worn. */
        private void renew(Set<SharedField> fields) {
            Optional<Projection> current = projections.stream().findFirst();
            boolean fit =
                    current.filter(old -> old.wear() < 1 && old.has(fields)).isPresent();
            if (!fit && isAffordable(fields, current)) {
                build(fields);
            }
            if (!projections.isEmpty() && projections.getFirst().wear() > 2) {
                keep(List.of());
            }
        }

        private boolean isAffordable(Set<SharedField> fields, Optional<Projection> current) {
            long rows = subject.scope().rows();
            long bytes = current.map(Projection::bytes)
                    .orElse(rows * (Projection.TRACKING_BYTES_PER_ROW + (long) BYTES_PER_VALUE * fields.size()));
            return rows <= mostRows()
                    && bytes <= cache.roomForProjections()
                    && scansSinceBuild.get() >= LEAST_SCANS + rows / ROWS_PER_SCAN
                    && cache.tick() >= nextBuildTick;
        }

        private void build(Set<SharedField> fields) {
            scansSinceBuild.set(0);
            Optional<Projection> built = Optional.empty();
            try {
                built = Projection.build(subject.scope(), subject.key(), fields, cache.roomForProjections());
            } catch (IOException | RuntimeException e) {
                LOG.warn("Could not build a projection by {}", subject.key().column(), e);
            }
            if (built.isEmpty()) {
                nextBuildTick = cache.tick() + TICKS_AFTER_FAILURE;
                return;
            }
            builtAtTick = cache.tick();
            olderUsedAtTick = builtAtTick;
            keep(Stream.concat(built.stream(), projections.stream().limit(1)).toList());
        }

        private void keep(List<Projection> kept) {
            projections = kept;
            long bytes = kept.stream().mapToLong(Projection::bytes).sum();
            cache.chargeProjections(bytes - chargedBytes);
            chargedBytes = bytes;
        }
    }
}
