package io.cutline.cluster.admin;

import io.cutline.core.ErrorCode;
import io.cutline.raft.RaftReplica;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Waits for a survey, and stays awake meanwhile. A node that is paused takes every answer that it has yet to read for silence. */
final class PauseCheck {
    private static final Duration WAKE_EVERY = Duration.ofMillis(10);

    /** Half of the time that a node has to answer. */
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

    private PauseCheck() {}

    /** Fails with VERSION_CONFLICT if this node was paused after it asked, or if the answers are old by the time it has all. */
    static <T> T await(Supplier<CompletableFuture<T>> ask, LongSupplier clock)
            throws InterruptedException, ExecutionException {
        long askedNanos = clock.getAsLong();
        long awakeNanos = askedNanos;
        CompletableFuture<T> answers = ask.get();
        while (true) {
            // Before the clock is read, so that a pause which ended the wait is seen.
            boolean done = answers.isDone();
            long now = clock.getAsLong();
            if (now - awakeNanos > LONGEST_PAUSE.toNanos()
                    || now - askedNanos > RaftReplica.Sighting.GOOD_FOR.toNanos()) {
                throw ErrorCode.VERSION_CONFLICT.error("this node was held up while it asked the others: look again");
            }
            if (done) {
                return answers.get();
            }
            awakeNanos = now;
            Thread.sleep(WAKE_EVERY);
        }
    }
}
