package io.cutline.core.memory;

import io.cutline.core.ErrorCode;
import java.util.Optional;

/**
 * An account of bytes held. A charge counts against every account above it too. Thread-safe.
 *
 * <p>What could go to disk instead is charged with {@link #trySet}, which gives up at a soft limit. The room between that
 * and the hard limit is left for what cannot, such as pages on their way.
 */
public final class Memory implements MemoryAccount, AutoCloseable {
    /** An operator may keep this share of its query's soft limit whatever others hold, so that it always gets on. */
    private static final int ASSURED_SHARE = 16;

    private record Limit(long softBytes, long hardBytes, ErrorCode code, String setting) {
        static final Limit NONE = new Limit(Long.MAX_VALUE, Long.MAX_VALUE, ErrorCode.INTERNAL, "");

        /** A query that wants most of a node's memory is itself at fault, and must not go on to fill the other copies' nodes. */
        Limit blaming(long wantedBytes) {
            return wantedBytes > hardBytes / 2
                    ? new Limit(softBytes, hardBytes, ErrorCode.OUT_OF_MEMORY, setting)
                    : this;
        }
    }

    private final Memory parent;
    private final Limit limit;
    private final long assuredBytes;
    private long used;
    private boolean closed;

    private Memory(Memory parent, Limit limit, long assuredBytes) {
        this.parent = parent;
        this.limit = limit;
        this.assuredBytes = assuredBytes;
    }

    /** Its refusal is overload: the same charge may be granted once other queries have ended. */
    public static Memory ofNode(long bytes) {
        return new Memory(null, new Limit(bytes / 4 * 3, bytes, ErrorCode.OVERLOADED, "cutline.node_query_memory"), 0);
    }

    public Memory forQuery(long softBytes, long hardBytes) {
        Limit own = new Limit(softBytes, hardBytes, ErrorCode.OUT_OF_MEMORY, "cutline.query_memory");
        return new Memory(this, own, softBytes / ASSURED_SHARE);
    }

    /** An account with no limit of its own, so that what it holds can be measured and given back together. */
    public Memory part() {
        return new Memory(this, Limit.NONE, assuredBytes);
    }

    @Override
    public void add(long bytes) {
        charge(bytes, false).ifPresent(hit -> {
            throw hit.code.error(
                    "the query needs more memory than ", hit.setting, " allows (", hit.hardBytes, " bytes)");
        });
    }

    public synchronized void set(long bytes) {
        add(bytes - used);
    }

    /** False, and nothing changed, if the caller should spill instead. */
    public synchronized boolean trySet(long bytes) {
        return charge(bytes - used, bytes > assuredBytes).isEmpty();
    }

    /** As {@link #set}, but false in place of an error. */
    public synchronized boolean tryKeep(long bytes) {
        return charge(bytes - used, false).isEmpty();
    }

    /** Gives the limit that refused, if one did. */
    private synchronized Optional<Limit> charge(long bytes, boolean soft) {
        if (closed || bytes == 0) {
            return Optional.empty();
        }
        if (bytes > 0 && bytes > (soft ? limit.softBytes : limit.hardBytes) - used) {
            return Optional.of(limit);
        }
        Optional<Limit> refusal = parent == null ? Optional.empty() : parent.charge(bytes, soft);
        if (refusal.isEmpty()) {
            used += bytes;
            return refusal;
        }
        return refusal.map(hit -> hit.blaming(used + bytes));
    }

    public synchronized long used() {
        return used;
    }

    /** Gives back everything, also what its parts hold. */
    @Override
    public synchronized void close() {
        set(0);
        closed = true;
    }
}
