package io.cutline.core.memory;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * The part of a {@link MemoryPool} that is for one use. Thread-safe, with no lock.
 *
 * <p>Work that can be refused asks first, with {@link #tryCharge}. What cannot, such as a memtable, is {@linkplain #record
 * recorded} afterwards, and its owner keeps it within the {@linkplain #allowanceBytes allowance}.
 */
public final class ChildPool {
    /** The most that one holder should have of a {@link #reserveForSmall}. */
    public static final long SMALL_BYTES = 1 << 20;

    /** Gives memory back when another use needs it. */
    public interface Revoker {
        /**
         * Releases about this many bytes before it returns, or as many as it can. It is called on the thread that needs them,
         * which may hold locks. So it must charge nothing, and not wait for a lock under which a later use is charged.
         */
        void revoke(long bytes);
    }

    /** Ends some of a child's own work. It is called as a {@link Revoker} is. */
    public interface LastResort {
        /** Ends what holds about this many bytes. False if it may end nothing. */
        boolean end(long bytes);
    }

    private final MemoryUse use;

    /** Every child of the pool, this one too, in the order of their uses. */
    private final ChildPool[] family;

    /** Null unless this is a {@link #part} of it. */
    private final ChildPool whole;

    private final long capacityBytes;
    private final long guaranteedBytes;
    private final long limitBytes;
    private final AtomicLong used = new AtomicLong();
    private final LongAdder revoked = new LongAdder();
    private final LongAdder refusals = new LongAdder();
    private final List<Revoker> revokers = new CopyOnWriteArrayList<>();
    private volatile LastResort lastResort = _ -> false;

    ChildPool(
            MemoryUse use,
            ChildPool[] family,
            long capacityBytes,
            long guaranteedBytes,
            long limitBytes,
            ChildPool whole) {
        this.use = use;
        this.whole = whole;
        this.family = family;
        this.capacityBytes = capacityBytes;
        this.guaranteedBytes = guaranteedBytes;
        this.limitBytes = limitBytes;
    }

    /** Takes memory back from earlier uses if need be. Within the guarantee that is never so. False changes nothing here. */
    public boolean tryCharge(long bytes) {
        return chargeIfFree(bytes, 0) || (makeRoom(bytes) && chargeIfFree(bytes, 0)) || refuse();
    }

    /** For what cannot be refused. It takes back what it can from earlier uses, and is charged in any case. */
    public void insist(long bytes) {
        makeRoom(Math.min(bytes, allowanceBytes() - usedBytes()));
        record(bytes);
    }

    /** A part of this child that only its own limit binds. What it holds is recorded here, so other uses have that much less. */
    public ChildPool part(long limitBytes) {
        return new ChildPool(use, new ChildPool[0], limitBytes, 0, limitBytes, this);
    }

    /** For small requests that this child has refused. Large ones may fill its allowance, and that may even shrink under them. */
    public ChildPool reserveForSmall() {
        return part(guaranteedBytes / 4);
    }

    public void release(long bytes) {
        record(-bytes);
    }

    /** Notes bytes that have already been allocated, or freed if negative. */
    public void record(long bytes) {
        long now = used.addAndGet(bytes);
        assert now >= 0 : use + " has given back " + -now + " bytes that it did not hold";
        if (whole != null) {
            whole.record(bytes);
        }
    }

    /** What this child may hold now, if it takes back all that it can from earlier uses. */
    public long allowanceBytes() {
        long left = capacityBytes;
        for (ChildPool other : family) {
            if (competesWith(other)) {
                left -= other.yieldsTo(this) ? other.guaranteedBytes : other.claim();
            }
        }
        return Math.clamp(left, guaranteedBytes, limitBytes);
    }

    /** The most that it could ever hold. */
    public long limitBytes() {
        long left = capacityBytes;
        for (ChildPool other : family) {
            left -= competesWith(other) ? other.guaranteedBytes : 0;
        }
        return Math.min(left, limitBytes);
    }

    /** Takes memory back from earlier uses, until so many more bytes fit. False if they do not. With 0 it settles what was recorded. */
    public boolean makeRoom(long bytes) {
        if (bytes <= freeBytes()) {
            return true;
        }
        if (bytes > allowanceBytes() - usedBytes()) {
            return false;
        }
        for (ChildPool other : family) {
            if (competesWith(other) && other.yieldsTo(this)) {
                other.revoke(bytes - freeBytes());
            }
        }
        return bytes <= freeBytes();
    }

    public void addRevoker(Revoker revoker) {
        revokers.add(revoker);
        if (whole != null) {
            whole.addRevoker(revoker);
        }
    }

    /** Names what to do when a {@link Memory} account would otherwise be refused. */
    public void setLastResort(LastResort lastResort) {
        this.lastResort = lastResort;
    }

    public MemoryUse use() {
        return use;
    }

    public long usedBytes() {
        return used.get();
    }

    public long guaranteedBytes() {
        return guaranteedBytes;
    }

    /** How much has been taken back from it, in all. */
    public long revokedBytes() {
        return revoked.sum();
    }

    public long refusals() {
        return refusals.sum();
    }

    /** What it could be granted at nobody's cost. Negative if it holds too much. */
    long freeBytes() {
        return mostWithoutRevoking() - usedBytes();
    }

    /** What no child holds, whether or not it is guaranteed to one. */
    long unusedBytes() {
        long left = capacityBytes - usedBytes();
        for (ChildPool other : family) {
            left -= competesWith(other) ? other.usedBytes() : 0;
        }
        return left;
    }

    /** Charges only if {@code spareBytes} would still be free afterwards. */
    boolean chargeIfFree(long bytes, long spareBytes) {
        assert bytes >= 0 && spareBytes >= 0;
        if (bytes > freeBytes() - spareBytes) {
            return false;
        }
        // Of two that race for the last bytes, at least one sees the other's charge.
        record(bytes);
        if (usedBytes() > mostWithoutRevoking() - spareBytes) {
            release(bytes);
            return false;
        }
        return true;
    }

    /** As {@link #makeRoom}, once that has failed. False if there was no room, and no work could be ended for it. */
    boolean useLastResort(long bytes) {
        long before = usedBytes();
        long lacking = before + bytes - allowanceBytes();
        long wanted = lacking > 0 ? lacking : bytes - freeBytes();
        if (wanted <= 0) {
            return true;
        }
        boolean ended = lastResort.end(wanted);
        revoked.add(Math.max(0, before - usedBytes()));
        makeRoom(bytes);
        return ended;
    }

    /** Always false. */
    boolean refuse() {
        refusals.increment();
        return false;
    }

    /** Whether a charge would be stopped by the child's own limit, and not only by what the others hold. */
    boolean exceedsLimit(long bytes) {
        return bytes > limitBytes - usedBytes();
    }

    private long mostWithoutRevoking() {
        long left = capacityBytes;
        for (ChildPool other : family) {
            left -= competesWith(other) ? other.claim() : 0;
        }
        return Math.clamp(left, guaranteedBytes, limitBytes);
    }

    private void revoke(long bytes) {
        long before = usedBytes();
        long goal = Math.max(guaranteedBytes, before - bytes);
        for (Revoker revoker : revokers) {
            long excess = usedBytes() - goal;
            if (bytes > 0 && excess > 0) {
                revoker.revoke(excess);
            }
        }
        revoked.add(bytes > 0 ? Math.max(0, before - usedBytes()) : 0);
    }

    private long claim() {
        return Math.max(guaranteedBytes, usedBytes());
    }

    private boolean competesWith(ChildPool other) {
        return other.use != use && !other.use.liesInSlack() && other.use.isOnHeap() == use.isOnHeap();
    }

    private boolean yieldsTo(ChildPool other) {
        return use.compareTo(other.use) < 0 && !revokers.isEmpty();
    }
}
