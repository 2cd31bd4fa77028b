package io.cutline.net.transport;

import io.cutline.core.rpc.BootClock;
import io.cutline.core.rpc.NoReply;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.WireIn;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * The calls that await a reply on one connection. They share one timer, set for the earliest deadline, because setting a timer
 * wakes the connection's thread. Thread-safe.
 */
final class OpenCalls {
    record Call<R>(
            long id,
            Rpc<?, R> rpc,
            CompletableFuture<R> reply,
            Duration timeout,
            long deadlineNanos,
            long sentBootNanos) {
        Call(long id, Rpc<?, R> rpc, CompletableFuture<R> reply, Duration timeout) {
            this(id, rpc, reply, timeout, System.nanoTime() + timeout.toNanos(), BootClock.nanoTime());
        }

        void complete(WireIn body) {
            reply.complete(rpc.reply().read(body));
        }
    }

    private final String peer;
    private final EventLoop thread;
    private final Map<Long, Call<?>> calls = new ConcurrentHashMap<>();
    private Future<?> timer;
    private long timerNanos;

    OpenCalls(String peer, EventLoop thread) {
        this.peer = peer;
        this.thread = thread;
    }

    void add(Call<?> call) {
        calls.put(call.id(), call);
        lookBy(call.deadlineNanos());
    }

    Optional<Call<?>> remove(long id) {
        return Optional.ofNullable(calls.remove(id));
    }

    boolean contains(long id) {
        return calls.containsKey(id);
    }

    boolean isEmpty() {
        return calls.isEmpty();
    }

    /** @param refused as in {@link NoReply} */
    void failAll(String reason, boolean refused) {
        calls.keySet()
                .forEach(id -> remove(id)
                        .ifPresent(call -> call.reply().completeExceptionally(new NoReply(peer, reason, refused))));
    }

    void fail(Call<?> call, String reason) {
        call.reply().completeExceptionally(new NoReply(peer, reason));
    }

    private synchronized void lookBy(long deadlineNanos) {
        if (timer == null || deadlineNanos - timerNanos < 0) {
            dropTimer();
            timerNanos = deadlineNanos;
            timer = thread.schedule(this::failOverdue, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    private synchronized void dropTimer() {
        if (timer != null) {
            timer.cancel(false);
            timer = null;
        }
    }

    private void failOverdue() {
        dropTimer();
        for (Call<?> call : calls.values()) {
            if (call.deadlineNanos() - System.nanoTime() > 0) {
                lookBy(call.deadlineNanos());
            } else {
                fail(call, "timed out after " + call.timeout().toMillis() + " ms");
            }
        }
    }
}
