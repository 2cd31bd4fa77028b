package io.cutline.snapshot;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.cpu.Deferrable;
import io.cutline.snapshot.archive.Piece;
import io.cutline.snapshot.store.BlobStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import org.apache.lucene.util.IOFunction;

/** A node's copying in one direction. Few shards are copied at once, at their repository's rate, and behind queries. Thread-safe. */
final class Streams {
    /** Each holds one piece in memory. One stream to S3 carries some 50 MB a second. */
    static final int AT_ONCE = 4;

    /** Before a whole piece, and less before a small one. A node that is always busy must still get done. */
    private static final long MOST_WAY_GIVEN_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long LOOK_AGAIN_MILLIS = 5;

    /** What a copy calls as it goes. */
    interface Pace {
        /** Waits until so many bytes may be copied. Throws CancellationException once they are no longer wanted. */
        void before(int bytes) throws IOException;
    }

    private final Semaphore free = new Semaphore(AT_ONCE);
    private final Map<Double, RateLimiter> limiters = new ConcurrentHashMap<>();
    private volatile long aliveNanos = System.nanoTime();

    /** Runs a copy on the caller's thread, once it is its turn. The rate may change meanwhile. */
    <T> T run(CpuScheduler cpu, DoubleSupplier bytesPerSecond, BooleanSupplier wanted, IOFunction<Pace, T> copy)
            throws IOException {
        while (!Uninterruptibles.tryAcquireUninterruptibly(free, Duration.ofMillis(100))) {
            require(wanted);
        }
        try {
            aliveNanos = System.nanoTime();

            AtomicLong dueNanos = new AtomicLong(System.nanoTime() + MOST_WAY_GIVEN_NANOS / 4);
            Pace pace = bytes -> {
                await(bytesPerSecond, bytes, wanted);
                dueNanos.set(System.nanoTime() + MOST_WAY_GIVEN_NANOS * bytes / Piece.BYTES);
                Deferrable.giveWay(() -> false);
            };
            AtomicReference<T> result = new AtomicReference<>();
            new Deferrable(cpu, () -> System.nanoTime() - dueNanos.get() > 0, () -> {
                        try {
                            result.set(ScopedValue.where(BlobStore.ON_PROGRESS, () -> goOn(wanted))
                                    .call(() -> copy.apply(pace)));
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    })
                    .run();
            return result.get();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } finally {
            free.release();
        }
    }

    private void await(DoubleSupplier bytesPerSecond, int bytes, BooleanSupplier wanted) {
        while (true) {
            goOn(wanted);
            if (limiters.computeIfAbsent(bytesPerSecond.getAsDouble(), RateLimiter::create)
                    .tryAcquire(bytes)) {
                return;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_AGAIN_MILLIS));
        }
    }

    private void goOn(BooleanSupplier wanted) {
        require(wanted);
        aliveNanos = System.nanoTime();
    }

    private static void require(BooleanSupplier wanted) {
        if (!wanted.getAsBoolean()) {
            throw new CancellationException();
        }
    }

    /** When any copy was last seen not to hang. */
    long aliveNanos() {
        return aliveNanos;
    }
}
