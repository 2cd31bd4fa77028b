package io.cutline.core.memory;

import io.cutline.core.ErrorCode;
import io.cutline.core.access.Limit;
import io.cutline.core.knob.Chance;
import io.cutline.core.settings.NodeSetting;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * An account of bytes held. A charge counts against every account above it too, and at the top against a {@link ChildPool}.
 * Thread-safe. Each account has its own lock, but for the top one, which all queries share and which has none.
 *
 * <p>What could go to disk instead is charged with {@link #trySet}, which gives up at a soft limit. The room between that
 * and the hard limit is left for what cannot, such as pages on their way.
 */
public final class Memory implements MemoryAccount, AutoCloseable {
    /** An operator may keep this share of its query's soft limit whatever others hold, so that it always gets on. */
    private static final int ASSURED_SHARE = 16;

    /** What could spill leaves this share of the child pool free. */
    private static final int SPARE_SHARE = 4;

    /** A query is light while it holds no more than this share of the child pool's guarantee. Others leave the guarantee free. */
    private static final int LIGHT_SHARE = 8;

    /** In place of what a query holds, for a charge to the top account itself. */
    private static final long NO_QUERY = -1;

    /** Heavy queries that would otherwise fail may together hold so many times the guarantee, in which one can spill. */
    private static final int HEAVY_GUARANTEES = 2;

    /** And so many times, out of what is guaranteed to other uses and lies idle. */
    private static final int HEAVY_GUARANTEES_OF_UNUSED = 3;

    private enum Need {
        /** The caller can spill instead. */
        SOFT,
        HARD,
        /** Nothing more can be taken back, and a refusal fails the query. */
        LAST
    }

    /** @param byRole present if a role set them, and not the node */
    private record Bounds(long softBytes, long hardBytes, Optional<Limit> byRole) {
        static final Bounds NONE = new Bounds(Long.MAX_VALUE, Long.MAX_VALUE, Optional.empty());
    }

    /**
     * @param own the query's own limit, or null if it was the pool that refused
     * @param bytes what would have had to be free in the pool
     * @param wantedBytes what the query would have held
     */
    private record Refusal(Bounds own, long bytes, long wantedBytes) {
        boolean byPool() {
            return own == null;
        }
    }

    private final ChildPool pool;

    /** Null at the top. */
    private final Memory parent;

    private final Bounds limit;
    private final long assuredBytes;

    /** What the light queries hold together. All accounts share the top one's. */
    private final AtomicLong lightBytes;

    private long used;
    private boolean closed;

    private Memory(ChildPool pool, Memory parent, Bounds limit, long assuredBytes) {
        this.pool = pool;
        this.parent = parent;
        this.lightBytes = parent == null ? new AtomicLong() : parent.lightBytes;
        this.limit = limit;
        this.assuredBytes = assuredBytes;
    }

    /** The top account. Its refusal is overload: the same charge may be granted once other queries have ended. */
    public static Memory of(ChildPool pool) {
        return new Memory(pool, null, Bounds.NONE, 0);
    }

    /** A top account that belongs to no node's pool. */
    public static Memory ofNode(long bytes) {
        return of(MemoryPool.alone(MemoryUse.QUERIES, bytes));
    }

    public Memory forQuery(long softBytes, long hardBytes) {
        return new Memory(pool, this, new Bounds(softBytes, hardBytes, Optional.empty()), softBytes / ASSURED_SHARE);
    }

    /** Takes the place of a query's account that has not been used yet, if a role allows that query less than the node does. */
    public Memory within(Optional<Limit> byRole) {
        if (byRole.isEmpty() || byRole.get().value() >= limit.hardBytes) {
            return this;
        }
        long softBytes = Math.min(limit.softBytes, byRole.get().value() / 4 * 3);
        return new Memory(pool, parent, new Bounds(softBytes, byRole.get().value(), byRole), softBytes / ASSURED_SHARE);
    }

    /** An account with no limit of its own, so that what it holds can be measured and given back together. */
    public Memory part() {
        return new Memory(pool, this, Bounds.NONE, assuredBytes);
    }

    @Override
    public void add(long bytes) {
        require(change(() -> bytes, false));
    }

    public void set(long bytes) {
        require(change(() -> bytes - used(), false));
    }

    /** False, and nothing changed, if the caller should spill instead. */
    public boolean trySet(long bytes) {
        if (Chance.SHORTAGE.isForced() && bytes > used()) {
            return false;
        }
        return change(() -> bytes - used(), bytes > assuredBytes) == null;
    }

    /** As {@link #set}, but false in place of an error. */
    public boolean tryKeep(long bytes) {
        return change(() -> bytes - used(), false) == null;
    }

    public long used() {
        if (parent == null) {
            return pool.usedBytes();
        }
        synchronized (this) {
            return used;
        }
    }

    /** Gives back everything, also what its parts hold. */
    @Override
    public synchronized void close() {
        set(0);
        closed = true;
    }

    /** Null if granted. Memory is taken back from other uses with no account locked. */
    private Refusal change(LongSupplier bytes, boolean soft) {
        Need need = soft ? Need.SOFT : Need.HARD;
        Refusal refusal = attempt(bytes, need);
        if (refusal != null && refusal.byPool() && pool.makeRoom(refusal.bytes)) {
            refusal = attempt(bytes, need);
        }
        if (refusal == null || !refusal.byPool() || soft) {
            return refusal;
        }
        // Another account may take what was freed for this one.
        boolean mayFit = true;
        while (mayFit && refusal != null && refusal.byPool() && !isAtFault(refusal)) {
            mayFit = pool.useLastResort(refusal.bytes);
            refusal = attempt(bytes, need);
        }
        if (refusal != null && refusal.byPool()) {
            refusal = attempt(bytes, Need.LAST);
        }
        if (refusal != null) {
            pool.refuse();
        }
        return refusal;
    }

    /** A query that wants most of a node's memory must not end others, nor go on to fill the other replicas' nodes. */
    private boolean isAtFault(Refusal refusal) {
        return refusal.wantedBytes > pool.limitBytes() / 2;
    }

    private Refusal attempt(LongSupplier bytes, Need need) {
        if (parent == null) {
            return charge(bytes.getAsLong(), need, NO_QUERY);
        }
        synchronized (this) {
            return charge(bytes.getAsLong(), need, 0);
        }
    }

    /** @param wantedBytes what the account below would then hold */
    private Refusal charge(long bytes, Need need, long wantedBytes) {
        if (parent == null) {
            return chargePool(bytes, need, wantedBytes);
        }
        synchronized (this) {
            if (closed || bytes == 0) {
                return null;
            }
            if (bytes > 0 && bytes > (need == Need.SOFT ? limit.softBytes : limit.hardBytes) - used) {
                return new Refusal(limit, 0, bytes);
            }
            assert used + bytes >= 0 : "an account of " + used + " bytes gives back " + -bytes;
            Refusal refusal = parent.charge(bytes, need, used + bytes);
            if (refusal == null) {
                used += bytes;
            }
            return refusal;
        }
    }

    private Refusal chargePool(long bytes, Need need, long wantedBytes) {
        long moreLightBytes = wantedBytes == NO_QUERY ? 0 : lightPartOf(wantedBytes) - lightPartOf(wantedBytes - bytes);
        if (bytes <= 0) {
            pool.release(-bytes);
            lightBytes.addAndGet(moreLightBytes);
            return null;
        }
        long spareBytes = wantedBytes > pool.guaranteedBytes() / LIGHT_SHARE ? pool.guaranteedBytes() : 0;
        if (need == Need.SOFT) {
            spareBytes = Math.max(spareBytes, pool.limitBytes() / SPARE_SHARE);
        }
        long allLightBytes = lightBytes.addAndGet(moreLightBytes);
        if (pool.chargeIfFree(bytes, spareBytes)) {
            return null;
        }
        if (need == Need.LAST && isAssured(bytes, moreLightBytes > 0, allLightBytes)) {
            pool.record(bytes);
            return null;
        }
        lightBytes.addAndGet(-moreLightBytes);
        return new Refusal(null, Math.min(bytes, MemoryPool.UNLIMITED) + spareBytes, wantedBytes);
    }

    /** What cannot be refused or taken back may leave queries no room at all. They may still have this much. */
    private boolean isAssured(long bytes, boolean light, long allLightBytes) {
        long guarantee = pool.guaranteedBytes();
        if (light) {
            return allLightBytes <= guarantee && !pool.exceedsLimit(bytes);
        }
        long mostBytes = (bytes <= pool.unusedBytes() ? HEAVY_GUARANTEES_OF_UNUSED : HEAVY_GUARANTEES) * guarantee;
        return bytes <= mostBytes - (pool.usedBytes() - allLightBytes) && !pool.exceedsLimit(bytes + guarantee);
    }

    private long lightPartOf(long heldBytes) {
        return heldBytes > pool.guaranteedBytes() / LIGHT_SHARE ? 0 : heldBytes;
    }

    private void require(Refusal refusal) {
        if (refusal == null) {
            return;
        }
        String needs = "the query needs more memory than ";
        if (!refusal.byPool()) {
            throw ErrorCode.OUT_OF_MEMORY.error(
                    needs,
                    refusal.own
                            .byRole
                            .map(role -> role.describe() + " allows")
                            .orElse(NodeSetting.QUERY_MEMORY.key() + " allows (" + refusal.own.hardBytes + " bytes)"));
        }
        // nodes.
        ErrorCode code = isAtFault(refusal) ? ErrorCode.OUT_OF_MEMORY : ErrorCode.OVERLOADED;
        if (!pool.exceedsLimit(refusal.bytes)) {
            throw code.error(
                    needs,
                    "it can have of ",
                    NodeSetting.NODE_QUERY_MEMORY.key(),
                    " while other work fills ",
                    NodeSetting.MEMORY.key());
        }
        throw code.error(needs, NodeSetting.NODE_QUERY_MEMORY.key(), " allows (", pool.limitBytes(), " bytes)");
    }
}
