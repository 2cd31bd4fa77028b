package io.cutline.join.operator;

import io.cutline.core.ErrorCode;

/** An account of bytes held. A charge counts against every account above it too. Thread-safe. */
public final class Memory implements AutoCloseable {
    private final Memory parent;
    private final long limit;
    private final String setting;
    private long used;
    private boolean closed;

    private Memory(Memory parent, long limit, String setting) {
        this.parent = parent;
        this.limit = limit;
        this.setting = setting;
    }

    public static Memory ofNode(long limit) {
        return new Memory(null, limit, "cutline.node_query_memory");
    }

    public Memory forQuery(long limit) {
        return new Memory(this, limit, "cutline.query_memory");
    }

    /** An account with no limit of its own, so that what it holds can be measured and given back together. */
    public Memory part() {
        return new Memory(this, Long.MAX_VALUE, setting);
    }

    /** Charges for more bytes, or gives some back. A charge that is refused changes nothing. */
    public synchronized void add(long bytes) {
        if (closed || bytes == 0) {
            return;
        }
        if (bytes > limit - used) {
            throw ErrorCode.OUT_OF_MEMORY.error(
                    "the query needs more memory than ", setting, " allows (", limit, " bytes)");
        }
        if (parent != null) {
            parent.add(bytes);
        }
        used += bytes;
    }

    public synchronized void set(long bytes) {
        add(bytes - used);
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
