package io.cutline.server.net;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds the memory that clients' requests hold at once. A request that finds no room takes it from uploads that are waiting for
 * a slow client, so that however long those take, they keep nobody out.
 */
public final class Budget {
    /** An upload is slow once it has waited this long for its client, in all. */
    private static final long SLOW_NANOS = Duration.ofSeconds(1).toNanos();

    private final long capacityBytes;

    /** Those that hold memory and are waiting for their clients. */
    private final Set<Share> waiting = new LinkedHashSet<>();

    private long usedBytes;

    public Budget(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    public synchronized long usedBytes() {
        return usedBytes;
    }

    public Share newShare() {
        return new Share();
    }

    /** Ends slow uploads, the largest first, until this many more bytes fit. Ends none if that would not be enough. */
    private boolean makeRoom(long bytes) {
        if (usedBytes + bytes <= capacityBytes) {
            return true;
        }
        long now = System.nanoTime();
        List<Share> slow = waiting.stream()
                .filter(share -> share.waitedNanos + (now - share.waitingSinceNanos) >= SLOW_NANOS)
                .sorted(Comparator.comparingLong(share -> -share.heldBytes))
                .toList();
        if (usedBytes - slow.stream().mapToLong(share -> share.heldBytes).sum() + bytes > capacityBytes) {
            return false;
        }
        for (int i = 0; usedBytes + bytes > capacityBytes; i++) {
            Share share = slow.get(i);
            waiting.remove(share);
            share.close();
            share.client.stopReceiving();
        }
        return true;
    }

    /** What one request holds. For one thread at a time. */
    public final class Share implements AutoCloseable {
        private long heldBytes;
        private long waitedNanos;
        private long waitingSinceNanos;
        private Client client;

        private Share() {}

        /** Fails with OVERLOADED if it is worth trying again later, and with TOO_LARGE if it is not. */
        public void grow(long bytes) {
            synchronized (Budget.this) {
                if (heldBytes + bytes > capacityBytes) {
                    throw ErrorCode.TOO_LARGE.error(
                            "the request needs more than the ",
                            capacityBytes >> 20,
                            " MB that this node's heap allows for requests; split it");
                }
                if (!makeRoom(bytes)) {
                    throw ErrorCode.OVERLOADED.error(
                            "requests in flight fill the ",
                            capacityBytes >> 20,
                            " MB that this node's heap allows for them; try again shortly");
                }
                usedBytes += bytes;
                heldBytes += bytes;
            }
        }

        /**
         * As {@link Client#receive}, for the rest of a request. It fails with OVERLOADED if another request takes this one's
         * memory meanwhile, and nothing more can then be read from the client.
         */
        public Object receive(Client from, Duration patience) {
            if (!startWaiting(from)) {
                return from.receive(patience);
            }
            Object message;
            try {
                message = from.receive(patience);
            } catch (ClientGone gone) {
                throw stopWaiting() ? gone : tooSlow();
            }
            if (!stopWaiting()) {
                ReferenceCountUtil.release(message);
                throw tooSlow();
            }
            return message;
        }

        /** False if it holds nothing that could be taken. */
        private boolean startWaiting(Client from) {
            synchronized (Budget.this) {
                client = from;
                waitingSinceNanos = System.nanoTime();
                return heldBytes > 0 && waiting.add(this);
            }
        }

        /** False if its memory has been taken. */
        private boolean stopWaiting() {
            synchronized (Budget.this) {
                waitedNanos += System.nanoTime() - waitingSinceNanos;
                return waiting.remove(this);
            }
        }

        private CutlineException tooSlow() {
            return ErrorCode.OVERLOADED.error(
                    "the request arrived slowly, and others needed its share of the ",
                    capacityBytes >> 20,
                    " MB that this node's heap allows for requests; send it again, faster or in smaller parts");
        }

        /** Gives everything back. The share may then grow again. */
        @Override
        public void close() {
            synchronized (Budget.this) {
                usedBytes -= heldBytes;
                heldBytes = 0;
                waitedNanos = 0;
            }
        }
    }
}
