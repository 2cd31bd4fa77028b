package io.cutline.joinindex.build;

import java.util.concurrent.atomic.AtomicLong;

/**
 * How a large join index shares its rows with that of another origin by the same key, and hands them over once joins have turned to that.
 * Thread-safe. See {@code journal/join-index-room.md}.
 */
final class RowLending {
    /** One that shares rows inherits them once joins have asked for it so often, and not for their owner. */
    private static final int JOINS_OF_HEIR = 32;

    /** The rows of a deleted origin wait so long for a new edition, which must first be numbered. */
    private static final int TICKS_OF_ORPHAN = 300;

    private final Workshop workshop;
    private final ProjectionDemand demand;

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

    RowLending(Workshop workshop, ProjectionDemand demand) {
        this.workshop = workshop;
        this.demand = demand;
    }

    void noteJoin() {
        if (lender != null) {
            joinsAlone.incrementAndGet();
        }
    }

    /** The one whose rows its scans read, which is itself unless it shares. */
    ProjectionDemand owner() {
        ProjectionDemand other = lender;
        return other == null || demand.hasRows() ? demand : other;
    }

    boolean shares() {
        return !owner().equals(demand);
    }

    boolean hasLender() {
        return lender != null;
    }

    boolean isInheriting() {
        return inheriting;
    }

    boolean isAwaited() {
        return awaited;
    }

    boolean wasOwner() {
        return wasOwner;
    }

    /** Whether joins by this learner's numbers could read its rows. */
    boolean canLendTo(KeyTranslator other) {
        return demand.isLarge()
                && !demand.isForgotten()
                && !other.equals(demand.learner)
                && other.field().equals(demand.key)
                && demand.keeper
                        .projection()
                        .filter(kept -> kept.ids().agreesWith(other.ids()))
                        .isPresent();
    }

    /** @param other may be null */
    void shareRowsOf(ProjectionDemand other) {
        lender = other;
    }

    /**
     * Sets about taking its lender's rows, if joins have turned from that origin to this one, as they do when an alias moves or a reshape
     * switches. About once a second.
     */
    void inheritIfDue() {
        ProjectionDemand owner = owner();
        RoomClaim claim = demand.claim;
        if (!shares() || owner.claim.idleTicks() <= 1) {
            joinsAlone.set(0);
            return;
        }
        // Two origins that take turns are better off with rows of their own, where there is room.
        boolean isHeir = (!claim.isGranted() && claim.supersedes(owner.claim))
                || (isEditionOf(owner)
                        && (owner.lending.isOrphan() || (joinsAlone.get() >= JOINS_OF_HEIR && isSuitedBy(owner))));
        if (isHeir
                && !inheriting
                && !demand.learner.isStarting()
                && !demand.learner.isFull()
                && !(wasOwner && claim.isGranted())) {
            inheriting = true;
            demand.work.cancel();
        }
    }

    /** Whether its origin looks like another copy of that one's. */
    private boolean isEditionOf(ProjectionDemand other) {
        long keys = demand.learner.order().keys();
        long otherKeys = other.learner.order().keys();
        return demand.learner
                        .origin()
                        .key()
                        .name()
                        .equals(other.learner.origin().key().name())
                && keys <= 2 * otherKeys
                && otherKeys <= 2 * keys;
    }

    /** Whether that one's rows lie about as it would have them. */
    private boolean isSuitedBy(ProjectionDemand other) {
        return other.keeper
                .projection()
                .filter(kept -> kept.slabs().homes().suit(demand.learner.order()))
                .isPresent();
    }

    /** For its own work, once it {@link #isInheriting}. */
    void inherit() {
        ProjectionDemand owner = owner();
        try {
            owner.lending.awaited = true;
            owner.work.press();
            owner.work.alone(() -> {}, () -> {
                if (!demand.hasRows() && !demand.isForgotten() && owner.lending.canLendTo(demand.learner)) {
                    owner.lending.handOver(demand);
                }
            });
        } finally {
            owner.lending.awaited = false;
            inheriting = false;
        }
    }

    private void handOver(ProjectionDemand heir) {
        heir.claim.grant(demand.precedesColumns() ? RoomClaim.Grant.BEFORE_COLUMNS : RoomClaim.Grant.BESIDE_COLUMNS);
        // The heir must not keep this one's keys alive.
        RoomClaim former = demand.claim;
        boolean wasOrphan = isOrphan();
        demand.keeper.handOver(heir.keeper, () -> wasOrphan || heir.claim.supersedes(former));
        lender = heir;
        wasOwner = true;
        former.grant(RoomClaim.Grant.NONE);
        demand.charge();
        heir.charge();
    }

    /**
     * Says that its origin has been deleted, and whether its rows should wait for a new edition, since joins were using them.
     *
     * @param isShared whether another join index reads them
     */
    boolean outlivesOrigin(boolean isShared) {
        if (orphanedAtTick < 0
                && (isShared
                        || demand.idleTicks() < ProjectionDemand.TICKS_TOLD
                        || workshop.cache().expectsJoinIndex())) {
            orphanedAtTick = workshop.tick();
        }
        return demand.isLarge() && demand.hasRows() && isOrphan() && workshop.tick() - orphanedAtTick < TICKS_OF_ORPHAN;
    }

    boolean isOrphan() {
        return orphanedAtTick >= 0;
    }
}
