package io.cutline.sql.session;

import io.cutline.core.ErrorCode;
import io.cutline.core.cpu.Effort;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The threads on which a node plans. Planning recurses deeply, so it stays off the callers' virtual threads. Thread-safe.
 *
 * <p>Each statement first has a short turn. One that needs more starts over on threads that are kept for such, so that it holds
 * up only its like. They do not take turns in the middle of their work, since each would keep its memory meanwhile.
 */
final class Planners {
    private static final int MAX_WAITING = 2_000;
    private static final long STACK_BYTES = 64L << 20;
    private static final long SHORT_TURN_NANOS = Duration.ofMillis(200).toNanos();

    /** Ends a short turn. Planning has no effects, so nothing needs undoing. */
    private static final class TurnOver extends RuntimeException {
        TurnOver() {
            super(null, null, false, false);
        }
    }

    private final Executor quick = pool("planner-");
    private final Executor slow = pool("slow-planner-");

    /** The work ends when its statement is cancelled. It may be begun twice. */
    <T> T run(Supplier<T> planning, CancellationToken watch) {
        return watch.await(CompletableFuture.supplyAsync(() -> inShortTurn(planning, watch), quick))
                .orElseGet(() ->
                        watch.await(CompletableFuture.supplyAsync(() -> Effort.under(watch::check, planning), slow)));
    }

    private static <T> Optional<T> inShortTurn(Supplier<T> planning, CancellationToken watch) {
        long startNanos = System.nanoTime();
        Runnable checkpoint = () -> {
            watch.check();
            if (System.nanoTime() - startNanos > SHORT_TURN_NANOS) {
                throw new TurnOver();
            }
        };
        try {
            return Optional.of(Effort.under(checkpoint, planning));
        } catch (TurnOver _) {
            return Optional.empty();
        }
    }

    private static Executor pool(String name) {
        int threads = Math.max(2, Runtime.getRuntime().availableProcessors() / 2);
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads,
                threads,
                1,
                TimeUnit.MINUTES,
                new ArrayBlockingQueue<>(MAX_WAITING),
                Thread.ofPlatform()
                        .name(name, 0)
                        .daemon()
                        .stackSize(STACK_BYTES)
                        .factory(),
                (_, _) -> {
                    throw ErrorCode.OVERLOADED.error(
                            "more than ", MAX_WAITING, " statements are waiting to be planned");
                });
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
