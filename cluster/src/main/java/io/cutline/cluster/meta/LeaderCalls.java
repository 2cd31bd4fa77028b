package io.cutline.cluster.meta;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.rpc.Rpc;
import io.cutline.core.rpc.Scheduler;
import io.cutline.core.rpc.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Calls to the metadata's leader, each of which is made again until some leader answers. */
record LeaderCalls(LeaderSearch search, Scheduler scheduler) {
    <Q, R> CompletableFuture<R> call(Transport way, Rpc<Q, R> rpc, Q request, Duration timeout, Duration patience) {
        CompletableFuture<R> reply = new CompletableFuture<>();
        Scheduler.Timer timer = scheduler.schedule(patience, () -> reply.completeExceptionally(noAnswer(patience)));
        reply.whenComplete((_, _) -> timer.cancel());
        attempt(leader -> way.call(leader.node(), rpc, request, leader.timeoutFor(timeout)), reply);
        return reply;
    }

    /** Stops once {@code reply} is done, by an answer or by anything else. */
    <R> void attempt(Function<LeaderSearch.Callee, CompletableFuture<R>> call, CompletableFuture<R> reply) {
        if (reply.isDone()) {
            return;
        }
        Runnable again = () -> scheduler.schedule(search.callPause(), () -> attempt(call, reply));
        search.callee()
                .ifPresentOrElse(
                        leader -> call.apply(leader).whenComplete((value, failure) -> {
                            if (failure == null) {
                                reply.complete(value);
                            } else {
                                again.run();
                            }
                        }),
                        again);
    }

    static CutlineException noAnswer(Duration patience) {
        return ErrorCode.UNAVAILABLE.error("no leader of the metadata answered within ", patience.toSeconds(), " s");
    }
}
