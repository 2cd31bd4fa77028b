package io.cutline.raft;

import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/** The calls that wait for one node to collect them. See {@link Mailboxes}. Thread-safe. */
final class Mailbox {
    /** @param id random, so that an answer to this node's last run fits no call of this one */
    record Letter(UUID id, String rpc, byte[] request) {}

    /** @param more whether the collector should come again */
    record Mail(List<Letter> letters, boolean more) {}

    /** The longest that a collector is kept waiting for a letter. */
    private static final Duration HOLD = Duration.ofMillis(500);

    private static final int FULL_MAIL_BYTES = 4 << 20;

    private final String node;
    private final Scheduler scheduler;
    private final Supplier<CompletableFuture<?>> probe;
    private final Queue<Letter> waiting = new ConcurrentLinkedQueue<>();
    private final Map<UUID, CompletableFuture<byte[]>> unanswered = new ConcurrentHashMap<>();
    private volatile CompletableFuture<?> probing = CompletableFuture.completedFuture(null);
    private volatile CompletableFuture<Void> news = new CompletableFuture<>();
    private volatile boolean unreachable;
    private volatile long collectedNanos;

    /** @param probe calls the node directly */
    Mailbox(String node, Scheduler scheduler, Supplier<CompletableFuture<?>> probe) {
        this.node = node;
        this.scheduler = scheduler;
        this.probe = probe;
    }

    /** Whether the node cannot be called, and keeps coming. */
    boolean isInUse() {
        return unreachable && scheduler.nanoTime() - collectedNanos < 2 * HOLD.toNanos();
    }

    CompletableFuture<byte[]> post(String rpc, byte[] request, Duration timeout) {
        Letter letter = new Letter(UUID.randomUUID(), rpc, request);
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        unanswered.put(letter.id(), reply);
        waiting.add(letter);
        Scheduler.Timer timer = scheduler.schedule(
                timeout, () -> reply.completeExceptionally(new NoReply(node, "no answer came through its mailbox")));
        reply.whenComplete((_, _) -> {
            timer.cancel();
            unanswered.remove(letter.id());
            waiting.remove(letter);
        });
        news.complete(null);
        return reply;
    }

    void answer(UUID letter, Optional<byte[]> answer) {
        CompletableFuture<byte[]> reply = unanswered.get(letter);
        if (reply != null) {
            answer.ifPresentOrElse(
                    reply::complete,
                    () -> reply.completeExceptionally(ErrorCode.UNAVAILABLE.error("the call failed on node ", node)));
        }
    }

    /** Each visit tries the direct way again, and a first one waits for the outcome. */
    CompletableFuture<Mail> collect() {
        boolean inUse = isInUse();
        if (probing.isDone()) {
            probing = probe.get().handle((_, failure) -> unreachable = failure != null);
        }
        return (inUse ? awaitLetter() : probing).thenApply(_ -> take());
    }

    private CompletableFuture<Void> awaitLetter() {
        collectedNanos = scheduler.nanoTime();
        CompletableFuture<Void> next = new CompletableFuture<>();
        news = next;
        if (!waiting.isEmpty()) {
            next.complete(null);
        }
        Scheduler.Timer timer = scheduler.schedule(HOLD, () -> next.complete(null));
        return next.thenRun(timer::cancel);
    }

    private Mail take() {
        collectedNanos = scheduler.nanoTime();
        List<Letter> letters = new ArrayList<>();
        int bytes = 0;
        for (Letter letter; bytes < FULL_MAIL_BYTES && (letter = waiting.poll()) != null; ) {
            letters.add(letter);
            bytes += letter.request().length;
        }
        return new Mail(letters, unreachable || !waiting.isEmpty());
    }
}
