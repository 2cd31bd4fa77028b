package io.cutline.joinindex.build;

import io.cutline.core.knob.Knob;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.Origin;
import io.cutline.shard.join.ProjectionState;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What one join index would take, how much joins want it, and what it has been granted. That is all that a node keeps of one that it
 * has refused. Thread-safe.
 */
final class RoomClaim {
    enum Grant {
        /** It builds nothing and reserves nothing. */
        NONE,
        /** It has what the columns in use leave. */
        BESIDE_COLUMNS,
        /** Columns give way to it, down to their guarantee. */
        BEFORE_COLUMNS
    }

    private static final double KEPT_PER_TICK = 1 - 1 / 120.0;

    /** With this much {@link #use}, joins come regularly. One query counts for a tick or two, however many scans it has. */
    private static final int REGULAR_USE = 8;

    /** So many times the use of another join index are worth that one's room. */
    private static final int SUPERSEDING_FACTOR = 16;

    private static final int TICKS_UNTIL_SUPERSEDED = 30;

    private static final Knob ROWS_BUILT_PER_TICK = new Knob("room_claim.rows_built_per_tick", 1 << 20, 1 << 16);

    final UUID index;
    final SharedField key;
    final Origin origin;

    private final Workshop workshop;
    private final Set<SharedField> fields = ConcurrentHashMap.newKeySet();
    private volatile Grant grant = Grant.NONE;
    private volatile long joinedAtTick = -1;
    private volatile long keys = -1;
    private volatile String refusal;
    private volatile long nextTryTick;

    /** Counts the ticks in which a join has asked for it, and fades over some minutes. */
    private double use;

    /** Counts the same since its last long pause, and does not fade. */
    private volatile long joinedTicks;

    RoomClaim(Workshop workshop, UUID index, SharedField key, Origin origin) {
        this.workshop = workshop;
        this.index = index;
        this.key = key;
        this.origin = origin;
    }

    void noteJoin() {
        if (joinedAtTick != workshop.tick()) {
            synchronized (this) {
                int more = joinedAtTick == workshop.tick() ? 0 : 1;
                use = use() + more;
                joinedTicks = (idleTicks() > ProjectionDemand.TICKS_UNTIL_IDLE ? 0 : joinedTicks) + more;
                joinedAtTick = workshop.tick();
            }
        }
    }

    /** @param originKeys negative if the join does not say, as one by classes does not */
    void noteSize(Collection<SharedField> read, long originKeys) {
        fields.addAll(read);
        if (originKeys >= 0) {
            keys = originKeys;
        }
    }

    List<SharedField> fields() {
        return List.copyOf(fields);
    }

    /** The origin's. Negative until a join has said. */
    long keys() {
        return keys;
    }

    private synchronized double use() {
        return use * Math.pow(KEPT_PER_TICK, (double) idleTicks());
    }

    long idleTicks() {
        return workshop.tick() - joinedAtTick;
    }

    /** Whether joins come for it regularly, and have not paused for so long that a copy would supersede it. */
    boolean isInUse() {
        return use() >= REGULAR_USE && idleTicks() <= TICKS_UNTIL_SUPERSEDED;
    }

    /** Whether it is by another column than the other, and joins want it about as much or more. */
    boolean rivals(RoomClaim other) {
        return use() >= REGULAR_USE && 2 * use() >= other.use() && !key.column().equals(other.key.column());
    }

    /**
     * Whether joins have turned from the other to this one, as they do when the larger index is replaced. Otherwise the other's may only
     * have paused, and would then wait for a whole build. So this one's must first have come for that long.
     */
    boolean supersedes(RoomClaim other) {
        boolean isAlike = key.column().equals(other.key.column()) && !key.equals(other.key);
        return use() >= REGULAR_USE
                && (isAlike || hasBeenJoinedForBuildOf(other))
                && (use() > SUPERSEDING_FACTOR * (1 + other.use())
                        || other.idleTicks() > (isAlike ? TICKS_UNTIL_SUPERSEDED : ProjectionDemand.TICKS_UNTIL_IDLE));
    }

    /** Whether joins have come for it, with no long pause, in as many ticks as the other takes to build. */
    boolean hasBeenJoinedForBuildOf(RoomClaim other) {
        return joinedTicks >= Workshop.rowsOf(workshop.shardsOf(other.index, other.key)) / ROWS_BUILT_PER_TICK.value();
    }

    Grant grant() {
        return grant;
    }

    boolean isGranted() {
        return grant != Grant.NONE;
    }

    void grant(Grant given) {
        grant = given;
        refusal = null;
    }

    /** It is not weighed again for so many ticks. */
    void refuse(String why, long ticks) {
        grant = Grant.NONE;
        refusal = why;
        nextTryTick = workshop.tick() + ticks;
    }

    boolean mayBeWeighed() {
        return workshop.tick() >= nextTryTick;
    }

    Optional<String> refusal() {
        return Optional.ofNullable(refusal);
    }

    ProjectionState state() {
        return new ProjectionState(
                index,
                key.column(),
                Optional.of(origin),
                ProjectionState.Stage.WAITING,
                List.of(),
                fields().stream().map(SharedField::column).toList(),
                0,
                0,
                0,
                refusal());
    }
}
