package io.cutline.server.net;

import io.cutline.core.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory that clients' requests hold at once. */
public final class Budget {
    private final long capacityBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public Budget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public long usedBytes() {
        return usedBytes.get();
    }

    public Share newShare() {
        return new Share();
    }

    /** What one request holds. For one thread at a time. */
    public final class Share implements AutoCloseable {
        private long heldBytes;

        private Share() {}

        /** Fails with OVERLOADED if it is worth trying again later, and with TOO_LARGE if it is not. */
        public void grow(long bytes) {
            if (heldBytes + bytes > capacityBytes) {
                throw ErrorCode.TOO_LARGE.error(
                        "the request needs more than the ",
                        capacityBytes >> 20,
                        " MB that this node's heap allows for requests; split it");
            }
            if (usedBytes.addAndGet(bytes) > capacityBytes) {
                usedBytes.addAndGet(-bytes);
                throw ErrorCode.OVERLOADED.error(
                        "requests in flight fill the ",
                        capacityBytes >> 20,
                        " MB that this node's heap allows for them; try again shortly");
            }
            heldBytes += bytes;
        }

        /** Gives everything back. The share may then grow again. */
        @Override
        public void close() {
            usedBytes.addAndGet(-heldBytes);
            heldBytes = 0;
        }
    }
}
