package io.cutline.raft;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.ratis.protocol.RaftClientReply;

/** The entries that a leader has taken and not yet answered. */
final class Proposals {
    static final int MAX_COUNT = 2048;
    static final int MAX_BYTES = 128 << 20;

    private final Executor serial;
    private final Supplier<RatisRun> run;
    private final Map<Long, CompletableFuture<Object>> pending = new ConcurrentHashMap<>();
    private final AtomicLong ids = new AtomicLong();
    private final AtomicLong failed = new AtomicLong();
    private final Semaphore room = new Semaphore(MAX_BYTES);
    private final AtomicInteger pauses = new AtomicInteger();

    /** @param serial runs one task at a time, which keeps the parts of an entry together */
    Proposals(Executor serial, Supplier<RatisRun> run) {
        this.serial = serial;
        this.run = run;
    }

    CompletableFuture<Object> submit(long term, byte[] entry) {
        if (pauses.get() > 0) {
            return CompletableFuture.failedFuture(new NotAppended(ErrorCode.UNAVAILABLE, "the leader is handing over"));
        }
        if (pending.size() >= MAX_COUNT || !room.tryAcquire(entry.length)) {
            return CompletableFuture.failedFuture(
                    new NotAppended(ErrorCode.OVERLOADED, "too many writes await replication"));
        }
        int bytes = entry.length;
        CompletableFuture<Object> outcome = propose(term, result -> EntryChunk.split(term, entry, result));
        // The caller gets a replica, so that giving up on it frees no room while the entry is still queued.
        CompletableFuture<Object> answer = new CompletableFuture<>();
        outcome.whenComplete((result, failure) -> {
            room.release(bytes);
            if (failure == null) {
                answer.complete(result);
            } else {
                failed.incrementAndGet();
                answer.completeExceptionally(failure);
            }
        });
        return answer;
    }

    /** How many entries it has taken and then failed. Each is counted before its sender hears of it. */
    long failed() {
        return failed.get();
    }

    CompletableFuture<Long> commitMarker(long term) {
        return propose(term, result -> List.of(EntryChunk.marker(term, result))).thenApply(Long.class::cast);
    }

    private CompletableFuture<Object> propose(long term, Function<CompletableFuture<Object>, List<EntryChunk>> parts) {
        CompletableFuture<Object> outcome = new CompletableFuture<>();
        long id = ids.incrementAndGet();
        pending.put(id, outcome);
        outcome.whenComplete((_, _) -> pending.remove(id));
        Futures.on(serial, () -> append(term, parts.apply(outcome), outcome))
                .thenCompose(Function.identity())
                .whenComplete((reply, failure) -> {
                    if (!outcome.isDone()) {
                        // Not on this thread, which may hold Ratis's lock.
                        Object why = failure == null ? reply.getException() : failure;
                        CompletableFuture.runAsync(() -> outcome.completeExceptionally(unknown(why)));
                    }
                });
        return outcome;
    }

    /** Gives Ratis's reply to the last part, which comes after the outcome unless something went wrong. */
    private CompletableFuture<RaftClientReply> append(
            long term, List<EntryChunk> parts, CompletableFuture<Object> outcome) throws IOException {
        RatisRun ratis = run.get();
        CompletableFuture<RaftClientReply> reply = null;
        for (EntryChunk part : parts) {
            if (!ratis.leads(term)) {
                NotAppended refusal =
                        new NotAppended(ErrorCode.UNAVAILABLE, "this replica does not lead in term " + term);
                outcome.completeExceptionally(refusal);
                throw refusal;
            }
            reply = ratis.append(part);
        }
        return reply;
    }

    /** Refuses new entries until {@link #resume}. The future is done when the earlier ones have been answered. */
    CompletableFuture<Boolean> pause() {
        pauses.incrementAndGet();
        return CompletableFuture.allOf(pending.values().toArray(CompletableFuture[]::new))
                .handle((_, _) -> true);
    }

    void resume() {
        pauses.decrementAndGet();
    }

    void failAll(Object why) {
        pending.values().forEach(outcome -> outcome.completeExceptionally(unknown(why)));
    }

    private static CutlineException unknown(Object why) {
        return ErrorCode.UNAVAILABLE.error("the write may or may not take effect: ", why);
    }
}
