package io.cutline.server.net;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.memory.ChildPool;
import io.cutline.core.memory.MemoryPool;
import io.cutline.core.memory.MemoryUse;
import io.netty.buffer.ByteBufHolder;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Charges clients' requests to a child of the memory pool. A request that finds no room takes it from those that are waiting for
 * a slow client, to send or to read, so that however long those take, they keep nobody out.
 */
public final class Budget {
    /** A client is slow once its request has waited this long for it, in all. */
    private static final long SLOW_NANOS = Duration.ofSeconds(1).toNanos();

    /** What reading a byte of its reply takes off that time. So a client that reads a megabyte a second is never slow. */
    private static final long FORGIVEN_NANOS_PER_BYTE = 1000;

    private static final int PARTS = 4;

    private final ChildPool pool;
    private final ChildPool reserve;
    private final LongSupplier nanoTime;
    private final long capacityBytes;

    /** Those that hold memory and are waiting for their clients. */
    private final Set<Share> waiting = new LinkedHashSet<>();

    public Budget(ChildPool pool) {
        this(pool, System::nanoTime);
    }

    public Budget(ChildPool pool, LongSupplier nanoTime) {
        this.pool = pool;
        reserve = pool.reserveForSmall();
        this.nanoTime = nanoTime;
        capacityBytes = pool.limitBytes();
    }

    /** One that belongs to no node's pool. */
    public Budget(long capacityBytes) {
        this(MemoryPool.alone(MemoryUse.HTTP_REQUESTS, capacityBytes));
    }

    public long usedBytes() {
        return pool.usedBytes();
    }

    public Share newShare() {
        return new Share();
    }

    /** Ends the requests of slow clients, the largest first, until this many more bytes fit. Ends none if that would not be enough. */
    private synchronized boolean endSlowRequests(long bytes) {
        long now = nanoTime.getAsLong();
        List<Share> slow = waiting.stream()
                .filter(share -> share.waitedNanos + (now - share.waitingSinceNanos) >= SLOW_NANOS)
                .sorted(Comparator.comparingLong(share -> -share.heldBytes))
                .toList();
        // Caches have been asked already, so unless its own limit is the obstacle it cannot expect more than it has.
        long lacking = pool.usedBytes() + bytes - pool.allowanceBytes();
        lacking = lacking > 0 ? lacking : bytes;
        if (slow.stream().mapToLong(share -> share.heldBytes).sum() < lacking) {
            return false;
        }
        for (int i = 0; lacking > 0; i++) {
            Share share = slow.get(i);
            lacking -= share.heldBytes;
            waiting.remove(share);
            share.close();
            share.giveUpClient.run();
        }
        return true;
    }

    /** What one request holds. For one thread, except that while it waits it belongs to the lock of the budget. */
    public final class Share implements AutoCloseable {
        private long heldBytes;
        private long workBytes;

        /** The part of that which is from the reserve. */
        private long reservedBytes;

        private long waitedNanos;
        private long waitingSinceNanos;
        private boolean replying;
        private Runnable giveUpClient;

        private Share() {}

        /** Fails with OVERLOADED if it is worth trying again later, and with TOO_LARGE if it is not. */
        public void grow(long bytes) {
            if (heldBytes + bytes > capacityBytes) {
                throw ErrorCode.TOO_LARGE.error(
                        "the request needs more than the ",
                        capacityBytes >> 20,
                        " MB that cutline.memory allows for requests; split it");
            }
            if (!pool.tryCharge(bytes) && !(endSlowRequests(bytes) && pool.tryCharge(bytes)) && !tryReserve(bytes)) {
                throw ErrorCode.OVERLOADED.error(
                        "requests in flight fill the ",
                        pool.usedBytes() >> 20,
                        " MB that cutline.memory now allows for them; try again shortly");
            }
            heldBytes += bytes;
        }

        private boolean tryReserve(long bytes) {
            boolean taken = heldBytes + bytes <= ChildPool.SMALL_BYTES && reserve.tryCharge(bytes);
            reservedBytes += taken ? bytes : 0;
            return taken;
        }

        /** The most that a request should hold at a time, if it can be dealt with in parts. */
        public long partBytes() {
            return capacityBytes / PARTS;
        }

        /** For work that is repeated, and holds so much each time. As {@link #growAtMost}, by what that exceeds the most so far. */
        public void coverWork(long bytes) {
            if (bytes > workBytes) {
                growAtMost(bytes - workBytes);
                workBytes = bytes;
            }
        }

        /** For what cannot be split, and so may have the whole budget if that is less. */
        public void growAtMost(long bytes) {
            grow(Math.min(bytes, capacityBytes - heldBytes));
        }

        /** As {@link Client#send}. If another request takes this one's memory while it waits, the connection is dropped. */
        public void send(Client to, Object message) {
            long bytes =
                    message instanceof ByteBufHolder piece ? piece.content().readableBytes() : 0;
            // A slow upload is no reason to drop the reply to writes that have been applied.
            long owedNanos = replying ? waitedNanos : 0;
            replying = true;
            // Some is earned in advance, since a socket takes its bytes in bursts of over a megabyte.
            waitedNanos = Math.max(-SLOW_NANOS, owedNanos - FORGIVEN_NANOS_PER_BYTE * bytes);
            boolean waits = to.isSending() && startWaiting(to::drop);
            try {
                to.send(message);
            } finally {
                if (waits) {
                    stopWaiting();
                }
            }
        }

        /**
         * As {@link Client#receive}, for the rest of a request. It fails with OVERLOADED if another request takes this one's
         * memory meanwhile, and nothing more can then be read from the client.
         */
        public Object receive(Client from, Duration patience) {
            if (!startWaiting(from::stopReceiving)) {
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
        private boolean startWaiting(Runnable giveUp) {
            synchronized (Budget.this) {
                giveUpClient = giveUp;
                waitingSinceNanos = nanoTime.getAsLong();
                return heldBytes > 0 && waiting.add(this);
            }
        }

        /** False if its memory has been taken. */
        private boolean stopWaiting() {
            synchronized (Budget.this) {
                waitedNanos += nanoTime.getAsLong() - waitingSinceNanos;
                return waiting.remove(this);
            }
        }

        private CutlineException tooSlow() {
            return ErrorCode.OVERLOADED.error(
                    "the request arrived slowly, and others needed its share of the ",
                    capacityBytes >> 20,
                    " MB that cutline.memory allows for requests; send it again, faster or in smaller parts");
        }

        /** Gives everything back. The share may then grow again. */
        @Override
        public void close() {
            pool.release(heldBytes - reservedBytes);
            reserve.release(reservedBytes);
            reservedBytes = 0;
            workBytes = 0;
            heldBytes = 0;
            replying = false;
            waitedNanos = 0;
        }
    }
}
